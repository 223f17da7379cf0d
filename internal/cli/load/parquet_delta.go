package load

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// DuckDB takes the steps between 32-bit integers in 64 bits, and so may write them with 33. The
// library's 32-bit decoder then returns wrong numbers and no error, and it cannot be replaced. Its
// 64-bit decoder reads the same pages rightly, so a file is refused if the two disagree.

var errWideDeltas = errors.New("its 32-bit integers are stored in steps of over 32 bits, which cannot be read here. " +
	"Write the file again with the column as a BIGINT, or without DuckDB's PARQUET_VERSION v2")

// checkDeltas must follow the check that all columns are flat.
func checkDeltas(file *parquet.File) error {
	for _, group := range file.Metadata().RowGroups {
		for i, field := range file.Schema().Fields() {
			if i >= len(group.Columns) {
				return errors.New("a row group lacks some of the columns")
			}
			chunk := &group.Columns[i].MetaData
			if chunk.Type != format.Int32 || !slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) {
				continue
			}
			if err := checkDeltaPages(file, chunk, field.Optional()); err != nil {
				return fmt.Errorf("column %q: %w", field.Name(), err)
			}
		}
	}
	return nil
}

func checkDeltaPages(file *parquet.File, chunk *format.ColumnMetaData, optional bool) error {
	start := chunk.DataPageOffset
	if chunk.DictionaryPageOffset != 0 {
		start = chunk.DictionaryPageOffset
	}
	r := bufio.NewReader(io.NewSectionReader(file, start, chunk.TotalCompressedSize))
	decoder := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(r))
	for {
		if _, err := r.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		var header format.PageHeader
		if err := decoder.Decode(&header); err != nil {
			return err
		}
		page, err := io.ReadAll(io.LimitReader(r, int64(header.CompressedPageSize)))
		if err == nil {
			page, err = deltasOf(&header, page, chunk.Codec, optional)
		}
		if err == nil && len(page) > 0 {
			err = compareDecoders(page)
		}
		if err != nil {
			return err
		}
	}
}

// deltasOf returns a page's values without its nulls, or nothing if they have another encoding.
func deltasOf(header *format.PageHeader, page []byte, compression format.CompressionCodec, optional bool) ([]byte, error) {
	codec := parquet.LookupCompressionCodec(compression)
	switch v1, v2 := &header.DataPageHeader, &header.DataPageHeaderV2; {
	case v1.Valid && v1.V.Encoding == format.DeltaBinaryPacked:
		page, err := codec.Decode(nil, page)
		if err != nil || !optional {
			return page, err
		}
		if v1.V.DefinitionLevelEncoding == format.BitPacked {
			return after(page, (int64(v1.V.NumValues)+7)/8)
		}
		if len(page) < 4 {
			return nil, io.ErrUnexpectedEOF
		}
		return after(page, 4+int64(binary.LittleEndian.Uint32(page)))
	case v2.Valid && v2.V.Encoding == format.DeltaBinaryPacked:
		page, err := after(page, int64(v2.V.RepetitionLevelsByteLength)+int64(v2.V.DefinitionLevelsByteLength))
		if compressed := v2.V.IsCompressed; err != nil || len(page) == 0 || compressed.Valid && !compressed.V {
			return page, err
		}
		return codec.Decode(nil, page)
	}
	return nil, nil
}

func after(page []byte, n int64) ([]byte, error) {
	if n < 0 || n > int64(len(page)) {
		return nil, io.ErrUnexpectedEOF
	}
	return page[n:], nil
}

func compareDecoders(page []byte) (err error) {
	defer func() {
		if recover() != nil { // The 32-bit decoder may also index out of range.
			err = errWideDeltas
		}
	}()
	wide, err := parquet.DeltaBinaryPacked.DecodeInt64(nil, page)
	if err != nil {
		return err
	}
	narrow, err := parquet.DeltaBinaryPacked.DecodeInt32(nil, page)
	if err != nil || !slices.EqualFunc(narrow, wide, func(n int32, w int64) bool { return n == int32(w) }) {
		return errWideDeltas
	}
	return nil
}
