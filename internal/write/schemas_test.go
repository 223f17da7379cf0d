package write

import (
	"context"
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// wideTables is a catalog of a thousand tables, each as wide as can be.
type wideTables struct {
	SchemaSource
	served int // columns
}

func (w *wideTables) RootsAfter(_ context.Context, after table.ID) (page []table.Snapshot, _ error) {
	for id := after + 1; id <= min(after+10, 1000); id++ {
		page = append(page, table.Snapshot{ID: id, Root: table.NewRoot(fmt.Sprint("t", id), make(table.Schema, table.MaxColumns))})
		w.served += table.MaxColumns
	}
	return page, nil
}

func TestTheSchemaCacheReadsNoMoreThanItKeeps(t *testing.T) {
	source := new(wideTables)
	c := NewSchemas(t.Context(), source)
	if c.addAll(); c.known.Bytes() != maxCachedColumns/2 || int64(source.served) != c.known.Bytes() {
		t.Errorf("it read %d columns, and keeps %d", source.served, c.known.Bytes())
	}
}

// oneTable is a catalog whose table changes without a notice to the node.
type oneTable struct {
	SchemaSource
	root table.Root
}

func (o *oneTable) Read(context.Context, string, uint64) (table.Snapshot, error) {
	return table.Snapshot{ID: 1, Root: o.root}, nil
}

func TestAStaleSchemaNeitherRefusesNorMisplacesAField(t *testing.T) {
	source := &oneTable{root: table.NewRoot("t", table.Schema{{Name: "extra", Type: table.Type{Primitive: table.JSON}}})}
	c := NewSchemas(t.Context(), source)
	prepareAfter := func(change table.Change, body string) Write {
		t.Helper()
		change.Generation = source.root.Generation
		source.root, _ = source.root.Apply(change)
		w, err := c.Prepare(t.Context(), "t", func(root table.Root) (rows.File, error) {
			return rows.FromNDJSON(root.Schema, []byte(body), rows.WithIntake(root.Intake))
		})
		if err != nil {
			t.Fatalf("after %s: %v", change.Kind, err)
		}
		return w
	}
	prepareAfter(table.Change{Kind: table.Append}, `{}`)
	prepareAfter(table.Change{Kind: table.SetRescue, Column: source.root.Schema[0]}, `{"x":1}`)
	// The holder turns down a write with a lower LastField or Generation than its own.
	added := table.Change{Kind: table.AddColumn, Column: table.Column{Name: "x", Type: table.Type{Primitive: table.Int}}}
	if w := prepareAfter(added, `{"x":1}`); w.LastField != 1 {
		t.Errorf("a field was rescued that is a column by now, and the write has LastField %d", w.LastField)
	}
	before := source.root.Generation
	if w := prepareAfter(table.Change{Kind: table.SetRescue}, `{"y":1}`); w.Generation != before || source.root.Generation == before {
		t.Error("a field was rescued after that was turned off, and the write can land")
	}
}
