package load

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/thrift/lib/go/thrift"
	"github.com/pierrec/lz4/v4"
)

// This file has what Arrow's library lacks for pages: their checksums, the older LZ4, and those with no bytes or no values.

func init() {
	raw, _ := compress.GetCodec(compress.Codecs.Lz4Raw) // It is built in, as are those below.
	compress.RegisterCodec(compress.Codecs.Lz4, olderLZ4{raw})
	c := compress.Codecs
	for _, name := range []compress.Compression{c.Snappy, c.Gzip, c.Zstd, c.Brotli, c.Lz4, c.Lz4Raw} {
		codec, _ := compress.GetCodec(name)
		compress.RegisterCodec(name, orEmpty{codec})
	}
}

// orEmpty takes a page of only nulls, for which a writer may have compressed nothing.
type orEmpty struct{ compress.Codec }

func (c orEmpty) DecodeWithError(dst, src []byte) ([]byte, error) {
	if len(src) == 0 && len(dst) == 0 {
		return dst, nil
	}
	return compress.Decode(c.Codec, dst, src)
}

// olderLZ4 has blocks that Hadoop has framed with their two sizes, or else one bare block.
type olderLZ4 struct{ compress.Codec }

func (c olderLZ4) DecodeWithError(dst, src []byte) ([]byte, error) {
	const frame = 8
	for rest, filled := src, 0; len(rest) >= frame; {
		plain, end := int(binary.BigEndian.Uint32(rest)), frame+int(binary.BigEndian.Uint32(rest[4:]))
		if end > len(rest) {
			break
		}
		if n, err := lz4.UncompressBlock(rest[frame:end], dst[filled:]); err != nil || n != plain {
			break
		}
		if rest, filled = rest[end:], filled+plain; len(rest) == 0 {
			return dst[:filled], nil
		}
	}
	return compress.Decode(c.Codec, dst, src)
}

// pageSource is the file as the library sees it. The library takes a page without values for the
// end of its column, so such a page is left out, and the rest of its chunk moves up.
type pageSource struct {
	file   io.ReaderAt
	hidden []emptyPage // of the open row group, in the order in which each chunk has them
}

type emptyPage struct{ chunkStart, start, end, chunkEnd int64 }

// ReadAt ends a chunk as much sooner as it has moved up. In a column of lists, the library looks for more pages of version 2 until the chunk ends.
func (s *pageSource) ReadAt(p []byte, offset int64) (int, error) {
	var end, hidden int64
	for _, page := range s.hidden {
		if page.chunkStart <= offset && offset < page.chunkEnd {
			end, hidden = page.chunkEnd, hidden+page.end-page.start
		}
	}
	if left := max(0, end-hidden-offset); hidden > 0 && left < int64(len(p)) {
		n, err := s.readMovedUp(p[:left], offset)
		return n, cmp.Or(err, io.EOF)
	}
	return s.readMovedUp(p, offset)
}

func (s *pageSource) readMovedUp(p []byte, offset int64) (int, error) {
	from := offset
	for _, page := range s.hidden {
		switch before := page.start - from; {
		case offset < page.chunkStart, offset >= page.chunkEnd:
		case before <= 0:
			from += page.end - page.start
		case before < int64(len(p)):
			if n, err := s.file.ReadAt(p[:before], from); err != nil {
				return n, err
			}
			n, err := s.readMovedUp(p[before:], offset+before)
			return int(before) + n, err
		}
	}
	return s.file.ReadAt(p, from)
}

// vet finds a column chunk's pages without values, and compares each page with its checksum, if it has one.
func (s *pageSource) vet(chunk *metadata.ColumnChunkMetaData) error {
	at := chunk.DataPageOffset()
	if dictionary := chunk.DictionaryPageOffset(); dictionary > 0 && dictionary < at {
		at = dictionary
	}
	for start, end := at, at+chunk.TotalCompressedSize(); at < end; {
		page := io.NewSectionReader(s.file, at, end-at)
		buffered := bufio.NewReader(page)
		h, ok := readPageHeader(thrift.NewTCompactProtocolConf(&thrift.StreamTransport{Reader: buffered}, nil))
		if !ok {
			break // It is for the library to report.
		}
		read, _ := page.Seek(0, io.SeekCurrent) // A section's never fails.
		next := at + read - int64(buffered.Buffered()) + int64(h.size)
		if h.isEmpty {
			s.hidden = append(s.hidden, emptyPage{start, at, next, end})
		}
		if at = next; !h.hasChecksum {
			continue
		}
		sum := crc32.NewIEEE()
		if _, err := io.CopyN(sum, buffered, int64(h.size)); err != nil {
			return err
		} else if sum.Sum32() != uint32(h.checksum) {
			return errors.New("a page does not match its checksum, so the file is damaged")
		}
	}
	return nil
}

type pageHeader struct {
	size, checksum       int32
	hasChecksum, isEmpty bool
}

func readPageHeader(p *thrift.TCompactProtocol) (h pageHeader, ok bool) {
	const size, checksum, dataPage, dataPageV2, valueCount = 3, 4, 5, 8, 1 // the ids of Parquet's fields
	ctx := context.Background()
	err := readFields(p, func(id int16, kind thrift.TType) (err error) {
		switch id {
		case size:
			h.size, err = p.ReadI32(ctx)
		case checksum:
			h.checksum, err = p.ReadI32(ctx)
			h.hasChecksum = true
		case dataPage, dataPageV2:
			err = readFields(p, func(id int16, kind thrift.TType) error {
				if id != valueCount {
					return p.Skip(ctx, kind)
				}
				n, err := p.ReadI32(ctx)
				h.isEmpty = n == 0
				return err
			})
		default:
			err = p.Skip(ctx, kind)
		}
		return err
	})
	return h, err == nil && h.size >= 0
}

// readFields has read take each field of a Thrift struct.
func readFields(p *thrift.TCompactProtocol, read func(id int16, kind thrift.TType) error) error {
	ctx := context.Background()
	_, _ = p.ReadStructBegin(ctx) // It reads nothing.
	for {
		_, kind, id, err := p.ReadFieldBegin(ctx)
		if err != nil || kind == thrift.STOP {
			return errors.Join(err, p.ReadStructEnd(ctx))
		}
		if err := read(id, kind); err != nil {
			return err
		}
	}
}
