package httpapi

import (
	"errors"
	"net/http"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// A delete's receipt has the field resend too (resend.go). With it, a lost delete lands only in the same table, only while
// the columns of its conditions are the same, and takes no row that was written after it.

// readyDelete prepares a delete that is sent again, or may be. It returns nil if the receipt is to have no resend,
// and otherwise makes that from the version.
func (h *handler) readyDelete(r *http.Request, q *remove.Request) (resend func(version uint64) string, _ error) {
	before, err := parseAcknowledged(q.Generation)
	if err != nil || before == nil && !isResendable(r) {
		return nil, err
	}
	meant, invalid := scan.ParseGeneration(q.Generation)
	if invalid != nil {
		return nil, nil //nolint:nilerr,nilnil // the delete is refused as any other would be
	}
	snap, err := readTable(r.Context(), h.Catalog, q.Table, noTail)
	if err != nil && !errors.Is(err, table.ErrNotFound) {
		return nil, err
	}
	present, reading := scan.GenerationOf(&snap), rows.ReadingOfWhere(snap.Root.Schema, q.Where)
	switch {
	case before == nil && (present != meant || mayNameVersions(q)), present.Table != meant.Table:
		reading = 0 // It could pick other rows after a restore, or else it can only be found to have landed.
	case before == nil:
	case before.reading == 0 || mayNameVersions(q) || !h.recordsFirstLandings():
		return nil, errDeleteNotRepeatable
	case before.reading != reading:
		return nil, errOtherColumns
	default:
		meant, q.Generation, q.First = present, present.String(), before.FirstLanding
	}
	return func(version uint64) string { return string(h.resendOf(meant, reading, version)) }, nil
}

var errDeleteNotRepeatable = table.Invalidf("this delete can't be sent again with its receipt, because its conditions name what a restore changes, " +
	"or the cluster's upgrade is not finished. Look which rows are to go, and send it as a new one")
