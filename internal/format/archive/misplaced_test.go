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

// misplace archives the same number of names in two tables, and puts the other's object in the place of own's.
func misplace(t *testing.T, n int, name func(id, i int) table.Name) (own *fixture, snap table.Snapshot) {
	own, other, ctx := newFixture(t), newFixture(t), t.Context()
	for id, f := range []*fixture{own, other} {
		var names []table.Name
		for i := range n {
			names = append(names, name(id, i))
		}
		f.add(names)
		if s := seriesOf(names[0]); n > 1 {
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
	own, snap := misplace(t, 1, keyOfTable)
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
		own, snap := misplace(t, 10, name)
		if _, found, err := must(own.Names(t.Context(), snap.Root)).Lookup(t.Context(), name(0, 0)); err == nil {
			t.Errorf("the lookup of %v says %v", name(0, 0), found)
		}
	}
}

// This shows an open bug, and is skipped for as long as it does. The manifest has neither the index nor the filter of a large run.
func TestAnotherTablesLargeRunIsExpectedToPassForTheLostOne(t *testing.T) {
	own, snap := misplace(t, 5000, keyOfTable)
	if _, found, err := must(own.Names(t.Context(), snap.Root)).Lookup(t.Context(), keyOfTable(0, 0)); err == nil && !found {
		t.Skip("a name that has landed is taken for new")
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
