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

	survivors := make([]table.RowSetBuilder, len(files))
	survives := func(row []interchange.Value) bool {
		d := digests.of(row)
		i := firstEqual[d]
		if i > 0 {
			was := dropped[i-1]
			firstEqual[d] = was.next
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
	return func(yield func(rows.File, error) bool) {
		for i := 0; i < len(changed) && yield(changed[i], nil); i++ {
		}
	}, nil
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
