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
	"github.com/turntable-db/turntable/internal/write/alter"
)

// generationHeader in an answer names the table as it is between two alterations. In a
// request it is a condition, by which a client that tries again is sure to mean the same table.
const generationHeader = "Turntable-Generation"

// alter commits the change that plan makes for the table that find returns. It returns the table afterwards, without a tail.
func (h *handler) alter(r *http.Request, find func(*http.Request) (table.Snapshot, error), plan alter.Plan) (table.Snapshot, error) {
	by, err := h.tokenName(r)
	if err != nil {
		return table.Snapshot{}, err
	}
	var found uint64
	finding := h.alterer.Finding(r.Context(), table.CanonicalName(r.PathValue("table")), func() (table.Snapshot, error) { return find(r) })
	snap, err := h.alterer.Alter(r.Context(), by, finding, func(s *table.Snapshot) (table.Change, error) {
		if err := scan.GenerationOf(s).Check(r.Header.Get(generationHeader)); err != nil {
			return table.Change{}, err
		}
		found = s.Head.Version
		change, err := plan(s)
		return change, cmp.Or(err, checkMeant(r, s, &change))
	})
	if errors.Is(err, errNoColumn) {
		err = h.alterer.AlreadyGone(r.Context(), snap.ID, err)
	}
	if err == nil && snap.Head.Version != found && snap.Root.Dropped == 0 {
		// The change has landed, so this must not fail the request.
		if now, err := readTable(r.Context(), h.Catalog, snap.Root.Name, noTail); err == nil && now.ID == snap.ID {
			return now, nil
		}
	}
	return snap, err
}

// alterAndDescribe is alter for a request that is answered with the table.
func (h *handler) alterAndDescribe(w http.ResponseWriter, r *http.Request, find func(*http.Request) (table.Snapshot, error), plan alter.Plan) error {
	snap, err := h.alter(r, find, plan)
	if err == nil {
		h.sendDescription(w, http.StatusOK, snap)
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
	dropped, err := h.Catalog.DroppedAs(ctx, name)
	if err != nil {
		return table.Snapshot{}, err
	}
	dropped = slices.DeleteFunc(dropped, func(s table.Snapshot) bool {
		return s.Root.Name != name || scan.GenerationOf(&s).Check(r.Header.Get(generationHeader)) != nil
	})
	if len(dropped) == 0 {
		return table.Snapshot{}, fmt.Errorf("%w: no dropped table that can still be brought back was called %s", table.ErrNotFound, name)
	}
	return h.lastOf(ctx, dropped)
}

// lastOf returns the one that was dropped last, of some tables of one name. Within an epoch the catalog's notes tell.
func (h *handler) lastOf(ctx context.Context, dropped []table.Snapshot) (table.Snapshot, error) {
	last := slices.MaxFunc(dropped, func(a, b table.Snapshot) int { return cmp.Compare(a.Root.Dropped, b.Root.Dropped) })
	dropped = slices.DeleteFunc(dropped, func(s table.Snapshot) bool { return s.Root.Dropped < last.Root.Dropped })
	if len(dropped) == 1 {
		return last, nil
	}
	released, err := h.Catalog.LastReleased(ctx, last.Root.Name)
	if err != nil {
		return table.Snapshot{}, err
	}
	slices.SortFunc(dropped, func(a, b table.Snapshot) int { return cmp.Compare(released[b.ID], released[a.ID]) })
	if released[dropped[0].ID] == released[dropped[1].ID] {
		return table.Snapshot{}, table.Invalidf("it is no longer known which table was dropped last as %s: list them with "+
			"GET /v1/tables?dropped=true, and send the one's generation as %s", last.Root.Name, generationHeader)
	}
	return dropped[0], nil
}

// name returns the plan that gives a table a name.
func (h *handler) name(r *http.Request, name string) alter.Plan {
	return h.alterer.Name(r.Context(), name, func(name string) error { return h.Auth.Authorize(bearer(r), auth.Admin, name) })
}

// patchTable takes one change at a time, so that a request lands whole or not at all.
func (h *handler) patchTable(w http.ResponseWriter, r *http.Request) error {
	const example = `{"name": "other"}, {"rescue": "extra"}, ` + sortExample + `, ` + publishExample + ` or ` + retentionExample
	var request struct {
		Name      *string         `json:"name"`
		Retention json.RawMessage `json:"retention"`
		Rescue    json.RawMessage `json:"rescue"`
		Publish   json.RawMessage `json:"publish"`
		SortBy    json.RawMessage `json:"sort_by"`
	}
	if err := h.receiveJSON(w, r, &request, example); err != nil {
		return err
	}
	return h.alterAndDescribe(w, r, h.byName, func(s *table.Snapshot) (table.Change, error) {
		switch {
		case howMany(request.Name != nil, request.Retention != nil, request.Rescue != nil, request.Publish != nil, request.SortBy != nil) != 1:
			return table.Change{}, table.Invalidf("the body must be JSON such as %s", example)
		case request.Retention != nil:
			held, err := h.expiryIsHeld(r.Context(), s)
			if err != nil {
				return table.Change{}, err
			}
			return planRetention(request.Retention, s, r.Header.Get(generationHeader), held)
		case request.Publish != nil:
			return h.planPublishing(r.Context(), request.Publish, s)
		case request.SortBy != nil:
			return h.planSorting(request.SortBy, &s.Root)
		case request.Rescue != nil:
			return planRescue(request.Rescue, &s.Root)
		}
		return h.name(r, *request.Name)(s)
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
	_, err := h.alter(r, h.byName, alter.Drop)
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
	if err := h.settleDrop(r); err != nil {
		return err
	}
	return h.alterAndDescribe(w, r, h.lastDropped, func(s *table.Snapshot) (table.Change, error) {
		return h.name(r, cmp.Or(request.Name, s.Root.Name))(s)
	})
}

// settleDrop is for an undrop that finds no dropped table. The drop that it is to undo may still wait in a node, and must not land
// after the 404. A request about the live table that changes nothing waits for that drop, or stops it.
func (h *handler) settleDrop(r *http.Request) error {
	if table.StartOf(r.Context()).Revision == 0 {
		return nil
	}
	if _, err := h.lastDropped(r); !errors.Is(err, table.ErrNotFound) {
		return nil // The undrop looks for itself.
	}
	by, err := h.tokenName(r)
	if err == nil {
		_, err = h.alterer.Alter(r.Context(), by, func() (table.Snapshot, error) { return h.byName(r) }, alter.Nothing)
	}
	if errors.Is(err, table.ErrNotFound) {
		return nil
	}
	return err
}

// columnChange plans a change of the column in the request's path. If it has to plan again, that
// must still be the same column.
func columnChange(r *http.Request, plan func(was table.Column) table.Change) alter.Plan {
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
	const example = `{"name": "other"}, {"type": "long"} or {"unit": "ms"}`
	var request struct {
		Name *string     `json:"name"`
		Type *table.Type `json:"type"`
		Unit *table.Unit `json:"unit"`
	}
	if err := h.receiveJSON(w, r, &request, example); err != nil {
		return err
	}
	if (request.Name == nil) == (request.Type == nil && request.Unit == nil) {
		return table.Invalidf("give either a name, or a type or unit, as in %s", example)
	}
	return h.alterAndDescribe(w, r, h.byName, columnChange(r, func(was table.Column) table.Change {
		change := table.Change{Column: was}
		if request.Name != nil {
			change.Kind, change.Column.Name = table.RenameColumn, *request.Name
		} else {
			change.Kind, change.Column.Type = table.WidenColumn, *cmp.Or(request.Type, &was.Type)
			change.Column.Unit = *cmp.Or(request.Unit, &was.Unit)
		}
		if change.Column.Same(was) {
			return table.Change{}
		}
		return change
	}))
}

// keepCopiesParameter lets a delete or a column's drop go on although the values may stay elsewhere. See table.CopiesError.
const keepCopiesParameter = "keep_copies"

func (h *handler) dropColumn(w http.ResponseWriter, r *http.Request) error {
	if p := parseParameters(r); p.flag(keepCopiesParameter) && p.err == nil {
		r = r.WithContext(alter.KeepingCopies(r.Context()))
	} else if p.err != nil {
		return p.err
	}
	_, err := h.alter(r, h.byName, columnChange(r, func(table.Column) table.Change { return table.Change{Kind: table.DropColumn} }))
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}
