package packs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore on a copy of the main store makes a second cluster with the same id. If that got the first one's pack
// stores, it would collect the first one's packs as garbage. A copy has all the objects that the original has, so only
// its address tells it apart. Nodes therefore note in each pack store at which address they have their main store.
// One node keeps writing those notes again, so that their age tells a restore how new each pack store is.

// noteEvery is how often it does so.
const noteEvery = 2 * time.Second

// mainPrefix holds those notes. Each is named after the pack store's own address, so that it says nothing in a copy of that store.
const mainPrefix = "main-store/"

// dateKey says when the last of them was written. Its key sorts after theirs, as store.S3.LastTrace needs.
const dateKey = mainPrefix + "~date"

func addressOf(s *store.S3) string { return s.Endpoint() + " " + s.Location() }

func (z *zone) mainKey() string { return mainPrefix + nameFrom(addressOf(z.S3)) }

// NoteMain tells each pack store, once, that it is used with main. It does so until ctx ends, since the list may change.
// It calls tried after each round.
func (s *Stores) NoteMain(ctx context.Context, main *store.S3, tried func()) {
	var told []*zone
	for recorded := false; ctx.Err() == nil; {
		zones := s.view.Load().zones
		if len(zones) > 0 && !recorded {
			recorded = s.recordMain(ctx, main) == nil
		}
		for _, z := range zones {
			if !z.away.Load() && !slices.Contains(told, z) && z.noteMain(ctx, main) == nil {
				told = append(told, z)
			}
		}
		tried()
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
}

func (z *zone) noteMain(ctx context.Context, main *store.S3) error {
	ctx, cancel := store.WithTimeout(ctx, z, lookTimeout)
	defer cancel()
	if err := z.Put(ctx, z.mainKey(), []byte(addressOf(main))); err != nil {
		return err
	}
	return z.Put(ctx, dateKey, store.Dated(z.S3))
}

// noteMainInAll is for a move, which has just given these stores every pack. A restore may follow before any node has run.
func (s *Stores) noteMainInAll(ctx context.Context) (err error) {
	if main, hasAddress := s.config.Main.(*store.S3); hasAddress {
		for _, z := range s.view.Load().zones {
			err = errors.Join(err, z.noteMain(ctx, main))
		}
	}
	return err
}

// keepNoteFresh writes one store's note again and again while this node has the cluster's jobs, until ctx ends.
func (s *Stores) keepNoteFresh(ctx context.Context, i int, n Node) {
	main, hasAddress := s.config.Main.(*store.S3)
	for hasAddress {
		select {
		case <-time.After(noteEvery):
		case <-ctx.Done():
			return
		}
		v := s.view.Load()
		if !n.Keeps() || v.zones[i].away.Load() {
			continue
		}
		// A store that comes back old after the catalog is lost must not look new.
		if state, err := s.config.Catalog.State(ctx); err == nil && state.Cluster == v.Cluster && state.Revision >= v.Revision {
			_ = v.zones[i].noteMain(ctx, main) // At worst, a restore takes the store for older than it is.
		}
	}
}

// LastTrace follows Enlist, and tells until when the stores together have every pack. It returns nil if there are none.
// Any two have a copy of each, so the oldest does not count. known is as for CountEmpty.
func (s *Stores) LastTrace(ctx context.Context, known string) (*time.Time, error) {
	zones := s.view.Load().zones
	if len(zones) == 0 {
		return nil, nil
	}
	// Nodes go on leaving notes in stores that have come back old under them.
	if last, _ := ParseList(known); last != nil && last[0].Missing != "" {
		if _, err := s.Over(s.config.Main).Get(ctx, last[0].Missing, 0, 0); isGone(err) {
			return new(time.Time), nil
		} else if err != nil {
			return nil, err
		}
	}
	var times []time.Time
	for _, z := range zones {
		trace, err := z.LastTrace(ctx, mainPrefix)
		if err != nil {
			return nil, err
		}
		times = append(times, trace)
	}
	slices.SortFunc(times, time.Time.Compare)
	return &times[Copies-1], nil
}

func mainSetting(address string) string { return table.MainStoreSettings + nameFrom(address) }

// recordMain tells the catalog of this node's address for the main store, so that its peers know the notes with it for their own cluster's.
func (s *Stores) recordMain(ctx context.Context, main *store.S3) error {
	if known, err := s.isOwnMain(ctx, addressOf(main)); known || err != nil || s.config.Settings == nil {
		return err
	}
	_, err := s.config.Settings.SwapSetting(ctx, mainSetting(addressOf(main)), nil, []byte(addressOf(main)))
	return err
}

// isOwnMain reports whether a node of this catalog has had the main store at an address. A restore forgets them all.
func (s *Stores) isOwnMain(ctx context.Context, address string) (bool, error) {
	if s.config.Settings == nil {
		return false, nil
	}
	recorded, err := s.config.Settings.Setting(ctx, mainSetting(address))
	return len(recorded) > 0, err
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
// moved passes, since the pack stores have the catalog's addresses. So does a pack store that has moved, which has no note yet, or a peer's.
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
		if err != nil || string(noted) == addressOf(main) {
			continue
		}
		if own, err := s.isOwnMain(ctx, string(noted)); err != nil {
			return err
		} else if !own {
			return mismatch("the catalog has the pack store %s at %s, and nodes have last used this one with the main store at %q, not %q. "+
				"A cluster on a copy of the main store would delete the other's packs, so in a rehearsal give the copies as --pack-stores. "+
				"If the main store has only moved, give all nodes its new address, and delete the folder %s in each pack store",
				z.url, v.list[i].URL, noted, addressOf(main), mainPrefix)
		}
	}
	return nil
}
