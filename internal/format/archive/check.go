package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// CheckRun reads one run of the dedup index in snap's manifest whole, and holds it against the
// history: it must have just the names of the versions that it covers.
func (a *Archive) CheckRun(ctx context.Context, snap table.Snapshot, s Series, p *Segment) error {
	entries, err := a.run(snap.ID, p).whole(ctx)
	if err != nil {
		return err
	}
	left := checklist{entries, make([]bool, len(entries))}
	ends := streamEnds{}
	m, err := a.Manifest(ctx, snap.Root)
	if err != nil {
		return err
	}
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
			listed, first := left.tick(e)
			if first != 0 && w.Name.Kind != table.ByStream { // whose places come round again
				return fmt.Errorf("%s: one name landed in both version %d and version %d", p.Object, first, e.Version)
			}
			if !listed {
				return fmt.Errorf("%s: lacks the name %q of version %d", p.Object, w.Name, record.Version)
			}
			ends.add(&record, &w)
		}
	}
	for name, landing := range ends {
		if listed, _ := left.tick(entry{hashOf(name), landing}); !listed {
			return fmt.Errorf("%s: lacks the end of stream %q in version %d", p.Object, name.Key, landing.Version)
		}
	}
	if n := left.above(m.Trimmed); n > 0 { // A producer's names outlive the history.
		return fmt.Errorf("%s: has %d names that the history has not", p.Object, n)
	}
	return nil
}

// checklist is a run's entries, with a mark for those that the history has had.
type checklist struct {
	entries []entry
	ticked  []bool
}

// tick marks e, and reports whether it was there without a mark. earlier is the version of a marked entry with its name, or 0.
func (c checklist) tick(e entry) (listed bool, earlier uint64) {
	i, _ := slices.BinarySearchFunc(c.entries, e.hash, func(e entry, h hash) int { return e.hash.compare(h) })
	for ; i < len(c.entries) && c.entries[i].hash == e.hash; i++ {
		if c.ticked[i] {
			earlier = c.entries[i].Version
		} else if !listed && c.entries[i] == e {
			listed, c.ticked[i] = true, true
		}
	}
	return listed, earlier
}

// above counts the entries without a mark that have landed after a version.
func (c checklist) above(version uint64) (n int) {
	for i, ticked := range c.ticked {
		if !ticked && c.entries[i].Version > version {
			n++
		}
	}
	return n
}

// whole reads every block of r, and returns its entries.
func (r *run) whole(ctx context.Context) ([]entry, error) {
	entries, err := r.entries(ctx, nil, 0, -1)
	if err == nil {
		_, err = r.readBloom(ctx, 0, len(r.bloom))
		err = r.failed(err)
	}
	if err == nil {
		_, err = r.allSpans(ctx, nil)
	}
	return entries, err
}
