package maintain

import (
	"context"
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A table's owner, its standby and the garbage collector each want its head once an epoch. Of very many tables most are idle,
// so each remembers the version at which it found a table idle, and only asks whether there is a newer one.
// The answer is as good as a new read, since a root changes only together with a version.

// rereadTables is about how many idle tables are read in each epoch all the same. That finds damage to the catalog's copies.
const rereadTables = 1024

// toRead returns those of ids whose heads must be read in epoch e, and the epoch in which the others were found unchanged.
// idleAt returns the version at which a table was idle, if it was. last is the highest id of all.
func (m *Maintainer) toRead(ctx context.Context, ids []table.ID, last table.ID, e table.Epoch, idleAt func(table.ID) (uint64, bool),
) (read []table.ID, _ table.Epoch, _ error) {
	if m.Moved == nil {
		return ids, e, nil
	}
	var asked []table.TailAfter
	for _, id := range ids {
		if version, ok := idleAt(id); ok && (id+table.ID(e))%(1+last/rereadTables) != 0 {
			asked = append(asked, table.TailAfter{Table: id, Version: version})
		} else {
			read = append(read, id)
		}
	}
	moved, checked, err := m.Moved(ctx, asked)
	return append(read, moved...), max(e, checked), err
}

// headsToTend is Catalog.Heads for the poll. It may leave out tables for which an owner has nothing to do.
func (m *Maintainer) headsToTend(ctx context.Context, ids []table.ID, last table.ID, e table.Epoch) ([]table.Snapshot, error) {
	ids, _, err := m.toRead(ctx, ids, last, e, func(id table.ID) (uint64, bool) {
		version, ok := m.idleAt[id]
		return version, ok
	})
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		delete(m.idleAt, id)
	}
	snaps, err := m.Catalog.Heads(ctx, ids)
	for i := range snaps {
		if s := &snaps[i]; settled(s) && s.Root.Retention.IsZero() && s.Root.SortedBy() == "" && s.Root.Unerased == 0 && !m.mayBeUnsettled(s) {
			m.idleAt[s.ID] = s.Head.Version
		}
	}
	return snaps, err
}

// look returns the epoch in which it began, and allHeads in no order, or nil if there has never been a table.
// The heads are kept for the next look, and must not be changed.
func (c *collector) look(ctx context.Context) (table.Epoch, []table.Snapshot, error) {
	last, began, err := c.countTables(ctx)
	if err != nil || last == 0 {
		return began, nil, err
	}
	unchanged := make(map[table.ID]*table.Snapshot, len(c.heads))
	for i := range c.heads {
		if s := &c.heads[i]; settled(s) && s.Root.Dropped == 0 {
			unchanged[s.ID] = s
		}
	}
	ids, checked, err := c.toRead(ctx, idsUpTo(last), last, began, func(id table.ID) (uint64, bool) {
		if s := unchanged[id]; s != nil {
			return s.Head.Version, true
		}
		return 0, false
	})
	if err != nil {
		return began, nil, err
	}
	// A table that is dropped and erased leaves no newer version behind. That takes over NameEpochs.
	if checked > c.looked+table.NameEpochs/2 {
		ids = idsUpTo(last)
	}
	snaps, err := c.Catalog.Heads(ctx, ids)
	if _, lacksSome := errors.AsType[*catalog.UnreadableTables](err); err != nil && !lacksSome {
		return began, nil, err
	}
	for _, id := range ids {
		delete(unchanged, id)
	}
	snaps = slices.Grow(snaps, len(unchanged))
	for i := range c.heads {
		if s := c.heads[i]; unchanged[s.ID] != nil {
			s.Epoch = checked
			snaps = append(snaps, s)
		}
	}
	c.heads, c.looked = snaps, began
	return began, snaps, err
}

func idsUpTo(last table.ID) []table.ID {
	ids := make([]table.ID, last)
	for i := range ids {
		ids[i] = table.ID(i + 1)
	}
	return ids
}
