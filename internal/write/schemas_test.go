package write

import (
	"context"
	"fmt"
	"testing"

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
