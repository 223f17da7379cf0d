// Command catalogload sends a catalog the calls that a large cluster would, without that cluster: swaps, folds, the version log's
// watches, checkpoints, lookups and followers. So one machine can show what the peak day's burst costs the catalog.
// It checks every read, and prints the members' CPU and the waits. It runs on Linux.
//
//	go run ./test/catalogload -aged -gap 8ms                                        # the peak day after an hour
//	go run ./test/catalogload -writes 200000                                        # the peak day's burst
//	go run ./test/catalogload -writes 30000 -peak-day=false -tables 400 -gap 8ms    # ten times Harrowgate
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	writes   = flag.Float64("writes", load.PeakRate, "writes a second")
	tables   = flag.Int("tables", load.PeakTables, "how many tables")
	peakDay  = flag.Bool("peak-day", true, "deal the writes out as the peak day does, and add its lookups and followers")
	lookups  = flag.Float64("lookups", load.PeakLookups, "lookups a second, on the peak day")
	gap      = flag.Duration("gap", 16*time.Millisecond, "the time between two packs of one uploader")
	aged     = flag.Bool("aged", false, "begin with the tails that an hour of this load leaves")
	slowdown = flag.Float64("slowdown", 10, "how many times more slowly short tails age, on the peak day")
	format   = flag.Uint("format", uint(table.NewestFormat()), "the cluster's format; at 6, each record has a key of its own")
	warmup   = flag.Duration("warmup", 10*time.Second, "load before the measurement")
	duration = flag.Duration("duration", 20*time.Second, "how long to measure")
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberCommand {
		log.Fatal(runMember(os.Args[2:]))
	}
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	members, err := startMembers()
	if err != nil {
		return err
	}
	defer members.close()
	c, err := newCluster(ctx, members, stop)
	if err != nil {
		return err
	}
	c.start(ctx)
	sleep(ctx, *warmup)
	c.commits.reset()
	c.reads.reset()
	c.follows.reset()
	fromPeers := c.fromPeers.Load()
	versions, calls, received, before := c.versions.Load(), c.calls.Load(), c.received.Load(), members.cpuSeconds()
	if !sleep(ctx, *duration) {
		return context.Cause(ctx)
	}
	seconds, cores := duration.Seconds(), members.cpuSeconds()
	for i := range cores {
		cores[i] = (cores[i] - before[i]) / seconds
	}
	fmt.Printf("leader_cores=%.2f follower_cores=%.2f versions_per_s=%.0f calls_per_s=%.0f mb_per_s_out=%.0f mb_per_s_peers=%.0f\n%s %s %s mib=%d\n",
		slices.Max(cores), slices.Min(cores), float64(c.versions.Load()-versions)/seconds, float64(c.calls.Load()-calls)/seconds,
		float64(c.received.Load()-received)/seconds/1e6, float64(c.fromPeers.Load()-fromPeers)/seconds/1e6,
		c.commits.summary("commit"), c.reads.summary("read"), c.follows.summary("follow"), c.size(ctx)>>20)
	return nil
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) add(since time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, time.Since(since))
}

func (w *waits) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = []time.Duration{0}
}

func (w *waits) summary(name string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.Sort(w.all)
	ms := func(percent int) float64 { return w.all[len(w.all)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%s_p50_ms=%.1f %[1]s_p99_ms=%.1[3]f", name, ms(50), ms(99))
}
