package catalog_test

import (
	"maps"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestFormerTablesAreKeptByNameAndBounded(t *testing.T) {
	c, ctx := open(t), t.Context()
	must(t, c.NoteFormerTable(ctx, "t", 1, 9))
	must(t, c.NoteFormerTable(ctx, "t", 1, 7)) // a late copy
	must(t, c.NoteFormerTable(ctx, "t2", 2, 9))
	if got, err := c.FormerTables(ctx, "t"); err != nil || !maps.Equal(got, map[table.ID]table.Epoch{1: 9}) {
		t.Errorf("the name had %v (%v)", got, err)
	}
	const most = catalog.MaxFormer
	for id := range table.ID(most + 10) {
		must(t, c.NoteFormerTable(ctx, "t", 10+id, 9))
	}
	if got, err := c.FormerTables(ctx, "t"); err != nil || len(got) > most || got[most+19] == 0 || got[1] != 0 {
		t.Errorf("the name had %d tables, or not the newest (%v)", len(got), err)
	}
	for name, want := range map[string]table.Epoch{"t2": 9, "never used": 0} {
		if got, err := c.Tenures(ctx, name); err != nil || len(got.Tables) > 0 || got.Forgotten.Epoch != want {
			t.Errorf("what is left of %q is %+v (%v)", name, got, err)
		}
	}
}
