package packs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Strays is the store of a restore. A main store from before a move still has packs, where no node would read or collect them.
// Once Find has run, they are read and listed with the others, so a restore can judge them before it changes anything.
type Strays struct {
	store.Store
	packs *Stores

	all    map[string]bool
	alone  map[string]store.Object // those that no pack store has
	permit permit                  // to delete all
}

// WithStrays takes what Over has returned.
func (s *Stores) WithStrays(over store.Store) *Strays {
	return &Strays{Store: over, packs: s, alone: map[string]store.Object{}, all: map[string]bool{}}
}

// Find follows Enlist, and changes no store. It counts the packs with rows that only the main store has.
func (s *Strays) Find(ctx context.Context) (withRows int, err error) {
	v := s.packs.view.Load()
	if len(v.zones) == 0 {
		return 0, nil
	}
	var found []store.Object
	for _, folder := range moving {
		// This passes over the objects of scratchKey.
		for o, err := range s.packs.config.Main.List(ctx, folder, folder+table.Position{}.String()+"~") {
			if err != nil {
				return 0, err
			}
			found = append(found, o)
		}
	}
	if found == nil {
		return 0, nil
	}
	has := map[*zone]map[string]bool{}
	for _, z := range v.zones {
		if has[z], err = keysIn(ctx, moving, z); err != nil {
			return 0, err
		}
	}
	for _, o := range found {
		s.all[o.Key] = true
		if holders, _, _ := v.whereIs(o.Key, has); len(holders) == 0 {
			if s.alone[o.Key] = o; o.Size > 0 && strings.HasPrefix(o.Key, table.PackPrefix) {
				withRows++
			}
		}
	}
	return withRows, nil
}

func isGone(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged)
}

// Get turns to the main store for a pack that only it has, or has soundly.
func (s *Strays) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if _, alone := s.alone[key]; alone {
		if body, err := s.packs.config.Main.Get(ctx, key, offset, length); !isGone(err) {
			return body, err
		}
	}
	body, err := s.Store.Get(ctx, key, offset, length)
	if err != nil && s.all[key] {
		if stray, failed := s.packs.config.Main.Get(ctx, key, offset, length); failed == nil && store.Check(ctx, stray) == nil {
			return stray, nil
		}
	}
	return body, err
}

// List adds those packs, in order.
func (s *Strays) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	if len(s.alone) == 0 || !table.IsPack(prefix) {
		return s.Store.List(ctx, prefix, after)
	}
	return func(yield func(store.Object, error) bool) {
		rest := slices.DeleteFunc(slices.Sorted(maps.Keys(s.alone)), func(key string) bool { return key <= after || !strings.HasPrefix(key, prefix) })
		for o, err := range s.Store.List(ctx, prefix, after) {
			for ; err == nil && len(rest) > 0 && rest[0] <= o.Key; rest = rest[1:] {
				if rest[0] != o.Key && !yield(s.alone[rest[0]], nil) {
					return
				}
			}
			if !yield(o, err) || err != nil {
				return
			}
		}
		for _, key := range rest {
			if !yield(s.alone[key], nil) {
				return
			}
		}
	}
}

// transferOf takes the main store's copy into account, if there is one.
func (s *Strays) transferOf(key string, needed []table.File) transfer {
	t := s.packs.view.Load().among(key, needed)
	if s.all[key] {
		t.from = []store.Store{s.packs.config.Main}
	}
	return t
}

// Secure implements replay.Replicated.
func (s *Strays) Secure(ctx context.Context, key string, needed []table.File) error {
	return s.transferOf(key, needed).run(ctx)
}

// Remains returns all that is left of a pack: its copies that still differ once each has been mended, the least damaged first.
func (s *Strays) Remains(ctx context.Context, key string, writes []table.File) ([][]byte, error) {
	t := transfer{key: key, needed: writes, from: []store.Store{s.packs.config.Main}}
	if len(s.packs.view.Load().zones) > 0 {
		t = s.transferOf(key, writes)
	}
	in := t.readAll(ctx)
	for i := range in.replicas {
		if r := &in.replicas[i]; r.isWithheld() {
			r.body, r.err = store.GetRemains(ctx, r.store, key, 0, -1)
		}
	}
	return in.bodies(), in.unheard
}

// CopyAll gives each of them two copies in the pack stores. needed has the writes of the restored tables.
func (s *Strays) CopyAll(ctx context.Context, needed table.Files) (err error) {
	if len(s.all) == 0 {
		return nil
	}
	if err := revokePermits(ctx, s.packs.placesOf(s.packs.view.Load())); err != nil {
		return err
	}
	if s.permit, err = newPermit(ctx, s.packs.config.Main); err != nil {
		return err
	}
	err = eachPack(ctx, maps.Keys(s.all), func(ctx context.Context, key string) error {
		return unlessGone(s.Secure(ctx, key, needed[key])) // If it was needed, the restore has named it as lost.
	})
	if err != nil {
		return fmt.Errorf("copying the main store's packs to the pack stores: %w", err)
	}
	return nil
}

// DeleteOriginals follows CopyAll, once the restore has succeeded.
func (s *Strays) DeleteOriginals(ctx context.Context) error {
	if len(s.all) == 0 {
		return nil
	}
	if err := s.permit.deletePacks(ctx, s.all); err != nil {
		return fmt.Errorf("the catalog is restored, but the main store still has packs that erasure does not reach; run `pack-stores move` with the same stores: %w", err)
	}
	return nil
}
