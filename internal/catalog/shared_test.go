package catalog_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

// withReader returns a table, and a client of its own for that table's readers.
func withReader(t *testing.T, reader catalog.Config) (*changer, *catalog.Tails) {
	return withReaderOf(t, 1, reader)
}

func withReaderOf(t *testing.T, tables int, reader catalog.Config) (*changer, *catalog.Tails) {
	etcd := etcdtest.Start(t)
	connect := func(config catalog.Config) *catalog.Client {
		config.Endpoints, config.TLS = etcd.Endpoints, etcd.TLS
		c, err := catalog.Open(config)
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	return newChanger(t, connect(catalog.Config{}), tables, schema), connect(reader).Tails(16<<20, func(table.Root) {})
}

var anAppend = table.Change{Kind: table.Append}

func TestSharedReadsSeeEveryVersionThatLandedBeforeThem(t *testing.T) {
	c, tails := withReader(t, catalog.Config{OnCall: func() { time.Sleep(rand.N(8 * time.Millisecond)) }, Latency: 2 * time.Millisecond})
	ctx, stop := context.WithCancel(t.Context())
	var landed atomic.Uint64
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for ctx.Err() == nil {
				least := landed.Load()
				after := least - min(least, rand.N[uint64](4)<<rand.N(6))
				s, err := tails.Read(catalog.Showing(t.Context()), "t0", after)
				version := max(after, s.Root.Through)
				for i := 0; i < len(s.Tail) && s.Tail[i].Version == version+1; i++ {
					version++
				}
				if err != nil || s.Head.Version < least || version != s.Head.Version || uint64(len(s.Tail)) != version-max(after, s.Root.Through) {
					t.Errorf("after %d, with %d landed: head %d, through %d, %d records, %v", after, least, s.Head.Version, s.Root.Through, len(s.Tail), err)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer stop()
	for i := range 300 {
		if s := &c.tables[0]; i%37 == 36 {
			c.land(s, checkpointOf(s))
		} else {
			c.land(s, anAppend)
		}
		if landed.Add(1); i%10 == 0 {
			want, err := c.Read(ctx, "t0", 0)
			must(t, err)
			if got, err := tails.Read(catalog.Showing(ctx), "t0", 0); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v and %v, want %+v", got, err, want)
			}
		}
	}
	if _, err := tails.Read(catalog.Showing(ctx), "none", 0); !errors.Is(err, table.ErrNotFound) {
		t.Errorf("a table that does not exist gave %v", err)
	}
}

func TestManyReadersOfALongTailCostTheCatalogLittle(t *testing.T) {
	var received atomic.Int64
	c, tails := withReader(t, catalog.Config{OnReceived: func(n int) { received.Add(int64(n)) }, Latency: 100 * time.Millisecond})
	for range 500 {
		c.land(&c.tables[0], anAppend)
	}
	read := func(want int) {
		if s, err := tails.Read(catalog.Showing(t.Context()), "t0", 0); err != nil || len(s.Tail) != want {
			t.Errorf("%d records, not %d: %v", len(s.Tail), want, err)
		}
	}
	read(500)
	first := received.Swap(0)
	c.land(&c.tables[0], anAppend)
	var readers sync.WaitGroup
	for range 500 {
		readers.Go(func() { read(501) })
	}
	if readers.Wait(); received.Load() > first {
		t.Errorf("the first reader took %d bytes from the catalog, and the next 500 took %d", first, received.Load())
	}
}

func TestATailThatOutgrowsTheCacheIsNotReadAgainWhole(t *testing.T) {
	var received atomic.Int64
	c, tails := withReaderOf(t, 2, catalog.Config{OnReceived: func(n int) { received.Add(int64(n)) }})
	writes := make([]table.Write, 2000)
	for i := range writes {
		writes[i].Digest = rand.Uint64()
	}
	for range 2*(16<<20)/int(unsafe.Sizeof(writes[0]))/len(writes) + 1 {
		c.land(&c.tables[0], anAppend, writes...)
	}
	readBoth := func() int64 {
		for i, name := range []string{"t0", "t1"} {
			c.land(&c.tables[i], anAppend)
			_, err := tails.Read(catalog.Showing(t.Context()), name, 0)
			must(t, err)
		}
		return received.Swap(0)
	}
	if first, second := readBoth(), readBoth(); second > first/10 {
		t.Errorf("the first reads took %d bytes from the catalog, and the next %d", first, second)
	}
}

func TestASharedReadShowsNothingWithoutEvidence(t *testing.T) {
	var evident atomic.Int64
	c, tails := withReader(t, catalog.Config{BeforeShowing: func(_ context.Context, revision int64) error {
		if revision > evident.Load() {
			return table.ErrUnavailable
		}
		return nil
	}})
	for range 3 {
		c.land(&c.tables[0], anAppend)
		for _, want := range []error{table.ErrUnavailable, table.ErrUnavailable, nil} {
			if want == nil {
				evident.Store(c.Revision())
			}
			if _, err := tails.Read(catalog.Showing(t.Context()), "t0", 0); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
	}
}

func TestReadersOfManyTablesShareCallsAndGetEachRecordOnce(t *testing.T) {
	var calls, received atomic.Int64
	c, tails := withReaderOf(t, 40, catalog.Config{
		OnCall: func() { calls.Add(1) }, OnReceived: func(n int) { received.Add(int64(n)) }, Latency: 100 * time.Millisecond,
	})
	readAll := func(times int) {
		var readers sync.WaitGroup
		for range times {
			for _, want := range c.tables {
				readers.Go(func() {
					if s, err := tails.Read(catalog.Showing(t.Context()), want.Root.Name, 0); err != nil || s.ID != want.ID || s.Head != want.Head {
						t.Errorf("table %d at %+v, want %d at %+v: %v", s.ID, s.Head, want.ID, want.Head, err)
					}
				})
			}
			time.Sleep(5 * time.Millisecond)
		}
		readers.Wait()
	}
	readAll(1)
	const recordBytes = 20_000
	for i := range c.tables {
		c.land(&c.tables[i], anAppend, slices.Repeat([]table.Write{{Name: table.Name{Kind: table.ByKey, Key: strings.Repeat("k", 100)}}}, recordBytes/100)...)
	}
	received.Store(0)
	if readAll(10); received.Load() > 2*recordBytes*int64(len(c.tables)) {
		t.Errorf("the readers took %d bytes", received.Load())
	}
	received.Store(0)
	if news, err := tails.News(t.Context(), []table.TailAfter{{Table: 1}}); err != nil || len(news[0].Records) != 1 || received.Load() > recordBytes {
		t.Errorf("a follower's poll took %d bytes: %v", received.Load(), err)
	}
	calls.Store(0)
	if readAll(1); calls.Load() > int64(len(c.tables)/2) {
		t.Errorf("the readers took %d calls", calls.Load())
	}
}

func TestARenameDoesNotLandOnceALaterRequestWasToldThatItsNameIsFree(t *testing.T) {
	c, _ := withReaderOf(t, 1, catalog.Config{})
	s := &c.tables[0]
	planned := func() table.Change {
		freeAt, err := c.FreeAt(t.Context(), "other")
		must(t, err)
		return table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: s.Root.Name, Name: "other", FreeAt: freeAt}}
	}
	waiting := planned()
	_, err := c.Supersede(table.WithStart(t.Context(), table.Start{Revision: c.StartRevision()}), catalog.AboutFreeName("other"))
	must(t, err)
	if refusal := c.try(s, waiting); refusal != table.NameTaken {
		t.Errorf("the rename that had waited got the refusal %v", refusal)
	}
	c.land(s, planned())
}

func TestASharedReadIsLikeAPlainOneWhateverHasHappenedSinceTheLast(t *testing.T) {
	c, tails := withReaderOf(t, 2, catalog.Config{})
	rename := func(s *table.Snapshot, name string) {
		c.land(s, table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: s.Root.Name, Name: name, FreeAt: c.Revision()}})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 200 {
		switch s, other := &c.tables[step%2], &c.tables[1-step%2]; random.IntN(8) {
		case 0:
			name, others := s.Root.Name, other.Root.Name
			rename(s, "aside")
			rename(other, name)
			rename(s, others)
		case 1:
			c.land(s, checkpointOf(s))
			must(t, c.Trim(t.Context(), s.ID, s.Root.Through))
		default:
			for range []int{0, 1, 1, 2, 2, 20}[random.IntN(6)] {
				c.land(s, anAppend)
			}
		}
		head := c.tables[random.IntN(2)].Head.Version
		after := []uint64{0, 0, head / 2, head, head + 1, head + 1000, catalog.NoTail}[random.IntN(7)]
		want, err := c.Read(t.Context(), "t0", 0)
		must(t, err)
		want.Tail = append([]table.Record{}, slices.DeleteFunc(want.Tail, func(r table.Record) bool { return r.Version <= after })...)
		got, err := tails.Read(catalog.Showing(t.Context()), "t0", after)
		if got.Tail = append([]table.Record{}, got.Tail...); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("step %d, after %d: got %+v and %v, want %+v", step, after, got, err, want)
		}
		for _, s := range c.tables {
			asked := []table.TailAfter{{Table: s.ID, Version: s.Head.Version - min(s.Head.Version, random.Uint64N(30))}}
			plain, err := c.News(t.Context(), asked)
			must(t, err)
			news, err := tails.News(t.Context(), asked)
			must(t, err)
			isWhole := uint64(len(news[0].Records)) == s.Head.Version-asked[0].Version // It may still have records that are trimmed.
			if knowsMore := plain[0].Incomplete && isWhole; !knowsMore && !reflect.DeepEqual(news, plain) {
				t.Fatalf("step %d: the news of %+v are %+v, not %+v", step, asked, news, plain)
			}
		}
	}
}
