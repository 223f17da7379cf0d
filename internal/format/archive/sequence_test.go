package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestTheLastSequenceSurvivesAnyCompactions(t *testing.T) {
	for seed := range uint64(12) {
		f, rng := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		for range 20 {
			f.grow(rng, 2)
			snap := f.save()
			inTail := randomName(rng)
			snap.Tail = []table.Record{{Writes: []table.Write{{Name: inTail}, {Name: table.StreamName("p5", 9)}}}}
			f.landed[inTail] = table.Landing{Version: 1}
			for p := range 6 {
				producer, want, limit, wantUpTo := fmt.Sprint("p", p), uint64(0), randomName(rng).Sequence, uint64(0)
				for name := range f.landed {
					if name.Kind == table.ByProducer && name.Key == producer {
						if want = max(want, name.Sequence); name.Sequence <= limit {
							wantUpTo = max(wantUpTo, name.Sequence)
						}
					}
				}
				if got := must(f.LastSequenceUpTo(t.Context(), snap, producer, limit)); got != wantUpTo {
					t.Fatalf("seed %d: up to %d, %s is at %d, not %d", seed, limit, producer, wantUpTo, got)
				}
				if got := must(f.LastSequence(t.Context(), snap, producer)); got != want {
					t.Fatalf("seed %d: %s is at %d, not %d", seed, producer, want, got)
				}
			}
			f.add([]table.Name{inTail})
		}
	}
}

func TestTheLastSequenceReadsOneBlockAndNeverGuesses(t *testing.T) {
	const producers, runs = 3 * spansPerBlock, 6
	f := newFixture(t)
	for run := range runs {
		names := make([]table.Name, producers)
		for p := range names {
			names[p] = table.Name{Kind: table.ByProducer, Key: fmt.Sprint("p", p), Sequence: uint64(p + run + 1)}
		}
		f.add(names)
		f.compact(Producers, run, run+1, true)
	}
	snap := f.save()
	f.restart()
	for p := range producers {
		if got := must(f.LastSequence(t.Context(), snap, fmt.Sprint("p", p))); got != uint64(p+runs) {
			t.Fatalf("p%d is at %d", p, got)
		}
		if gets := f.spy.gets.Load(); p == 0 && gets > 3 { // the manifest, the index and a block
			t.Errorf("a cold node made %d requests", gets)
		}
	}
	f.restart()
	must(f.Manifest(t.Context(), snap.Root))
	f.spy.spoil = func(b []byte) { b[0]++ }
	if got, err := f.LastSequence(t.Context(), snap, "p1"); err == nil {
		t.Errorf("a damaged index gave %d", got)
	}
}
