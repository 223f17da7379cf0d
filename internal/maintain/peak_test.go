package maintain

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/read/peercache"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	peakRate      = flag.Int("peak-rate", 50_000, "writes a second in BenchmarkPeakDay")
	peakProducers = flag.Int("peak-producers", 500_000, "how many producers send half of those")
)

// BenchmarkPeakDay runs the hot table's owner for -pace-for: the real maintainer, peer cache and store client, on the bundled store with
// S3's latency. The catalog and the writers are imitated, and no write is refused. Beside it a holder tries each name against the archive.
//
// Run it with -benchtime 1x and GOMAXPROCS=8. In a -cpuprofile, all but the owner's work has the label "other".
func BenchmarkPeakDay(b *testing.B) {
	tuning.FindMemory(8 << 30)
	defer tuning.FindMemory(tuning.LeastMemory)
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	p := newPeakDay(b)
	var m *Maintainer
	p.cache = peercache.New(peercache.Config{Bytes: 1 << 30, Standing: p.Standing, OnWrites: func(id table.ID, n int, size int64) { m.Notice(id, n, size) }})
	scanner := scan.New(scan.Config{Store: store.Hedge(p.bucket), Peers: p.cache})
	m = New(Config{Node: p, Catalog: p, Store: p.bucket, Archive: archive.New(store.Hedge(p.bucket)), Compactor: scanner, OnArchived: p.cache.Release})
	ctx, stop := context.WithTimeout(b.Context(), *paceFor)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	running.Go(func() { asOther(ctx, "watch", func() { p.watch(ctx, &m.Limits) }) })
	p.write(ctx)
	running.Wait()
	b.Log("the longest tail in each thirtieth of the run:", peaks(p.tails))
	b.Log("the most unfinished files:", peaks(p.unfinished))
	b.Log("the most runs:", peaks(p.runs))
	for unit, v := range map[string]float64{
		"ns/op": 0, "tail-max": float64(slices.Max(p.tails)), "unfinished-max": float64(slices.Max(p.unfinished)), "Mrows": float64(p.snap.Head.Rows) / 1e6,
		"times-written": p.fileBytes / p.liveBytes, "lookups/Mnames": 1e6 * float64(p.doubtful) / float64(p.asked),
	} {
		b.ReportMetric(v, unit)
	}
}

func asOther(ctx context.Context, what string, work func()) {
	pprof.Do(ctx, pprof.Labels("other", what), func(context.Context) { work() })
}

type peakDay struct {
	*distant
	bucket *store.S3
	cache  *peercache.Cache

	tails, unfinished, runs []int
	fileBytes, liveBytes    float64
	asked, doubtful         int
}

func newPeakDay(b *testing.B) *peakDay {
	p := &peakDay{distant: newDistant(b, load.Shape{Rate: 100_000, PeakDay: true, Depots: 1_000_000})}
	asOther(b.Context(), "store", func() {
		s, err := objects.Open(objects.Config{Dir: b.TempDir(), Keys: objectstest.Keys, Profile: objects.ProfileS3})
		if err != nil {
			b.Fatal(err)
		}
		server := httptest.NewServer(s)
		b.Cleanup(server.Close)
		p.bucket = objectstest.Client(b, server.URL, objectstest.Keys)
	})
	return p
}

// write commits a version every 15 ms. Half of its writes have keys.
func (p *peakDay) write(ctx context.Context) {
	producers, sequences := make([]string, *peakProducers), make([]uint64, *peakProducers)
	for i := range producers {
		producers[i] = fmt.Sprint("depot-", i, "-k3x9")
	}
	for written, began := 0, time.Now(); sleep(ctx, 15*time.Millisecond); p.tails = append(p.tails, p.tail()) {
		r := table.Record{Kind: table.Append, MadeIn: 1}
		var copies []table.Copy
		asOther(ctx, "writers", func() {
			for due := int(time.Since(began).Seconds() * float64(*peakRate)); written < due; written++ {
				w := p.writes[written%len(p.writes)]
				if i := rand.IntN(len(producers)); written%2 == 0 {
					sequences[i]++
					w.Name = table.Name{Kind: table.ByProducer, Key: producers[i], Sequence: sequences[i]}
				} else {
					w.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("%x-%x", rand.Uint64(), rand.Uint64())}
				}
				w.File.Object, w.Attempt, w.Digest = "packs/1", table.Attempt{Origin: 1, Serial: uint64(written)}, rand.Uint64()
				r.Writes, copies = append(r.Writes, w), append(copies, table.Copy{Table: 1, Attempt: w.Attempt, Rows: p.pack[w.File.Offset:][:w.File.Length]})
			}
		})
		p.cache.Share(copies)
		_ = p.commit(r)
	}
}

// watch follows the manifests as a holder does, and deletes what they have replaced, since the store has little room.
func (p *peakDay) watch(ctx context.Context, limits *Limits) {
	const holdersPatience, grace = time.Second, 10 * time.Second
	a, lastSeen, root := archive.New(store.Hedge(p.bucket)), map[string]time.Time{}, ""
	var names *archive.Names
	for sleep(ctx, 50*time.Millisecond) {
		snap, _ := p.ReadID(ctx, 1, 0)
		m, err := a.Manifest(ctx, snap.Root)
		if err != nil || snap.Root.Manifest == root {
			continue
		}
		newer, _ := a.Names(ctx, snap.Root)
		loading, stop := context.WithTimeout(ctx, holdersPatience)
		newer.Prefetch(loading)
		stop()
		if root, names = snap.Root.Manifest, newer; ctx.Err() == nil {
			p.ask(names)
		}
		p.unfinished = append(p.unfinished, len(m.Files)-limits.finalFiles(m.Files))
		p.runs, p.liveBytes = append(p.runs, len(m.Segments[archive.Keys])+len(m.Segments[archive.Producers])), 0
		for _, f := range m.Files {
			if p.liveBytes += float64(f.Size); lastSeen[f.Object].IsZero() {
				p.fileBytes += float64(f.Size)
			}
		}
		for object := range m.Objects() {
			lastSeen[object] = time.Now()
		}
		old := slices.DeleteFunc(slices.Collect(maps.Keys(lastSeen)), func(key string) bool { return time.Since(lastSeen[key]) < grace })
		for _, key := range old {
			delete(lastSeen, key)
		}
		if len(old) > 0 {
			go func() { _ = p.bucket.Delete(ctx, old) }()
		}
	}
}

// ask counts the new names that would need a lookup in the store.
func (p *peakDay) ask(names *archive.Names) {
	for range 5000 {
		for _, name := range []table.Name{
			{Kind: table.ByKey, Key: fmt.Sprint(rand.Uint64())},
			{Kind: table.ByProducer, Key: fmt.Sprint("depot-", rand.IntN(*peakProducers), "-k3x9"), Sequence: 1<<40 + rand.Uint64N(1<<40)},
		} {
			if p.asked++; names.MayHold(name) {
				p.doubtful++
			}
		}
	}
}

func peaks(values []int) (most []int) {
	for some := range slices.Chunk(values, len(values)/30+1) {
		most = append(most, slices.Max(some))
	}
	return most
}

// newDistant returns a table with the load's columns, and a second's writes of some shape to repeat.
func newDistant(b *testing.B, shape load.Shape) *distant {
	d := &distant{snap: table.Snapshot{ID: 1}}
	columns := struct{ Columns *table.Schema }{&d.snap.Root.Schema}
	shape.Tables, shape.Shard, shape.Shards, shape.Names = 1, 1, 1, "key"
	plan, err := load.NewPlan(shape, 1, time.Second)
	if err != nil || json.Unmarshal([]byte(load.Schema), &columns) != nil {
		b.Fatal(err)
	}
	d.snap.Root.Schema = table.NewRoot("t", d.snap.Root.Schema).Schema
	for i := range plan.Writes {
		f, _ := rows.FromNDJSON(d.snap.Root.Schema, plan.AppendBody(nil, int32(i)))
		file := table.File{Offset: int64(len(d.pack)), Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)}
		d.pack, d.writes = append(d.pack, f.Bytes...), append(d.writes, table.Write{Rows: f.Rows, File: file})
	}
	return d
}
