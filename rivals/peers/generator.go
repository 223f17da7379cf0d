//go:build linux

package main

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/bench/load"
)

const (
	tables = 100
	// probedTable has just under 1% of the writes, so that in Kafka it is one partition, and its consumer costs little.
	probedTable = 15
	mostProbes  = 50          // a second
	settle      = time.Second // a load runs for this long before its window opens
	grace       = time.Second // a write that has no writer this long after the window stays unsent
)

func shape(perSecond int) load.Shape {
	return load.Shape{Rate: float64(perSecond), Tables: tables, Names: load.ByKey, Seed: uint64(perSecond), Shard: 1, Shards: 1}
}

// shareBefore[t] is the share of the writes that go to the tables before t.
var shareBefore = append([]float64{0}, shape(1).CumulativeShares()...)

func tableName(table int) string { return fmt.Sprintf("scans_%02d", table) }

// A phase is the writes at one rate.
type phase struct {
	plan   *load.Plan
	writes []write
}

// A write is one of a plan's, and what became of it. Its waits count from when it was due.
type write struct {
	plan  *load.Plan
	index int32
	// Writer and sequence name it, so that a repeat would not land twice. They are set when it is sent.
	writer, sequence int
	acknowledged     bool
	late, wait       time.Duration // until it was handed out, and until it was acknowledged
	visible          time.Duration // until another client had its row; 0 if none looked
	found            atomic.Uint64 // a bit for each row that was read back
}

func (w *write) planned() load.Write { return w.plan.Writes[w.index] }
func (w *write) ndjson() []byte      { return w.plan.AppendBody(make([]byte, 0, 6<<10), w.index) }
func (w *write) firstParcel() string { return string(w.plan.AppendParcel(nil, w.index, 0)) }

// A writer is a client of its own with one write in flight, so nothing merges two writes before the server does.
type writer struct {
	table, sequence int
	send            sender
}

// A generator hands each write to a free writer of its table.
type generator struct {
	sys          system
	writers      []writer
	cpuSeconds   func() float64
	probes       *rate.Limiter
	acknowledged atomic.Int64
	phases       []phase
}

// newGenerator deals out a third of the writers evenly, and the rest by load.
func newGenerator(ctx context.Context, sys system, writers int, cpuSeconds func() float64) (*generator, error) {
	g := &generator{sys: sys, writers: make([]writer, writers), cpuSeconds: cpuSeconds, probes: rate.NewLimiter(mostProbes, 5)}
	each := max(1, writers/3/tables)
	first := func(table int) int {
		return table*each + int(math.Round(shareBefore[table]*float64(writers-each*tables)))
	}
	var connecting errgroup.Group
	connecting.SetLimit(32) // so that no listener's backlog overflows
	for table := range tables {
		for i := first(table); i < first(table+1); i++ {
			connecting.Go(func() error {
				send, err := sys.connect(ctx, i, table)
				g.writers[i] = writer{table: table, send: send}
				return err
			})
		}
	}
	return g, connecting.Wait()
}

// offer makes writes due at random, whether or not earlier ones were answered. No server is failing, so any error ends it.
func (g *generator) offer(ctx context.Context, perSecond int, window time.Duration) (figures, error) {
	plan, err := load.NewPlan(shape(perSecond), copies, settle+window)
	if err != nil {
		return figures{}, err
	}
	writes := make([]write, len(plan.Writes))
	g.phases = append(g.phases, phase{plan, writes})
	var counts [tables]int
	for i, planned := range plan.Writes {
		writes[i].plan, writes[i].index = plan, int32(i)
		counts[planned.Table]++
	}
	var queues [tables]chan *write
	for table, count := range counts {
		queues[table] = make(chan *write, count)
	}

	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for i, own := range g.writers {
		group.Go(func() error {
			for w := range queues[own.table] {
				if time.Since(start) > settle+window+grace {
					break
				}
				if err := g.send(ctx, group, start, i, w); err != nil {
					return fmt.Errorf("writing at %d a second: %w", perSecond, err)
				}
			}
			return nil
		})
	}
	var opened, closed usage
	var sampling sync.WaitGroup
	sampling.Go(func() { opened, closed = g.usageAt(start.Add(settle)), g.usageAt(start.Add(settle+window)) })
	for i, planned := range plan.Writes {
		for time.Since(start) < planned.Due {
			pause := syscall.NsecToTimespec(int64(planned.Due - time.Since(start)))
			_ = syscall.Nanosleep(&pause, nil) // time.Sleep can be a millisecond late
		}
		writes[i].late = time.Since(start) - planned.Due
		queues[planned.Table] <- &writes[i]
	}
	for _, queue := range queues {
		close(queue)
	}
	sampling.Wait()
	if err := group.Wait(); err != nil {
		return figures{}, err
	}
	return summarize(perSecond, writes, opened, closed), nil
}

// send makes one write, and may leave a probe for it running in the group.
func (g *generator) send(ctx context.Context, group *errgroup.Group, start time.Time, writer int, w *write) error {
	own, due := &g.writers[writer], start.Add(w.planned().Due)
	own.sequence++
	w.writer, w.sequence = writer, own.sequence
	var find finder
	if own.table == probedTable && g.probes.Allow() {
		find = g.sys.watch(w)
	}
	if err := own.send(ctx, w); err != nil {
		return err
	}
	w.acknowledged, w.wait = true, time.Since(due)
	g.acknowledged.Add(1)
	if find != nil {
		group.Go(func() error {
			row, err := find(ctx)
			if w.visible = time.Since(due); err != nil {
				return fmt.Errorf("looking for parcel %s: %w", w.firstParcel(), err)
			}
			return checkFirstRow(w, row)
		})
	}
	return nil
}

func (g *generator) usageAt(moment time.Time) usage {
	time.Sleep(time.Until(moment))
	return usage{time.Now(), g.acknowledged.Load(), g.cpuSeconds()}
}
