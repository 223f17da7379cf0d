package httpapi

import (
	"fmt"
	"net/http"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// maxUnderWay bounds the requests that wait for the catalog or for a place. Each holds about 40 KiB of stacks and buffers,
// which no other limit sees (journal/r5-requests-under-way.md).
const maxUnderWay = 4096

var errTooManyUnderWay = fmt.Errorf("%w: it has too many requests under way, and this client has a large share of them", table.ErrBusy)

func newUnderWay() *limit.Limit {
	most := tuning.Grown[int64](maxUnderWay)
	return limit.New(most, 0, errTooManyUnderWay).SetSize(most, most/4)
}

// hasOwnLimit reports whether a request is a write or a follower. A node takes far more of those, and accounts for their memory.
func hasOwnLimit(r *http.Request, rt route) bool {
	switch {
	case rt.method == http.MethodPost:
		return rt.path == rowsPath || rt.path == writesPath
	case rt.method == http.MethodGet && rt.path == rowsPath:
		return r.URL.Query().Get("follow") == "true"
	}
	return false
}
