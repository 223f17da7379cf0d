package maintain

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// PacksOfTails returns the packs that the tables' tails refer to, each with their files in it. It holds one tail at a time.
func (m *Maintainer) PacksOfTails(ctx context.Context) (map[string][]table.File, error) {
	heads, err := m.allHeads(ctx)
	if err != nil {
		return nil, err
	}
	packs := map[string][]table.File{}
	for id := range newPendingMark(0, heads).waiting {
		snap, err := m.Catalog.ReadID(ctx, id, 0)
		if err != nil && !errors.Is(err, table.ErrNotFound) {
			return nil, err
		}
		for _, r := range snap.Tail {
			for _, w := range r.Writes {
				if r.Version > snap.Root.Through && strings.HasPrefix(w.File.Object, table.PackPrefix) {
					packs[w.File.Object] = append(packs[w.File.Object], w.File)
				}
			}
		}
	}
	return packs, nil
}

// forRestore is for reading what goes into a manifest or a saved tail. A restore believes those, and so is like any reader:
// it must be shown nothing that the catalog may yet forget unnoticed. But a crowded catalog may allow no stamp until tails have left it.
func (m *Maintainer) forRestore(ctx context.Context) context.Context {
	if m.Crowded != nil && m.Crowded() {
		return ctx
	}
	return catalog.Archiving(ctx)
}

// announce comes before the packs that are closed at an epoch are deleted, so that a restore can tell those from lost ones.
// They go even if it fails, since that may be for lack of room. A restore then errs on the side of a refusal, until the next one.
func (c *collector) announce(ctx context.Context, e table.Epoch) error {
	if c.AwaitLog == nil { // There is no version log.
		return nil
	}
	return c.Store.Put(ctx, table.CollectedKey(e), nil)
}

// beganAfter reports whether a look in epoch e would have found the table settled, or seen only versions that are archived by now.
// A mark that was taken then would not even read its tail. One that a new node takes in hindsight reads all tails, and nearly all are such.
func beganAfter(snap *table.Snapshot, e table.Epoch) bool {
	return !slices.ContainsFunc(snap.Tail, func(r table.Record) bool {
		settles := r.Kind == table.Checkpoint && r.Version == snap.Root.Through+1
		madeAgain := r.Node == table.Replayer || r.Node == table.Restorer
		return !settles && (r.MadeIn <= e || madeAgain)
	})
}

// saveTail logs a tail again, under its table's prefix, before a mark in epoch e gives up the packs in which it was logged.
// Keeping those instead would let one table without checkpoints hold on to the rows of all others.
func (c *collector) saveTail(ctx context.Context, id table.ID, snap *table.Snapshot, e table.Epoch) error {
	view, _, _ := c.Node.Standing()
	if view == nil || beganAfter(snap, e) {
		return nil
	}
	var saved, last uint64
	if v, ok := c.saved.Load(id); ok {
		saved = v.(uint64)
	}
	if !slices.ContainsFunc(snap.Tail, func(r table.Record) bool {
		loggedAgain := r.Kind == table.Checkpoint && r.Version == snap.Root.Through+1 // with the next version
		unlogged := r.Anchor != 0 || r.Node == table.Replayer                         // perhaps, since no answer has waited for its stamp
		return r.Version > saved && !loggedAgain && (unlogged || r.Epoch.ClosedAt(e))
	}) {
		return nil
	}
	if _, err := c.Catalog.ReadID(c.forRestore(ctx), id, catalog.NoTail); err != nil && !errors.Is(err, catalog.ErrUnreadable) {
		return err
	}
	log := table.Log{RestoredIn: view.Issued.RestoredIn()}
	if saved == 0 && snap.Root.Manifest == "" && snap.Root.Schema != nil {
		log.Entries = append(log.Entries, snap.FirstRootEntry())
	}
	for i := range snap.Tail {
		if r := &snap.Tail[i]; r.Version > saved {
			log.Entries, last = append(log.Entries, table.LogEntry{Table: id, Record: table.Marshal(r.Proto())}), max(last, r.Version)
		}
	}
	key := table.NewTailKey(id, e, last)
	err := c.Store.Put(ctx, key, log.Marshal())
	if err == nil {
		c.note("delete", id, c.Store.Put(ctx, table.TailSpareKey(key), nil)) // The tail is safe without it.
	}
	if err == nil {
		c.saved.Store(id, last)
	}
	return err
}
