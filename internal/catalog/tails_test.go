package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A node is evicted if a load takes too long.
func TestTheTailsOfOneTimedLoadAreBoundedTogether(t *testing.T) {
	for _, c := range []struct{ versions, writesEach, fit int }{{100, 256, 1}, {1000, 1, 0}, {100, 1, 3}} { // The first take 3 MiB each.
		if loaded := loadThreeTails(t, c.versions, c.writesEach); len(loaded.Tables) != c.fit || len(loaded.TooLong) != 3-c.fit {
			t.Errorf("%+v: %d tails came, and %d were left out", c, len(loaded.Tables), len(loaded.TooLong))
		}
	}
}

func loadThreeTails(t *testing.T, versions, writesEach int) table.GroupSnapshot {
	c, write := open(t), table.Write{Rows: 1, Name: table.Name{Kind: table.ByKey, Key: strings.Repeat("k", 100)}}
	var tables []table.Snapshot
	var asked []table.TailAfter
	for i, name := range []string{"a", "b", "c"} {
		s := table.Snapshot{ID: table.ID(i+1) * table.DefaultGroups, Root: table.NewRoot(name, schema)}
		for range versions {
			r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: slices.Repeat([]table.Write{write}, writesEach)}
			r.Follow(s.Head)
			s.Head, s.Tail = r.Head(), append(s.Tail, r)
		}
		tables, asked = append(tables, s), append(asked, table.TailAfter{Table: s.ID})
	}
	must(t, c.Overwrite(t.Context(), catalog.Contents{Tables: tables}))
	loaded, err := c.Load(t.Context(), 0, asked, false)
	must(t, err)
	return loaded
}
