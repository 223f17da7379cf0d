package remove

import (
	"context"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// submit makes one attempt to land e. A removal of rejects first gets the graves that they leave.
func (r *Remover) submit(ctx context.Context, tableName string, found scan.Found, e commit.Entry) (table.Receipt, error) {
	if found.Content == table.OfRejects && !found.Rows.IsEmpty() {
		graves, err := r.Scanner.GravesOfRejects(ctx, tableName, found)
		if err != nil {
			return table.Receipt{}, err
		}
		e.Change.Removal.Graves = string(graves)
	}
	return r.Writes.Commit(e)
}
