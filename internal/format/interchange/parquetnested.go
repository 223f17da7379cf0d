package interchange

import (
	"context"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// The nested columns of an engine's file are put together from their levels by pqarrow.

var nestedKinds = map[table.Primitive]arrow.Type{table.Struct: arrow.STRUCT, table.List: arrow.LIST, table.Map: arrow.MAP}

// checkField reports why a column or a field can't take what the file has for it.
func (in *parquetInput) checkField(c table.Column, f *pqarrow.SchemaField) error {
	if !c.Type.IsNested() && f.IsLeaf() {
		if leaf := in.file.MetaData().Schema.Column(f.ColIndex); !storedAs(c.Type, leaf) {
			return fmt.Errorf("column %q is %s, but the file has %s (%s)", c.Name, c.Type, leaf.PhysicalType(), leaf.LogicalType())
		}
		return nil
	}
	if !c.Type.IsNested() || nestedKinds[c.Type.Primitive] != f.Field.Type.ID() || len(f.Children) == 0 {
		return fmt.Errorf("column %q is %s, but the file has %s", c.Name, c.Type, f.Field.Type.Name())
	}
	if c.Type.Primitive == table.Map {
		f = &f.Children[0] // its entries
	}
	for i := range f.Children {
		child, position := &f.Children[i], i
		if c.Type.Primitive == table.Struct {
			position = c.Type.Fields().Field(parquetID(child.Field))
		}
		if position < 0 || position >= len(c.Type.Fields()) {
			return fmt.Errorf("the field %q of its column %q has no field id of the table's", child.Field.Name, c.Name)
		}
		field := c.Type.Fields()[position]
		field.Name = c.Name + "." + field.Name
		if err := in.checkField(field, child); err != nil {
			return err
		}
	}
	return nil
}

// vetLeaves looks at all pages of a field's leaves in a row group, since pqarrow lets nothing come between it and them.
// It notes the leaves in seen, and returns about how much memory their values take.
func (in *parquetInput) vetLeaves(group int, f *pqarrow.SchemaField, seen map[int]bool) (size int64, _ error) {
	for i := range f.Children {
		n, err := in.vetLeaves(group, &f.Children[i], seen)
		if size += n; err != nil {
			return 0, err
		}
	}
	if !f.IsLeaf() {
		return size, nil
	}
	seen[f.ColIndex] = true
	pages, err := in.vetPages(in.file.RowGroup(group), f.ColIndex)
	if err != nil {
		return 0, err
	}
	defer pages.Close()
	for pages.Next() {
		size += int64(len(pages.Page().Data())) + 16*int64(pages.Page().NumValues())
	}
	return size, pages.Err()
}

// nestedReader gives each value of a column as its JSON text.
func (in *parquetInput) nestedReader(group, field int, column table.Column) (columnReader, error) {
	leaves := map[int]bool{}
	size, err := in.vetLeaves(group, &in.arrow.Manifest.Fields[field], leaves)
	if err != nil {
		return nil, err
	}
	chunks, err := in.arrow.GetFieldReader(context.Background(), field, leaves, []int{group})
	if err != nil {
		return nil, err
	}
	const bytesAtOnce = 1 << 20
	atOnce := max(1, min(valuesAtOnce, in.file.RowGroup(group).NumRows()/(1+size/bytesAtOnce)))
	checker := arrowInput{builder: rows.NewBuilder(table.Schema{column}), byID: true}
	var batch *arrow.Chunked
	var add adder
	var text []byte
	row := 0
	return func(v *Value) (err error) {
		if batch == nil || row == batch.Len() {
			if batch, err = nextBatch(chunks, batch, atOnce); err != nil {
				return fmt.Errorf("column %q: %w", column.Name, err)
			}
			add, row = checker.valueAdder(column.Type, batch.Chunk(0)), 0
		}
		*v, checker.left, row = Value{}, maxRowSize, row+1
		if batch.Chunk(0).IsNull(row - 1) {
			return nil
		}
		if err := add(checker.builder.Slot(0), row-1); err != nil {
			return err
		}
		text = checker.builder.Slot(0).TakeText(text[:0])
		*v = Value{Present: true, Bytes: text}
		if len(text) > bytesAtOnce/len(in.columns) { // or each column would keep the memory of its longest value
			text, checker.builder = nil, rows.NewBuilder(table.Schema{column})
		}
		return nil
	}, nil
}

func nextBatch(chunks *pqarrow.ColumnReader, last *arrow.Chunked, rows int64) (*arrow.Chunked, error) {
	if last != nil {
		last.Release()
	}
	batch, err := chunks.NextBatch(rows)
	if err == nil && (batch == nil || batch.Len() == 0 || len(batch.Chunks()) != 1) {
		err = io.ErrUnexpectedEOF
	}
	return batch, err
}

// lendingAllocator is a boundedAllocator that gives credit back, for arrays that are released batch by batch.
type lendingAllocator struct{ *boundedAllocator }

var _ memory.Allocator = lendingAllocator{}

func (a lendingAllocator) Reallocate(size int, b []byte) []byte {
	grown := a.boundedAllocator.Reallocate(size, b)
	a.Free(b)
	return grown
}

func (a lendingAllocator) Free(b []byte) {
	if a.left >= 0 {
		a.left += int64(len(b))
	}
}
