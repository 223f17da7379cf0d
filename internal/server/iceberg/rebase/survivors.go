package rebase

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// An engine that does not write position deletes drops a whole file, and adds another with the rows that
// survive. Committed as it stands, that would give those rows new ids, show them to followers a second
// time, and conflict with every other change to them. So an added row that equals a dropped one cancels
// it. Equal rows cancel one for one, and no statement can tell which of them stays.
//
// A row that the statement itself supplies cancels nothing. It would be left to the mercy of another
// statement's delete, and of two overwrites at once each could take the rows that the other had written.

const (
	// maxRewrite bounds the rows that are compared, each of which takes about 60 bytes meanwhile.
	maxRewrite = 8 << 20
	// maxChanged bounds the batches that must be held until all rows have been compared.
	maxChanged = 64 << 20
)

var errRewriteTooLarge = table.Invalidf("a commit that replaces whole files may replace %d rows, and bring %d MiB of new ones. "+
	"Delete and insert in two commits, or use an engine that writes position deletes, such as DuckDB or Spark", maxRewrite, maxChanged>>20)

// rewritten returns the dropped data files, if some of their rows may be in the added ones.
func (c *Change) rewritten() []file {
	if !slices.ContainsFunc(c.added, func(f file) bool { return f.rewrite }) {
		return nil
	}
	files := slices.SortedFunc(maps.Values(c.dropped), func(a, b file) int { return strings.Compare(a.key, b.key) })
	return slices.DeleteFunc(files, func(f file) bool { return f.deletes })
}

// droppedRow is where a row was. Rows that are equal form a list.
type droppedRow struct {
	file, position int32
	next           int32 // an index plus one, or 0
}

// withoutSurvivors returns the added rows that equal no dropped one, and takes the others out of removing.
func (c *Change) withoutSurvivors(ctx context.Context, root *table.Root, deleted, removing positions) (iter.Seq2[rows.File, error], error) {
	files := c.rewritten()
	n := countRows(files)
	if n > maxRewrite {
		return nil, errRewriteTooLarge
	}
	var digests digester
	dropped, firstEqual := make([]droppedRow, 0, n), make(map[digest]int32, n)
	for i, f := range files {
		live := removing[f.key]
		err := c.read(ctx, f, root.Schema, root.LastField, func(position table.RowID, row []interchange.Value) error {
			if live.Has(position) {
				d := digests.of(row)
				dropped = append(dropped, droppedRow{int32(i), int32(position), firstEqual[d]})
				firstEqual[d] = int32(len(dropped))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}

	supplied, err := c.suppliedAndRewritten(ctx, root, maxRewrite-n)
	if err != nil {
		return nil, err
	}
	survivors, copies := make([]table.RowSetBuilder, len(files)), make([]table.RowSetBuilder, len(c.added))
	survives := func(added int, position table.RowID, row []interchange.Value) bool {
		d := digests.of(row)
		if supplied[d] > 0 { // A delete that came after it would have taken all equal rows, so this is the engine's own.
			supplied[d]--
			return false
		}
		i := firstEqual[d]
		if i > 0 {
			was := dropped[i-1]
			firstEqual[d] = was.next
			copies[added].Add(position)
			survivors[was.file].Add(table.RowID(was.position))
		}
		return i > 0
	}
	var changed []rows.File
	size := 0
	for batch, err := range c.batches(ctx, root, deleted, survives) {
		if err != nil {
			return nil, err
		}
		changed, size = append(changed, batch), size+len(batch.Bytes)
		if size > maxChanged {
			return nil, errRewriteTooLarge
		}
	}
	for i, f := range files {
		removing[f.key] = removing[f.key].Without(survivors[i].Finish())
	}
	c.survived = positions{}
	for i, f := range c.added {
		c.survived[f.key] = copies[i].Finish()
	}
	return func(yield func(rows.File, error) bool) {
		for i := 0; i < len(changed) && yield(changed[i], nil); i++ {
		}
	}, nil
}

// suppliedAndRewritten counts the rows of the files that a transaction has appended and then dropped again. They may have so many.
func (c *Change) suppliedAndRewritten(ctx context.Context, root *table.Root, most int64) (map[digest]int32, error) {
	if countRows(c.withdrawn) > most {
		return nil, errRewriteTooLarge
	}
	var digests digester
	supplied := map[digest]int32{}
	for _, f := range c.withdrawn {
		err := c.read(ctx, f, root.Schema, root.LastField, func(_ table.RowID, row []interchange.Value) error {
			supplied[digests.of(row)]++
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return supplied, nil
}

// findWithdrawn notes the appended files that the last snapshot lacks.
func (c *Change) findWithdrawn(ctx context.Context) error {
	if len(c.rewritten()) == 0 {
		return nil
	}
	kept, lastRewrite := map[string]bool{}, 0
	for _, f := range c.added {
		if kept[c.Bucket+f.key] = true; f.rewrite {
			lastRewrite = f.step
		}
	}
	gone := Change{Commit: c.Commit}
	for _, step := range c.Steps[:lastRewrite] {
		if !step.Appends {
			continue
		}
		entries, err := c.readSnapshot(ctx, step.List, func(m listEntry) bool { return m.Snapshot != step.ID })
		if err == nil {
			err = gone.sort(slices.DeleteFunc(entries, func(e entry) bool { return kept[e.File.URL] || *e.Snapshot != step.ID }))
		}
		if err != nil {
			return err
		}
	}
	c.withdrawn = gone.added
	return nil
}

// digest stands for a row's values. Depots choose those, so it must be hard to make two collide.
type digest [20]byte

type digester struct{ text []byte }

func (d *digester) of(row []interchange.Value) digest {
	d.text = d.text[:0]
	for i, v := range row {
		if v.Blurred != nil { // Or the rows that PyIceberg keeps would be taken for new ones, and lose those nulls.
			v.Present, v.Bytes = true, v.Blurred
		}
		if v.Present {
			d.text = binary.AppendUvarint(d.text, uint64(i))
			d.text = binary.AppendVarint(d.text, v.Number)
			d.text = append(binary.AppendUvarint(d.text, uint64(len(v.Bytes))), v.Bytes...)
		}
	}
	sum := sha256.Sum256(d.text)
	return digest(sum[:])
}
