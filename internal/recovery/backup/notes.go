package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// noteWait bounds how long a request waits for the store, and createdWait does for a new table.
const noteWait, createdWait = 2 * time.Second, 5 * time.Second

// Notes tells the store of new tables and of changes to them, which otherwise only the catalog
// knows until the next checkpoint. A restore can then name what it would lose.
type Notes struct {
	Catalog *catalog.Client
	Store   store.Store
	Log     *slog.Logger
}

// Created notes the first root of a table that has had no checkpoint. Its creation must not be acknowledged if that fails.
func (n Notes) Created(ctx context.Context, name string) error {
	ctx, cancel := store.WithTimeout(context.WithoutCancel(ctx), n.Store, createdWait)
	defer cancel()
	t, err := n.Catalog.Read(ctx, name, catalog.NoTail)
	if err == nil && t.Head.Version > 0 && t.Root.Manifest == "" {
		t, err = n.Catalog.ReadID(ctx, t.ID, 0)
	}
	if errors.Is(err, table.ErrNotFound) || t.Root.Manifest != "" { // The log of its drop or renaming has that root.
		return nil
	} else if err != nil {
		return err
	}
	key := table.CreatedPrefixOf(t.ID) + t.FirstRoot().Name
	if err = n.keepFirst(ctx, key, &t); errors.Is(err, store.ErrFull) {
		if earlier, _ := n.Store.Get(ctx, key, 0, -1); len(earlier) > 0 {
			return nil
		}
	}
	return err
}

// keepFirst stores all that a replay needs of a table at version 0, and then says so in the catalog.
func (n Notes) keepFirst(ctx context.Context, key string, t *table.Snapshot) error {
	first, err := n.Catalog.FirstRecord(ctx)
	if err != nil {
		return err
	}
	entry := t.FirstRootEntry()
	entry.Record = table.Marshal(first.Proto())
	if err := n.Store.Put(ctx, key, table.Log{Entries: []table.LogEntry{entry}}.Marshal()); err != nil {
		return err
	}
	_ = n.Catalog.NoteKept(ctx, t.ID, &first) // Without it, the table's first write waits for a stamp.
	return nil
}

// Changing notes a change to t, which must not be made if that fails. The caller withdraws the note if the
// change is sure not to land. Garbage collection deletes it after the grace period, and by then a checkpoint
// has put the change where a restore finds it.
func (n Notes) Changing(ctx context.Context, t *table.Snapshot, c table.Change) (withdraw func(), _ error) {
	if c.Kind == table.DropTable {
		return func() {}, nil // See table.DroppedKey. A drop is also how a full store is emptied.
	}
	key := table.NewChangeKey(t.ID, t.Epoch, t.Head.Version+1)
	withdraw = func() {
		ctx, cancel := store.WithTimeout(context.WithoutCancel(ctx), n.Store, noteWait)
		defer cancel()
		_ = n.Store.Delete(ctx, []string{key}) // If it stays, a restore may ask for --accept-loss without cause.
	}
	put, cancel := store.WithTimeout(ctx, n.Store, noteWait)
	defer cancel()
	if err := n.Store.Put(put, key, table.Marshal(c.Proto())); err != nil {
		return nil, fmt.Errorf("%w: it cannot write to the store: %w", table.ErrUnavailable, err)
	}
	return withdraw, nil
}

// Revoked notes the hash of a revoked token, if the settings log can't take that. A revocation must work while the store is down, so the note comes
// after it, and is then tried again until ctx ends. At most every token that there is can be waiting.
// The error is that of the first try, after which the revocation must not be acknowledged.
func (n Notes) Revoked(ctx context.Context, hash string) error {
	put := func() error {
		ctx, cancel := store.WithTimeout(ctx, n.Store, noteWait)
		defer cancel()
		return n.Store.Put(ctx, table.RevokedPrefix+hash, nil)
	}
	err := put()
	if err == nil {
		return nil
	}
	n.Log.Warn("until the store answers, a restore from an earlier backup would bring a revoked token back", "error", err)
	go func(err error) {
		for ticks := time.Tick(noteWait); err != nil; err = put() {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	}(err)
	return err
}

// EarlierRevocations notes those that only the catalog has, because they went through a release that left no notes.
func (n Notes) EarlierRevocations(ctx context.Context) error {
	hashes, err := n.Catalog.Revocations(ctx)
	if err != nil || len(hashes) == 0 {
		return err
	}
	noted, err := listRevoked(ctx, n.Store)
	if err != nil {
		return err
	}
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(copiesAtOnce)
	for _, hash := range hashes {
		if !noted[hash] {
			puts.Go(func() error { return n.Store.Put(ctx, table.RevokedPrefix+hash, nil) })
		}
	}
	return puts.Wait()
}

func listRevoked(ctx context.Context, s store.Store) (map[string]bool, error) {
	hashes := map[string]bool{}
	for o, err := range s.List(ctx, table.RevokedPrefix, "") {
		if err != nil {
			return nil, err
		}
		hashes[strings.TrimPrefix(o.Key, table.RevokedPrefix)] = true
	}
	return hashes, nil
}

// listCreated returns the notes of the tables' creations.
func listCreated(ctx context.Context, s store.Store) (map[table.ID][]store.Object, error) {
	notes := map[table.ID][]store.Object{}
	for o, err := range s.List(ctx, table.CreatedPrefix, "") {
		if err != nil {
			return nil, err
		}
		var id table.ID
		var name string
		if _, err := fmt.Sscanf(o.Key, table.CreatedPrefix+"%d/%s", &id, &name); err == nil {
			notes[id] = append(notes[id], o)
		}
	}
	return notes, nil
}

// lostChanges returns the noted changes that t's history lacks, and that may have landed, oldest first.
func (r *roller) lostChanges(ctx context.Context, t *rolled) (lost []table.Change, _ error) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(t.objects)), func(key string) bool {
		version, ok := table.ChangedVersion(key)
		return !ok || r.accountedFor(t, key, version-1)
	})
	if len(keys) == 0 {
		return nil, nil
	}
	versionOf := func(key string) uint64 {
		version, _ := table.ChangedVersion(key)
		return version
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(versionOf(a), versionOf(b)) })
	// A repeated request leaves several notes of one change, and one landing accounts for all that came before it.
	landed, told := map[string]uint64{}, map[string]bool{}
	for record, err := range r.history(ctx, t, versionOf(keys[0])-1) {
		if err != nil {
			return nil, err
		}
		landed[undone(record.Change)] = record.Version
	}
	for _, key := range keys {
		note, err := store.ReadTwice(ctx, r.store, key, 0, -1)
		if err != nil && !archive.IsDamage(err) {
			return nil, err
		}
		// A damaged note leaves a change of no known kind. It must not stand in the way of a restore.
		change, damage := table.Unmarshal(note, table.ChangeFromProto)
		// A change lands only in the generation that it was made for, and the history has all of those that are over.
		over := err == nil && damage == nil && change.Generation < t.Root.Generation
		if what := fmt.Sprint(change.Generation, undone(change)); !over && landed[undone(change)] < versionOf(key) && !told[what] {
			lost, told[what] = append(lost, change), true
		}
	}
	return lost, nil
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
		if c.Was.Unit != c.Column.Unit {
			return fmt.Sprintf("the change of the column %s from the unit %q to %q is undone", c.Was.Name, c.Was.Unit, c.Column.Unit)
		}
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
