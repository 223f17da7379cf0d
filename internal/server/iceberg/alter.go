package iceberg

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// lastAdded stands for the id of the schema that a commit has just added.
const lastAdded = -1

// plan returns the one change to t that a commit's updates amount to, apart from its snapshots.
// That is the zero Change if they only repeat what is so already, as engines' commits often do.
func (s *Server) plan(r *http.Request, t *table.Snapshot, c *commitRequest) (table.Change, error) {
	loaded, err := s.overtaken(r, t, c)
	if err != nil {
		return table.Change{}, err
	}
	requirements, loosens := c.Requirements, fromPyIceberg(r) && c.choosesTwin()
	if loaded != nil || loosens {
		requirements = c.forAnyColumns().Requirements
	}
	if err := s.check(requirements, t); err != nil {
		return table.Change{}, err
	}
	edit := &table.Edit{Former: t.Root.Annotations, Annotations: table.Annotations{Properties: map[string]string{}, Comments: t.Root.Annotations.Comments}}
	maps.Copy(edit.Annotations.Properties, edit.Former.Properties)
	added := map[int]*schemaRequest{}
	var wanted *schemaRequest
	for _, u := range c.Updates {
		var err error
		switch u.Action {
		case addSnapshot, setSnapshotRef:
		case "add-schema":
			added[u.Schema.ID], added[lastAdded] = &u.Schema, &u.Schema
		case setCurrentSchema:
			wanted = added[u.SchemaID]
			isTwin := fromPyIceberg(r) && u.SchemaID == twinSchemaID
			if wanted == nil && !isTwin && u.SchemaID != schemaID(t.Root.LastField, t.Root.Generation) {
				err = conflict("Requirement failed: current schema changed: the table has no schema %d", u.SchemaID)
			}
		case "set-properties":
			err = setProperties(edit.Annotations.Properties, u.Properties)
		case "remove-properties":
			err = removeProperties(edit.Annotations.Properties, u.Removals)
		default:
			err = s.checkUnchanged(r, t.ID, c, &u)
		}
		if err != nil {
			return table.Change{}, err
		}
	}
	switch {
	case wanted == nil && len(added) > 0:
		err = unsupported("adding a schema without making it the current one")
	case loosens:
		edit.Steps, err = steps(&t.Root, t.Root.Schema.Loosened())
	case loaded != nil:
		err = s.evolveOvertaken(r, edit, t, loaded, wanted, c)
	case wanted != nil:
		err = evolve(edit, &t.Root, wanted, c)
	}
	switch {
	case err != nil:
		return table.Change{}, err
	case len(edit.Steps) > 1 || !edit.Annotations.Equal(edit.Former):
		return table.Change{Kind: table.EditTable, Edit: edit}, nil
	case len(edit.Steps) == 1:
		return edit.Steps[0], nil
	}
	return table.Change{}, nil
}

// evolve adds to edit what takes root to the wanted schema.
func evolve(edit *table.Edit, root *table.Root, wanted *schemaRequest, c *commitRequest) error {
	columns, comments, err := wanted.columns()
	if err != nil {
		return err
	}
	edit.Annotations.Comments = commentsByID(columns, comments)
	if maps.Equal(edit.Annotations.Comments, commentsOf(root)) {
		edit.Annotations.Comments = edit.Former.Comments // which may still have that of a dropped column
	}
	edit.Steps, err = steps(root, columns)
	if len(edit.Steps) > 0 && !c.requires(assertSchema) && !c.requires(assertCreate) {
		// Otherwise a column that was added meanwhile would look like one that is to be dropped.
		return unsupported("replacing a table, or changing its columns without the requirement %s", assertSchema)
	}
	return err
}

// commentsOf returns the comments of the columns that a table has now.
func commentsOf(root *table.Root) map[table.FieldID]string {
	comments := maps.Clone(root.Annotations.Comments)
	maps.DeleteFunc(comments, func(id table.FieldID, _ string) bool { return root.Schema.Field(id) < 0 })
	return comments
}

// keepOnlyCurrentSchema is for engines that write. If a change leads back to a listed schema, DuckDB names that
// one, and does not say which it has seen. A column that was added meanwhile would then be dropped.
func (m *tableMetadata) keepOnlyCurrentSchema() {
	m.Schemas = m.Schemas[len(m.Schemas)-1:]
	for i := range m.Snapshots {
		m.Snapshots[i].SchemaID = m.CurrentSchemaID
	}
}

// checkUnchanged refuses an update of anything that Turntable decides by itself, unless it leaves that as it is.
func (s *Server) checkUnchanged(r *http.Request, id table.ID, c *commitRequest, u *update) error {
	switch u.Action {
	case "add-spec", "add-sort-order":
		return checkLayout(u.Spec, u.SortOrder)
	case "set-default-spec", "set-default-sort-order":
		if max(u.SpecID, u.SortOrderID) > 0 {
			return table.Invalidf("%s names one that the table does not have", u.Action)
		}
	case "assign-uuid":
		if u.UUID != s.uuidOf(id).String() {
			return unsupported("changing a table's UUID")
		}
	case "upgrade-format-version":
		if u.FormatVersion != formatVersion {
			return unsupported("format version %d: every table has version %d", u.FormatVersion, formatVersion)
		}
	case "set-location":
		// The commit of a staged table repeats the location that it was given.
		if !c.requires(assertCreate) || !strings.HasPrefix(u.Location, s.stagingFor(r, id)) {
			return errLocation
		}
	case "remove-snapshot-ref":
		return unsupported("replacing a table, or removing a branch: drop the table, and create it again")
	case "remove-snapshots", "remove-schemas", "remove-partition-specs":
		return unsupported("expiring snapshots or metadata: it does so by itself")
	default:
		return unsupported("the update %q", u.Action)
	}
	return nil
}

var errLocation = unsupported("choosing a table's location")

// alter commits what plan makes of the table in r's path, if the caller may.
func (s *Server) alter(r *http.Request, plan alter.Plan) (table.Snapshot, error) {
	name, err := tableName(r)
	if err == nil {
		err = mayAdminister(r)(name)
	}
	if err != nil {
		return table.Snapshot{}, err
	}
	find := func() (table.Snapshot, error) { return s.cfg.Catalog.Read(r.Context(), name, noTail) }
	return s.cfg.Alterer.Alter(r.Context(), callerOf(r.Context()).Name, find, plan)
}

func mayAdminister(r *http.Request) func(name string) error {
	return func(name string) error { return callerOf(r.Context()).Authorize(auth.Admin, name) }
}

// changed answers a request that has changed a table. Its failure must not be taken for a refusal of the change.
func (s *Server) changed(r *http.Request, id table.ID) (any, error) {
	var result loadResult
	t, err := s.cfg.Catalog.ReadID(r.Context(), id, noTail)
	if err == nil && t.Root.Name != TableName(r) {
		err = callerOf(r.Context()).Authorize(auth.Read, t.Root.Name)
	}
	if err == nil {
		result, err = s.describe(r, t, t.Root.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the change has landed, but the table cannot be shown: %w", table.ErrOutcomeUnknown, err)
	}
	return result, nil
}

// dropTable treats a purge like any drop: the table can be brought back for a while, and is then erased.
func (s *Server) dropTable(r *http.Request) (any, error) {
	_, err := s.alter(r, alter.Drop)
	return nil, err
}

func (s *Server) renameTable(r *http.Request) (any, error) {
	var request struct{ Source, Destination identifier }
	if err := decode(r, &request); err != nil {
		return nil, err
	}
	request.Destination.address(r)
	to, err := s.newName(r)
	if err != nil {
		return nil, err
	}
	request.Source.address(r)
	_, err = s.alter(r, s.cfg.Alterer.Name(r.Context(), to, mayAdminister(r)))
	if errors.Is(err, table.ErrExists) {
		err = alreadyExists("Table", to)
	}
	return nil, err
}
