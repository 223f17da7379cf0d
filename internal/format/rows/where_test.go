package rows_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAWriteWithinAWhereGoesByValuesAndNotByTheirSpelling(t *testing.T) {
	for _, c := range []struct{ column, value, own, other string }{
		{"string", "york", `"\u0079ork"`, `"york\u0000"`},
		{"int", "7", "7", "-7"},
		{"long", "0", "0", "null"},
		{"boolean", "false", "false", "true"},
		{"decimal(9,2)", "1.5", "1.50", "1.51"},
		{"date", "2027-01-31", `"2027-01-31"`, `"2027-01-30"`},
		{"uuid", "0b5a3e0c-5c1d-4f0e-9a57-1f2e3d4c5b6a", `"0B5A3E0C-5C1D-4F0E-9A57-1F2E3D4C5B6A"`, `"0b5a3e0c-5c1d-4f0e-9a57-1f2e3d4c5b6b"`},
	} {
		s, within := schemaOf(t, "n:long depot:"+c.column), rows.Within(table.Where{Column: "depot", Value: c.value})
		var own []byte
		for n := range 40_000 { // which is several blocks
			own = fmt.Appendf(own, `{"n":%d,"depot":%s}`+"\n", n, c.own)
		}
		if _, err := rows.FromNDJSON(s, own, within); err != nil {
			t.Errorf("%s: %v", c.column, err)
		}
		for _, last := range []string{`{"n":0,"depot":` + c.other + "}", `{"n":0}`, `{"n":"bad","depot":` + c.own + "}"} {
			if _, err := rows.FromNDJSON(s, append(own, last...), within, rows.Divert("t", time.Now())); !errors.Is(err, table.ErrOutsideWhere) || rows.IsOverLimit(err) {
				t.Errorf("%s gets %v", last, err)
			}
		}
	}
}

func TestAWhereThatDoesNotFitTheTableHasNoRows(t *testing.T) {
	s := schemaOf(t, "n:int doc:json place:struct<depot:string>")
	for _, w := range []table.Where{
		{Column: "n", Value: "york"}, {Column: "doc", Value: "1"}, {Column: "place", Value: "york"}, {Column: "place.depot", Value: "york"},
		{Column: "N", Value: "1"}, {Column: table.VersionColumn, Value: "1"},
	} {
		_, err := rows.FromNDJSON(s, []byte(`{"n":1,"doc":1}`), rows.Within(w))
		if !errors.Is(err, table.ErrOutsideWhere) || !errors.Is(rows.CheckWhere(s, w), table.ErrOutsideWhere) {
			t.Errorf("%v: %v", w, err)
		}
	}
}
