package faults

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// A holder sends a swap behind one in flight only while many writes wait. So here a busy table's swaps are held back until
// two such are in hand at once, and only then does a fault come. Package history judges all that the clients have seen.

// pair is two swaps of a holder, of which the second was sent behind the first. The catalog has seen neither.
type pair struct{ first, second *heldSwap }

// pairFault is given a pair. It returns what undoes it, or nil if it has harmed no node.
type pairFault struct {
	name string
	do   func(p *pairs, caught pair) (undo func())
}

var pairFaults = []pairFault{
	{"the second overtakes the first", func(_ *pairs, caught pair) func() {
		caught.second.reply <- caught.second.try()
		close(caught.first.reply)
		return nil
	}},
	{"only the second is answered", func(_ *pairs, caught pair) func() {
		caught.first.try()
		close(caught.second.reply)
		return nil
	}},
	{"the first is refused after a copy of it has landed", func(_ *pairs, caught pair) func() {
		caught.first.try()
		caught.first.reply <- caught.first.try()
		close(caught.second.reply)
		return nil
	}},
	{"the holder is killed after both have arrived", func(p *pairs, caught pair) func() {
		caught.first.try()
		caught.second.try()
		return p.end(p.Kill, caught.first.trap)
	}},
	{"the holder is killed between them", func(p *pairs, caught pair) func() {
		caught.first.try()
		restart := p.end(p.Kill, caught.first.trap)
		return func() { caught.second.deliver(refused); restart() }
	}},
	{"the holder is paused between them", func(p *pairs, caught pair) func() {
		p.Pause(caught.first.trap.node)
		caught.first.reply <- caught.first.try()
		return func() { caught.second.reply <- caught.second.deliver(refused); p.Resume(caught.first.trap.node) }
	}},
	{"the holder is drained, and the second is lost", func(p *pairs, caught pair) func() {
		time.AfterFunc(pairWait, func() { close(caught.first.reply) })
		return p.end(p.Terminate, caught.first.trap)
	}},
	{"the holder is drained", func(p *pairs, caught pair) func() {
		time.AfterFunc(pairWait, func() { close(caught.second.reply); close(caught.first.reply) })
		return p.end(p.Terminate, caught.first.trap)
	}},
}

const (
	// In pairWait the load brings enough writes for a swap of their own, twice over.
	pairRate, pairWait = 400, 400 * time.Millisecond
	pairFaultLimit     = time.Minute
)

var pairNodes = []string{holder, other, third}

// pairs is the bench.Faults that plays each of pairFaults, wherever the turn is.
type pairs struct {
	*cluster.Cluster
	t     *testing.T
	swaps chan *heldSwap
	// While it is hunting, the traps catch every swap.
	hunting atomic.Bool
	log     []history.Fault
	missed  error
}

func isSerialKey(key []byte) bool { return bytes.Contains(key, []byte("/landed-serial/")) }

// catches goes by the serial number, which any swap reads if it is refused.
func (p *pairs) catches(r *pb.TxnRequest) bool {
	return p.hunting.Load() && slices.ContainsFunc(r.Failure, func(op *pb.RequestOp) bool { return isSerialKey(op.GetRequestRange().GetKey()) })
}

func (s *heldSwap) isBehind(first *heldSwap) bool {
	return slices.ContainsFunc(first.request.Success, func(op *pb.RequestOp) bool {
		put := op.GetRequestPut()
		return isSerialKey(put.GetKey()) && slices.ContainsFunc(s.request.Compare, func(c *pb.Compare) bool {
			return bytes.Equal(c.Key, put.Key) && bytes.Equal(c.GetValue(), put.Value)
		})
	})
}

// catch lets the table get back to its usual pace between its tries, since no swap is sent behind an anchor, and long waits make those.
func (p *pairs) catch() (caught pair, ok bool) {
	for began := time.Now(); !ok && time.Since(began) < pairFaultLimit; ok = caught != (pair{}) {
		p.awaitWrites()
		caught = p.hunt()
	}
	return caught, ok
}

// hunt holds each of a few swaps until the next comes, or for pairWait. One that it leaves in a trap is lost.
func (p *pairs) hunt() pair {
	p.hunting.Store(true)
	defer p.hunting.Store(false)
	var held *heldSwap
	release := func() {
		if held != nil {
			close(held.reply)
		}
	}
	for range 6 {
		var next *heldSwap
		select {
		case next = <-p.swaps:
		case <-time.After(pairWait):
		}
		if held != nil && next != nil && next.isBehind(held) {
			return pair{held, next}
		}
		release()
		held = next
	}
	release()
	return pair{}
}

// end stops a node, and returns what starts it again behind its trap.
func (p *pairs) end(stop func(...string), behind *trap) (restart func()) {
	stop(behind.node)
	return func() {
		if err := p.Cluster.Cluster.Restart(behind.node, "--catalog", behind.url); err != nil {
			p.t.Fatal(err)
		}
	}
}

// awaitWrites returns once a second's worth of the load has landed after the call.
func (p *pairs) awaitWrites() {
	landed := func() (n float64) {
		for _, node := range pairNodes {
			n += p.Metric(node, "turntable_writes_total")
		}
		return n
	}
	before := landed()
	cluster.Eventually(p.t, pairFaultLimit, func() error {
		if n := landed() - before; n < pairRate {
			return fmt.Errorf("only %.0f writes have landed", n)
		}
		return nil
	})
}

func (p *pairs) Inject(ctx context.Context, target bench.Target) error {
	for _, f := range pairFaults {
		caught, ok := p.catch()
		if !ok {
			p.missed = fmt.Errorf("no swap was sent behind another in %v, so it was not tested that %s", pairFaultLimit, f.name)
			return nil
		}
		began, victim := time.Now(), caught.first.trap.node
		if undo := f.do(p, caught); undo != nil {
			if _, err := target.Holder(ctx, []string{victim}); err != nil { // That waits for another node's version.
				p.t.Fatal(err)
			}
			undo()
		}
		p.AwaitReady(history.StallLimit, pairNodes...)
		p.log = append(p.log, history.Fault{Name: f.name, Start: began, End: time.Now(), Victims: []string{victim}})
	}
	return nil
}

func (p *pairs) Longest() time.Duration { return time.Duration(len(pairFaults)) * pairFaultLimit }

func (p *pairs) Log() ([]history.Fault, error) { return p.log, nil }

// meetPairs plays pairFaults under a load of one table, which adjust may change. It returns an error if a fault found no pair.
func meetPairs(t *testing.T, shape up.Config, adjust func(*bench.Config)) error {
	p := &pairs{Cluster: cluster.Start(t, shape), t: t, swaps: make(chan *heldSwap)}
	for _, node := range pairNodes {
		setTrapFor(t, p.Cluster, node, p.swaps, p.catches)
	}
	config := lightLoad(p.Cluster)
	config.Shape.Rate, config.Shape.Tables, config.Followers.Count, config.Faults = pairRate, 1, len(pairNodes), p
	adjust(&config)
	check(t, config)
	return p.missed
}

// test/cases/long has this at a higher load, and with Kafka's producers.
func TestSwapsBehindEachOtherMeetFaults(t *testing.T) {
	t.Parallel()
	if err := meetPairs(t, slowCluster(len(pairNodes), "shared"), func(*bench.Config) {}); err != nil {
		t.Error(err)
	}
}
