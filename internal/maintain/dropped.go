package maintain

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A dropped table is maintained like any other until it is erased, in steps that any node can
// take up where another has left off:
//
//  1. An EraseTable version lands. It and an UndropTable name the same generation, so only one
//     of them can, and no version can follow it. Time decides only when it is tried.
//  2. table.ErasedKey is stored, so that no restore brings the table back with objects missing.
//     So is table.ErasedEndsKey, so that idle Kafka producers can go on in the next table.
//  3. Its objects are deleted, and then its keys in the catalog.
//
// What a paused node uploads even later is found by the next garbage collection, which goes by that key.

const (
	// DefaultEraseWithin is also how long a user has to notice a mistaken drop, less a quarter.
	DefaultEraseWithin = 168 * time.Hour
	// MinEraseEpochs is the shortest deadline that can be kept.
	MinEraseEpochs = 120

	// erasureEpochs is left for those steps. It allows for two shifts of nodes that have lost the store.
	erasureEpochs     = 60
	maxErasuresAtOnce = 8
)

// keptEpochs is for how many epochs of a length a dropped table can be brought back. Readers that began
// before the drop get their grace period from it too.
func (m *Maintainer) keptEpochs(length time.Duration) table.Epoch {
	threeQuarters := table.Epoch(m.EraseWithin/length) * 3 / 4
	return max(min(threeQuarters, m.epochsToErase(length)-erasureEpochs), m.Limits.GraceEpochs+table.OpenEpochs, table.NameEpochs)
}

// keptLongEnough reports whether a dropped table's time may be over. dropIsDue decides.
func (m *Maintainer) keptLongEnough(dropped, now table.Epoch) bool {
	return m.keptLongEnoughBy(m.Calendar().Guessed(m.EpochLength), dropped, now)
}

// keptLongEnoughBy goes by a calendar.
func (m *Maintainer) keptLongEnoughBy(past table.Calendar, dropped, now table.Epoch) bool {
	return m.usedUp(past, dropped, now, m.keptEpochs)
}

// usedUp reports whether a time has passed that takes so many epochs of each length. Each epoch uses up the share which one of its length does.
func (m *Maintainer) usedUp(past table.Calendar, since, now table.Epoch, epochs func(length time.Duration) table.Epoch) bool {
	var used float64
	for n, length := range past.Between(since, now, m.EpochLength) {
		used += float64(n) / float64(epochs(length))
	}
	return used >= 1
}

// eraseDropped works in the background, since a large table's objects take minutes to delete.
func (c *collector) eraseDropped(ctx context.Context, snaps []table.Snapshot) {
	var due []table.Snapshot
	for _, s := range snaps {
		if s.Root.Erased || s.Root.Dropped != 0 && c.keptLongEnough(s.Root.Dropped, s.Epoch) {
			due = append(due, s)
		}
	}
	if len(due) == 0 || !c.erasing.CompareAndSwap(false, true) {
		return
	}
	c.start(func() {
		defer c.erasing.Store(false)
		var group contain.Group
		group.SetLimit(maxErasuresAtOnce)
		for _, s := range due {
			group.Go(func() error {
				c.note("delete", s.ID, c.eraseTable(ctx, &s))
				return nil
			})
		}
		_ = group.Wait() // Each notes its own error.
	})
}

func (c *collector) eraseTable(ctx context.Context, s *table.Snapshot) error {
	if !s.Root.Erased {
		if due, err := c.dropIsDue(ctx, s); !due {
			return err
		}
		change := table.Change{Kind: table.EraseTable, Generation: s.Root.Generation}
		change.OldName, change.Epoch = s.Root.Name, s.Epoch
		if _, err := c.Node.Change(ctx, s.ID, change, 0); errors.Is(err, table.ErrStale) {
			return nil // It has been brought back.
		} else if err != nil {
			return err
		}
	}
	if c.LogEnd != nil { // After the next step, a restore no longer reads the table.
		if err := c.LogEnd(ctx, s.ID); err != nil {
			return err
		}
	}
	if err := c.noteErased(ctx, s); err != nil {
		return err
	}
	if err := c.saveEnds(ctx, s.ID); err != nil {
		return err
	}
	if err := c.delete(ctx, c.keysUnder(ctx,
		table.Prefix(s.ID), table.DroppedPrefixOf(s.ID), table.CreatedPrefixOf(s.ID), table.LoadNotesPrefixOf(s.ID))); err != nil {
		return err
	}
	if err := c.noteErased(ctx, s); err != nil { // A store that was too full for the names may have room now.
		return err
	}
	if err := c.delete(ctx, c.keysUnder(ctx, table.FormerNamesKey(s.ID))); err != nil {
		return err
	}
	if err := c.Catalog.Forget(ctx, s.ID); err != nil {
		return err
	}
	c.Log.Info("erased a dropped table", "table", s.Root.Name, "table_id", s.ID)
	return nil
}

// saveEnds does without them on a full store, since the erasure is what makes room.
func (c *collector) saveEnds(ctx context.Context, id table.ID) error {
	view, _, _ := c.Node.Standing()
	if view == nil {
		return table.ErrUnavailable
	} else if !view.Format.Allows(archive.FormatErasedEnds) {
		return nil
	}
	t, err := c.Catalog.ReadID(ctx, id, 0)
	if err == nil {
		err = c.Archive.SaveErasedEnds(ctx, &t)
	}
	if errors.Is(err, store.ErrFull) || errors.Is(err, table.ErrNotFound) { // Or another node has finished the erasure.
		return nil
	}
	return err
}

// noteErased keeps the table's names, which only the catalog will know from now on. A restore can do without them, at a cost.
func (c *collector) noteErased(ctx context.Context, s *table.Snapshot) error {
	names, until, err := c.Archive.FormerNames(ctx, s.ID)
	if err != nil {
		return err
	}
	// An earlier try may have stored the note, and then deleted the names that it came from.
	if _, sound, err := archive.ReadFormerNames(ctx, c.Store, table.ErasedKey(s.ID)); sound || err != nil {
		return err
	}
	all, err := c.addNoted(ctx, s.ID, names)
	// The last alteration of a dropped table gives up no name but that one.
	all = all || until+1 >= s.Root.Generation
	if !all && err == nil {
		all, err = c.addAllInHistory(ctx, s.ID, names)
	}
	if err != nil {
		return err
	}
	names[s.Root.Name] = max(names[s.Root.Name], s.Root.Dropped)
	if !all {
		names[table.UnknownNames] = s.Root.Dropped
	}
	if err := c.Store.Put(store.WithPurpose(ctx, store.Freeing), table.ErasedKey(s.ID), names.Marshal()); !errors.Is(err, store.ErrFull) {
		return err
	}
	return c.Store.Put(ctx, table.ErasedKey(s.ID), nil)
}

func (c *collector) keysUnder(ctx context.Context, prefixes ...string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, prefix := range prefixes {
			for o, err := range c.Store.List(ctx, prefix, "") {
				if !yield(o.Key, err) {
					return
				}
			}
		}
	}
}

// ifErased returns the objects of a table that the catalog lacks, if it has been erased. Otherwise
// a restore has lost the table, and its objects are left for a person to look at.
func (c *collector) ifErased(ctx context.Context, t listed) []string {
	_, err := c.Store.Get(ctx, table.ErasedKey(t.id), 0, -1)
	if errors.Is(err, store.ErrNotFound) || c.note("delete", t.id, err) {
		return nil
	}
	return t.keys
}
