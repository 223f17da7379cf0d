package maintain

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/peercache"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

var paceFor = flag.Duration("pace-for", 30*time.Second, "how long BenchmarkPace and BenchmarkPeakDay run")

// distant is one table whose catalog is 5 ms away, and whose store is 25 ms away at the
// median and 125 ms at p99.
type distant struct {
	store.Memory
	pack       []byte // what every pack holds
	writes     []table.Write
	puts, gets atomic.Int64

	mu   sync.Mutex
	snap table.Snapshot
}

func travel() { time.Sleep(time.Duration(25e6 * math.Exp(rand.NormFloat64()*math.Log(5)/2.326))) }

func (d *distant) Put(ctx context.Context, key string, body []byte) error {
	for range 1 + len(body)/(5<<20) {
		d.puts.Add(1)
		travel()
	}
	return d.Memory.Put(ctx, key, body)
}

func (d *distant) Upload(ctx context.Context, key string, body io.Reader) error {
	b, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return d.Put(ctx, key, b)
}

func (d *distant) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	d.gets.Add(1)
	travel()
	if key[0] == 'p' {
		return d.pack[offset:][:length], nil
	}
	return d.Memory.Get(ctx, key, offset, length)
}

func (d *distant) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	time.Sleep(5 * time.Millisecond)
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.snap, nil
}

func (d *distant) Change(_ context.Context, _ table.ID, c table.Change, _ table.Epoch) (uint64, error) {
	time.Sleep(15 * time.Millisecond)
	return 0, d.commit(table.Record{Kind: c.Kind, Change: c})
}

func (d *distant) commit(r table.Record) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r.Follow(d.snap.Head)
	d.snap.Root, err = d.snap.Root.Apply(r.Change)
	d.snap.Head, d.snap.Tail = r.Head(), append(d.snap.Tail, r)
	d.snap.Tail = d.snap.Tail[d.snap.Root.Through+1-d.snap.Tail[0].Version:]
	return err
}

func (d *distant) tail() (writes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.snap.Tail {
		writes += len(r.Writes)
	}
	return writes
}

func (*distant) LastID(context.Context) (table.ID, table.Epoch, error)       { return 0, 1, nil }
func (*distant) Heads(context.Context, []table.ID) ([]table.Snapshot, error) { return nil, nil }
func (*distant) Trim(context.Context, table.ID, uint64) error                { return nil }
func (*distant) Epoch() table.Epoch                                          { return 1 }
func (*distant) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Format: table.NewestFormat(), Members: []member.Member{{Incarnation: 1, Memory: tuning.Memory()}}}, 1, true
}

// BenchmarkPace shows how long one table's tail gets while its owner works on it,
// with the rows in the peer cache or fetched from their packs, and what that costs.
func BenchmarkPace(b *testing.B) {
	b.Run("300/cached", func(b *testing.B) { pace(b, 300, 1, true) })
	b.Run("10000/cached", func(b *testing.B) { pace(b, 10000, 40, true) })
	b.Run("60000/cached", func(b *testing.B) { pace(b, 60000, 240, true) })
	b.Run("10000/fetched-4-to-a-pack", func(b *testing.B) { pace(b, 10000, 4, false) })
	b.Run("10000/fetched-1-to-a-pack", func(b *testing.B) { pace(b, 10000, 1, false) })
}

func pace(b *testing.B, rate, perPack int, cached bool) {
	d := newDistant(b, load.Shape{Rate: 4000})
	writes := d.writes
	var m *Maintainer
	cache := peercache.New(peercache.Config{Standing: d.Standing, OnWrites: func(id table.ID, n int, size int64) { m.Notice(id, n, size) }})
	a, scanner := archive.New(d), scan.New(scan.Config{Store: d, Peers: cache})
	m = New(Config{Node: d, Catalog: d, Store: d, Archive: a, Compactor: scanner, OnArchived: cache.Release})
	ctx, stop := context.WithCancel(b.Context())
	time.AfterFunc(*paceFor, stop)
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })

	var tails []int
	var held int64
	written, cpu := 0, cpuTime()
	for began := time.Now(); sleep(ctx, 10*time.Millisecond); tails = append(tails, d.tail()) {
		r := table.Record{Kind: table.Append}
		for ; written < int(time.Since(began).Seconds()*float64(rate)); written++ {
			w := writes[written%len(writes)]
			w.Name, w.File.Object = table.Name{Kind: table.ByKey, Key: fmt.Sprint(written)}, fmt.Sprint("packs/", written/perPack)
			w.Attempt = table.Attempt{Origin: 1, Serial: uint64(written)}
			if r.Writes = append(r.Writes, w); cached {
				cache.Share([]table.Copy{{Table: 1, Attempt: w.Attempt, Rows: d.pack[w.File.Offset:][:w.File.Length]}})
			} else {
				m.Notice(1, 1, w.File.Length)
			}
		}
		held = max(held, cache.Bytes())
		_ = d.commit(r)
	}
	running.Wait()
	b.Log("the longest tail in each thirtieth of the run:", peaks(tails))
	slices.Sort(tails)
	manifest, _ := a.Manifest(b.Context(), d.snap.Root)
	for unit, v := range map[string]float64{
		"ns/op": 0, "tail-p50": float64(tails[len(tails)/2]), "tail-max": float64(slices.Max(tails)), "files": float64(len(manifest.Files)),
		"cache-MiB": float64(held >> 20), "write-bytes": float64(len(d.pack) / len(writes)),
		"PUTs/write": float64(d.puts.Load()) / float64(written), "GETs/write": float64(d.gets.Load()) / float64(written),
		"CPU-µs/write": float64((cpuTime() - cpu).Microseconds()) / float64(written),
	} {
		b.ReportMetric(v, unit)
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func (*distant) Forget(context.Context, table.ID) error { return nil }

func (*distant) Releases(context.Context, table.ID) ([]catalog.Release, error) { return nil, nil }

func (*distant) HasAllReleases(context.Context) (bool, error) { return true, nil }
