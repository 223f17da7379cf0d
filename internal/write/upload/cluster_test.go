package upload

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// This file runs machines in virtual time, with the network, the store and the part of package
// write that drives them. It checks every result against what the store holds.

const (
	ms  = time.Millisecond
	sec = time.Second

	// The store's client gives up on an attempt after attemptTimeout, and on a request after two of those.
	attemptTimeout = 2 * sec
	probeEvery     = 200 * ms
)

// A store says how long it takes over a PUT that starts now, and whether that succeeds.
type store func(c *cluster, bytes int) (time.Duration, bool)

func steady(d time.Duration) store {
	return func(*cluster, int) (time.Duration, bool) { return d, true }
}

// logNormal has a p99 of five times its median, as --store-latency does.
func logNormal(median time.Duration) store {
	return func(c *cluster, _ int) (time.Duration, bool) {
		return time.Duration(float64(median) * math.Pow(5, c.random.NormFloat64()/2.3263)), true
	}
}

var cloud = logNormal(25 * ms)

// s3 is --store-profile s3.
func s3(c *cluster, bytes int) (time.Duration, bool) {
	d := float64(60*ms)*math.Exp(0.29*c.random.NormFloat64()) + float64(20*ms)*float64(bytes)/(1<<20)
	if (c.now+30*sec)%time.Minute < 300*ms {
		d *= 4
	}
	return time.Duration(d), true
}

// narrow does one PUT at a time, even those that their senders have given up on.
func narrow(each time.Duration) store {
	var free time.Duration
	return func(c *cluster, _ int) (time.Duration, bool) {
		free = max(free, c.now) + each
		return free - c.now, true
	}
}

// throttled is the cloud store, but fails every request beyond a rate.
func throttled(perSecond float64) store {
	var free time.Duration
	return func(c *cluster, bytes int) (time.Duration, bool) {
		if free > c.now+100*ms {
			return 5 * ms, false
		}
		free = max(free, c.now) + time.Duration(float64(sec)/perSecond)
		return cloud(c, bytes)
	}
}

// refusing is the s3 store, but tells a share of all PUTs to slow down, however few they are.
func refusing(share float64) store {
	return func(c *cluster, bytes int) (time.Duration, bool) {
		if c.random.Float64() < share {
			return 5 * ms, false
		}
		return s3(c, bytes)
	}
}

// hungUntil is the cloud store, but answers nothing before a time.
func hungUntil(at time.Duration) store {
	return func(c *cluster, bytes int) (time.Duration, bool) {
		d, _ := cloud(c, bytes)
		return d + max(at-c.now, 0), true
	}
}

type cluster struct {
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	queue  agenda
	serial int

	nodes     []*node
	byAddress map[string]*node
	store     store
	objects   map[string]object
	// loss and repeats are the shares of messages that are lost, and that arrive again later.
	loss, repeats float64
	// link, unless it is 0, is the bytes a second that all PUTs share.
	link     float64
	linkFree time.Duration
	// saysSlowDown has the store give that answer to each PUT that it fails.
	saysSlowDown bool
	// elsewhere is a node that clients keep away from.
	elsewhere *node

	lastID  uint64
	pending map[uint64]submitted
	figures
	// The requests, and those that OverBudget has owned up to, in each second since the start.
	requestsIn, confessedIn map[int]float64
}

type node struct {
	*Machine
	requests uint64
	timer    time.Duration
	// succeeded is when one of its packs last did.
	succeeded time.Duration

	dead, draining, troubled, storeless bool
	pausedUntil, throttledUntil         time.Duration
	lag                                 time.Duration // added to every message to or from it
}

type object struct {
	parts   [][]byte
	offsets []int64
}

type submitted struct {
	on   *node
	at   time.Duration
	rows []byte
	then func(stored bool) // if set, it gets the result, which stays out of the figures
}

// newCluster returns nodes that know each other and have been idle for a second.
func newCluster(t testing.TB, nodes int, budget float64, s store) *cluster {
	return newClusterWith(t, nodes, Config{Budget: budget}, s)
}

func newClusterWith(t testing.TB, nodes int, config Config, s store) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(1, 2)), store: s, byAddress: map[string]*node{}, objects: map[string]object{},
		pending: map[uint64]submitted{}, requestsIn: map[int]float64{}, confessedIn: map[int]float64{},
	}
	for i := range nodes {
		config.Self = strconv.Itoa(i)
		n := &node{Machine: New(config), timer: Never}
		c.nodes, c.byAddress[n.Self] = append(c.nodes, n), n
		var tick func()
		tick = func() {
			c.tellHealth(n)
			c.step(n, Tick{Requests: n.requests})
			c.on(n, member.TickInterval, tick)
		}
		c.on(n, time.Duration(c.random.Int64N(int64(member.TickInterval))), tick)
	}
	c.announce()
	c.run(sec)
	return c
}

func (c *cluster) tellHealth(n *node) {
	c.step(n, HealthChanged{Fit: !n.troubled && !n.draining, Throttled: c.now < n.throttledUntil})
}

// announce tells the living nodes that they are the members.
func (c *cluster) announce() {
	var addresses []string
	for _, n := range c.nodes {
		if !n.dead {
			addresses = append(addresses, n.Self)
		}
	}
	for _, n := range c.nodes {
		c.on(n, 0, func() { c.step(n, MembersChanged{Addresses: addresses}) })
	}
}

func (c *cluster) kill(n *node) {
	n.dead = true
	for id, w := range c.pending {
		if w.on == n {
			delete(c.pending, id)
		}
	}
}

func (c *cluster) after(d time.Duration, f func()) {
	c.serial++
	heap.Push(&c.queue, appointment{c.now + d, c.serial, f})
}

// on is after, for something that a node does: later if it is paused, and never if it is dead.
func (c *cluster) on(n *node, d time.Duration, f func()) {
	c.after(d, func() {
		if c.now < n.pausedUntil {
			c.on(n, n.pausedUntil-c.now, f)
		} else if !n.dead {
			f()
		}
	})
}

func (c *cluster) run(d time.Duration) {
	end := c.now + d
	for len(c.queue) > 0 && c.queue[0].at <= end {
		a := heap.Pop(&c.queue).(appointment)
		c.now = a.at
		a.do()
	}
	c.now = end
}

// Rows are told apart by where they start in this.
var allRows = make([]byte, 24<<20)

func (c *cluster) submit(n *node, size int) { c.submitTo(n, size, 0) }

// description stands for any write's.
var description = make([]byte, 64)

// submitTo lets the write ride in a lane, unless its table is 0.
func (c *cluster) submitTo(n *node, size int, to table.ID) {
	if n == c.elsewhere || n.dead || n.troubled || n.draining || c.now < n.pausedUntil {
		c.turnedAway++
		return
	}
	c.lastID++
	rows := allRows[c.lastID%(8<<20):][:size]
	c.pending[c.lastID] = submitted{on: n, at: c.now, rows: rows}
	c.writes, c.rowBytes = c.writes+1, c.rowBytes+size
	e := Submit{ID: c.lastID, Rows: rows, Table: to}
	if to != 0 {
		e.Description = description
	}
	c.step(n, e)
}

func (c *cluster) step(n *node, event Event) {
	for _, effect := range n.Step(c.now, event) {
		switch e := effect.(type) {
		case Send:
			c.send(n, e)
		case Put:
			c.putPack(n, e)
		case Done:
			for _, r := range e.Results {
				c.check(n, r)
			}
		case LaneWanted:
			for g := range table.Group(n.Groups) {
				if n.Leads(g) && n.Lane(g) == (table.Lane{}) {
					n.SetLane(g, table.Lane{Revision: int64(c.now)})
				}
			}
		case OverBudget:
			c.confessed += e.Requests
			c.confessedIn[int(c.now/sec)] += e.Requests
		}
	}
	if next := n.Next(); next <= c.now {
		c.t.Fatalf("at %v, node %s wants to be woken at %v", c.now, n.Self, next)
	} else if next < n.timer {
		n.timer = next
		c.on(n, next-c.now, func() {
			if n.timer == next {
				n.timer = Never
				c.step(n, Wake{})
			}
		})
	}
}

func (c *cluster) send(from *node, e Send) {
	c.messages++
	received, err := Receive(from.Self, e.Message)
	if err != nil {
		c.t.Fatalf("%+v: %v", e, err)
	}
	to := c.byAddress[e.To]
	deliver := func() { c.step(to, received) }
	if c.random.Float64() >= c.loss {
		c.on(to, ms/2+from.lag+to.lag, deliver)
	}
	if c.random.Float64() < c.repeats {
		c.on(to, time.Duration(c.random.Int64N(int64(sec))), deliver)
	}
}

func (c *cluster) putPack(n *node, p Put) {
	o, size := object{parts: p.Parts}, 0
	for _, part := range p.Parts {
		o.offsets, size = append(o.offsets, int64(size)), size+len(part)
	}
	c.packs, c.packBytes, c.packsBy = append(c.packs, size), c.packBytes+size, append(c.packsBy, n.Self)
	for range n.RequestsPerPack - 1 {
		c.request(n)
	}
	c.put(n, size, 1, func(ok bool) {
		key := ""
		if ok {
			key = n.Self + "-" + strconv.FormatUint(p.Pack, 10)
			c.objects[key] = o
			c.after(2*time.Minute, func() { delete(c.objects, key) })
		}
		// Package machine takes the store for lost when requests fail and none succeeds.
		if ok {
			n.succeeded = c.now
		} else if !n.troubled && c.now-n.succeeded > sec {
			n.troubled = true
			c.probe(n)
		}
		c.step(n, Stored{Pack: p.Pack, Object: key})
	})
}

// put retries as the store's client does.
func (c *cluster) put(n *node, size, attempt int, done func(ok bool)) {
	c.request(n)
	c.transfer(size, c.now+attemptTimeout+time.Duration(size)*sec/(4<<20), func(inTime bool) { c.serve(n, size, attempt, inTime, done) })
}

// transfer takes turns on the link with the other PUTs, as TCP's connections do.
func (c *cluster) transfer(left int, deadline time.Duration, done func(inTime bool)) {
	if c.link == 0 || left == 0 || c.now > deadline {
		done(c.now <= deadline)
		return
	}
	chunk := min(left, 16<<10)
	c.linkFree = max(c.linkFree, c.now) + time.Duration(float64(chunk)/c.link*float64(sec))
	c.after(c.linkFree-c.now, func() { c.transfer(left-chunk, deadline, done) })
}

func (c *cluster) serve(n *node, size, attempt int, inTime bool, done func(ok bool)) {
	d, ok := c.store(c, size)
	if !ok && c.saysSlowDown {
		c.on(n, d, func() {
			n.throttledUntil = c.now + 3*sec
			c.step(n, SlowDown{})
			c.tellHealth(n)
		})
	}
	switch timedOut := d > attemptTimeout || n.storeless || !inTime; {
	case timedOut && attempt < 2:
		c.on(n, attemptTimeout, func() { c.put(n, size, attempt+1, done) })
	case timedOut:
		c.on(n, attemptTimeout, func() { done(false) })
	case !ok && attempt < 5:
		c.on(n, d+time.Duration(c.random.Int64N(int64(20*ms<<attempt))), func() { c.put(n, size, attempt+1, done) })
	default:
		c.on(n, d, func() { done(ok) })
	}
}

func (c *cluster) request(n *node) {
	n.requests++
	c.requests++
	c.requestsIn[int(c.now/sec)]++
}

func (c *cluster) probe(n *node) {
	c.put(n, 0, 1, func(ok bool) {
		if n.troubled = !ok; !ok {
			c.on(n, probeEvery, func() { c.probe(n) })
		}
	})
}

func (c *cluster) check(n *node, r Result) {
	w, ok := c.pending[r.ID]
	if delete(c.pending, r.ID); !ok || w.on != n {
		c.t.Fatalf("node %s has a result that no write is waiting for: %+v", n.Self, r)
	}
	if w.then != nil {
		c.after(ms, func() { w.then(r.Object != "") })
		return
	}
	if r.Object == "" {
		c.failed++
		return
	}
	o := c.objects[r.Object]
	after, _ := slices.BinarySearch(o.offsets, r.Offset+1) // Requests for stamps have no rows, and so may share the offset.
	if i := after - 1; i < 0 || o.offsets[i] != r.Offset || &o.parts[i][0] != &w.rows[0] || len(o.parts[i]) != len(w.rows) {
		c.t.Fatalf("%+v is not where the write's rows are", r)
	}
	c.waits = append(c.waits, c.now-w.at)
	uploader, _, _ := strings.Cut(r.Object, "-")
	c.stored = append(c.stored, storedWrite{uploader, w.at, c.now})
}

type appointment struct {
	at     time.Duration
	serial int
	do     func()
}

type agenda []appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(appointment)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
