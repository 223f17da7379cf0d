package faults

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// relay passes connections on to an address, and holds back what the diallers send for as long as late says.
func relay(t *testing.T, listen, to string, late *atomic.Int64) string {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := net.Dial("tcp", to)
			if err != nil {
				_ = in.Close()
				continue
			}
			go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
			go copyLate(out, in, late)
		}
	}()
	return listener.Addr().String()
}

func copyLate(out, in net.Conn, late *atomic.Int64) {
	sends := make(chan func(), 1<<12)
	defer close(sends)
	go func() {
		for send := range sends {
			send()
		}
		_ = out.Close()
	}()
	for {
		buffer := make([]byte, 4<<10)
		n, err := in.Read(buffer)
		if err != nil {
			return
		}
		due := time.Now().Add(time.Duration(late.Load()))
		sends <- func() { time.Sleep(time.Until(due)); _, _ = out.Write(buffer[:n]) }
	}
}

// lateNode is a bench.Faults that makes one node's packets late, and watches its roles.
type lateNode struct {
	*cluster.Cluster
	t     *testing.T
	aim   func(bench.Target, context.Context, []string) (string, error)
	by    time.Duration
	delay map[string]*atomic.Int64
}

func (*lateNode) Longest() time.Duration        { return 2 * time.Minute }
func (*lateNode) Log() ([]history.Fault, error) { return nil, nil }

func (l *lateNode) Inject(ctx context.Context, target bench.Target) error {
	victim, err := l.aim(target, ctx, nil)
	if err != nil {
		return err
	}
	l.delay[victim].Store(int64(l.by))
	// While it is the uploader its two peers send it all their rows. Afterwards one of them gets the other's.
	const delegatedHere = "turntable_delegated_here_bytes_total"
	var worked time.Duration
	var own, others float64
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(time.Second / 2) {
		hadOwn, hadOthers := own, others
		own, others = l.Metric(victim, delegatedHere), l.sum(delegatedHere, victim)
		if uploads := own-hadOwn > others-hadOthers; uploads || l.Metric(victim, "turntable_held_turns") > 0 {
			worked = time.Since(began)
		}
	}
	l.t.Logf("%s last had a role after %v", victim, worked)
	if worked == 0 || worked > 5*time.Second {
		return fmt.Errorf("%s last had a role %v after it became slow, want within 5 s", victim, worked)
	}
	return nil
}

func (l *lateNode) sum(series, except string) (total float64) {
	for node := range l.delay {
		if node != except {
			total += l.Metric(node, series)
		}
	}
	return total
}

func TestASlowNodeLosesItsRoles(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]*lateNode{
		"holder 60ms":   {aim: bench.Target.Holder, by: 60 * time.Millisecond},
		"holder 200ms":  {aim: bench.Target.Holder, by: 200 * time.Millisecond},
		"uploader 40ms": {aim: bench.Target.Uploader, by: 40 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, up.Config{Nodes: 3, StoreLatency: 25 * time.Millisecond, CatalogLatency: 5 * time.Millisecond})
			l.Cluster, l.t, l.delay = c, t, map[string]*atomic.Int64{}
			nodes := c.Info().Role(up.RoleNode)
			for _, node := range nodes {
				late := new(atomic.Int64)
				l.delay[node.Name] = late
				// The node tells its peers of another address of loopback, where the relay has its port.
				peer := node.Argv[slices.Index(node.Argv, "--peer-listen")+1]
				relay(t, strings.Replace(peer, "127.0.0.1", "127.0.0.2", 1), peer, late)
				catalog := relay(t, "127.0.0.1:0", strings.TrimPrefix(c.Info().Catalog.Endpoints[0], "https://"), late)
				c.Terminate(node.Name)
				if err := c.Cluster.Restart(node.Name, "--advertise", "127.0.0.2", "--catalog", "https://"+catalog); err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = c.Cluster.Kill(node.Name) }) // it could not drain without its relays
				c.AwaitReady(history.StallLimit, node.Name)
			}
			config := lightLoad(c)
			config.Shape.Rate, config.Faults = 300, l
			check(t, config)
			if evictions, slow := l.sum("turntable_evictions_total", ""), l.sum("turntable_slow", ""); evictions > 0 || slow != 1 {
				t.Errorf("%.0f nodes were evicted and %.0f are slow, want 0 and 1", evictions, slow)
			}
		})
	}
}
