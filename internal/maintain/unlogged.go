package maintain

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A foreseen write is acknowledged before the version log has it. Until then a restore needs its table's last logged record, and all packs
// from there on, of which some may be garbage. So garbage collection first waits for the log. But a full store may take no log until
// garbage has gone. There it spares what those writes need, and deletes the rest.
//
// Under steady writes some checkpoint is usually ahead of the log, and the catalog no longer says which packs its table needs. But a mark
// is covered if the log was whole at any moment after it: a restore then starts from the checkpoints that the mark saw, or later ones.
// So its garbage may go whatever the log lacks now, and the packs that wait out their grace are the room in which the log catches up.

// unlogged is what the foreseen writes need that the log lacks.
type unlogged struct {
	// open is an epoch in which all their packs and parts of the log were open, or still to come.
	open table.Epoch
	// ahead is their tables whose manifests may be ahead of the log. A replay of those would start from an earlier manifest.
	ahead []table.ID
}

// spareUnloggedPacks comes before a mark's packs are deleted, and may move it back to an earlier epoch.
func (c *collector) spareUnloggedPacks(ctx context.Context, now table.Epoch, m *mark[map[string]bool]) error {
	if c.AwaitLog == nil {
		return nil
	}
	err := c.awaitLogAfter(ctx, *m)
	if err == nil || !errors.Is(c.Store.Put(ctx, table.PackPrefix+table.Position{Epoch: now}.String()+"-room", []byte{0}), store.ErrFull) {
		return err
	}
	if m.ripe < c.covered.ripe { // It is the older of the two, and so is covered too.
		return nil
	}
	needs, err := c.findUnlogged(ctx)
	if m.epoch = min(m.epoch, needs.open); m.epoch < c.covered.epoch {
		*m = c.covered
	}
	return err
}

// awaitLogAfter waits for the log, which then covers m and all the marks of packs that are not ripe yet.
func (c *collector) awaitLogAfter(ctx context.Context, m mark[map[string]bool]) error {
	if n := len(c.packs); n > 0 {
		m = c.packs[n-1]
	}
	err := c.AwaitLog(ctx)
	if err == nil {
		c.covered = m
	}
	return err
}

// coverMarks is for an epoch in which no mark of packs is ripe.
func (c *collector) coverMarks(ctx context.Context) {
	if n := len(c.packs); c.AwaitLog != nil && n > 0 && c.packs[n-1].epoch > c.covered.epoch {
		_ = c.awaitLogAfter(ctx, c.packs[n-1]) // It is tried again once the mark is ripe.
	}
}

// spareUnloggedTables comes before a mark's objects of tables are deleted, and may take tables out of it.
func (c *collector) spareUnloggedTables(ctx context.Context, m *mark[map[table.ID]markedRoot]) error {
	if c.AwaitLog == nil || c.AwaitLog(ctx) == nil {
		return nil
	}
	needs, err := c.findUnlogged(ctx)
	m.saw = maps.Clone(m.saw)
	for _, id := range needs.ahead {
		delete(m.saw, id)
	}
	return err
}

// findUnlogged passes over the tables that are unreadable, which markPacks has seen to.
func (c *collector) findUnlogged(ctx context.Context) (unlogged, error) {
	needs := unlogged{open: math.MaxUint64}
	heads, err := c.allHeads(ctx)
	if err != nil && !errors.Is(err, catalog.ErrUnreadable) {
		return needs, err
	}
	for id := range newPendingMark(0, heads).waiting {
		first, err := c.FirstUnlogged(ctx, id)
		var snap table.Snapshot
		if err == nil && first != 0 {
			snap, err = c.Catalog.ReadID(ctx, id, 0)
		}
		if err != nil && !errors.Is(err, table.ErrNotFound) && !errors.Is(err, catalog.ErrUnreadable) {
			return needs, err
		}
		needs.add(&snap, first)
	}
	return needs, nil
}

// add takes a table whose versions the log may lack from the first on.
func (u *unlogged) add(t *table.Snapshot, first uint64) {
	mayBeTold := func(r table.Record) bool {
		foreseen := r.Anchor != 0 || r.Node == table.Replayer
		return foreseen && r.Kind == table.Append && r.Version >= first
	}
	if t.Root.Erased || !slices.ContainsFunc(t.Tail, mayBeTold) {
		return
	}
	if t.Root.Manifest != "" && first <= t.Root.Through+1 { // Its last logged record may be in a pack of any age.
		u.open, u.ahead = 0, append(u.ahead, t.ID)
	}
	for _, r := range t.Tail {
		// An earlier checkpoint is the parent of a foreseen version only while its epoch is open, or if the store keeps it by itself.
		if r.Kind != table.Checkpoint || r.Version >= first {
			u.open = min(u.open, cmp.Or(r.MadeIn, r.Epoch))
		}
	}
}
