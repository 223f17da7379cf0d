package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

const rowsPerWrite = 3

// keepWriting appends numbered rows from 0 through the Go client. Any failed write fails the
// test. stop returns how many rows were written.
func (s site) keepWriting(name string) (stop func() int) {
	c := s.client()
	var stopped atomic.Bool
	var next atomic.Int64
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for !stopped.Load() {
				end := next.Add(rowsPerWrite)
				rows := []map[string]int64{{"n": end - 3}, {"n": end - 2}, {"n": end - 1}}
				if _, err := client.Append(context.Background(), c, name, rows); err != nil {
					s.t.Errorf("a write failed: %v", err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop = func() int {
		stopped.Store(true)
		writers.Wait()
		return int(next.Load())
	}
	s.t.Cleanup(func() { stop() })
	return stop
}

// awaitWrites shows that the load is flowing.
func (s site) awaitWrites(name string) {
	s.t.Helper()
	c, from := s.client(), int64(-1)
	cluster.Eventually(s.t, time.Minute, func() error {
		t, err := c.Table(s.t.Context(), name)
		if err == nil && from < 0 {
			from = t.Rows
		}
		if err == nil && t.Rows < from+50*rowsPerWrite {
			err = fmt.Errorf("only %d more rows", t.Rows-from)
		}
		return err
	})
}

// underLoad runs fault while the Go client writes and follows. Every write must succeed, every
// row land once, and the follower see exactly the table's rows, in order.
func underLoad(s site, fault func()) {
	t := s.t
	rows := s.numbered("loaded")
	var mu sync.Mutex
	var followed strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	c := s.client()
	follower.Go(func() {
		for row, err := range c.Follow(ctx, "loaded", client.Query{}) {
			if err != nil && ctx.Err() == nil {
				t.Errorf("following failed: %v", err)
			} else if err == nil {
				mu.Lock()
				fmt.Fprintf(&followed, "%s\n", row)
				mu.Unlock()
			}
		}
	})
	stop := s.keepWriting("loaded")
	s.awaitWrites("loaded")
	fault()
	s.expectEachOnce("loaded", stop())
	want := s.expect(200, 0, "GET "+rows, "").body
	cluster.Eventually(t, 30*time.Second, func() error {
		mu.Lock()
		defer mu.Unlock()
		if followed.String() != want {
			return fmt.Errorf("the follower got %d bytes that are not the table's %d", followed.Len(), len(want))
		}
		return nil
	})
}

// Latency keeps writes in flight, so that a node always goes with some.
var withLatency = up.Config{StoreLatency: 10 * time.Millisecond, CatalogLatency: 10 * time.Millisecond}

// Each node goes in turn, so the holder and the follower's node are among them.
func eachNodeGoes(s site, end func(...string)) {
	underLoad(s, func() {
		for _, node := range s.Info().Role(up.RoleNode) {
			end(node.Name)
			s.awaitWrites("loaded")
			s.Restart(node.Name)
			s.AwaitReady(30*time.Second, node.Name)
			s.awaitWrites("loaded")
		}
	})
}

func TestTheGoClientRidesOutKilledNodes(t *testing.T) {
	s := start(t, withLatency)
	eachNodeGoes(s, s.Kill)
}

func TestARollingRestartFailsNoWrite(t *testing.T) {
	s := start(t, withLatency)
	eachNodeGoes(s, s.Terminate)
}
