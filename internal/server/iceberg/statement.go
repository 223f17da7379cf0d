package iceberg

import (
	"net/http"

	"github.com/turntable-db/turntable/internal/table"
)

// commitStatement commits an engine's change of rows to t, which has no tail, and returns the specification's
// CommitTableResponse. The caller's token has the right to write to t.
func (*Server) commitStatement(*http.Request, *table.Snapshot, statement) (any, error) {
	return nil, unsupported("commits that change rows")
}
