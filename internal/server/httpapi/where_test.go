package httpapi

import (
	"net/http"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/server/auth"
)

// A route may join this list only with a case in test/signin, which shows that it keeps to the token's rows.
func TestFewRoutesTakeAConfinedToken(t *testing.T) {
	_, config := newFake()
	config.Status, config.Metrics, config.Page = http.NotFoundHandler(), http.NotFoundHandler(), http.NotFoundHandler()
	h := newHandler(config)
	var taking []string
	for _, rt := range append(h.routes(), h.mounts()...) {
		if rt.right&auth.OwnRows != 0 {
			taking = append(taking, rt.method+" "+rt.path)
		}
	}
	if !slices.Equal(taking, []string{
		"POST /v1/tables/{table}/rows", "POST /v1/writes", "OPTIONS /v1/tables/{table}/rows", "GET /v1/tables/{table}/producers/{producer}",
		"GET /v1/tables/{table}/load-notes/{name}", "PUT /v1/tables/{table}/load-notes/{name}", "GET /v1/tables/{table}/rows",
	}) {
		t.Errorf("these routes take a confined token: %q", taking)
	}
}
