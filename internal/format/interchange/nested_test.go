package interchange

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/model/data"
)

func tableWith(name, spelt string) table.Schema {
	return table.NewRoot("t", table.Schema{{Name: name, Type: must(table.ParseType(spelt))}}).Schema
}

func TestArrowsNestedTypesConvertFieldByField(t *testing.T) {
	number, text := arrow.PrimitiveTypes.Int8, arrow.BinaryTypes.StringView
	pair := arrow.StructOf(arrow.Field{Name: "key", Type: text, Nullable: true}, arrow.Field{Name: "value", Type: number, Nullable: true})
	for _, c := range []struct {
		column       string
		from         arrow.DataType
		values, want string
	}{
		{"list<double>", arrow.FixedSizeListOf(2, number), `[[1,null]]`, `{"v":[1,null]}`},
		{"list<string>", arrow.LargeListOf(dictionary), `[["a","a"]]`, `{"v":["a","a"]}`},
		{"struct<value:long,other:int,key:string>", pair, `[{"key":"k","value":1}]`, `{"v":{"value":1,"other":null,"key":"k"}}`},
		{"struct<key:string>", pair, `[{"key":"k","value":1}]`, `no column "v.value"`},
		{"map<string,int>", arrow.ListOf(pair), `[[{"key":"k","value":1}]]`, `{"v":{"k":1}}`},
		{"map<string,int>", arrow.ListOf(pair), `[[{"key":"k"},{"key":"k"}]]`, "each key once"},
		{"json", arrow.MapOf(number, arrow.ListOf(pair)), `[[{"key":1,"value":[{"key":"["},null]}]]`, `{"v":{"1":[{"key":"[","value":null},null]}}`},
		{"list<date>", arrow.ListOf(number), `[[1]]`, `"v.element" is date`},
	} {
		s := tableWith("v", c.column)
		f, err := FromArrow(s, arrowStream("v", arrayOf(c.from, c.values)), limit)
		expect(t, s, c.column, f, err, c.want)
	}
}

func TestAListOfNullsThatTakeNoBytesIsBounded(t *testing.T) {
	offsets := memory.NewBufferBytes(arrow.Int32Traits.CastToBytes([]int32{0, 1 << 30}))
	list := array.NewData(arrow.ListOf(arrow.Null), 1, []*memory.Buffer{nil, offsets}, []arrow.ArrayData{array.NewNull(1 << 30).Data()}, 0, 0)
	for _, spelt := range []string{"list<int>", "json"} {
		if _, err := FromArrow(tableWith("v", spelt), arrowStream("v", array.MakeFromData(list)), 1<<16); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s got %v", spelt, err)
		}
	}
}

func dataFileOf(s table.Schema, ndjson []byte) []byte {
	var out bytes.Buffer
	m := rows.NewCompactor(s, &out, 0, 0)
	must(0, m.AddFile(rows.Place{Version: 1}, must(rows.FromNDJSON(s, ndjson)).Bytes))
	must(m.Close())
	return out.Bytes()
}

func TestOddNestedValuesAreReadFromParquet(t *testing.T) {
	for seed := range uint64(150) {
		r := data.NewRandom(seed)
		r.Nests = true
		columns := []data.Column{r.Column(0)}
		s, want := tableWith(columns[0].Name, columns[0].Type), r.Rows(columns, r.Count(1100), 0)
		b := rows.NewBuilder(s)
		err := ReadParquet(dataFileOf(s, r.NDJSON(columns, want)), s, withoutLineage, func(row []Value) error { return AddRow(b, s, row) })
		if err == nil {
			err = data.Diff(columns, must(data.FromNDJSON(columns, []byte(asNDJSON(s, must(b.File()))))), want)
		}
		if err != nil {
			t.Errorf("seed %d, %s: %v", seed, s[0].Type, err)
		}
	}
}

var withoutLineage = ParquetOptions{Ignore: func(id table.FieldID) bool { return id >= rows.VersionFieldID }}

func TestDamagedOrSwollenNestedParquetTakesBoundedMemory(t *testing.T) {
	read := func(body []byte, s table.Schema) error {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := ReadParquet(body, s, withoutLineage, func([]Value) error { return nil })
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; err != nil && !errors.Is(err, table.ErrInvalid) || taken > 3*maxGroupMemory {
			t.Fatalf("it took %d MiB, and gave %v", taken>>20, err)
		}
		return err
	}
	s := tableWith("c", "list<map<string,struct<a:int>>>")
	body := dataFileOf(s, []byte(`{"c":[{"k":{"a":1},"l":null},{}]}`+"\n{}"))
	for i := range body {
		body[i] ^= 0x7f
		_ = read(body, s) // Many bytes don't matter.
		body[i] ^= 0x7f
	}
	// One row repeats a dictionary's value, or a null, far beyond what a row may hold.
	list := parquet.List(parquet.Optional(parquet.Encoded(parquet.String(), &parquet.RLEDictionary)))
	for count, value := range map[int]parquet.Value{600: parquet.ByteArrayValue(make([]byte, 1<<20)).Level(1, 2, 0), 4 << 20: parquet.Value{}.Level(1, 1, 0)} {
		values := slices.Repeat([]parquet.Value{value}, count)
		values[0] = value.Level(0, value.DefinitionLevel(), 0)
		var out bytes.Buffer
		w := parquet.NewWriter(&out, parquet.NewSchema("t", parquet.Group{"c": parquet.FieldID(list, 1)}), parquet.SkipPageBounds("c", "list", "element"), parquet.DataPageStatistics(false))
		must(w.WriteRows([]parquet.Row{values}))
		must(0, w.Close())
		err := read(out.Bytes(), tableWith("c", "list<string>"))
		if t.Log(err); err == nil {
			t.Errorf("a row of %d values was taken", count)
		}
	}
}
