package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	jsonType = "application/json"
	// maxJSONBody has room for the widest schema.
	maxJSONBody = 1 << 20
)

// shape is the part of a description that says what a row may have.
type shape struct {
	Name     string       `json:"name"`
	Columns  table.Schema `json:"columns"`
	Rescue   string       `json:"rescue,omitempty"`
	Key      []string     `json:"key,omitempty"`
	NewestBy string       `json:"newest_by,omitempty"`
	// EarlierNames leads from each name that writes may still use to the column's present one.
	EarlierNames map[string]string `json:"earlier_names,omitempty"`
}

func shapeOf(root *table.Root) shape {
	s := shape{Name: root.Name, Columns: root.Schema, Rescue: root.RescueColumn(), EarlierNames: map[string]string{}}
	if root.Keyed {
		s.Key, s.NewestBy = root.Schema.KeyNames()
	}
	for _, earlier := range root.Intake.Renamed {
		if i := root.Schema.Field(earlier.Field); i >= 0 {
			s.EarlierNames[earlier.Name] = root.Schema[i].Name
		}
	}
	return s
}

type description struct {
	shape
	Version   uint64     `json:"version"`
	Rows      int64      `json:"rows"`
	Retention *retention `json:"retention,omitempty"`
	// RowsAtMost says that Rows also counts some superseded rows of a keyed table.
	RowsAtMost bool        `json:"rows_at_most,omitempty"`
	Publish    *publishing `json:"publish,omitempty"`
	SortBy     []string    `json:"sort_by,omitempty"`
	// UnsortedRows and ExpiryHeld are only for a GET of one table.
	UnsortedRows *int64 `json:"unsorted_rows,omitempty"`
	ExpiryHeld   bool   `json:"expiry_held,omitempty"`
	// Generation is only for the list of dropped tables, which their names do not tell apart.
	Generation string `json:"generation,omitempty"`
	// DroppedLast marks the one in that list which an undrop of its name would bring back.
	DroppedLast bool `json:"dropped_last,omitempty"`
}

func (h *handler) describe(snap table.Snapshot) description {
	d := description{shape: shapeOf(&snap.Root), Version: snap.Head.Version, Rows: snap.Head.Rows, RowsAtMost: snap.Root.Keyed && snap.Head.Rows > 0}
	d.Retention, d.Publish = retentionOf(&snap.Root), h.publishingOf(&snap)
	d.SortBy = snap.Root.SortOrder().Names(snap.Root.Schema)
	if snap.Root.Dropped != 0 {
		d.Generation = scan.GenerationOf(&snap).String()
	}
	return d
}

func (h *handler) sendDescription(w http.ResponseWriter, status int, snap table.Snapshot) {
	w.Header().Set(generationHeader, scan.StateOf(&snap))
	sendJSON(w, status, jsonType, h.describe(snap))
}

// noTail asks the catalog for a table without any of its version records.
const noTail = math.MaxUint64

// readTable checks a name from a request, and reads that table.
func readTable(ctx context.Context, catalog Catalog, name string, after uint64) (table.Snapshot, error) {
	if err := table.CheckName(name); err != nil {
		return table.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	return catalog.Read(ctx, name, after)
}

// scoped tells the catalog which names a token covers, if it is limited to some.
func (h *handler) scoped(ctx context.Context, token string) context.Context {
	if h.Auth.Authorize(token, auth.Any, auth.AllTables) == nil {
		return ctx
	}
	return catalog.WithScope(ctx, func(name string) bool {
		name, _, _ = strings.Cut(name, " ") // An unfinished table has a remark after its name.
		return h.Auth.Authorize(token, auth.Admin, name) == nil
	})
}

func (h *handler) createTable(w http.ResponseWriter, r *http.Request) error {
	name, err := tableName(r)
	if err != nil {
		return err
	}
	var request struct {
		Columns  table.Schema `json:"columns"`
		Inferred bool         `json:"inferred"`
		Key      []string     `json:"key"`
		NewestBy string       `json:"newest_by"`
	}
	if err := h.receiveJSON(w, r, &request, `{"columns": [{"name": "parcel", "type": "string", "required": true}]}`); err != nil {
		return err
	}
	if err := request.Columns.Validate(); err != nil {
		return err
	}
	if request.Columns, err = request.Columns.WithKey(request.Key, request.NewestBy); err != nil {
		return err
	}
	root := table.NewRoot(name, request.Columns)
	if request.Inferred {
		root.MarkInferred()
	}
	if err := h.checkLoose(r, root.Schema); err != nil {
		return err
	}
	found, err := h.ensureTable(r, root)
	switch {
	case errors.Is(err, table.ErrExists):
		return fmt.Errorf("table %s %w", name, table.ErrExists)
	case err != nil:
		return err
	}
	if err := h.alterer.Created(r.Context(), name); err != nil {
		return err
	} else if found.ID != 0 {
		return h.sendWholeDescription(w, r, found)
	}
	w.Header().Set("Location", r.URL.Path)
	sendJSON(w, http.StatusCreated, jsonType, description{shape: shape{Name: name, Columns: request.Columns, Key: request.Key, NewestBy: request.NewestBy}})
	return nil
}

// checkLoose refuses a required field of an optional struct, unless the table is there already with these columns.
func (h *handler) checkLoose(r *http.Request, columns table.Schema) error {
	refusal := columns.CheckLoose(nil)
	if refusal == nil {
		return nil
	}
	found, err := h.byName(r)
	if errors.Is(err, table.ErrNotFound) {
		return refusal
	} else if err != nil || checkColumns(&found, columns) == nil {
		return err
	}
	return refusal
}

// ensureTable returns the table that was there already, or the zero Snapshot if it has created one.
// It begins again if the table that it has found gives up the name before it is read.
func (h *handler) ensureTable(r *http.Request, root table.Root) (found table.Snapshot, _ error) {
	const attempts = 4
	for range attempts {
		ctx, cancel := context.WithTimeout(r.Context(), catalogWait)
		created, err := h.Catalog.Ensure(h.scoped(ctx, bearer(r)), root)
		cancel()
		if errors.Is(err, table.ErrStale) {
			continue
		} else if taken := errors.Is(err, table.ErrExists) || err == nil && !created; !taken {
			return table.Snapshot{}, err
		}
		if table.StartOf(ctx).Revision != 0 {
			found, err = h.confirmTable(r, root.Schema)
		} else if err == nil {
			if found, err = h.byName(r); err == nil {
				err = checkColumns(&found, root.Schema)
			}
		}
		if !errors.Is(err, table.ErrNotFound) {
			return found, err
		}
	}
	return table.Snapshot{}, table.ErrStale
}

func checkColumns(s *table.Snapshot, columns table.Schema) error {
	if !slices.EqualFunc(s.Root.Schema, columns, table.Column.Same) {
		return table.ErrExists
	}
	return nil
}

// confirmTable is for a creation that has found its table there. No earlier request, such as a drop, may land after its answer.
func (h *handler) confirmTable(r *http.Request, columns table.Schema) (table.Snapshot, error) {
	return h.alter(r, h.byName, func(s *table.Snapshot) (table.Change, error) { return table.Change{}, checkColumns(s, columns) })
}

// addColumn is safe to repeat: like createTable, it succeeds if its work is done already.
func (h *handler) addColumn(w http.ResponseWriter, r *http.Request) error {
	var column table.Column
	if err := h.receiveJSON(w, r, &column, `{"name": "note", "type": "string"}`); err != nil {
		return err
	}
	var status int
	snap, err := h.alter(r, h.byName, func(s *table.Snapshot) (table.Change, error) {
		if slices.ContainsFunc(s.Root.Schema, column.Same) {
			status = http.StatusOK
			return table.Change{}, nil
		}
		status = http.StatusCreated
		return table.Change{Kind: table.AddColumn, Column: column}, nil
	})
	if err == nil {
		h.sendDescription(w, status, snap)
	}
	return err
}

func (h *handler) describeTable(w http.ResponseWriter, r *http.Request) error {
	snap, err := readTable(r.Context(), h.Catalog, r.PathValue("table"), noTail)
	if err != nil {
		return err
	}
	return h.sendWholeDescription(w, r, snap)
}

// sendWholeDescription adds what takes more than the catalog's snapshot.
func (h *handler) sendWholeDescription(w http.ResponseWriter, r *http.Request, snap table.Snapshot) (err error) {
	d := h.describe(snap)
	h.countKeys(r.Context(), &snap, &d)
	h.countUnsorted(r.Context(), &snap, &d)
	if d.ExpiryHeld, err = h.expiryIsHeld(r.Context(), &snap); err != nil {
		return err
	}
	if d.Publish != nil {
		if d.Publish.Failure, err = h.Publisher.PublishFailure(r.Context(), snap.ID); err != nil {
			return err
		}
	}
	w.Header().Set(generationHeader, scan.StateOf(&snap))
	sendJSON(w, http.StatusOK, jsonType, d)
	return nil
}

// countKeys makes the count of a keyed table's rows exact, if that is cheap. Writers ask for descriptions too, so it never fails one.
func (h *handler) countKeys(ctx context.Context, snap *table.Snapshot, d *description) {
	const countedRows, patience = 1 << 20, 2 * time.Second
	if !d.RowsAtMost || d.Rows > countedRows {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	release, err := h.reads.Take(ctx, 1)
	if err != nil {
		return
	}
	defer release()
	if all, err := h.Scanner.Open(ctx, d.Name, scan.Query{Generation: scan.GenerationOf(snap).String()}); err == nil {
		if rows, err := all.Rows(ctx); err == nil {
			d.Version, d.Rows, d.RowsAtMost = all.Version, rows, false
		}
	}
}

// receiveJSON reads a small body into v, whatever its Content-Type says. A field that v
// lacks is an error: a misspelt "required" must not pass unnoticed.
func (h *handler) receiveJSON(w http.ResponseWriter, r *http.Request, v any, example string) error {
	var b body
	defer b.drop()
	if err := h.receive(w, r, &b, maxJSONBody, func(int64) error { return nil }); err != nil {
		return err
	}
	if err := h.stillValid(bearer(r)); err != nil {
		return err
	}
	if err := h.chargeJSON(r, b.bytes); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(b.bytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(v)
	if err == nil {
		if _, err = decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		}
		err = errors.New("more follows the JSON value")
	}
	if errors.Is(err, table.ErrInvalid) {
		return err
	}
	return table.Invalidf("the body must be JSON such as %s: %v", example, err)
}

func marshalLine(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err) // v is one of this package's plain structs
	}
	return append(b, '\n')
}

func sendJSON(w http.ResponseWriter, status int, contentType string, v any) {
	b := marshalLine(v)
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	w.WriteHeader(status)
	_, _ = w.Write(b) // there is no one left to tell
}
