package iceberg

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// commitRequest is the specification's CommitTableRequest. iceberg-go's own is in a package
// that would bring its whole query engine into the binary.
type commitRequest struct {
	Identifier   *identifier   `json:"identifier"`
	Requirements []requirement `json:"requirements"`
	Updates      []update      `json:"updates"`
}

// requirement has the fields of every type of requirement.
type requirement struct {
	Type            string `json:"type"`
	UUID            string `json:"uuid"`
	Ref             string `json:"ref"`
	SnapshotID      *int64 `json:"snapshot-id"`
	CurrentSchemaID int    `json:"current-schema-id"`
	LastFieldID     int    `json:"last-assigned-field-id"`
}

// update has the fields of every action that is not refused outright.
type update struct {
	Action string `json:"action"`

	Snapshot   *snapshotMetadata `json:"snapshot"`
	RefName    string            `json:"ref-name"`
	Type       string            `json:"type"`
	SnapshotID int64             `json:"snapshot-id"`
	refRetention

	Schema        schemaRequest     `json:"schema"`
	SchemaID      int               `json:"schema-id"`
	Properties    map[string]string `json:"updates"`
	Removals      []string          `json:"removals"`
	Spec          layout            `json:"spec"`
	SpecID        int               `json:"spec-id"`
	SortOrder     layout            `json:"sort-order"`
	SortOrderID   int               `json:"sort-order-id"`
	UUID          string            `json:"uuid"`
	FormatVersion int               `json:"format-version"`
	Location      string            `json:"location"`
}

type refRetention struct {
	MaxRefAge      int64 `json:"max-ref-age-ms"`
	MaxSnapshotAge int64 `json:"max-snapshot-age-ms"`
	MinSnapshots   int   `json:"min-snapshots-to-keep"`
}

// statement is the part of a commit that changes rows.
type statement struct {
	// Snapshots are those that the engine has added, in order. The last is to become the head of the branch main.
	Snapshots []snapshotMetadata
	// ontoNothing says that the engine found no snapshot. Without it, a commit that has no parent replaces the table.
	ontoNothing bool
	// droppedPlaceholder says that it began by deleting from an empty table. See empty.go.
	droppedPlaceholder bool
	// retry is the name of the commit in whose place this statement lands, or zero. See retries.go.
	retry commitName
}

const (
	mainBranch = "main"

	addSnapshot, setSnapshotRef = "add-snapshot", "set-snapshot-ref"
	setCurrentSchema            = "set-current-schema"
	assertCreate, assertSchema  = "assert-create", "assert-current-schema-id"
	assertRef, assertLastField  = "assert-ref-snapshot-id", "assert-last-assigned-field-id"
)

func (c *commitRequest) requires(kind string) bool {
	return slices.ContainsFunc(c.Requirements, func(q requirement) bool { return q.Type == kind })
}

// decode reads the body of a request that changes something. The door has received it, and charged for the memory that it takes here.
func decode(r *http.Request, v any) error {
	if err := callerOf(r.Context()).Authorize(auth.Write, ""); err != nil {
		return err
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, v); err != nil {
		return table.Invalidf("the body is not as Iceberg's REST specification describes it: %v", err)
	}
	return nil
}

func (s *Server) commitTable(r *http.Request) (any, error) {
	var c commitRequest
	if err := decode(r, &c); err != nil {
		return nil, err
	}
	return s.commit(r, &c)
}

// commitTransaction takes a transaction on one table, which is how DuckDB sends every commit.
func (s *Server) commitTransaction(r *http.Request) (any, error) {
	var request struct {
		Changes []commitRequest `json:"table-changes"`
	}
	if err := decode(r, &request); err != nil || len(request.Changes) == 0 {
		return nil, err
	}
	if len(request.Changes) > 1 {
		return nil, unsupported("transactions that change more than one table")
	}
	c := &request.Changes[0]
	if c.Identifier == nil {
		return nil, table.Invalidf("each of a transaction's changes needs an identifier")
	}
	c.Identifier.address(r)
	_, err := s.commit(r, c)
	return nil, err
}

// commit applies c to the table in r's path, and returns the specification's CommitTableResponse.
func (s *Server) commit(r *http.Request, c *commitRequest) (any, error) {
	name, err := tableName(r)
	if err != nil {
		return nil, err
	}
	if err := callerOf(r.Context()).Authorize(auth.Write, name); err != nil {
		return nil, err
	}
	rows, err := c.statement()
	if err != nil {
		return nil, err
	}
	if fromPyIceberg(r) {
		rows.removePlaceholder()
	}
	if c.requires(assertCreate) {
		return s.commitCreation(r, c, rows)
	}
	if len(rows.Snapshots) > 0 {
		return s.commitRows(r, c, rows, name)
	}
	t, err := s.cfg.Catalog.Read(r.Context(), name, noTail)
	if err != nil {
		return nil, err
	}
	// PyIceberg's delete has found no file if it saw an empty table, or if the files were compacted before its retry.
	foundNoFile := rows.droppedPlaceholder || len(c.Updates) == 0
	if foundNoFile && checksOnRetry(r, t.Root.Annotations.Properties) {
		if shows, err := s.showsRows(r.Context(), &t); err != nil {
			return nil, err
		} else if shows {
			return nil, conflict(runAgain, errRowsArrived)
		}
	}
	change, err := s.plan(r, &t, c)
	if err == nil && change.Kind == 0 {
		if err := s.cfg.Alterer.AlreadyMade(r.Context(), t.ID); err != nil {
			return nil, err
		}
		return s.describe(r, t, name)
	}
	if err == nil {
		t, err = s.alter(r, func(t *table.Snapshot) (table.Change, error) {
			change, err := s.plan(r, t, c)
			if err == nil && change.Kind != 0 {
				s.noteAlteration(r.Context(), t, c, &change)
			}
			return change, err
		})
	}
	if refused := asRefusal(r, err); refused != nil && refused.Code == http.StatusConflict {
		// The alteration that is in the way may be another try at this one.
		var failed error
		if t, failed = s.cfg.Catalog.Read(r.Context(), name, noTail); failed != nil {
			return nil, failed
		}
		if landed, failed := s.hasAltered(r, &t, c, err); failed != nil {
			err = failed
		} else if landed {
			err = s.cfg.Alterer.AlreadyMade(r.Context(), t.ID)
		}
	}
	if err != nil {
		return nil, err
	}
	return s.changed(r, t.ID)
}

func (q requirement) isOnColumns() bool { return q.Type == assertSchema || q.Type == assertLastField }

// forAnyColumns returns c without its requirements on columns.
func (c *commitRequest) forAnyColumns() *commitRequest {
	loose := *c
	loose.Requirements = slices.DeleteFunc(slices.Clone(c.Requirements), requirement.isOnColumns)
	return &loose
}

// commitRows is commit for a request that has snapshots.
func (s *Server) commitRows(r *http.Request, c *commitRequest, rows statement, name string) (any, error) {
	if !slices.ContainsFunc(c.Updates, func(u update) bool { return u.Action != addSnapshot && u.Action != setSnapshotRef }) {
		// Rows are matched to today's columns by field id, so no alteration is a conflict.
		c = c.forAnyColumns()
	}
	id, err := s.commitStatement(r, rows, func() (table.Snapshot, error) {
		t, err := s.cfg.Catalog.Read(r.Context(), name, noTail)
		if errors.Is(err, table.ErrNotFound) {
			t, err = s.followRename(r, rows, name)
		}
		if err != nil {
			return t, err
		}
		change, err := s.plan(r, &t, c)
		if err == nil && change.Kind != 0 {
			err = unsupported("altering a table and changing its rows in one commit: do one after the other")
		}
		return t, err
	})
	if err != nil {
		return nil, err
	}
	return s.changed(r, id)
}

// followRename returns the table for which a statement was staged, if that has given up the name, which no other has taken, and the caller may still write to it.
// A micro-batch does not follow, since its repeat might meanwhile land in the next table of that name.
func (s *Server) followRename(r *http.Request, st statement, name string) (table.Snapshot, error) {
	id := s.newTry(r, st).table
	if _, isMicroBatch := st.microBatch(); isMicroBatch || id == 0 {
		return table.Snapshot{}, table.ErrNotFound
	}
	former, err := s.cfg.Statements.FormerTables(r.Context(), name)
	if _, hadName := former[id]; !hadName {
		return table.Snapshot{}, cmp.Or(err, table.ErrNotFound)
	}
	t, err := s.cfg.Catalog.ReadID(r.Context(), id, noTail)
	if err != nil {
		return t, err
	}
	if t.Root.Dropped != 0 || callerOf(r.Context()).Authorize(auth.Write, t.Root.Name) != nil {
		return table.Snapshot{}, table.ErrNotFound
	}
	return t, nil
}

// statement returns the part of c that changes rows.
func (c *commitRequest) statement() (rows statement, _ error) {
	var head *int64
	for _, u := range c.Updates {
		switch u.Action {
		case addSnapshot:
			if u.Snapshot == nil {
				return rows, table.Invalidf("add-snapshot needs a snapshot")
			}
			rows.Snapshots = append(rows.Snapshots, *u.Snapshot)
		case setSnapshotRef:
			if u.RefName != mainBranch || u.Type != "branch" {
				return rows, unsupported("branches or tags, such as %q: a table has only the branch main", u.RefName)
			}
			if u.refRetention != (refRetention{}) {
				return rows, unsupported("a branch's own rules for keeping snapshots")
			}
			head = &u.SnapshotID
		}
	}
	rows.ontoNothing = slices.ContainsFunc(c.Requirements, func(q requirement) bool {
		return q.Type == assertCreate || q.Type == assertRef && q.SnapshotID == nil
	})
	n := len(rows.Snapshots)
	if n > 0 && head == nil {
		return rows, unsupported("snapshots that are staged without becoming the head of the branch main")
	}
	if head != nil && (n == 0 || rows.Snapshots[n-1].ID != *head) {
		return rows, unsupported("moving the branch main to an earlier snapshot")
	}
	return rows, nil
}

// check refuses a commit that was made for another table than t, or for other columns.
func (s *Server) check(requirements []requirement, t *table.Snapshot) error {
	for _, q := range requirements {
		switch q.Type {
		case "assert-table-uuid":
			if q.UUID != s.uuidOf(t.ID).String() {
				return conflict("Requirement failed: UUID does not match: the table has been replaced by another of its name")
			}
		case assertSchema:
			if q.CurrentSchemaID != schemaID(t.Root.LastField, t.Root.Generation) {
				return conflict("Requirement failed: current schema changed: the table has been altered")
			}
		case assertLastField:
			if q.LastFieldID != int(t.Root.LastField) {
				return conflict("Requirement failed: last assigned field id changed: a column has been added")
			}
		case assertCreate:
			// The table gets its name only if that is free.
		case assertRef:
			// Appends and compaction move the branch all the time, so a statement is rebased instead.
		case "assert-default-spec-id", "assert-last-assigned-partition-id", "assert-default-sort-order-id":
			// These never change.
		default:
			return unsupported("the requirement %q", q.Type)
		}
	}
	return nil
}
