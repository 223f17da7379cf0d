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

// encodeGroup appends a row group. The batch has the file's columns, of which those without any
// value may have empty vectors. It returns the checksums of the chunks, and leaves the keys in e.
func (s *splicer) encodeGroup(e *chunkEncoder, b *Batch, yield func()) (checksums []uint32, err error) {
	g := format.RowGroup{NumRows: int64(b.Rows), Columns: make([]format.ColumnChunk, 0, len(b.Columns))}
	// Every row group must have all columns. Nulls are alike in every type, so they are encoded
	// once: as values, 690,000 rows of 1,000 nulls would take 6 GB.
	var nullMeta format.ColumnMetaData
	var nullPages []byte
	e.distinct.keys = e.distinct.keys[:0]
	for c := range b.Columns {
		column, v, keys := &b.Schema[c], &b.Columns[c], len(e.distinct.keys)
		m, pages := nullMeta, nullPages
		if v.Len() > 0 {
			v.padTo(b.Rows)
			m, pages, err = e.encode(column, v, yield)
		} else if nullPages == nil {
			nulls := Vector{Type: table.Type{Primitive: table.Boolean}, nulls: slices.Repeat([]bool{true}, b.Rows)}
			m, pages, err = e.encode(&table.Column{Type: nulls.Type}, &nulls, yield)
			nullMeta, nullPages = m, bytes.Clone(pages)
		}
		if err != nil {
			return nil, err
		}
		if column.ID == VersionFieldID {
			e.distinct.keys = e.distinct.keys[:keys] // versions are in order, so their bounds say it all
		}
		kind, _ := storage(column.Type)
		m.Type, m.PathInSchema = format.Type(kind), []string{column.Name}
		if err := s.addChunk(&g, m, pages); err != nil {
			return nil, err
		}
		checksums = append(checksums, table.Checksum(pages))
	}
	s.endGroup(g)
	return checksums, nil
}

// addChunk writes the next chunk of g. m's offsets may be those of another file.
func (s *splicer) addChunk(g *format.RowGroup, m format.ColumnMetaData, pages []byte) error {
	if s.offset == 0 {
		if err := s.write([]byte(magic)); err != nil {
			return err
		}
	}
	was, _ := chunkRange(&m)
	m.DataPageOffset += s.offset - was
	if m.DictionaryPageOffset > 0 {
		m.DictionaryPageOffset = s.offset
	}
	g.Columns = append(g.Columns, format.ColumnChunk{MetaData: m})
	g.TotalByteSize, g.TotalCompressedSize = g.TotalByteSize+m.TotalUncompressedSize, g.TotalCompressedSize+m.TotalCompressedSize
	return s.write(pages)
}

func (s *splicer) endGroup(g format.RowGroup) {
	g.FileOffset, g.Ordinal = s.offset-g.TotalCompressedSize, int16(len(s.meta.RowGroups))
	s.meta.RowGroups, s.meta.NumRows = append(s.meta.RowGroups, g), s.meta.NumRows+g.NumRows
}

func chunkRange(m *format.ColumnMetaData) (offset, length int64) {
	if m.DictionaryPageOffset > 0 {
		return m.DictionaryPageOffset, m.TotalCompressedSize
	}
	return m.DataPageOffset, m.TotalCompressedSize
}

// copyGroup appends a row group of another file with the same columns, given its chunks.
// Page indexes are left behind: they hold offsets, and none of our readers needs them.
func (s *splicer) copyGroup(from *format.RowGroup, chunks [][]byte) error {
	g := format.RowGroup{NumRows: from.NumRows}
	for c, pages := range chunks {
		if err := s.addChunk(&g, detached(from.Columns[c].MetaData), pages); err != nil {
			return err
		}
	}
	s.endGroup(g)
	return nil
}

// detached returns m with no pointer into the footer that it was read from, since m is kept until the file is closed.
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

func footerOf(file []byte) ([]byte, error) {
	end := len(file) - trailerSize
	if end < 0 || !bytes.HasSuffix(file, []byte(magic)) {
		return nil, malformed("no trailer")
	}
	size := int64(binary.LittleEndian.Uint32(file[end:]))
	if size > int64(end) {
		return nil, malformed("a footer longer than the file")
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
	s := splicer{w: out, meta: format.FileMetaData{
		Version: meta.Version, Schema: meta.Schema, CreatedBy: meta.CreatedBy, ColumnOrders: meta.ColumnOrders,
	}}
	for _, g := range meta.RowGroups {
		chunks := make([][]byte, len(g.Columns))
		for c := range chunks {
			offset, length := chunkRange(&g.Columns[c].MetaData)
			chunks[c] = file[offset : offset+length]
		}
		if err := s.copyGroup(&g, chunks); err != nil {
			return nil, err
		}
	}
	_, err = s.close()
	return out.Bytes(), err
}
