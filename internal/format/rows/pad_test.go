package rows_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Rows that are older than most columns are compacted with newer ones, in a group of their own
// or a shared one, and that file is compacted again after one more column has been added.
func TestColumnsThatRowsLackAreNullInADataFile(t *testing.T) {
	newest := schemaOf(t, everyType+" last:string")
	s := newest[:len(newest)-1]
	for _, old := range []int{1, 9000, 70_000} {
		for _, groupBytes := range []int{0, 1} {
			var first, second bytes.Buffer
			m := rows.NewCompactor(s, &first, groupBytes, 0)
			narrow := mustFile(t, s[:1], strings.Repeat(`{"z":true}`+"\n", old)).Bytes
			err := errors.Join(m.AddFile(at(1), narrow), m.AddFile(at(2), mustFile(t, s, everyValue).Bytes), m.AddFile(at(3), narrow))
			f, closing := m.Close()
			if err := errors.Join(err, closing); err != nil {
				t.Fatal(err)
			}
			want := strings.Repeat(strings.Replace(everyNull, "null", "true", 1), old)
			want += everyValue + want
			checkPadded(t, s, f, first.Bytes(), want)

			m = rows.NewCompactor(newest, &second, groupBytes, 0)
			for _, g := range groupsOf(t, f, first.Bytes()) {
				err = errors.Join(err, m.AddGroup(&g, cut(first.Bytes(), g.Chunks...), cut(first.Bytes(), rows.Index(&f)...)))
			}
			if f, closing = m.Close(); errors.Join(err, closing) != nil {
				t.Fatal(err, closing)
			}
			checkPadded(t, newest, f, second.Bytes(), strings.ReplaceAll(want, "}", `,"last":null}`))
		}
	}
}

func groupsOf(t testing.TB, f table.DataFile, file []byte) []rows.Group {
	t.Helper()
	footer, err := rows.ParseFooter(&f, cut(file, f.Footer)[0])
	if err != nil {
		t.Fatal(err)
	}
	return footer.Groups
}

// checkPadded also has the library read the file, since our reader never opens a chunk of nulls.
func checkPadded(t *testing.T, s table.Schema, f table.DataFile, file []byte, want string) {
	t.Helper()
	selection, err := rows.NewSelection(s, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	var got []byte
	for _, g := range groupsOf(t, f, file) {
		for _, e := range g.Chunks {
			if table.Checksum(cut(file, e)[0]) != e.Checksum {
				t.Fatal("a chunk has the wrong checksum")
			}
		}
		err = errors.Join(err, selection.Reader(0, 3).FromGroup(&g, cut(file, g.Chunks...), func(b *rows.Batch) error {
			got = (&rows.Batch{Schema: s, Rows: b.Rows, Columns: b.Columns[:len(s)]}).AppendNDJSON(got)
			return nil
		}))
	}
	if err != nil || string(got) != want {
		t.Fatalf("read %d bytes, not %d: %v", len(got), len(want), err)
	}

	reader, row := parquet.NewReader(bytes.NewReader(file)), make([]parquet.Row, 1)
	nulls := make([]int64, len(s)+1)
	for !errors.Is(err, io.EOF) {
		var n int
		if n, err = reader.ReadRows(row); err != nil && !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		for _, v := range row[0][:n*len(nulls)] {
			if v.IsNull() {
				nulls[v.Column()]++
			}
		}
	}
	for c, column := range s {
		if want := int64(strings.Count(want, `"`+column.Name+`":null`)); nulls[c] != want || f.Columns[c].Nulls != want {
			t.Errorf("column %s has %d nulls and claims %d, want %d", column.Name, nulls[c], f.Columns[c].Nulls, want)
		}
	}
}

func TestAColumnWithALongValueHasNoBoundsButCountsItsNulls(t *testing.T) {
	long := `{"a.b":"m` + strings.Repeat("x", rows.TextPiece) + `"}`
	f, _ := compacted(t, schemaOf(t, "a.b:string n:int"), 0, `{"a.b":"a"}`, long, `{"n":1}`, `{"a.b":"z"}`)
	if s, n := f.Columns[0], f.Columns[1]; s.Lower != nil || s.Upper != nil || s.Nulls != 1 || n.Lower == nil {
		t.Errorf("the columns are described as %+v", f.Columns)
	}
}
