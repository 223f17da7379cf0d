package objects

import (
	"maps"
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
)

// This file is Config.Foreign. Nodes know the bundled store by headers of its own, and those spare them the
// checks that they make of any other server. Without them they treat it as they would MinIO or Ceph.

// makeForeign takes out of a request what only the bundled store understands.
func makeForeign(r *http.Request) {
	maps.DeleteFunc(r.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "Turntable-") })
}

// routeForeign is route for a store that has none of the bundled one's own operations.
func (s *Server) routeForeign(c *call) error {
	makeForeign(c.r)
	switch {
	case c.query.Has(store.RevokeParameter) || c.query.Has(store.LeftoversParameter):
		return errNotImplemented
	case c.r.Method == http.MethodGet && c.query.Has("uploads") && c.policy == nil:
		return c.answer("ListMultipartUploadsResult", struct{}{}) // It drops abandoned uploads by itself.
	}
	return s.route(c)
}
