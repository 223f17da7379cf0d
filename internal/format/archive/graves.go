package archive

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// Graves returns the runs that m lists, oldest first.
func (a *Archive) Graves(ctx context.Context, m *Manifest) ([]table.Graves, error) {
	runs := make([]table.Graves, len(m.Removed.Graves))
	var group contain.Group
	for i := range runs {
		group.Go(func() (err error) {
			runs[i], err = a.gravesIn(ctx, &m.Removed.Graves[i])
			return err
		})
	}
	return runs, group.Wait()
}

func (a *Archive) gravesIn(ctx context.Context, l *RowList) (table.Graves, error) {
	if l.Object == "" {
		return l.parsed.graves, nil
	}
	contents, err := a.graves.load(ctx, l.Object, func(ctx context.Context) (*rowList, error) { return a.fetchRowList(ctx, l) })
	if err != nil {
		return nil, err
	}
	return contents.graves, nil
}

// addGraves adds a run, which takes in the last ones that are not over twice its size, nor full. So a grave is written few times.
func (a *Archive) addGraves(ctx context.Context, r *Removed, run table.Graves, newKey func() string) error {
	if run.Len() == 0 {
		return nil
	}
	for n := len(r.Graves); n > 0 && r.Graves[n-1].Size <= 2*int64(len(run)) && !r.Graves[n-1].isFull(); n-- {
		earlier, err := a.gravesIn(ctx, &r.Graves[n-1])
		if err != nil {
			return err
		}
		if earlier.Len() == 0 || earlier.Secret() != run.Secret() { // as when two nodes have made a table's first graves at once
			break
		}
		run, r.Graves = run.Merge(earlier, r.Erased), r.Graves[:n-1]
	}
	var list RowList
	err := a.saveRowList(ctx, &list, &rowList{graves: run}, newKey)
	r.Graves = append(slices.Clip(r.Graves), list)
	return err
}

// RemovedBy returns the rows that one of m's versions has removed, as far as earlier versions still show them.
func (a *Archive) RemovedBy(ctx context.Context, m *Manifest, version uint64) (table.RowSet, error) {
	i := slices.IndexFunc(m.Removed.Deleted, func(l RowList) bool { return l.Last >= version })
	if i < 0 {
		return table.RowSet{}, nil
	}
	contents, err := a.rowList(ctx, &m.Removed.Deleted[i])
	if err != nil {
		return table.RowSet{}, err
	}
	if at, found := slices.BinarySearch(contents.versions, version); found {
		return table.ParseRowSet(contents.sets[at])
	}
	return table.RowSet{}, nil
}

// GiveUpGraves drops the runs that can't be read, and returns their objects.
func (a *Archive) GiveUpGraves(ctx context.Context, m *Manifest) (objects []string, _ error) {
	var kept []RowList
	for _, l := range m.Removed.Graves {
		switch _, err := a.gravesIn(ctx, &l); {
		case IsDamage(err):
			objects = append(objects, l.Object)
		case err != nil:
			return nil, err
		default:
			kept = append(kept, l)
		}
	}
	m.Removed.Graves = kept
	return objects, nil
}
