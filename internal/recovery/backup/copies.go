package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// substitutes is some files that have rows of a lost one.
type substitutes struct {
	files  []table.DataFile
	erased table.RowSet // their other rows, which the lost one had left out
}

func (c substitutes) rows() int64 { return rowsIn(c.files) - c.erased.Len() }

// copiesOf returns the files that a lost one was compacted from, or else its sorted or its live copy.
func (r *roller) copiesOf(ctx context.Context, t *rolled, lost *table.DataFile, content table.Content) (substitutes, error) {
	var earlier []*archive.Manifest
	var inputs []table.DataFile
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(t.manifests))) {
		m := t.manifests[key]
		if !t.shares(key, m) {
			continue
		}
		earlier = append(earlier, m.Of(content))
		for _, f := range m.Of(content).Files {
			// If the lost file has no holes, no file within its range has an erased row.
			if lost.Holes == 0 && !t.lacks(f.Object) && f.FirstRow >= lost.FirstRow && f.EndRow() <= lost.EndRow() {
				inputs = append(inputs, f)
			}
		}
	}
	best := substitutes{files: tile(inputs)}
	for _, m := range earlier {
		if best.rows() == lost.Rows || t.relisted { // A list that was made again does not tell which rows are still in files.
			break
		}
		found, err := r.inputsIn(ctx, t, m, lost, content)
		if err != nil && !archive.IsDamage(err) {
			return substitutes{}, err
		} else if err == nil && found.rows() > best.rows() {
			best = found
		}
	}
	for i := range best.files {
		best.files[i].Filter, best.files[i].Live, best.files[i].Sorted = table.FilterPlace{}, nil, nil
	}
	for _, c := range []*table.DataFile{lost.Sorted, lost.Live, lost.LiveOrSelf().Sorted} {
		if c == nil || t.lacks(c.Object) || best.rows() >= lost.Rows {
			continue
		}
		if c.SortedBy != "" {
			if err := r.scanner.CheckSorted(ctx, c); archive.IsDamage(err) {
				continue
			} else if err != nil {
				return substitutes{}, err
			}
		}
		found := *c
		found.Sorted = nil
		return substitutes{files: []table.DataFile{found}}, nil
	}
	return best, nil
}

// shares reports whether a manifest is sure to be of t's history, and not of one that a restore has abandoned.
func (t *rolled) shares(key string, m *archive.Manifest) bool {
	ours := t.manifest.Head
	if m.Head.Version > ours.Version { // The restore may have come since t's manifest.
		ours = t.Head
	}
	return restoredIn(m.Head.Ticket.Incarnation) == restoredIn(ours.Ticket.Incarnation) ||
		slices.ContainsFunc(t.manifest.Segments[archive.History], func(p archive.Segment) bool { return p.Object == key })
}

// inputsIn returns those files of an earlier manifest that have rows of a lost one, if it can tell which of their rows were erased since.
//
// A row is erased if that manifest lists it as removed, and the table's manifest no longer does. Other rows may have been both removed and
// erased in between, and must not come back. There are none if the ids that the lost file can have had are just as many as its rows.
func (r *roller) inputsIn(ctx context.Context, t *rolled, m *archive.Manifest, lost *table.DataFile, content table.Content) (found substitutes, _ error) {
	first, end := lost.FirstRow, lost.EndRow()
	var others table.RowSetBuilder
	var inputs, unseen []table.DataFile
	for _, f := range m.Files {
		if f.FirstRow >= end || f.EndRow() <= first {
			continue
		}
		// The output of a compaction that never landed can span two lost files, and a repair writes it anew only once.
		if _, taken := t.strays[f.Object]; taken || t.lacks(f.Object) {
			unseen = append(unseen, f)
		} else {
			inputs = append(inputs, f)
		}
	}
	if len(inputs) == 0 {
		return found, nil
	}
	then, err := r.archive.RemovedAt(ctx, m, m.Head.Version+1)
	if err != nil {
		return found, err
	}
	now, err := r.archive.RemovedAt(ctx, t.manifest.Of(content), t.manifest.Head.Version+1)
	if err != nil {
		return found, err
	}
	erased := then.Within(first, end).Without(now.Within(first, end))
	possible := int64(end - min(max(m.Head.NextRow, first), end)) // These came later.
	for _, f := range unseen {
		from, to := max(f.FirstRow, first), min(f.EndRow(), end)
		possible += min(int64(to-from), f.Rows) - erased.Within(from, to).Len()
	}
	for _, f := range inputs {
		ids, err := r.scanner.RowIDs(ctx, &f)
		if err != nil {
			return found, err
		}
		if kept := ids.Within(first, end).Without(erased); !kept.IsEmpty() {
			found.files, possible = append(found.files, f), possible+kept.Len()
			others.AddSet(ids.Without(kept))
		}
	}
	if found.erased = others.Finish(); possible != lost.Rows {
		return substitutes{}, nil
	}
	return found, nil
}
