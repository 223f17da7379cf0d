package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The dedup index holds nothing that the history does not. Whoever fails to read a run notes
// that here, and the same node's maintenance makes the run again and commits it with a checkpoint.

// IsDamage tells an error that says something about an object from one that says something about the store.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrNotFound) || errors.Is(err, table.ErrMalformed)
}

// failed takes the outcome of any read of r, and returns it.
func (r *run) failed(err error) error {
	if !IsDamage(err) {
		return err
	}
	r.archive.damaged.Add(place{r.Object, r.Offset}, struct{}{}, 1)
	if r.archive.OnDamage != nil {
		r.archive.OnDamage(r.table)
	}
	return fmt.Errorf("the dedup index of versions %d to %d: %w", r.First, r.Last, err)
}

// Probe reads the first bucket of a run, which is then Damaged if its object is lost.
func (a *Archive) Probe(ctx context.Context, id table.ID, p *Segment) {
	_, _ = a.run(id, p).entries(ctx, nil, 0, 1)
}

// Damaged reports whether a read has found this run to be lost or damaged.
func (a *Archive) Damaged(p *Segment) bool {
	_, ok := a.damaged.Get(place{p.Object, p.Offset})
	return ok
}

// Rebuild uploads a run that can replace the i-th of one of m's series, without reading that one.
func (a *Archive) Rebuild(ctx context.Context, m *Manifest, s Series, i int, newKey func() string) (Segment, error) {
	p, out, err := a.rebuild(ctx, m, s, i)
	if err != nil {
		return Segment{}, err
	}
	err = a.upload(ctx, &p, s, out, newKey)
	return p, err
}

// rebuild makes that run in memory.
func (a *Archive) rebuild(ctx context.Context, m *Manifest, s Series, i int) (Segment, []byte, error) {
	old := &m.Segments[s][i]
	entries, landed, err := a.namesInHistory(ctx, m, s, i)
	if err == nil && int64(len(entries)) != old.Count {
		err = fmt.Errorf("%w: it has %d names, not %d", ErrDamaged, len(entries), old.Count)
	}
	if err != nil {
		return Segment{}, nil, fmt.Errorf("rebuilding the dedup index of versions %d to %d from the history: %w", old.First, old.Last, err)
	}
	var out []byte
	p := Segment{First: old.First, Last: old.Last, Epoch: old.Epoch, Final: old.Final, Chained: old.Chained, ThirdLine: old.ThirdLine}
	writeRun(&out, &p, entries, joinSpans(landed))
	return p, out, nil
}

// namesInHistory returns what the i-th run of a series must hold.
func (a *Archive) namesInHistory(ctx context.Context, m *Manifest, s Series, i int) ([]entry, []span, error) {
	old := &m.Segments[s][i]
	landed, after, err := a.spansBefore(ctx, m, s, i)
	if err != nil {
		return nil, nil, err
	}
	entries, joinAt := make([]entry, 0, min(old.Count, old.Size)), 2*chainSpans
	ends := streamEnds{}
	err = a.archived(ctx, m, after, func(r table.Record) bool {
		if r.Version != after+1 {
			return true
		}
		for j := range r.Writes {
			w := &r.Writes[j]
			if seriesOf(w.Name) != s {
				continue
			}
			if r.Version >= old.First {
				entries = append(entries, entryOf(&r, w))
				ends.add(&r, w)
			}
			if s == Producers {
				landed = append(landed, spanOf(w.Name))
			}
		}
		if len(landed) >= joinAt {
			landed = joinSpans(landed)
			joinAt = len(landed) + chainSpans
		}
		after++
		return after < old.Last
	})
	if err == nil && after != old.Last {
		err = fmt.Errorf("%w: it ends at version %d", ErrDamaged, after)
	}
	return ends.appendTo(entries), landed, err
}

// spansBefore returns the newest spans that can be read of the chain that leads to the i-th run,
// and the version after which the history must supply the rest.
func (a *Archive) spansBefore(ctx context.Context, m *Manifest, s Series, i int) (landed []span, after uint64, err error) {
	runs := m.Segments[s]
	for ; i > 0 && runs[i].Chained; i-- {
		if landed, err = a.run(m.Table, &runs[i-1]).allSpans(ctx, nil); !IsDamage(err) {
			return landed, runs[i].First - 1, err // Any versions in between add no names, and may be trimmed.
		}
	}
	return nil, runs[i].First - 1, nil
}

// RebuildHistory uploads a segment that can replace a lost one of the history, given its records.
func (a *Archive) RebuildHistory(ctx context.Context, lost *Segment, records []table.Record, newKey func() string) (Segment, error) {
	var out []byte
	p := Segment{First: lost.First, Last: lost.Last, Epoch: lost.Epoch, Final: lost.Final, Ends: lost.Ends}
	writeHistory(&out, &p, records)
	err := a.upload(ctx, &p, History, out, newKey)
	return p, err
}
