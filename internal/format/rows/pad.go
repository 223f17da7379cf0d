package rows

import (
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// Every row group of a Parquet file must have all of the file's columns. Rows that have no
// value in some columns get those here, already encoded. As values in a Batch, 690,000 rows of
// 1,000 nulls would take 6 GB.

// pad returns a file of one row group: the given group, with a chunk of nulls for each column
// of s.schema that it lacks. The group has the columns listed in has, which ends with the lineage.
func (s *splicer) pad(has table.Schema, g format.RowGroup, chunks [][]byte) (*format.FileMetaData, [][]byte, error) {
	meta := s.meta
	if s.offset == 0 {
		_, described, err := new(groupEncoder).encode(NewBatch(s.schema))
		if err != nil {
			return nil, nil, err
		}
		meta = *described
	}
	type physical struct {
		kind  parquet.Kind
		width int
	}
	type nulls struct {
		column format.ColumnChunk
		pages  []byte
	}
	encoded := map[physical]nulls{}
	var columns []format.ColumnChunk
	var padded [][]byte
	for _, column := range s.schema {
		if has[0].ID == column.ID {
			n := len(has[:1].Leaves())
			columns, padded = append(columns, g.Columns[:n]...), append(padded, chunks[:n]...)
			has, g.Columns, chunks = has[1:], g.Columns[n:], chunks[n:]
			continue
		}
		var p physical
		p.kind, p.width = storage(column.Type)
		n, ok := encoded[p]
		if !ok {
			b := NewBatch(table.Schema{column})
			b.Rows = int(g.NumRows)
			b.Columns[0].padTo(b.Rows)
			file, described, err := new(groupEncoder).encode(b)
			if err != nil {
				return nil, nil, err
			}
			n.column = described.RowGroups[0].Columns[0]
			offset, length := chunkRange(&n.column.MetaData)
			n.pages = file[offset:][:length]
			encoded[p] = n
		}
		n.column.MetaData.PathInSchema = []string{column.Name}
		g.TotalByteSize += n.column.MetaData.TotalUncompressedSize
		g.TotalCompressedSize += n.column.MetaData.TotalCompressedSize
		columns, padded = append(columns, n.column), append(padded, n.pages)
	}
	g.Columns = columns
	meta.RowGroups = []format.RowGroup{g}
	return &meta, padded, nil
}
