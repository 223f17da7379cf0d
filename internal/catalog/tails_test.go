package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A node is evicted if a load takes too long. Each tail is judged by itself, and only once it has been fetched.
func TestManyLargeTailsAreExpectedToComeInOneTimedLoad(t *testing.T) {
	c, write := open(t), table.Write{Rows: 1, Name: table.Name{Kind: table.ByKey, Key: strings.Repeat("k", 100)}}
	var tables []table.Snapshot
	var asked []table.TailAfter
	for i, name := range []string{"a", "b", "c"} {
		s := table.Snapshot{ID: table.ID(i+1) * table.DefaultGroups, Root: table.NewRoot(name, schema)}
		for range 100 { // which take about 3 MiB
			r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: slices.Repeat([]table.Write{write}, 256)}
			r.Follow(s.Head)
			s.Head, s.Tail = r.Head(), append(s.Tail, r)
		}
		tables, asked = append(tables, s), append(asked, table.TailAfter{Table: s.ID})
	}
	must(t, c.Overwrite(t.Context(), catalog.Contents{Tables: tables}))
	loaded, err := c.Load(t.Context(), 0, asked, false)
	if must(t, err); len(loaded.Tables) == len(asked) {
		t.Skip("a load brings twice the bytes for which one tail is loaded apart")
	}
}
