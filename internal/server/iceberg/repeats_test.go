package iceberg

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// Each schema has the column with the id 1, 2 and so on, or "-" for none. A "+" makes one long.
func TestWhetherAnAlterationStillHoldsAfterALaterOne(t *testing.T) {
	schema := func(names string) (s table.Schema) {
		for i, name := range strings.Fields(names) {
			c := table.Column{ID: table.FieldID(i + 1), Name: name, Type: table.Type{Primitive: table.Int}}
			if short, long := strings.CutSuffix(name, "+"); long {
				c.Name, c.Type.Primitive = short, table.Long
			}
			s = append(s, c)
		}
		return slices.DeleteFunc(s, func(c table.Column) bool { return c.Name == "-" })
	}
	for _, c := range []struct {
		asked, later string
		holds        bool
	}{
		{"x+ - c", "x+ - c d", true},
		{"x a", "x a d", true},
		{"b a", "b a d", true},
		{"b -", "b - d", true},
		{"A b", "A b d", true},
		{"a - B", "a - B d", true},
		{"a+ b", "a+ x", true},
		{"x b", "x+ b", true},
		{"a+ b", "x+ a", false},
		{"a -", "a - b", false},
		{"a -", "a - B", false},
		{"a x", "a x B", false},
	} {
		made, err := steps(&table.Root{Schema: schema("a b"), LastField: 2}, schema(c.asked))
		if err != nil {
			t.Fatal(err)
		}
		change := table.Change{Kind: table.EditTable, Edit: &table.Edit{Steps: made}}
		if got := stillHolds(&change, &table.Root{Schema: schema(c.later)}); got != c.holds {
			t.Errorf("from a b to %s, and then to %s: got %v", c.asked, c.later, got)
		}
	}
}
