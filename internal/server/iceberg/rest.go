package iceberg

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// requestTimeout bounds a request, its wait in line included. One that has begun to publish goes on: see publishTimeout.
const requestTimeout = time.Minute

// endpoints is what the catalog offers, in the specification's spelling. Clients that
// read this list refuse everything else themselves.
var endpoints = []string{
	"GET /v1/{prefix}/namespaces",
	"GET /v1/{prefix}/namespaces/{namespace}",
	"HEAD /v1/{prefix}/namespaces/{namespace}",
	"GET /v1/{prefix}/namespaces/{namespace}/tables",
	"GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
	"HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
}

// restError is the specification's error. Clients choose their exception by Type.
type restError struct {
	Message string `json:"message"`
	Type    string `json:"type"`
	Code    int    `json:"code"`
}

func (e *restError) Error() string { return e.Message }

var errReadOnly = &restError{
	Code: http.StatusForbidden, Type: "ForbiddenException",
	Message: "this Iceberg catalog is read-only: append rows with POST /v1/tables/{table}/rows on any Turntable node",
}

func noSuch(kind, name string) *restError {
	return &restError{
		Code: http.StatusNotFound, Type: "NoSuch" + kind + "Exception",
		Message: fmt.Sprintf("%s does not exist: %s", kind, name),
	}
}

// Denial returns the "error" member by which Iceberg's clients understand a 401 or a 403.
func Denial(status int, message string) any {
	if status == http.StatusUnauthorized {
		return &restError{Code: status, Type: "NotAuthorizedException", Message: message}
	}
	return &restError{Code: status, Type: "ForbiddenException", Message: message}
}

// ServeHTTP answers a request whose path starts with /iceberg/.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

func (s *Server) routes() *http.ServeMux {
	const in = "/iceberg/v1/namespaces/{namespace}"
	mux := http.NewServeMux()
	for pattern, answer := range map[string]func(*http.Request) (any, error){
		"GET /iceberg/v1/config":             s.config,
		"GET /iceberg/v1/namespaces":         s.listNamespaces,
		"GET " + in:                          s.loadNamespace,
		"GET " + in + "/tables":              s.listTables,
		"GET " + in + "/tables/{table}":      s.loadTable,
		"HEAD " + in + "/tables/{table}":     s.tableExists,
		"POST " + in + "/tables/{t}/metrics": func(*http.Request) (any, error) { return nil, nil },
		"GET " + in + "/views":               s.listViews,
		"GET " + in + "/views/{view}":        loadView,
		"/":                                  refuse,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, answer) })
	}
	return mux
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request, answer func(*http.Request) (any, error)) {
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	body, err := answer(r.WithContext(ctx))
	if refusal, ok := errors.AsType[*restError](err); ok {
		writeError(w, refusal)
		return
	}
	switch {
	case errors.Is(err, table.ErrNotFound):
		writeError(w, noSuch("Table", r.PathValue("namespace")+"."+r.PathValue("table")))
	case err != nil:
		if r.Context().Err() == nil {
			s.cfg.Log.Warn("an Iceberg request failed", "path", r.URL.Path, "error", err)
		}
		w.Header().Set("Retry-After", "1")
		writeError(w, &restError{
			Code: http.StatusServiceUnavailable, Type: "ServiceUnavailableException",
			Message: "this node cannot show the newest version now; try again, or try another node: " + err.Error(),
		})
	case body == nil || r.Method == http.MethodHead:
		w.WriteHeader(http.StatusNoContent)
	default:
		writeJSON(w, http.StatusOK, body)
	}
}

func writeError(w http.ResponseWriter, e *restError) {
	writeJSON(w, e.Code, map[string]*restError{"error": e})
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has gone
}

func refuse(r *http.Request) (any, error) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return nil, errReadOnly
	}
	return nil, &restError{Code: http.StatusNotFound, Type: "NotFoundException", Message: "no such endpoint: " + r.URL.Path}
}

// config tells readers how to reach the store, as defaults that their own settings override.
func (s *Server) config(*http.Request) (any, error) {
	b := s.cfg.Bucket
	defaults := map[string]string{"s3.endpoint": b.Endpoint, "s3.path-style-access": "true", "client.region": b.Region}
	return map[string]any{"defaults": defaults, "overrides": struct{}{}, "endpoints": endpoints}, nil
}

func loadView(r *http.Request) (any, error) {
	return nil, noSuch("View", r.PathValue("namespace")+"."+r.PathValue("view"))
}

// TableName returns the canonical name of the table in a request's path, which is the one to
// check rights against.
func TableName(r *http.Request) string {
	return table.CanonicalName(r.PathValue("namespace") + "." + r.PathValue("table"))
}

// tableName returns the table that r asks for, if there can be one.
func tableName(r *http.Request) (string, error) {
	// Spark finds a metadata table such as default.scans.snapshots by first asking for a
	// table in the namespace default.scans, and goes on only after this very error.
	if full := r.PathValue("namespace") + "." + r.PathValue("table"); table.CheckName(full) != nil {
		return "", noSuch("Table", full)
	}
	return TableName(r), nil
}

func (s *Server) tableExists(r *http.Request) (any, error) {
	name, err := tableName(r)
	if err == nil {
		_, err = s.cfg.Catalog.Read(r.Context(), name, noTail)
	}
	return nil, err
}

type loadResult struct {
	Location string        `json:"metadata-location"`
	Metadata tableMetadata `json:"metadata"`
	Config   struct{}      `json:"config"`
}

func (s *Server) loadTable(r *http.Request) (any, error) {
	name, err := tableName(r)
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	p, err := s.load(r.Context(), name)
	if err != nil {
		return nil, err
	}
	result := loadResult{Location: s.url(p.Stem + metadataSuffix), Metadata: s.metadata(p)}
	if strings.Contains(strings.ToLower(r.UserAgent()), "duckdb") {
		err = result.Metadata.backdate(asked, time.Now())
	}
	return result, err
}
