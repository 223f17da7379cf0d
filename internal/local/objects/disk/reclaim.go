package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"
)

// Space is reclaimed from the old end of the log only. That is where the garbage is, since most
// objects are packs that live for minutes. It also settles when a tombstone may go: in the oldest
// segment, there is no older record left for it to hide.

func (d *Disk) reclaimLoop() {
	tick := time.NewTicker(d.reclaimEvery)
	defer tick.Stop()
	for {
		select {
		case <-d.closing:
			return
		case <-tick.C:
		}
		if err := d.reclaim(); err != nil && !errors.Is(err, ErrClosed) {
			slog.Warn("could not reclaim space", "error", err)
		}
		// Reclaiming comes first, since a segment that has gone needs no scrubbing.
		if err := d.scrub(); err != nil && !errors.Is(err, ErrClosed) {
			slog.Warn("could not overwrite deleted objects", "error", err)
		}
		if err := d.expireOrphans(); err != nil {
			slog.Warn("could not remove files that were set aside", "error", err)
		}
	}
}

// reclaim goes at most once round the log.
func (d *Disk) reclaim() error {
	d.mu.RLock()
	full := len(d.segments) - 1
	d.mu.RUnlock()
	d.measureFreeSpace()
	for range full {
		oldest, live, worthIt := d.oldestSegment()
		if !worthIt {
			break
		}
		if live > 0 {
			if err := d.moveLiveRecords(oldest); err != nil {
				return err
			}
		}
		if err := d.dropOldest(oldest); err != nil {
			return err
		}
		d.measureFreeSpace()
	}
	return nil
}

// oldestSegment finds reclaiming worth it if that segment, or the log, is mostly garbage, so that
// copying never costs more than it frees. Once there is more garbage than free space, copying is
// worth any cost: to wait until puts are refused would be too late, since a round takes minutes.
func (d *Disk) oldestSegment() (oldest *segment, live int64, worthIt bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	var garbage, allLive int64
	for _, s := range d.segments[:len(d.segments)-1] {
		garbage, allLive = garbage+s.size-s.live, allLive+s.live
	}
	oldest = d.segments[0]
	tight := garbage > max(d.Room()-maxSmall, d.segmentSize)
	return oldest, oldest.live, oldest.live*2 < oldest.size || garbage > allLive || tight
}

// moveLiveRecords copies to the end of the log the records that the index still points to.
// Blocks are copied with their old CRCs, so that damage stays visible.
func (d *Disk) moveLiveRecords(s *segment) error {
	contents, err := os.ReadFile(s.file.Name())
	if err != nil {
		return err
	}
	var moves []change
	var pending int64
	for next := int64(0); next < int64(len(contents)); {
		offset := next
		r, ok := parseRecord(contents, s.id, offset)
		if !ok {
			r, ok = mendRecord(contents, s.id, offset)
		}
		if !ok {
			return fmt.Errorf("%s, at byte %d: %w", s.file.Name(), offset, ErrDamaged)
		}
		next += r.length()

		// Asked again by the committer, in case the object is replaced or deleted meanwhile.
		stillHere := func(e entry, _ bool) bool { return e.segment == s.id && e.offset == offset }
		d.mu.RLock()
		live := stillHere(d.index.Get(r.key))
		d.mu.RUnlock()
		if live {
			moves, pending = append(moves, change{r, stillHere}), pending+r.length()
		}
		// A little at a time, since puts share these batches.
		if pending >= chunkSize || next == int64(len(contents)) {
			if err := d.submit(moves); err != nil && !errors.Is(err, ErrCondition) {
				return err
			}
			moves, pending = nil, 0
		}
	}
	return nil
}

// dropOldest removes a segment durably before the next can go, whose tombstones hide its records.
func (d *Disk) dropOldest(s *segment) error {
	d.mu.RLock()
	live := s.live
	d.mu.RUnlock()
	if live != 0 {
		return fmt.Errorf("%s has lost %d bytes of live records: %w", s.file.Name(), live, ErrDamaged)
	}
	if err := os.Remove(s.file.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.syncDir(d.logDir()); err != nil {
		return err
	}
	d.mu.Lock()
	d.segments = d.segments[1:]
	d.mu.Unlock()
	go func() {
		s.readers.Wait()
		_ = s.file.Close() // It is gone already.
	}()
	return nil
}

func (d *Disk) measureFreeSpace() {
	if free, err := d.freeSpace(d.dir); err != nil {
		slog.Warn("could not measure free space", "error", err)
	} else {
		d.free.Store(free)
	}
}

func freeSpace(dir string) (int64, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(dir, &stat)
	return int64(stat.Bavail * uint64(stat.Bsize)), err
}
