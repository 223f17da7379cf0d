package scan_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// Rapid's 100 runs take a minute under the race detector. After a change, try -rapid.checks 1000.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.checks", "30"); err != nil {
		panic(err)
	}
	m.Run()
}

// values has some JSON values of each type, in rising order and as reads spell them. The model
// compares their positions, so it shares no parsing or ordering with the code under test.
var values = map[string][]string{
	"boolean": {`false`, `true`},
	"int":     {`-2147483648`, `-1`, `0`, `255`, `256`, `2147483647`},
	"long":    {`-9223372036854775808`, `-1`, `0`, `9007199254740992`, `9007199254740993`, `9223372036854775807`},
	"float":   {`-3.4e+38`, `-1.1`, `0`, `1e-45`, `0.1`, `16777216`},
	"double":  {`-1e+308`, `-0.1`, `0`, `5e-324`, `0.30000000000000004`, `7`},

	"decimal(9,2)":  {`"-9999999.99"`, `"-1.29"`, `"-1.28"`, `"0.00"`, `"1.28"`, `"9999999.99"`},
	"decimal(18,0)": {`"-999999999999999999"`, `"-1"`, `"0"`, `"4294967296"`},
	"decimal(20,1)": {`"-9999999999999999999.9"`, `"-0.1"`, `"0.0"`, `"25.6"`, `"9999999999999999999.9"`},
	"decimal(38,0)": {`"-99999999999999999999999999999999999999"`, `"-1"`, `"1"`, `"18446744073709551616"`},

	"date":        {`"0000-01-01"`, `"1969-12-31"`, `"1970-01-01"`, `"9999-12-31"`},
	"timestamp":   {`"1969-12-31T23:59:59.999999"`, `"2026-03-31T08:15:00.000000"`, `"2026-03-31T08:15:00.000001"`},
	"timestamptz": {`"0001-01-01T00:00:00.000000Z"`, `"2026-03-31T08:15:00.000000Z"`, `"2026-03-31T08:15:00.000001Z"`},
	"string":      {`""`, `"A"`, `"a"`, `"a.eq.b"`, `"` + strings.Repeat("b", 100) + `"`, `"z"`, `"é"`},
	"binary":      {`""`, `"AA=="`, `"AAA="`, `"fw=="`, `"gA=="`, `"//8="`},
	"uuid": {
		`"00000000-0000-0000-0000-000000000000"`, `"00000000-0000-0000-8000-000000000000"`,
		`"00000000-0000-0000-8000-000000000100"`, `"7fffffff-ffff-ffff-0000-000000000000"`,
		`"80000000-0000-0000-0000-000000000001"`,
	},
}

var operators = map[string]func(a, b int) bool{
	"eq": func(a, b int) bool { return a == b }, "ne": func(a, b int) bool { return a != b },
	"lt": func(a, b int) bool { return a < b }, "le": func(a, b int) bool { return a <= b },
	"gt": func(a, b int) bool { return a > b }, "ge": func(a, b int) bool { return a >= b },
}

const null = -1

type modelRow struct {
	version uint64
	cells   []int // positions in values, or null; later columns are left off
}

func (r modelRow) cell(c int) int {
	if c >= len(r.cells) {
		return null
	}
	return r.cells[c]
}

// model is a table as a list of rows, beside the real one.
type model struct {
	w       *world
	rows    []modelRow
	columns []int // how many there were at each version
}

func (m *model) schema() table.Schema { return m.w.snap.Root.Schema }

func (m *model) valuesOf(c int) []string { return values[m.schema()[c].Type.String()] }

func (m *model) line(r modelRow, columns []int, withVersion bool) string {
	var fields []string
	for _, c := range columns {
		text := "null"
		if r.cell(c) != null {
			text = m.valuesOf(c)[r.cell(c)]
		}
		fields = append(fields, fmt.Sprintf("%q:%s", m.schema()[c].Name, text))
	}
	if withVersion {
		fields = append(fields, fmt.Sprintf("%q:%d", table.VersionColumn, r.version))
	}
	return "{" + strings.Join(fields, ",") + "}\n"
}

func upTo(n int) (list []int) {
	for i := range n {
		list = append(list, i)
	}
	return list
}

func drawColumn(t *rapid.T, position int, required bool) table.Column {
	typ := rapid.SampledFrom(slices.Sorted(maps.Keys(values))).Draw(t, "type")
	return column(fmt.Sprint("c.", 99-position), typ, required) // dotted, and not in alphabetical order
}

func (m *model) write(t *rapid.T) {
	bodies := make([]string, rapid.IntRange(1, 2).Draw(t, "writes"))
	for i := range bodies {
		for range rapid.IntRange(1, 6).Draw(t, "rows") {
			r := modelRow{version: uint64(len(m.columns))}
			for c, column := range m.schema() {
				lowest := null
				if column.Required {
					lowest = 0
				}
				r.cells = append(r.cells, rapid.IntRange(lowest, len(m.valuesOf(c))-1).Draw(t, "cell"))
			}
			m.rows = append(m.rows, r)
			bodies[i] += m.line(r, upTo(len(r.cells)), false)
		}
	}
	m.w.write(t, bodies...)
	m.columns = append(m.columns, len(m.schema()))
}

func (m *model) addColumn(t *rapid.T) {
	if len(m.schema()) == 6 {
		t.Skip("wide enough")
	}
	m.w.addColumn(t, drawColumn(t, len(m.schema()), false))
	m.columns = append(m.columns, len(m.schema()))
}

func (m *model) checkpoint(t *rapid.T) {
	files := rapid.IntRange(0, len(m.w.manifest.Files)).Draw(t, "files")
	m.w.checkpoint(t, files, rapid.IntRange(0, len(m.w.snap.Tail)).Draw(t, "records"))
	if n := len(m.w.manifest.Files); n > 0 {
		must(t, m.w.Verify(t.Context(), m.schema(), m.w.manifest.Files[n-1]))
	}
}

// drawQuery returns a query and its answer.
func (m *model) drawQuery(t *rapid.T) (q scan.Query, want string) {
	version := uint64(len(m.columns) - 1)
	q = scan.Query{Limit: -1, WithVersion: rapid.Bool().Draw(t, "with version")}
	if rapid.Bool().Draw(t, "ranged") {
		q.After = rapid.Uint64Range(0, version+1).Draw(t, "after")
		version -= rapid.Uint64Range(0, version).Draw(t, "versions back")
		q.Version = &version
	}
	matches := slices.DeleteFunc(slices.Clone(m.rows), func(r modelRow) bool {
		return r.version <= q.After || r.version > version
	})
	columns := upTo(m.columns[version])
	for range rapid.IntRange(0, 2).Draw(t, "conditions") {
		c := rapid.SampledFrom(columns).Draw(t, "column")
		op := rapid.SampledFrom(slices.Sorted(maps.Keys(operators))).Draw(t, "operator")
		v := rapid.IntRange(0, len(m.valuesOf(c))-1).Draw(t, "value")
		q.Where = append(q.Where, m.schema()[c].Name+"."+op+"."+strings.Trim(m.valuesOf(c)[v], `"`))
		matches = slices.DeleteFunc(matches, func(r modelRow) bool { return r.cell(c) == null || !operators[op](r.cell(c), v) })
	}
	if c := rapid.SampledFrom(columns).Draw(t, "column"); rapid.Bool().Draw(t, "listed or null") {
		listed := rapid.SliceOfN(rapid.IntRange(0, len(m.valuesOf(c))-1), 0, 4).Draw(t, "list")
		var texts []string
		for _, v := range listed {
			texts = append(texts, m.valuesOf(c)[v])
		}
		test := rapid.SampledFrom([]string{"is.null", "is_not.null", "in.[" + strings.Join(texts, ", ") + "]"}).Draw(t, "test")
		q.Where = append(q.Where, m.schema()[c].Name+"."+test)
		matches = slices.DeleteFunc(matches, func(r modelRow) bool {
			if strings.HasPrefix(test, "in") {
				return !slices.Contains(listed, r.cell(c))
			}
			return (r.cell(c) == null) != (test == "is.null")
		})
	}
	if rapid.Bool().Draw(t, "newest") {
		matches = m.drawNewest(t, &q, columns, matches)
	}
	if rapid.Bool().Draw(t, "projected") {
		columns = rapid.Permutation(columns).Draw(t, "order")[:rapid.IntRange(1, len(columns)).Draw(t, "columns")]
		for _, c := range columns {
			q.Columns = append(q.Columns, m.schema()[c].Name)
		}
	}
	if rapid.Bool().Draw(t, "limited") {
		q.Limit = rapid.Int64Range(0, int64(len(matches)+1)).Draw(t, "limit")
		matches = matches[:min(len(matches), int(q.Limit))]
	}
	for _, r := range matches {
		want += m.line(r, columns, q.WithVersion)
	}
	return q, want
}

// drawNewest has q ask for the newest rows of most values of a column, and returns those among its matches.
func (m *model) drawNewest(t *rapid.T, q *scan.Query, columns []int, matches []modelRow) (winners []modelRow) {
	c, by := rapid.SampledFrom(columns).Draw(t, "newest of"), rapid.SampledFrom(columns).Draw(t, "by")
	q.Newest = m.schema()[c].Name
	q.Where = append(q.Where, q.Newest+".in.["+strings.Join(slices.Concat(m.valuesOf(c)[1:], m.valuesOf(c)[1:2]), ",")+"]")
	if rapid.Bool().Draw(t, "ranked") {
		q.By = m.schema()[by].Name
	} else {
		by = c
	}
	for i, r := range matches {
		beaten := r.cell(c) < 1
		for j, other := range matches {
			better := other.cell(by) > r.cell(by) || other.cell(by) == r.cell(by) && j > i
			beaten = beaten || other.cell(c) == r.cell(c) && better
		}
		if !beaten {
			winners = append(winners, r)
		}
	}
	return winners
}

func (m *model) read(t *rapid.T) {
	q, want := m.drawQuery(t)
	r, err := m.w.Open(t.Context(), "scans", q)
	must(t, err)
	if rapid.IntRange(0, 9).Draw(t, "overtaken") == 9 {
		m.write(t)
		m.checkpoint(t)
	}
	got, err := drain(t.Context(), r, func() {})
	if err != nil || got != want {
		t.Fatalf("%+v gave %v and\n%s\nbut the model has\n%s", q, err, got, want)
	}
}

func TestReadsAgreeWithAListOfRowsWhateverIsCompacted(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var schema table.Schema
		for c := range rapid.IntRange(1, 4).Draw(t, "columns") {
			schema = append(schema, drawColumn(t, c, rapid.Bool().Draw(t, "required")))
		}
		m := &model{columns: []int{len(schema)}, w: newWorld(schema, scan.Config{
			CacheBytes: rapid.SampledFrom([]int64{0, 4 << 10, 1 << 20}).Draw(t, "cache"),
			GroupBytes: rapid.SampledFrom([]int{500, 150, 3000}).Draw(t, "group"),
		})}
		t.Repeat(map[string]func(*rapid.T){
			"write": m.write, "write again": m.write, "add column": m.addColumn, "checkpoint": m.checkpoint, "": m.read,
		})
	})
}
