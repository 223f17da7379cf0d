package maintain

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// marksPerGrace is how often, within one grace period, the tables' objects are listed.
	marksPerGrace = 4
	deleteBatch   = 1000 // the most that S3 takes in one request
	// deleteRate, in keys a second, is above the rate at which packs are made. The two together
	// stay well under the 3,500 writes a second that S3 allows a prefix.
	deleteRate       = 1500
	maxDeletesAtOnce = 4
	maxTailsAtOnce   = 4
	maxTablesAtOnce  = 16
	maxTrimsPerEpoch = 256
)

// collector deletes garbage; marks.go says why that is safe.
//
// Only the owner of the cluster's jobs takes marks, so one node reads all tables' heads once
// an epoch. It sees its marks through even after its shift, which is shorter than the grace period.
type collector struct {
	*Maintainer
	epoch table.Epoch // the catalog's, at the last look
	// heads is what the last look found, which began in the epoch looked. See idle.go.
	heads  []table.Snapshot
	looked table.Epoch
	// tookOver is set once it has the marks that earlier nodes have saved. See saved.go.
	tookOver bool
	// roots holds each table's manifest.
	roots marks[map[table.ID]markedRoot]
	// pending become packs, which holds the packs of closed epochs that some tail still referred to.
	pending []pendingMark
	packs   marks[map[string]bool]
	// covered is the newest mark of packs since which the version log has been seen whole. See unlogged.go.
	covered mark[map[string]bool]
	// listing is set while the tables' objects are being listed, which packs must not wait for.
	listing               atomic.Bool
	erasing               atomic.Bool // likewise, while dropped tables are being erased
	sweeping              atomic.Bool // and while staged files are being deleted
	salvaging             atomic.Bool // and while writes are being copied out of their packs
	releasing             atomic.Bool // and while their copies are being checked
	keeping               atomic.Bool // and while resting tables' heads are being saved
	dropping              atomic.Bool // and while leftovers are being dropped
	nextSweep, nextCopies table.Epoch
	nextLeftovers         table.Epoch
	recent                recentEpochs
	// trimmed is up to where this node has trimmed each table that had gone quiet.
	trimmed map[table.ID]uint64
	saved   sync.Map // by a table's id, the version up to which this node has saved its tail
	logged  sync.Map // by versionOf, a searched for each damaged record
	claims  sync.Map // the claim in each packOf a table with a lost record
}

func newCollector(m *Maintainer) *collector {
	return &collector{Maintainer: m, trimmed: map[table.ID]uint64{}}
}

// listingEpochs is how often the tables' objects, and the staged ones, are listed.
func (c *collector) listingEpochs() table.Epoch { return max(c.Limits.GraceEpochs/marksPerGrace, 1) }

// markEpochs is how often packs are marked. The longer tails wait, the less is gained by doing that often.
func (c *collector) markEpochs() table.Epoch { return table.Epoch(c.Slowdown()) }

// step takes this epoch's marks, and acts on those that are ripe.
func (c *collector) step(ctx context.Context) (err error) {
	owner := OwnsClusterJobs(c.Node)
	if owner {
		c.note("mark", 0, c.takeOver(ctx))
	} else {
		c.metrics.overdue.Set(0)
	}
	if !owner && len(c.pending) == 0 {
		c.heads = nil
	} else if owner || c.markEpochs() == 1 || c.Node.Epoch() >= c.looked+c.markEpochs() {
		err = c.mark(ctx, owner)
	}
	now := max(c.Node.Epoch(), c.epoch)
	c.recent.note(now, c.Limits.GraceEpochs)
	if owner {
		c.sweepStaging(ctx, now)
		c.sweepLeftovers(ctx, now)
	}
	if !c.listing.Load() {
		if roots, ripe := c.roots.takeRipe(now); ripe {
			c.listing.Store(true)
			c.start(func() {
				defer c.listing.Store(false)
				if !c.note("delete", 0, c.spareUnloggedTables(ctx, &roots)) {
					c.note("delete", 0, c.delete(ctx, c.garbageOfTables(ctx, roots)))
				}
			})
		}
	}
	if packs, ripe := c.packs.takeRipe(now); ripe && !c.note("delete", 0, c.spareUnloggedPacks(ctx, now, &packs)) {
		c.note("delete", 0, c.announce(ctx, packs.epoch))
		c.note("delete", 0, c.delete(ctx, c.garbagePacks(ctx, packs)))
		c.note("delete", 0, c.delete(ctx, c.garbageStamps(ctx, packs.epoch)))
		if now >= c.nextCopies {
			c.nextCopies = now + c.listingEpochs()
			c.note("delete", 0, c.delete(ctx, c.garbageCopies(ctx, packs)))
		}
	} else if !ripe {
		c.coverMarks(ctx)
	}
	return err
}

// mark reads the heads one by one. That is as good as an atomic read: a table can lose
// references to objects that were closed when the first read began, but never gain one. Nor
// can a table that is created later.
func (c *collector) mark(ctx context.Context, owner bool) error {
	began, snaps, err := c.look(ctx)
	c.epoch = max(c.epoch, began)
	// An unreadable table is missing from the marks of roots, which spares its objects.
	var unreadable []table.ID
	if lacking, ok := errors.AsType[*catalog.UnreadableTables](err); ok {
		unreadable = lacking.IDs
		c.note("delete", unreadable[0], err)
	} else if err != nil || snaps == nil {
		return err
	}
	ended, rejects := began, 0.0
	for i := range snaps {
		ended, rejects = max(ended, snaps[i].Epoch), rejects+float64(snaps[i].Head.Rejects.Received)
	}
	c.metrics.rejects.Set(rejects)
	if owner {
		c.note("trim", 0, c.trimQuiet(ctx, snaps))
		c.eraseDropped(ctx, snaps)
		c.reportOverdue(snaps)
		if c.keeping.CompareAndSwap(false, true) {
			c.start(func() {
				defer c.keeping.Store(false)
				_ = c.keepResting(ctx, snaps) // It only saves time, and the next epoch tries again.
			})
		}
	}
	if owner && c.sweepsIn(began) && c.roots.due(began, c.listingEpochs()) {
		roots := make(map[table.ID]markedRoot, len(snaps))
		for i := range snaps {
			roots[snaps[i].ID] = markedRoot{snaps[i].Root.Manifest, snaps[i].Root.Through}
		}
		c.roots = append(c.roots, mark[map[table.ID]markedRoot]{began, ended + c.Limits.GraceEpochs, roots})
		c.note("mark", 0, c.saveRoots(ctx, c.roots[len(c.roots)-1]))
		c.note("delete", 0, c.delete(ctx, c.garbageSetAside(ctx, began)))
		c.note("delete", 0, c.delete(ctx, c.garbageOfMirror(ctx)))
	}

	for i := range c.pending {
		c.pending[i].update(snaps)
	}
	if n := len(c.pending); owner && (n == 0 || c.pending[n-1].epoch+c.markEpochs() <= began) {
		p := newPendingMark(began, snaps)
		for _, id := range unreadable {
			p.waiting[id] = math.MaxUint64 // Only its records can say which packs it needs.
		}
		c.pending = append(c.pending, p)
	}
	for i, p := range slices.Backward(c.pending) {
		if len(p.waiting) == 0 || began >= p.epoch+c.tailEpochs() {
			c.pending = slices.Delete(c.pending, 0, i+1) // all that is garbage by the older ones is garbage by p
			return c.markPacks(ctx, p, ended)
		}
	}
	return nil
}

// allHeads returns every table's head.
func (m *Maintainer) allHeads(ctx context.Context) ([]table.Snapshot, error) {
	last, _, err := m.countTables(ctx)
	if err != nil {
		return nil, err
	}
	return m.Catalog.Heads(ctx, idsUpTo(last))
}

// AwaitCheckpoints returns once no table refers to a pack of epoch e or an earlier one, nor ever will.
func (m *Maintainer) AwaitCheckpoints(ctx context.Context, e table.Epoch) error {
	var p pendingMark
	for sleep(ctx, m.EpochLength/haste) {
		if !e.ClosedAt(m.Node.Epoch()) {
			continue
		}
		snaps, err := m.allHeads(ctx)
		if err != nil {
			return err
		}
		if p.waiting == nil {
			p = newPendingMark(e, snaps)
		}
		if p.update(snaps); len(p.waiting) == 0 {
			return nil
		}
	}
	return ctx.Err()
}

// trimQuiet makes up for a node that died between a table's last checkpoint and its trim.
// It goes in random order, so that every table is reached although each shift reaches only some.
func (c *collector) trimQuiet(ctx context.Context, snaps []table.Snapshot) error {
	left := maxTrimsPerEpoch
	for _, i := range rand.Perm(len(snaps)) {
		if snap := &snaps[i]; left > 0 && settled(snap) && c.trimmed[snap.ID] < snap.Root.Through {
			if err := c.Catalog.Trim(ctx, snap.ID, snap.Root.Through); err != nil {
				return err
			}
			c.trimmed[snap.ID], left = snap.Root.Through, left-1
		}
	}
	return nil
}

// markPacks finishes a pending mark by reading the few tails that it still waits for.
func (c *collector) markPacks(ctx context.Context, p pendingMark, ended table.Epoch) error {
	var mu sync.Mutex
	reached, epoch := c.newReach(ctx, p.epoch), p.epoch
	group, reading := contain.WithContext(ctx)
	group.SetLimit(maxTailsAtOnce)
	for id := range p.waiting {
		group.Go(func() error {
			snap, err := c.Catalog.ReadID(reading, id, 0)
			if errors.Is(err, table.ErrNotFound) {
				return nil // it has been erased
			}
			if errors.Is(err, catalog.ErrUnreadable) {
				snap.Tail, err = c.tailOfUnreadable(reading, id, reached)
				err = cmp.Or(err, c.reachUnreplayed(reading, id, reached))
			}
			if err == nil {
				err = c.saveTail(reading, id, &snap, p.epoch)
			}
			for _, r := range snap.Tail {
				for _, w := range r.Writes {
					reached.add(w.File)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			ended = max(ended, snap.Epoch)
			// Only garbage collection can make room, so it goes on. But it stops short of the packs in which that tail is logged.
			if errors.Is(err, store.ErrFull) {
				c.note("delete", id, err)
				for _, r := range snap.Tail {
					if r.Kind != table.Checkpoint {
						epoch = min(epoch, r.Epoch+table.OpenEpochs-1)
					}
				}
				err = nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.packs = append(c.packs, mark[map[string]bool]{epoch, ended + c.Limits.PackGraceEpochs, reached.keys})
	c.salvage(ctx, reached.uncopied)
	return nil
}

// garbagePacks lists from the very first epoch each time, which also finds late uploads.
// It does not yield the packs that copies stand in for, but hands them to release.
func (c *collector) garbagePacks(ctx context.Context, m mark[map[string]bool]) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		copied, due := copiedWrites(m), map[string][]table.File{}
		defer c.release(ctx, due)
		for o, err := range c.Store.List(ctx, table.PackPrefix, "") {
			if err != nil {
				yield("", err)
				return
			}
			if e, ok := table.EpochOf(o.Key); ok && !e.ClosedAt(m.epoch) {
				return
			}
			if !Garbage(o.Key, m.epoch, m.saw) {
				continue
			}
			if files := copied[o.Key]; files != nil {
				due[o.Key] = files
			} else if !yield(o.Key, nil) {
				return
			}
		}
	}
}

// garbageStamps yields the packs without rows whose epochs had closed. Rollback markers have long overtaken them.
func (c *collector) garbageStamps(ctx context.Context, now table.Epoch) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for o, err := range c.Store.List(ctx, table.StampPrefix, "") {
			if err != nil {
				yield("", err)
				return
			}
			at, ok := table.ParsePosition(strings.TrimPrefix(o.Key, table.StampPrefix))
			if ok && (!at.Epoch.ClosedAt(now) || !yield(o.Key, nil)) {
				return
			}
		}
	}
}

// listed is the objects of one table whose epochs had closed.
type listed struct {
	id   table.ID
	keys []string
	// A table with many objects takes several of these. Each stands for the keys above after, and if it has a successor, only up to its own last.
	after string
	cut   bool
}

// lacks reports whether a key of a closed epoch would be in l if it were in the store, and is not.
func (l *listed) lacks(key string) bool {
	i, found := slices.BinarySearch(l.keys, key)
	return !found && key > l.after && (!l.cut || i < len(l.keys))
}

// garbageOfTables lists all tables' objects at once: a request for each table would cost more.
// It reads the manifests of several tables at a time.
func (c *collector) garbageOfTables(ctx context.Context, m mark[map[table.ID]markedRoot]) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var tables []listed
		flush := func() (more bool) {
			var reads sync.WaitGroup
			for i := range tables {
				all := tables[i]
				tables[i].keys = nil // If the search panics, nothing is garbage.
				reads.Go(contain.Func(func() { tables[i].keys = c.unreached(ctx, m, all) }))
			}
			reads.Wait()
			for _, t := range tables {
				for _, key := range t.keys {
					if !yield(key, nil) {
						return false
					}
				}
			}
			tables = nil
			return true
		}
		for o, err := range c.Store.List(ctx, table.TablesPrefix, "") {
			if err != nil {
				yield("", err)
				return
			}
			folder, _, _ := strings.Cut(strings.TrimPrefix(o.Key, table.TablesPrefix), "/")
			id, err := strconv.ParseUint(folder, 10, 64)
			if err == nil && strings.HasSuffix(o.Key, table.StrayDeletesSuffix) && o.Age > c.stagedFor() && !yield(o.Key, nil) {
				return
			}
			if err != nil || !Garbage(o.Key, m.epoch, nil) {
				continue
			}
			if n := len(tables); n == 0 || tables[n-1].id != table.ID(id) || len(tables[n-1].keys) == deleteBatch {
				next := listed{id: table.ID(id)}
				if n > 0 && tables[n-1].id == next.id {
					tables[n-1].cut, next.after = true, tables[n-1].keys[deleteBatch-1]
				}
				if n == maxTablesAtOnce && !flush() {
					return
				}
				tables = append(tables, next)
			}
			t := &tables[len(tables)-1]
			t.keys = append(t.keys, o.Key)
		}
		flush()
	}
}

// unreached returns those of a table's objects that m did not reach, or none if that is not known.
func (c *collector) unreached(ctx context.Context, m mark[map[table.ID]markedRoot], t listed) []string {
	root, ok := m.saw[t.id]
	if !ok {
		return c.ifErased(ctx, t)
	}
	manifest, err := c.Archive.Manifest(ctx, table.Root{Manifest: root.Manifest, Through: root.Through})
	// A manifest that is gone was deleted by another node, which had a newer mark.
	if errors.Is(err, store.ErrNotFound) || c.note("delete", t.id, err) {
		return nil
	}
	isLost := func(object string) bool { return Garbage(object, m.epoch, nil) && t.lacks(object) }
	c.probeRuns(ctx, t.id, manifest, isLost)
	c.replaceLost(ctx, t.id, root.Manifest, manifest, isLost)
	if c.repairs(manifest) != nil || c.signings(ctx, manifest, root.Manifest) != nil {
		c.Repair(t.id) // An earlier one may have failed, and lookups that have what they need do not ask again.
	}
	reached := objectSet(manifest)
	reached[root.Manifest], reached[archive.RemovedCopyKey(root.Manifest)] = true, true
	for _, key := range t.keys {
		for _, versionOf := range []func(string) (uint64, bool){table.TailVersion, table.TailSpareVersion} {
			if version, ok := versionOf(key); ok && version > manifest.Through {
				reached[key] = true
			}
		}
	}
	if slices.ContainsFunc(t.keys, table.IsPartKey) {
		// Only a tail refers to parts. These were closed at the mark, so one that it lacks now it lacks for good.
		snap, err := c.Catalog.ReadID(ctx, t.id, 0)
		if errors.Is(err, table.ErrNotFound) || c.note("delete", t.id, err) {
			return nil
		}
		for _, r := range snap.Tail {
			for _, w := range r.Writes {
				reached[w.File.Object] = true
			}
		}
	}
	garbage := slices.DeleteFunc(t.keys, func(key string) bool { return reached[key] })
	if c.note("delete", t.id, c.checkNoneForgotten(ctx, t.id, root, garbage)) {
		return nil
	}
	return c.unpublished(ctx, t.id, garbage)
}

// delete deletes keys in batches, at deleteRate, while the listing that yields them goes on.
func (c *collector) delete(ctx context.Context, keys iter.Seq2[string, error]) error {
	var group contain.Group
	group.SetLimit(maxDeletesAtOnce)
	var next time.Time
	send := func(batch []string) {
		if !sleep(ctx, time.Until(next)) {
			return
		}
		group.Go(func() error {
			batch, kept := batch, error(nil)
			if c.Deletable != nil {
				if batch, kept = c.Deletable(ctx, batch); len(batch) == 0 {
					return kept
				}
			}
			err := c.Store.Delete(ctx, batch)
			if err == nil {
				c.metrics.deleted.Add(float64(len(batch)))
			}
			return errors.Join(err, kept)
		})
		next = time.Now().Add(time.Duration(len(batch)) * time.Second / deleteRate)
	}
	var batch []string
	for key, err := range keys {
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		if batch = append(batch, key); len(batch) == deleteBatch {
			send(batch)
			batch = nil
		}
	}
	if batch != nil {
		send(batch)
	}
	return group.Wait()
}
