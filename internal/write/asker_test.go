package write

import (
	"context"
	"testing"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// charging is an empty catalog that notes who was charged for the last read.
type charging struct {
	SchemaSource
	charged limit.Client
}

func (c *charging) Read(ctx context.Context, _ string, _ uint64) (table.Snapshot, error) {
	c.charged = limit.ClientOf(ctx)
	return table.Snapshot{}, table.ErrNotFound
}

// The node's own calls to the catalog do not queue, and a client can name any number of tables.
func TestLookingUpATableIsChargedToWhoeverNamedIt(t *testing.T) {
	source, asker := new(charging), limit.Client{Token: "a", Table: "unknown"}
	_, err := NewSchemas(t.Context(), source).get(limit.WithRequest(t.Context(), asker, nil), asker.Table)
	if source.charged != asker {
		t.Errorf("%v was charged (%v)", source.charged, err)
	}
}
