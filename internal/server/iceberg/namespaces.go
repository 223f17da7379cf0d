package iceberg

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// A table named ns.t is the table t in the namespace ns. Namespaces do not nest.

type identifier struct {
	Namespace []string `json:"namespace"`
	Name      string   `json:"name"`
}

// address makes r a request about the table that id names, as if that were in its path.
func (id *identifier) address(r *http.Request) {
	r.SetPathValue("namespace", strings.Join(id.Namespace, "\x1f"))
	r.SetPathValue("table", id.Name)
}

type identifiers struct {
	Identifiers []identifier `json:"identifiers"`
}

// listable returns the names of the tables that a request may list, in order.
func (s *Server) listable(ctx context.Context) (names []string, _ error) {
	all, err := s.cfg.Catalog.Names(ctx)
	caller := callerOf(ctx)
	for _, name := range all {
		if caller.Authorize(auth.Read, name) == nil {
			names = append(names, name)
		}
	}
	return names, err
}

// namespaces returns those that a request may know of, in order.
func (s *Server) namespaces(ctx context.Context) ([]string, error) {
	if callerOf(ctx).Authorize(auth.Read, auth.AllTables) == nil {
		return s.cfg.Catalog.Namespaces(ctx)
	}
	names, err := s.listable(ctx)
	found := []string{table.DefaultNamespace}
	for _, name := range names {
		namespace, _ := table.SplitName(name)
		found = append(found, namespace)
	}
	slices.Sort(found)
	return slices.Compact(found), err
}

func (s *Server) checkNamespace(ctx context.Context, namespace string) error {
	if namespace == table.DefaultNamespace {
		return nil
	}
	all, err := s.namespaces(ctx)
	if err == nil && !slices.Contains(all, namespace) {
		return noSuch("Namespace", namespace)
	}
	return err
}

func (s *Server) listNamespaces(r *http.Request) (any, error) {
	found := [][]string{}
	if parent := r.URL.Query().Get("parent"); parent != "" {
		return map[string]any{"namespaces": found}, s.checkNamespace(r.Context(), parent)
	}
	all, err := s.namespaces(r.Context())
	for _, namespace := range all {
		found = append(found, []string{namespace})
	}
	return map[string]any{"namespaces": found}, err
}

func (s *Server) loadNamespace(r *http.Request) (any, error) {
	namespace := r.PathValue("namespace")
	return map[string]any{"namespace": []string{namespace}, "properties": struct{}{}}, s.checkNamespace(r.Context(), namespace)
}

func (s *Server) listViews(r *http.Request) (any, error) {
	return identifiers{[]identifier{}}, s.checkNamespace(r.Context(), r.PathValue("namespace"))
}

func (s *Server) listTables(r *http.Request) (any, error) {
	wanted := r.PathValue("namespace")
	if err := s.checkNamespace(r.Context(), wanted); err != nil {
		return nil, err
	}
	names, err := s.listable(r.Context())
	found := []identifier{}
	for _, name := range names {
		if namespace, bare := table.SplitName(name); namespace == wanted {
			found = append(found, identifier{Namespace: []string{namespace}, Name: bare})
		}
	}
	return identifiers{found}, err
}
