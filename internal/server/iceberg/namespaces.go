package iceberg

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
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
		if refused := caller.Authorize(auth.Read, name); refused == nil {
			names = append(names, name)
		} else if !errors.Is(refused, auth.ErrForbidden) {
			return nil, refused // The node can't tell, and a list must not lack a table in silence.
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

type namespaceBody struct {
	Namespace  []string          `json:"namespace"`
	Properties map[string]string `json:"properties"`
}

// namespace returns a namespace's properties, whether or not the caller may know of it.
func (s *Server) namespace(ctx context.Context, name string) (map[string]string, error) {
	properties, err := s.cfg.Catalog.Namespace(ctx, name)
	if err == nil && properties == nil {
		err = noSuch("Namespace", name)
	}
	return properties, err
}

func (s *Server) loadNamespace(r *http.Request) (any, error) {
	name := r.PathValue("namespace")
	if err := s.checkNamespace(r.Context(), name); err != nil {
		return nil, err
	}
	properties, err := s.namespace(r.Context(), name)
	return namespaceBody{[]string{name}, properties}, err
}

// changeNamespace needs the right to administer every table, since tokens do not name namespaces.
func (s *Server) changeNamespace(r *http.Request, name string, change func(map[string]string) (map[string]string, error)) error {
	if err := mayAdminister(r)(auth.AllTables); err != nil {
		return err
	}
	err := s.cfg.Catalog.ChangeNamespace(r.Context(), name, func(old map[string]string) (map[string]string, error) {
		next, err := change(old)
		if _, chosen := next["location"]; chosen && err == nil {
			err = unsupported("choosing a namespace's location")
		}
		return next, err
	})
	if err != nil || s.cfg.AwaitSettings == nil {
		return err
	}
	return s.cfg.AwaitSettings(r.Context())
}

func (s *Server) createNamespace(r *http.Request) (any, error) {
	var request namespaceBody
	if err := decode(r, &request); err != nil {
		return nil, err
	}
	if len(request.Namespace) != 1 {
		return nil, unsupported("namespaces that have other than one level")
	}
	name := request.Namespace[0]
	if table.CheckName(name+".t") != nil {
		return nil, table.Invalidf("namespace %q must be a lower-case letter followed by up to 62 lower-case letters, digits or underscores", name)
	}
	created := namespaceBody{request.Namespace, map[string]string{}}
	maps.Copy(created.Properties, request.Properties)
	return created, s.changeNamespace(r, name, func(old map[string]string) (map[string]string, error) {
		if old != nil {
			return nil, s.cfg.Alterer.AlreadyDone(r.Context(), alreadyExists("Namespace", name))
		}
		return created.Properties, nil
	})
}

func (s *Server) dropNamespace(r *http.Request) (any, error) {
	name := r.PathValue("namespace")
	if name == table.DefaultNamespace {
		return nil, unsupported("dropping the namespace %s", name)
	}
	err := s.changeNamespace(r, name, func(old map[string]string) (map[string]string, error) {
		if old == nil {
			return nil, s.cfg.Alterer.AlreadyDone(r.Context(), noSuch("Namespace", name))
		}
		return nil, nil
	})
	if errors.Is(err, catalog.ErrNotEmpty) {
		err = &restError{Code: http.StatusConflict, Type: "NamespaceNotEmptyException", Message: "Namespace " + name + " is not empty: drop its tables first"}
	}
	return nil, err
}

func (s *Server) updateNamespace(r *http.Request) (any, error) {
	var request struct {
		Removals []string
		Updates  map[string]string
	}
	if err := decode(r, &request); err != nil {
		return nil, err
	}
	name := r.PathValue("namespace")
	var done map[string][]string
	err := s.changeNamespace(r, name, func(properties map[string]string) (map[string]string, error) {
		if properties == nil {
			return nil, noSuch("Namespace", name)
		}
		done = map[string][]string{"updated": slices.AppendSeq([]string{}, maps.Keys(request.Updates)), "removed": {}, "missing": {}}
		for _, key := range request.Removals {
			if _, both := request.Updates[key]; both {
				return nil, refusal(http.StatusUnprocessableEntity, "the property %s is both set and removed", key)
			}
			list := "missing"
			if _, had := properties[key]; had {
				list = "removed"
			}
			done[list] = append(done[list], key)
			delete(properties, key)
		}
		maps.Copy(properties, request.Updates)
		return properties, nil
	})
	return done, err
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
