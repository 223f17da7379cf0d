package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// pageRows is the most rows in a page, and so the least that a lookup must decode.
const pageRows = 8192

// chunkEncoder turns vectors into Parquet column chunks, and keeps its memory from one to the next.
//
// It uses the library's Thrift, RLE and zstd encoders, but not its writer, which takes a parquet.Value
// for each value and hashes it again for a dictionary. See journal/r3-4-maintenance-cpu.md.
type chunkEncoder struct {
	meta   format.ColumnMetaData
	output bytes.Buffer
	thrift *thrift.Encoder // writes to output

	rows               []int32 // those with a value
	distinct           distinctValues
	page, runs, packed []byte
}

// encode returns the chunk of v's rows, which is valid until the next call. If the column is one that
// rows are looked up by, it also appends its keys to e.distinct.keys.
func (e *chunkEncoder) encode(c *table.Column, v *Vector, yield func()) (format.ColumnMetaData, []byte, error) {
	e.rows = v.appendValued(e.rows[:0])
	rows, distinct := e.rows, e.rows
	if isKey(c.Type) {
		distinct = e.distinct.find(c.ID, v, rows)
	}
	e.begin(c, v.Len(), len(rows))
	e.meta.Statistics.MinValue, e.meta.Statistics.MaxValue = v.bounds(distinct)
	if hasLength(c.Type) {
		e.meta.SizeStatistics.UnencodedByteArrayDataBytes = int64(len(v.data))
	}

	var err error
	encoding, positions := format.Plain, e.distinct.positions
	if isKey(c.Type) && len(distinct) > 0 && len(distinct) <= v.Len()/2 {
		e.page = v.appendPlain(e.page[:0], distinct)
		header := format.DictionaryPageHeader{NumValues: int32(len(distinct)), Encoding: format.Plain}
		err = e.endPage(format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(header)}, format.Plain)
		// Offsets are as if the chunk began a file, since zero would mean that there is no dictionary.
		e.meta.DictionaryPageOffset, encoding = int64(len(magic)), format.RLEDictionary
		e.meta.DataPageOffset += int64(e.output.Len())
		e.meta.Encoding = append(e.meta.Encoding, encoding)
	}
	for first := 0; first < v.Len() && err == nil; first += pageRows {
		yield()
		count := min(pageRows, v.Len()-first)
		values, _ := slices.BinarySearch(rows, int32(first+count))
		if err = e.beginPage(c, v.nulls[first:][:count]); err != nil {
			break
		}
		if encoding == format.Plain {
			e.page = v.appendPlain(e.page, rows[:values])
		} else if e.runs, err = parquet.RLEDictionary.EncodeInt32(e.runs, positions[:values]); err == nil {
			e.page, positions = append(e.page, e.runs...), positions[values:]
		} else {
			break
		}
		rows = rows[values:]
		header := format.DataPageHeader{
			NumValues: int32(count), Encoding: encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
		}
		err = e.endPage(format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(header)}, encoding)
	}
	if err != nil {
		return e.meta, nil, fmt.Errorf("encoding column %q: %w", c.Name, err)
	}
	correctBounds(c.Type, &e.meta)
	e.meta.TotalCompressedSize = int64(e.output.Len())
	return e.meta, e.output.Bytes(), nil
}

func (e *chunkEncoder) begin(c *table.Column, rows, values int) {
	if e.thrift == nil {
		e.thrift = thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(&e.output))
	}
	e.output.Reset()
	e.meta = format.ColumnMetaData{
		Encoding: []format.Encoding{format.Plain}, Codec: format.Zstd, NumValues: int64(rows),
		DataPageOffset: int64(len(magic)), Statistics: format.Statistics{NullCount: int64(rows - values)},
	}
	if !c.Required {
		e.meta.Encoding = append(e.meta.Encoding, format.RLE)
	}
}

// beginPage starts e.page with the definition levels, which say which rows have a value.
func (e *chunkEncoder) beginPage(c *table.Column, nulls []bool) (err error) {
	if c.Required {
		e.page = e.page[:0]
		return nil
	}
	levels := slices.Grow(e.page[:0], len(nulls))[:len(nulls)]
	for i, null := range nulls {
		level := byte(1)
		if null {
			level = 0
		}
		levels[i] = level
	}
	e.runs, err = levelEncoding.EncodeLevels(e.runs, levels)
	e.page = append(binary.LittleEndian.AppendUint32(levels[:0], uint32(len(e.runs))), e.runs...)
	return err
}

// endPage compresses e.page, and adds it to the chunk.
func (e *chunkEncoder) endPage(header format.PageHeader, encoding format.Encoding) error {
	e.packed = appendCompressed(e.packed[:0], e.page)
	header.UncompressedPageSize, header.CompressedPageSize = int32(len(e.page)), int32(len(e.packed))
	header.CRC = int32(crc32.ChecksumIEEE(e.packed))
	before := e.output.Len()
	if err := e.thrift.Encode(&header); err != nil {
		return err
	}
	e.meta.TotalUncompressedSize += int64(e.output.Len() - before + len(e.page))
	e.output.Write(e.packed)
	if stats := e.meta.EncodingStats; len(stats) == 0 || stats[len(stats)-1].PageType != header.Type {
		e.meta.EncodingStats = append(stats, format.PageEncodingStats{PageType: header.Type, Encoding: encoding})
	}
	e.meta.EncodingStats[len(e.meta.EncodingStats)-1].Count++
	return nil
}

// trim lets go of what long values have made larger than most bytes.
func (e *chunkEncoder) trim(most int) {
	if e.output.Cap()+cap(e.page)+cap(e.packed) > most {
		e.output, e.page, e.packed = bytes.Buffer{}, nil, nil
	}
}

func (e *chunkEncoder) held() int {
	d := &e.distinct
	return e.output.Cap() + cap(e.page) + cap(e.packed) + 8*cap(d.keys) + 4*(cap(e.rows)+cap(d.slots)+cap(d.rows)+cap(d.positions))
}

// hasLength reports whether a plainly encoded value of this type is led by its length.
func hasLength(t table.Type) bool { return t.Primitive == table.String || t.Primitive == table.Binary }

// appendPlain appends the listed rows, none of which is null, in Parquet's plain encoding.
func (v *Vector) appendPlain(dst []byte, rows []int32) []byte {
	kind, width := storage(v.Type)
	dst, le := slices.Grow(dst, width*len(rows)), binary.LittleEndian
	switch {
	case kind == parquet.ByteArray:
		if len(rows) > 0 {
			dst = slices.Grow(dst, 4*len(rows)+int(v.offsets[rows[len(rows)-1]+1]-v.offsets[rows[0]]))
		}
		for _, row := range rows {
			b := v.Bytes(int(row))
			dst = append(le.AppendUint32(dst, uint32(len(b))), b...)
		}
	case kind == parquet.FixedLenByteArray:
		for _, row := range rows {
			dst = append(dst, v.Bytes(int(row))[wideSize-width:]...)
		}
	case hasBytes(v.Type): // a decimal that fits in an integer
		for _, row := range rows {
			dst = le.AppendUint64(dst, binary.BigEndian.Uint64(v.Bytes(int(row))[8:]))[:len(dst)+width]
		}
	case kind == parquet.Boolean:
		start := len(dst)
		dst = append(dst, make([]byte, (len(rows)+7)/8)...)
		for i, row := range rows {
			dst[start+i/8] |= byte(v.nums[row]&1) << (i % 8)
		}
	case kind == parquet.Float:
		for _, row := range rows {
			dst = le.AppendUint32(dst, math.Float32bits(float32(v.Float(int(row)))))
		}
	case kind == parquet.Int32:
		for _, row := range rows {
			dst = le.AppendUint32(dst, uint32(v.nums[row]))
		}
	default:
		for _, row := range rows {
			dst = le.AppendUint64(dst, uint64(v.nums[row]))
		}
	}
	return dst
}
