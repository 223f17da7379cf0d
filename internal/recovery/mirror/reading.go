package mirror

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// readsAtOnce bounds the mirror's calls to the catalog, which swaps share.
	readsAtOnce = 8
	// maxMoments bounds how often one round goes on to a later moment.
	maxMoments = 100
)

// reading is what the catalog had at one revision, beyond the session's work.
type reading struct {
	ids       []table.ID // of all tables, in order
	advances  map[table.ID]*advance
	settings  *backup.Backup
	lastTable table.ID
}

// readMoment reads all tables and settings as of one revision. The catalog keeps that for only a few seconds, which may not do
// for thousands of tables. It then goes on to a later one, and asks only what is new in the tables that it has read.
func (s *session) readMoment(ctx context.Context) (_ *reading, err error) {
	r := &reading{advances: map[table.ID]*advance{}}
	for range maxMoments {
		var pinned context.Context
		if pinned, err = s.source.Catalog.AsOfNow(ctx); err != nil {
			return nil, err
		}
		if err = s.readInto(pinned, r); !catalog.MomentHasPassed(err) {
			return r, err
		}
	}
	return nil, fmt.Errorf("the tables change more quickly than this mirror can read them: %w", err)
}

// readInto leaves each advance sound if it fails, though they are then of different moments.
func (s *session) readInto(ctx context.Context, r *reading) (err error) {
	if r.settings, err = s.takeSettings(ctx); err != nil {
		return err
	}
	if r.lastTable, _, err = s.source.Catalog.LastID(ctx); err != nil {
		return err
	}
	if r.ids, err = s.source.Catalog.TableIDs(ctx); err != nil {
		return err
	}
	keepOnly(r.advances, r.ids)
	others, err := s.readAppends(ctx, r)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	erased := map[table.ID]bool{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, id := range others {
		delete(r.advances, id)
	}
	for _, id := range others {
		reads.Go(func() error {
			a, err := s.readTable(ctx, id)
			mu.Lock()
			defer mu.Unlock()
			if erased[id] = a == nil; a != nil {
				r.advances[id] = a
			}
			return err
		})
	}
	err = reads.Wait()
	r.ids = slices.DeleteFunc(r.ids, func(id table.ID) bool { return erased[id] })
	return err
}

// readAppends advances the tables that have had nothing but a few appends. It returns those that must be read one by one.
func (s *session) readAppends(ctx context.Context, r *reading) (others []table.ID, _ error) {
	var known []table.TailAfter
	for _, id := range r.ids {
		switch a := r.advances[id]; {
		case a != nil && a.failure() == nil:
			known = append(known, table.TailAfter{Table: id, Version: a.next.version})
		case a == nil && s.work.has(id) && s.doubts[id] == 0 && !s.hasOldBundle(id, s.epoch):
			known = append(known, table.TailAfter{Table: id, Version: s.work.tables[id].version})
		default:
			others = append(others, id)
		}
	}
	news, err := s.source.Catalog.News(ctx, known)
	if err != nil {
		return nil, err
	}
	for i, n := range news {
		id := known[i].Table
		if n.Incomplete || slices.ContainsFunc(n.Records, func(r table.Record) bool { return r.Kind != table.Append }) {
			others = append(others, id)
		} else if len(n.Records) > 0 {
			if r.advances[id] == nil {
				r.advances[id] = newAdvance(id, s.work.tables[id])
			}
			r.advances[id].addRecords(n.Records)
		}
	}
	return others, nil
}
