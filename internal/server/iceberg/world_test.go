package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	scans     = table.ID(7)
	bucket    = "s3://bucket/prefix"
	tablePath = "/iceberg/v1/namespaces/default/tables/scans"
)

// world is a cluster with one table, "scans". A data file's content is the list of the
// versions whose rows it holds, one row each.
type world struct {
	erased    uint64 // the version up to which removed rows are
	Catalog          // for what only writers call
	Compactor        // likewise
	store     store.Memory

	mu           sync.Mutex
	snap         table.Snapshot
	appends      []uint64
	history      []table.Record
	puts         atomic.Int64
	manifests    map[string][]table.DataFile
	replaced     map[string]table.Epoch
	settings     map[string][]byte
	copied       int    // records that Compact was given
	onCompaction func() // runs once, during the next Compact
	copyFailure  error  // of the next copy
	down         bool
}

func newWorld() *world {
	return &world{
		// The field ids are not the positions, as if columns had been dropped.
		snap: table.Snapshot{ID: scans, Epoch: 1, Head: table.Head{Time: 1e15}, Root: table.Root{Name: "scans", LastField: 6, Schema: table.Schema{
			{ID: 2, Name: "parcel", Type: table.Type{Primitive: table.String}, Required: true},
			{ID: 5, Name: "id", Type: table.Type{Primitive: table.UUID}},
		}}},
		manifests: map[string][]table.DataFile{}, replaced: map[string]table.Epoch{}, settings: map[string][]byte{},
	}
}

func (w *world) node() *Server {
	return New(Config{
		Catalog: w, Store: counted{&w.store, &w.puts}, Compactor: w, Archive: producedUpTo{w, 0}, Log: slog.New(slog.DiscardHandler),
		Bucket: Bucket{Location: bucket, Endpoint: "http://store:7900", Region: "us-east-1"},
		Replace: func(ctx context.Context, key string, body []byte, keeps func([]byte) bool) error {
			if old, err := w.store.Get(ctx, key, 0, -1); err == nil && keeps(old) {
				return nil
			}
			return counted{&w.store, &w.puts}.Put(ctx, key, body)
		},
	})
}

func (w *world) Manifest(_ context.Context, root table.Root) (*archive.Manifest, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &archive.Manifest{Files: w.manifests[root.Manifest], Removed: archive.Removed{Erased: w.erased}}, nil
}

func (w *world) History(_ context.Context, snap table.Snapshot, after uint64) iter.Seq2[table.Record, error] {
	w.mu.Lock()
	defer w.mu.Unlock()
	records := w.history[after:snap.Head.Version]
	return func(yield func(table.Record, error) bool) {
		for _, r := range records {
			if !yield(r, nil) {
				return
			}
		}
	}
}

type counted struct {
	store.Store
	puts *atomic.Int64
}

func (c counted) Put(ctx context.Context, key string, body []byte) error {
	c.puts.Add(1)
	return c.Store.Put(ctx, key, body)
}

func (w *world) Read(_ context.Context, name string, after uint64) (table.Snapshot, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	snap := w.snap
	snap.Tail = slices.DeleteFunc(slices.Clone(snap.Tail), func(r table.Record) bool { return r.Version <= after })
	switch {
	case w.down:
		return snap, table.ErrUnavailable
	case name != snap.Root.Name:
		return snap, table.ErrNotFound
	}
	return snap, nil
}

func (w *world) ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
	w.mu.Lock()
	name := w.snap.Root.Name
	w.mu.Unlock()
	snap, err := w.Read(ctx, name, after)
	if id != snap.ID {
		return snap, table.ErrNotFound
	}
	return snap, err
}

func (w *world) Names(ctx context.Context) ([]string, error) {
	snap, err := w.ReadID(ctx, w.snap.ID, noTail)
	return []string{snap.Root.Name}, err
}

func (w *world) Namespaces(context.Context) ([]string, error) {
	namespace, _ := table.SplitName(w.snap.Root.Name)
	return slices.Compact([]string{table.DefaultNamespace, namespace}), nil
}

func (w *world) Namespace(context.Context, string) (map[string]string, error) {
	return map[string]string{}, nil
}

func (w *world) Setting(_ context.Context, key string) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settings[key], nil
}

func (w *world) SwapSetting(_ context.Context, key string, old, value []byte) (bool, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	same := bytes.Equal(w.settings[key], old)
	if same {
		w.settings[key] = value
	}
	return same, nil
}

// Copy's file is in the store only once someone has waited for it.
func (w *world) Copy(ctx context.Context, _ table.ID, root table.Root, key func() string, tail []table.Record,
) (table.DataFile, func() error, error) {
	schema := root.Schema
	var versions []uint64
	for _, r := range tail {
		if r.Kind == table.Append {
			versions = append(versions, r.Version)
		}
	}
	return w.copy(ctx, schema, key, versions)
}

func (w *world) CopyAfter(ctx context.Context, _ table.ID, root table.Root, key func() string, compacted table.DataFile, after uint64,
) (table.DataFile, func() error, error) {
	schema := root.Schema
	body, _ := w.store.Get(ctx, compacted.Object, 0, -1)
	var versions []uint64
	_ = json.Unmarshal(body, &versions)
	return w.copy(ctx, schema, key, slices.DeleteFunc(versions, func(v uint64) bool { return v <= after }))
}

func (w *world) copy(ctx context.Context, schema table.Schema, key func() string, versions []uint64,
) (table.DataFile, func() error, error) {
	w.mu.Lock()
	w.puts.Add(1)
	f := w.putFile(key(), schema, versions)
	body, _ := w.store.Get(ctx, f.Object, 0, -1)
	_ = w.store.Delete(ctx, []string{f.Object})
	w.copied += len(versions)
	hook, failure := w.onCompaction, w.copyFailure
	w.onCompaction, w.copyFailure = nil, nil
	w.mu.Unlock()
	if hook != nil {
		hook()
	}
	if err := cmp.Or(ctx.Err(), failure); err != nil {
		return f, nil, err
	}
	return f, func() error { return w.store.Put(ctx, f.Object, body) }, nil
}

func (w *world) putFile(key string, schema table.Schema, versions []uint64) table.DataFile {
	body, _ := json.Marshal(versions)
	_ = w.store.Put(context.Background(), key, body)
	var stats []table.ColumnStats
	for _, c := range schema {
		stats = append(stats, table.ColumnStats{Field: c.ID, Lower: []byte("a"), Upper: []byte("z")})
	}
	return table.DataFile{
		Object: key, Size: int64(len(body)), Rows: int64(len(versions)), First: versions[0], Last: versions[len(versions)-1],
		Columns: stats,
	}
}

func (w *world) land(kind table.Kind, write table.Write) uint64 {
	r := table.Record{Kind: kind, Time: w.snap.Head.Time + 1000, Writes: []table.Write{write}}
	r.Follow(w.snap.Head)
	w.snap.Head, w.snap.Tail = r.Head(), append(w.snap.Tail, r)
	w.history = append(w.history, r)
	return r.Version
}

func (w *world) write() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	version := w.land(table.Append, table.Write{Rows: 1, File: table.File{Length: 100}})
	w.appends = append(w.appends, version)
	return version
}

func (w *world) addColumn() {
	w.mu.Lock()
	defer w.mu.Unlock()
	name := fmt.Sprint("added", w.land(table.AddColumn, table.Write{}))
	w.snap.Root, _ = w.snap.Root.Apply(table.Change{Kind: table.AddColumn, Column: table.Column{Name: name, Type: table.Type{Primitive: table.Long}}})
}

// checkpoint compacts the tail and all but the first keep data files into one.
func (w *world) checkpoint(keep int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	root := &w.snap.Root
	files := w.manifests[root.Manifest]
	keep = min(keep, len(files))
	for _, f := range files[keep:] {
		w.replaced[f.Object] = w.snap.Epoch
	}
	files = slices.Clone(files[:keep])
	rest := slices.DeleteFunc(slices.Clone(w.appends), func(v uint64) bool { return keep > 0 && v <= files[keep-1].Last })
	if len(rest) > 0 {
		files = append(files, w.putFile(table.NewObjectKey(scans, "data", w.snap.Epoch, "parquet"), root.Schema, rest))
	}
	root.Through, root.Manifest, w.snap.Tail = w.snap.Head.Version, fmt.Sprint(w.snap.Head.Version), nil
	w.manifests[root.Manifest] = files
	w.land(table.Checkpoint, table.Write{})
}

// pass lets epochs go by, and deletes all that may be deleted as early as it may be.
func (w *world) pass(t *testing.T, epochs table.Epoch) {
	t.Helper()
	w.snap.Epoch += epochs
	for key, e := range w.replaced {
		if w.snap.Epoch >= e+grace {
			_ = w.store.Delete(t.Context(), []string{key})
		}
	}
	// Maintenance finds no reference to what was published, and so counts its grace from its epoch at the earliest.
	for _, key := range w.published(t) {
		if e, ok := table.EpochOf(key); ok && w.snap.Epoch >= e+grace {
			_ = w.store.Delete(t.Context(), []string{key})
		}
	}
}

func (w *world) published(t *testing.T) (keys []string) {
	for object := range w.store.List(t.Context(), "", "") {
		if !strings.Contains(object.Key, "/data/") {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

func request(ctx context.Context, s *Server, method, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	s.ServeHTTP(response, httptest.NewRequestWithContext(ctx, method, path, nil))
	return response
}

func load(t *testing.T, s *Server) (result loadResult) {
	t.Helper()
	response := request(t.Context(), s, http.MethodGet, tablePath)
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || response.Code != http.StatusOK {
		t.Errorf("load: %d %s: %v", response.Code, response.Body, err)
	}
	return result
}

func (w *world) fetch(t *testing.T, url string) []byte {
	t.Helper()
	body, err := w.store.Get(t.Context(), strings.TrimPrefix(url, bucket+"/"), 0, -1)
	if err != nil {
		t.Fatalf("in epoch %d: %v", w.snap.Epoch, err)
	}
	return body
}

// entries reads a snapshot's manifests as an engine would.
func (w *world) entries(t *testing.T, s snapshotMetadata) (all []spec.ManifestEntry) {
	t.Helper()
	manifests, err := spec.ReadManifestList(bytes.NewReader(w.fetch(t, s.ManifestList)))
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range manifests {
		entries, err := spec.ReadManifest(m, bytes.NewReader(w.fetch(t, m.FilePath())), false)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, entries...)
	}
	return all
}

// chain returns the snapshots that are not gaps.
func (r loadResult) chain() []snapshotMetadata {
	return slices.DeleteFunc(slices.Clone(r.Metadata.Snapshots), func(s snapshotMetadata) bool { return s.Summary["turntable.gap"] != "" })
}

// pastGuards returns the oldest of the guards that lead up to s, which streams pass over, or else s.
func (r loadResult) pastGuards(s snapshotMetadata) snapshotMetadata {
	for _, v := range slices.Backward(r.Metadata.Snapshots) {
		if s.Parent != nil && v.ID == *s.Parent && v.Summary["turntable.gap"] != "" && v.Summary["operation"] == "replace" {
			s = v
		}
	}
	return s
}

// rows returns all rows of a snapshot, and those that an incremental reader takes from it.
func (w *world) rows(t *testing.T, s snapshotMetadata) (all, added []uint64) {
	t.Helper()
	var files int
	for _, e := range w.entries(t, s) {
		var versions []uint64
		_ = json.Unmarshal(w.fetch(t, e.DataFile().FilePath()), &versions)
		if all = append(all, versions...); e.Status() == spec.EntryStatusADDED && e.SnapshotID() == s.ID {
			added, files = append(added, versions...), files+1
		}
	}
	uncounted := s.Summary["operation"] != "append" && s.Summary["added-data-files"] == "0" && s.Summary["total-data-files"] == fmt.Sprint(files)
	if s.Summary["added-data-files"] != fmt.Sprint(files) && !uncounted {
		t.Fatalf("snapshot %d adds %d files, but says %v", s.ID, files, s.Summary)
	}
	if s.Summary["operation"] != "append" {
		added = nil
	}
	return all, added
}

// check fails unless every snapshot that a load listed holds exactly the rows of its version,
// is the child of the one before, and brings a stream that began at the first to those same rows.
func (w *world) check(t *testing.T, loaded loadResult) {
	t.Helper()
	var stored tableMetadata
	_ = json.Unmarshal(w.fetch(t, loaded.Location), &stored)
	got, _ := json.Marshal(stored)
	if want, _ := json.Marshal(loaded.Metadata); !bytes.Equal(got, want) {
		t.Fatalf("%s differs from the load's answer", loaded.Location)
	}
	var streamed []uint64
	chain := loaded.chain()
	for i, s := range chain {
		rows, added := w.rows(t, s)
		end, _ := slices.BinarySearch(w.appends, s.SequenceNumber+1)
		if !slices.Equal(rows, w.appends[:end]) || s.Summary["total-records"] != fmt.Sprint(end) {
			t.Fatalf("snapshot %d (%v) has the rows of %v, want %v", s.ID, s.Summary, rows, w.appends[:end])
		}
		if streamed = append(streamed, added...); !slices.Equal(streamed, rows) {
			t.Fatalf("up to snapshot %d (%v) a stream gets %v, want %v", s.ID, s.Summary, streamed, rows)
		}
		if i == 0 {
			s = loaded.pastGuards(s)
		}
		if (i == 0) != (s.Parent == nil) || i > 0 && *s.Parent != chain[i-1].ID {
			t.Fatalf("snapshot %d does not follow from the one before", s.ID)
		}
	}
}

// version returns that of the current snapshot.
func (r loadResult) version() uint64 {
	for _, s := range r.Metadata.Snapshots {
		if s.ID == *r.Metadata.CurrentSnapshotID {
			return s.SequenceNumber
		}
	}
	return 0
}
