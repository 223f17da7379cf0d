package finders_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/finders"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	name     = "scans"
	row      = `{"n":7}` + "\n"
	hop      = time.Millisecond
	allRows  = 1_000_000_000
	copyTime = 10 * time.Second
)

// cluster has one table of one row, whose index takes a new finder copyTime to get.
type cluster struct {
	*testing.T
	snap    table.Snapshot
	objects *store.Memory
	hot     placement.Hot
	view    atomic.Pointer[member.View]
	nodes   sync.Map // by address
	sent    atomic.Int64
	crossed atomic.Int64 // lookups that went to another zone

	stalledUntil atomic.Pointer[time.Time] // the catalog
	latency      atomic.Int64              // likewise
}

type node struct {
	*finders.Service
	*scan.Scanner
	member.Member
	stop                context.CancelFunc
	silent, stuck, slow atomic.Bool
	delay               atomic.Int64
	ran, reads          atomic.Int64
	core                chan struct{} // if set, its lookups take turns for their delay
	prepared, last      atomic.Pointer[time.Time]
	runs                rowindex.Runs
}

func (c *cluster) Read(context.Context, string, uint64) (table.Snapshot, error) {
	if until := c.stalledUntil.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	time.Sleep(time.Duration(c.latency.Load()))
	return c.snap, nil
}

func (n *node) Open(ctx context.Context, name string, q scan.Query) (*scan.Result, error) {
	if n.ran.Add(1); n.stuck.Load() {
		return nil, table.ErrBusy
	}
	r, err := n.Scanner.Open(ctx, name, q)
	if err != nil {
		return nil, err
	}
	if n.core != nil {
		n.core <- struct{}{}
		defer func() { <-n.core }()
	}
	time.Sleep(time.Duration(n.delay.Load()))
	return r, nil
}

func (n *node) PrepareLookups(context.Context, string, map[table.FieldID]int64) (int64, error) {
	n.prepared.CompareAndSwap(nil, new(time.Now()))
	n.last.Store(new(time.Now()))
	return int64(min(time.Since(*n.prepared.Load()), copyTime)) / int64(copyTime/allRows), nil
}

func (n *node) Runs(rowindex.Key) rowindex.Runs { return n.runs }

func (n *node) finds() bool { return n.last.Load() != nil && time.Since(*n.last.Load()) < time.Second }

func newCluster(t *testing.T, nodes, zones int, format table.Format) *cluster {
	c := &cluster{T: t, objects: new(store.Memory)}
	c.snap = table.Snapshot{ID: 1, Root: table.NewRoot(name, table.Schema{{Name: "n", Type: table.Type{Primitive: table.Long}}})}
	f, err := rows.FromNDJSON(c.snap.Root.Schema, []byte(row))
	if err = errors.Join(err, c.objects.Put(t.Context(), "pack", f.Bytes)); err != nil {
		t.Fatal(err)
	}
	r := table.Record{Kind: table.Append, Writes: []table.Write{{Rows: 1, File: table.File{Object: "pack", Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)}}}}
	r.Follow(table.Head{})
	c.snap.Tail, c.snap.Head = []table.Record{r}, r.Head()
	c.view.Store(&member.View{Format: format})
	for i := range nodes {
		c.start(fmt.Sprint("node-", i), fmt.Sprint("zone-", i%zones))
	}
	return c
}

func (c *cluster) start(address, zone string) {
	view := *c.view.Load()
	view.Issued++
	n := &node{Member: member.Member{Name: address, Address: address, Zone: zone, Incarnation: view.Issued}}
	n.Scanner = scan.New(scan.Config{Catalog: c, Store: c.objects, CacheBytes: 1 << 20})
	ctx, stop := context.WithCancel(c.Context())
	n.stop, n.Service = stop, finders.New(ctx, finders.Config{
		Scanner: n, LargeRows: 1, Slow: n.slow.Load, OwnReads: n.reads.Load, Hot: func() placement.Hot { return c.hot }, ShortOfCPU: func() bool { return false },
		Showing:  func(ctx context.Context) context.Context { return ctx },
		Standing: func() (*member.View, table.Incarnation, bool) { return c.view.Load(), n.Incarnation, true },
		Send:     func(to string, m *pb.LookupMessage) { c.send(n, to, proto.CloneOf(m)) },
		Write: func(ctx context.Context, to io.Writer, _ string, r *scan.Result) error {
			return interchange.WriteNDJSON(to, r.Schema, r.Batches(ctx))
		},
	})
	view.Members = append(slices.Clip(view.Members), n.Member)
	c.nodes.Store(address, n)
	c.view.Store(&view)
	go n.Run()
}

func (c *cluster) node(address string) *node {
	n, _ := c.nodes.Load(address)
	return n.(*node)
}

func (c *cluster) send(from *node, address string, m *pb.LookupMessage) {
	to := c.node(address)
	if c.sent.Add(1); m.GetQuestion().GetLookup() != nil && to.Zone != from.Zone {
		c.crossed.Add(1)
	}
	if !from.silent.Load() && !to.silent.Load() {
		time.AfterFunc(hop, func() { _ = to.Receive(from.Address, m) })
	}
}

func (c *cluster) evict(n *node) {
	view := *c.view.Load()
	view.Members = slices.DeleteFunc(slices.Clone(view.Members), func(m member.Member) bool { return m.Address == n.Address })
	c.view.Store(&view)
	n.silent.Store(true)
	n.stop()
}

func (c *cluster) members() (nodes []*node) {
	for _, m := range c.view.Load().Members {
		if n := c.node(m.Address); !n.silent.Load() {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *cluster) finders() []*node {
	return slices.DeleteFunc(c.members(), func(n *node) bool { return !n.finds() })
}

var query = scan.Query{Where: []string{"n.eq.7"}, Limit: -1}

// lookUp does what the HTTP API does.
func (c *cluster) lookUp(n *node) error {
	answer, err := n.Ask(c.Context(), name, query, "")
	if answer != nil && (string(answer.Body) != row || answer.Version != 1 || answer.Generation.Table != 1) {
		c.Errorf("the answer is %+v", answer)
	}
	if answer != nil {
		answer.Release()
	}
	if answer != nil || err != nil {
		return err
	}
	n.reads.Add(1)
	defer n.reads.Add(-1)
	r, err := n.Open(c.Context(), name, query)
	if err == nil {
		n.Count(name, r)
	}
	return err
}

// load sends lookups through all nodes in turn, and returns the longest wait.
func (c *cluster) load(rate int, length time.Duration) (longest time.Duration) {
	var sending sync.WaitGroup
	var mu sync.Mutex
	for i := range rate * int(length/time.Millisecond) / 1000 {
		nodes := c.members()
		sending.Go(func() {
			began := time.Now()
			if err := c.lookUp(nodes[i%len(nodes)]); err != nil {
				c.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	sending.Wait()
	return longest
}

// runners returns the nodes that have run lookups since the last call.
func (c *cluster) runners() []*node {
	return slices.DeleteFunc(c.members(), func(n *node) bool { return n.ran.Swap(0) == 0 })
}

func zonesOf(nodes []*node) (zones []string) {
	for _, n := range nodes {
		zones = append(zones, n.Zone)
	}
	return slices.Sorted(slices.Values(zones))
}

func (c *cluster) expectOneInEachZone() {
	c.Helper()
	c.runners()
	c.crossed.Store(0)
	longest := c.load(100, time.Second)
	if runners := c.runners(); fmt.Sprint(zonesOf(runners)) != "[zone-0 zone-1 zone-2]" || !slices.Equal(runners, c.finders()) || c.crossed.Load() > 0 || longest > 2*hop {
		c.Fatalf("lookups ran in %v, with finders in %v; %d crossed, and one took %v", zonesOf(runners), zonesOf(c.finders()), c.crossed.Load(), longest)
	}
}

func TestALostFinderCostsOneHedgeAndIsReplacedInItsZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 12, 3, finders.FormatFinders)
		c.load(100, 15*time.Second)
		c.expectOneInEachZone()
		lost := c.finders()[0]
		lost.silent.Store(true)
		if longest := c.load(100, 2*time.Second); longest > 130*time.Millisecond {
			t.Errorf("a lookup waited %v for a silent finder", longest)
		}
		c.evict(lost)
		c.load(100, copyTime/2)
		if runners := c.runners(); len(runners) != 2 || len(c.finders()) != 3 {
			t.Errorf("lookups ran in %v while the new finder lacked the index", zonesOf(runners))
		}
		c.start(lost.Address, lost.Zone)
		c.load(100, time.Minute)
		if c.expectOneInEachZone(); c.node(lost.Address).finds() {
			t.Error("the role has gone back to a node without the index")
		}
	})
}

func TestAFinderThatWasAwayForAMomentKeepsItsRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 12, 3, finders.FormatFinders)
		c.load(100, 15*time.Second)
		before, view := c.finders(), c.view.Load()
		without := *view
		without.Members = slices.DeleteFunc(slices.Clone(view.Members), func(m member.Member) bool { return m.Address == before[0].Address })
		c.view.Store(&without)
		c.load(100, 2*time.Second)
		c.view.Store(view)
		if c.load(100, 3*time.Second); !slices.Equal(before, c.finders()) {
			t.Errorf("the finders are others now, in %v", zonesOf(c.finders()))
		}
	})
}

func TestFindersKeepAwayFromTheRolesThatWritesWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 12, 3, finders.FormatFinders)
		c.hot.Roles = placement.Roles{Holders: []table.Incarnation{1, 2, 3, 4}, Uploaders: []table.Incarnation{5, 6, 7, 8, 9}}
		c.load(100, 15*time.Second)
		c.expectOneInEachZone()
		for _, finder := range c.finders() {
			if finder.Incarnation < 10 {
				t.Errorf("%s has a role, and is a finder too", finder.Name)
			}
		}
	})
}

func TestSlowFindersAreNotAskedTwiceAndOneOnABadMachineIsSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, finders.FormatFinders)
		c.load(50, time.Minute)
		for _, finder := range c.finders() {
			finder.delay.Store(int64(300 * time.Millisecond))
		}
		c.crossed.Store(0)
		if c.load(100, 10*time.Second); c.crossed.Load() > 30 {
			t.Errorf("%d of 500 forwarded lookups were sent twice", c.crossed.Load())
		}
		for _, finder := range c.finders() {
			finder.delay.Store(0)
		}
		bad := c.finders()[0]
		bad.slow.Store(true)
		c.load(100, time.Second)
		c.runners()
		if c.load(100, time.Second); !bad.finds() || bad.ran.Load() > 0 {
			t.Errorf("a finder on a bad machine has lost its role, or has run %d lookups", bad.ran.Load())
		}
	})
}

// It answers all the time, and does not know that it is slow. But it runs only half of what its zone asks of it.
func TestAStarvedFinderHoldsUpFewLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, finders.FormatFinders)
		c.load(50, time.Minute)
		starved := c.finders()[0]
		starved.core = make(chan struct{}, 1)
		starved.delay.Store(int64(10 * time.Millisecond))
		if longest := c.load(600, 10*time.Second); longest > time.Second {
			t.Errorf("a lookup waited %v", longest)
		}
		starved.delay.Store(0)
		c.expectOneInEachZone()
	})
}

func TestNoLookupIsRefusedWhileTheCatalogStallsForTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 12, 3, finders.FormatFinders)
		c.load(50, time.Minute)
		c.stalledUntil.Store(new(time.Now().Add(2 * time.Second)))
		c.load(tuning.Grown(600), 4*time.Second) // The peak day has as many for each GiB.
	})
}

func TestASlowCatalogDoesNotBoundTheRateOfLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 400 * time.Millisecond
		c := newCluster(t, 12, 3, finders.FormatFinders)
		c.load(50, time.Minute)
		c.latency.Store(int64(latency))
		if longest := c.load(tuning.Grown(600), 10*time.Second); longest > latency+2*hop {
			t.Errorf("a lookup waited %v", longest)
		}
	})
}

func TestSparedFindersHelpOneThatIsFarBehind(t *testing.T) {
	tuning.FindMemory(2 * tuning.LeastMemory) // The smallest node passes too few lookups on for that.
	defer tuning.FindMemory(tuning.LeastMemory)
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, finders.FormatFinders)
		c.load(50, time.Minute)
		all := c.finders()
		all[1].slow.Store(true)
		all[2].slow.Store(true)
		all[0].core = make(chan struct{}, 1)
		all[0].delay.Store(int64(5 * time.Millisecond))
		c.load(400, 20*time.Second) // It runs half as many, and none may be refused.
	})
}

func TestAFinderThatGetsAHotTablesTurnKeepsItsIndexAndRunsNoLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, finders.FormatFinders)
		holder := c.members()[0]
		c.hot = placement.Hot{Tables: []table.ID{1}, Roles: placement.Roles{Holders: []table.Incarnation{holder.Incarnation}}}
		c.load(50, time.Minute)
		c.runners()
		if c.load(100, time.Second); !holder.finds() || holder.ran.Load() > 0 {
			t.Errorf("the holder has lost its role, or has run %d lookups", holder.ran.Load())
		}
	})
}

func TestARollingRestartNeverLeavesLookupsWithoutAnIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 12, 3, finders.FormatFinders)
		c.load(60, 15*time.Second)
		for _, n := range c.members() {
			c.evict(n)
			c.load(60, 2*time.Second)
			c.start(n.Address, n.Zone)
			time.Sleep(300 * time.Millisecond)
			for range 18 {
				c.runners()
				c.load(60, time.Second)
				for _, runner := range c.runners() {
					if since := runner.prepared.Load(); since == nil || time.Since(*since) < copyTime*9/10 {
						t.Fatalf("after the restart of %s, %s ran lookups without the index", n.Name, runner.Name)
					}
				}
			}
		}
	})
}

func TestTheFindersGrowInNumberWithTheLookupsAndGoWithThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, full := newCluster(t, 8, 1, finders.FormatFinders), 150*tuning.Cores
		for _, step := range []struct{ rate, seconds, finders int }{{5, 5, 0}, {100, 5, 3}, {full * 9 / 2, 6, 3}, {full * 9 / 2, 60, 5}, {100, 2, 5}, {100, 20, 3}, {5, 70, 0}} {
			n := c.members()[0]
			r, _ := n.Open(t.Context(), name, query)
			for range step.seconds * 5 {
				for range step.rate / 5 {
					n.Count(name, r)
				}
				time.Sleep(time.Second / 5)
			}
			if got := len(c.finders()); got != step.finders && step.rate > 5 || got > step.finders {
				t.Errorf("%d lookups a second have %d finders, not %d", step.rate, got, step.finders)
			}
		}
		time.Sleep(2 * time.Minute)
		before := c.sent.Load()
		if time.Sleep(time.Minute); c.sent.Load() != before {
			t.Error("reports go on without lookups")
		}
	})
}

func TestWhatNoFinderRunsIsLeftToTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, finders.FormatFinders)
		c.load(100, 15*time.Second)
		all := c.finders()
		n := slices.DeleteFunc(c.members(), (*node).finds)[0]
		for _, q := range []scan.Query{
			{Where: []string{"n.gt.7"}}, {Where: []string{"missing.eq.7"}}, {Where: query.Where, Version: new(uint64(1))},
			{Where: query.Where, WithVersion: true}, {Where: query.Where, Content: table.OfRejects},
		} {
			if answer, err := n.Ask(t.Context(), name, q, ""); answer != nil || err != nil {
				t.Errorf("%+v gave %v, %v", q, answer, err)
			}
		}
		for i, finder := range all {
			finder.stuck.Store(true)
			if err := c.lookUp(n); i == 0 && err != nil || i == len(all)-1 && !errors.Is(err, table.ErrBusy) {
				t.Errorf("with %d busy finders, a lookup gave %v", i+1, err)
			}
		}
		for _, finder := range all {
			finder.silent.Store(true)
		}
		began := time.Now()
		if err := c.lookUp(n); err != nil || time.Since(began) > 1200*time.Millisecond {
			t.Errorf("with all finders silent, a lookup gave %v after %v", err, time.Since(began))
		}
	})
}

func TestAFinderRunsALookupOfTheNewestRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, finders.FormatFinders)
		c.load(100, 15*time.Second)
		n, q := slices.DeleteFunc(c.members(), (*node).finds)[0], query
		// A finder declines a column that does not exist, which shows that each field has reached it.
		for columns, answered := range map[[2]string]bool{{"n", "n"}: true, {"missing", "n"}: false, {"n", "missing"}: false} {
			q.Newest, q.By = columns[0], columns[1]
			if answer, err := n.Ask(t.Context(), name, q, ""); err != nil || (answer != nil) != answered || answered && string(answer.Body) != row {
				t.Errorf("%v gave %v, %v", columns, answer, err)
			}
		}
	})
}

func TestNothingIsSentToNodesOfTheFormerRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, table.FormatChecked)
		if c.load(100, 5*time.Second); c.sent.Load() > 0 || len(c.runners()) != 6 {
			t.Errorf("%d messages were sent", c.sent.Load())
		}
	})
}

func TestANewFinderCopiesRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		about := rowindex.About{RowSpan: table.RowSpan{First: 5, End: rowindex.BlockRows}, Through: 9, Removed: 2, Erased: 3}
		builder := rowindex.NewBuilder(about, 0)
		for id := range int64(500_000) {
			builder.Add([]uint64{uint64(id) * 0x9e3779b97f4a7c15}, []int64{8 * id})
		}
		run := builder.Finish(func() {})
		c := newCluster(t, 4, 1, finders.FormatFinders)
		c.load(100, 5*time.Second)
		for _, finder := range c.finders() {
			finder.runs = rowindex.Runs{run}
		}
		n := slices.DeleteFunc(c.members(), (*node).finds)[0]
		if got := n.Service.CopyRun(t.Context(), name, rowindex.Key{}, run.End); got == nil || got.About != run.About || !bytes.Equal(got.Data(), run.Data()) {
			t.Fatal("the copy differs")
		}
		if n.Service.CopyRun(t.Context(), name, rowindex.Key{}, run.End-1) != nil || n.Service.CopyRun(t.Context(), name, rowindex.Key{}, 2*run.End) != nil {
			t.Error("it has got a run of other rows")
		}
		time.AfterFunc(5*hop/2, func() { n.silent.Store(true) }) // after the first part, and before the others are sent
		if n.Service.CopyRun(t.Context(), name, rowindex.Key{}, run.End) != nil {
			t.Error("it has taken a part of a run for the whole")
		}
	})
}

// A client that gives up frees its place at its own node at once, so it can send a finder any number of lookups.
func TestOneTokensFloodGetsNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, finders.FormatFinders)
		c.load(100, 15*time.Second)
		for _, finder := range c.finders() {
			finder.delay.Store(int64(500 * time.Millisecond))
		}
		n := slices.DeleteFunc(c.members(), (*node).finds)[0]
		noisy := limit.WithRequest(t.Context(), limit.Client{Token: "noisy", Table: name}, nil)
		var clients sync.WaitGroup
		for range 20 {
			for range tuning.Grown(300) {
				clients.Go(func() {
					impatient, giveUp := context.WithCancel(noisy)
					giveUp()
					_, _ = n.Ask(impatient, name, query, "")
					if answer, _ := n.Ask(noisy, name, query, ""); answer != nil {
						answer.Release()
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
			clients.Go(func() {
				if err := c.lookUp(n); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		clients.Wait()
		time.Sleep(10 * time.Second)
	})
}
