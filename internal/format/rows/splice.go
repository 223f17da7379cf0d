package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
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

// encodedGroup is what encodeGroup learns on the way. It is valid until the encoder is used again.
type encodedGroup struct {
	keys      []uint64 // the distinct keys of all columns
	checksums []uint32 // of each column's chunk
}

// encodeGroup takes a batch with some or all of the file's columns, in the file's order. It must have the nested ones.
func (s *splicer) encodeGroup(e *groupEncoder, b *Batch) (g encodedGroup, err error) {
	var repetitive []int
	g.keys = e.keys[:0]
	paths := b.leafPaths()
	for c, path := range paths {
		leaf := path.leaf()
		if !isKey(leaf.Type) || isLineage(leaf.column.ID) { // lineage is in order, so its bounds say it all
			continue
		}
		before := len(g.keys)
		g.keys = e.set.appendDistinct(g.keys, leaf.column.ID, leaf.Vector)
		n := len(g.keys) - before
		if leaf.around.repetition > 0 { // No condition can name it.
			g.keys = g.keys[:before]
		}
		if n > 0 && n <= max(b.Rows, leaf.Len())/2 {
			repetitive = append(repetitive, c)
		}
	}
	e.keys = g.keys
	file, meta, err := e.encode(b, repetitive...)
	if err != nil {
		return g, err
	}
	chunks := make([][]byte, len(paths))
	for c := range chunks {
		m := &meta.RowGroups[0].Columns[c].MetaData
		correctBounds(paths[c].leaf().Type, m)
		if parquet.Kind(m.Type) == parquet.ByteArray {
			// The library leaves this out if there is a dictionary, and decodedSize needs it.
			m.SizeStatistics.UnencodedByteArrayDataBytes = int64(len(paths[c].leaf().data))
		}
		offset, length := chunkRange(m)
		chunks[c] = file[offset : offset+length]
	}
	if len(b.Schema) < len(s.schema) {
		if meta, chunks, err = s.pad(b.Schema, meta.RowGroups[0], chunks); err != nil {
			return g, err
		}
	}
	g.checksums, err = s.copyGroup(meta, 0, chunks)
	return g, err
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
		s.meta = format.FileMetaData{
			Version: from.Version, Schema: from.Schema, CreatedBy: from.CreatedBy, ColumnOrders: from.ColumnOrders,
		}
		if err := s.write([]byte(magic)); err != nil {
			return nil, err
		}
	}
	g := from.RowGroups[group]
	g.FileOffset, g.Ordinal, g.Columns = s.offset, int16(len(s.meta.RowGroups)), slices.Clone(g.Columns)
	for c, chunk := range chunks {
		m := g.Columns[c].MetaData
		was, _ := chunkRange(&m)
		m.DataPageOffset += s.offset - was
		if m.DictionaryPageOffset > 0 {
			m.DictionaryPageOffset = s.offset
		}
		g.Columns[c] = format.ColumnChunk{MetaData: detached(m)}
		if err := s.write(chunk); err != nil {
			return nil, err
		}
		checksums = append(checksums, table.Checksum(chunk))
	}
	s.meta.RowGroups = append(s.meta.RowGroups, g)
	s.meta.NumRows += g.NumRows
	return checksums, nil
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
