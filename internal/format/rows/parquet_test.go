package rows_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// at places the one write of a version. Its rows have ids above those of earlier versions.
func at(version uint64) rows.Place {
	return rows.Place{Version: version, FirstRow: table.RowID(version << 20)}
}

// compacted returns a data file with a version for each body.
func compacted(t testing.TB, s table.Schema, groupBytes int, bodies ...string) (table.DataFile, []byte) {
	t.Helper()
	var out bytes.Buffer
	m := rows.NewCompactor(s, &out, groupBytes, 0)
	for i, body := range bodies {
		if err := m.AddFile(at(uint64(i+1)), mustFile(t, s, body).Bytes); err != nil {
			t.Fatal(err)
		}
	}
	f, err := m.Close()
	if err != nil {
		t.Fatal(err)
	}
	return f, out.Bytes()
}

func cut(file []byte, extents ...table.Extent) (parts [][]byte) {
	for _, e := range extents {
		parts = append(parts, file[e.Offset:][:e.Length])
	}
	return parts
}

func TestAGeneralReaderSeesIcebergsTypesAndFieldIDs(t *testing.T) {
	s := schemaOf(t, everyType)
	f, file := compacted(t, s, 1, everyValue+everyNull, everyValue)
	if f.Size != int64(len(file)) || f.Checksum != table.Checksum(file) || f.Rows != 3 || f.First != 1 || f.Last != 2 {
		t.Errorf("a file of %d bytes is described as %+v", len(file), f)
	}
	opened, err := parquet.OpenFile(bytes.NewReader(file), f.Size)
	if err != nil {
		t.Fatal(err)
	}
	const want = `message table {
	optional boolean z = 1;
	optional int32 i (INT(32,true)) = 2;
	optional int64 l (INT(64,true)) = 3;
	optional float f = 4;
	optional double d = 5;
	optional int32 m (DECIMAL(9,2)) = 6;
	optional int64 n (DECIMAL(18,0)) = 7;
	optional fixed_len_byte_array(16) w (DECIMAL(38,10)) = 8;
	optional fixed_len_byte_array(9) x (DECIMAL(20,20)) = 9;
	optional int32 day (DATE) = 10;
	optional int64 ts (TIMESTAMP(isAdjustedToUTC=false,unit=MICROS)) = 11;
	optional int64 tz (TIMESTAMP(isAdjustedToUTC=true,unit=MICROS)) = 12;
	optional binary s (STRING) = 13;
	optional fixed_len_byte_array(16) u (UUID) = 14;
	optional binary a.b = 15;
	required int64 _last_updated_sequence_number (INT(64,true)) = 2147483539;
	required int64 _row_id (INT(64,true)) = 2147483540;
}`
	if got := opened.Schema().String(); got != want {
		t.Errorf("the schema is %s", got)
	}
	// Through the library's own reader, so that our encoder and decoder cannot share a mistake.
	read := make([]parquet.Row, 4)
	n, _ := parquet.NewReader(opened).ReadRows(read)
	if got := fmt.Sprint(read[0][1:4], read[0][5], read[0][9:11], read[1][0].IsNull(), read[2][len(s):], read[1][len(s)+1]); n != 3 ||
		got != "[-2147483648 9223372036854775807 1.1] -999999999 [-719162 -1] true [2 2097152] 1048577" {
		t.Errorf("read %d rows, with %s", n, got)
	}
}

func TestBoundsAreInIcebergsBinaryForm(t *testing.T) {
	for _, c := range []struct{ typ, low, high, want string }{
		{"boolean", `false`, `true`, "00 01"},
		{"int", `-2`, `1`, "feffffff 01000000"},
		{"double", `-2`, `1`, "00000000000000c0 000000000000f03f"},
		{"double", `-5`, `-0.0`, "00000000000014c0 0000000000000000"},
		{"float", `0`, `0`, "00000080 00000000"},
		{"decimal(9,2)", `"-1.28"`, `"1.28"`, "80 0080"},
		{"decimal(38,0)", `"-129"`, `"0"`, "ff7f 00"},
		{"timestamptz", `"1970-01-01T00:00:00Z"`, `"1970-01-01T00:00:01Z"`, "0000000000000000 40420f0000000000"},
		{"string", `"a"`, `"é"`, "61 c3a9"},
		{"string", `"a"`, `"` + strings.Repeat("z", 65) + `"`, " "},
	} {
		f, _ := compacted(t, schemaOf(t, "v:"+c.typ), 1, `{"v":`+c.high+`}`, `{}`, `{"v":`+c.low+`}`)
		stats := f.Columns[0]
		if got := hex.EncodeToString(stats.Lower) + " " + hex.EncodeToString(stats.Upper); got != c.want || stats.Nulls != 1 {
			t.Errorf("%s has the bounds %q and %d nulls, want %q", c.typ, got, stats.Nulls, c.want)
		}
	}
}

// Filters outlive the build that made them. If this fails, lookups would miss rows in existing tables.
func TestFiltersKeepTheirStoredForm(t *testing.T) {
	s, body := schemaOf(t, "parcel:string n:long"), `{"parcel":"P1","n":7}`
	f, file := compacted(t, s, 0, body)
	got := fmt.Sprintf("%x", cut(file, rows.Index(&f)...)[0])
	if want := "004000808000000200210000102000004008000000080020008020001200000086dc1400"; got != want {
		t.Errorf("the index is %s", got)
	}
}

func TestBuilderTakesValuesAsVectorsGiveThem(t *testing.T) {
	s := schemaOf(t, everyType)
	from, err := rows.Decode(s, mustFile(t, s, everyValue).Bytes)
	if err != nil {
		t.Fatal(err)
	}
	b := rows.NewBuilder(s)
	for c, column := range slices.Backward(s) {
		switch v := &from.Columns[c]; column.Type.Primitive {
		case table.Float, table.Double:
			err = errors.Join(err, b.Float(c, v.Float(0)))
		case table.String, table.Binary, table.UUID, table.Decimal:
			err = errors.Join(err, b.Bytes(c, v.Bytes(0)))
		default:
			err = errors.Join(err, b.Int(c, v.Int(0)))
		}
	}
	err = errors.Join(err, b.EndRow(), b.EndRow())
	for c := range s {
		err = errors.Join(err, b.Text(c, from.Columns[c].AppendText(nil, 0)))
	}
	err = errors.Join(err, b.EndRow())
	f, fileErr := b.File()
	if err := errors.Join(err, fileErr); err != nil {
		t.Fatal(err)
	}
	if got := readBack(t, s, f); got != everyValue+everyNull+everyValue {
		t.Error(got)
	}
	b = rows.NewBuilder(s)
	tooWide := from.Columns[s.Index("w")].Bytes(0)
	for i, err := range []error{b.Int(0, 2), b.Float(1, 1), b.Float(3, 1e39), b.Bytes(5, tooWide), b.Int(9, 1<<30)} {
		if !errors.Is(err, table.ErrInvalid) {
			t.Errorf("bad value %d gave the error %v", i, err)
		}
	}
}

// Checksums keep damage from the decoder. These show that it would not crash a node even so.

func FuzzDecode(f *testing.F) {
	s := schemaOf(f, everyType)
	f.Add(mustFile(f, s, everyValue+everyNull).Bytes)
	f.Add(mustFile(f, s, strings.Repeat(everyValue+everyNull, 500)).Bytes)
	f.Add(mustFile(f, s, strings.Repeat(`{"d":1.25,"m":"1","s":"ab"}`+"\n"+`{"d":7,"m":"2","s":"ac"}`+"\n{}\n", 4)).Bytes)
	f.Fuzz(func(t *testing.T, file []byte) {
		n, err := rows.Count(s, file)
		if err != nil && !errors.Is(err, rows.ErrMalformed) {
			t.Fatal(err)
		}
		if err == nil && n < 10_000 {
			readBack(t, s, rows.File{Bytes: file, Rows: n})
			m := rows.NewCompactor(s, io.Discard, 0, 0)
			if m.AddFile(at(1), file) == nil {
				_, _ = m.Close() // it must only not panic
			}
		}
	})
}

func FuzzReadCompacted(f *testing.F) {
	s := schemaOf(f, "s:string w:decimal(38,10) i:int!")
	described, file := compacted(f, s, 1, strings.Repeat(`{"s":"a","i":1}`+"\n", 9)+`{"w":"1","i":2}`, `{"s":"b","i":1}`)
	f.Add(0, []byte{}, "s.eq.a")
	f.Add(int(described.Footer.Offset), []byte("\x49\xfc\xff\xff\xff\xff\x07"), "s.eq.a") // two billion row groups
	f.Add(int(described.Footer.Offset)+200, []byte{1}, "w.ge.-1e3")
	f.Fuzz(func(_ *testing.T, at int, damage []byte, where string) {
		file := slices.Clone(file)
		copy(file[uint(at)%uint(len(file)):], damage)
		selection, err := rows.NewSelection(s, []string{where}, nil)
		footer, footerErr := rows.ParseFooter(&described, cut(file, described.Footer)[0])
		if err != nil || footerErr != nil {
			return
		}
		for i := range footer.Groups {
			g := &footer.Groups[i]
			selection.NeedsGroup(g, cut(file, selection.Stripes(&described)...))
			_ = selection.Reader(0, 1).FromGroup(g, cut(file, selection.Chunks(g)...), func(b *rows.Batch) error {
				b.AppendNDJSON(nil)
				return nil
			})
		}
	})
}
