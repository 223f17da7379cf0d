package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// A body of JSON that is not rows may take a hundred times its bytes once it is decoded, and its request keeps that
// while it waits for the catalog, or for a place among the commits. So each is charged before it is decoded, until it is answered.

const (
	jsonBytes, spareJSONBytes = 128 << 20, 16 << 20
	// jsonValueCost is for an element of a list, or for a map. jsonByteCost is for the body, a decoder's copy, and its strings.
	jsonValueCost, jsonByteCost = 400, 3
	// maxJSONValues has room for several schemas of the widest table.
	maxJSONValues = 30_000
)

var errTooMuchJSON = fmt.Errorf("%w: the requests under way have more JSON than it has memory for", table.ErrBusy)

type jsonHoldKey struct{}

// holdingJSON serves a request that may call chargeJSON.
func (h *handler) holdingJSON(w http.ResponseWriter, r *http.Request, serve serveFunc) error {
	hold := &limit.Hold{Client: clientOf(r)}
	defer func() { _ = h.json.Resize(hold, 0) }() // which cannot fail
	return serve(w, r.WithContext(context.WithValue(r.Context(), jsonHoldKey{}, hold)))
}

// chargeJSON cannot wait, since the body would wait uncharged. It also counts what only looks like a value, in a string.
func (h *handler) chargeJSON(r *http.Request, body []byte) error {
	commas, nested := bytes.Count(body, []byte(",")), bytes.Count(body, []byte("{"))+bytes.Count(body, []byte("["))
	if max(commas, nested) > maxJSONValues {
		return table.Invalidf("the body has more than %d values: do less in one request", maxJSONValues)
	}
	hold, ok := r.Context().Value(jsonHoldKey{}).(*limit.Hold)
	if !ok {
		return table.Invalidf("a %s takes no body", r.Method)
	}
	if err := h.json.Resize(hold, int64(jsonByteCost*len(body)+jsonValueCost*(commas+nested))); err != nil {
		return err
	}
	return h.payForJSON(r, body)
}
