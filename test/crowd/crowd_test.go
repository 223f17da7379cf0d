// Package crowd measures what thousands of depots do to a small cluster when they send more than fits, or reconnect together.
// The figures depend on the machine, so nothing runs without -depots. `make crowd` runs it.
package crowd

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/test/cluster"
)

var (
	depotCount  = flag.Int("depots", 0, "how many depots, each with its own token and connection")
	nodeCount   = flag.Int("nodes", 1, "how many nodes")
	nodeCores   = flag.Int("node-cores", 1, "how many cores each node has to itself")
	oneCore     = flag.Bool("share-cores", false, "all nodes share the first one's cores")
	patience    = flag.Duration("patience", 2*time.Second, "after how long a depot hangs up, and tries again on a new connection")
	floodLength = flag.Duration("flood", 8*time.Second, "how long the overload lasts")
	trace       = flag.Bool("seconds", false, "print each second's acknowledgments, refusals and timeouts")
	secure      = flag.Bool("tls", true, "use TLS")
	resume      = flag.Bool("resume", true, "depots resume their TLS sessions")
)

const (
	tables       = 40
	rowsPerWrite = 20
	tokensAtOnce = 1000
)

func TestMain(m *testing.M) { cluster.Main(m) }

// crowd is a cluster with cloud latency, and its depots.
type crowd struct {
	*cluster.Cluster
	t      *testing.T
	admin  *cluster.Caller
	depots []*depot

	owed                            atomic.Int64 // writes that are due and not acknowledged
	acknowledged, refused, timeouts atomic.Int64

	mu    sync.Mutex
	waits []wait
}

// wait is one acknowledged write's.
type wait struct {
	depot int
	due   time.Time
	took  time.Duration
}

func start(t *testing.T) *crowd {
	if *depotCount == 0 {
		t.Skip("it needs -depots, and a quiet machine")
	}
	socket.ReserveDescriptors()
	c := &crowd{t: t, Cluster: cluster.Start(t, up.Config{
		Nodes: *nodeCount, NodeCores: *nodeCores, TLS: *secure,
		StoreLatency: 25 * time.Millisecond, CatalogLatency: 5 * time.Millisecond, PeerLatency: time.Millisecond,
	})}
	c.must(c.KeepOffNodeCores())
	c.must(c.ShareNodeCores(*oneCore))
	c.admin = &cluster.Caller{URLs: c.Info().NodeURLs(), Token: c.Info().Token, Client: &http.Client{Transport: &http.Transport{TLSClientConfig: trusting()}}}
	for i := range tables {
		c.admin.Expect(t, http.StatusCreated, http.MethodPut, fmt.Sprint("/v1/tables/t", i),
			`{"columns":[{"name":"parcel","type":"string"},{"name":"gate","type":"string"},{"name":"grams","type":"long"},{"name":"note","type":"string"}]}`)
	}
	for len(c.depots) < *depotCount {
		c.addDepots(min(tokensAtOnce, *depotCount-len(c.depots)))
	}
	for _, d := range c.depots { // Each connects, and gets a session.
		d.owe(time.Now())
		for c.owed.Load() > 200 {
			time.Sleep(time.Millisecond)
		}
	}
	c.drain()
	t.Cleanup(c.check)
	if *trace {
		go c.traceSeconds()
	}
	return c
}

func (c *crowd) traceSeconds() {
	var before [3]int64
	for range time.Tick(time.Second) {
		now := [3]int64{c.acknowledged.Load(), c.refused.Load(), c.timeouts.Load()}
		fmt.Printf("%d/%d/%d ", now[0]-before[0], now[1]-before[1], now[2]-before[2])
		before = now
	}
}

func (c *crowd) must(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *crowd) addDepots(n int) {
	wanted := make([]string, n)
	for i := range wanted {
		wanted[i] = fmt.Sprintf(`{"name":"depot-%d","right":"append"}`, len(c.depots)+i)
	}
	var made []struct{ Token string }
	c.must(json.Unmarshal([]byte(c.admin.Expect(c.t, http.StatusCreated, http.MethodPost, "/v1/tokens", "["+strings.Join(wanted, ",")+"]").Body), &made))
	for _, m := range made {
		c.depots = append(c.depots, newDepot(c, len(c.depots), m.Token))
	}
}

// offer makes so many writes due in each second, at random depots, until done says otherwise.
func (c *crowd) offer(rate float64, done func(since time.Duration) bool) {
	began := time.Now()
	for sent := 0.0; !done(time.Since(began)); time.Sleep(time.Millisecond) {
		for now := time.Now(); sent < rate*now.Sub(began).Seconds(); sent++ {
			c.depots[rand.N(len(c.depots))].owe(now)
		}
	}
}

func after(length time.Duration) func(time.Duration) bool {
	return func(since time.Duration) bool { return since >= length }
}

// rateDuring returns how many writes were acknowledged in each second of do.
func (c *crowd) rateDuring(do func()) float64 {
	before, began := c.acknowledged.Load(), time.Now()
	do()
	return float64(c.acknowledged.Load()-before) / time.Since(began).Seconds()
}

// bestRate keeps enough writes under way to fill the nodes, and too few for any to be refused or to time out.
func (c *crowd) bestRate() float64 {
	fill := func(length time.Duration) {
		for began := time.Now(); time.Since(began) < length; time.Sleep(time.Millisecond) {
			for c.owed.Load() < int64(1500**nodeCores*c.separateNodes()) {
				c.depots[rand.N(len(c.depots))].owe(time.Now())
			}
		}
	}
	fill(2 * time.Second)
	defer c.drain()
	return c.rateDuring(func() { fill(6 * time.Second) })
}

func (c *crowd) separateNodes() int {
	if *oneCore {
		return 1
	}
	return *nodeCount
}

func (c *crowd) drain() {
	cluster.Eventually(c.t, 15*time.Second, func() error {
		if owed := c.owed.Load(); owed > 0 {
			return fmt.Errorf("%d writes are still not acknowledged", owed)
		}
		return nil
	})
}

// p99 is that of the writes which were due in this time, from every depot that counts.
func (c *crowd) p99(from time.Time, length time.Duration, counts func(depot int) bool) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	var took []time.Duration
	for _, w := range c.waits {
		if since := w.due.Sub(from); 0 <= since && since < length && counts(w.depot) {
			took = append(took, w.took)
		}
	}
	slices.Sort(took)
	return took[len(took)*99/100].Round(time.Millisecond)
}

// check demands that the tables have as many rows as were acknowledged, and that no node was evicted.
func (c *crowd) check() {
	if c.t.Failed() {
		return
	}
	var rows int64
	for i := range tables {
		var table struct{ Rows int64 }
		c.must(json.Unmarshal([]byte(c.admin.Expect(c.t, http.StatusOK, http.MethodGet, fmt.Sprint("/v1/tables/t", i), "").Body), &table))
		rows += table.Rows
	}
	if want := rowsPerWrite * c.acknowledged.Load(); rows != want {
		c.t.Errorf("the tables have %d rows, want %d", rows, want)
	}
	for range *nodeCount {
		_, rest, _ := strings.Cut(c.admin.Expect(c.t, http.StatusOK, http.MethodGet, "/metrics", "").Body, "\nturntable_evictions_total ")
		if !strings.HasPrefix(rest, "0\n") {
			c.t.Error("a node was evicted")
		}
	}
}

func everyone(int) bool { return true }

func TestThreeTimesTheLoadThatFits(t *testing.T) {
	const afterwards = 0.25
	flood, longest := *floodLength, 6**floodLength
	c := start(t)
	best := c.bestRate()
	t.Log("the flood begins")
	inFlood := c.rateDuring(func() { c.offer(3*best, after(flood)) })
	ended := time.Now()
	// A few depots are always left with several writes, which they send one at a time.
	drained := func(since time.Duration) bool { return c.owed.Load() < int64(best/4) || since > longest }
	draining := c.rateDuring(func() { c.offer(afterwards*best, drained) })
	calm := time.Now()
	c.offer(afterwards*best, after(3*time.Second))
	t.Logf("best %.0f/s; %.0f%% of it in the flood and %.0f%% after; drained in %.1f s, of at least %.1f; %d refusals, %d timeouts; %d MiB",
		best, 100*inFlood/best, 100*draining/best, calm.Sub(ended).Seconds(), 2*flood.Seconds()/(1-afterwards), c.refused.Load(), c.timeouts.Load(), c.PeakMiB("node-1"))
	c.drain()
	t.Logf("p99 a second later: %v; best now %.0f/s", c.p99(calm.Add(time.Second), 2*time.Second, everyone), c.bestRate())
}

func TestAThirdReconnectAtOnce(t *testing.T) {
	const load, window = 0.4, 4 * time.Second
	c := start(t)
	rate := load * c.bestRate()
	c.offer(rate, after(4*time.Second)) // for the checkpoints that are owed
	for round := range 3 {
		stays := func(depot int) bool { return depot/(*nodeCount)%3 != round }
		calm := time.Now()
		c.offer(rate, after(window))
		t.Log("the rush begins")
		storm := time.Now()
		for _, d := range c.depots {
			if !stays(d.number) {
				d.cutOff.Store(true)
				d.owe(storm)
			}
		}
		c.offer(rate, after(window))
		c.drain()
		before, during := c.p99(calm, window, stays), c.p99(storm, window, stays)
		t.Logf("%.0f/s; the others' p99 %v, then %v, %.2f times; the third's %v; %d timeouts",
			rate, before, during, float64(during)/float64(before), c.p99(storm, time.Nanosecond, everyone), c.timeouts.Load())
	}
}
