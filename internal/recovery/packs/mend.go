package packs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A store that comes back empty or old leaves some packs with one copy, until their tables are checkpointed.
// A second loss in that time would lose rows, so those packs are copied again at once. The parts of the version log follow them.

// After a failure, mending waits twice as long each time, up to this. It reads every tail and lists every pack.
const maxMendPause = time.Minute

const scrubsAtOnce = 4

// sampler notices a store that has come back old between two looks, by asking it for a pack that it has acknowledged.
// It asks for the one before too, since under load the last has already gone to the old disk.
type sampler struct {
	zone *zone
	key  *string
}

func (p *sampler) step(ctx context.Context, s *Stores, v *view, i int) error {
	z := v.zones[i]
	if p.zone != z {
		*p = sampler{zone: z}
	}
	last := z.taken.Load()
	for _, key := range slices.Compact([]*string{p.key, last}) {
		if key == nil || z.away.Load() {
			continue
		}
		_, err := z.Get(ctx, *key, 0, 0)
		if errors.Is(err, store.ErrNotFound) {
			if err = s.noteIfLost(ctx, v.list[i].Name, *key); err == nil {
				z.taken.CompareAndSwap(key, nil)
			}
		}
		if err != nil {
			return err
		}
	}
	p.key = z.taken.Load()
	return nil
}

// noteIfLost takes a pack that a store no longer has, and notes that store as lacking unless the pack may have been garbage.
func (s *Stores) noteIfLost(ctx context.Context, name, key string) error {
	if err := s.refresh(ctx); err != nil || s.config.Needed == nil {
		return err
	}
	if e, _ := table.EpochOf(key); e.ClosedAt(s.view.Load().Epoch) {
		if needed, err := s.config.Needed(ctx); needed[key] == nil || s.isSalvaged(ctx)(needed[key]...) {
			return err
		}
	}
	s.config.Log.Warn("a pack store has lost a pack, and may have come back old", "pack", key)
	return s.noteLacking(ctx, name, false)
}

// mender decides when one node mends.
type mender struct {
	// startLooks counts down the first looks. A store may have come back old while no node ran, and nothing else would show it.
	startLooks int
	mended     string // the list at the last success
	pause      time.Duration
	notBefore  time.Time
	failed     string // the list at the last failure
}

func (m *mender) step(ctx context.Context, s *Stores, v *view, n Node) error {
	m.startLooks = max(m.startLooks-1, 0)
	wanted := m.startLooks > 0 || (v.list.lacking() || v.list.suspect()) && v.PackStores != m.mended
	// While too few stores count, no node may be fit for the cluster's jobs.
	if !wanted || !n.Keeps() && s.Ready() == nil || v.PackStores == m.failed && time.Now().Before(m.notBefore) {
		return nil
	}
	if err := s.mendAll(ctx, v); err != nil {
		m.pause = min(max(2*m.pause, lookEvery), maxMendPause)
		m.failed, m.notBefore = v.PackStores, time.Now().Add(m.pause)
		if ctx.Err() == nil && !errors.Is(err, ErrAway) {
			s.config.Log.Warn("could not give every pack a second copy", "error", err)
		}
		return err
	}
	if *m = (mender{mended: v.PackStores}); v.current.Err() != nil {
		m.startLooks = looksToNote // mendLog has given way, and the new list may show no trouble.
	}
	return nil
}

func (s *Stores) mendAll(ctx context.Context, v *view) error {
	err := errors.Join(s.mend(ctx, v), s.mendLog(ctx, v))
	if errors.Is(err, ErrAway) {
		return err
	}
	return errors.Join(err, s.scrub(ctx, v))
}

// mend gives each pack that a tail refers to two copies in the stores that are there. If that
// succeeds, nothing that is needed lay only on a disk that has gone, and another empty store may join.
func (s *Stores) mend(ctx context.Context, v *view) error {
	needed, err := s.config.Needed(ctx) // first, so that the listings have all that it has
	if err != nil {
		return err
	}
	has := map[*zone]map[string]bool{}
	for _, z := range v.zones {
		if len(needed) > 0 && !z.away.Load() {
			if has[z], err = packsIn(ctx, z); err != nil {
				return err
			}
		}
	}
	if len(needed) > 0 && len(has) < Copies {
		return ErrAway
	}
	var copied atomic.Int64
	missing, isSalvaged := "", s.isSalvaged(ctx)
	var group errgroup.Group // One pack that is lost does not keep the others from being copied.
	group.SetLimit(copiesAtOnce)
	for key, files := range needed {
		holders, others, everywhere := v.whereIs(key, has)
		if len(holders) == 0 && isSalvaged(files...) {
			continue
		}
		if len(others) == Zones {
			missing = max(missing, key)
		}
		if len(holders) < Copies || everywhere {
			group.Go(func() error {
				t := v.among(key, files)
				t.isSalvaged = isSalvaged
				err := t.run(ctx)
				if err == nil {
					copied.Add(1)
				}
				return err
			})
		}
	}
	err = group.Wait()
	if n := copied.Load(); n > 0 {
		s.config.Log.Warn("copied packs that had too few copies", "packs", n)
	}
	next := slices.Clone(v.list)
	for i, m := range next {
		next[i].Emptied = m.Emptied && err != nil
		if missing != "" || err == nil {
			next[i].Suspect, next[i].Missing = missing != "", missing
		}
	}
	if slices.Equal(next, v.list) {
		return err
	}
	return errors.Join(err, s.swap(ctx, v, next))
}

// whereIs goes by the listings of the stores that are there. everywhere says that one which may be the only one to keep its disk lacks the pack.
func (v *view) whereIs(key string, has map[*zone]map[string]bool) (holders, others []*zone, everywhere bool) {
	for i, z := range v.zones {
		if keys, there := has[z]; keys[key] {
			holders = append(holders, z)
		} else if there {
			others, everywhere = append(others, z), everywhere || v.list[i].Suspect || onlySound(v.standings(), i)
		}
	}
	return holders, others, everywhere
}

// mendLog is mend for each pack that has a part of the version log. No tail refers to
// a part, so it goes by the listings. It gives way when the list changes: the mender then starts anew, with the rows.
func (s *Stores) mendLog(ctx context.Context, v *view) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.current, cancel)()
	defer func() {
		if v.current.Err() != nil {
			err = nil
		}
	}()
	has, parts := map[*zone]map[string]bool{}, map[string]bool{}
	for i, z := range v.zones {
		if z.away.Load() {
			continue
		}
		keys, err := keysIn(ctx, moving, z)
		// If the address has come to lead to another cluster's store, its log must not become ours.
		if err = cmp.Or(err, hasID(ctx, v, i)); err != nil {
			return err
		}
		has[z] = keys
		for key := range keys {
			if _, ok := table.LogOffset(key); ok {
				parts[key] = true
			}
		}
	}
	if len(has) < Copies {
		return ErrAway
	}
	var group errgroup.Group
	group.SetLimit(copiesAtOnce)
	for key := range parts {
		holders, _, everywhere := v.whereIs(key, has)
		if len(holders) >= Copies && !everywhere || ctx.Err() != nil {
			continue
		}
		group.Go(func() error { return unlessGone(v.among(key, nil).run(ctx)) }) // Garbage collection may be deleting it.
	}
	return group.Wait()
}

// scrub follows mend, which goes by listings so as to be quick. A damaged copy is listed too, so scrub reads every needed pack, a few
// at a time. It does so only while a store may have lost packs, and gives way when the list changes.
func (s *Stores) scrub(ctx context.Context, v *view) error {
	if !v.list.lacking() {
		return nil
	}
	needed, err := s.config.Needed(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(scrubsAtOnce)
	for key, files := range needed {
		if ctx.Err() != nil || v.current.Err() != nil {
			break
		}
		group.Go(func() error { return unlessGone(v.among(key, files).run(ctx)) })
	}
	return group.Wait()
}

// unlessGone passes over the error of a transfer that has found nothing more to save.
func unlessGone(err error) error {
	if isGone(err) {
		return nil
	}
	return err
}
