package packs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Strays is the store of a restore. A main store from before a move still has packs, where no node would read or collect them.
// Once Find has run, they are read and listed with the others, so a restore can judge them before it changes anything.
type Strays struct {
	store.Store
	packs *Stores

	all   []string
	alone map[string]store.Object // those that no pack store has
	short map[string][]*zone      // the stores that are to get a copy
}

// WithStrays takes what Over has returned.
func (s *Stores) WithStrays(over store.Store) *Strays {
	return &Strays{Store: over, packs: s, alone: map[string]store.Object{}, short: map[string][]*zone{}}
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
		s.all = append(s.all, o.Key)
		holders, others, _ := v.whereIs(o.Key, has)
		if len(holders) < Copies {
			s.short[o.Key] = others[:Copies-len(holders)]
		}
		if len(holders) == 0 {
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

// Get turns to the main store for a pack that only it has.
func (s *Strays) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if _, alone := s.alone[key]; alone {
		if body, err := s.packs.config.Main.Get(ctx, key, offset, length); !isGone(err) {
			return body, err
		}
	}
	return s.Store.Get(ctx, key, offset, length)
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

// CopyAll gives each of them two copies in the pack stores. It replaces none that is there.
func (s *Strays) CopyAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	for key, zones := range s.short {
		group.Go(func() error {
			body, err := s.packs.config.Main.Get(ctx, key, 0, -1)
			if isGone(err) {
				return nil // If it was needed, the restore has named it as lost.
			}
			for _, z := range zones {
				if err == nil {
					err = z.Put(ctx, key, body)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("copying the main store's packs to the pack stores: %w", err)
	}
	return nil
}

// DeleteOriginals follows CopyAll, once the restore has succeeded.
func (s *Strays) DeleteOriginals(ctx context.Context) error {
	if s.all == nil {
		return nil
	}
	if err := s.packs.config.Main.Delete(ctx, s.all); err != nil {
		return fmt.Errorf("the catalog is restored, but the main store still has packs that erasure does not reach; run `pack-stores move` with the same stores: %w", err)
	}
	return nil
}
