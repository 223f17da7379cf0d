//go:build cases

// package: internal/recovery/rollback

// P1. A write is held up between its upload and its swap, for as long as the bundled store takes to restart on a
// snapshot from before that upload. The snapshot lacks nothing that has landed, and passes. The swap used to land then, and the write got its stamp.
package rollback_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

func TestCaseASwapThatIsHeldUpAcrossARestartOnASnapshot(t *testing.T) {
	at, c, marked := founded(t, table.FormatGuarded)
	must(t, guard(t, at, marked).Admit(t.Context()))
	var behindProxy atomic.Pointer[httputil.ReverseProxy]
	startOnSnapshot := func() {
		address := objectstest.Start(t)
		direct := objectstest.Client(t, address, objectstest.Keys)
		for _, key := range keysOf(t, marked) {
			must(t, direct.Put(t.Context(), key, nil))
		}
		target, _ := url.Parse(address)
		behindProxy.Store(httputil.NewSingleHostReverseProxy(target))
	}
	startOnSnapshot()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { behindProxy.Load().ServeHTTP(w, r) }))
	defer proxy.Close()
	s := objectstest.Client(t, proxy.URL, objectstest.Keys)
	s.Require(recorded(t, c))
	rollback.GuardRestarts(c, s)

	heldUp := packAfter(c.Revision(), 1)
	must(t, s.Put(t.Context(), heldUp, nil))
	startOnSnapshot()
	must(t, s.Put(t.Context(), packAfter(c.Revision(), 2), nil))
	swap := &table.Swap{View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Versions: []table.Version{{Table: 1, Record: new(appendOf(heldUp))}}}
	refusal, _, err := c.Swap(t.Context(), swap)
	must(t, err)
	if refusal == table.NotRefused && s.Put(t.Context(), stamped(table.StampPrefix, 1, c.SwapSeen()), nil) == nil {
		t.Error("the write can be acknowledged, and the store lacks its pack")
	}
}
