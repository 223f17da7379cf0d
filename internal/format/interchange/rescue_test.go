package interchange

import (
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// rescuing is for a table whose first column is its rescue column.
var rescuing = rows.WithIntake(table.Intake{Rescue: 1, Renamed: []table.EarlierName{{Name: "old", Field: 2}}, Dropped: []string{"gone"}})

func TestCSVIsRescuedAsStrings(t *testing.T) {
	s := schemaOf("json int")
	for body, want := range map[string]string{
		"x,old,gone,y\n007,1,2,\"\"\n,2,,\n": `{"json":{"x":"007","gone":"2","y":""},"int":1}` + "\n" + `{"json":null,"int":2}`,
		"json,x\n,\"a\"\"\n\"\n[ 1 ],\n":     `{"json":{"x":"a\"\n"},"int":null}` + "\n" + `{"json":[1],"int":null}`,
		"json,x\n1,2\n":                      `line 2: column "json" is given, but`,
		"json\nword\n":                       `line 2: column "json" (json) needs`,
		"old,int\n1,\n":                      `line 1: column "int" is given twice`,
		"x,y\n1,2\n":                         "names none of the table's columns",
		"int\n25.000\n":                      "between thousands",
		"int\n\"007\"\n":                     "drop the start",
		"int\n1200.000\n25.0\n":              `{"json":null,"int":1200}` + "\n" + `{"json":null,"int":25}`,
		"int,x\n,\xff\n":                     `line 2: the field "x" needs valid UTF-8`,
		// A megabyte must not stand for a hundred gigabytes.
		"int," + strings.Repeat("x", 1<<19) + strings.Repeat("\n,1", 1<<18): "split it",
	} {
		f, err := FromCSV(s, []byte(body), rescuing)
		expect(t, s, body[:min(len(body), 80)], f, err, want)
	}
}

func TestArrowIsRescuedAsAReadWouldSpellIt(t *testing.T) {
	s := schemaOf("json")
	f, err := FromArrow(s, written(WriteArrow, allTypes, allValues), limit, rescuing)
	first, _, _ := strings.Cut(allValues, "\n")
	expect(t, s, "every type", f, err, `{"json":`+first+"}\n"+`{"json":{"boolean":false,"float":1e-30,"string":"","binary":""}}`+"\n"+`{"json":null}`)
	for _, c := range []struct {
		from         arrow.DataType
		values, want string
	}{
		{arrow.PrimitiveTypes.Float64, `["NaN"]`, `{"x":"NaN"}`},
		{arrow.PrimitiveTypes.Uint64, `["18446744073709551615"]`, `{"x":18446744073709551615}`},
		{&arrow.TimestampType{Unit: arrow.Nanosecond, TimeZone: "Europe/Berlin"}, "[1]", `{"x":"1970-01-01T00:00:00.000000001Z"}`},
		{dictionary, `[null, "a"]`, `{"json":null}` + "\n" + `{"json":{"x":"a"}}`},
		{arrow.Null, "[null]", `{"json":null}`},
		{&arrow.Decimal256Type{Precision: 40}, `["1"]`, "cannot be rescued"},
	} {
		f, err := FromArrow(s, arrowStream("x", arrayOf(c.from, c.values)), limit, rescuing)
		expect(t, s, c, f, err, c.want)
	}
}
