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
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/ports"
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
	if flag.Parse(); os.Getenv(partVariable) != "" {
		log.Fatal(runPart(os.Getenv(partVariable)))
	}
	check(run())
}

func run() error {
	offsets := make([]int, 2*members+nodes)
	for i := range offsets {
		offsets[i] = i
	}
	port, release, err := ports.Reserve(offsets)
	if err != nil {
		return err
	}
	defer release()
	dir, err := os.MkdirTemp("", "catalogload")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	secret := trust.NewSecret()
	s, err := openSite(secret, port, dir)
	if err != nil {
		return err
	}
	var (
		processes []*exec.Cmd
		client    *catalog.Client
		reports   = make(chan *report, nodes) // nil for a node that has failed
	)
	defer func() {
		for _, p := range slices.Backward(processes) {
			_ = p.Process.Kill()
			_ = p.Wait()
		}
	}()
	for part := range members + nodes {
		if part == members {
			if client, err = createTables(s); err != nil {
				return err
			}
		}
		p, output, err := s.spawn(secret, part)
		if err != nil {
			return err
		}
		if processes = append(processes, p); output != nil {
			go func() {
				var r *report
				_ = json.NewDecoder(output).Decode(&r)
				reports <- r
			}()
		}
	}
	return measure(s, client, processes[:members], reports)
}

func createTables(s *site) (*catalog.Client, error) {
	ctx := context.Background()
	for _, address := range s.memberAddresses() {
		for began := time.Now(); !etcd.Serving(ctx, address, s.trust) && time.Since(began) < time.Minute; {
			time.Sleep(pollEvery)
		}
	}
	client, err := catalog.Open(s.catalogConfig())
	if err != nil {
		return nil, err
	}
	contents := catalog.Contents{View: s.view(), Epoch: 1}
	for _, t := range newTables(s) {
		contents.Tables = append(contents.Tables, table.Snapshot{ID: t.id, Root: t.root})
	}
	return client, client.Overwrite(ctx, contents)
}

var errNodeFailed = errors.New("a node has failed")

func measure(s *site, client *catalog.Client, catalogMembers []*exec.Cmd, reports chan *report) error {
	ctx := context.Background()
	for ; s.ready.Load() < nodes; time.Sleep(pollEvery) {
		if len(reports) > 0 {
			return errNodeFailed
		}
	}
	// The garbage of ageing would put the next compaction off.
	if err := errors.Join(client.Confirm(ctx), client.ForgetLanded(ctx, client.Revision()), client.Compact(ctx, client.Revision())); err != nil {
		return err
	}
	s.start.Store(uint64(time.Now().UnixNano()))
	time.Sleep(*warmup)
	before := cpuSeconds(catalogMembers)
	var sum report
	for range nodes {
		r := <-reports
		if r == nil {
			return errNodeFailed
		}
		for i, n := range r.Counts {
			sum.Counts[i] += n
		}
		for i, some := range r.Waits {
			sum.Waits[i] = append(sum.Waits[i], some...)
		}
	}
	seconds, cores := duration.Seconds(), cpuSeconds(catalogMembers)
	for i := range cores {
		cores[i] = (cores[i] - before[i]) / seconds
	}
	rate := func(i int) float64 { return float64(sum.Counts[i]) / seconds }
	size, err := client.Size(ctx)
	fmt.Printf("leader_cores=%.2f follower_cores=%.2f versions_per_s=%.0f calls_per_s=%.0f mb_per_s_out=%.0f mb_per_s_peers=%.0f\n%s %s %s mib=%d\n",
		slices.Max(cores), slices.Min(cores), rate(0), rate(1), rate(2)/1e6, rate(3)/1e6,
		summary("commit", sum.Waits[0]), summary("read", sum.Waits[1]), summary("follow", sum.Waits[2]), size>>20)
	return err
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

func (w *waits) take() (all []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	all, w.all = w.all, nil
	return all
}

func summary(name string, waits []time.Duration) string {
	waits = append(waits, 0)
	slices.Sort(waits)
	ms := func(percent int) float64 { return waits[len(waits)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%s_p50_ms=%.1f %[1]s_p99_ms=%.1[3]f", name, ms(50), ms(99))
}
