package maintain

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A record that is lost may refer to any write of its time, and a backup may still have that record. But a pack's index says which
// of its writes are other tables', whose deleted values must go. So in the end such a pack goes, and the rest of it is salvaged.
// So is the table's part of the index, from which a restore without a backup makes the lost version again.

type packOf struct {
	table table.ID
	key   string
}

// claim is what a lost record may refer to in one pack.
type claim struct {
	whole bool // The pack is not known to have anything else.
	files []table.File
	// hasConvoys says that the table's part of the index has been salvaged.
	hasConvoys bool
}

// reachPartOf adds to r what a lost record of a table may refer to in a pack. It reads each pack only once.
func (c *collector) reachPartOf(ctx context.Context, id table.ID, pack string, size int64, r *reach) error {
	known, ok := c.claims.Load(packOf{id, pack})
	if !ok {
		weight := min(size, c.partBudget/2)
		if err := c.partBytes.Acquire(ctx, weight); err != nil {
			return err
		}
		defer c.partBytes.Release(weight)
		body, err := store.ReadTwice(ctx, c.Store, pack, 0, -1)
		if err != nil && !archive.IsDamage(err) {
			return err
		}
		found, convoys := claimIn(id, pack, body)
		if found.hasConvoys = len(convoys) > 0; found.hasConvoys {
			if err := store.PutChecked(ctx, c.Store, table.SalvagedConvoysKey(pack, id), table.MarshalIndex(convoys)); err != nil {
				c.note("delete", id, err)
				r.keep(pack) // The next mark tries again.
				return nil
			}
		}
		known = found
		c.claims.Store(packOf{id, pack}, known)
	}
	if known.(claim).whole {
		r.keep(pack)
	}
	if known.(claim).hasConvoys {
		r.keep(table.SalvagedConvoysKey(pack, id))
	}
	for _, f := range known.(claim).files {
		r.add(f)
	}
	return nil
}

// claimIn returns a table's own writes, and those that the index does not list. Unless that is the whole pack, it returns the table's convoys too.
func claimIn(id table.ID, pack string, body []byte) (c claim, own []table.Convoy) {
	convoys, _ := table.ParseIndex(pack, body) // Without it, nothing is known.
	var listed []table.File
	for i := range convoys {
		files := slices.DeleteFunc(commit.FilesOf(&convoys[i]), func(f table.File) bool { return f.Object != pack || f.Length == 0 })
		if listed = append(listed, files...); convoys[i].Table == id {
			c.files, own = append(c.files, files...), append(own, convoys[i])
		}
	}
	if len(listed) == len(c.files) {
		return claim{whole: true}, nil
	}
	end := int64(len(body))
	if log, ok := table.LogOffset(pack); ok {
		end = min(end, log)
	}
	slices.SortFunc(listed, func(a, b table.File) int { return int(a.Offset - b.Offset) })
	at := table.IndexLength(body)
	for _, next := range append(listed, table.File{Offset: end}) {
		if until := min(next.Offset, end); at < until {
			c.files = append(c.files, filesIn(pack, at, body[at:until])...)
		}
		at = max(at, next.Offset+next.Length)
	}
	return c, own
}

// filesIn splits a stretch of a pack into its writes. One that holds anything else, such as the ids of a removal, stays in one piece.
func filesIn(pack string, offset int64, stretch []byte) (files []table.File) {
	batches, ok := rows.SplitPack(stretch)
	if !ok {
		batches = []rows.Packed{{Bytes: stretch}}
	}
	for _, b := range batches {
		files = append(files, table.File{Object: pack, Offset: offset, Length: int64(len(b.Bytes)), Checksum: table.Checksum(b.Bytes)})
		offset += int64(len(b.Bytes))
	}
	return files
}
