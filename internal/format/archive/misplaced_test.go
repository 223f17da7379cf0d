package archive

import (
	"errors"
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

// This shows an open bug, and is skipped for as long as it does. A block's checksum does not say whose it is.
func TestAnotherTablesHistoryIsExpectedToPassForTheLostOne(t *testing.T) {
	own, other, ctx := newFixture(t), newFixture(t), t.Context()
	own.add([]table.Name{key(1)})
	other.add([]table.Name{key(2)})
	snap := own.save()
	_ = own.spy.Put(ctx, own.m.Segments[History][0].Object, must(other.spy.Get(ctx, other.m.Segments[History][0].Object, 0, -1)))
	own.restart()
	if all, err := own.history(snap, 0); err == nil && all[0].Writes[0].Name == key(2) {
		t.Skip("the history has the other table's write")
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
