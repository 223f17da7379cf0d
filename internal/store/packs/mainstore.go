package packs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// A restore on a copy of the main store makes a second cluster with the same id. If that got the first one's pack
// stores, it would collect the first one's packs as garbage. A copy has all the objects that the original has, so only
// its address tells it apart. Nodes therefore note in each pack store at which address they have their main store.

// mainPrefix holds those notes. Each is named after the pack store's own address, so that it says nothing in a copy of that store.
const mainPrefix = "main-store/"

func addressOf(s *store.S3) string { return s.Endpoint() + " " + s.Location() }

func (z *zone) mainKey() string { return mainPrefix + nameFrom(addressOf(z.S3)) }

// NoteMain tells each pack store, once, that it is used with main. It does so until ctx ends, since the list may change.
func (s *Stores) NoteMain(ctx context.Context, main *store.S3) {
	var told []*zone
	for ctx.Err() == nil {
		for _, z := range s.view.Load().zones {
			if z.away.Load() { // It may come back empty.
				told = slices.DeleteFunc(told, func(other *zone) bool { return other == z })
			} else if !slices.Contains(told, z) && z.noteMain(ctx, main) == nil {
				told = append(told, z)
			}
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
}

func (z *zone) noteMain(ctx context.Context, main *store.S3) error {
	ctx, cancel := store.WithTimeout(ctx, z, lookTimeout)
	defer cancel()
	return z.Put(ctx, z.mainKey(), []byte(addressOf(main)))
}

// CheckMain follows Enlist. It fails with rollback.ErrMismatch if nodes have last used these stores with another main store.
func (s *Stores) CheckMain(ctx context.Context, main *store.S3) (verdict error) {
	for _, z := range s.view.Load().zones {
		switch noted, err := z.Get(ctx, z.mainKey(), 0, -1); {
		case errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged):
		case err != nil:
			return err
		case string(noted) == addressOf(main): // The others may have been away since it moved.
			return nil
		default:
			verdict = mismatch("nodes have last used the pack store %s with the main store at %q, and this one is at %q. "+
				"A cluster on a copy of the main store would delete the other's packs. To rehearse, copy the pack stores too, and give the copies as --pack-stores. After a rehearsal, give the real ones. "+
				"If this is the same store at another address, or takes the place of one that is lost, pass --take-pack-stores", z.url, noted, addressOf(main))
		}
	}
	return verdict
}

// CheckInUse follows Enlist. It fails with rollback.ErrMismatch if nodes have used one of these stores only at other addresses.
// It may then be a copy, which lacks all that they have written since.
func (s *Stores) CheckInUse(ctx context.Context) error {
	for _, z := range s.view.Load().zones {
		var notes []string
		for o, err := range z.List(ctx, mainPrefix, "") {
			if err != nil {
				return err
			}
			notes = append(notes, o.Key)
		}
		if notes != nil && !slices.Contains(notes, z.mainKey()) {
			return mismatch("no node has used the pack store %s at that address, so it may be a copy, as from a rehearsal. "+
				"Give --pack-stores, with the stores that the nodes have used last", z.url)
		}
	}
	return nil
}

// checkNoneIsTaken keeps a rehearsal's node, whose catalog lists copies, from the real pack stores. A main store that has
// moved passes, since the pack stores have the catalog's addresses. So does a pack store that has moved, which has no note yet.
func (s *Stores) checkNoneIsTaken(ctx context.Context) error {
	v := s.view.Load()
	main, hasAddress := s.config.Main.(*store.S3)
	for i, z := range v.zones {
		if !hasAddress || z.url == v.list[i].URL || z.away.Load() {
			continue
		}
		limited, cancel := store.WithTimeout(ctx, z, lookTimeout)
		noted, err := z.Get(limited, z.mainKey(), 0, -1)
		cancel()
		// One that does not answer is no reason to wait: a node starts with two, and either of those shows the mistake.
		if err == nil && string(noted) != addressOf(main) {
			return mismatch("the catalog has the pack store %s at %s, and nodes have last used this one with the main store at %q, not %q. "+
				"A cluster on a copy of the main store would delete the other's packs, so in a rehearsal give the copies as --pack-stores. "+
				"If the main store has only moved, give all nodes its new address, and delete the folder %s in each pack store",
				z.url, v.list[i].URL, noted, addressOf(main), mainPrefix)
		}
	}
	return nil
}
