package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/recovery/replay"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore needs three things of the packs: their parts of the version log, their convoys, and whether each write is sound.
// Its time goes by the number of requests, so it gets all three from one read of each pack that is no larger than smallPack.
const smallPack = 256 << 10

// scanned is the last two of those.
type scanned struct {
	damaged atomic.Pointer[string] // a pack whose part of the log or whose index is
	// collected is the epoch of the last table.CollectedKey.
	collected table.Epoch

	mu      sync.Mutex
	convoys map[table.ID][]table.Convoy // with all their copies
	sound   map[string][]fingerprint    // each pack's batches in order, from its first byte
	indexed map[string]bool             // the packs in which it has found convoys
}

// scanPacks reads the packs that may have something newer than the sources.
func (r *roller) scanPacks(ctx context.Context, addLog func(key string, _ table.Log)) error {
	if r.sources.hasAllRecords() {
		return nil
	}
	since := r.sources.knownUntil()
	reads, reading := errgroup.WithContext(ctx)
	var lists errgroup.Group
	for _, prefix := range []string{table.PackPrefix, table.StampPrefix} {
		listed := make(chan store.Object, 4096) // so that no read waits for the next page
		lists.Go(func() error {
			defer close(listed)
			for o, err := range r.store.List(reading, prefix, "") {
				if err != nil {
					return err
				}
				listed <- o
			}
			return nil
		})
		for o := range listed {
			if table.IsCollectedKey(o.Key) {
				r.scanned.collected = max(r.scanned.collected, epochOf(o.Key))
			}
			// A pack is named after an epoch by which its part's versions had landed.
			_, hasLog := table.LogOffset(o.Key)
			p := packToRead{o, hasLog && (r.wholeLog || epochOf(o.Key) >= since), r.hasLanes && prefix == table.PackPrefix && o.Size > 0 && !epochOf(o.Key).ClosedAt(since)}
			if p.forLog || p.forConvoys {
				r.goRead(reading, reads, 0, func() error { return r.scanPack(reading, p, addLog) })
			}
		}
	}
	if err := cmp.Or(reads.Wait(), lists.Wait()); err != nil || !r.hasLanes {
		return err
	}
	return r.scanSalvaged(ctx, since)
}

// scanSalvaged finds the convoys that garbage collection has kept for a table with a lost record. Their packs may have gone.
func (r *roller) scanSalvaged(ctx context.Context, since table.Epoch) error {
	reads, reading := errgroup.WithContext(ctx)
	for o, err := range r.store.List(reading, table.SalvagePrefix, "") {
		if err != nil {
			return cmp.Or(reads.Wait(), err)
		}
		if pack, _ := table.SalvagedFrom(o.Key); !table.IsSalvagedConvoysKey(o.Key) || epochOf(pack).ClosedAt(since) {
			continue
		}
		r.goRead(reading, reads, o.Size, func() error {
			convoys, err := store.Read(reading, r.store, o.Key, 0, -1, func(b []byte) ([]table.Convoy, error) { return table.ParseSalvagedConvoys(o.Key, b) })
			if archive.IsDamage(err) {
				r.scanned.damaged.Store(&o.Key)
				return nil
			}
			r.scanned.mu.Lock()
			defer r.scanned.mu.Unlock()
			for _, c := range convoys { // The pack does not count as indexed, since other tables may need the rest of it.
				r.scanned.convoys[c.Table] = append(r.scanned.convoys[c.Table], c)
			}
			return err
		})
	}
	return reads.Wait()
}

type packToRead struct {
	store.Object
	forLog, forConvoys bool
}

func (r *roller) scanPack(ctx context.Context, p packToRead, addLog func(string, table.Log)) (err error) {
	log, convoys, ok := r.readWhole(ctx, p)
	// These look for a sound copy, and tell damage from other errors.
	if !ok && p.forLog {
		log, err = archive.ReadLog(ctx, r.store, p.Key, p.endOfRows(), p.Size)
	}
	if !ok && p.forConvoys && err == nil {
		convoys, err = replay.Read(ctx, r.store, p.Object)
	}
	if unreadable := log.Through == 0 && log.Entries == nil; p.forLog && unreadable || archive.IsDamage(err) {
		r.scanned.damaged.Store(&p.Key)
	}
	if archive.IsDamage(err) {
		convoys, err = nil, nil
	}
	addLog(p.Key, log)
	r.scanned.add(convoys)
	return err
}

func (p packToRead) endOfRows() int64 {
	if end, ok := table.LogOffset(p.Key); ok {
		return min(end, p.Size)
	}
	return p.Size
}

func (r *roller) readWhole(ctx context.Context, p packToRead) (log table.Log, convoys []table.Convoy, ok bool) {
	if p.Size > smallPack || !strings.HasPrefix(p.Key, table.PackPrefix) {
		return log, nil, false
	}
	body, err := r.store.Get(ctx, p.Key, 0, p.Size)
	if err == nil && p.forLog {
		log, err = table.ParseLog(body[p.endOfRows():])
	}
	if err == nil {
		convoys, err = table.ParseIndex(p.Key, body[:p.endOfRows()])
	}
	if err != nil {
		return table.Log{}, nil, false
	}
	index := table.IndexLength(body)
	batches, _ := rows.SplitPack(body[index:p.endOfRows()]) // Without them, each write is read by itself.
	sound := append(make([]fingerprint, 0, 1+len(batches)), fingerprint{length: index})
	for _, b := range batches {
		sound = append(sound, fingerprint{int64(len(b.Bytes)), table.Checksum(b.Bytes)})
	}
	r.scanned.mu.Lock()
	defer r.scanned.mu.Unlock()
	r.scanned.sound[p.Key] = sound
	return log, convoys, true
}

func (s *scanned) add(convoys []table.Convoy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range convoys {
		s.convoys[c.Table], s.indexed[c.Object] = append(s.convoys[c.Table], c), true
	}
}

// convoysSince returns a table's, but for those from before a restore.
func (s *scanned) convoysSince(id table.ID, restore table.Epoch) []table.Convoy {
	return slices.DeleteFunc(slices.Clone(s.convoys[id]), func(c table.Convoy) bool { return c.Cursor.Lane.RestoredIn < restore })
}

// hasSeen reports whether the scan has found a write's bytes to be sound.
func (s *scanned) hasSeen(f table.File) bool {
	var at int64
	for _, batch := range s.sound[f.Object] {
		if at == f.Offset && batch == (fingerprint{f.Length, f.Checksum}) {
			return true
		}
		at += batch.length
	}
	return false
}
