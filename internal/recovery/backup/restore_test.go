package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func openCatalog(t *testing.T) *catalog.Client {
	etcd := etcdtest.Start(t)
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestARestoreNeverGivesAnIDAgain(t *testing.T) {
	c := openCatalog(t)
	for _, tc := range []struct {
		name                           string
		object, marker, saved, catalog table.ID // the highest id that each has seen
		want                           table.ID
	}{
		{name: "a restored table's", want: scans + 1},
		{name: "one that left only an orphan", object: 20, want: 21},
		{name: "one that only a marker knows", object: 20, marker: 30, want: 31},
		{name: "one that only the backup knows", saved: 40, want: 41},
		{name: "one that only the overwritten catalog knows", catalog: 50, want: 51},
	} {
		w := newWorld(t)
		must(t, w.store.Put(t.Context(), w.manifest(3), nil))
		if tc.object != 0 {
			must(t, w.store.Put(t.Context(), table.NewObjectKey(tc.object, "data", 1, "parquet"), nil))
		}
		must(t, rollback.LeaveFormat(t.Context(), w.store, table.NewestFormat()))
		must(t, rollback.Leave(t.Context(), w.store, rollback.Marker{Cluster: "c", LastTable: tc.marker}))
		must(t, c.Overwrite(t.Context(), catalog.Contents{Cluster: "c", LastTable: tc.catalog}))

		_, err := Restore(t.Context(), c, w.store, &Backup{Cluster: "c", LastTable: tc.saved}, Options{Overwrite: true, AcceptLoss: true})
		must(t, err)
		// The backup has no table, so the name and the root can only be the manifest's.
		if got, err := c.Read(t.Context(), "scans", 0); err != nil || got.ID != scans || got.Head.Rows != 3 {
			t.Errorf("%s: restored %+v, %v", tc.name, got, err)
		}
		_, err = c.Create(t.Context(), "later", table.Schema{id})
		must(t, err)
		if got, err := c.Read(t.Context(), "later", 0); err != nil || got.ID != tc.want {
			t.Errorf("%s: a new table has the id %d (%v), want %d", tc.name, got.ID, err, tc.want)
		}
	}
}

func TestTwoRestoredTablesOfOneNameAreBothKept(t *testing.T) {
	w, c := newWorld(t), openCatalog(t)
	must(t, rollback.LeaveFormat(t.Context(), w.store, table.NewestFormat()))
	must(t, rollback.Leave(t.Context(), w.store, rollback.Marker{Cluster: "c"}))
	b := &Backup{Cluster: "c", Tables: []table.Snapshot{
		*w.saved(6),
		{ID: 8, Root: table.NewRoot("restored.table_7", table.Schema{id})},
		{ID: 9, Root: table.NewRoot("scans", table.Schema{id})},
	}}
	report, err := Restore(t.Context(), c, w.store, b, Options{})
	must(t, err)
	outcomes := report.Tables
	var ids []table.ID
	for _, o := range outcomes {
		got, err := c.Read(t.Context(), o.Table, 0)
		must(t, err)
		ids = append(ids, got.ID)
	}
	if !slices.Equal(ids, []table.ID{8, scans, 9}) || outcomes[1].Rows != 5 || outcomes[2].Table != "scans" {
		t.Errorf("restored %+v, with the ids %v", outcomes, ids)
	}
}

func TestARestoreDoesWithoutALookupIndexButNamesATableWithoutItsData(t *testing.T) {
	w, c := newWorld(t), openCatalog(t)
	must(t, rollback.LeaveFormat(t.Context(), w.store, table.NewestFormat()))
	must(t, rollback.Leave(t.Context(), w.store, rollback.Marker{Cluster: "c", LastTable: scans}))
	saved, data, index := w.saved(6), w.newKey("parquet")(), &table.LookupIndex{Object: w.newKey("filters")(), Files: 1, Stripes: 1, StripeSize: 32}
	m := &archive.Manifest{}
	m.Extend(saved, 5, []table.DataFile{{Object: data, Rows: 4, First: 1, Last: 5, Filter: table.FilterPlace{Index: index}}}, archive.NewAddition(saved.Tail[:5]))
	key, err := w.archive.Save(t.Context(), m, w.newKey("manifest"))
	must(t, err)
	saved.Root.Manifest, saved.Root.Through, saved.Tail = key, 5, saved.Tail[5:]

	_, err = Restore(t.Context(), c, w.store, &Backup{Cluster: "c", LastTable: scans - 2}, Options{})
	if refusal, ok := errors.AsType[*LossError](err); !ok || len(refusal.Losses) != 2 ||
		!strings.Contains(refusal.Losses[0], "in scans, the store has lost "+data) || !strings.Contains(refusal.Losses[1], "(id 6) is left out") {
		t.Errorf("without the data file: %v", err)
	}

	must(t, w.store.Put(t.Context(), data, nil))
	for i, b := range []*Backup{nil, {Cluster: "c", Tables: []table.Snapshot{*saved}}} {
		rows := int64(4 + i)
		report, err := Restore(t.Context(), c, w.store, b, Options{Overwrite: true, AcceptLoss: b == nil})
		must(t, err)
		if got := report.Tables; len(got) != 1 || got[0].Rows != rows || !slices.Equal(got[0].LostIndexes, []string{index.Object}) {
			t.Errorf("want %d rows: %+v", rows, report)
		}
	}
}

func TestTheRestoresOwnVersionHidesNoLostDrop(t *testing.T) {
	w := newWorld(t)
	w.manifest(3)
	w.drops.newest = map[table.ID]uint64{scans: 4}
	got, err := w.survey(t.Context(), scans, nil, w.objects)
	must(t, err)
	if err := w.finish(t.Context(), &got, false); err != nil || got.Version < 4 || got.DroppedIn != 4 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnEnginesFileIsNoSignOfATable(t *testing.T) {
	var s store.Memory
	_ = s.Put(t.Context(), table.EnginePrefixes(1 << 30)[0]+"x"+table.StrayDeletesSuffix, nil)
	if found, err := newRoller(&s, 1).listTables(t.Context()); err != nil || len(found) > 0 {
		t.Errorf("a restore finds %v, %v", found, err)
	}
}
