package maintain

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A write whose pack is lost stops its table's checkpoints, since rows leave only when a user asks. A user gives
// the write up by deleting its version, which needs no pack. The next checkpoint then erases those rows at once.

// archiveWithoutLost is archiveTail after that has failed with cause. It leaves out the writes that are lost and
// whose rows have all been removed, and returns their ids. It takes the whole tail, since the removal may come last.
func (m *Maintainer) archiveWithoutLost(ctx context.Context, snap *table.Snapshot, extraLead table.Epoch, next *archive.Manifest, cause error,
) (lost table.RowSet, _ error) {
	var sound [len(table.Contents)][]table.Record
	var counts [len(table.Contents)]int64
	for _, content := range table.Contents {
		tail := snap.Of(content).Tail
		var gone table.RowSet
		for _, batch := range archive.InBatches(tail) {
			if !slices.ContainsFunc(batch, func(r table.Record) bool { return r.Removed() > 0 }) {
				continue
			}
			removals, err := m.Rows.Removals(ctx, snap.ID, batch)
			if err != nil {
				return lost, err
			}
			gone = gone.Or(archive.UnionOf(removals))
		}
		for _, r := range table.Apart(tail) {
			if ids := table.RowRange(r.FirstRow, r.Head().NextRow); ids.Without(gone).IsEmpty() {
				if isLost, err := m.Archive.IsLost(ctx, r.Writes[0].File); err != nil {
					return lost, err
				} else if isLost {
					lost = lost.Or(ids)
					continue
				}
			}
			sound[content], counts[content] = append(sound[content], r), counts[content]+r.Rows()
		}
	}
	if lost.IsEmpty() {
		return lost, cause
	}
	var files [len(table.Contents)][]table.DataFile
	for _, content := range table.Contents {
		if counts[content] > 0 {
			of := snap.Of(content)
			f, err := m.compactRows(ctx, &of, extraLead, nil, sound[content], counts[content])
			if err != nil {
				return lost, err
			}
			files[content] = []table.DataFile{f}
		}
	}
	m.Log.Warn("erasing deleted rows at once, because their packs are lost", "table", snap.Root.Name, "rows", lost.Len())
	next.Extend(snap, len(snap.Tail), files[table.OfRows], archive.NewAddition(snap.Tail))
	rejects := next.Of(table.OfRejects)
	rejects.Files = append(rejects.Files, files[table.OfRejects]...)
	return lost, nil
}
