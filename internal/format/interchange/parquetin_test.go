package interchange

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// oneColumn returns a file, written by another library than the one that reads it, whose column has the field id 1.
func oneColumn(t testing.TB, node parquet.Node, values []parquet.Value, options ...parquet.WriterOption) []byte {
	t.Helper()
	var out bytes.Buffer
	w := parquet.NewWriter(&out, append(options, parquet.NewSchema("t", parquet.Group{"c": parquet.FieldID(node, 1)}))...)
	for _, v := range values {
		definition := 0
		if node.Optional() && !v.IsNull() {
			definition = 1
		}
		if _, err := w.WriteRows([]parquet.Row{{v.Level(0, definition, 0)}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

// throughBuilder returns a file's rows as NDJSON.
func throughBuilder(body []byte, columns table.Schema) (string, error) {
	b, count := rows.NewBuilder(columns), 0
	err := ReadParquet(body, columns, ParquetOptions{}, func(row []Value) error {
		if count++; count > 100_000 {
			return table.Invalidf("too many rows")
		}
		return AddRow(b, columns, row)
	})
	if err != nil {
		return "", err
	}
	file, err := b.File()
	if err != nil {
		return "", err
	}
	batch, err := rows.Decode(columns, file.Bytes)
	return string(batch.AppendNDJSON(nil)), err
}

func columnOfType(t testing.TB, spelt string) table.Schema {
	spelt, required := strings.CutSuffix(spelt, "!")
	kind, err := table.ParseType(spelt)
	if err != nil {
		t.Fatal(err)
	}
	return table.Schema{{ID: 1, Name: "c", Type: kind, Required: required}}
}

var plainText = parquet.Encoded(parquet.String(), &parquet.Plain)

func TestParquetValuesAreCheckedAgainstTheirColumn(t *testing.T) {
	long, fixed := parquet.Int(64), func(b ...byte) parquet.Value { return parquet.FixedLenByteArrayValue(b) }
	for _, c := range []struct {
		column string
		node   parquet.Node
		value  any
		want   string // or empty, if the file must be refused
	}{
		{"long", parquet.Int(32), int32(-5), "-5"},
		{"long", parquet.Optional(long), nil, "null"},
		{"long!", parquet.Optional(long), nil, ""},
		{"int", long, int64(5), ""},
		{"long", parquet.Uint(64), int64(-1), ""},
		{"long", parquet.Timestamp(parquet.Microsecond), int64(5), ""},
		{"long", parquet.Repeated(long), int64(5), ""},
		{"long", parquet.Encoded(long, &parquet.DeltaBinaryPacked), int64(5), ""},
		{"long", parquet.Compressed(long, &parquet.Brotli), int64(5), ""},
		{"long", parquet.Compressed(long, &parquet.Gzip), int64(5), "5"},
		{"long", parquet.Compressed(long, &parquet.Snappy), int64(5), "5"},
		{"double", parquet.Leaf(parquet.FloatType), float32(0.5), "0.5"},
		{"float", parquet.Leaf(parquet.DoubleType), 0.1, ""},
		{"double", parquet.Leaf(parquet.DoubleType), math.NaN(), ""},
		{"timestamptz", parquet.Timestamp(parquet.Microsecond), int64(0), `"1970-01-01T00:00:00.000000Z"`},
		{"timestamptz", parquet.Timestamp(parquet.Microsecond), int64(math.MaxInt64), ""},
		{"timestamptz", parquet.Timestamp(parquet.Millisecond), int64(1), ""},
		{"timestamp", parquet.Timestamp(parquet.Microsecond), int64(1), ""},
		{"decimal(4,2)", parquet.Decimal(2, 4, parquet.Int32Type), int32(-9999), `"-99.99"`},
		{"decimal(4,2)", parquet.Decimal(2, 4, parquet.Int32Type), int32(10000), ""},
		{"decimal(4,2)", parquet.Decimal(1, 4, parquet.Int32Type), int32(1), ""},
		{"decimal(6,2)", parquet.Decimal(2, 4, parquet.FixedLenByteArrayType(2)), fixed(0xff, 0xfe), `"-0.02"`},
		{"string", plainText, "", `""`},
		{"string", plainText, "\xff", ""},
		{"json", plainText, "{", ""},
		{"uuid", parquet.Leaf(parquet.FixedLenByteArrayType(2)), fixed(1, 2), ""},
	} {
		value, isValue := c.value.(parquet.Value)
		if !isValue {
			value = parquet.ValueOf(c.value)
		}
		got, err := throughBuilder(oneColumn(t, c.node, []parquet.Value{value}), columnOfType(t, c.column))
		if c.want == "" && !errors.Is(err, table.ErrInvalid) || c.want != "" && got != `{"c":`+c.want+"}\n" {
			t.Errorf("%v as %s into %s gives %q, %v", c.value, c.node, c.column, got, err)
		}
	}
}

func withFooter(body, footer []byte) []byte {
	size := int(binary.LittleEndian.Uint32(body[len(body)-8:]))
	return slices.Concat(body[:len(body)-8-size], footer, binary.LittleEndian.AppendUint32(nil, uint32(len(footer))), []byte("PAR1"))
}

func marshal(t *testing.T, v any) []byte {
	b, err := thrift.Marshal(new(thrift.CompactProtocol), v)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// forged returns a file after edit has changed its footer, and the header of its first page.
func forged(t *testing.T, body []byte, edit func(*format.FileMetaData, *format.PageHeader)) []byte {
	file, err := parquet.OpenFile(bytes.NewReader(body), int64(len(body)))
	if err != nil {
		t.Fatal(err)
	}
	var page format.PageHeader
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(bytes.NewReader(body[4:]))).Decode(&page); err != nil {
		t.Fatal(err)
	}
	footer, before := file.Metadata(), len(marshal(t, &page))
	edit(footer, &page)
	header, chunk := marshal(t, &page), &footer.RowGroups[0].Columns[0].MetaData
	chunk.TotalCompressedSize += int64(len(header) - before)
	if chunk.DictionaryPageOffset > 0 {
		chunk.DataPageOffset += int64(len(header) - before)
	}
	return withFooter(slices.Concat(body[:4], header, body[4+before:]), marshal(t, footer))
}

func TestHostileParquetTakesLittleMemory(t *testing.T) {
	type (
		footer = format.FileMetaData
		page   = format.PageHeader
	)
	zeros, v1 := []parquet.Value{parquet.ByteArrayValue(make([]byte, 24<<20))}, parquet.DataPageVersion(1)
	quiet := []parquet.WriterOption{v1, parquet.SkipPageBounds("c"), parquet.SkipPageStatistics("c")}
	small := oneColumn(t, parquet.Encoded(parquet.String(), &parquet.RLEDictionary), []parquet.Value{parquet.ValueOf("a")}, v1)
	understate := func(_ *footer, p *page) { p.UncompressedPageSize = 100 }
	if _, err := throughBuilder(forged(t, small, func(*footer, *page) {}), columnOfType(t, "string")); err != nil {
		t.Fatalf("forging alone spoils a file: %v", err)
	}
	for name, body := range map[string][]byte{
		"a zstd bomb":       forged(t, oneColumn(t, parquet.Compressed(plainText, &parquet.Zstd), zeros, quiet...), understate),
		"a snappy bomb":     forged(t, oneColumn(t, parquet.Compressed(plainText, &parquet.Snappy), zeros, quiet...), understate),
		"a gzip bomb":       forged(t, oneColumn(t, parquet.Compressed(plainText, &parquet.Gzip), zeros, quiet...), understate),
		"a huge page":       forged(t, small, func(_ *footer, p *page) { p.UncompressedPageSize = 200 << 20 }),
		"a huge dictionary": forged(t, small, func(_ *footer, p *page) { p.DictionaryPageHeader.V.NumValues = math.MaxInt32 }),
		"many children":     forged(t, small, func(f *footer, _ *page) { f.Schema[0].NumChildren.V = 1 << 24 }),
		"too many rows":     forged(t, small, func(f *footer, _ *page) { f.RowGroups[0].NumRows = 2 }),
		"no field id":       forged(t, small, func(f *footer, _ *page) { f.Schema[1].FieldID = 0 }),
		"a strange field":   forged(t, small, func(f *footer, _ *page) { f.Schema[1].FieldID = 2 }),
		"deep structs":      withFooter(small, bytes.Repeat([]byte{0xfc}, maxFooterSize)),
		"deep lists":        withFooter(small, append([]byte{0xf9}, bytes.Repeat([]byte{0x19}, maxFooterSize-1)...)),
		"a long list":       withFooter(small, append([]byte{0x49, 0xfc, 0x80, 0x80, 0x40}, make([]byte, 1<<20)...)),
		"nothing":           nil,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := throughBuilder(body, columnOfType(t, "string"))
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, table.ErrInvalid) || taken > 20<<20 {
			t.Errorf("%s took %d MiB, and gave %v", name, taken>>20, err)
		}
	}
}

func FuzzReadParquet(f *testing.F) {
	values := []parquet.Value{parquet.ValueOf("a"), {}, parquet.ValueOf("bc"), parquet.ValueOf("a")}
	for _, node := range []parquet.Node{plainText, parquet.Encoded(parquet.String(), &parquet.RLEDictionary), parquet.Compressed(plainText, &parquet.Zstd)} {
		f.Add(oneColumn(f, parquet.Optional(node), values, parquet.DataPageVersion(1)))
		f.Add(oneColumn(f, parquet.Optional(node), values, parquet.DataPageVersion(2)))
	}
	f.Add(oneColumn(f, parquet.Decimal(2, 9, parquet.Int32Type), []parquet.Value{parquet.Int32Value(5)}))
	f.Add(oneColumn(f, parquet.Leaf(parquet.BooleanType), []parquet.Value{parquet.BooleanValue(true)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, column := range []string{"string", "decimal(9,2)", "boolean"} {
			if _, err := throughBuilder(body, columnOfType(t, column)); err != nil && !errors.Is(err, table.ErrInvalid) {
				t.Fatal(err)
			}
		}
	})
}

func TestAFootersListsAreBoundedTogether(t *testing.T) {
	// Each group has 60,000 column chunks of three bytes.
	group := slices.Concat(binary.AppendUvarint([]byte{0x19, 0xfc}, 60_000), bytes.Repeat([]byte{0x26, 0, 0}, 60_000), []byte{0x16, 0, 0x16, 0, 0})
	footer := slices.Concat([]byte{0x15, 2, 0x19, 0x1c, 0x48, 1, 'a', 0, 0x16, 0, 0x19, 0x5c}, bytes.Repeat(group, 5), []byte{0})
	_, err := throughBuilder(withFooter(oneColumn(t, plainText, nil), footer), columnOfType(t, "string"))
	if !errors.Is(err, table.ErrInvalid) || !strings.Contains(err.Error(), "lists too much") {
		t.Error(err)
	}
}
