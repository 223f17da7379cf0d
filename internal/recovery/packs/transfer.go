package packs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// transfer is the only way in which a stored pack is copied or written over. Whoever is about to delete a pack, or to drop
// a store, first makes one to the stores that stay. It has three rules:
//
//  1. A copy counts only once it has been read and checked, and that holds for a new one too.
//  2. A new copy has every piece that is sound in any store.
//  3. A store's bytes are replaced only by bytes that have passed their checksum.
type transfer struct {
	key    string
	needed []table.File // the writes in it that tables refer to
	// copies of the stores in to are to have the pack, the first by preference. Those in from are only read.
	from, to []store.Store
	copies   int
	// isSalvaged, if set, reports whether some writes are safe without their pack.
	isSalvaged func(...table.File) bool
}

// among returns a transfer that gives a pack its two copies in the pack stores that are there.
func (v *view) among(key string, needed []table.File) transfer {
	t := transfer{key: key, needed: needed, copies: Copies}
	standings := v.standings()
	for _, i := range Write(key, standings).unasked {
		t.to = append(t.to, v.zones[i])
	}
	for i := range standings {
		if v.list[i].Suspect || onlySound(standings, i) { // The others' disks may go.
			t.copies = max(len(t.to), Copies)
		}
	}
	return t
}

// run fails with store.ErrNotFound if no store has the pack. If a needed write has no sound copy, it
// copies the rest all the same, and then fails with store.ErrDamaged.
func (t transfer) run(ctx context.Context) error {
	in := t.read(ctx)
	bodies := in.bodies()
	switch {
	case len(bodies) > 0:
		if err := t.write(ctx, in, bodies[0]); err != nil {
			// The cause may be damage too, but must not pass for that of the pack itself.
			return fmt.Errorf("copying %s: %s", t.key, err.Error())
		}
	case in.unheard == nil && !slices.ContainsFunc(in.replicas, func(r replica) bool { return r.isWithheld() }):
		return fmt.Errorf("none of the stores that are there has %s: %w", t.key, store.ErrNotFound)
	}
	switch {
	case in.unheard != nil && (in.unsound || len(bodies) == 0):
		return fmt.Errorf("a store that may have the only sound copy of %s does not answer: %w", t.key, in.unheard)
	case !t.loses(in):
		return nil
	}
	return fmt.Errorf("none of the stores that are there has a sound copy of %s, which `turntable verify` says more of: %w", t.key, store.ErrDamaged)
}

// loses reports whether a needed write is sound nowhere.
func (t transfer) loses(in *inspection) bool {
	return len(in.lost) > 0 && (t.isSalvaged == nil || !t.isSalvaged(in.lost...))
}

// read asks all the stores. Once those that have answered would do, the others get as long again, so that one which hangs costs little.
func (t transfer) read(ctx context.Context) *inspection {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	stores, began := slices.Concat(t.to, t.from), time.Now()
	answers := make(chan replica)
	for _, s := range stores {
		go func() {
			body, err := s.Get(asking, t.key, 0, -1)
			answers <- replica{store: s, body: body, err: err}
		}()
	}
	replicas, targets, sound := make([]replica, len(stores)), 0, false
	for range stores {
		r := <-answers
		i := slices.Index(stores, r.store)
		if replicas[i] = r; i < len(t.to) && r.hasAnswered() {
			targets++
		}
		if r.err == nil && !sound {
			sound = !inspect(ctx, t.key, t.needed, []replica{r}).unsound
		}
		if sound && targets >= t.copies {
			grace := time.AfterFunc(max(time.Since(began), maxPatience), cancel)
			defer grace.Stop()
		}
	}
	return inspect(ctx, t.key, t.needed, replicas)
}

// readAll is read, but waits for every store.
func (t transfer) readAll(ctx context.Context) *inspection {
	t.copies = len(t.to) + 1
	return t.read(ctx)
}

// write mends the damaged copies in t.to, and gives best to as many other stores as it takes.
func (t transfer) write(ctx context.Context, in *inspection, best []byte) (failure error) {
	var lacking []store.Store
	copies := 0
	put := func(s store.Store, body []byte) {
		if err := store.PutChecked(ctx, s, t.key, body); err != nil {
			failure = err
		} else {
			copies++
		}
	}
	for _, r := range in.replicas[:len(t.to)] {
		switch {
		case errors.Is(r.err, store.ErrNotFound):
			lacking = append(lacking, r.store)
		case r.isWithheld() && t.loses(in): // Its disk has bytes that someone may yet mend, and run is going to fail.
			copies++
		case r.isWithheld():
			put(r.store, best)
		case r.err != nil:
			failure = r.err
		default:
			whole := slices.Concat(r.body, best[min(len(r.body), len(best)):]) // It may have been cut short.
			if mended := in.mended(whole); bytes.Equal(mended, r.body) {
				copies++
			} else {
				put(r.store, mended)
			}
		}
	}
	for _, s := range lacking {
		if copies < t.copies {
			put(s, best)
		}
	}
	if copies < t.copies {
		return cmp.Or(failure, ErrAway)
	}
	return nil
}

// Secure implements replay.Replicated.
func (r *routed) Secure(ctx context.Context, key string, needed []table.File) error {
	if err := r.packs.freshFor(ctx, key); err != nil {
		return err
	}
	if v := r.viewFor(key); v != nil {
		return v.among(key, needed).run(ctx)
	}
	return nil
}
