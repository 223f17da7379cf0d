package backup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// noteWait bounds how long a request that has landed waits for the store.
const noteWait = 2 * time.Second

// Notes tells the store of new tables and of changes to them, which otherwise only the catalog
// knows until the next checkpoint. A restore can then name what it has lost. A note is written
// after the fact, so a store that is down costs the note and fails no request.
type Notes struct {
	Catalog *catalog.Client
	Store   store.Store
	Log     *slog.Logger
}

// Created notes a table that has just been created.
func (n Notes) Created(ctx context.Context, name string) {
	n.leave(ctx, name, func(ctx context.Context) error {
		t, err := n.Catalog.Read(ctx, name, catalog.NoTail)
		if err != nil {
			return err
		}
		return n.Store.Put(ctx, table.CreatedPrefixOf(t.ID)+t.Root.Name, nil)
	})
}

// Changed notes a change to t that has landed in a version. Garbage collection deletes the note
// after the grace period, and by then a checkpoint has put the change where a restore finds it.
func (n Notes) Changed(ctx context.Context, t *table.Snapshot, c table.Change, version uint64) {
	if c.Kind == table.DropTable {
		return // see table.DroppedKey
	}
	n.leave(ctx, t.Root.Name, func(ctx context.Context) error {
		return n.Store.Put(ctx, table.NewChangeKey(t.ID, t.Epoch, version), table.Marshal(c.Proto()))
	})
}

func (n Notes) leave(ctx context.Context, name string, put func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteWait)
	defer cancel()
	if err := put(ctx); err != nil {
		n.Log.Warn("a restore will know of this change only after the table's next checkpoint", "table", name, "error", err)
	}
}

// listCreated returns the names under which tables were created.
func listCreated(ctx context.Context, s store.Store) (map[table.ID]string, error) {
	names := map[table.ID]string{}
	for o, err := range s.List(ctx, table.CreatedPrefix, "") {
		if err != nil {
			return nil, err
		}
		var id table.ID
		var name string
		if _, err := fmt.Sscanf(o.Key, table.CreatedPrefix+"%d/%s", &id, &name); err == nil {
			names[id] = name
		}
	}
	return names, nil
}

// changesAfter returns the noted changes of the versions above after, oldest first.
func (r *roller) changesAfter(ctx context.Context, after uint64, objects map[string]bool) (changes []table.Change, _ error) {
	keys := map[uint64]string{}
	for key := range objects {
		if version, ok := table.ChangedVersion(key); ok && version > after {
			keys[version] = max(keys[version], key) // the later epoch, if a restore has used the version again
		}
	}
	for _, version := range slices.Sorted(maps.Keys(keys)) {
		note, err := r.store.Get(ctx, keys[version], 0, -1)
		if err != nil {
			return nil, err
		}
		// A damaged note leaves a change of no known kind. It must not stand in the way of a restore.
		change, _ := table.Unmarshal(note, table.ChangeFromProto)
		changes = append(changes, change)
	}
	return changes, nil
}

// undone tells an operator what it means that a change is lost.
func undone(c table.Change) string {
	switch c.Kind {
	case table.AddColumn:
		return fmt.Sprintf("the added column %s is gone", c.Column.Name)
	case table.DropColumn:
		return fmt.Sprintf("the drop of the column %s is undone, and its values are back", c.Was.Name)
	case table.RenameColumn:
		return fmt.Sprintf("the renaming of the column %s to %s is undone", c.Was.Name, c.Column.Name)
	case table.WidenColumn:
		return fmt.Sprintf("the widening of the column %s from %s to %s is undone", c.Was.Name, c.Was.Type, c.Column.Type)
	case table.EditTable:
		var parts []string
		for _, step := range c.Steps() {
			parts = append(parts, undone(step))
		}
		if !c.Edit.Annotations.Equal(c.Edit.Former) {
			parts = append(parts, "a change to properties or comments is undone")
		}
		return strings.Join(parts, "; ")
	case table.RenameTable:
		return fmt.Sprintf("the renaming of the table %s to %s is undone", c.OldName, c.Name)
	case table.UndropTable:
		return fmt.Sprintf("the undrop of the table as %s is undone, so it will be erased", c.Name)
	case table.SetRescue:
		if c.Column.ID == 0 {
			return "its rescue column had been turned off"
		}
		return fmt.Sprintf("the choice of %s as its rescue column is undone", c.Column.Name)
	case table.SetRetention:
		if c.Retention.IsZero() {
			return "its retention had been turned off"
		}
		return fmt.Sprintf("a newer retention rule, which kept rows for %v, is lost", c.Retention.Keep)
	default:
		return "a change whose note can't be read is lost"
	}
}
