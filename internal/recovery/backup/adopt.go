package backup

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// The files that no manifest lists include garbage, which still has rows that were erased long before the lost manifest.
// No list of removed rows names those any more. So adoptFiles chooses among spans of files: a span is a DataFile whose
// range is narrowed to the ids that are wanted from it. It can't be read, and takeSpans turns it back into its file.

// goneBy returns the ids that a manifest had given out and no longer had in any file. vague is its
// files with holes that can't be read, and of whose holes the manifests before it do not tell all.
func (r *roller) goneBy(ctx context.Context, t *rolled, earlier *archive.Manifest, content table.Content) (gone table.RowSet, vague []table.DataFile, _ error) {
	of := earlier.Of(content)
	var had table.RowSetBuilder
	for _, f := range of.Files {
		ids, err := r.scanner.RowIDs(ctx, &f)
		if archive.IsDamage(err) {
			ids, vague = table.RowRange(f.FirstRow, f.EndRow()), append(vague, f)
		} else if err != nil {
			return gone, nil, err
		}
		had.AddSet(ids)
	}
	if gone = of.Head.NextRow.Earlier().Without(had.Finish()); len(vague) == 0 {
		return gone, nil, nil
	}
	// A row that was listed as removed, and no longer is, has been erased. Only a restore undoes a removal.
	var removed table.RowSetBuilder
	for _, m := range t.manifests {
		if m.Through >= earlier.Through || restoredIn(m.Head.Ticket.Incarnation) != restoredIn(earlier.Head.Ticket.Incarnation) {
			continue
		}
		then, err := r.archive.RemovedAt(ctx, m.Of(content), m.Head.Version+1)
		if err != nil && !archive.IsDamage(err) {
			return gone, nil, err
		}
		removed.AddSet(then.Within(0, of.Head.NextRow))
	}
	now, err := r.archive.RemovedAt(ctx, of, earlier.Head.Version+1)
	gone = gone.Or(removed.Finish().Without(now.Within(0, of.Head.NextRow)))
	return gone, slices.DeleteFunc(vague, func(f table.DataFile) bool { return gone.Within(f.FirstRow, f.EndRow()).Len() >= f.Holes }), err
}

// span narrows f to the range of some of its ids, of which there must be one.
func span(f table.DataFile, ids table.RowSet) table.DataFile {
	first, end := ids.Bounds()
	f.FirstRow, f.Rows = first, min(f.Rows, ids.Len())
	f.Holes = int64(end-first) - f.Rows
	return f
}

// cover is tile for spans. Of one that begins within a tile and reaches beyond it, it keeps the rest, which no other may have.
// That must have a later version: no version is split between files, so what a tile lacks of its own last one was deleted.
func cover(spans []table.DataFile) (tiles []table.DataFile) {
	slices.SortStableFunc(spans, furthestFirst)
	for _, f := range spans {
		if n := len(tiles); n == 0 || f.FirstRow >= tiles[n-1].EndRow() {
			tiles = append(tiles, f)
		} else if last := tiles[n-1]; f.EndRow() > last.EndRow() && f.Last > last.Last {
			tiles = append(tiles, span(f, table.RowRange(last.EndRow(), f.EndRow())))
		}
	}
	return tiles
}

// takeSpans replaces the spans in m by their whole files, and has the repair leave out the rows that are gone or
// outside the span. It returns the ids of the others, and how many of those m does not list as removed.
func (r *roller) takeSpans(ctx context.Context, t *rolled, m *archive.Manifest, whole map[string]table.DataFile, gone table.RowSet,
) (stored table.RowSet, live int64, _ error) {
	var files []table.DataFile
	var all table.RowSetBuilder
	for _, s := range m.Files {
		f := whole[s.Object]
		ids, err := r.scanner.RowIDs(ctx, &f)
		if err != nil {
			return stored, 0, err
		}
		kept := ids.Within(s.FirstRow, s.EndRow()).Without(gone)
		if kept.IsEmpty() {
			continue
		}
		if kept.Len() < ids.Len() {
			t.strays[f.Object] = ids.Without(kept)
		}
		files = append(files, f)
		all.AddSet(kept)
	}
	m.Files, stored = files, all.Finish()
	live, err := r.countLive(ctx, m, stored)
	return stored, live, err
}

// surplusIn returns how many erased rows are sure to be among those stored in the place of some vague files. It names the files
// for which any may be. A file that reaches beyond a vague one, and has no more rows in its range, is taken to be made from it.
func (t *rolled) surplusIn(vague, files []table.DataFile, stored table.RowSet) (surplus int64) {
	for _, v := range vague {
		n := stored.Within(v.FirstRow, v.EndRow()).Len() - v.Rows
		if n > 0 || slices.ContainsFunc(files, func(f table.DataFile) bool { return f.First >= v.First && f.Last <= v.Last }) {
			t.lose("the store has lost %s, which alone said which rows of the versions %d to %d were erased. "+
				"Up to %d erased rows may be back, and as many others lost", v.Object, v.First, v.Last, v.Holes)
			t.lacksWritesFrom(unknownTime)
		}
		surplus += max(n, 0)
	}
	return surplus
}
