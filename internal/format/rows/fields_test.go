package rows_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/model/data"
)

// numbered is schemaOf with the given field ids.
func numbered(t *testing.T, columns string, ids ...table.FieldID) table.Schema {
	s := schemaOf(t, columns)
	for c := range s {
		s[c].ID = ids[c]
	}
	return s
}

// picked returns as NDJSON what a read picks from one write's file or, if f is set, from a data file.
func picked(t *testing.T, s table.Schema, f *table.DataFile, file []byte, through uint64, where ...string) string {
	t.Helper()
	selection, err := rows.NewSelection(s, where, nil)
	if err != nil {
		t.Fatal(err)
	}
	var text []byte
	keep := func(b *rows.Batch) error {
		text = (&rows.Batch{Schema: s, Rows: b.Rows, Columns: b.Columns[:len(s)]}).AppendNDJSON(text)
		return nil
	}
	if f == nil {
		err = selection.Reader(0, through).FromFiles([]rows.Place{{Version: 1}}, [][]byte{file}, keep)
	} else if selection.NeedsFile(f) {
		for _, g := range groupsOf(t, *f, file) {
			if selection.NeedsGroup(&g, cut(file, selection.Stripes(f)...)) {
				err = errors.Join(err, selection.Reader(0, through).FromGroup(&g, cut(file, selection.Chunks(&g)...), keep))
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func addCompacted(t *testing.T, m *rows.Compactor, f table.DataFile, file []byte) (err error) {
	for _, g := range groupsOf(t, f, file) {
		err = errors.Join(err, m.AddGroup(&g, cut(file, g.Chunks...), cut(file, rows.Index(&f)...)))
	}
	return err
}

// Rows are written and compacted, their columns change, and then they are read and compacted again.
// Every row group is full, so a compaction would copy it if it could.
func TestColumnsAreMatchedByFieldID(t *testing.T) {
	const before = "a:string b:string n:int f:float m:decimal(9,2)"
	const row = `{"a":"x","b":"y","n":-7,"f":0.1,"m":"-1.25"}` + "\n"
	for name, c := range map[string]struct {
		s    table.Schema
		want string
	}{
		"renamed":                 {schemaOf(t, "z:string b:string n:int f:float m:decimal(9,2)"), `{"z":"x","b":"y","n":-7,"f":0.1,"m":"-1.25"}`},
		"names exchanged":         {schemaOf(t, "b:string a:string n:int f:float m:decimal(9,2)"), `{"b":"x","a":"y","n":-7,"f":0.1,"m":"-1.25"}`},
		"moved":                   {numbered(t, "b:string a:string n:int f:float m:decimal(9,2)", 2, 1, 3, 4, 5), `{"b":"y","a":"x","n":-7,"f":0.1,"m":"-1.25"}`},
		"the first dropped":       {numbered(t, "b:string n:int f:float m:decimal(9,2)", 2, 3, 4, 5), `{"b":"y","n":-7,"f":0.1,"m":"-1.25"}`},
		"the last dropped":        {schemaOf(t, "a:string b:string"), `{"a":"x","b":"y"}`},
		"dropped and added again": {numbered(t, before, 6, 2, 3, 4, 5), `{"a":null,"b":"y","n":-7,"f":0.1,"m":"-1.25"}`},
		"widened":                 {schemaOf(t, "a:string b:string n:long f:double m:decimal(18,2)"), `{"a":"x","b":"y","n":-7,"f":0.10000000149011612,"m":"-1.25"}`},
		"widened to bytes":        {schemaOf(t, "a:string b:string n:int f:float m:decimal(30,2)"), `{"a":"x","b":"y","n":-7,"f":0.1,"m":"-1.25"}`},
	} {
		t.Run(name, func(t *testing.T) {
			want := c.want + "\n"
			check := func(what string, f *table.DataFile, file []byte, copies int) {
				t.Helper()
				if got := picked(t, c.s, f, file, 9); got != strings.Repeat(want, copies) {
					t.Errorf("%s has %s", what, got)
				}
				// Statistics and the index must not rule out a row by any of its values.
				for pair := range strings.SplitSeq(strings.NewReplacer(`"`, "", "{", "", "}", "").Replace(c.want), ",") {
					where := strings.Replace(pair, ":", ".eq.", 1)
					if got := picked(t, c.s, f, file, 9, where); !strings.HasSuffix(pair, "null") && got != strings.Repeat(want, copies) {
						t.Errorf("%s has %q where %s", what, got, where)
					}
				}
			}
			old := schemaOf(t, before)
			write := mustFile(t, old, row).Bytes
			check("the write", nil, write, 1)
			f, file := compacted(t, old, 1, row)
			check("the old data file", &f, file, 1)

			var out bytes.Buffer
			m := rows.NewCompactor(c.s, &out, 1, 0)
			m.LastField = 6
			err := errors.Join(addCompacted(t, m, f, file), m.AddFile(at(2), write), m.AddFile(at(3), mustFile(t, c.s, want).Bytes))
			f, closing := m.Close()
			if err := errors.Join(err, closing); err != nil {
				t.Fatal(err)
			}
			check("the new data file", &f, out.Bytes(), 3)
			checkWithArrow(t, c.s, out.Bytes(), want, 3)
		})
	}
}

// checkWithArrow expects a row in each of so many versions. It also checks names, ids, types and statistics.
func checkWithArrow(t *testing.T, s table.Schema, file []byte, row string, versions int) {
	t.Helper()
	var columns []data.Column
	var ids []int
	for _, c := range rows.WithLineage(s) {
		columns, ids = append(columns, data.Column{Name: c.Name, Type: c.Type.String(), Required: c.Required}), append(ids, int(c.ID))
	}
	var text []byte
	for v := range versions {
		text = fmt.Appendf(text, `%s,"_last_updated_sequence_number":%d,"_row_id":%d}`+"\n", strings.TrimSuffix(row, "}\n"), v+1, at(uint64(v+1)).FirstRow)
	}
	want, err := data.FromNDJSON(columns, text)
	got, readErr := data.FromParquet(columns, ids, file, true)
	if err := errors.Join(err, readErr, data.Diff(columns, got, want)); err != nil {
		t.Error(err)
	}
}

func TestOnlyAGroupWithTheSameColumnsIsCopied(t *testing.T) {
	const before = "a:string! n:int m:decimal(5,2)"
	f, file := compacted(t, schemaOf(t, before), 1, `{"a":"x","n":1,"m":"1"}`)
	// Copying does not look at the bytes, and decoding would stumble on these.
	clear(cut(file, groupsOf(t, f, file)[0].Chunks[0])[0])
	for _, s := range []table.Schema{
		schemaOf(t, before),
		schemaOf(t, "a:string! k:int m:decimal(5,2)"),
		schemaOf(t, "a:string! n:long m:decimal(5,2)"),
		schemaOf(t, "a:string! n:int m:decimal(6,2)"),
		schemaOf(t, "a:string n:int m:decimal(5,2)"),
		schemaOf(t, before+" z:int"),
		numbered(t, before, 1, 4, 3),
		numbered(t, "a:string! m:decimal(5,2)", 1, 3),
	} {
		err := addCompacted(t, rows.NewCompactor(s, io.Discard, 1, 0), f, file)
		if same := slices.Equal(s, schemaOf(t, before)); same && err != nil || !same && !errors.Is(err, rows.ErrMalformed) {
			t.Errorf("a compaction into %v gave the error %v", s, err)
		}
	}
}

func TestACompactionRefusesToLoseValues(t *testing.T) {
	s, row := schemaOf(t, "n:long d:double m:decimal(9,2) z:int"), `{"n":1,"d":1,"m":"1","z":1}`+"\n{}"
	f, file := compacted(t, s, 0, row)
	for _, columns := range []string{
		"n:long d:double m:decimal(9,2)", // z is newer than this schema, and was not dropped
		"n:int d:double m:decimal(9,2) z:int",
		"n:long d:float m:decimal(9,2) z:int",
		"n:long d:double m:decimal(8,2) z:int",
		"n:long d:double m:decimal(12,3) z:int",
		"n:timestamp d:double m:decimal(9,2) z:int",
		"n:long! d:double m:decimal(9,2) z:int",
		"n:long d:double m:decimal(9,2) z:int more:int!",
	} {
		into := schemaOf(t, columns)
		if rows.NewCompactor(into, io.Discard, 0, 0).AddFile(at(1), mustFile(t, s, row).Bytes) == nil {
			t.Errorf("a write was compacted into %s", columns)
		}
		if addCompacted(t, rows.NewCompactor(into, io.Discard, 0, 0), f, file) == nil {
			t.Errorf("a group was compacted into %s", columns)
		}
	}
}

func TestAnOldVersionIsReadFromAFileWithWiderColumns(t *testing.T) {
	const row = `{"n":-7,"f":0.1,"m":"-1.25"}` + "\n"
	old, wide := schemaOf(t, "n:int f:float m:decimal(9,2)"), schemaOf(t, "n:long f:double m:decimal(30,2)")
	var out bytes.Buffer
	m := rows.NewCompactor(wide, &out, 0, 0)
	err := errors.Join(m.AddFile(at(1), mustFile(t, old, row).Bytes),
		m.AddFile(at(2), mustFile(t, wide, `{"n":-9000000000,"f":1e300,"m":"1e27"}`).Bytes))
	f, closing := m.Close()
	if err := errors.Join(err, closing); err != nil {
		t.Fatal(err)
	}
	for _, where := range []string{"n.eq.-7", "f.eq.0.1", "m.eq.-1.25"} {
		if got := picked(t, old, &f, out.Bytes(), 1, where); got != row {
			t.Errorf("where %s gave %q", where, got)
		}
	}
}
