package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// spoil overwrites some segments, and restarts as a node does.
func (f *fixture) spoil(t *testing.T, segments []Segment) {
	for _, p := range segments {
		object := must(f.spy.Get(t.Context(), p.Object, 0, -1))
		copy(object[p.Offset:], bytes.Repeat([]byte{7}, int(p.Size)))
		must(0, f.spy.Put(t.Context(), p.Object, object))
	}
	f.restart()
	f.StandIns = true
}

func TestLookupsGoOnWhileRunsAreDamaged(t *testing.T) {
	for seed := range uint64(2) {
		f, rng, ctx := newFixture(t), rand.New(rand.NewPCG(seed, 1)), t.Context()
		f.grow(rng, 60)
		f.addKeys(1<<20, 1<<20+5000) // a run whose filter and index are not in the manifest
		snap := f.save()
		last := map[string]uint64{}
		for name := range f.landed {
			if name.Kind == table.ByProducer {
				last[name.Key] = max(last[name.Key], name.Sequence)
			}
		}
		runs := slices.Concat(f.m.Segments[Keys], f.m.Segments[Producers])
		runs = slices.DeleteFunc(runs, func(Segment) bool { return seed > 0 && rng.IntN(2) == 0 })
		f.spoil(t, runs)

		names := must(f.Names(ctx, snap.Root))
		for name, landing := range f.landed {
			if got, _, err := names.Lookup(ctx, name); err != nil || got != landing {
				t.Fatalf("seed %d: %v: got %v and %v, want %v", seed, name, got, err, landing)
			}
		}
		for _, name := range []table.Name{key(-1), {Kind: table.ByProducer, Key: "new", Sequence: 1}} {
			if _, found, err := names.Lookup(ctx, name); found || err != nil {
				t.Errorf("seed %d: %v is new, and got %v and %v", seed, name, found, err)
			}
		}
		for producer, want := range last {
			if got, err := f.LastSequence(ctx, snap, producer); got != want || err != nil {
				t.Fatalf("seed %d: %s got to %d, not %d: %v", seed, producer, want, got, err)
			}
		}
		if !slices.ContainsFunc(runs, func(p Segment) bool { return f.Damaged(&p) }) {
			t.Errorf("seed %d: no run would be repaired", seed)
		}
		if err := f.CheckRun(ctx, snap, Keys, &runs[0]); !IsDamage(err) {
			t.Errorf("seed %d: a check of a damaged run got %v", seed, err)
		}
	}
}

func TestARunThatTheHistoryCannotGiveStaysAnError(t *testing.T) {
	f := newFixture(t)
	f.addKeys(0, 5000)
	root := f.save().Root
	f.spoil(t, slices.Concat(f.m.Segments[Keys], f.m.Segments[History]))
	names := must(f.Names(t.Context(), root))
	for _, name := range []table.Name{key(1), key(-1)} {
		if _, _, err := names.Lookup(t.Context(), name); !IsDamage(err) {
			t.Errorf("%v got %v", name, err)
		}
	}
}
