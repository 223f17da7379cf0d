package httpapi

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"sigs.k8s.io/yaml"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

//go:embed openapi.yaml
var openAPI []byte

func describeAPI(w http.ResponseWriter, _ *http.Request) error {
	description, err := openAPIAsJSON()
	if err != nil {
		return err
	}
	sendJSON(w, http.StatusOK, jsonType, json.RawMessage(description))
	return nil
}

var openAPIAsJSON = sync.OnceValues(func() ([]byte, error) { return yaml.YAMLToJSON(openAPI) })

// processHeader names the process that answers a read. Behind a load balancer, a client that hears no more from it cannot
// ask that one whether it still runs. So it sends the header to /healthz, and evictedHeader has another node's word.
const processHeader, evictedHeader = "Turntable-Process", "Turntable-Evicted"

// hasEvicted reports whether this node is in a working cluster, and the process is not.
func (h *handler) hasEvicted(process uint64) bool {
	s := h.Standing()
	return s.HasQuorum() && !slices.ContainsFunc(s.View.Members, func(m member.Member) bool { return m.Process == process })
}

func (h *handler) healthy(w http.ResponseWriter, r *http.Request) error {
	if process, err := strconv.ParseUint(r.Header.Get(processHeader), 10, 64); err == nil && h.Standing != nil && h.hasEvicted(process) {
		w.Header().Set(evictedHeader, "true")
	}
	sendJSON(w, http.StatusOK, jsonType, map[string]string{"status": "ok"})
	return nil
}

func (h *handler) ready(w http.ResponseWriter, r *http.Request) error {
	if err := h.Writes.Ready(); err != nil {
		return fmt.Errorf("not ready: %w", asUnavailable{err})
	}
	return h.healthy(w, r)
}

// asUnavailable keeps an error's text and makes it a 503, whatever it was.
type asUnavailable struct{ error }

func (asUnavailable) Unwrap() error { return table.ErrUnavailable }

func (h *handler) cluster(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	view, err := h.View(ctx)
	if err != nil {
		return fmt.Errorf("reading the members: %w", err)
	}
	// That read has shown this node a revision which has all that was acknowledged before.
	w.Header().Set(revisionHeader, strconv.FormatInt(h.Catalog.StartRevision(), 10))
	sendJSON(w, http.StatusOK, jsonType, Cluster{view.ID, view.Format, cmp.Or(view.Groups, h.FirstGroups), append([]member.Member{}, view.Members...)})
	return nil
}

func (h *handler) finishUpgrade(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	if err := h.FinishUpgrade(ctx); err != nil {
		return err
	}
	return h.cluster(w, r)
}

func (h *handler) raiseGroups(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Groups int `json:"groups"`
	}
	if err := h.receiveJSON(w, r, &body, `{"groups": 16}`); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	if err := h.RaiseGroups(ctx, body.Groups); err != nil {
		return err
	}
	return h.cluster(w, r)
}
