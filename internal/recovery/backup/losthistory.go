package backup

import (
	"context"
	"io"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A lost segment of the history takes the names of its writes along, and those would land twice if they were sent again.
// If the version log still has its records, the segment and its runs of the dedup index are made again.

// staged is a store with some objects that are only in memory, because a survey changes nothing. A repair stores those that it needs.
type staged struct {
	store.Store
	held *store.Memory
	// holdsPuts is set for the archive that makes such objects.
	holdsPuts bool
}

func (s staged) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if b, err := s.held.Get(ctx, key, offset, length); err == nil {
		return b, nil
	}
	return s.Store.Get(ctx, key, offset, length)
}

func (s staged) Put(ctx context.Context, key string, body []byte) error {
	if s.holdsPuts {
		return s.held.Put(ctx, key, body)
	}
	return s.Store.Put(ctx, key, body)
}

func (s staged) Upload(ctx context.Context, key string, body io.Reader) error {
	if s.holdsPuts {
		return s.held.Upload(ctx, key, body)
	}
	return s.Store.Upload(ctx, key, body)
}

// mendHistory replaces the segments in some lost objects, as far as the log has their versions.
func (r *roller) mendHistory(ctx context.Context, t *rolled, isLost func(object string) bool) error {
	m, staging := t.manifest, archive.New(staged{r.store, &r.held, true})
	replace := func(s archive.Series, i int, p archive.Segment) {
		m.Unchunk()
		m.Segments[s][i], t.objects[p.Object], t.needsRepair = p, p.Size, true
	}
	var mended []string
	for i, lost := range m.Segments[archive.History] {
		if !isLost(lost.Object) {
			continue
		}
		t.needsLog = true
		if records := t.log.between(lost.First, lost.Last, restoredIn(m.Head.Ticket.Incarnation)); records != nil {
			p, err := staging.RebuildHistory(ctx, &lost, records, r.namer(t.id, "history", "history"))
			if err != nil {
				return err
			}
			replace(archive.History, i, p)
			mended = append(mended, lost.Object)
		}
	}
	for _, s := range []archive.Series{archive.Keys, archive.Producers} {
		for i, lost := range m.Segments[s] {
			if !slices.Contains(mended, lost.Object) {
				continue
			}
			if p, err := staging.Rebuild(ctx, m, s, i, r.namer(t.id, "index", "index")); err == nil {
				replace(s, i, p)
			} else if !archive.IsDamage(err) {
				return err
			}
		}
	}
	return nil
}

// between returns the records of the versions first to last, if the log has all, and nodes have made them since one restore.
func (l *logged) between(first, last uint64, restore table.Epoch) []table.Record {
	for _, run := range l.runs {
		start := run.records[0].Version
		if start > first || run.head().Version < last {
			continue
		}
		records := run.records[first-start : last-start+1]
		if !slices.ContainsFunc(records, func(r table.Record) bool { return restoredIn(r.Ticket.Incarnation) != restore }) {
			return records
		}
	}
	return nil
}

// storeStaged stores those of m's objects that are only in memory.
func (r *roller) storeStaged(ctx context.Context, m *archive.Manifest) error {
	for object := range m.Objects() {
		if body, err := r.held.Get(ctx, object, 0, -1); err == nil {
			if err := r.store.Put(ctx, object, body); err != nil {
				return err
			}
		}
	}
	return nil
}
