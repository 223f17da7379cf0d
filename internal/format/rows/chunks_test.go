package rows

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// One encoder serves all rounds, so nothing of one file, such as a bound or a dictionary's entry, may get into the next.
func TestChunksAreThoseOfTheLibrary(t *testing.T) {
	var s table.Schema
	for i, name := range []string{
		"boolean", "int", "long", "long", "float", "double", "decimal(9,2)", "decimal(18,2)", "decimal(25,2)", "date", "timestamp", "timestamptz",
		"uuid", "string", "binary", "json", "list<string>", "map<string,list<long>>", "struct<a:int,b:struct<c:string>>",
	} {
		typ, err := table.ParseType(name)
		if err != nil {
			t.Fatal(err)
		}
		s = append(s, table.Column{Name: string(rune('a' + i)), Type: typ, Required: i == 3})
	}
	s = WithLineage(table.NewRoot("t", s).Schema)
	random, encoder := rand.New(rand.NewPCG(1, 2)), new(chunkEncoder)
	for round := range 120 {
		b := NewBatch(s)
		b.Rows = []int{1, 2, 9, 100, 700, pageRows + 1}[round%6]
		for c := range b.Columns {
			values := oddValues{random, random.IntN(3), random.Int64N(200) - 100, 1 << random.IntN(28)}
			for range b.Rows {
				values.add(&b.Columns[c], s[c].Required)
			}
		}
		sparse := &Batch{Schema: s, Rows: b.Rows, Columns: slices.Clone(b.Columns)}
		for c, v := range b.Columns {
			if v.inner == nil && !v.hasValue() && random.IntN(2) == 0 {
				sparse.Columns[c] = *newVector(v.Type)
			}
		}
		var ours bytes.Buffer
		out := splicer{w: &ours, schema: s}
		if _, err := out.encodeGroup(encoder, sparse, func() {}); err != nil {
			t.Fatal(err)
		}
		if _, err := out.close(); err != nil {
			t.Fatal(err)
		}
		got, want := dissect(t, ours.Bytes(), nil), dissect(t, byLibrary(t, b, out.meta.RowGroups[0].Columns), b.leafPaths())
		for i := range max(len(got), len(want)) {
			if got[i] != want[i] {
				t.Fatalf("round %d, part %d:\n got %.2000q\nwant %.2000q", round, i, got[i], want[i])
			}
		}
	}
}

type oddValues struct {
	*rand.Rand
	nulls         int // in two
	least, spread int64
}

func (o oddValues) add(v *Vector, required bool) {
	switch n := o.least + o.Int64N(o.spread) - o.spread/2; {
	case !required && o.IntN(2) < o.nulls:
		v.addNull()
	case v.inner != nil:
		entries := 1
		if v.Type.Repeats() {
			entries = o.IntN(3)
		}
		for range entries {
			for f := range v.inner.Columns {
				o.add(&v.inner.Columns[f], v.inner.Schema[f].Required)
			}
			v.inner.Rows++
		}
		v.nulls, v.offsets = append(v.nulls, false), append(v.offsets, uint32(v.inner.Rows))
	case isSixteenBytes(v.Type):
		v.addWide(wideOfInt(n))
	case hasBytes(v.Type):
		text := binary.BigEndian.AppendUint64(make([]byte, uint64(o.least)%5*15), uint64(n))
		v.addBytes(text[:len(text)-int(uint64(n)%9)])
	case isFloat(v.Type):
		v.addFloat(math.Copysign(float64(float32(n)), float64(o.Int64N(200)-100+o.least)))
	case v.Type.Primitive == table.Boolean:
		v.addInt(n & 1)
	case v.Type.Primitive == table.Long && o.least%4 == 0:
		v.addInt(math.MaxInt64 + n - o.least)
	default:
		v.addInt(n)
	}
}

// byLibrary has parquet.Writer make a file of b, in the encodings that our chunks have.
func byLibrary(t *testing.T, b *Batch, ours []format.ColumnChunk) []byte {
	var file bytes.Buffer
	w := parquet.NewGenericWriter[any](&file, parquet.NewSchema("table", encodedLike(recordOf(b.Schema), &ours)),
		parquet.DataPageVersion(1), parquet.DataPageStatistics(false), parquet.DeprecatedDataPageStatistics(false),
		parquet.Compression(&parquet.Zstd), &parquet.WriterConfig{CreatedBy: "turntable version 1"})
	for c, path := range b.leafPaths() {
		leaf := path.leaf()
		for lo := 0; lo < b.Rows; lo += pageRows {
			var page pageLevels
			path.addLevels(&page, lo, min(lo+pageRows, b.Rows), 0)
			values := make([]parquet.Value, len(page.definitions))
			for i, definition := range page.definitions {
				if definition == leaf.around.of(leaf.column).definition {
					values[i], page.rows = libraryValue(leaf.Vector, int(page.rows[0])), page.rows[1:]
				}
				values[i] = values[i].Level(int(page.repetitions[i]), int(definition), 0)
			}
			if _, err := w.ColumnWriters()[c].WriteRowValues(values); err != nil || w.ColumnWriters()[c].Flush() != nil {
				t.Fatal(err)
			}
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// withFields is a group whose fields have been replaced.
type withFields struct {
	parquet.Node
	fields []parquet.Field
}

func (w withFields) Fields() []parquet.Field { return w.fields }

func encodedLike(node parquet.Node, chunks *[]format.ColumnChunk) parquet.Node {
	if node.Leaf() {
		encodings := slices.DeleteFunc(slices.Clone((*chunks)[0].MetaData.Encoding), func(e format.Encoding) bool { return e == format.RLE })
		*chunks = (*chunks)[1:]
		return parquet.Encoded(node, parquet.LookupEncoding(slices.Max(encodings)))
	}
	group := withFields{Node: node}
	for _, f := range node.Fields() {
		group.fields = append(group.fields, field{encodedLike(f, chunks), f.Name()})
	}
	return group
}

func libraryValue(v *Vector, row int) parquet.Value {
	kind, width := storage(v.Type)
	var n int64
	if !hasBytes(v.Type) {
		n = v.Int(row)
	} else if kind != parquet.ByteArray {
		n = int64(binary.BigEndian.Uint64(v.Bytes(row)[8:]))
	}
	switch kind {
	case parquet.ByteArray:
		return parquet.ByteArrayValue(v.Bytes(row))
	case parquet.FixedLenByteArray:
		return parquet.FixedLenByteArrayValue(v.Bytes(row)[wideSize-width:])
	case parquet.Boolean:
		return parquet.BooleanValue(n != 0)
	case parquet.Float:
		return parquet.FloatValue(float32(v.Float(row)))
	case parquet.Double:
		return parquet.DoubleValue(v.Float(row))
	case parquet.Int32:
		return parquet.Int32Value(int32(n))
	default:
		return parquet.Int64Value(n)
	}
}

// dissect returns a file's metadata and pages, without what depends on how well they were compressed.
// Given the leaves, it changes their bounds in the ways that setBounds explains.
func dissect(t *testing.T, file []byte, leaves []leafPath) (parts []string) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	add := func(v any) {
		text, err := json.Marshal(v)
		check(err)
		parts = append(parts, string(text))
	}
	footer, err := footerOf(file)
	check(err)
	meta, err := newThriftReader().readFooter(footer)
	check(err)
	add([]any{meta.Version, meta.Schema, meta.NumRows, meta.CreatedBy, meta.ColumnOrders})
	d := &decoder{thrift: newThriftReader()}
	for i, column := range meta.RowGroups[0].Columns {
		m, s := &column.MetaData, &column.MetaData.Statistics
		offset, length := chunkRange(m)
		for c := (chunk{meta: m, pages: file[offset:][:length]}); len(c.pages) > 0; {
			before := len(c.pages)
			body, err := d.nextPage(&c)
			check(err)
			page, err := d.decompress(&c, body)
			check(err)
			if m.TotalUncompressedSize -= int64(before - len(c.pages) - len(body)); d.header.Type == format.DictionaryPage {
				offset += int64(before - len(c.pages))
			}
			d.header.CompressedPageSize, d.header.CRC = 0, d.header.CRC-int32(crc32.ChecksumIEEE(body))
			add(d.header)
			parts = append(parts, string(page))
		}
		m.DataPageOffset, m.DictionaryPageOffset, m.TotalCompressedSize = m.DataPageOffset-offset, 0, 0
		switch {
		case leaves == nil:
		case leaves[i].leaf().Type.Primitive == table.UUID:
			s.MinValue, s.MaxValue, m.EncodingStats = nil, nil, nil
		case max(len(s.MinValue), len(s.MaxValue)) > maxBoundSize:
			s.MinValue, s.MaxValue = nil, nil
		case isFloat(leaves[i].leaf().Type):
			s.MinValue, s.MaxValue = signZero(s.MinValue, 0x80), signZero(s.MaxValue, 0)
		}
		if leaves != nil && m.Type == format.ByteArray { // The library leaves this out if there is a dictionary.
			m.SizeStatistics.UnencodedByteArrayDataBytes = int64(len(leaves[i].leaf().data))
		}
		slices.SortFunc(m.EncodingStats, func(a, b format.PageEncodingStats) int { return int(a.PageType - b.PageType) })
		add(m)
	}
	return parts
}
