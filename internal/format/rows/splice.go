package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	magic       = "PAR1"
	trailerSize = 4 + len(magic) // the footer's length, then magic
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// groupSize is the Batch.size at which a row group is full. It sets the memory of a compaction
// or a read, and what a lookup fetches. Wide tables get more, or footers would outweigh rows.
func groupSize(columns int) int { return max(6<<20, columns*(32<<10)) }

// splicer writes a Parquet file from row groups that were encoded one by one, or that
// come from other such files. parquet.Writer fixes each column's encoding for a whole file,
// and copies only groups that agree with it; here each group gets what suits its values.
type splicer struct {
	w        io.Writer
	schema   table.Schema
	offset   int64
	checksum uint32 // table.Checksum of all that was written
	meta     format.FileMetaData
}

func (s *splicer) write(b []byte) error {
	s.offset += int64(len(b))
	s.checksum = crc32.Update(s.checksum, castagnoli, b)
	_, err := s.w.Write(b)
	return err
}

// encodeGroup takes a batch with the file's columns, in which the vector of a flat column without a value may be empty.
// It returns the checksum of each chunk, and leaves the distinct keys of all columns in e.keys.
func (s *splicer) encodeGroup(e *chunkEncoder, b *Batch, yield func()) (checksums []uint32, err error) {
	if s.offset == 0 {
		if err := s.begin(new(emptyFooter(s.schema))); err != nil {
			return nil, err
		}
	}
	paths := b.leafPaths()
	g := format.RowGroup{NumRows: int64(b.Rows), FileOffset: s.offset, Columns: make([]format.ColumnChunk, 0, len(paths))}
	e.keys, e.nulls = e.keys[:0], encodedChunk{}
	for _, path := range paths {
		chunk, err := e.encode(path, b.Rows, yield)
		if err != nil {
			return nil, fmt.Errorf("encoding column %q: %w", path[0].column.Name, err)
		}
		if err := s.addChunk(&g, chunk); err != nil {
			return nil, err
		}
		checksums = append(checksums, table.Checksum(chunk.pages))
	}
	s.addGroup(g)
	return checksums, nil
}

func chunkRange(m *format.ColumnMetaData) (offset, length int64) {
	if m.DictionaryPageOffset > 0 {
		return m.DictionaryPageOffset, m.TotalCompressedSize
	}
	return m.DataPageOffset, m.TotalCompressedSize
}

// copyGroup appends one row group of the file that from describes, given its chunks,
// and returns the checksums of the chunks that it wrote.
// Page indexes are left behind: they hold offsets, and none of our readers needs them.
func (s *splicer) copyGroup(from *format.FileMetaData, group int, chunks [][]byte) (checksums []uint32, err error) {
	if s.offset == 0 {
		if err := s.begin(from); err != nil {
			return nil, err
		}
	}
	g := format.RowGroup{NumRows: from.RowGroups[group].NumRows, FileOffset: s.offset, SortingColumns: from.RowGroups[group].SortingColumns}
	for c, pages := range chunks {
		if err := s.addChunk(&g, encodedChunk{detached(from.RowGroups[group].Columns[c].MetaData), pages}); err != nil {
			return nil, err
		}
		checksums = append(checksums, table.Checksum(pages))
	}
	s.addGroup(g)
	return checksums, nil
}

// begin starts a file with the columns of another.
func (s *splicer) begin(like *format.FileMetaData) error {
	s.meta = format.FileMetaData{Version: like.Version, Schema: like.Schema, CreatedBy: like.CreatedBy, ColumnOrders: like.ColumnOrders}
	return s.write([]byte(magic))
}

// addChunk writes the next chunk of g, and moves its offsets to where it now is.
func (s *splicer) addChunk(g *format.RowGroup, c encodedChunk) error {
	was, _ := chunkRange(&c.meta)
	c.meta.DataPageOffset += s.offset - was
	if c.meta.DictionaryPageOffset > 0 {
		c.meta.DictionaryPageOffset = s.offset
	}
	g.Columns = append(g.Columns, format.ColumnChunk{MetaData: c.meta})
	g.TotalByteSize += c.meta.TotalUncompressedSize
	g.TotalCompressedSize += c.meta.TotalCompressedSize
	return s.write(c.pages)
}

func (s *splicer) addGroup(g format.RowGroup) {
	g.Ordinal = int16(len(s.meta.RowGroups))
	s.meta.RowGroups = append(s.meta.RowGroups, g)
	s.meta.NumRows += g.NumRows
}

// detached returns m with no pointer into the footer that it was read from. The library's
// footer for a long value holds that value twice, and m is kept until the file is closed.
func detached(m format.ColumnMetaData) format.ColumnMetaData {
	s := &m.Statistics
	s.MinValue, s.MaxValue, s.Min, s.Max = bytes.Clone(s.MinValue), bytes.Clone(s.MaxValue), bytes.Clone(s.Min), bytes.Clone(s.Max)
	m.PathInSchema = slices.Clone(m.PathInSchema)
	for i, name := range m.PathInSchema {
		m.PathInSchema[i] = strings.Clone(name)
	}
	return m
}

// close writes the footer, and returns it without the trailer.
func (s *splicer) close() (footer []byte, err error) {
	if footer, err = thrift.Marshal(new(thrift.CompactProtocol), &s.meta); err != nil {
		return nil, fmt.Errorf("encoding a footer: %w", err)
	}
	return footer, s.write(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), magic...))
}

// footerSize takes the last bytes of a file. It returns -1 if they are no trailer.
func footerSize(end []byte) int64 {
	if len(end) < trailerSize || !bytes.HasSuffix(end, []byte(magic)) {
		return -1
	}
	return int64(binary.LittleEndian.Uint32(end[len(end)-trailerSize:]))
}

func footerOf(file []byte) ([]byte, error) {
	size, end := footerSize(file), len(file)-trailerSize
	if size < 0 || size > int64(end) {
		return nil, malformed("no trailer, or a footer longer than the file")
	}
	return file[end-int(size) : end], nil
}

// WithoutPageIndexes returns a file from parquet.Writer as a data file would have it. The library
// cannot leave those indexes out, and shortens the bounds in them, by which engines skip rows.
func WithoutPageIndexes(file []byte) ([]byte, error) {
	footer, err := footerOf(file)
	if err != nil {
		return nil, err
	}
	meta, err := newThriftReader().readFooter(footer)
	if err != nil {
		return nil, err
	}
	out := bytes.NewBuffer(make([]byte, 0, len(file)))
	s := splicer{w: out}
	for i, g := range meta.RowGroups {
		chunks := make([][]byte, len(g.Columns))
		for c := range chunks {
			offset, length := chunkRange(&g.Columns[c].MetaData)
			chunks[c] = file[offset : offset+length]
		}
		if _, err := s.copyGroup(meta, i, chunks); err != nil {
			return nil, err
		}
	}
	_, err = s.close()
	return out.Bytes(), err
}
