package catalog_test

import "testing"

func TestABatchGivesEachNameItsOwnTableAndFormerTables(t *testing.T) {
	ctx, c, names := t.Context(), open(t), []string{"b", "missing", "a"}
	a, b := create(t, c, "a"), create(t, c, "b")
	if roots, err := c.RootsOf(ctx, names); err != nil || len(roots) != 2 || roots[0].ID != b || roots[0].Root.Name != "b" || roots[1].ID != a {
		t.Errorf("%+v, %v", roots, err)
	}
	must(t, c.NoteFormerTable(ctx, "a", 7, 3))
	if all, err := c.TenuresOf(ctx, names); err != nil || len(all[0].Tables)+len(all[1].Tables) != 0 || all[2].Tables[7] != 3 {
		t.Errorf("%+v, %v", all, err)
	}
}
