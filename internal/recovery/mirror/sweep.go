package mirror

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A sweep deletes what no later cut can need, so it is right however late its requests arrive, and whichever mirror has the head by then:
//
//   - A table's object is garbage by the first region's own rule (maintain.Garbage): its epoch had closed when the table was read, and the table did not need it.
//   - An object under table.MirrorPrefix is made for one head. It is garbage if that head or a later one neither needs nor spares it.
//
// A mirror that keeps running deletes what two sweeps in a row have found, so that a rehearsal has time to copy a cut.

type sweeper struct {
	store  *store.S3
	copier *copier
	log    *slog.Logger

	running   sync.Mutex // and guards the fields below
	manifests manifestsRead
	// found is the garbage that the last sweep has left, by a cut that had everything before the time foundAsOf.
	found     map[string]bool
	foundAsOf time.Time

	last atomic.Pointer[swept]
}

// swept is the outcome of a sweep.
type swept struct {
	inventory
	until time.Time // see head.Swept
	err   error
}

// sweep goes by a head that the store has had, and its cut.
func (w *sweeper) sweep(ctx context.Context, h *head, c cut, t timing, atOnce bool) *inventory {
	w.running.Lock()
	defer w.running.Unlock()
	result := new(swept)
	if result.inventory, result.err = takeInventory(ctx, w.store, h, &c, &w.manifests); result.err != nil {
		result.inventory = inventory{}
	} else {
		result.until, result.err = w.delete(ctx, garbageOf(&result.inventory, h, &c), cmp.Or(h.WholeBefore, h.Began), atOnce)
	}
	if result.err == nil {
		result.err = w.dropLeftovers(ctx, h, t)
	}
	if result.err != nil && ctx.Err() == nil {
		w.log.Warn("erasure may not reach the copy", "error", result.err)
	}
	w.last.Store(result)
	return &result.inventory
}

func garbageOf(v *inventory, h *head, c *cut) map[string]bool {
	garbage := map[string]bool{}
	for _, key := range v.unneededOwn {
		if serial, _, ours := table.ParseMirrorKey(key); ours && serial <= h.Serial && !slices.Contains(c.spared, key) {
			garbage[key] = true
		}
	}
	for id, keys := range v.unneeded {
		read := h.Epoch
		if t := c.tables[id]; t != nil && t.behind != nil {
			read = t.behind.epoch
		}
		for _, key := range keys {
			asOf := read
			if isMarker(key) && c.has(id) {
				asOf -= min(asOf, archive.GraceEpochs)
			}
			if maintain.Garbage(key, asOf, nil) {
				garbage[key] = true
			}
		}
	}
	return garbage
}

// delete returns the time as of which all garbage is gone.
func (w *sweeper) delete(ctx context.Context, garbage map[string]bool, asOf time.Time, atOnce bool) (time.Time, error) {
	due, until := slices.Sorted(maps.Keys(garbage)), asOf
	if !atOnce && w.found != nil { // The first sweep can't wait, or a mirror that keeps dying would never delete.
		due, until = slices.DeleteFunc(due, func(key string) bool { return !w.found[key] }), w.foundAsOf
	}
	w.copier.forget(due)
	if err := w.store.Delete(ctx, due); err != nil {
		return time.Time{}, err
	}
	w.found, w.foundAsOf = garbage, asOf
	return until, nil
}

// dropLeftovers reaches the bytes that are in no object, such as the upload of a mirror that was killed.
func (w *sweeper) dropLeftovers(ctx context.Context, h *head, t timing) error {
	const leftoversPerDeadline = 7
	due := store.Leftovers{SetAside: t.EraseWithin / leftoversPerDeadline}
	due.Abandoned = func(key string, age time.Duration) bool {
		return age > due.SetAside && strings.HasPrefix(key, table.TablesPrefix) && maintain.Garbage(key, h.Epoch, nil)
	}
	return errors.Join(w.store.DropLeftovers(ctx, due), w.store.CheckVersions(ctx, table.TablesPrefix, t.EraseWithin))
}

// startSweep follows a commit. It does nothing unless a sweep is due.
func (s *session) startSweep(ctx context.Context) {
	if s.Once || time.Since(s.sweepBegan) < s.timing.sweepInterval() || !s.sweeping.CompareAndSwap(false, true) {
		return
	}
	s.sweepBegan = s.tried
	h, c, t := s.head, s.committed, s.timing
	s.background.Go(func() {
		v := s.sweeper.sweep(ctx, h, c, t, false)
		s.sweeping.Store(false)
		s.scrub(ctx, h, c, v)
	})
}

// takeSweep has the objects copied again that the last sweep has found missing, or the last scrub damaged, and returns that sweep's error.
func (s *session) takeSweep() error {
	if damaged := s.scrubber.damagedOwn.Swap(nil); damaged != nil {
		s.makeAgain(*damaged)
	}
	result := s.sweeper.last.Swap(nil)
	if result == nil {
		return nil
	}
	if result.err == nil && result.until.After(s.swept) {
		s.swept = result.until
	}
	for id, keys := range result.missing {
		s.copier.forget(keys)
		s.doubts[id] = max(s.doubts[id], mayDiffer)
	}
	if len(result.missingOwn) > 0 {
		s.makeAgain(result.missingOwn)
	}
	return result.err
}

// makeAgain has the next round do without some objects under table.MirrorPrefix.
func (s *session) makeAgain(lost map[string]bool) {
	s.Log.Warn("the mirror's store has lost or damaged objects, which are copied again", "objects", len(lost))
	s.lostOwn = true
	for id, t := range s.work.tables {
		if slices.ContainsFunc(t.pieces, func(p piece) bool { return lost[p.bundle] }) {
			s.doubts[id] = tailLost
		}
	}
	maps.DeleteFunc(s.work.notes, func(_ string, n note) bool { return lost[n.stored.Object] })
	if lost[s.work.tokens.Object] {
		s.work.tokens = stored{}
	}
}
