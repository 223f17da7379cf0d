package archive

import (
	"context"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// fetchedGraveBytes bounds the runs that all of a node's reads hold beside those in the cache.
const fetchedGraveBytes = 64 << 20

// EachRunOfGraves shows visit each run that m lists, one at a time and in any order, with its position from the oldest on.
// All together may be larger than the memory, so visit must not keep them. None is empty.
func (a *Archive) EachRunOfGraves(ctx context.Context, m *Manifest, visit func(position int, run table.Graves)) error {
	var (
		missing []int
		mu      sync.Mutex
	)
	show := func(position int, run table.Graves) {
		mu.Lock()
		defer mu.Unlock()
		if run.Len() > 0 {
			visit(position, run)
		}
	}
	for i := range m.Removed.Graves { // The cached ones go first, or fetching the others would push them out.
		if l := &m.Removed.Graves[i]; l.Object == "" {
			show(i, l.parsed.graves)
		} else if cached, ok := a.graves.Get(l.Object); ok {
			show(i, cached.graves)
		} else {
			missing = append(missing, i)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	group, ctx := contain.WithContext(ctx)
	for _, i := range missing {
		group.Go(func() error {
			l := &m.Removed.Graves[i]
			if weight := min(l.Size, fetchedGraveBytes); l.isFull() { // Small ones must not wait behind another table's.
				if err := a.fetchedGraves.Acquire(ctx, weight); err != nil {
					return err
				}
				defer a.fetchedGraves.Release(weight)
			}
			run, err := a.gravesIn(ctx, l)
			if err != nil {
				return err
			}
			show(i, run)
			return nil
		})
	}
	return group.Wait()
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

// GiveUpGraves drops the runs that can't be read, and returns their objects. Rejects have some from format 6.
func (a *Archive) GiveUpGraves(ctx context.Context, m *Manifest) ([]string, error) {
	objects, err := a.dropLostGraves(ctx, m)
	if err != nil || m.rejects == nil {
		return objects, err
	}
	more, err := a.dropLostGraves(ctx, m.rejects)
	return append(objects, more...), err
}

func (a *Archive) dropLostGraves(ctx context.Context, m *Manifest) (objects []string, _ error) {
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
