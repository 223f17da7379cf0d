package archive

import (
	"context"
	"fmt"
	"maps"

	"github.com/turntable-db/turntable/internal/table"
)

// CheckRun reads one run of the dedup index in snap's manifest whole, and holds it against the
// history: it must have just the names of the versions that it covers.
func (a *Archive) CheckRun(ctx context.Context, snap table.Snapshot, s Series, p *Segment) error {
	entries, err := a.run(snap.ID, p).whole(ctx)
	if err != nil {
		return err
	}
	left := make(map[entry]bool, len(entries))
	for _, e := range entries {
		left[e] = true
	}
	landed := make(map[hash]uint64, len(entries))
	ends := streamEnds{}
	m, err := a.Manifest(ctx, snap.Root)
	if err != nil {
		return err
	}
	// A producer's names outlive the history.
	maps.DeleteFunc(left, func(e entry, _ bool) bool { return e.Version <= m.Trimmed })
	for record, err := range a.History(ctx, snap, max(p.First-1, m.Trimmed)) {
		if err != nil {
			return err
		}
		if record.Version > p.Last {
			break
		}
		for _, w := range record.Writes {
			if seriesOf(w.Name) != s {
				continue
			}
			e := entryOf(&record, &w)
			if first, twice := landed[e.hash]; twice && w.Name.Kind != table.ByStream { // whose places come round again
				return fmt.Errorf("%s: one name landed in both version %d and version %d", p.Object, first, e.Version)
			}
			if !left[e] {
				return fmt.Errorf("%s: lacks the name %q of version %d", p.Object, w.Name, record.Version)
			}
			delete(left, e)
			landed[e.hash] = e.Version
			ends.add(&record, &w)
		}
	}
	for name, landing := range ends {
		e := entry{hashOf(name), landing}
		if !left[e] {
			return fmt.Errorf("%s: lacks the end of stream %q in version %d", p.Object, name.Key, landing.Version)
		}
		delete(left, e)
	}
	if len(left) > 0 {
		return fmt.Errorf("%s: has %d names that the history has not", p.Object, len(left))
	}
	return nil
}

// whole reads every block of r, and returns its entries.
func (r *run) whole(ctx context.Context) ([]entry, error) {
	entries, err := r.entries(ctx, nil, 0, -1)
	for i := 0; i < len(r.bloom) && err == nil; i++ {
		_, err = r.loadBloom(ctx, i)
	}
	if err == nil {
		_, err = r.allSpans(ctx, nil)
	}
	return entries, err
}
