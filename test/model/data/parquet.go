package data

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
)

// Parquet writes a file as another program would.
func Parquet(columns []Column, rows []Row) ([]byte, error) {
	stream, err := Arrow(columns, rows)
	if err != nil {
		return nil, err
	}
	r, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	w, err := pqarrow.NewFileWriter(r.Schema(), &out, nil, pqarrow.DefaultWriterProps())
	for err == nil && r.Next() {
		err = w.Write(r.RecordBatch())
	}
	if err == nil {
		err = w.Close()
	}
	return out.Bytes(), err
}

// FromParquet reads columns by their field ids, as an Iceberg engine does: one that the file
// lacks is null. With checkStatistics it also holds each row group's statistics against its rows.
func FromParquet(columns []Column, ids []int, content []byte, checkStatistics bool) (rows []Row, err error) {
	f, err := file.NewParquetReader(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	reader, err := pqarrow.NewFileReader(f, pqarrow.ArrowReadProperties{}, memory.DefaultAllocator)
	if err != nil {
		return nil, err
	}
	meta := f.MetaData()
	for g := range f.NumRowGroups() {
		group := make([]Row, meta.RowGroup(g).NumRows())
		for i := range group {
			group[i] = make(Row, len(columns))
		}
		for i := range reader.Manifest.Fields {
			c := slices.Index(ids, int(meta.Schema.Root().Field(i).FieldID()))
			if c < 0 {
				continue
			}
			field := &reader.Manifest.Fields[i]
			stored := columns[c].storedAs(field.Field.Type)
			err := readChunk(reader.RowGroup(g).Column(i), stored, c, group)
			if err == nil && checkStatistics {
				err = checkField(meta, g, field, stored, stored.RowsWithin(group, c))
			}
			if err != nil {
				return nil, fmt.Errorf("row group %d, column %q (%s): %w", g, columns[c].Name, columns[c].Type, err)
			}
		}
		rows = append(rows, group...)
	}
	if int64(len(rows)) != f.NumRows() {
		return nil, fmt.Errorf("the footer says %d rows, and its groups have %d", f.NumRows(), len(rows))
	}
	return rows, nil
}

// storedAs returns c as it was before it was widened, if that explains a file's type.
func (c Column) storedAs(t arrow.DataType) Column {
	switch decimal, _ := t.(*arrow.Decimal128Type); {
	case c.IsNested():
		return c.nestedAs(t)
	case c.Type == "long" && t.ID() == arrow.INT32:
		c.Type = "int"
	case c.Type == "double" && t.ID() == arrow.FLOAT32:
		c.Type = "float"
	case c.Kind() == "decimal" && decimal != nil:
		precision, scale := c.digits()
		c.Type = fmt.Sprintf("decimal(%d,%d)", min(precision, int(decimal.Precision)), scale)
	}
	return c
}

// loosened returns c as a table may have it: all the fields of an optional struct are optional.
func (c Column) loosened() Column {
	if c.Kind() != "struct" {
		return c
	}
	fields := slices.Clone(c.Fields())
	for i, f := range fields {
		f.Required = f.Required && c.Required
		fields[i] = f.loosened()
	}
	return c.WithFields(c.Kind(), fields...)
}

// fieldsIn returns those that a table's type would have.
func fieldsIn(t arrow.DataType) []arrow.Field {
	switch t := t.(type) {
	case *arrow.MapType:
		return []arrow.Field{t.KeyField(), t.ItemField()}
	case arrow.NestedType:
		return t.Fields()
	}
	return nil
}

// sameType is arrow.TypeEqual, but for the fields' metadata.
func sameType(a, b arrow.DataType) bool {
	if len(fieldsIn(a)) == 0 {
		return arrow.TypeEqual(a, b)
	}
	return a.ID() == b.ID() && slices.EqualFunc(fieldsIn(a), fieldsIn(b), func(f, g arrow.Field) bool {
		return f.Name == g.Name && f.Nullable == g.Nullable && sameType(f.Type, g.Type)
	})
}

func (c Column) nestedAs(t arrow.DataType) Column {
	fields := slices.Clone(c.Fields()[:min(len(c.Fields()), len(fieldsIn(t)))])
	for i := range fields {
		fields[i] = fields[i].storedAs(fieldsIn(t)[i].Type)
	}
	return c.WithFields(c.Kind(), fields...)
}

// checkField checks the statistics by which engines can skip rows, which are those outside lists and maps. rows has only that field.
func checkField(meta *metadata.FileMetaData, group int, field *pqarrow.SchemaField, c Column, rows []Row) error {
	if !c.IsNested() {
		return checkChunk(meta, group, field.ColIndex, c, 0, rows)
	}
	for i := 0; c.Kind() == "struct" && i < len(field.Children); i++ {
		if err := checkField(meta, group, &field.Children[i], c.Fields()[i], Column{path: string(rune(i))}.RowsWithin(rows, 0)); err != nil {
			return err
		}
	}
	return nil
}

func readChunk(from pqarrow.ColumnChunkReader, column Column, c int, rows []Row) error {
	values, err := from.Read(context.Background())
	if err != nil {
		return err
	}
	if values.Len() != len(rows) || !sameType(values.DataType(), column.arrowType()) {
		return fmt.Errorf("%d values of %v for %d rows", values.Len(), values.DataType(), len(rows))
	}
	for _, part := range values.Chunks() {
		for i := range part.Len() {
			rows[i][c] = arrowValue(part, i)
		}
		rows = rows[part.Len():]
	}
	return nil
}

// checkChunk looks at the footer's own fields, since the library hides statistics that it distrusts.
func checkChunk(meta *metadata.FileMetaData, group, leaf int, column Column, c int, rows []Row) error {
	chunk := meta.RowGroups[group].Columns[leaf]
	stats := chunk.MetaData.Statistics
	switch {
	case chunk.ColumnIndexOffset != nil:
		return fmt.Errorf("it has a page index, which engines trust and this test does not check yet")
	case column.Type == "uuid" && chunk.MetaData.DictionaryPageOffset != nil && len(chunk.MetaData.EncodingStats) > 0:
		return fmt.Errorf("its encoding_stats invite Iceberg's Java library to skip it by its dictionary, in the wrong order")
	case stats == nil:
		return nil
	case stats.Min != nil || stats.Max != nil:
		return fmt.Errorf("it has the deprecated bounds, which are in signed order")
	case len(meta.ColumnOrders) != meta.Schema.NumColumns():
		return fmt.Errorf("its bounds mean nothing without the footer's column_orders")
	case (stats.MinValue == nil) != (stats.MaxValue == nil):
		return fmt.Errorf("it has only one bound: %x to %x", stats.MinValue, stats.MaxValue)
	}
	return Statistics{Nulls: stats.NullCount, Lower: stats.MinValue, Upper: stats.MaxValue, Parquet: true}.Check(column, c, rows)
}
