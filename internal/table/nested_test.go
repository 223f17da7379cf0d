package table_test

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func columnOf(t *testing.T, name, spelt string) table.Column {
	t.Helper()
	parsed, err := table.ParseType(spelt)
	if err != nil {
		t.Fatal(err)
	}
	return table.Column{Name: name, Type: parsed}
}

func lists(depth int) string {
	return strings.Repeat("list<", depth) + "int" + strings.Repeat(">", depth)
}

func TestNestedTypesHaveOneSpelling(t *testing.T) {
	for given, want := range map[string]string{
		"struct< a : decimal(9, 2) , `b` : list<long  not null> >": "struct<a:decimal(9,2),b:list<long not null>>",
		"struct<`a:``b`:map<date,json>>":                           "",
		lists(table.MaxDepth):                                      "",
	} {
		c := columnOf(t, "c", given)
		runtime.GC()
		if err := (table.Schema{c}).Validate(); err != nil || c.Type.String() != cmp.Or(want, given) || c != columnOf(t, "c", c.Type.String()) {
			t.Errorf("%s is spelt %s: %v", given, c.Type, err)
		}
	}
}

func TestBadNestedTypesAreRefused(t *testing.T) {
	for _, spelt := range []string{
		"struct", "struct<>", "struct<a>", "struct<``:int>", "struct<a:int,A:int>", "list<int", "list<int>>", "list<int,int>", "array<int>", "map<string>",
		"map<double,int>", "map<list<int>,int>", lists(table.MaxDepth + 1), lists(100_000), "struct<" + strings.Repeat("a:int,", 100_000) + "b:int>",
	} {
		parsed, err := table.ParseType(spelt)
		if err = cmp.Or(err, table.Schema{{Name: "c", Type: parsed}}.Validate()); !errors.Is(err, table.ErrInvalid) {
			t.Errorf("%.40s got %v", spelt, err)
		}
	}
}

func TestAStructGainsFieldsUnderNewIDs(t *testing.T) {
	first := table.NewRoot("t", table.Schema{columnOf(t, "s", "struct<l:list<struct<x:int>>,a:int>"), columnOf(t, "n", "int")})
	widen := func(spelt string) table.Change {
		return table.Change{Kind: table.WidenColumn, Column: columnOf(t, "s", spelt), Alteration: table.Alteration{Was: first.Schema[0]}}
	}
	change := widen("struct<l:list<struct<x:long,y:int>>,a:int,b:list<int>>")
	root, err := first.Apply(change)
	if ids := root.Schema[0].Type.FieldIDs(); err != nil || root.LastField != 9 || !slices.Equal(ids, []table.FieldID{3, 4, 7, 5, 6, 8, 9}) {
		t.Fatalf("got %v, and the ids %v up to %d", err, ids, root.LastField)
	}
	if stored, err := table.RootFromProto(root.Proto()); err != nil || !slices.Equal(stored.Schema, root.Schema) {
		t.Errorf("it is stored as %v: %v", stored.Schema, err)
	}
	if before := root.Before([]table.Record{{Kind: change.Kind, Change: change}}); before.LastField != first.LastField || !slices.Equal(before.Schema, first.Schema) {
		t.Errorf("undone, it is %v", before)
	}
	for _, spelt := range []string{"struct<l:list<struct<x:int>>>", "struct<a:int,l:list<struct<x:int>>>", "struct<l:list<struct<x:int>>,a:int,b:int not null>"} {
		if _, err := first.Apply(widen(spelt)); !errors.Is(err, table.ErrInvalid) {
			t.Errorf("%s got %v", spelt, err)
		}
	}
}
