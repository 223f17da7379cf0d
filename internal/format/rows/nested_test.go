package rows_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// columnsOf takes NAME=TYPE or NAME=TYPE=UNIT.
func columnsOf(t testing.TB, specs ...string) (s table.Schema) {
	for _, spec := range specs {
		parts := strings.Split(spec+"=", "=")
		c := table.Column{Name: parts[0]}
		if err := errors.Join(c.Type.UnmarshalText([]byte(parts[1])), c.Unit.UnmarshalText([]byte(parts[2]))); err != nil {
			t.Fatal(err)
		}
		s = append(s, c)
	}
	return table.NewRoot("t", s).Schema
}

// checkSpellings takes a type, a value, and how that is read back or else "!" and a part of its error.
func checkSpellings(t *testing.T, cases [][3]string) {
	for _, c := range cases {
		s := columnsOf(t, "v="+c[0])
		f, err := rows.FromNDJSON(s, []byte(`{"v":`+c[1]+`}`))
		if words, bad := strings.CutPrefix(c[2], "!"); bad || err != nil {
			if !bad || !errors.Is(err, table.ErrInvalid) || !strings.Contains(err.Error(), words) {
				t.Errorf("%.200q: got the error %v", c, err)
			}
		} else if got := readBack(t, s, f); got != `{"v":`+c[2]+"}\n" {
			t.Errorf("%q: got %s", c, got)
		}
	}
}

func TestNestedValues(t *testing.T) {
	checkSpellings(t, [][3]string{
		{"struct<a:int,b:string>", ` { "b" : "x" } `, `{"a":null,"b":"x"}`},
		{"struct<a:int>", `{}`, `{"a":null}`},
		{"list<json>", `[1.10,{"a":[]},null]`, `[1.10,{"a":[]},null]`},
		{"map<long,list<boolean>>", `{"2":[true],"1":[]}`, `{"2":[true],"1":[]}`},
		{"list<struct<a:int>>", `[{"a":1},{"a":"x"}]`, `!column "v.element.a" (int)`},
		{"struct<a:int>", `{"b":1}`, `!no column "v.b"`},
		{"struct<a:int>", `{"a":1,"a":1}`, `!"v.a" is given twice`},
		{"struct<a:int not null>", `{}`, `!"v.a" is required`},
		{"map<long,int>", `{"1":1,"2":1,"1.0":2}`, `!each key once`},
		{"list<int>", `{}`, `!a JSON array`},
		{"list<int>", `"[1]"`, `!a JSON array`},
		{"list<int>", `[1,]`, `!v.element`},
		{"list<int>", `[1 2]`, `!a comma or ]`},
		{"list<int>", `[` + strings.Repeat("0,", 1<<20) + `0]`, `!may hold 1048576 values`},
	})
}

func TestSpellingsThatMeanOneThing(t *testing.T) {
	const quarterPast = `"2026-03-31T08:15:00.000000Z"`
	checkSpellings(t, [][3]string{
		{"timestamptz", `"2026-03-31T08:15Z"`, quarterPast},
		{"timestamptz", `"2026-03-31T10:15+02:00[Europe/Paris]"`, quarterPast},
		{"timestamptz", `"2026-03-31T10:15[Europe/Paris]"`, "!offset"},
		{"timestamptz", `"2026-03-31T08:15Z[u-ca=hebrew]"`, "!offset"},
		{"timestamptz", `"2026-03-31T08:15.5Z"`, "!offset"},
		{"timestamp", `"2026-03-31T10:15+02:00[Europe/Paris]"`, "!without an offset"},
		{"long", `"-9223372036854775808"`, `-9223372036854775808`},
		{"long", `"007"`, "!whole number"},
		{"long", `"1.000"`, "!whole number"},
		{"timestamptz", `1774944900`, "!only if its column has a unit"},
		{"timestamptz=s", `1774944900`, quarterPast},
		{"timestamptz=s", `1774944900.0000019`, `"2026-03-31T08:15:00.000001Z"`},
		{"timestamptz=s", `1774944900000`, "!number of s since 1970"},
		{"timestamptz=ms", `"1774944900000"`, quarterPast},
		{"timestamptz=ms", `1.7749449E12`, quarterPast},
		{"timestamptz=ms", `18446744073709552`, "!number of ms"},
		{"timestamp=ns", `-1`, `"1969-12-31T23:59:59.999999"`},
		{"date=days", `-1`, `"1969-12-31"`},
		{"date=ms", `86400000`, `"1970-01-02"`},
		{"date=ms", `82800000`, "!a date"},
		{"list<struct<at:timestamptz,n:long>>=s", `[{"at":1774944900,"n":1}]`, `[{"at":` + quarterPast + `,"n":1}]`},
	})
}

func TestARejectLeavesNothingInTheNextRowsNestedValues(t *testing.T) {
	s := columnsOf(t, "v=list<map<string,list<int>>>", "n=int")
	body := `{"v":[{"a":[1],"b":[2,"x"]}]}` + "\n" + `{"v":[{"c":[3]}],"n":"x"}` + "\n"
	const good = `{"v":[{"d":[4]}],"n":1}` + "\n"
	f, err := rows.FromNDJSON(s, []byte(body+good+body+good), rows.Divert("t", time.Now()))
	if err != nil || f.Rejects != 4 || readBack(t, s, f) != good+good {
		t.Fatalf("got %v, %d rejects and %s", err, f.Rejects, readBack(t, s, f))
	}
}

func TestAStructsUnknownFieldsAreRescuedOrIgnored(t *testing.T) {
	s := columnsOf(t, "v=list<struct<a:int>>", "extra=json")
	body := []byte(strings.Repeat(`{"v":[{"a":1},{"b":[2],"a":2}],"c":3}`+"\n", 2))
	for extra, option := range map[string]rows.Option{`{"v[1].b":[2],"c":3}`: rows.WithIntake(table.Intake{Rescue: 2}), "null": rows.IgnoreUnknown} {
		f, err := rows.FromNDJSON(s, body, option)
		if want := strings.Repeat(fmt.Sprintf(`{"v":[{"a":1},{"a":2}],"extra":%s}`+"\n", extra), 2); err != nil || !f.OtherNames || readBack(t, s, f) != want {
			t.Errorf("got %v and %s, want %s", err, readBack(t, s, f), want)
		}
	}
}

func TestACompactionDoesNotLoseAFieldThatIsNewerThanItsSchema(t *testing.T) {
	older := columnsOf(t, "v=list<struct<a:int>>")
	for newer, row := range map[string]string{"v=list<struct<a:int,b:int>>": `{"v":[{"b":1}]}`, "v=list<struct<a:long>>": `{"v":[{"a":5000000000}]}`} {
		file := mustFile(t, columnsOf(t, newer), row)
		if err := rows.NewCompactor(older, io.Discard, 0, 0).AddFile(at(1), file.Bytes); err == nil {
			t.Errorf("a write of %s was compacted as %s", newer, older[0].Type)
		}
	}
}

func TestDamagedNestedWritesAreErrorsAndNoPanics(t *testing.T) {
	s := columnsOf(t, "v=list<struct<a:map<string,int>,b:list<string>>>")
	file := mustFile(t, s, `{"v":[{"a":{"k":1},"b":["x",null]},null,{}]}`+"\n{}\n"+`{"v":[]}`).Bytes
	for i := range file {
		for value := range 256 {
			damaged := append([]byte(nil), file...)
			damaged[i] = byte(value)
			if b, err := rows.Decode(s, damaged); err == nil {
				b.AppendNDJSON(nil)
			} else if !errors.Is(err, rows.ErrMalformed) {
				t.Fatal(err)
			}
		}
	}
}
