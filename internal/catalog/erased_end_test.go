package catalog_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAnErasedTablesNameGoesOnFromItsEnd(t *testing.T) {
	const now = 1000
	for format, want := range map[table.Format]int64{table.OldestFormat: 7, table.NewestFormat(): 7} {
		c, ctx := open(t), t.Context()
		last := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 7}}}
		last.Follow(table.Head{})
		erased := table.Snapshot{ID: 1, Root: table.NewRoot("t", schema), Head: last.Head(), Tail: []table.Record{last}}
		erased.Root.Dropped, erased.Root.Erased = 1, true
		must(t, c.Overwrite(ctx, catalog.Contents{Cluster: "c", Epoch: now, View: member.View{Format: format}, Tables: []table.Snapshot{erased}, LastTable: 1}))
		must(t, c.NoteFormerTable(ctx, "t", 1, 2*now))
		for range 3 {
			if free, err := c.FreeOffset(ctx, "t", 0, now); free != want || err != nil {
				t.Errorf("at format %d the name goes on from %d: %v", format, free, err)
			}
			must(t, c.Forget(ctx, 1))
		}
	}
}

func TestAnErasedTablesEndOutlivesTheCatalog(t *testing.T) {
	const now = 1000
	c, ctx := open(t), t.Context()
	last := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 7}}}
	last.Follow(table.Head{})
	erased := table.Snapshot{ID: 1, Root: table.NewRoot("t", schema), Head: last.Head(), Tail: []table.Record{last}}
	erased.Root.Dropped, erased.Root.Erased = 1, true
	all := catalog.Contents{Cluster: "c", Epoch: now, View: member.View{Format: table.FormatChecked}, Tables: []table.Snapshot{erased}, LastTable: 1}
	must(t, c.Overwrite(ctx, all))
	must(t, c.Forget(ctx, 1))
	unlogged, err := c.Unlogged(ctx)
	must(t, err)
	log := catalog.Logged{}
	must(t, log.Apply(unlogged.Changes, false))

	all.Tables, all.Settings = nil, map[string][]byte{}
	all.SetLogged(log)
	restored := open(t)
	must(t, restored.Overwrite(ctx, all))
	must(t, restored.NoteFormerTable(ctx, "t", 1, 2*now))
	if free, err := restored.FreeOffset(ctx, "t", 0, now); free != 7 || err != nil {
		t.Errorf("the name goes on from %d: %v", free, err)
	}
}

func TestATableThatIsErasedAgainAfterARestoreEndsWhereItDidLast(t *testing.T) {
	const now = 1000
	c, ctx := open(t), t.Context()
	var settings map[string][]byte
	for _, rows := range []int64{7, 9} {
		last := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: rows}}}
		last.Follow(table.Head{})
		erased := table.Snapshot{ID: 1, Root: table.NewRoot("t", schema), Head: last.Head(), Tail: []table.Record{last}}
		erased.Root.Dropped, erased.Root.Erased = 1, true
		must(t, c.Overwrite(ctx, catalog.Contents{
			Cluster: "c", Epoch: now, View: member.View{Format: table.FormatChecked}, Tables: []table.Snapshot{erased}, LastTable: 1, Settings: settings,
		}))
		must(t, c.NoteEnd(ctx, 1))
		var err error
		settings, _, err = c.SettingsAndRevision(ctx, "")
		must(t, err)
	}
	must(t, c.Forget(ctx, 1))
	must(t, c.NoteFormerTable(ctx, "t", 1, 2*now))
	if free, err := c.FreeOffset(ctx, "t", 0, now); free != 9 || err != nil {
		t.Errorf("the name goes on from %d: %v", free, err)
	}
}
