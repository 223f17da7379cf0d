package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestSortedOrderAgreesWithTheLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		items, base, shift := make([]uint64, rng.IntN(1<<rng.IntN(12))), rng.Uint64(), rng.IntN(65)
		for i := range items {
			items[i] = base + rng.Uint64()>>(shift*min(rng.IntN(20), 1))
		}
		var got []uint64
		for _, i := range sortedOrder(items, func(x *uint64) uint64 { return *x }, func(a, b *uint64) int { return cmp.Compare(*a, *b) }) {
			got = append(got, items[i])
		}
		if slices.Sort(items); !slices.Equal(got, items) {
			t.Fatalf("%d items from %d on, in %d bits", len(items), base, 64-shift)
		}
	}
}

// The inputs are of very different sizes, and together take several ranges of hashes and more than one PUT.
func TestALargeCompactionGivesTheRunThatTheHistoryWould(t *testing.T) {
	f, written := newFixture(t), 0
	for _, size := range []int{300_000, 1, 700, 250_000, 90_000} {
		names := make([]table.Name, size)
		for i := range names {
			if names[i], written = sequence(written%90_000, 1+written/90_000), written+1; i%5000 == 1 {
				names[i] = table.Name{Kind: table.ByStream, Key: fmt.Sprint("stream", i%3), Sequence: uint64(written)}
			}
		}
		f.add(slices.Collect(slices.Chunk(names, 500))...)
	}
	f.compact(Producers, 0, 5, true)
	stored := func(p Segment) []byte { return must(f.spy.Get(t.Context(), p.Object, p.Offset, p.Size)) }
	run, snap := f.m.Segments[Producers][0], f.save()
	if run.Size <= largestPut || !bytes.Equal(stored(run), stored(must(f.Rebuild(t.Context(), f.m, Producers, 0, newKey)))) {
		t.Errorf("the run of %d bytes is not the history's", run.Size)
	}
	if err := f.CheckRun(t.Context(), snap, Producers, &run); err != nil {
		t.Error(err)
	}
}

func TestAMillionProducersStayInOneChain(t *testing.T) {
	const producers, runs = 1_000_000, 9 // By then the spans are smaller than the filters.
	f := newFixture(t)
	landed := make([]span, producers)
	entries := make([]entry, producers)
	for i := range landed {
		landed[i], entries[i].hash, entries[i].Attempt.Serial = spanOf(sequence(i, 1)), hash{rand.Uint64(), rand.Uint64()}, 1
	}
	landed = joinSpans(landed)
	var out []byte
	p := Segment{Object: newKey(), ThirdLine: true, Final: true}
	writeRun(&out, &p, entries, landed)
	must(0, f.spy.Put(t.Context(), p.Object, out))
	for i := range landed {
		landed[i].first, landed[i].last = 2, 2
	}
	out = nil
	next := Segment{Object: newKey(), ThirdLine: true}
	writeRun(&out, &next, entries, landed)
	must(0, f.spy.Put(t.Context(), next.Object, out))
	f.m.Segments[Producers] = []Segment{p, next}
	f.compact(Producers, 1, 2, true)
	if last := f.m.Segments[Producers][1]; !last.Chained || last.Spans != producers {
		t.Fatalf("chained: %v, with %d spans", last.Chained, last.Spans)
	}
	f.m.Segments[Producers] = append(f.m.Segments[Producers][:1], slices.Repeat(f.m.Segments[Producers][1:], runs-1)...)
	root := f.save().Root
	f.restart()
	names := must(f.Names(t.Context(), root))
	names.Prefetch(t.Context())
	for i := 0; i < producers; i += 7 {
		if !names.MayHold(sequence(i, 1)) || !names.MayHold(sequence(i, 2)) || names.MayHold(sequence(i, 3)) {
			t.Fatalf("it is wrong about producer %d", i)
		}
	}
	if gets := f.spy.gets.Load(); gets > 40 || f.summaries.bytes > producers*(spanSize+1) {
		t.Errorf("%d requests have loaded %d MiB", gets, f.summaries.bytes>>20)
	}
}
