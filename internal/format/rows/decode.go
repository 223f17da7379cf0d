package rows

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// ErrMalformed means that stored bytes are not as this package writes them.
var ErrMalformed = errors.New("malformed rows")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// maxGroupRows is more than fit in any row group that we write.
const maxGroupRows = 4 << 20

// maxPageLevels is more than a leaf has in any such group, to whose size each adds valueSize.
const maxPageLevels = 16 << 20

// decoder reads compact batches and Parquet pages, and keeps its memory from one to the next. It
// walks pages with the library's Thrift, RLE and zstd decoders, so that it needs only a column's own bytes.
type decoder struct {
	thrift *thriftReader
	header format.PageHeader
	block  block

	inner *decoder // for the entries of a nested column in a block
	lost  bool     // is set when such entries have a field that the vector lacks, or has with a narrower type

	page, levels, repetitions []byte
	indexes                   []int32
	integers                  []int64
	dictionary                Vector
	pageValues                Vector
}

var decoders = sync.Pool{New: func() any { return &decoder{thrift: newThriftReader()} }}

// chunk is one leaf of one row group.
type chunk struct {
	meta   *format.ColumnMetaData
	pages  []byte
	rows   int
	stored *table.Column // as the file has it
	// Only the pages with the rows from lo up to hi are read.
	lo, hi int
	// A value has the levels most, and a null at least those of around. The levels also fill the vectors of opens.
	most, around levels
	opens        []filling
}

// appendChunk appends to v the rows listed, in rising order, in wanted, or all if that is
// nil. Pages without a wanted row are not even decompressed.
func (d *decoder) appendChunk(v *Vector, c *chunk, wanted []int32) error {
	if kind, _ := storage(c.stored.Type); c.meta.Type != format.Type(kind) || !readsAs(c.stored.Type, v.Type) {
		return malformed("a column of %s where %s belongs", c.stored.Type, v.Type)
	}
	d.dictionary.reset(v.Type)
	row := 0
	for len(c.pages) > 0 {
		body, err := d.nextPage(c)
		if err != nil {
			return err
		}
		if d.header.Type == format.DictionaryPage {
			if err := d.readDictionary(c, body); err != nil {
				return err
			}
			continue
		}
		n := int(d.header.DataPageHeader.V.NumValues)
		if c.most.repetition > 0 && n <= maxPageLevels {
			n = min(n, pageRows, c.rows-row) // The header counts levels, but pages are always cut by rows.
		}
		if d.header.Type != format.DataPage || n <= 0 || n > pageRows {
			return malformed("a %s of %d rows", d.header.Type, n)
		}
		here, _ := slices.BinarySearch(wanted, int32(row+n))
		switch {
		case row < c.lo || row >= c.hi:
		case wanted == nil || here == n:
			err = d.appendPage(v, c, body)
		case here > 0:
			err = d.appendFromPage(v, c, body, wanted[:here], row)
		}
		if err != nil {
			return err
		}
		wanted, row = wanted[here:], row+n
	}
	if row != c.rows {
		return malformed("%d values for %d rows", row, c.rows)
	}
	return nil
}

// nextPage takes a page off c, and leaves its header in d.header.
func (d *decoder) nextPage(c *chunk) (body []byte, err error) {
	d.header = format.PageHeader{}
	rest, err := d.thrift.read(c.pages, &d.header)
	if err != nil {
		return nil, err
	}
	size := int(d.header.CompressedPageSize)
	if size < 0 || size > len(rest) {
		return nil, malformed("a page beyond its column's end")
	}
	c.pages = rest[size:]
	return rest[:size], nil
}

func (d *decoder) decompress(c *chunk, body []byte) (_ []byte, err error) {
	if c.meta.Codec == format.Uncompressed {
		return body, nil
	}
	size := max(0, int(d.header.UncompressedPageSize))
	if d.page, err = decompressed(slices.Grow(d.page[:0], size), body); err != nil {
		return nil, malformed("%v", err)
	}
	return d.page, nil
}

func (d *decoder) readDictionary(c *chunk, body []byte) error {
	body, err := d.decompress(c, body)
	if err != nil {
		return err
	}
	n := int(d.header.DictionaryPageHeader.V.NumValues)
	most := c.rows
	if c.most.repetition > 0 {
		most = maxPageLevels
	}
	if n < 0 || n > most {
		return malformed("a dictionary of %d values", n)
	}
	return d.dictionary.addPlain(c.stored.Type, body, d.allDefined(n))
}

func (d *decoder) allDefined(n int) []byte {
	d.levels = slices.Grow(d.levels[:0], n)[:n]
	for i := range d.levels {
		d.levels[i] = 1
	}
	return d.levels
}

// openPage returns a page's values, and leaves its levels in d.levels.
func (d *decoder) openPage(c *chunk, body []byte) ([]byte, error) {
	body, err := d.decompress(c, body)
	if err != nil {
		return nil, err
	}
	return d.readPageLevels(c, body)
}

func (d *decoder) appendPage(v *Vector, c *chunk, body []byte) error {
	body, err := d.openPage(c, body)
	if err != nil {
		return err
	}
	return d.addPage(v, c, body)
}

func (d *decoder) addPage(v *Vector, c *chunk, body []byte) error {
	n := len(d.levels)
	v.reserve(n, len(body))
	switch encoding := d.header.DataPageHeader.V.Encoding; {
	case encoding == format.DeltaBinaryPacked && isLineage(c.stored.ID) && !hasBytes(v.Type):
		return d.addDeltas(v, body, n)
	case encoding == format.Plain:
		return v.addPlain(c.stored.Type, body, d.levels[:n])
	case encoding == format.RLEDictionary:
		return d.addIndexed(v, body, d.levels[:n])
	default:
		return malformed("the encoding %s", encoding)
	}
}

// runsFit reports whether RLE runs of values with so many bits are whole, and no more than
// a page's of n. The library takes both on trust: it would panic, or allocate gigabytes.
func runsFit(runs []byte, bits uint64, n int) bool {
	most := uint64(max(n, pageRows))
	for values := uint64(0); len(runs) > 0; {
		header, n := binary.Uvarint(runs)
		count, size := min(header>>1, most+1), (bits+7)/8
		if packed := header&1 == 1; packed {
			count, size = count*8, count*bits
		}
		if values += count; n <= 0 || count == 0 || values > most+8 || size > uint64(len(runs)-n) {
			return false
		}
		runs = runs[n+int(size):]
	}
	return true
}

// readIndexes leaves in d.indexes one for each of a page's values, and perhaps more.
func (d *decoder) readIndexes(body, levels []byte) (err error) {
	values := len(levels) - bytes.Count(levels, []byte{0})
	if values == 0 {
		return nil // A page of nulls needs no indexes. The library writes it an empty run, which runsFit refuses.
	}
	if len(body) > 0 && !runsFit(body[1:], uint64(body[0]), values) {
		return malformed("dictionary indexes beyond their page")
	}
	d.indexes, err = parquet.RLEDictionary.DecodeInt32(d.indexes, body)
	if err != nil || len(d.indexes) < values {
		return malformed("too few dictionary indexes")
	}
	return nil
}

// addIndexed adds a row for each level: null for a 0, else the dictionary's value at the next index.
func (d *decoder) addIndexed(v *Vector, body, levels []byte) error {
	if err := d.readIndexes(body, levels); err != nil {
		return err
	}
	return d.addFromDictionary(v, d.indexes, levels)
}

func (d *decoder) addFromDictionary(v *Vector, next []int32, levels []byte) error {
	for _, defined := range levels {
		if defined == 0 {
			v.addNull()
			continue
		}
		if next[0] < 0 || int(next[0]) >= d.dictionary.Len() {
			return malformed("an index beyond the dictionary")
		}
		v.addFrom(&d.dictionary, int(next[0]))
		next = next[1:]
	}
	return nil
}

// addPlain adds a row for each level: null for a 0, else the next value in body.
func (v *Vector) addPlain(stored table.Type, body, levels []byte) (err error) {
	kind, width := storage(stored)
	values := len(levels) - bytes.Count(levels, []byte{0})
	if values*width > len(body) || kind == parquet.Boolean && values > 8*len(body) {
		return malformed("too few values")
	}
	taken := 0
	for _, defined := range levels {
		switch {
		case defined == 0:
			v.addNull()
		case kind == parquet.ByteArray:
			var value []byte
			if value, body, err = cutValue(body); err != nil {
				return err
			}
			v.addBytes(value)
		case kind == parquet.Boolean:
			v.addInt(int64(body[taken/8] >> (taken % 8) & 1))
			taken++
		default:
			v.addFixed(kind, body[:width])
			body = body[width:]
		}
	}
	return nil
}

// addFixed adds one plainly encoded value of a type with a fixed width.
func (v *Vector) addFixed(kind parquet.Kind, b []byte) {
	var n int64
	switch kind {
	case parquet.FixedLenByteArray:
		if len(b) == wideSize {
			v.addBytes(b)
		} else {
			v.addWide(wideOf(b))
		}
		return
	case parquet.Float:
		v.addFloat(float64(math.Float32frombits(binary.LittleEndian.Uint32(b))))
		return
	case parquet.Int32:
		n = int64(int32(binary.LittleEndian.Uint32(b)))
	default:
		n = int64(binary.LittleEndian.Uint64(b))
	}
	if v.Type.Primitive == table.Decimal {
		v.addWide(wideOfInt(n))
	} else {
		v.addInt(n)
	}
}

// cutValue splits off bytes that are led by their length.
func cutValue(b []byte) (value, rest []byte, err error) {
	if len(b) < 4 || int64(binary.LittleEndian.Uint32(b)) > int64(len(b)-4) {
		return nil, nil, errValueTooLong
	}
	end := 4 + int(binary.LittleEndian.Uint32(b))
	return b[4:end], b[end:], nil
}

var errValueTooLong = malformed("a value beyond its page's end")
