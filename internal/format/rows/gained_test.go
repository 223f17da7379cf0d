package rows_test

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// gainedTable has a list of structs, which had one field and now have 301.
type gainedTable struct {
	*testing.T
	narrow, wide table.Schema
	files        [][]byte
	lines        []string
}

func newGainedTable(t *testing.T) *gainedTable {
	var fields string
	for f := range 300 {
		fields += fmt.Sprintf(",f%d:long", f)
	}
	return &gainedTable{T: t, narrow: columnsOf(t, "id=long", "v=list<struct<a:int>>"), wide: columnsOf(t, "id=long", "v=list<struct<a:int"+fields+">>")}
}

func (g *gainedTable) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *gainedTable) write(s table.Schema, id, entries int, entry string) {
	line := fmt.Sprintf(`{"id":%d,"v":[%s]}`, id, strings.Repeat(entry+",", entries-1)+entry) + "\n"
	g.files, g.lines = append(g.files, mustFile(g, s, line).Bytes), append(g.lines, line)
}

// lean returns a check that the heap has grown by far less than the nulls of one long list would take.
func (g *gainedTable) lean() func(what string) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc >> 20)
	}
	before := live()
	return func(what string) {
		if grown := live() - before; grown > 100 {
			g.Fatalf("%s holds %d MiB", what, grown)
		}
	}
}

func (g *gainedTable) finish(out *bytes.Buffer, end func() (table.DataFile, error)) (f oddFile) {
	var err error
	f.DataFile, err = end()
	g.must(err)
	f.bytes = out.Bytes()
	f.footer, err = rows.ParseFooter(&f.DataFile, cut(f.bytes, f.Footer)[0])
	g.must(err)
	return f
}

func (g *gainedTable) checkpoint(check func(string)) oddFile {
	out := new(bytes.Buffer)
	m := rows.NewCompactor(g.wide, out, 0, 0)
	for i, file := range g.files {
		g.must(m.AddFile(rows.Place{Version: uint64(i + 1), FirstRow: table.RowID(i)}, file))
		check("a checkpoint")
	}
	return g.finish(out, m.Close)
}

func (g *gainedTable) read(f oddFile, each func(*rows.Batch) error) {
	for _, group := range f.footer.Groups {
		g.must(rows.Everything(g.wide).Reader(0, f.Last).FromGroup(&group, cut(f.bytes, group.Chunks...), each))
	}
}

// expect takes the numbers of the writes whose rows f should have.
func (g *gainedTable) expect(f oddFile, check func(string), order ...int) {
	g.read(f, func(b *rows.Batch) error {
		check("a read")
		shown := rows.Batch{Schema: g.wide, Columns: b.Columns[:len(g.wide)]}
		for row := range b.Rows {
			if got := shown.Slice(row, row+1).WithoutEmptyFields().AppendNDJSON(nil); len(order) == 0 || string(got) != g.lines[order[0]] {
				return fmt.Errorf("the row %.60s is not the first of %v", got, order)
			}
			order = order[1:]
		}
		return nil
	})
	if len(order) > 0 {
		g.Errorf("the rows %v are missing", order)
	}
}

func TestTheNullsOfGainedFieldsTakeNoMemory(t *testing.T) {
	g, full := newGainedTable(t), `{"a":1`
	for f := range 300 {
		full += fmt.Sprintf(`,"f%d":%d`, f, f)
	}
	for id := 4; id > 0; id -= 2 {
		g.write(g.wide, id, 2, full+"}")
		g.write(g.narrow, id-1, 100_000, `{"a":7}`)
	}
	check := g.lean()
	first := g.checkpoint(check)
	g.expect(first, check, 0, 1, 2, 3)

	var rewritten, sorted bytes.Buffer
	m := rows.NewCompactor(g.wide, &rewritten, 0, 0)
	g.read(first, m.AddRows)
	g.expect(g.finish(&rewritten, m.Close), check, 0, 1, 2, 3)

	sorter := rows.NewSorter(rows.NewCompactor(g.wide, &sorted, 0, 4), table.SortOrder{{Field: g.wide[0].ID}}, 1<<40)
	for _, group := range first.footer.Groups {
		g.must(sorter.AddGroup(&group, cut(first.bytes, group.Chunks...)))
		check("a sorter")
	}
	copied, err := sorter.Close()
	if g.must(err); copied.Rows != 4 {
		t.Errorf("the sorted copy has %d rows", copied.Rows)
	}
}

func TestGainedFieldsDoNotGiveEachWriteARowGroup(t *testing.T) {
	g := newGainedTable(t)
	for id := range 30 {
		g.write(g.narrow, id, 5000, `{"a":7}`)
	}
	for f := range 300 { // Each of these would make a field's nulls real.
		g.write(g.wide, 0, 1, fmt.Sprintf(`{"f%d":1}`, f))
	}
	groups := g.checkpoint(func(string) {}).footer.Groups
	if len(groups) != 2 || groups[0].Rows > 40 {
		t.Errorf("there are %d row groups, and the first has %d rows", len(groups), groups[0].Rows)
	}
}

func TestEachBraceMayStandForTheWidestStructInAList(t *testing.T) {
	for spelt, want := range map[string]int64{
		"json":                      1,
		"struct<a:int,b:int>":       3,
		"list<struct<a:int,b:int>>": 4 + 5*2,
		"struct<m:map<string,struct<s:struct<a:int,b:int,c:int>>>>": 8 + 5*3,
	} {
		if got := rows.ValuesIn(columnsOf(t, "v="+spelt), []byte("{{{{{"), 1); got != want {
			t.Errorf("a row of %s has %d values, not %d", spelt, got, want)
		}
	}
}
