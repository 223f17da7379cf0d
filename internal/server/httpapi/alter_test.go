package httpapi

import (
	"context"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// unstamped is a node whose store takes no stamp. Each change finds that another table has just taken the name.
type unstamped struct{ *fake }

func (unstamped) AwaitStamp(context.Context) error { return table.ErrOutcomeUnknown }

func (u unstamped) Change(context.Context, table.ID, table.Change, table.Epoch) (uint64, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.tables["scans"].ID++
	return 0, table.ErrStale
}

func TestWithoutAStampNoRemovalHearsThatItsObjectIsGone(t *testing.T) {
	t.Parallel()
	f, config := newFake()
	config.Writes, f.tables["scans"].Epoch = unstamped{f}, 1
	f.url = listen(t, newServer(newHandler(config).mux()))
	for what, path := range map[string]string{"a table": "none", "a column": "scans/columns/none", "a table that is replaced meanwhile": "scans"} {
		t.Run(what, func(t *testing.T) {
			meant := f.send(t, "GET /v1/tables/scans", "").Header.Get(generationHeader)
			f.send(t, "DELETE /v1/tables/"+path, "", generationHeader, meant).expect(t, 504, "outcome_unknown")
		})
	}
}
