// Package aged_test builds tables of thousands of final files, with the real maintenance, reads and
// Iceberg endpoint over a catalog in memory. The tests count requests, and the benchmarks take time.
package aged_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/iceberg"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	scans  table.ID = 1
	name            = "scans"
	bucket          = "s3://bucket"
	// A file has ten minutes of rows, as it does in the hottest table.
	fileTime = 10 * time.Minute
)

var began = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// world is one table, its catalog and its store.
type world struct {
	iceberg.Catalog // for what only engines that write call

	objects      store.Store
	limits       maintain.Limits
	catalogDelay time.Duration
	files        int // how many have been written

	mu       sync.Mutex
	snap     table.Snapshot
	settings map[string][]byte
}

// newWorld returns a table in which every data file is final.
func newWorld(t testing.TB) *world {
	var create struct{ Columns table.Schema }
	must(t, json.Unmarshal([]byte(load.Schema), &create))
	w := &world{objects: new(store.Memory), limits: maintain.DefaultLimits, settings: map[string][]byte{}}
	w.snap = table.Snapshot{ID: scans, Epoch: 1, Root: table.NewRoot(name, create.Columns)}
	w.limits.FileBytes, w.limits.PartWrites, w.limits.LongPartWrites, w.limits.Parts, w.limits.TailWrites = 1, 1, 1, 256, 1
	return w
}

func scramble(x uint64) uint64 {
	x = (x ^ x>>32) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0x9e3779b97f4a7c15
	return x ^ x>>32
}

// parcel returns ids that a file's bounds say nothing about.
func parcel(file, row int) string {
	return fmt.Sprintf("HG%016X", scramble(uint64(file)<<32|uint64(row)))
}

// write lands a version with the rows from … to-1 of a file.
func (w *world) write(t testing.TB, file, from, to int) {
	var body []byte
	for row := from; row < to; row++ {
		x := scramble(uint64(row)<<32 | uint64(file) | 1<<63)
		at := began.Add(time.Duration(file)*fileTime + time.Duration(x%uint64(fileTime))).Truncate(time.Millisecond)
		body = fmt.Appendf(body, `{"parcel":%q,"scanned_at":%q,"depot":%d,"event":"sorted","postcode":"N%d","weight_kg":%d.5,"order_id":%d}`+"\n",
			parcel(file, row), at.Format(time.RFC3339Nano), x>>8%300, x>>16%100000, x>>40%30, scramble(x)>>24)
	}
	snap, _ := w.ReadID(t.Context(), scans, 0)
	f, err := rows.FromNDJSON(snap.Root.Schema, body)
	must(t, err)
	key := fmt.Sprint(table.PackPrefixOf(1), file, "-", from)
	must(t, w.objects.Put(t.Context(), key, f.Bytes))
	_, err = w.land(table.Record{Kind: table.Append, Writes: []table.Write{{
		Name: table.Name{Kind: table.ByKey, Key: key}, Rows: f.Rows,
		File: table.File{Object: key, Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes)},
	}}})
	must(t, err)
}

// add lands writes that each become a file of so many rows.
func (w *world) add(t testing.TB, files, rows int) {
	for range files {
		w.write(t, w.files, 0, rows)
		w.files++
	}
}

func (w *world) land(r table.Record) (uint64, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	root, err := w.snap.Root.Apply(r.Change)
	if err != nil {
		return 0, err
	}
	r.Epoch, r.Time = w.snap.Epoch, time.Now().UnixMicro()
	r.Follow(w.snap.Head)
	tail := append(w.snap.Tail, r)
	w.snap.Root, w.snap.Head, w.snap.Tail = root, r.Head(), tail[root.Through+1-tail[0].Version:]
	return r.Version, nil
}

func (w *world) Change(_ context.Context, _ table.ID, c table.Change, _ table.Epoch) (uint64, error) {
	return w.land(table.Record{Kind: c.Kind, Change: c, Writes: []table.Write{{Name: table.Name{Kind: table.ByNode, Key: c.Manifest}}}})
}

func (w *world) ReadID(_ context.Context, _ table.ID, after uint64) (table.Snapshot, error) {
	time.Sleep(w.catalogDelay)
	w.mu.Lock()
	defer w.mu.Unlock()
	snap := w.snap
	snap.Tail = slices.DeleteFunc(slices.Clone(snap.Tail), func(r table.Record) bool { return r.Version <= after })
	return snap, nil
}

func (w *world) Read(ctx context.Context, _ string, after uint64) (table.Snapshot, error) {
	return w.ReadID(ctx, scans, after)
}

func (w *world) Setting(_ context.Context, key string) ([]byte, error) {
	time.Sleep(w.catalogDelay)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settings[key], nil
}

func (w *world) SwapSetting(_ context.Context, key string, old, value []byte) (bool, error) {
	time.Sleep(3 * w.catalogDelay)
	w.mu.Lock()
	defer w.mu.Unlock()
	same := bytes.Equal(w.settings[key], old)
	if same {
		w.settings[key] = value
	}
	return same, nil
}

func (*world) Names(context.Context) ([]string, error) { return []string{name}, nil }
func (*world) Namespaces(context.Context) ([]string, error) {
	return []string{table.DefaultNamespace}, nil
}
func (*world) LastID(context.Context) (table.ID, table.Epoch, error)       { return 0, 1, nil }
func (*world) Heads(context.Context, []table.ID) ([]table.Snapshot, error) { return nil, nil }
func (*world) Trim(context.Context, table.ID, uint64) error                { return nil }
func (*world) Forget(context.Context, table.ID) error                      { return nil }

func (*world) Releases(context.Context, table.ID) ([]catalog.Release, error) { return nil, nil }
func (*world) Epoch() table.Epoch                                            { return 1 }
func (*world) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Members: []member.Member{{Incarnation: 1}}}, 1, true
}

func (w *world) manifest(t testing.TB) *archive.Manifest {
	snap, _ := w.ReadID(t.Context(), scans, 0)
	m, err := archive.New(w.objects).Manifest(t.Context(), snap.Root)
	must(t, err)
	return m
}

// traffic is requests to the store, by the folder of their objects.
type traffic struct {
	gets, puts map[string]int
	got, put   int64
	opened     map[string]bool // data files
}

// node starts with empty caches, and counts its requests.
type node struct {
	store.Store
	scanner    *scan.Scanner
	maintainer *maintain.Maintainer
	iceberg    *iceberg.Server

	mu      sync.Mutex
	traffic traffic
}

func neverExpire(context.Context, string, time.Time) (bool, error) { return false, nil }

func (w *world) node() *node {
	n := &node{Store: w.objects}
	n.take()
	a, log := archive.New(n), slog.New(slog.DiscardHandler)
	n.scanner = scan.New(scan.Config{Catalog: w, Store: n, Archive: a, CacheBytes: 16 << 20})
	n.maintainer = maintain.New(maintain.Config{
		Node: w, Catalog: w, Store: n, Archive: a, Compactor: n.scanner, Indexer: n.scanner, Rows: n.scanner, Expire: neverExpire, Limits: w.limits, Log: log,
	})
	n.scanner.OnLost = n.maintainer.Lost
	n.iceberg = iceberg.New(iceberg.Config{
		Catalog: w, Store: n, Archive: a, Compactor: n.scanner, Removals: n.scanner, Log: log, Bucket: iceberg.Bucket{Location: bucket},
	})
	return n
}

// take returns the traffic since the last call.
func (n *node) take() traffic {
	n.mu.Lock()
	defer n.mu.Unlock()
	taken := n.traffic
	n.traffic = traffic{gets: map[string]int{}, puts: map[string]int{}, opened: map[string]bool{}}
	return taken
}

func folderOf(key string) string {
	if strings.HasPrefix(key, table.PackPrefix) {
		return "packs"
	}
	return path.Base(path.Dir(key))
}

func (n *node) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := n.Store.Get(ctx, key, offset, length)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.traffic.gets[folderOf(key)]++
	if n.traffic.got += int64(len(body)); folderOf(key) == "data" {
		n.traffic.opened[key] = true
	}
	return body, err
}

func (n *node) Put(ctx context.Context, key string, body []byte) error {
	n.mu.Lock()
	n.traffic.puts[folderOf(key)]++
	n.traffic.put += int64(len(body))
	n.mu.Unlock()
	return n.Store.Put(ctx, key, body)
}

func (n *node) Upload(ctx context.Context, key string, body io.Reader) error {
	all, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return n.Put(ctx, key, all)
}

// maintain runs maintenance until it has nothing left to do. It needs the virtual time of package synctest.
func (n *node) maintain(t testing.TB, w *world) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { n.maintainer.Run(ctx) })
	n.maintainer.Notice(scans, 1, 1)
	for last := uint64(0); ; {
		time.Sleep(time.Minute)
		snap, _ := w.ReadID(ctx, scans, 0)
		if snap.Head.Version == last {
			break
		}
		last = snap.Head.Version
	}
	stop()
	running.Wait()
}

func (n *node) query(t testing.TB, where ...string) string {
	t.Helper()
	return n.read(t, scan.Query{Where: where, Limit: -1})
}

func (n *node) read(t testing.TB, q scan.Query) string {
	t.Helper()
	r, err := n.scanner.Open(t.Context(), name, q)
	must(t, err)
	var out []byte
	for b, err := range r.Batches(t.Context()) {
		must(t, err)
		out = b.AppendNDJSON(out)
	}
	return string(out)
}

func (n *node) find(t testing.TB, file, row int) {
	t.Helper()
	if id, got := parcel(file, row), n.query(t, "parcel.eq."+parcel(file, row)); strings.Count(got, "\n") != 1 || !strings.Contains(got, id) {
		t.Fatalf("looking for row %d of file %d gave %q", row, file, got)
	}
}

// load returns the key of the current snapshot's manifest list.
func (n *node) load(t testing.TB) string {
	t.Helper()
	answer := httptest.NewRecorder()
	n.iceberg.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/iceberg/v1/namespaces/default/tables/"+name, nil))
	var loaded struct {
		Metadata struct {
			Snapshots []struct {
				List string `json:"manifest-list"`
			}
		}
	}
	if answer.Code != http.StatusOK || json.Unmarshal(answer.Body.Bytes(), &loaded) != nil {
		t.Fatal(answer.Code, answer.Body)
	}
	return strings.TrimPrefix(loaded.Metadata.Snapshots[len(loaded.Metadata.Snapshots)-1].List, bucket+"/")
}

// Untrimmed is asked only of a table whose root is unreadable, and this world has none.
func (w *world) Untrimmed(context.Context, table.ID) ([]table.Record, error) {
	return nil, errors.ErrUnsupported
}

func (*world) HasAllReleases(context.Context) (bool, error) { return true, nil }
