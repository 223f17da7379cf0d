package rows

import (
	"encoding/binary"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/table"
)

// After the table's columns, a data file has Iceberg's two lineage columns: each row's version, and its id.
// Engines ignore them in format 2, but only under Iceberg's own names and field ids. Under other names
// ClickHouse returns wrong values. Both columns rise in small steps, so they are delta-encoded.

// The field ids of Iceberg's lineage columns.
const (
	VersionFieldID = 2_147_483_539
	RowIDFieldID   = 2_147_483_540
)

var lineage = table.Schema{
	{ID: VersionFieldID, Name: "_last_updated_sequence_number", Type: table.Type{Primitive: table.Long}, Required: true},
	{ID: RowIDFieldID, Name: "_row_id", Type: table.Type{Primitive: table.Long}, Required: true},
}

func isLineage(id table.FieldID) bool { return id == VersionFieldID || id == RowIDFieldID }

// WithLineage returns the columns of a data file of a table with the columns s.
func WithLineage(s table.Schema) table.Schema { return slices.Concat(s, lineage) }

// WithVersion returns s followed by the version, under the name that our own readers know it by.
func WithVersion(s table.Schema) table.Schema {
	version := lineage[0]
	version.Name = table.VersionColumn
	return append(slices.Clip(s), version)
}

// idChunk is which of g.Chunks has the rows' ids.
func (g *Group) idChunk() int { return len(g.Chunks) - 1 }

// IDChunk returns the bytes that AddIDs must be given.
func (g *Group) IDChunk() table.Extent { return g.Chunks[g.idChunk()] }

// AddIDs adds the ids of the group's rows to a set. They rise with the rows' positions.
func (g *Group) AddIDs(to *table.RowSetBuilder, pages []byte) error {
	ids := newVector(lineage[1].Type)
	if err := g.appendPages(ids, g.idChunk(), pages, nil); err != nil {
		return err
	}
	start := 0 // of a run of consecutive ids
	for i, id := range ids.nums {
		if table.RowID(id) < g.FirstRow || table.RowID(id) >= g.EndRow || i > 0 && id <= ids.nums[i-1] {
			return malformed("row group %d has the id %d out of place", g.number, id)
		}
		if i+1 == len(ids.nums) || ids.nums[i+1] != id+1 {
			to.AddRange(table.RowID(ids.nums[start]), table.RowID(id+1))
			start = i + 1
		}
	}
	return nil
}

// lineageBounds reads the least and the greatest value of a lineage column.
func lineageBounds(lower, upper []byte) (least, greatest uint64, ok bool) {
	if len(lower) != 8 || len(upper) != 8 {
		return 0, 0, false
	}
	return binary.LittleEndian.Uint64(lower), binary.LittleEndian.Uint64(upper), true
}

// addDeltas adds the n values of a lineage column's page.
func (d *decoder) addDeltas(v *Vector, body []byte, n int) (err error) {
	// The library takes the header on trust, and would allocate gigabytes or panic.
	header := input{rest: body}
	header.count(pageRows) // the size of a block
	header.count(pageRows) // the parts of a block
	if header.count(pageRows) != n {
		return malformed("a page of deltas that has not %d values", n)
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = malformed("a page of deltas: %v", cause)
		}
	}()
	if d.integers, err = parquet.DeltaBinaryPacked.DecodeInt64(d.integers, body); err != nil {
		return malformed("%v", err)
	}
	copy(v.addNumbers(n), d.integers)
	return nil
}
