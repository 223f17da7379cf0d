package aged_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var timed = flag.Int("timed", 0, "measure an old table's latencies, with so many attempts of each kind")

// TestLatencies is a benchmark, and checks no time. It has a test's form because the table is built
// in virtual time. Run it with
//
//	go test ./test/aged -run TestLatencies -v -timed 300
//
// Each attempt is on a new node with empty caches, but with open connections to the store.
func TestLatencies(t *testing.T) {
	if *timed == 0 {
		t.Skip("it needs -timed")
	}
	w := newWorld(t)
	// The most indexes that a table of this size has: 15 of 8 files and 7 of one, besides the full ones.
	synctest.Test(t, func(t *testing.T) { w.grow(t, 39*128+127, 255) })
	indexed := w.files
	synctest.Test(t, func(t *testing.T) {
		// A hot table also has some 25 files that are not final.
		w.limits.IndexFiles = 0
		w.grow(t, 25, 0)
	})
	// The tails are written now, and shown later.
	settled := w.snap
	w.add(t, 2000, 20)
	all := w.snap
	withTail := func(writes int) {
		w.snap = all
		w.snap.Tail = all.Tail[:len(settled.Tail)+writes]
		w.snap.Head = w.snap.Tail[len(w.snap.Tail)-1].Head()
		w.snap.Tail = slices.Clip(w.snap.Tail)
	}
	withTail(0)
	w.objects, w.catalogDelay = store.Hedge(moveToCloud(t, w.objects)), 5*time.Millisecond
	measure := func(what string, attempts int, attempt func(*node)) {
		var waits []time.Duration
		var gets, puts int
		var got, put int64
		for range attempts {
			cold, start := w.node(), time.Now()
			attempt(cold)
			waits = append(waits, time.Since(start).Round(time.Millisecond))
			traffic := cold.take()
			gets, puts, got, put = gets+sum(traffic.gets), puts+sum(traffic.puts), got+traffic.got, put+traffic.put
		}
		slices.Sort(waits)
		t.Logf("%s: p50 %v, p99 %v, max %v; %d GETs of %d KB, %d PUTs of %d KB", what, waits[attempts/2], waits[attempts*99/100], waits[attempts-1],
			gets/attempts, got/int64(attempts)/1000, puts/attempts, put/int64(attempts)/1000)
	}
	t.Logf("%d files", len(w.manifest(t).Files))
	find := func(n *node) { n.find(t, rand.IntN(indexed), rand.IntN(fileRows)) }
	measure("one parcel", *timed, find)
	w.commit(t, func(m *archive.Manifest) { m.DropIndexes(func(archive.Indexed) bool { return true }) })
	measure("one parcel without lookup indexes", 3, find)
	withTail(20)
	measure("an Iceberg load that lists all files anew", *timed/3, func(n *node) {
		clear(w.settings)
		n.load(t)
	})
	measure("an Iceberg load of an unchanged table", *timed/3, func(n *node) { n.load(t) })

	// A tail is a few seconds' writes. These nodes have no peer cache, as when the owner has just died.
	for _, writes := range []int{300, 1000, 2000} {
		withTail(writes)
		measure(fmt.Sprint("one parcel, with a tail of ", writes, " writes from the store"), *timed, find)
	}
}

func sum(counts map[string]int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

// moveToCloud copies the objects to a store that takes 25 ms at the median and 125 ms at p99.
func moveToCloud(t *testing.T, from store.Store) store.Store {
	s, err := objects.Open(objects.Config{Dir: t.TempDir(), Keys: objectstest.Keys, Latency: 25 * time.Millisecond})
	must(t, err)
	server := httptest.NewServer(s)
	t.Cleanup(func() {
		server.Close()
		must(t, s.Close())
	})
	cloud := objectstest.Client(t, server.URL, objectstest.Keys)
	var uploads errgroup.Group
	uploads.SetLimit(128)
	for o := range from.List(t.Context(), "", "") {
		body, err := from.Get(t.Context(), o.Key, 0, -1)
		must(t, err)
		uploads.Go(func() error { return cloud.Put(t.Context(), o.Key, body) })
	}
	must(t, uploads.Wait())
	return cloud
}

// discarding keeps no upload, and notes the largest live heap while it takes one.
type discarding struct {
	store.Store
	bytes int64
	heap  uint64
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (d *discarding) Upload(_ context.Context, _ string, body io.Reader) error {
	for {
		n, err := io.CopyN(io.Discard, body, 256<<20)
		if d.bytes += n; err != nil {
			return nil
		}
		d.heap = max(d.heap, liveHeap())
	}
}

// BenchmarkRealFile indexes one file of 3.5 million rows, and compactions 128 such filters, in memory.
func BenchmarkRealFile(b *testing.B) {
	const size, step = 3_500_000, 10_000
	w := newWorld(b)
	for from := 0; from < size; from += step {
		w.write(b, 0, from, from+step)
	}
	s := scan.New(scan.Config{Store: w.objects})
	key := func() string { return table.NewObjectKey(scans, "data", 1, "x") }
	f, err := s.Compact(b.Context(), scans, w.snap.Root, key, nil, w.snap.Tail)
	must(b, err)
	b.Logf("the file has %d MB, and its filter %d MB", f.Size/1e6, rows.FilterSize(&f)/1e6)
	index := func(s *scan.Scanner, files ...table.DataFile) []table.DataFile {
		places, err := s.Index(b.Context(), scans, key, files)
		must(b, err)
		for i := range files {
			files[i].Filter = places[i]
		}
		return files
	}
	one := index(s, f)
	b.Run("make", func(b *testing.B) {
		for b.Loop() {
			index(scan.New(scan.Config{Store: &discarding{Store: w.objects}}), f)
		}
	})
	b.Run("match", func(b *testing.B) {
		body, err := w.objects.Get(b.Context(), one[0].Filter.Object(), 0, -1)
		must(b, err)
		matches := func(file, row int) bool {
			selection, err := rows.NewSelection(w.snap.Root.Schema, []string{"parcel.eq." + parcel(file, row)}, nil)
			must(b, err)
			stripe := selection.LookupStripes(one[0].Filter.Index)[0]
			return selection.MayBeIn(&one[0], [][]byte{body[stripe.Offset:][:stripe.Length]})
		}
		const attempts = 500_000
		byChance := 0
		for row := range attempts {
			if !matches(0, row*(size/attempts)) {
				b.Fatal("the filter denies row", row)
			}
			if matches(1, row) {
				byChance++
			}
		}
		b.ReportMetric(5000*float64(byChance)/attempts, "false-matches/5000-files")
	})
	b.Run("merge", func(b *testing.B) {
		// Sixteen inputs under keys of their own, which all stand for one object.
		eight := index(s, slices.Repeat(one, 8)...)
		inputs := aliased{w.objects, eight[0].Filter.Object()}
		var files []table.DataFile
		for i := range 16 {
			alias := *eight[0].Filter.Index
			alias.Object = fmt.Sprint("alias-", i)
			for _, f := range eight {
				f.Filter.Index = &alias
				files = append(files, f)
			}
		}
		for b.Loop() {
			out, before := &discarding{Store: inputs}, liveHeap()
			compacted := index(scan.New(scan.Config{Store: out}), slices.Clone(files)...)
			b.ReportMetric(float64(out.bytes)/1e6, "MB-written")
			b.ReportMetric(float64(out.heap-before)/1e6, "MB-held")
			b.ReportMetric(float64(compacted[0].Filter.Index.StripeSize), "bytes/stripe")
		}
	})
}

type aliased struct {
	store.Store
	object string
}

func (a aliased) Get(ctx context.Context, _ string, offset, length int64) ([]byte, error) {
	return a.Store.Get(ctx, a.object, offset, length)
}
