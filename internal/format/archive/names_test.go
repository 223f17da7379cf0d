package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// shapes name a table's i-th write. Each comes with names that it never uses.
var shapes = map[string]struct{ landed, fresh func(i int) table.Name }{
	"one-off producers": {
		func(i int) table.Name { return sequence(i, 1) },
		func(i int) table.Name { return sequence(i, 2) },
	},
	"gaps": {
		func(i int) table.Name { return sequence(0, 2*i+2) },
		func(i int) table.Name { return sequence(0, 2*i+1) },
	},
	"steady producers": {
		func(i int) table.Name { return sequence(i%30_000, 1+i/30_000) },
		func(i int) table.Name { return sequence(i%30_000, 1<<30+i) },
	},
}

func sequence(producer, n int) table.Name {
	return table.Name{Kind: table.ByProducer, Key: fmt.Sprint("p", producer), Sequence: uint64(n)}
}

const namesPerRun = 250_000

// addFinalRun archives the next names of a shape in version v, without a history. It returns
// the bytes that making the run final read and wrote.
func (f *fixture) addFinalRun(v int, name func(int) table.Name) int64 {
	entries, landed := make([]entry, namesPerRun), make([]span, namesPerRun)
	for i := range entries {
		n := name((v-1)*namesPerRun + i)
		entries[i], landed[i] = entry{hashOf(n), table.Landing{Version: uint64(v)}}, spanOf(n)
	}
	var out []byte
	p := Segment{Object: newKey(), First: uint64(v), Last: uint64(v)}
	writeRun(&out, &p, entries, joinSpans(landed))
	must(0, f.spy.Put(f.Context(), p.Object, out))
	f.m.Segments[Producers] = append(f.m.Segments[Producers], p)
	f.spy.bytes.Store(0)
	f.compact(Producers, v-1, v, true)
	must(0, f.spy.Delete(f.Context(), []string{p.Object}))
	return f.spy.bytes.Load() + f.m.Segments[Producers][v-1].Size
}

func TestTheNumberOfProducersOrGapsCostsLittle(t *testing.T) {
	for shape, names := range shapes {
		t.Run(shape, func(t *testing.T) { checkCosts(t, names.landed, names.fresh, 8) })
	}
}

// BenchmarkTenMillion logs the figures in the journal. Run it with -benchtime 1x.
func BenchmarkTenMillion(b *testing.B) {
	for shape, names := range shapes {
		b.Run(shape, func(b *testing.B) { checkCosts(b, names.landed, names.fresh, 40) })
	}
}

func checkCosts(t testing.TB, landed, fresh func(int) table.Name, runs int) {
	f, total, costliest := newFixture(t), runs*namesPerRun, int64(0)
	for v := 1; v <= runs; v++ {
		costliest = max(costliest, f.addFinalRun(v, landed))
	}
	if costliest > 64<<20 {
		t.Errorf("one compaction moved %d MiB", costliest>>20)
	}
	root := f.save().Root
	f.restart()
	names := must(f.Names(t.Context(), root))
	if gets := f.spy.gets.Load(); gets != 1 {
		t.Errorf("a takeover made %d requests before its first lookup", gets)
	}
	if _, found, err := names.Lookup(t.Context(), fresh(0)); found || err != nil {
		t.Fatalf("a new name: %v, %v", found, err)
	}
	first := f.spy.bytes.Load()
	if first > int64(runs+1)*summaryBlockBytes {
		t.Errorf("the first write waited for %d KiB", first>>10)
	}

	names.Prefetch(t.Context())
	memory, maybes := f.summaries.bytes, 0
	for i := range 100_000 {
		if !names.MayHold(landed(rand.N(total))) {
			t.Fatal("a name that has landed is denied")
		}
		if names.MayHold(fresh(i)) {
			maybes++
		}
	}
	if memory > int64(total)*31/10 || maybes > 5*runs {
		t.Errorf("the summaries take %d KiB, and %d new names in 100,000 need a lookup", memory>>10, maybes)
	}
	for range 50 {
		i := rand.N(total)
		if got, _, err := names.Lookup(t.Context(), landed(i)); err != nil || got.Version != uint64(1+i/namesPerRun) {
			t.Fatalf("write %d: %v, %v", i, got, err)
		}
	}
	t.Logf("%d names: a compaction moves up to %d MiB, the first write waits for %d KiB, the summaries take %d KiB, %d maybes in 100,000",
		total, costliest>>20, first>>10, memory>>10, maybes)
}

// One client can fill the cache, with producers that write once. A node with no limit on its CPU
// sees all of its machine's cores, and still has only 1 GiB.
func TestTheCacheOfSummariesLeavesMostOfANodesMemoryFree(t *testing.T) {
	defer func(cores int) { tuning.Cores = cores }(tuning.Cores)
	tuning.Cores = 64
	if limit := New(nil).summaries.limit; limit > 1<<30/4 {
		t.Errorf("the cache may take %d MiB", limit>>20)
	}
}

func TestSummariesStayWithinTheCacheAndLeaveWithTheirRuns(t *testing.T) {
	const runs, size, limit = 20, 4000, 100 << 10
	f := newFixture(t)
	for i := range runs {
		f.addKeys(i*size, (i+1)*size)
	}
	root := f.save().Root
	f.restart()
	f.summaries.limit = limit
	loaded := func() int64 {
		f.summaries.mu.Lock()
		defer f.summaries.mu.Unlock()
		f.summaries.count()
		return f.summaries.bytes
	}
	names := must(f.Names(t.Context(), root))
	names.Prefetch(t.Context())
	for i := -200; i < runs*size; i += 97 {
		got, _, err := names.Lookup(t.Context(), key(i))
		if want := f.landed[key(i)]; err != nil || got != want || i >= 0 && !names.MayHold(key(i)) || loaded() > limit {
			t.Fatalf("%v: got %v, %v, want %v, with %d bytes loaded", key(i), got, err, want, loaded())
		}
	}
	if runtime.GC(); loaded() > 16<<10 {
		t.Errorf("%d bytes outlive their Names", loaded())
	}
}

func TestAnyRunsCanBeRebuiltFromTheHistory(t *testing.T) {
	for seed := range uint64(8) {
		f, rng := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		f.grow(rng, 60)
		stored := func(p Segment) []byte { return must(f.spy.Get(t.Context(), p.Object, p.Offset, p.Size)) }
		want := map[place][]byte{}
		for _, p := range slices.Concat(f.m.Segments[Keys], f.m.Segments[Producers]) {
			if seed == 0 || rng.IntN(2) == 0 {
				want[place{p.Object, p.Offset}] = stored(p)
				object := must(f.spy.Get(t.Context(), p.Object, 0, -1))
				copy(object[p.Offset:], bytes.Repeat([]byte{7}, int(p.Size)))
				must(0, f.spy.Put(t.Context(), p.Object, object))
			}
		}
		root := f.save().Root
		f.restart()
		names := must(f.Names(t.Context(), root))
		for name, landing := range f.landed {
			if got, _, err := names.Lookup(t.Context(), name); err == nil && got != landing {
				t.Fatalf("seed %d: %v: got %v, want %v or an error", seed, name, got, landing)
			}
		}
		noticed := 0
		for _, s := range []Series{Keys, Producers} {
			for i, p := range f.m.Segments[s] {
				want, spoiled := want[place{p.Object, p.Offset}]
				if f.Damaged(&p) {
					if noticed++; !spoiled {
						t.Errorf("seed %d: an intact run is called damaged", seed)
					}
				}
				if spoiled && !bytes.Equal(stored(must(f.Rebuild(t.Context(), f.m, s, i, newKey))), want) {
					t.Errorf("seed %d: run %d of the %s is not as it was", seed, i, s)
				}
			}
		}
		if noticed == 0 {
			t.Errorf("seed %d: no damage was noticed", seed)
		}
	}
}

func TestManyRepeatsShareTheirRequests(t *testing.T) {
	const count = 10 * namesPerBucket
	f := newFixture(t)
	f.addKeys(0, count)
	root := f.save().Root
	f.restart()
	names := must(f.Names(t.Context(), root))
	for i := range count {
		if got, _, err := names.Lookup(t.Context(), key(i)); err != nil || got != f.landed[key(i)] {
			t.Fatalf("write %d: %v, %v", i, got, err)
		}
	}
	if gets := f.spy.gets.Load(); gets > 2*bucketsFor(count) {
		t.Errorf("%d repeats made %d requests", count, gets)
	}
}

func TestALostRunThatBeginsBeforeTheHistoryForgetsNoLaterName(t *testing.T) {
	for _, historyIsSound := range []bool{true, false} {
		ctx, f := t.Context(), newFixture(t)
		name := func(n uint64) table.Name { return table.Name{Kind: table.ByProducer, Key: "depot", Sequence: n} }
		for n := range uint64(5) {
			f.add([]table.Name{name(n + 1)})
		}
		f.compact(Producers, 0, 4, false)
		f.m.Trimmed, f.m.Segments[History] = 2, f.m.Segments[History][2:]
		gone := f.m.Segments[Producers][0].Object
		must(0, f.spy.Delete(ctx, []string{gone}))
		if !historyIsSound {
			f.spoil(t, f.m.Segments[History][:1])
		}
		f.restart()

		lost := func(object string) bool { return object == gone }
		f.m.GiveUpHistory(lost)
		_, forgotten, err := f.NarrowLostRuns(ctx, f.m, lost)
		if err != nil || (forgotten == 0) != historyIsSound {
			t.Fatalf("it has forgotten up to version %d: %v", forgotten, err)
		}
		if historyIsSound {
			f.m.Segments[Producers][0] = must(f.Rebuild(ctx, f.m, Producers, 0, newKey))
		}
		names := must(f.Names(ctx, f.save().Root))
		for n := max(f.m.Trimmed, forgotten) + 1; n <= 5; n++ {
			if got, _, err := names.Lookup(ctx, name(n)); got != f.landed[name(n)] {
				t.Errorf("of number %d it knows %+v: %v", n, got, err)
			}
		}
	}
}
