package scan_test

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// tester is what *testing.T and *rapid.T have in common.
type tester interface {
	Helper()
	Fatal(...any)
	Context() context.Context
}

func must(t tester, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// world is one table: its catalog, its manifest, and a store that counts and can do harm.
type world struct {
	store.Store
	*scan.Scanner
	gets, bytesGot atomic.Int64
	// harm, if set, may change what a Get returns.
	harm atomic.Pointer[func(key string, body []byte)]

	mu       sync.Mutex
	snap     table.Snapshot
	manifest *archive.Manifest
	objects  int
	options  []rows.Option // for its writes

	gravesErr error // what a read of the archived graves meets
}

const scansID table.ID = 7

func newWorld(schema table.Schema, c scan.Config) *world {
	w := &world{Store: c.Store, manifest: new(archive.Manifest)}
	if w.Store == nil {
		w.Store = new(store.Memory)
	}
	w.snap = table.Snapshot{ID: scansID, Root: table.NewRoot("scans", schema)}
	c.Catalog, c.Store, c.Archive = w, w, w
	w.Scanner = scan.New(c)
	return w
}

func (w *world) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	w.gets.Add(1)
	w.bytesGot.Add(length)
	body, err := w.Store.Get(ctx, key, offset, length)
	if harm := w.harm.Load(); harm != nil && err == nil {
		(*harm)(key, body)
	}
	return body, err
}

func (w *world) Read(_ context.Context, _ string, after uint64) (table.Snapshot, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	snap := w.snap
	snap.Tail = slices.Clip(snap.Tail[sort.Search(len(snap.Tail), func(i int) bool { return snap.Tail[i].Version > after }):])
	return snap, nil
}

func (w *world) RemovedAt(context.Context, *archive.Manifest, uint64) (table.RowSets, error) {
	return nil, nil
}

func (w *world) Manifest(_ context.Context, root table.Root) (*archive.Manifest, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if root.Manifest != w.snap.Root.Manifest {
		return nil, store.ErrNotFound
	}
	return w.manifest, nil
}

func (w *world) newKey() string {
	w.objects++
	return fmt.Sprint("object-", w.objects)
}

func (w *world) land(t tester, r table.Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r.Follow(w.snap.Head)
	root, err := w.snap.Root.Apply(r.Change)
	must(t, err)
	w.snap.Root, w.snap.Head, w.snap.Tail = root, r.Head(), append(w.snap.Tail, r)
}

// write lands one version, with a write for each body, all in one pack.
func (w *world) write(t tester, bodies ...string) {
	t.Helper()
	r, key := table.Record{Kind: table.Append}, w.newKey()
	var pack []byte
	for _, body := range bodies {
		f, err := rows.FromNDJSON(w.snap.Root.Schema, []byte(body), w.options...)
		must(t, err)
		r.Writes = append(r.Writes, table.Write{Rows: f.Rows, Rejects: f.Rejects, Attempt: table.Attempt{Origin: table.Incarnation(w.objects), Serial: uint64(len(r.Writes))}, File: table.File{
			Object: key, Offset: int64(len(pack)), Length: int64(len(f.Bytes)), Checksum: table.Checksum(f.Bytes),
		}})
		pack = append(pack, f.Bytes...)
	}
	must(t, w.Put(t.Context(), key, pack))
	w.land(t, r)
}

func (w *world) addColumn(t tester, c table.Column) {
	w.land(t, table.Record{
		Kind: table.AddColumn, Writes: make([]table.Write, 1), Change: table.Change{Kind: table.AddColumn, Column: c},
	})
}

// checkpoint compacts the newest files and the oldest records into one file, and deletes
// what that replaces at once, with no grace for readers.
func (w *world) checkpoint(t tester, files, records int) {
	t.Helper()
	next := w.manifest.Clone()
	kept := len(next.Files) - files
	inputs, tail := w.manifest.Files[kept:], w.snap.Tail[:records]
	var replaced []string
	for _, f := range inputs {
		replaced = append(replaced, f.Object)
	}
	for _, r := range tail {
		if next.Through = r.Version; r.Kind == table.AddColumn {
			next.Added = append(next.Added, r.Version)
		} else if r.Kind == table.Append {
			replaced = append(replaced, r.Writes[0].File.Object)
		}
	}
	if len(replaced) > 0 {
		f, err := w.Compact(t.Context(), scansID, w.snap.Root, w.newKey, inputs, tail)
		must(t, err)
		var before int64
		for _, earlier := range next.Files[:kept] {
			before += earlier.Rows
		}
		if last := len(f.Columns) - 1; f.FirstRow != table.RowID(before) || f.Columns[last].Field != w.snap.Root.Schema.Stored().Leaves()[last].ID {
			t.Fatal("the file after ", before, " rows is described as ", f)
		}
		next.Files = append(next.Files[:kept], f)
	}
	w.mu.Lock()
	w.manifest, w.snap.Tail = next, w.snap.Tail[records:]
	w.snap.Root.Manifest, w.snap.Root.Through = w.newKey(), next.Through
	w.mu.Unlock()
	must(t, w.Delete(t.Context(), replaced))
}

// drain returns a result as NDJSON, and calls between after each batch.
func drain(ctx context.Context, r *scan.Result, between func()) (string, error) {
	var out []byte
	for b, err := range r.Batches(ctx) {
		if err != nil {
			return string(out), err
		}
		out = b.AppendNDJSON(out)
		between()
	}
	return string(out), nil
}

func (w *world) query(t tester, q scan.Query) (string, error) {
	r, err := w.Open(t.Context(), "scans", q)
	if err != nil {
		return "", err
	}
	return drain(t.Context(), r, func() {})
}

func column(name, spelled string, required bool) table.Column {
	typ, err := table.ParseType(spelled)
	if err != nil {
		panic(err)
	}
	return table.Column{Name: name, Type: typ, Required: required}
}

// History has only the tail.
func (w *world) History(_ context.Context, snap table.Snapshot, after uint64) iter.Seq2[table.Record, error] {
	if after < snap.Root.Through {
		panic("this world keeps no history")
	}
	return func(yield func(table.Record, error) bool) {
		for _, r := range snap.Tail {
			if r.Version > after && !yield(r, nil) {
				return
			}
		}
	}
}
