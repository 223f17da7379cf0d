package archive

import (
	"errors"
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAnotherTablesManifestIsDamage(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var keys []string
	for id := range table.ID(2) {
		m := &Manifest{Files: []table.DataFile{{Object: table.NewObjectKey(id+1, table.DataFolder, 1, "parquet")}}}
		keys = append(keys, must(f.Save(ctx, m, func() string { return table.NewObjectKey(id+1, "manifests", 1, "manifest") })))
	}
	_ = f.spy.Put(ctx, keys[0], must(f.spy.Get(ctx, keys[1], 0, -1)))
	f.restart()
	if _, err := f.Manifest(ctx, table.Root{Manifest: keys[0]}); !errors.Is(err, ErrDamaged) {
		t.Errorf("under another table's key: %v", err)
	}
	if _, err := f.Manifest(ctx, table.Root{Manifest: keys[1]}); err != nil {
		t.Errorf("under its own: %v", err)
	}
}

// Two checkpoints that race have the same table, the same version and often the same size.
func TestTheManifestOfARivalCheckpointIsDamage(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var keys [2]string
	for i := range keys {
		m := &Manifest{Through: 1, Files: []table.DataFile{{Object: table.NewObjectKey(1, table.DataFolder, 1, "parquet")}}}
		keys[i] = must(f.Save(ctx, m, func() string { return table.NewObjectKey(1, "manifests", 1, "manifest") }))
	}
	rival := must(f.spy.Get(ctx, keys[1], 0, -1))
	ofEarlierRelease := manifestKey(table.NewObjectKey(1, "manifests", 1, "manifest"), 0, len(rival))
	_ = f.spy.Put(ctx, keys[0], rival)
	_ = f.spy.Put(ctx, ofEarlierRelease, rival)
	f.restart()
	if _, err := f.Manifest(ctx, table.Root{Manifest: keys[0]}); !errors.Is(err, ErrDamaged) {
		t.Errorf("under the winner's key: %v", err)
	}
	for _, key := range []string{keys[1], ofEarlierRelease} {
		if _, err := f.Manifest(ctx, table.Root{Manifest: key}); err != nil {
			t.Errorf("under %s: %v", key, err)
		}
	}
}

// misplace archives the same number of names in two tables, and puts the other's object in the place of own's.
func misplace(t *testing.T, n int, compacted bool, name func(id, i int) table.Name) (own *fixture, snap table.Snapshot) {
	own, other, ctx := newFixture(t), newFixture(t), t.Context()
	for id, f := range []*fixture{own, other} {
		var names []table.Name
		for i := range n {
			names = append(names, name(id, i))
		}
		f.add(names)
		if s := seriesOf(names[0]); compacted {
			f.compact(s, 0, 1, false) // into an object of its own
		}
	}
	snap, s := own.save(), seriesOf(name(0, 0))
	_ = own.spy.Put(ctx, own.m.Segments[s][0].Object, must(other.spy.Get(ctx, other.m.Segments[s][0].Object, 0, -1)))
	own.restart()
	return own, snap
}

func keyOfTable(id, i int) table.Name { return key(2*i + id + 1) }

func TestAnotherTablesHistoryIsDamage(t *testing.T) {
	own, snap := misplace(t, 1, false, keyOfTable)
	if all, err := own.history(snap, 0); !errors.Is(err, ErrDamaged) {
		t.Errorf("it is read as %+v, %v", all, err)
	}
	if _, err := own.Compact(t.Context(), own.m, History, 0, 1, false, newKey); !errors.Is(err, ErrDamaged) {
		t.Errorf("a compaction ends with %v", err)
	}
}

func TestAnotherTablesSmallRunIsDamage(t *testing.T) {
	producer := func(id, i int) table.Name {
		return table.Name{Kind: table.ByProducer, Key: fmt.Sprint("p", id), Sequence: uint64(i + 1)}
	}
	for _, name := range []func(int, int) table.Name{keyOfTable, producer} {
		own, snap := misplace(t, 10, true, name)
		if _, found, err := must(own.Names(t.Context(), snap.Root)).Lookup(t.Context(), name(0, 0)); err == nil {
			t.Errorf("the lookup of %v says %v", name(0, 0), found)
		}
	}
}

// The manifest has neither the index nor the filter of a large run.
func TestAnotherTablesLargeRunIsDamage(t *testing.T) {
	steady := func(id, i int) table.Name { // Its spans are asked, and not its filter.
		return table.Name{Kind: table.ByProducer, Key: fmt.Sprint("p", id), Sequence: uint64(i + 1)}
	}
	for _, name := range []func(int, int) table.Name{keyOfTable, steady} {
		for _, compacted := range []bool{true, false} {
			own, snap := misplace(t, 5000, compacted, name)
			if _, found, err := must(own.Names(t.Context(), snap.Root)).Lookup(t.Context(), name(0, 0)); !IsDamage(err) {
				t.Errorf("compacted %v: the lookup of %v says %v, %v", compacted, name(0, 0), found, err)
			}
			s := seriesOf(name(0, 0))
			if _, err := own.Compact(t.Context(), own.m, s, 0, 1, false, newKey); !IsDamage(err) {
				t.Errorf("compacted %v: a compaction of the %v ends with %v", compacted, s, err)
			}
		}
	}
}

// An earlier release has left no checksum of a large run.
func TestNoOtherRunPassesForTheCopyOfAnEarlierReleases(t *testing.T) {
	misplaced, _ := misplace(t, 5000, true, keyOfTable)
	own, ctx := newFixture(t), t.Context()
	var names []table.Name
	for i := range 5000 {
		names = append(names, keyOfTable(0, i))
	}
	own.add(names)
	own.compact(Keys, 0, 1, true)
	p, plain := &own.m.Segments[Keys][0], newKey()
	_ = own.spy.Put(ctx, plain, must(own.spy.Get(ctx, p.Object, 0, -1)))
	if p.Object = plain; !p.Unsigned() {
		t.Fatal("the run is taken for signed")
	}
	if *p = must(own.Sign(ctx, own.m, Keys, 0, newKey)); p.Unsigned() || !p.Final {
		t.Fatalf("its copy is %+v", p)
	}
	root := own.save().Root
	if _, found, err := must(own.Names(ctx, root)).Lookup(ctx, names[0]); err != nil || !found {
		t.Errorf("in the copy, a lookup says %v, %v", found, err)
	}
	_ = own.spy.Put(ctx, p.Object, must(misplaced.spy.Get(ctx, misplaced.m.Segments[Keys][0].Object, 0, -1)))
	own.restart()
	if _, found, err := must(own.Names(ctx, root)).Lookup(ctx, names[0]); !IsDamage(err) {
		t.Errorf("in another run, a lookup says %v, %v", found, err)
	}
}

func TestAnotherTablesLongHistoryIsDamage(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var segments [2]Segment
	for id := range segments {
		var out []byte
		w, p := historyWriter{out: &out}, &segments[id]
		for v := range uint64(1000) { // A block for each makes the index too large for the manifest.
			encodeRecord(&w.raw, &table.Record{Version: v + 1, Kind: table.Append, Time: int64(id + 1)})
			w.added(1)
			w.flush()
		}
		p.First, p.Last = 1, 1000
		w.finish(p)
		if err := f.upload(ctx, p, History, out, newKey); err != nil || p.Index != nil {
			t.Fatalf("%v, with an index of %d bytes", err, len(p.Index))
		}
	}
	_ = f.spy.Put(ctx, segments[0].Object, must(f.spy.Get(ctx, segments[1].Object, 0, -1)))
	if err := f.readAll(ctx, f.m, History, &segments[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("under the other's key: %v", err)
	}
	if err := f.readAll(ctx, f.m, History, &segments[1]); err != nil {
		t.Errorf("under its own: %v", err)
	}
}

// Reads would leave out the wrong rows, and erasure would destroy them.
func TestAnotherListOfRemovedRowsIsDamage(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var lists [2]RowList
	for i := range lists {
		var rows table.RowSetBuilder
		for n := range table.RowID(maxInlineRowList) {
			rows.Add(10*n + table.RowID(i))
		}
		if err := f.saveRowList(ctx, &lists[i], &rowList{all: rows.Finish()}, newKey); err != nil || lists[i].Object == "" {
			t.Fatal(lists[i], err)
		}
	}
	_ = f.spy.Put(ctx, lists[0].Object, must(f.spy.Get(ctx, lists[1].Object, 0, -1)))
	f.restart()
	if _, err := f.rowList(ctx, &lists[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("under the other's key: %v", err)
	}
	if _, err := f.rowList(ctx, &lists[1]); err != nil {
		t.Errorf("under its own: %v", err)
	}
}

func TestAnotherManifestOfTheSameTableIsDamageUntilTheRightOneIsBack(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var keys []string
	for through := range uint64(2) {
		keys = append(keys, must(f.Save(ctx, &Manifest{Through: through + 1}, func() string { return table.NewObjectKey(1, "manifests", 1, "manifest") })))
	}
	root, right := table.Root{Manifest: keys[1], Through: 2}, must(f.spy.Get(ctx, keys[1], 0, -1))
	_ = f.spy.Put(ctx, keys[1], must(f.spy.Get(ctx, keys[0], 0, -1)))
	f.restart()
	if _, err := f.Manifest(ctx, root); !errors.Is(err, ErrDamaged) {
		t.Errorf("with the earlier one in its place: %v", err)
	}
	_ = f.spy.Put(ctx, keys[1], right)
	if m, err := f.Manifest(ctx, root); err != nil || m.Through != 2 {
		t.Errorf("with the right one: %+v, %v", m, err)
	}
}
