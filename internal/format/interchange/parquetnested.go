package interchange

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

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
	r := &nestedColumn{arrowInput: arrowInput{schema: table.Schema{column}, byID: true}, chunks: chunks, mostKept: bytesAtOnce / len(in.columns)}
	r.atOnce = max(1, min(valuesAtOnce, in.file.RowGroup(group).NumRows()/(1+size/bytesAtOnce)))
	return r.read, nil
}

// bytesAtOnce is about how much of a nested column is decoded together.
const bytesAtOnce = 1 << 20

// nestedColumn spells values by way of a Builder, so that equal ones have the same text whichever engine has stored them.
type nestedColumn struct {
	arrowInput
	chunks          *pqarrow.ColumnReader
	atOnce          int64
	batch           *arrow.Chunked
	add, addBlurred adder // for batch. The second is nil if it would make no difference.
	spelt           []byte
	mostKept        int // bytes of text, or each column would keep the memory of its longest value
}

func (r *nestedColumn) read(v *Value) (err error) {
	if r.builder == nil || len(r.spelt) > r.mostKept {
		r.spelt, r.builder = nil, rows.NewBuilder(r.schema)
	}
	if r.row++; r.batch == nil || r.row == r.batch.Len() {
		if err := r.nextBatch(); err != nil {
			return fmt.Errorf("column %q: %w", r.schema[0].Name, err)
		}
	}
	*v, r.spelt = Value{}, r.spelt[:0]
	if v.Bytes, err = r.spellWith(r.add); err == nil && r.addBlurred != nil {
		v.Blurred, err = r.spellWith(r.addBlurred)
	}
	v.Present = v.Bytes != nil
	return err
}

// spellWith returns nil for a null.
func (r *nestedColumn) spellWith(add adder) ([]byte, error) {
	start := len(r.spelt)
	r.left = maxRowSize
	if err := add(r.builder.Slot(0), r.row); err != nil {
		return nil, err
	}
	if r.spelt = r.builder.Slot(0).TakeText(r.spelt); len(r.spelt) == start {
		return nil, nil
	}
	return r.spelt[start:], nil
}

func (r *nestedColumn) nextBatch() (err error) {
	if r.batch != nil {
		r.batch.Release()
	}
	if r.batch, err = r.chunks.NextBatch(r.atOnce); err != nil || r.batch == nil || r.batch.Len() == 0 || len(r.batch.Chunks()) != 1 {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	t := r.schema[0].Type
	r.row, r.blurs = 0, false
	r.add = r.valueAdder(t, r.batch.Chunk(0))
	if r.blurs = mayBlur(r.schema[0]); r.blurs {
		r.addBlurred = r.valueAdder(t, r.batch.Chunk(0))
	}
	return nil
}

func repeatsStructs(t table.Type) bool {
	return t.Repeats() && t.Fields()[len(t.Fields())-1].Type.Primitive == table.Struct
}

func mayBlur(c table.Column) bool {
	return repeatsStructs(c.Type) || slices.ContainsFunc(c.Type.Fields(), mayBlur)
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
