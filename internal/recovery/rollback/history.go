package rollback

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A stamp, a pack or a marker may reach the store after the nodes have compared the two and gone on from a snapshot. No client was
// told of what it shows (see write/machine/evidence.go), so it must neither condemn the catalog nor be restored. Hence a node that
// accepts the catalog begins a new table.History, and the store gets a note of its fork before it gets any stamp of it.

// beginHistory ends a comparison that the catalog has passed.
func (g *Guard) beginHistory(ctx context.Context, before catalog.Standing) error {
	g.Catalog.OweHistory(false)
	// A full catalog takes no history, and needs nodes to free it.
	switch err := g.recover(ctx, before); {
	case !catalog.IsFull(err):
		return err
	case before.Claim.By != 0:
		return g.unfinished(err)
	}
	g.Catalog.OweHistory(true)
	return nil
}

// NoteHistory returns once the store has the forks of a lineage, and the catalog has been found to have them afterwards.
// They are stored oldest first, so any two histories with stamps have different numbers.
func (g *Guard) NoteHistory(ctx context.Context, lineage table.Lineage) error {
	if noted := g.noted.Load(); len(lineage) == 0 || noted != nil && *noted == lineage.Current() {
		return nil
	}
	ctx, cancel := store.WithTimeout(ctx, g.Store, timeout)
	defer cancel()
	key := lineage.Last().Key()
	if has, err := exists(ctx, g.Store, key); err != nil {
		return err
	} else if !has {
		if err := g.NoteHistory(ctx, lineage[:len(lineage)-1]); err != nil {
			return err
		}
		if err := g.Store.Put(ctx, key, nil); err != nil {
			return err
		}
	}
	if err := g.Catalog.Confirm(ctx); err != nil {
		return err
	}
	g.noted.Store(new(lineage.Current()))
	return nil
}

// keepNoting spares a history's first stamp the wait, and tells a restore of a history that has none.
func (g *Guard) keepNoting(ctx context.Context) {
	for ticks := time.Tick(interval / 4); ; {
		_ = g.NoteHistory(ctx, g.Catalog.Lineage()) // The next try makes up for it.
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// ListForks returns the store's notes of the histories that come after one, in order.
func ListForks(ctx context.Context, s store.Store, after table.History) (forks []table.Fork, _ error) {
	after.Random = math.MaxUint32
	for o, err := range s.List(ctx, table.ForksPrefix, table.Fork{History: after}.Key()) {
		if err != nil {
			return nil, err
		}
		if f, ok := table.ParseFork(o.Key); ok && after.Before(f.History) {
			forks = append(forks, f)
		}
	}
	return forks, nil
}

// checkHistory fails with catalog.ErrRewound if the store knows of a later history than the catalog, which was read as before.
func checkHistory(ctx context.Context, c SwapReader, s store.Store, before catalog.LastSwap) error {
	forks, err := ListForks(ctx, s, table.History{RestoredIn: before.RestoredIn, Number: before.Lineage.Current().Number})
	if err != nil || len(forks) == 0 {
		return err
	}
	last := forks[len(forks)-1]
	if err := confirm(ctx, s, last.Key()); err != nil {
		return err
	}
	after, err := c.LastSwap(ctx)
	if err == nil && after.Lineage.Current().Before(last.History) {
		return fmt.Errorf("%w: it is in the history %s, but the store has seen %s; %s", catalog.ErrRewound, after.Lineage.Current(), last.History, remedy)
	}
	return err
}
