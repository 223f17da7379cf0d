package iceberg

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Otherwise every DELETE of whole files from a session that has run for days would be refused.
func TestTheLastScanIsFoundAfterVeryMany(t *testing.T) {
	e := newEngine(t)
	node, ctx := e.server()
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, writersPath, nil)
	r.Header.Set(clientHeader, "one")
	const last = maxNotes + 100
	for version := range uint64(last + 1) {
		if err := node.note(ctx, clientPrefix(r, scans, e.snap.Epoch)+fmt.Sprintf(scanNote, version)); err != nil {
			t.Fatal(err)
		}
	}
	y := &try{Server: node, request: r}
	if got, err := y.lastScan(ctx, &e.snap, last+5); got != last || err != nil {
		t.Errorf("got version %d, %v, want %d", got, err, last)
	}
}
