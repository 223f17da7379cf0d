package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// generationHeader in an answer names the table as it is between two alterations. In a
	// request it is a condition, by which a client that tries again is sure to mean the same table.
	generationHeader = "Turntable-Generation"
	// maxAlterAttempts bounds how often a change is made anew because another has overtaken it.
	maxAlterAttempts = 32
)

// alter commits the change that plan makes for the table that find returns, unless that is
// the zero Change. It returns the table afterwards, without a tail.
func (h *handler) alter(r *http.Request, find func(*http.Request) (table.Snapshot, error),
	plan func(*table.Snapshot) (table.Change, error),
) (table.Snapshot, error) {
	var first table.ID
	for range maxAlterAttempts {
		snap, err := find(r)
		if err != nil {
			return snap, err
		}
		if first = cmp.Or(first, snap.ID); snap.ID != first {
			return snap, fmt.Errorf("%w: %s has just been dropped or renamed, and is now another table", table.ErrNotFound, snap.Root.Name)
		}
		if err := scan.GenerationOf(&snap).Check(r.Header.Get(generationHeader)); err != nil {
			return snap, err
		}
		change, err := plan(&snap)
		if err != nil || change.Kind == 0 {
			return snap, err
		}
		if change.Kind == table.AddColumn || change.Kind == table.RenameColumn {
			if err := table.CheckColumnName(change.Column.Name); err != nil {
				return snap, err
			}
		}
		change.Generation = snap.Root.Generation
		// With OldName, the nodes are told of a change before it is acknowledged. That spares a Kafka
		// producer the error for a batch in which an added column's values had been rescued.
		if change.Kind.Alters() || change.Kind == table.AddColumn && !snap.Root.Intake.IsZero() {
			change.OldName = snap.Root.Name
		}
		// The holder checks again; this spares it the requests that are plainly wrong, and says why.
		root, err := snap.Root.Apply(change)
		if errors.Is(err, table.ErrExists) {
			return snap, errColumnExists
		} else if err != nil {
			return snap, err
		}
		// New columns take room in the catalog, and so does a new name, whose namespace stays for good.
		if !change.Kind.KeepsColumns() || root.Name != snap.Root.Name {
			if err := h.Catalog.CheckRoom(r.Context()); err != nil {
				return snap, err
			}
		}
		if change.By, err = h.tokenName(r); err != nil {
			return snap, err
		}
		var oldest table.Epoch
		if change.Kind == table.DropTable {
			oldest = change.Epoch // so that it lands in about the epoch that it records, or not at all
		}
		version, err := h.Writes.Change(r.Context(), snap.ID, change, oldest)
		if errors.Is(err, table.ErrStale) || errors.Is(err, table.ErrExists) {
			continue
		} else if err != nil {
			return snap, afterSubmitting(err)
		}
		// The change has landed, so nothing from here on may fail the request.
		h.Notes.Changed(r.Context(), &snap, change, version)
		if change.Kind != table.DropTable {
			if now, err := readTable(r.Context(), h.Catalog, root.Name, noTail); err == nil && now.ID == snap.ID {
				return now, nil
			}
		}
		snap.Root, snap.Head.Version = root, version
		return snap, nil
	}
	return table.Snapshot{}, table.ErrStale
}

// alterAndDescribe is alter for a request that is answered with the table.
func (h *handler) alterAndDescribe(w http.ResponseWriter, r *http.Request, find func(*http.Request) (table.Snapshot, error),
	plan func(*table.Snapshot) (table.Change, error),
) error {
	snap, err := h.alter(r, find, plan)
	if err == nil {
		sendDescription(w, http.StatusOK, snap)
	}
	return err
}

func (h *handler) byName(r *http.Request) (table.Snapshot, error) {
	return readTable(r.Context(), h.Catalog, r.PathValue("table"), noTail)
}

// lastDropped finds the table that was dropped last under the request's name, or the one of the
// generation that the request names.
func (h *handler) lastDropped(r *http.Request) (table.Snapshot, error) {
	name, err := tableName(r)
	if err != nil {
		return table.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	dropped, err := h.Catalog.DroppedTables(ctx)
	if err != nil {
		return table.Snapshot{}, err
	}
	dropped = slices.DeleteFunc(dropped, func(s table.Snapshot) bool {
		return s.Root.Name != name || scan.GenerationOf(&s).Check(r.Header.Get(generationHeader)) != nil
	})
	if len(dropped) == 0 {
		return table.Snapshot{}, fmt.Errorf("%w: no dropped table that can still be brought back was called %s", table.ErrNotFound, name)
	}
	return slices.MaxFunc(dropped, func(a, b table.Snapshot) int {
		return cmp.Or(cmp.Compare(a.Root.Dropped, b.Root.Dropped), cmp.Compare(a.ID, b.ID))
	}), nil
}

// claim returns a change that gives a table a name. Tokens name tables, so the right is needed
// on that name too: otherwise a token could put rows where it may not write.
func (h *handler) claim(r *http.Request, kind table.Kind, name string) (change table.Change, err error) {
	if err := table.CheckName(name); err != nil {
		return change, err
	}
	change.Kind, change.Name = kind, table.CanonicalName(name)
	if err := h.Auth.Authorize(bearer(r), auth.Admin, change.Name); err != nil {
		return change, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
	defer cancel()
	change.FreeAt, err = h.Catalog.FreeAt(ctx, change.Name)
	return change, err
}

// patchTable takes one change at a time, so that a request lands whole or not at all.
func (h *handler) patchTable(w http.ResponseWriter, r *http.Request) error {
	const example = `{"name": "other"}, {"rescue": "extra"} or ` + retentionExample
	var request struct {
		Name      *string         `json:"name"`
		Retention json.RawMessage `json:"retention"`
		Rescue    json.RawMessage `json:"rescue"`
	}
	if err := h.receiveJSON(w, r, &request, example); err != nil {
		return err
	}
	return h.alterAndDescribe(w, r, h.byName, func(s *table.Snapshot) (table.Change, error) {
		switch {
		case howMany(request.Name != nil, request.Retention != nil, request.Rescue != nil) != 1:
			return table.Change{}, table.Invalidf("the body must be JSON such as %s", example)
		case request.Retention != nil:
			return planRetention(request.Retention, s)
		case request.Rescue != nil:
			return planRescue(request.Rescue, &s.Root)
		case table.CanonicalName(*request.Name) == s.Root.Name:
			return table.Change{}, nil
		}
		return h.claim(r, table.RenameTable, *request.Name)
	})
}

func howMany(given ...bool) int {
	return len(slices.DeleteFunc(given, func(b bool) bool { return !b }))
}

// planRescue takes a column's name, or null for none. It returns the zero Change if the table has that already.
func planRescue(text json.RawMessage, root *table.Root) (table.Change, error) {
	change := table.Change{Kind: table.SetRescue}
	var name *string
	if json.Unmarshal(text, &name) != nil {
		return change, table.Invalidf("rescue must be a column's name, or null")
	}
	if name != nil {
		i := root.Schema.Index(*name)
		if i < 0 {
			return change, fmt.Errorf("%w: add it first, with the type json", rows.UnknownColumn(*name))
		}
		change.Column = root.Schema[i]
	}
	if change.Column.ID == root.Intake.Rescue {
		return table.Change{}, nil
	}
	return change, nil
}

func (h *handler) dropTable(w http.ResponseWriter, r *http.Request) error {
	// Someone who meant to delete some rows must not lose them all.
	if r.URL.RawQuery != "" {
		return table.Invalidf("this drops the whole table, and takes no parameters")
	}
	_, err := h.alter(r, h.byName, func(s *table.Snapshot) (table.Change, error) {
		return table.Change{Kind: table.DropTable, Alteration: table.Alteration{Epoch: s.Epoch}}, nil
	})
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (h *handler) undropTable(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Name string `json:"name"`
	}
	if r.ContentLength != 0 {
		if err := h.receiveJSON(w, r, &request, `{"name": "other"}`); err != nil {
			return err
		}
	}
	return h.alterAndDescribe(w, r, h.lastDropped, func(s *table.Snapshot) (table.Change, error) {
		change, err := h.claim(r, table.UndropTable, cmp.Or(request.Name, s.Root.Name))
		change.Epoch = s.Root.Dropped
		return change, err
	})
}

// columnChange plans a change of the column in the request's path. If it has to plan again, that
// must still be the same column.
func columnChange(r *http.Request, plan func(was table.Column) table.Change) func(*table.Snapshot) (table.Change, error) {
	var first table.FieldID
	return func(s *table.Snapshot) (table.Change, error) {
		i := s.Root.Schema.Index(r.PathValue("column"))
		if i < 0 || first != 0 && s.Root.Schema[i].ID != first {
			return table.Change{}, fmt.Errorf("%w: %q", errNoColumn, r.PathValue("column"))
		}
		change := plan(s.Root.Schema[i])
		change.Was, first = s.Root.Schema[i], s.Root.Schema[i].ID
		return change, nil
	}
}

func (h *handler) patchColumn(w http.ResponseWriter, r *http.Request) error {
	const example = `{"name": "other"} or {"type": "long"}`
	var request struct {
		Name *string     `json:"name"`
		Type *table.Type `json:"type"`
	}
	if err := h.receiveJSON(w, r, &request, example); err != nil {
		return err
	}
	if (request.Name == nil) == (request.Type == nil) {
		return table.Invalidf("give either a name or a type, as in %s", example)
	}
	return h.alterAndDescribe(w, r, h.byName, columnChange(r, func(was table.Column) table.Change {
		change := table.Change{Column: was}
		if request.Name != nil {
			change.Kind, change.Column.Name = table.RenameColumn, *request.Name
		} else {
			change.Kind, change.Column.Type = table.WidenColumn, *request.Type
		}
		if change.Column == was {
			return table.Change{}
		}
		return change
	}))
}

func (h *handler) dropColumn(w http.ResponseWriter, r *http.Request) error {
	_, err := h.alter(r, h.byName, columnChange(r, func(table.Column) table.Change { return table.Change{Kind: table.DropColumn} }))
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}
