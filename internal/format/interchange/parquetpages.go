package interchange

import (
	"errors"
	"fmt"
	"slices"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// The library takes a page's buffer from our allocator, by the size in its header. But its codecs would
// outgrow that buffer, and some of its decoders allocate for counts that they find in a page. This file
// keeps pages from both.

// maxPageHeader bounds what each column holds outside the allocator. Writers cut a page's statistics off at 4 KiB or less.
const maxPageHeader = 64 << 10

var (
	codecs = []compress.Compression{compress.Codecs.Uncompressed, compress.Codecs.Snappy, compress.Codecs.Gzip, compress.Codecs.Zstd}
	// These are what Iceberg's writers use unless they are told otherwise.
	encodings = []parquet.Encoding{parquet.Encodings.Plain, parquet.Encodings.PlainDict, parquet.Encodings.RLEDict, parquet.Encodings.RLE}
)

func init() {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true)) // It fails only for bad options.
	boundCodec(compress.Codecs.Zstd, func(dst, src []byte) ([]byte, error) { return decoder.DecodeAll(src, dst[:0]) })
	gzip, _ := compress.GetCodec(compress.Codecs.Gzip) // It is built in.
	boundCodec(compress.Codecs.Gzip, func(dst, src []byte) ([]byte, error) {
		if dst == nil { // which is what a page of no bytes gets, and which it would take for no bound
			dst = []byte{}
		}
		return compress.Decode(gzip, dst, src)
	})
	boundCodec(compress.Codecs.Snappy, func(dst, src []byte) ([]byte, error) {
		if n, err := s2.DecodedLen(src); err != nil || n > cap(dst) {
			return nil, errors.New("a page is larger than its header says")
		}
		return s2.Decode(dst, src)
	})
}

// boundedCodec never decodes more than its destination holds.
type boundedCodec struct {
	compress.Codec
	decode func(dst, src []byte) ([]byte, error)
}

func boundCodec(name compress.Compression, decode func(dst, src []byte) ([]byte, error)) {
	codec, _ := compress.GetCodec(name) // The library has all three built in.
	compress.RegisterCodec(name, boundedCodec{codec, decode})
}

func (c boundedCodec) DecodeWithError(dst, src []byte) ([]byte, error) { return c.decode(dst, src) }

// vettedPages passes on only the pages that are safe to decode.
type vettedPages struct {
	file.PageReader
	allocator *boundedAllocator
	refusal   error
}

func (in *parquetInput) vetPages(group *file.RowGroupReader, column int) (file.PageReader, error) {
	chunk, err := group.MetaData().ColumnChunk(column)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(codecs, chunk.Compression()) {
		return nil, fmt.Errorf("it is compressed with %s, and not with one of %v", chunk.Compression(), codecs)
	}
	pages, err := group.GetColumnPageReader(column)
	if in.Own || err != nil {
		return pages, err
	}
	// Chunks that share their pages would multiply the work and the memory that a file's bytes cost.
	size := chunk.TotalCompressedSize()
	if size < 0 || size > in.unclaimed {
		return nil, errors.New("its column chunks together are larger than the file")
	}
	in.unclaimed -= size
	pages.SetMaxPageHeaderSize(maxPageHeader)
	return &vettedPages{PageReader: pages, allocator: &in.allocator}, nil
}

func (p *vettedPages) Next() bool { return p.refusal == nil && p.PageReader.Next() && p.vet(p.Page()) }

func (p *vettedPages) Err() error { return errors.Join(p.refusal, p.PageReader.Err()) }

func (p *vettedPages) GetDictionaryPage() (*file.DictionaryPage, error) {
	page, err := p.PageReader.GetDictionaryPage()
	if page != nil && !p.vet(page) {
		return nil, p.refusal
	}
	return page, err
}

func (p *vettedPages) vet(page file.Page) bool {
	if encoding := parquet.Encoding(page.Encoding()); !slices.Contains(encodings, encoding) {
		p.refusal = fmt.Errorf("a page has the encoding %s, and not one of %v", encoding, encodings)
	}
	if _, isDictionary := page.(*file.DictionaryPage); isDictionary {
		const sliceSize = 24 // which each entry may take once it is decoded
		p.allocator.charge(sliceSize * int(page.NumValues()))
	}
	return p.refusal == nil
}
