package backup

import (
	"context"
	"path"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A lost manifest is not the only object with the ids of the rows that its versions removed. The version log has them until garbage
// collection takes its packs, so does an older backup that was taken in between, a long list of them is an object of its own, and the short ones have a copy.

// removedSince returns all that those tell of the rows which were live after an earlier manifest, and which t's stand-in must not have.
// The result may also have rows that were gone before.
func (r *roller) removedSince(ctx context.Context, t *rolled, earlier *archive.Manifest, content table.Content) (table.RowSet, error) {
	var all table.RowSetBuilder
	for _, record := range t.recordsSince(earlier.Through) {
		removals, err := r.scanner.Removals(ctx, t.id, []table.Record{record})
		if err != nil && !archive.IsDamage(err) {
			return table.RowSet{}, err
		}
		all.AddSet(archive.UnionOf(removals))
	}
	for key, size := range t.objects {
		if _, ours := table.EpochOf(key); !ours || path.Base(path.Dir(key)) != table.RemovedFolder || r.mayBeAbandoned(t, key) {
			continue
		}
		ids, err := r.archive.RowsInList(ctx, key, size)
		if err != nil && !archive.IsDamage(err) {
			return table.RowSet{}, err
		}
		all.AddSet(ids)
	}
	if size, has := t.objects[archive.RemovedCopyKey(t.Root.Manifest)]; has {
		ids, err := r.archive.RemovedCopy(ctx, t.Root, size)
		if err != nil && !archive.IsDamage(err) {
			return table.RowSet{}, err
		}
		all.AddSet(ids)
	}
	removed := all.Finish().And(t.manifest.Of(content).Head.NextRow.Earlier())
	before, err := r.archive.RemovedAt(ctx, earlier.Of(content), earlier.Head.Version+1)
	for _, ids := range before {
		removed = removed.Without(ids)
	}
	return removed, err
}

// recordsSince returns the records that t's stock has of the versions from after one up to its manifest's.
// Between two restores there is only one history, so those of other times are left out: their ids may since have gone to other rows.
func (t *rolled) recordsSince(after uint64) (records []table.Record) {
	add := func(some []table.Record) {
		for _, record := range some {
			by, head := record.Ticket.Incarnation, t.manifest.Head
			if record.Version > after && record.Version <= head.Version && !isRestore(by) && restoredIn(by) == restoredIn(head.Ticket.Incarnation) {
				records = append(records, record)
			}
		}
	}
	for _, run := range t.log.runs {
		add(run.records)
	}
	for _, saved := range t.saved {
		add(saved.Tail)
	}
	return records
}
