package iceberg

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// An engine alters a table by sending the whole schema that it wants. If another alteration has *overtaken* it, what it means is the
// difference from the schema that it loaded, which loads therefore note. That difference lands if no version since has touched
// one of its columns or names. A try that has landed is such a version itself, so no repeat lands again, and no conflict ever passes.

// errLoadedLongAgo is the one reason for a conflict that an earlier try may not have had.
var errLoadedLongAgo = errors.New("the columns that this alteration was made for are no longer known")

// loadedColumns is the stored form of a schema that an engine was shown.
type loadedColumns struct {
	Version    uint64        `json:"version"`
	Generation uint64        `json:"generation"`
	LastField  table.FieldID `json:"last_field"`
	Columns    []column      `json:"columns"`
}

func loadedColumnsKey(id table.ID, e table.Epoch, schema int) string {
	return fmt.Sprintf("%scolumns~%d", notesPrefix(id, e), schema)
}

// mayBeOvertaken reports whether r's client is known to state its requirements unasked.
// Any other may rely on them, as programs that use Java's library are told that they can.
func (s *Server) mayBeOvertaken(r *http.Request) bool {
	isEngine := fromPyIceberg(r) || fromDuckDB(r) || cacheIsOff(r)
	return isEngine
}

// noteColumns is called before a writer is shown p. If it fails, the worst that follows is a conflict.
func (s *Server) noteColumns(r *http.Request, p *publication, name string, now table.Epoch) {
	key := loadedColumnsKey(p.Table, now, p.schemaID())
	if _, noted := s.noted.Get(key); noted || !s.mayBeOvertaken(r) || mayAdminister(r)(name) != nil {
		return
	}
	if body, err := json.Marshal(loadedColumns{p.Version, p.Generation, p.LastField, p.Schema}); err == nil {
		_ = s.putOnce(store.WithPurpose(r.Context(), store.Optional), key, body)
	}
}

// overtaken returns the columns for which c was made, if it changes them, t has others by now, and it may land all the same. Otherwise it returns nil.
func (s *Server) overtaken(r *http.Request, t *table.Snapshot, c *commitRequest) (*loadedColumns, error) {
	i := slices.IndexFunc(c.Requirements, func(q requirement) bool { return q.Type == assertSchema })
	hasFiles := slices.ContainsFunc(c.Updates, func(u update) bool { return u.Action == addSnapshot }) // They have the ids that the engine chose.
	if i < 0 || hasFiles || !c.changesColumns() || !s.mayBeOvertaken(r) {
		return nil, nil
	}
	schema := c.Requirements[i].CurrentSchemaID
	if schema == schemaID(t.Root.LastField, t.Root.Generation) {
		return nil, nil
	}
	for age := table.Epoch(0); age <= viewEpochs && age <= t.Epoch; age += notePeriod {
		body, err := s.cfg.Store.Get(r.Context(), loadedColumnsKey(t.ID, t.Epoch-age, schema), 0, -1)
		if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		// A restore that loses versions gives their numbers and their columns' ids out again.
		var loaded loadedColumns
		if json.Unmarshal(body, &loaded) == nil && loaded.Generation/table.RestoredGenerations == t.Root.Generation/table.RestoredGenerations {
			return &loaded, nil
		}
	}
	return nil, errors.Join(s.check(c.Requirements, t), errLoadedLongAgo)
}

// evolveOvertaken is evolve for a schema that was made from loaded.
func (s *Server) evolveOvertaken(r *http.Request, edit *table.Edit, t *table.Snapshot, loaded *loadedColumns, wanted *schemaRequest, c *commitRequest) error {
	base := table.Root{Schema: tableSchema(loaded.Columns), LastField: loaded.LastField}
	base.Annotations.Comments = map[table.FieldID]string{}
	for i, column := range loaded.Columns {
		if at := t.Root.Schema.Field(column.ID); at >= 0 { // It has what engines are not shown, such as its unit.
			base.Schema[i] = t.Root.Schema[at]
			base.Schema[i].Name, base.Schema[i].Type = column.Name, column.Type
		}
		if column.Comment != "" {
			base.Annotations.Comments[column.ID] = column.Comment
		}
	}
	meant := &table.Edit{Former: base.Annotations}
	if err := evolve(meant, &base, wanted, c); err != nil {
		return err
	}
	// With mergeSchema, Spark writes its files with the ids that it has asked for, and those may be other columns' by now.
	if fromJava(r) && t.Root.LastField != loaded.LastField && addsFields(meant, loaded.LastField) {
		return s.check(c.Requirements, t)
	}
	isNew := func(one touched) bool { return one.id > loaded.LastField }
	clashes, err := s.hasTouched(r.Context(), t, loaded.Version, slices.DeleteFunc(touchedBy(&table.Change{Edit: meant}), isNew))
	if clashes {
		return errors.Join(s.check(c.Requirements, t), err)
	} else if err != nil {
		return err
	}
	if err := renumber(meant, loaded.LastField, t.Root.LastField); err != nil {
		return err
	}
	edit.Steps, edit.Annotations.Comments = meant.Steps, map[table.FieldID]string{}
	maps.Copy(edit.Annotations.Comments, edit.Former.Comments)
	for _, id := range changedComments(meant) {
		if edit.Annotations.Comments[id] = meant.Annotations.Comments[id]; meant.Annotations.Comments[id] == "" {
			delete(edit.Annotations.Comments, id)
		}
	}
	return nil
}

// addsFields reports whether e has a column or field after the last one.
func addsFields(e *table.Edit, last table.FieldID) bool {
	for _, step := range e.Steps {
		if slices.Max(append(step.Column.Type.FieldIDs(), step.Column.ID)) > last {
			return true
		}
	}
	return false
}

// renumber makes the ids of e's new fields, which follow one last field, follow another.
func renumber(e *table.Edit, was, now table.FieldID) (err error) {
	moved := func(id table.FieldID) table.FieldID {
		if id > was {
			return id - was + now
		}
		return id
	}
	comments := map[table.FieldID]string{}
	for id, comment := range e.Annotations.Comments {
		comments[moved(id)] = comment
	}
	e.Annotations.Comments = comments
	for i := range e.Steps {
		column := &e.Steps[i].Column
		ids := column.Type.FieldIDs()
		for j, id := range ids {
			ids[j] = moved(id)
		}
		column.ID = moved(column.ID)
		if column.Type, err = column.Type.WithFieldIDs(ids); err != nil {
			return err
		}
	}
	return nil
}

// changedComments returns the columns whose comments e sets, changes or removes. One may come twice.
func changedComments(e *table.Edit) []table.FieldID {
	was, now := e.Former.Comments, e.Annotations.Comments
	ids := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now))
	return slices.DeleteFunc(ids, func(id table.FieldID) bool { return was[id] == now[id] })
}

// touched is a column by its id, or a name in lower case.
type touched struct {
	id   table.FieldID
	name string
}

func touchedBy(c *table.Change) (all []touched) {
	for _, step := range c.Steps() {
		for _, column := range []table.Column{step.Was, step.Column} {
			if column.Name != "" {
				all = append(all, touched{name: strings.ToLower(column.Name)})
			}
			if column.ID != 0 {
				all = append(all, touched{id: column.ID})
			}
		}
	}
	if c.Edit != nil {
		for _, id := range changedComments(c.Edit) {
			all = append(all, touched{id: id})
		}
	}
	return all
}

// hasTouched reports whether a version after one has touched any of mine, or has dropped the table.
// If it cannot look at all of those, it says so too, with errLoadedLongAgo.
func (s *Server) hasTouched(ctx context.Context, t *table.Snapshot, after uint64, mine []touched) (bool, error) {
	snap, err := s.cfg.Catalog.ReadID(ctx, t.ID, after)
	if err != nil {
		return false, err
	}
	for r, err := range s.cfg.Archive.History(ctx, snap, after) {
		switch {
		case errors.Is(err, table.ErrExpired), r.Version > after+maxSearchedVersions:
			return true, errLoadedLongAgo
		case err != nil:
			return false, err
		case r.Kind == table.DropTable, slices.ContainsFunc(touchedBy(&r.Change), func(one touched) bool { return slices.Contains(mine, one) }):
			return true, nil
		}
	}
	return false, nil
}
