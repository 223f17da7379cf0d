package maintain

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var costMinutes = flag.Int("cost-minutes", 0, "run TestCostOfTheHarrowgateLoad for so many minutes of virtual time")

// harrowgate returns a function that picks tables as the Harrowgate load does: four hot
// ones, and a Zipf tail.
func harrowgate(tables int) func() table.ID {
	dice, shares := rand.New(rand.NewPCG(1, 0)), []float64{300, 600, 900, 1200}
	for k := 1; len(shares) < tables; k++ {
		shares = append(shares, shares[len(shares)-1]+274/float64(k))
	}
	return func() table.ID { return table.ID(1 + sort.SearchFloat64s(shares, dice.Float64()*shares[tables-1])) }
}

// A checkpoint takes two PUTs, and compactions add an eighth.
func TestCheckpointsAreFewAndEvenlySpread(t *testing.T) {
	for tables, most := range map[int]int{400: 63, 10_000: 630} {
		pick, backlogs := harrowgate(tables), make([]backlog, tables+1)
		var counts [90]int // for each ten seconds
		for second := range 10 * len(counts) {
			now := time.Unix(int64(second), 0)
			for range 3000 {
				id := pick()
				backlogs[id].start(id, now)
				backlogs[id].writes++
			}
			for id := range backlogs {
				if DefaultLimits.due(&backlogs[id], now, table.EpochLength) {
					backlogs[id] = backlog{}
					counts[second/10]++
				}
			}
		}
		total := 0
		for _, n := range counts[30:] {
			total += n
		}
		if mean := total / len(counts[30:]); mean > most || slices.Max(counts[:]) > mean*3/2 {
			t.Errorf("%d tables: %d checkpoints in ten seconds on average: %v", tables, mean, counts)
		}
	}
}

// instant is a cluster of one node, whose catalog and store answer at once and count.
type instant struct {
	store.Memory
	start                           time.Time
	puts, lists, deletes, tailsRead atomic.Int64

	mu      sync.Mutex
	tables  []table.Snapshot
	deleted map[int64]int // keys, by the second
}

func newInstant(tables int) *instant {
	c := &instant{start: time.Now(), deleted: map[int64]int{}}
	for i := range tables {
		c.tables = append(c.tables, table.Snapshot{ID: table.ID(i + 1)})
	}
	return c
}

func (c *instant) maintainer() *Maintainer {
	return New(Config{Node: c, Catalog: c, Store: c, Archive: archive.New(c), Compactor: c})
}

func (c *instant) Epoch() table.Epoch { return 10 + table.Epoch(time.Since(c.start)/table.EpochLength) }

func (*instant) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Members: []member.Member{{Incarnation: 1}}}, 1, true
}

func (c *instant) land(id table.ID, r table.Record) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.tables[id-1]
	if s.Root, err = s.Root.Apply(r.Change); err != nil {
		return err
	}
	r.Follow(s.Head)
	r.Epoch = c.Epoch()
	if s.Head, s.Tail = r.Head(), append(s.Tail, r); r.Kind == table.Checkpoint {
		s.Tail = slices.Clone(s.Tail[s.Root.Through+1-s.Tail[0].Version:])
	}
	return nil
}

func (c *instant) write(id table.ID, key, pack string) {
	w := table.Write{Name: table.Name{Kind: table.ByKey, Key: key}, Rows: 20, File: table.File{Object: pack, Length: 1000}}
	_ = c.land(id, table.Record{Kind: table.Append, Writes: []table.Write{w}})
}

func (c *instant) Change(_ context.Context, id table.ID, change table.Change, _ table.Epoch) (uint64, error) {
	c.puts.Add(1) // its spare
	return 0, c.land(id, table.Record{Kind: change.Kind, Change: change})
}

func (c *instant) LastID(context.Context) (table.ID, table.Epoch, error) {
	return table.ID(len(c.tables)), c.Epoch(), nil
}

func (c *instant) Heads(_ context.Context, ids []table.ID) (all []table.Snapshot, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		all = append(all, table.Snapshot{ID: id, Head: c.tables[id-1].Head, Root: c.tables[id-1].Root, Epoch: c.Epoch()})
	}
	return all, nil
}

func (c *instant) ReadID(_ context.Context, id table.ID, _ uint64) (table.Snapshot, error) {
	c.tailsRead.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.tables[id-1]
	s.Epoch = c.Epoch()
	return s, nil
}

func (*instant) Trim(context.Context, table.ID, uint64) error { return nil }

func (c *instant) Compact(ctx context.Context, _ table.ID, _ table.Root, key func() string, compacted []table.DataFile, tail []table.Record,
) (table.DataFile, error) {
	for _, r := range tail {
		compacted = append(compacted, table.DataFile{Rows: r.Rows(), First: r.Version, Last: r.Version})
	}
	f := table.DataFile{Object: key(), First: compacted[0].First, Last: compacted[len(compacted)-1].Last}
	for _, input := range compacted {
		f.Rows += input.Rows
	}
	if f.Size = 2000 + 25*f.Rows; f.Size > 5<<20 {
		c.puts.Add(2 + f.Size/(5<<20)) // a multipart upload
	}
	return f, c.Put(ctx, f.Object, nil)
}

func (c *instant) Put(ctx context.Context, key string, body []byte) error {
	c.puts.Add(1)
	return c.Memory.Put(ctx, key, body)
}

func (c *instant) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		n := 0
		for o, err := range c.Memory.List(ctx, prefix, after) {
			if n++; n%1000 == 1 {
				c.lists.Add(1)
			}
			if !yield(o, err) {
				return
			}
		}
	}
}

func (c *instant) Delete(ctx context.Context, keys []string) error {
	c.deletes.Add(1)
	c.mu.Lock()
	c.deleted[time.Now().Unix()] += len(keys)
	c.mu.Unlock()
	return c.Memory.Delete(ctx, keys)
}

func TestPacksGoAtASteadyPaceAndOnlyAStuckTailIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(3)
		pack := func(i int) string { return fmt.Sprint(table.PackPrefixOf(1), i) }
		for i := range 20_000 {
			_ = c.Put(t.Context(), pack(i), nil)
		}
		for id := table.ID(1); id <= 3; id++ {
			c.write(id, "key", pack(int(id)))
		}
		gc := newCollector(c.maintainer())
		for epoch := range DefaultLimits.TailEpochs + PackGraceEpochs + 1 {
			if err := gc.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			if epoch == 1 { // Two tables get a checkpoint, and are never settled.
				for id := table.ID(1); id <= 2; id++ {
					_, _ = c.Change(t.Context(), id, table.Change{Kind: table.Checkpoint, Manifest: "m", Through: 1}, 0)
					c.write(id, "another", table.PackPrefixOf(c.Epoch()))
				}
			}
			if epoch == DefaultLimits.TailEpochs && c.tailsRead.Load() != 1 {
				t.Errorf("%d tails were read for the first mark", c.tailsRead.Load())
			}
			time.Sleep(table.EpochLength)
		}
		var left []string
		for o := range c.List(t.Context(), "", "") {
			left = append(left, o.Key)
		}
		if !slices.Equal(left, []string{pack(3)}) || slices.Max(slices.Collect(maps.Values(c.deleted))) > 2000 {
			t.Errorf("%d packs are left; deleted in each second: %v", len(left), c.deleted)
		}
	})
}

// This is a measurement, which logs all of maintenance's requests in the second half of a run.
func TestCostOfTheHarrowgateLoad(t *testing.T) {
	if *costMinutes == 0 {
		t.Skip("try -cost-minutes 80 -v")
	}
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	for _, tables := range []int{400, 10_000} {
		t.Run(fmt.Sprint(tables), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { measureCost(t, tables, 60**costMinutes) })
		})
	}
}

func measureCost(t *testing.T, tables, seconds int) {
	c, pick := newInstant(tables), harrowgate(tables)
	m := c.maintainer()
	go m.Run(t.Context())
	var puts, most, waiting int64
	for second := range seconds {
		for n := range 250 {
			pack := fmt.Sprint(table.PackPrefixOf(c.Epoch()), second, "-", n)
			_ = c.Memory.Put(t.Context(), pack, nil)
			for i := range 12 {
				id := pick()
				m.Notice(id, 1, 1000)
				c.write(id, fmt.Sprint(second, n, i), pack)
			}
			if n%25 == 0 {
				time.Sleep(100 * time.Millisecond)
			}
		}
		if second == seconds/2 {
			puts, most, waiting = 0, 0, 0
			c.lists.Store(0)
			c.deletes.Store(0)
			c.tailsRead.Store(0)
		}
		if second%10 == 0 {
			n, inTails := c.puts.Swap(0), 0
			c.mu.Lock()
			for i := range c.tables {
				inTails += len(c.tables[i].Tail)
			}
			c.mu.Unlock()
			puts, most, waiting = puts+n, max(most, n), max(waiting, int64(inTails))
		}
	}
	rate := func(n int64) float64 { return float64(n) / float64(seconds/2) }
	t.Logf("a second: %.1f PUTs (%.1f in the worst ten seconds), %.1f LISTs, %.1f DELETEs, %.1f tails read; at most %d writes in tails",
		rate(puts), float64(most)/10, rate(c.lists.Load()), rate(c.deletes.Load()), rate(c.tailsRead.Load()), waiting)
}

// This is a measurement too. It has the peak day's tables but for the 300 busiest, and logs their checkpoints and the age of the oldest pack.
// The catalog is large from the eighth minute on, or near its quota, or neither.
func TestCostOfThePeakDaysQuietTables(t *testing.T) {
	if *costMinutes == 0 {
		t.Skip("try -cost-minutes 60 -v")
	}
	if err := warmUp(); err != nil {
		t.Fatal(err)
	}
	for name, room := range map[string]struct{ large, tight float64 }{"small": {}, "large": {1, 0}, "tight": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { measurePeakDay(t, room.large, room.tight) })
		})
	}
}

func measurePeakDay(t *testing.T, large, tight float64) {
	const tables, busiest = 10_000, 300
	c, dice, shares := newInstant(tables), rand.New(rand.NewPCG(1, 0)), []float64{0}
	for rank := busiest; rank < tables; rank++ {
		shares = append(shares, shares[len(shares)-1]+17_360*math.Pow(float64(rank), -1.43))
	}
	later := func(share float64) func() float64 {
		return func() float64 { return share * min(math.Floor(time.Since(c.start).Minutes()/8), 1) }
	}
	m := New(Config{Node: c, Catalog: c, Store: c, Archive: archive.New(c), Compactor: c, CatalogSize: later(large), RoomUsed: later(tight)})
	go m.Run(t.Context())
	var most, puts int64
	var oldest table.Epoch
	for second, rate := 1, shares[len(shares)-1]; second <= 60**costMinutes; second++ {
		pack := fmt.Sprint(table.PackPrefixOf(c.Epoch()), second)
		_ = c.Memory.Put(t.Context(), pack, nil)
		for i := range int(rate) {
			id := table.ID(sort.SearchFloat64s(shares, dice.Float64()*rate))
			m.Notice(id, 1, 250)
			c.write(id, fmt.Sprint(second, " ", i), pack)
		}
		if time.Sleep(time.Second); second%10 == 0 {
			n := c.puts.Swap(0)
			puts, most = puts+n, max(most, n)
			for o := range c.Memory.List(t.Context(), table.PackPrefix, "") {
				born, _ := table.EpochOf(o.Key)
				oldest = max(oldest, c.Epoch()-born)
				break
			}
		}
		if second%600 == 0 {
			inTails := 0
			c.mu.Lock()
			for i := range c.tables {
				inTails += len(c.tables[i].Tail)
			}
			c.mu.Unlock()
			t.Logf("until minute %d: %d PUTs a second, and %d in the worst ten; %d versions in tails; packs of up to %v",
				second/60, puts/600, most/10, inTails, time.Duration(oldest)*table.EpochLength)
			puts, most, oldest = 0, 0, 0
		}
	}
}

func (*instant) Forget(context.Context, table.ID) error { return nil }

func (*instant) Releases(context.Context, table.ID) ([]catalog.Release, error) { return nil, nil }

func (*instant) HasAllReleases(context.Context) (bool, error) { return true, nil }
