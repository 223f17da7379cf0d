package rows

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// This file writes Parquet's pages straight from vectors, with the library's encodings but without its writer.
// That boxes each value, copies it twice, and hashes it again for a dictionary that the index has already
// found (journal/r5-pages-from-vectors.md). TestChunksAreThoseOfTheLibrary holds the two to the same results.

// encodedChunk is one leaf of one row group. Its offsets may be those of any place in any file.
type encodedChunk struct {
	meta  format.ColumnMetaData
	pages []byte
}

// chunkEncoder keeps its memory from one chunk to the next.
type chunkEncoder struct {
	keys []uint64 // the distinct ones of the row group's chunks so far
	// nulls serves for each of the group's flat columns that have no value. As vectors, 690,000 rows of 1,000 nulls would take 6 GB.
	nulls encodedChunk

	meta   format.ColumnMetaData
	output bytes.Buffer
	thrift *thrift.Encoder // to output
	header format.PageHeader
	set    keySet
	levels pageLevels

	page, scratch []byte
	shape         regular // of page, or zero if zstd is to search it
	regular       regularEncoder
	// sample is how many values of the chunk are yet to be compressed in both ways, and search says that searching has won.
	sample int
	search bool
}

func (e *chunkEncoder) held() int { return 8*cap(e.keys) + e.set.held() + e.heldForPages() }

func (e *chunkEncoder) heldForPages() int {
	return e.output.Cap() + cap(e.page) + cap(e.scratch) + 2*cap(e.regular.literals) + 2*cap(e.levels.definitions) + 4*cap(e.levels.rows)
}

// trim lets go of buffers that long values have grown beyond most bytes.
func (e *chunkEncoder) trim(most int) {
	if e.heldForPages() > most {
		e.output, e.page, e.scratch, e.levels = bytes.Buffer{}, nil, nil, pageLevels{}
	}
}

// encode returns one leaf of a group of so many rows. Its pages are valid until the next call. It calls yield before each page.
func (e *chunkEncoder) encode(path leafPath, rows int, yield func()) (c encodedChunk, err error) {
	leaf := path.leaf()
	var candidates []int32 // for the bounds
	if path[0].Len() > 0 {
		candidates, err = e.encodeValues(path, rows, yield)
		c = encodedChunk{e.meta, e.output.Bytes()}
	} else {
		c, err = e.encodeNulls(rows)
	}
	kind, _ := storage(leaf.Type)
	c.meta.Type, c.meta.PathInSchema = format.Type(kind), path.names()
	if kind == parquet.ByteArray {
		c.meta.SizeStatistics.UnencodedByteArrayDataBytes = int64(len(leaf.data))
	}
	setBounds(&c.meta, leaf.Vector, candidates)
	return c, err
}

// begin starts a chunk whose values have these levels.
func (e *chunkEncoder) begin(most levels, encoding format.Encoding) {
	e.output.Reset()
	e.meta = format.ColumnMetaData{Codec: format.Zstd, DataPageOffset: int64(len(magic))}
	if encoding != format.DeltaBinaryPacked {
		e.meta.Encoding = append(e.meta.Encoding, format.Plain)
	}
	if most.definition > 0 {
		e.meta.Encoding = append(e.meta.Encoding, format.RLE)
		e.meta.SizeStatistics.DefinitionLevelHistogram = make([]int64, most.definition+1)
	}
	if most.repetition > 0 {
		e.meta.SizeStatistics.RepetitionLevelHistogram = make([]int64, most.repetition+1)
	}
	if encoding != format.Plain {
		e.meta.Encoding = append(e.meta.Encoding, encoding)
	}
}

func (e *chunkEncoder) encodeNulls(rows int) (encodedChunk, error) {
	if e.nulls.pages != nil {
		return e.nulls, nil
	}
	optional, zeros := levels{definition: 1}, make([]byte, min(rows, pageRows))
	e.begin(optional, format.Plain)
	for lo := 0; lo < rows; lo += pageRows {
		page := &pageLevels{definitions: zeros[:min(pageRows, rows-lo)]}
		if err := errors.Join(e.beginPage(page, optional), e.endPage(page, format.Plain)); err != nil {
			return e.nulls, err
		}
	}
	e.nulls = encodedChunk{e.meta, bytes.Clone(e.output.Bytes())}
	return e.nulls, nil
}

// chooseEncoding also adds the leaf's keys.
func (e *chunkEncoder) chooseEncoding(leaf *step, rows int) format.Encoding {
	if isLineage(leaf.column.ID) { // It is in order, so its bounds say all that an index could.
		e.set.rows = leaf.appendValued(e.set.rows[:0])
		return format.DeltaBinaryPacked
	}
	if !isKey(leaf.Type) {
		e.set.rows = leaf.appendValued(e.set.rows[:0])
		return format.Plain
	}
	before := len(e.keys)
	if e.keys = e.set.appendDistinct(e.keys, leaf.column.ID, leaf.Vector); leaf.around.repetition > 0 {
		e.keys = e.keys[:before] // No condition can name it.
	}
	if n := len(e.set.distinct); n > 0 && n <= max(rows, leaf.Len())/2 && e.set.isDictionary(leaf.Vector) {
		return format.RLEDictionary
	}
	return format.Plain
}

// encodeValues returns rows of the leaf among which are all of its values.
func (e *chunkEncoder) encodeValues(path leafPath, rows int, yield func()) (values []int32, err error) {
	leaf := path.leaf()
	most, encoding := leaf.around.of(leaf.column), e.chooseEncoding(leaf, rows)
	e.begin(most, encoding)
	e.sample, e.search = len(e.set.rows)/sampleShare, false
	if values = e.set.rows; encoding == format.RLEDictionary {
		values, err = e.set.distinct, e.writeDictionary(leaf.Vector)
	}
	page, positions := &e.levels, e.set.positions
	for lo := 0; lo < rows && err == nil; lo += pageRows {
		yield()
		*page = pageLevels{page.repetitions[:0], page.definitions[:0], page.rows[:0]}
		path.addLevels(page, lo, min(lo+pageRows, rows), 0)
		if err := e.beginPage(page, most); err != nil {
			return nil, err
		}
		switch n := len(page.rows); encoding {
		case format.RLEDictionary:
			e.scratch, err = parquet.RLEDictionary.EncodeInt32(e.scratch, positions[:n])
			e.page, positions = append(e.page, e.scratch...), positions[n:]
		case format.DeltaBinaryPacked:
			e.page, err = parquet.DeltaBinaryPacked.EncodeInt64(e.page, leaf.nums[lo:lo+n])
		default:
			e.addPlain(leaf.Vector, page.rows)
		}
		err = errors.Join(err, e.endPage(page, encoding))
	}
	return values, err
}

func (e *chunkEncoder) writeDictionary(v *Vector) error {
	e.page = e.page[:0]
	e.addPlain(v, e.set.distinct)
	e.header = format.PageHeader{Type: format.DictionaryPage}
	e.header.DictionaryPageHeader.Set(format.DictionaryPageHeader{NumValues: int32(len(e.set.distinct)), Encoding: format.Plain})
	err := e.writePage(format.Plain)
	e.meta.DictionaryPageOffset = e.meta.DataPageOffset
	e.meta.DataPageOffset += int64(e.output.Len())
	return err
}

// beginPage starts e.page with its levels.
func (e *chunkEncoder) beginPage(page *pageLevels, most levels) error {
	e.page = e.page[:0]
	counts := &e.meta.SizeStatistics
	return errors.Join(
		e.addLevels(page.repetitions, most.repetition, counts.RepetitionLevelHistogram),
		e.addLevels(page.definitions, most.definition, counts.DefinitionLevelHistogram))
}

func (e *chunkEncoder) addLevels(levels []byte, most byte, histogram []int64) (err error) {
	if most == 0 {
		return nil
	}
	for level := range histogram {
		histogram[level] += int64(bytes.Count(levels, []byte{byte(level)}))
	}
	e.scratch, err = (&rle.Encoding{BitWidth: bits.Len8(most)}).EncodeLevels(e.scratch, levels)
	e.page = append(binary.LittleEndian.AppendUint32(e.page, uint32(len(e.scratch))), e.scratch...)
	return err
}

func (e *chunkEncoder) endPage(page *pageLevels, encoding format.Encoding) error {
	n := len(page.definitions)
	e.meta.NumValues += int64(n)
	e.meta.Statistics.NullCount += int64(n - len(page.rows))
	e.header = format.PageHeader{Type: format.DataPage}
	e.header.DataPageHeader.Set(format.DataPageHeader{
		NumValues: int32(n), Encoding: encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
	})
	return e.writePage(encoding)
}

const (
	// One in sampleShare of a chunk's values decides how it is compressed. If those are fewer than
	// minSample, the chunk is too small for its size to matter, and a compaction will soon replace it.
	sampleShare, minSample = 24, 64
	// minSearched is the smallest page that zstd is tried on.
	minSearched = 96
)

// addPlain ends e.page with some rows of v, and notes whether they are regular.
func (e *chunkEncoder) addPlain(v *Vector, rows []int32) {
	start := len(e.page)
	if e.page = v.appendPlain(e.page, rows); e.search {
		return
	}
	kind, _ := storage(v.Type)
	shape, ok := regularity(e.page[start:], len(rows), kind)
	if few := shape; ok && min(e.sample, shape.count) >= minSample {
		few.count, e.sample = min(e.sample, shape.count), 0
		values := e.page[start:][:few.count*few.width]
		e.scratch = appendCompressed(e.scratch[:0], values)
		searched := len(e.scratch)
		e.scratch = e.regular.appendFrame(e.scratch[:0], values, few)
		const headers = 64 // which weigh more in a sample than in a page
		e.search = len(e.scratch) > searched+searched/32+headers
	}
	if ok && !e.search {
		e.shape = shape
	}
}

func (e *chunkEncoder) appendFrame(dst []byte) []byte {
	switch {
	case len(e.page) < minSearched:
		return appendRawFrame(dst, e.page)
	case e.shape.count > 0:
		return e.regular.appendFrame(dst, e.page, e.shape)
	}
	return appendCompressed(dst, e.page)
}

// writePage adds e.header and e.page to the chunk.
func (e *chunkEncoder) writePage(encoding format.Encoding) error {
	if len(e.page) > math.MaxInt32/2 {
		return errors.New("a page is too large")
	}
	e.scratch, e.shape = e.appendFrame(e.scratch[:0]), regular{}
	h, m := &e.header, &e.meta
	h.UncompressedPageSize, h.CompressedPageSize, h.CRC = int32(len(e.page)), int32(len(e.scratch)), int32(crc32.ChecksumIEEE(e.scratch))
	if e.thrift == nil {
		e.thrift = thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(&e.output))
	}
	before := e.output.Len()
	if err := e.thrift.Encode(h); err != nil {
		return err
	}
	m.TotalUncompressedSize += int64(e.output.Len() - before + len(e.page))
	e.output.Write(e.scratch)
	m.TotalCompressedSize = int64(e.output.Len())
	if n := len(m.EncodingStats); n == 0 || m.EncodingStats[n-1].PageType != h.Type {
		m.EncodingStats = append(m.EncodingStats, format.PageEncodingStats{PageType: h.Type, Encoding: encoding})
	}
	m.EncodingStats[len(m.EncodingStats)-1].Count++
	return nil
}

// appendPlain appends the listed rows, none of which is null, in Parquet's plain encoding.
func (v *Vector) appendPlain(dst []byte, rows []int32) []byte {
	kind, width := storage(v.Type)
	size := len(rows) * width
	switch kind {
	case parquet.Boolean:
		size = (len(rows) + 7) / 8
	case parquet.ByteArray:
		for _, row := range rows {
			size += 4 + int(v.offsets[row+1]-v.offsets[row])
		}
	default:
	}
	dst = slices.Grow(dst, size)[:len(dst)+size]
	if added := dst[len(dst)-size:]; hasBytes(v.Type) {
		v.putBytes(added, rows)
	} else {
		v.putNumbers(added, rows)
	}
	return dst
}

func (v *Vector) putBytes(to []byte, rows []int32) {
	kind, width := storage(v.Type)
	for _, row := range rows {
		switch b := v.Bytes(int(row)); kind {
		case parquet.ByteArray:
			binary.LittleEndian.PutUint32(to, uint32(len(b)))
			width = 4 + copy(to[4:], b)
		case parquet.Int32: // a decimal
			binary.LittleEndian.PutUint32(to, binary.BigEndian.Uint32(b[wideSize-width:]))
		case parquet.Int64:
			binary.LittleEndian.PutUint64(to, binary.BigEndian.Uint64(b[wideSize-width:]))
		default:
			copy(to, b[wideSize-width:])
		}
		to = to[width:]
	}
}

func (v *Vector) putNumbers(to []byte, rows []int32) {
	nums := v.nums
	switch kind, _ := storage(v.Type); kind {
	case parquet.Boolean:
		clear(to)
		for i, row := range rows {
			to[i/8] |= byte(min(uint64(nums[row]), 1)) << (i % 8)
		}
	case parquet.Float:
		for i, row := range rows {
			binary.LittleEndian.PutUint32(to[4*i:], math.Float32bits(float32(v.Float(int(row)))))
		}
	case parquet.Int32:
		for i, row := range rows {
			binary.LittleEndian.PutUint32(to[4*i:], uint32(nums[row]))
		}
	default:
		for i, row := range rows {
			binary.LittleEndian.PutUint64(to[8*i:], uint64(nums[row]))
		}
	}
}
