package packs

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/store"
)

// A pack has the same key in every store. So a command that has copied packs elsewhere, and pauses before it deletes the originals,
// may wake when they have been brought back, and are the only copies. Its deletes therefore require an empty object, its permit:
//
//  1. It puts the permit into the stores that the packs leave, and only then changes the catalog.
//  2. Whoever brings packs into a store reads the catalog, deletes all permits there, and only then copies.
//
// A change of the catalog fails if another has come since it was read, so one of the two commands always stops the other.

const permitPrefix = "pack-permits/"

type permit struct {
	key    string
	stores []store.Store
}

// placesOf returns the stores that have the packs in a view.
func (s *Stores) placesOf(v *view) (stores []store.Store) {
	if len(v.zones) == 0 {
		return []store.Store{s.config.Main}
	}
	for _, z := range v.zones {
		stores = append(stores, z.S3)
	}
	return stores
}

func newPermit(ctx context.Context, stores ...store.Store) (permit, error) {
	p := permit{permitPrefix + rand.Text(), stores}
	for _, s := range stores {
		if err := s.Put(store.WithPurpose(ctx, store.Freeing), p.key, nil); err != nil {
			return p, err
		}
	}
	return p, nil
}

func revokePermits(ctx context.Context, stores []store.Store) error {
	for _, s := range stores {
		keys, err := keysIn(ctx, []string{permitPrefix}, s)
		if err == nil {
			err = s.Delete(ctx, slices.Collect(maps.Keys(keys)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deletePacks uses the permit up.
func (p permit) deletePacks(ctx context.Context, keys map[string]bool) (err error) {
	for _, s := range p.stores {
		err = errors.Join(err, p.deleteIn(ctx, s, slices.Collect(maps.Keys(keys))))
	}
	if errors.Is(err, store.ErrWrongStore) {
		return fmt.Errorf("another command has brought the packs back meanwhile, so they are left where they are: %w", err)
	}
	return err
}

func (p permit) deleteIn(ctx context.Context, s store.Store, keys []string) error {
	if bucket, ok := s.(*store.S3); ok {
		defer bucket.RequireInstead(p.key)()
	}
	if err := s.Delete(ctx, keys); err != nil {
		return err
	}
	return s.Delete(ctx, []string{p.key})
}
