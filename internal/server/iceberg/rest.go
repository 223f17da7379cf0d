package iceberg

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// requestTimeout bounds a request, its wait in line included. One that has begun to publish goes on: see publishTimeout.
const requestTimeout = time.Minute

// The base URIs. Only the writers' one takes changes. The third is for DuckDB's travel by timestamp (duckdb.go).
const readersBase, writersBase, historyBase = "/iceberg", "/iceberg/rw", "/iceberg/history"

// publishedBase shows the published chain (publisher.go).
const publishedBase = "/iceberg/published"

// Bases lists the base URIs.
var Bases = []string{readersBase, writersBase, historyBase, publishedBase}

// forWriter reports whether r came through the base URI for engines that write. ClickHouse is shown tables as a reader there too:
// it looks for all their files under their location, and a writer's location is its staging folder.
func forWriter(r *http.Request) bool {
	clickHouseReads := r.Method == http.MethodGet && strings.HasPrefix(r.UserAgent(), "ClickHouse")
	return strings.HasPrefix(r.URL.Path, writersBase+"/") && !clickHouseReads
}

// endpoint is one operation of the specification's. Its path continues /v1.
type endpoint struct {
	method, path string
	answer       func(*http.Request) (any, error)
}

const namespacePath = "/namespaces/{namespace}"

// levelSeparator stands between the levels of a namespace.
const levelSeparator = "\x1f"

// TablePath continues a base URI and /v1.
const TablePath = namespacePath + "/tables/{table}"

// endpoints returns what a base URI offers. Clients read the list, and refuse everything else themselves.
func (s *Server) endpoints(base string) []endpoint {
	reads := []endpoint{
		{http.MethodGet, "/namespaces", s.listNamespaces},
		{http.MethodGet, namespacePath, s.loadNamespace},
		{http.MethodHead, namespacePath, s.loadNamespace},
		{http.MethodGet, namespacePath + "/tables", s.listTables},
		{http.MethodGet, TablePath, s.loadTable},
		{http.MethodHead, TablePath, s.tableExists},
		{http.MethodGet, TablePath + credentialsPath, s.loadCredentials},
	}
	if base != writersBase {
		return reads
	}
	return append(reads, []endpoint{
		{http.MethodPost, "/namespaces", s.createNamespace},
		{http.MethodDelete, namespacePath, s.dropNamespace},
		{http.MethodPost, namespacePath + "/properties", s.updateNamespace},
		{http.MethodPost, namespacePath + "/tables", s.createTable},
		{http.MethodPost, "/tables/rename", s.renameTable},
		{http.MethodDelete, TablePath, s.dropTable},
		{http.MethodPost, TablePath, s.commitTable},
		{http.MethodPost, TablePath + metricsPath, s.noteScan},
		{http.MethodPost, "/transactions/commit", s.commitTransaction},
	}...)
}

// ServeHTTP answers a request whose path starts with /iceberg/.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

func (s *Server) routes() *http.ServeMux {
	mux := http.NewServeMux()
	for _, base := range Bases {
		// Some clients ask for these without looking at the list.
		unlisted := []endpoint{
			{http.MethodGet, "/config", func(r *http.Request) (any, error) { return s.config(r, base), nil }},
			{http.MethodGet, namespacePath + "/views", s.listViews},
			{http.MethodGet, namespacePath + "/views/{view}", loadView},
		}
		if base != writersBase {
			unlisted = append(unlisted, endpoint{http.MethodPost, TablePath + metricsPath, func(*http.Request) (any, error) { return nil, nil }})
		}
		for _, e := range append(s.endpoints(base), unlisted...) {
			mux.HandleFunc(e.method+" "+base+"/v1"+e.path, func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, e.answer) })
		}
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, refuse) })
	return mux
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request, answer func(*http.Request) (any, error)) {
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	r = r.WithContext(ctx)
	body, err := answer(r)
	known := asRefusal(r, err)
	switch {
	case known != nil:
		writeError(w, known)
	case err != nil:
		if !errors.Is(ctx.Err(), context.Canceled) {
			s.cfg.Log.Warn("an Iceberg request failed", "path", r.URL.Path, "error", err)
		}
		w.Header().Set("Retry-After", "1")
		writeError(w, refusal(http.StatusServiceUnavailable, "this node cannot answer now; try again, or try another node: %v", err))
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
	switch {
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return nil, refusal(http.StatusNotFound, "no such endpoint: %s", r.URL.Path)
	case forWriter(r):
		return nil, unsupported("%s %s: it has no views, and takes no tables that were made elsewhere", r.Method, r.URL.Path)
	}
	return nil, errReadOnly
}

// config tells engines how to reach the store, as defaults that their own settings override.
func (s *Server) config(r *http.Request, base string) any {
	var endpoints []string
	for _, e := range s.endpoints(base) {
		endpoints = append(endpoints, e.method+" /v1/{prefix}"+e.path)
	}
	overrides := map[string]string{}
	if fromJava(r) && forWriter(r) {
		overrides["header."+clientHeader] = rand.Text()
	}
	return map[string]any{"defaults": s.cfg.Bucket.settings(), "overrides": overrides, "endpoints": endpoints}
}

func loadView(r *http.Request) (any, error) {
	return nil, noSuch("View", r.PathValue("namespace")+"."+r.PathValue("view"))
}

// TableName returns the canonical name of the table in a request's path, which is the one to
// check rights against. If its namespace has two levels, those are the table: see tableName.
func TableName(r *http.Request) string {
	if namespace, name, nested := strings.Cut(r.PathValue("namespace"), levelSeparator); nested {
		return table.CanonicalName(namespace + "." + name)
	}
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
	Location string            `json:"metadata-location,omitempty"` // which a staged table lacks
	Metadata tableMetadata     `json:"metadata"`
	Config   map[string]string `json:"config"`
	credentials
}

// Spark's changelog has the snapshots between two times, which no request shows. But one snapshot may have the writes of both sides of such a time.
var errChangelog = unsupported("Spark's changelogs, whose bounds it cannot check: read incrementally with start-snapshot-id and end-snapshot-id, " +
	"which gives the same rows, or stream the table")

// asksForChangelog reports whether r is how Spark begins one: it asks for a table called "changes" inside the table.
func asksForChangelog(r *http.Request) bool {
	return strings.EqualFold(r.PathValue("table"), "changes") && table.CheckName(TableName(r)) == nil
}

func (s *Server) loadTable(r *http.Request) (any, error) {
	name, err := tableName(r)
	if err != nil && asksForChangelog(r) {
		return nil, errChangelog
	} else if err != nil {
		return nil, err
	}
	t, err := s.cfg.Catalog.Read(r.Context(), name, noTail)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(r.URL.Path, publishedBase+"/") {
		return s.loadPublished(r, &t, name)
	}
	return s.describe(r, t, name)
}

// describe shows at least the version t of the table that the caller knows by a canonical name.
func (s *Server) describe(r *http.Request, t table.Snapshot, name string) (loadResult, error) {
	// Thousands of loads may wait below, and must not each keep a wide table's columns.
	t.Root = table.Root{Name: t.Root.Name, Generation: t.Root.Generation}
	id, now := t.ID, t.Epoch
	pin, pinned := pinOf(r, &t)
	loads := r.Method == http.MethodGet
	p, err := s.load(r.Context(), t, pinned && loads)
	if err != nil {
		return loadResult{}, err
	}
	p = s.awaitRenewal(r, p)
	stored := p
	if fromPyIceberg(r) {
		p = p.loosened()
	}
	result := loadResult{Location: s.url(p.Stem + metadataSuffix), Metadata: s.metadataFor(p, forWriter(r)), Config: map[string]string{}}
	if loads && pinned {
		err = s.addPinned(r.Context(), &result.Metadata, p, &t, pin)
	} else if loads && fromJava(r) {
		err = s.noteLoad(r, p, now)
	}
	staged := t.Root.Name != name // It has another name so far.
	if err == nil && fromPyIceberg(r) && mayPin(r, name) && !staged {
		err = s.addPlaceholder(r.Context(), &result.Metadata, p, now)
	}
	if err != nil {
		return loadResult{}, err
	}
	if forWriter(r) {
		s.noteColumns(r, stored, name, now)
		result.Metadata.Location = s.stagingFor(r, id) + path.Base(p.Stem)
		result.Metadata.keepOnlyCurrentSchema()
		maps.Copy(result.Metadata.Properties, writersProperties)
		if !staged { // Its commit sends all properties back, as if the user had chosen them.
			s.addIsolation(r, result.Metadata.Properties)
		}
	}
	result.Metadata.addTwin(r, stored)
	s.withholdOutdated(r, &result.Metadata, p)
	result.Metadata.dropTimesAfter(s.latestTime(r))
	if fromDuckDB(r) {
		result.Metadata.logForDuckDB(p, pastUntil(r))
	} else if fromJava(r) && !pinned {
		err = s.guardTimes(r.Context(), &result.Metadata, p, now, anyVersion)
	} else if first, _ := versionOf(pin.view); fromJava(r) {
		err = s.guardTimes(r.Context(), &result.Metadata, p, now, first)
	} else if fromPyIceberg(r) && !forWriter(r) {
		err = s.withholdPassedNames(r.Context(), &result.Metadata, p, now)
	}
	if err != nil {
		return loadResult{}, err
	}
	if !pinned && mayPin(r, name) {
		result.Config["token"] = newPin(r, p, now)
	}
	err = s.vend(r, id, name, 0, &result)
	return result, err
}
