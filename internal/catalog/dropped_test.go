package catalog

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestFindingADroppedTableReadsNoOtherDroppedTable(t *testing.T) {
	c, root := openWithWidestRoot(t)
	root.Dropped = 1
	drop := func(name string, short bool) {
		id, err := c.CreateRoot(t.Context(), root)
		if err == nil && short {
			dropped := root
			dropped.Name = name
			_, err = c.do(t.Context(), putChangedRoot(table.Version{Table: id, Root: &dropped, Record: &table.Record{Kind: table.DropTable}}))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	drop(root.Name, false)
	drop(root.Name, true)
	drop("other", true)
	if read, _, err := c.perhapsNamed(t.Context(), root.Name); err != nil || len(read) != 2 {
		t.Errorf("%d tables were read, and %v", len(read), err)
	}
	for name, want := range map[string]int{root.Name: 2, "other": 1, "none": 0} {
		if found, err := c.DroppedAs(t.Context(), name); err != nil || len(found) != want || want > 0 && len(found[0].Root.Schema) != table.MaxColumns {
			t.Errorf("%d tables were dropped as %s, and %v", len(found), name, err)
		}
	}
}
