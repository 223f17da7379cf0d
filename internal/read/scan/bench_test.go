package scan_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var groupBytes = flag.Int("group-bytes", 0, "the size of a full row group in benchmarks")

// hotTable is a world that takes the writes of the Harrowgate load's hottest table.
type hotTable struct {
	*world
	plan *load.Plan
	sent int32
}

func newHotTable(b *testing.B) *hotTable {
	var create struct{ Columns table.Schema }
	must(b, json.Unmarshal([]byte(load.Schema), &create))
	plan, err := load.NewPlan(load.Shape{Rate: 300, Tables: 1, Names: load.ByKey, Shard: 1, Shards: 1}, 1, 40*time.Minute)
	must(b, err)
	return &hotTable{world: newWorld(create.Columns, scan.Config{GroupBytes: *groupBytes}), plan: plan}
}

// send lands so many versions, each with the rows of so many of the load's writes.
func (h *hotTable) send(b *testing.B, versions, writes int) {
	for range versions {
		var body []byte
		for range writes {
			body = h.plan.AppendBody(body, h.sent)
			h.sent++
		}
		h.write(b, string(body))
	}
}

// checkpointWrites is about how many writes maintenance takes from a hot table at a time.
const checkpointWrites = 384

// addFile adds a data file with the rows of so many checkpoints.
func (h *hotTable) addFile(b *testing.B, checkpoints int) {
	h.send(b, checkpoints, checkpointWrites)
	h.checkpoint(b, 0, checkpoints)
}

// BenchmarkCompaction times the three kinds of compaction that a row goes through.
func BenchmarkCompaction(b *testing.B) {
	for _, c := range []struct {
		name                      string
		files, checkpoints, tails int
	}{{"few writes", 0, 0, 10}, {"writes", 0, 0, checkpointWrites}, {"small files", 12, 1, 0}, {"full groups", 12, 14, 0}} {
		b.Run(c.name, func(b *testing.B) {
			h := newHotTable(b)
			for range c.files {
				h.addFile(b, c.checkpoints)
			}
			h.send(b, c.tails, 1)
			b.ReportAllocs()
			var f table.DataFile
			for b.Loop() {
				var err error
				f, err = h.Compact(b.Context(), scansID, h.snap.Root, func() string { return "merged" }, h.manifest.Files, h.snap.Tail)
				must(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(f.Rows), "ns/row")
			b.ReportMetric(float64(f.Size)/float64(f.Rows), "bytes/row")
			b.ReportMetric(float64(f.StripeSize)*float64(f.Stripes)/float64(f.Rows), "index-bytes/row")
		})
	}
}

// BenchmarkLookup finds one parcel among 11 million rows, in files as maintenance leaves them
// after half an hour, in the bundled store with cloud latency. Try -benchtime 500x.
func BenchmarkLookup(b *testing.B) {
	h := newHotTable(b)
	for _, tier := range []struct{ files, checkpoints int }{{2, 500}, {2, 144}, {11, 12}, {11, 1}} {
		for range tier.files {
			h.addFile(b, tier.checkpoints)
		}
	}
	h.send(b, checkpointWrites, 1)
	h.moveToCloud(b)
	b.Logf("%d rows in %d files", h.snap.Head.Rows, len(h.manifest.Files))
	for name, cache := range map[string]int64{"no cache": 0, "cache": 256 << 20} {
		s := scan.New(scan.Config{Catalog: h, Store: store.Hedge(h), Archive: h, CacheBytes: cache})
		b.Run(name, func(b *testing.B) { h.lookUp(b, s) })
	}
}

// BenchmarkLookupCPU finds one parcel among 2 million rows in a store without latency, once the caches have settled.
func BenchmarkLookupCPU(b *testing.B) {
	h := newHotTable(b)
	for _, checkpoints := range slices.Concat([]int{144}, slices.Repeat([]int{12}, 9), slices.Repeat([]int{1}, 11)) {
		h.addFile(b, checkpoints)
	}
	h.send(b, 4000, 1)
	for _, mib := range []int64{0, 48, 256} {
		s := scan.New(scan.Config{Catalog: h, Store: h, Archive: h, CacheBytes: mib << 20, IndexBytes: mib << 20})
		for range 40 * mib {
			h.lookUpOne(b, s)
		}
		b.Run(fmt.Sprint(mib, " MiB"), func(b *testing.B) { h.lookUp(b, s) })
	}
}

// BenchmarkIndex makes the index of a block of rows, and then finds parcels there with next to no cache. Both are in CPU time.
func BenchmarkIndex(b *testing.B) {
	h := newHotTable(b)
	for h.snap.Head.NextRow < rowindex.BlockRows {
		h.addFile(b, 280)
	}
	var s *scan.Scanner
	b.Run("making", func(b *testing.B) {
		began, gets, got := cpuTime(b), h.gets.Load(), h.bytesGot.Load()
		for b.Loop() {
			s = scan.New(scan.Config{Catalog: h, Store: h, Archive: h, CacheBytes: 16 << 20, IndexBytes: 1 << 30})
			for ; ; time.Sleep(5 * time.Millisecond) {
				indexed, err := s.PrepareLookups(b.Context(), "scans", map[table.FieldID]int64{1: 100})
				if must(b, err); indexed == h.snap.Head.Rows {
					break
				}
			}
		}
		rows := float64(b.N) * float64(h.snap.Head.Rows)
		b.ReportMetric(float64(cpuTime(b)-began)/rows, "cpu-ns/row")
		b.ReportMetric(float64(h.bytesGot.Load()-got)/rows, "fetched-bytes/row")
		b.ReportMetric(rows/float64(h.gets.Load()-gets), "rows/GET")
	})
	b.Run("old row", func(b *testing.B) {
		began, gets, got := cpuTime(b), h.gets.Load(), h.bytesGot.Load()
		for b.Loop() {
			h.lookUpOne(b, s)
		}
		b.ReportMetric(float64(cpuTime(b)-began)/float64(b.N), "cpu-ns/op")
		b.ReportMetric(float64(h.bytesGot.Load()-got)/float64(b.N), "fetched-bytes/op")
		b.ReportMetric(float64(h.gets.Load()-gets)/float64(b.N), "GETs/op")
	})
}

func (h *hotTable) lookUpOne(b *testing.B, s *scan.Scanner) {
	parcel := string(h.plan.AppendParcel(nil, rand.Int32N(h.sent), 0))
	r, err := s.Open(b.Context(), "scans", scan.Query{Where: []string{"parcel.eq." + parcel}, Limit: -1})
	must(b, err)
	if got, err := drain(b.Context(), r, func() {}); err != nil || strings.Count(got, parcel) != 1 {
		b.Fatalf("looking up %s gave %q: %v", parcel, got, err)
	}
}

func (h *hotTable) moveToCloud(b *testing.B) {
	s, err := objects.Open(objects.Config{Dir: b.TempDir(), Keys: objectstest.Keys, Latency: 25 * time.Millisecond})
	must(b, err)
	server := httptest.NewServer(s)
	b.Cleanup(func() {
		server.Close()
		must(b, s.Close())
	})
	cloud := objectstest.Client(b, server.URL, objectstest.Keys)
	var uploads sync.WaitGroup
	for o := range h.List(b.Context(), "", "") {
		body, err := h.Get(b.Context(), o.Key, 0, -1)
		must(b, err)
		uploads.Go(func() {
			if err := cloud.Put(b.Context(), o.Key, body); err != nil {
				b.Error(err)
			}
		})
	}
	uploads.Wait()
	h.Store = cloud
}

func (h *hotTable) lookUp(b *testing.B, s *scan.Scanner) {
	h.gets.Store(0)
	h.bytesGot.Store(0)
	b.ReportAllocs()
	var waits []time.Duration
	for b.Loop() {
		start := time.Now()
		h.lookUpOne(b, s)
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(h.gets.Load())/float64(b.N), "GETs/op")
	b.ReportMetric(float64(h.bytesGot.Load())/float64(b.N)/1e6, "MB-fetched/op")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
