package topics

import (
	"fmt"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func columnsOf(t *testing.T, text string) table.Schema {
	all, err := table.ParseType("struct<" + text + ">")
	if err != nil {
		t.Fatal(err)
	}
	return all.Fields()
}

// needsOf takes schemas with spaces between them.
func needsOf(t *testing.T, schemas string) (needs Needs) {
	for schema := range strings.FieldsSeq(schemas) {
		needs.Schemas = append(needs.Schemas, columnsOf(t, schema))
	}
	return needs
}

func evolved(t *testing.T, root table.Root, needs Needs) table.Root {
	for versions := 0; !needs.MetBy(&root); versions++ {
		if change := needs.next(&root); !apply(&root, change, table.MaxColumns) || versions == maxAttempts {
			t.Fatalf("version %d can't be %+v", versions, change)
		}
	}
	return root
}

func TestATableOnlyGainsAndWidensColumns(t *testing.T) {
	for _, test := range [][3]string{
		{"a:int,b:string", "c:date,a:long", "a:long,b:string,c:date"},
		{"a:long,b:string,d:decimal(9,2)", "a:int,b:long,d:decimal(12,3)", "a:long,b:string,d:decimal(9,2)"},
		{"a:list<struct<x:float,y:int>>", "a:list<struct<z:int,x:double>>", "a:list<struct<x:double,y:int,z:int>>"},
		{"a:json,b:struct<x:int>", "a:struct<x:int>,b:list<int>", "a:json,b:struct<x:int>"},
		{"a:int", "gone:int,was:long", "a:long"},
		{"a:int", "was:int a:int", "a:int"},
		{"a:int", "a:int,was:long", "a:int,was:long"},
		{"a:int", "A:int,_deleted:boolean,b:int", "a:int,b:int"},
	} {
		root := table.NewRoot("t", columnsOf(t, test[0]))
		root.Intake = table.Intake{Dropped: []string{"gone"}, Renamed: []table.EarlierName{{Name: "was", Field: 1}}}
		root = evolved(t, root, needsOf(t, test[1]))
		if got := table.StructOf(root.Schema...).String(); got != "struct<"+test[2]+">" {
			t.Errorf("%s with %s gives %s", test[0], test[1], got)
		}
	}
}

func TestAFullTableStillGetsARescueColumn(t *testing.T) {
	needs := Needs{Rescue: true, Schemas: make([]table.Schema, 1)}
	for i := range 2 * table.MaxColumns {
		needs.Schemas[0] = append(needs.Schemas[0], columnsOf(t, fmt.Sprint("c", i, ":int"))...)
	}
	root := evolved(t, table.NewRoot("t", columnsOf(t, RescueColumn+":int")), needs)
	if len(root.Schema) != table.MaxColumns || root.RescueColumn() != RescueColumn+"2" {
		t.Errorf("%d columns, and %q rescues", len(root.Schema), root.RescueColumn())
	}
}
