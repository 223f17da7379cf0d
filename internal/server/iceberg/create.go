package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// CREATE TABLE … AS SELECT comes in two requests. The first, a staged create, makes a table that is dropped from
// the start, so no name leads to it. The second commits the rows to that table, and then brings it back under
// the name. So the name shows all the rows or no table, and what a failure leaves is erased like any dropped table.

// unfinished returns what a staged table is called. It is no valid name, so an undrop never takes it for the table that a user means.
func unfinished(name string) string { return name + " (unfinished)" }

type createRequest struct {
	Name       string            `json:"name"`
	Location   string            `json:"location"`
	Schema     schemaRequest     `json:"schema"`
	Partitions layout            `json:"partition-spec"`
	Order      layout            `json:"write-order"`
	Staged     bool              `json:"stage-create"`
	Properties map[string]string `json:"properties"`
}

func (q *createRequest) root(name string) (table.Root, error) {
	if q.Location != "" {
		return table.Root{}, errLocation
	}
	columns, comments, err := q.Schema.columns()
	if err != nil {
		return table.Root{}, err
	}
	root := table.NewRoot(name, columns)
	root.Annotations = table.Annotations{Properties: map[string]string{}, Comments: commentsByID(root.Schema, comments)}
	return root, cmp.Or(checkLayout(q.Partitions, q.Order), columns.Validate(), root.Schema.CheckLoose(nil),
		setProperties(root.Annotations.Properties, q.Properties), root.Annotations.Check())
}

// newName returns the canonical name in r's path, if the caller may give it to a table.
func (s *Server) newName(r *http.Request) (string, error) {
	name := TableName(r)
	if err := mayAdminister(r)(name); err != nil {
		return "", err
	}
	if _, err := s.namespace(r.Context(), r.PathValue("namespace")); err != nil {
		return "", err
	}
	return name, table.CheckName(r.PathValue("namespace") + "." + r.PathValue("table"))
}

func (s *Server) createTable(r *http.Request) (any, error) {
	var request createRequest
	if err := decode(r, &request); err != nil {
		return nil, err
	}
	r.SetPathValue("table", request.Name)
	name, err := s.newName(r)
	if err != nil {
		return nil, err
	}
	t := table.Snapshot{}
	if t.Root, err = request.root(name); err != nil {
		return nil, err
	}
	if _, t.Epoch, err = s.cfg.Catalog.LastID(r.Context()); err != nil {
		return nil, err
	}
	if request.Staged {
		t.Root.Name, t.Root.Dropped = unfinished(name), t.Epoch
		_, err = s.cfg.Alterer.Catalog.FreeAt(r.Context(), name) // so that the engine need not run its query in vain
	}
	if err == nil {
		t.ID, err = s.cfg.Catalog.CreateRoot(r.Context(), t.Root)
	}
	switch {
	case errors.Is(err, table.ErrExists):
		return nil, s.cfg.Alterer.AlreadyDone(r.Context(), alreadyExists("Table", name))
	case errors.Is(err, table.ErrUnavailable) && !request.Staged:
		return nil, fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
	case err != nil:
		return nil, err
	case request.Staged:
		return s.describeStaged(r, t, name)
	}
	if err := s.cfg.Alterer.Created(r.Context(), name); err != nil {
		return nil, err
	}
	return s.changed(r, t.ID)
}

func (s *Server) describeStaged(r *http.Request, t table.Snapshot, name string) (loadResult, error) {
	result, err := s.describe(r, t, name)
	if err == nil {
		// DuckDB takes it for granted that a new table's schema has the id 0. The commit sends the schema back whole.
		result.Location, result.Metadata.CurrentSchemaID, result.Metadata.Schemas[0].ID = "", 0, 0
	}
	return result, err
}

// commitCreation finishes a staged create. Each step can be repeated.
func (s *Server) commitCreation(r *http.Request, c *commitRequest, rows statement) (any, error) {
	name, err := s.newName(r)
	if err != nil {
		return nil, err
	}
	var uuid string
	if i := slices.IndexFunc(c.Updates, func(u update) bool { return u.Action == "assign-uuid" }); i >= 0 {
		uuid = c.Updates[i].UUID
	}
	find := func() (table.Snapshot, error) { return s.byUUID(r.Context(), uuid, name) }
	t, err := find()
	if err != nil {
		return nil, s.unlessCreated(r.Context(), idIn(uuid), name, err)
	}
	if change, err := s.plan(r, &t, c); err != nil {
		return nil, err
	} else if change.Kind != 0 {
		return nil, unsupported("altering a table in the transaction that creates it")
	}
	taken := conflict("Requirement failed: table already exists: %s", name)
	naming := s.cfg.Alterer.Name(r.Context(), name, mayAdminister(r))
	if _, err = naming(&t); err == nil && len(rows.Snapshots) > 0 { // asked first, so that no rows are copied in vain
		_, err = s.commitStatement(r, rows, func() (table.Snapshot, error) {
			t, err := find()
			if err == nil && t.Root.Dropped == 0 {
				err = taken
			}
			return t, err
		})
	}
	if err == nil {
		t, err = s.cfg.Alterer.Alter(r.Context(), callerOf(r.Context()).Name, find, naming)
	}
	if errors.Is(err, table.ErrExists) {
		return nil, taken
	} else if err != nil {
		return nil, err
	}
	if err := s.cfg.Alterer.Created(r.Context(), name); err != nil {
		return nil, err
	}
	return s.changed(r, t.ID)
}

// unlessCreated returns the refusal of a staged create, unless another try may have landed. Its table has then had the name, and got it by an undrop.
func (s *Server) unlessCreated(ctx context.Context, id table.ID, name string, refusal error) error {
	former, err := s.cfg.Statements.FormerTables(ctx, name)
	if _, named := former[id]; !named || id == 0 {
		return cmp.Or(err, refusal)
	}
	if t, err := s.cfg.Catalog.ReadID(ctx, id, 0); err == nil && !s.mayHaveBeenStaged(ctx, &t) {
		return refusal
	}
	return fmt.Errorf("%w: the table with this UUID has been created as %s, and has since been renamed or dropped", table.ErrOutcomeUnknown, name)
}

func (s *Server) mayHaveBeenStaged(ctx context.Context, t *table.Snapshot) bool {
	for r, err := range s.cfg.Archive.History(ctx, *t, 0) {
		if err != nil || r.Kind == table.UndropTable {
			return true
		} else if mayPrecede := r.Version == 1 || r.Kind == table.Checkpoint; !mayPrecede {
			break
		}
	}
	return false
}

// byUUID returns the table with a UUID, provided that it has a canonical name or was staged for it.
func (s *Server) byUUID(ctx context.Context, uuid, name string) (table.Snapshot, error) {
	t, err := s.cfg.Catalog.ReadID(ctx, idIn(uuid), noTail)
	waits, named := t.Root.Name == unfinished(name) && !t.Root.Erased, t.Root.Name == name && t.Root.Dropped == 0
	if errors.Is(err, table.ErrNotFound) || err == nil && !waits && !named {
		return t, table.Invalidf("no table %s has this UUID: it has been dropped or renamed, or was staged too long ago", name)
	}
	return t, err
}
