package maintain

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A damaged version record may refer to any pack, so no pack of any table can be deleted until it is known which.
// The version log has a copy of the record, which tells. That repairs nothing: the table stays unreadable until a restore.
//
// Without a copy, all packs stay for a period of erasure. After that, only those stay which are old enough for the record to refer to.
// After two periods they give up their other tables' writes: see lostrecord.go.

const maxLogReadsAtOnce = 32

type versionOf struct {
	table   table.ID
	version uint64
}

// searched is what a search of the log for a damaged record has found.
type searched struct {
	record *table.Record // or nil
	epoch  table.Epoch   // is no earlier than the record's
}

// tailOfUnreadable returns records that include the tail of a table which the catalog can't read, in any order.
// In place of one that is lost, it adds to r all that the record could refer to.
func (c *collector) tailOfUnreadable(ctx context.Context, id table.ID, r *reach) ([]table.Record, error) {
	records, cause := c.Catalog.Untrimmed(ctx, id)
	lacking, ok := errors.AsType[catalog.DamagedVersions](cause)
	if !ok {
		return records, cause
	}
	var lostBy []table.Epoch
	for _, version := range lacking {
		if _, known := c.logged.Load(versionOf{id, version}); !known {
			_, now, err := c.Catalog.LastID(ctx)
			if err != nil {
				return nil, err
			}
			found, err := c.searchLog(ctx, id, lacking)
			if err != nil {
				return nil, err
			}
			for _, v := range lacking {
				c.logged.Store(versionOf{id, v}, searched{found[v], now})
			}
		}
		stored, _ := c.logged.Load(versionOf{id, version})
		if s := stored.(searched); s.record != nil {
			records = append(records, *s.record)
		} else {
			lostBy = append(lostBy, s.epoch)
		}
	}
	if lostBy == nil {
		return records, nil
	}
	if overdue, err := c.reachAllUntil(ctx, id, slices.Max(lostBy)+table.OpenEpochs, r); err != nil || !overdue {
		return nil, cmp.Or(err, cause)
	}
	c.note("delete", id, cause) // The table still needs a restore.
	return records, nil
}

// reachAllUntil keeps what a table may have in the packs up to an epoch, and the copies that were made of their writes. It reports whether any pack is overdue.
func (c *collector) reachAllUntil(ctx context.Context, id table.ID, last table.Epoch, r *reach) (overdue bool, _ error) {
	reads, reading := contain.WithContext(ctx)
	reads.SetLimit(maxLogReadsAtOnce)
	for _, prefix := range []string{table.PackPrefix, table.SalvagePrefix} {
		for o, err := range c.Store.List(reading, prefix, "") {
			if err != nil {
				return false, cmp.Or(reads.Wait(), err)
			}
			pack := o.Key
			if from, isCopy := table.SalvagedFrom(o.Key); isCopy && o.Key == table.CutDamaged(o.Key) {
				pack = from
			}
			born, ours := table.EpochOf(pack)
			if !ours {
				continue
			}
			if r.overdue > 0 && born+r.overdue <= r.epoch {
				overdue = true
			}
			if born > last && prefix == table.PackPrefix {
				break
			}
			if mustGo := prefix == table.PackPrefix && r.overdue > 0 && born+2*r.overdue <= r.epoch; mustGo {
				reads.Go(func() error { return c.reachPartOf(reading, id, o.Key, o.Size, r) })
			} else if born <= last {
				r.keep(o.Key)
			}
		}
	}
	return overdue, reads.Wait()
}

// reachUnreplayed keeps the packs that a replay has listed when it withheld a table. No record refers to them yet, but a restore needs them.
// Like any damaged pack, they stay for two periods of erasure.
func (c *collector) reachUnreplayed(ctx context.Context, id table.ID, r *reach) error {
	for o, err := range c.Store.List(ctx, path.Dir(table.TailSpareKey(table.NewTailKey(id, 0, 0)))+"/", "") {
		if err != nil {
			return err
		}
		if _, isNote := table.TailSpareVersion(o.Key); !isNote || o.Size == 0 {
			continue
		}
		list, err := store.ReadTwice(ctx, c.Store, o.Key, 0, -1)
		if err != nil && !archive.IsDamage(err) {
			return err
		}
		r.mu.Lock()
		for pack := range strings.FieldsSeq(string(list)) {
			if born, _ := table.EpochOf(pack); r.overdue == 0 || r.epoch < born+2*r.overdue {
				r.keys[pack] = true
			}
		}
		r.mu.Unlock()
	}
	return nil
}

// searchLog returns those of a table's versions that the log has. It reads the oldest parts first, until it has them all.
func (c *collector) searchLog(ctx context.Context, id table.ID, versions []uint64) (map[uint64]*table.Record, error) {
	view, _, _ := c.Node.Standing()
	if view == nil {
		return nil, table.ErrUnavailable
	}
	var mu sync.Mutex
	found := map[uint64]*table.Record{}
	complete := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(found) == len(versions)
	}
	reads, reading := contain.WithContext(ctx)
	reads.SetLimit(maxLogReadsAtOnce)
	read := func(key string, offset, size int64) error {
		log, err := archive.ReadLog(reading, c.Store, key, offset, size)
		if err != nil || log.RestoredIn != view.Issued.RestoredIn() { // A restore may have given those versions to other writes.
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, e := range log.Entries {
			if e.Table != id {
				continue
			}
			if r, err := table.Unmarshal(e.Record, table.RecordFromProto); err == nil && slices.Contains(versions, r.Version) {
				found[r.Version] = &r
			}
		}
		return nil
	}
	for _, prefix := range []string{path.Dir(table.NewTailKey(id, 0, 0)) + "/", table.PackPrefix, table.StampPrefix} {
		for o, err := range c.Store.List(reading, prefix, "") {
			if err != nil {
				return nil, cmp.Or(reads.Wait(), err)
			}
			if complete() {
				break
			}
			if _, saved := table.TailVersion(o.Key); saved {
				reads.Go(func() error { return read(o.Key, 0, o.Size) })
			} else if offset, ok := table.LogOffset(o.Key); ok {
				reads.Go(func() error { return read(o.Key, offset, o.Size) })
			}
		}
	}
	return found, reads.Wait()
}
