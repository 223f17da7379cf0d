package maintain

import (
	"bytes"
	"context"
	"iter"
	"strings"
	"sync"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A table that gets no checkpoint would keep its packs for ever, and with them values that other tables must erase.
// So once a pack is a period of erasure old, each write in it that a tail still has is copied to an object of its own.
// Reads turn to those copies when they miss the pack (see recovery/packs/salvage.go).
//
// Copying gives up nothing. A later mark that finds a write's copy in the store reaches that instead of the pack, and
// the pack goes once no mark reaches it and its copies have been read back.
//
// A damaged write keeps its pack for a second period, in which the pack can be put back. Then the bytes that each store has in its
// place are copied unchecked, and the pack goes all the same. Whoever could have mended the pack can mend those.

const (
	maxSalvagesAtOnce = 16
	maxCopies         = 4 // of a pack: in the main store, and in each pack store
)

// reach gathers what a mark of packs reaches.
type reach struct {
	epoch table.Epoch
	// overdue is the age from which a pack must not be kept for a tail's sake, or 0 if there is no such age.
	overdue table.Epoch
	copies  func() (map[string]int64, error) // the sizes of those in the store

	mu       sync.Mutex
	keys     map[string]bool
	uncopied map[string][]table.File // the overdue writes, by their packs
}

func (c *collector) newReach(ctx context.Context, e table.Epoch) *reach {
	r := &reach{epoch: e, keys: map[string]bool{}, uncopied: map[string][]table.File{}}
	if view, _, _ := c.Node.Standing(); view != nil {
		r.overdue = c.periods(0).Length
	}
	r.copies = sync.OnceValues(func() (map[string]int64, error) {
		sizes := map[string]int64{}
		for o, err := range c.Store.List(ctx, table.SalvagePrefix, "") {
			if c.note("mark", 0, err); err != nil {
				return nil, err
			}
			sizes[o.Key] = o.Size
		}
		return sizes, nil
	})
	return r
}

func (r *reach) keep(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys[key] = true
}

// add takes the file of a write in a tail.
func (r *reach) add(f table.File) {
	if !Garbage(f.Object, r.epoch, nil) {
		return
	}
	key, copyIt := f.Object, false
	if born, _ := table.EpochOf(key); r.overdue > 0 && born+r.overdue <= r.epoch && f.Length > 0 && strings.HasPrefix(key, table.PackPrefix) {
		// To reach a copy that is not there gives up nothing, since release makes it before the pack goes.
		if sizes, err := r.copies(); sizes[table.SalvageKey(f)] == f.Length || born+2*r.overdue <= r.epoch {
			key = table.SalvageKey(f)
		} else {
			copyIt = err == nil
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.keys[key] = true; copyIt {
		r.uncopied[key] = append(r.uncopied[key], f)
	}
}

// salvage copies writes in the background, unless it is still at those of an earlier mark.
func (c *collector) salvage(ctx context.Context, byPack map[string][]table.File) {
	if len(byPack) == 0 || !c.salvaging.CompareAndSwap(false, true) {
		return
	}
	c.start(func() {
		defer c.salvaging.Store(false)
		var group contain.Group
		group.SetLimit(maxSalvagesAtOnce)
		for _, files := range byPack {
			group.Go(func() (err error) {
				for i := 0; i < len(files) && err == nil; i++ {
					err = c.copyWrite(ctx, files[i])
				}
				if archive.IsDamage(err) {
					return nil // That is why its table is stuck, and its checkpoints say so.
				}
				return err
			})
		}
		c.note("delete", 0, group.Wait())
	})
}

func (c *collector) copyWrite(ctx context.Context, f table.File) error {
	weight := min(f.Length, c.partBudget/2)
	if err := c.partBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.partBytes.Release(weight)
	body, err := c.Archive.ReadWrite(ctx, f)
	if err != nil {
		return err
	}
	return c.Store.Put(ctx, table.SalvageKey(f), body)
}

// copiedWrites returns the writes whose copies a mark has reached, by their packs.
func copiedWrites(m mark[map[string]bool]) map[string][]table.File {
	byPack := map[string][]table.File{}
	for key := range m.saw {
		if !strings.HasPrefix(key, table.SalvagePrefix) || table.IsSalvagedConvoysKey(key) {
			continue
		}
		f, _ := table.ParseSalvageKey(key)
		byPack[f.Object] = append(byPack[f.Object], f)
	}
	return byPack
}

// release deletes packs that are garbage only because these writes have copies. The mark has merely seen those in a listing,
// perhaps long ago, so each is read first. It works in the background, unless it is still at the packs of an earlier mark.
func (c *collector) release(ctx context.Context, byPack map[string][]table.File) {
	if len(byPack) == 0 || !c.releasing.CompareAndSwap(false, true) {
		return
	}
	c.start(func() {
		defer c.releasing.Store(false)
		var group contain.Group
		group.SetLimit(maxSalvagesAtOnce)
		for pack, files := range byPack {
			group.Go(func() error {
				needed := false
				for _, f := range files {
					safe, err := c.secure(ctx, f)
					if err != nil {
						return err
					}
					needed = needed || !safe
				}
				if needed {
					return nil // The next mark has the new copies checked.
				}
				return c.delete(ctx, func(yield func(string, error) bool) { yield(pack, nil) })
			})
		}
		c.note("delete", 0, group.Wait())
	})
}

// secure reports whether a write's pack has nothing of it that its copies lack. If it has, secure makes those.
func (c *collector) secure(ctx context.Context, f table.File) (safe bool, err error) {
	if err = c.checkCopy(ctx, f); !archive.IsDamage(err) {
		return err == nil, err
	}
	if err = c.copyWrite(ctx, f); !archive.IsDamage(err) || c.EachCopy == nil {
		return false, err
	}
	return c.secureDamaged(ctx, f)
}

// secureDamaged is secure for a write that can't be read. The pack must give the same bytes as it did for an earlier mark,
// and so must their copy. Otherwise the damage may be happening on the way, and the pack be sound.
func (c *collector) secureDamaged(ctx context.Context, f table.File) (safe bool, _ error) {
	weight := min(maxCopies*f.Length, c.partBudget/2)
	if err := c.partBytes.Acquire(ctx, weight); err != nil {
		return false, err
	}
	defer c.partBytes.Release(weight)
	copies, err := c.EachCopy(ctx, f)
	if err != nil {
		return false, err
	}
	safe = len(copies) > 0 // Someone may be putting a lost pack back.
	for _, found := range copies {
		key := table.DamagedKey(f, found)
		if table.Checksum(found) == f.Checksum {
			key = table.SalvageKey(f)
		}
		if copied, err := c.Store.Get(ctx, key, 0, -1); err == nil && bytes.Equal(copied, found) {
			continue
		}
		if err := c.Store.Put(ctx, key, found); err != nil {
			return false, err
		}
		safe = false
	}
	return safe, nil
}

func (c *collector) checkCopy(ctx context.Context, f table.File) error {
	weight := min(f.Length, c.partBudget/2)
	if err := c.partBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.partBytes.Release(weight)
	_, err := c.Archive.ReadWrite(ctx, table.File{Object: table.SalvageKey(f), Length: f.Length, Checksum: f.Checksum})
	return err
}

// garbageCopies yields the copies that a mark of packs did not reach. One that reached a pack may not have looked for its copies, so those stay too.
func (c *collector) garbageCopies(ctx context.Context, m mark[map[string]bool]) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for o, err := range c.Store.List(ctx, table.SalvagePrefix, "") {
			if err != nil {
				yield("", err)
				return
			}
			key := table.CutDamaged(o.Key)
			if pack, ok := table.SalvagedFrom(key); ok && Garbage(pack, m.epoch, m.saw) && !m.saw[key] && !yield(o.Key, nil) {
				return
			}
		}
	}
}
