package interchange

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func TestEveryFormatDivertsJustItsBadRows(t *testing.T) {
	schema := table.NewRoot("t", table.Schema{
		{Name: "s", Type: table.Type{Primitive: table.String}}, {Name: "n", Type: table.Type{Primitive: table.Int}, Required: true},
	}).Schema
	const a, b = `{"s":"a","n":1}` + "\n", `{"s":null,"n":2}` + "\n"
	long := `{"s":"` + strings.Repeat("x", 700_000) + `"}` // two of them fill a block
	for _, c := range []struct {
		parse      func(table.Schema, []byte, ...rows.Option) (rows.File, error)
		body, rows string
		rejects    []string // nil if the body is refused
	}{
		{rows.FromNDJSON, a + " {\"s\":\"left\",\"n\":1.5} \r\n\n" + `{"n":2}`, a + b, []string{` {"s":"left","n":1.5} `}},
		{rows.FromNDJSON, "{\"n\":3} x\n{\"n\":3,\"n\":4}\n{\"s\":\"\xff\"}\n" + b, b, []string{`{"n":3} x`, `{"n":3,"n":4}`, "{\"s\":\"\xff\"}"}},
		{rows.FromNDJSON, strings.Repeat(long+"\n"+a, 3), a + a + a, []string{long, long, long}},
		{rows.FromNDJSON, "null", "", []string{"null"}},
		{rows.FromNDJSON, "\n", "", nil},
		{rows.FromNDJSON, "bad\n" + strings.Repeat("{\"n\":1}\n", 4<<20), "", nil},
		{rows.FromJSON, `[7, ` + a + `, {"s":"]","x":[{}]} ,{"n":2},null]`, a + b, []string{"7", `{"s":"]","x":[{}]}`, "null"}},
		{rows.FromJSON, ` {"n":"one"} `, "", []string{`{"n":"one"}`}},
		{rows.FromJSON, `[{"s":"open}, {"n":2}]`, "", nil},
		{rows.FromJSON, `[{"n":2},]`, "", nil},
		{FromCSV, "s,n\r\nshort\r\na,1\n\"x\ny\",z\n\n,2\nq,1,1", a + b, []string{"short", "\"x\ny\",z", "q,1,1"}},
		{FromCSV, "n,other\n1,2\n", "", []string{"1,2"}},
		{FromCSV, "s,n\na,1\n\"open,2\n", "", nil},
	} {
		if _, err := c.parse(schema, []byte(c.body)); !errors.Is(err, table.ErrInvalid) {
			t.Errorf("%.80q, not diverted: %v", c.body, err)
		}
		file, err := c.parse(schema, []byte(c.body), rows.Divert("depot", time.Now()))
		if c.rejects == nil || err != nil {
			if c.rejects != nil || !errors.Is(err, table.ErrInvalid) {
				t.Errorf("%.80q: %v", c.body, err)
			}
			continue
		}
		good, err := rows.Decode(schema, file.Bytes)
		bad, badErr := rows.Decode(table.RejectSchema, file.Bytes)
		if err != nil || badErr != nil {
			t.Fatal(err, badErr)
		}
		var records []string
		for i := range bad.Rows {
			records = append(records, string(bad.Columns[table.RejectRecord].Bytes(i)))
		}
		if got := string(good.AppendNDJSON(nil)); got != c.rows || !slices.Equal(records, c.rejects) ||
			file.Rows != int64(good.Rows) || file.Rejects != int64(bad.Rows) {
			t.Errorf("%.80q gave the %d rows %q and the %d rejects %.80q", c.body, file.Rows, got, file.Rejects, records)
		}
	}
}

// A delete of rows does not search the rejects, so a row's values would outlive its erasure there.
func TestABadItemOfAnArrayIsQuotedWithoutItsNeighbours(t *testing.T) {
	schema := table.NewRoot("t", table.Schema{{Name: "s", Type: table.Type{Primitive: table.String}}}).Schema
	for _, item := range []string{"null", `{"\ud800":1}`, `{"s":1}`} {
		body := []byte(`[` + item + `,{"s":"secret"}]`)
		file, err := rows.FromJSON(schema, body, rows.Divert("depot", time.Now()))
		if err != nil || file.Rows != 1 {
			t.Fatal(file.Rows, err)
		}
		bad, err := rows.Decode(table.RejectSchema, file.Bytes)
		if err != nil || bad.Rows != 1 || strings.Contains(string(bad.Columns[table.RejectError].Bytes(0)), "secret") {
			t.Errorf("the rejects are %s, %v", bad.AppendNDJSON(nil), err)
		}
		_, err = rows.FromJSON(schema, body)
		if example, ok := errors.AsType[*rows.BadRow](err); !ok || example.Record != item {
			t.Errorf("the refusal of %s does not have it as its example: %v", item, err)
		}
	}
}
