package httpapi

import (
	"context"
	"net/http"

	"github.com/turntable-db/turntable/internal/server/kafka/coordinator"
)

// Consumers is what requests need of *coordinator.Directory.
type Consumers interface {
	Describe(ctx context.Context, token, after string, most int) (page []coordinator.Description, more bool, _ error)
}

// listConsumers shows the consumer groups that belong to the token.
func (h *handler) listConsumers(w http.ResponseWriter, r *http.Request) error {
	p := parseParameters(r)
	after, limit, _ := p.page()
	if p.err != nil {
		return p.err
	}
	release, err := h.lists.Take(r.Context(), 1)
	if err != nil {
		return err
	}
	page, more, err := h.Consumers.Describe(r.Context(), bearer(r), after, int(limit))
	if release(); err != nil {
		return err
	}
	answer := map[string]any{"groups": page}
	if more {
		answer["next"] = page[len(page)-1].Name
	}
	sendJSON(w, http.StatusOK, jsonType, answer)
	return nil
}
