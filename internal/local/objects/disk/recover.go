package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// recover rebuilds the index from the log, and clears away what a crash left unfinished.
func (d *Disk) recover() error {
	ids, err := fileIDs(d.logDir())
	if err != nil {
		return err
	}
	logged := make(map[uint64]bool)
	var buffer []byte
	for i, id := range ids {
		if id != ids[0]+uint64(i) {
			return fmt.Errorf("%s has lost the segment before %s: %w", d.logDir(), fileName(id), ErrDamaged)
		}
		if err := d.replay(id, i == len(ids)-1, logged, &buffer); err != nil {
			return err
		}
	}
	if len(ids) == 0 {
		// The first segment is durable before any object is taken, so no crash leads here.
		if large, err := fileIDs(d.largeDir()); err != nil {
			return err
		} else if len(large) > 0 {
			return fmt.Errorf("%s is empty, though %s holds objects; put the log back, or move both away to start an empty store: %w",
				d.logDir(), d.largeDir(), ErrDamaged)
		}
		if err := d.addSegment(1); err != nil {
			return err
		}
	}
	// If only the process died, what it never synced is still there to be read, and is about
	// to become visible.
	last := d.segments[len(d.segments)-1].file
	if err := errors.Join(d.sync(last), d.syncDir(d.logDir()), d.syncDir(d.dir), d.syncDir(filepath.Dir(filepath.Clean(d.dir)))); err != nil {
		return err
	}
	return d.sortLargeFiles(logged)
}

// replay adds to logged the large files that the segment names.
func (d *Disk) replay(id uint64, last bool, logged map[uint64]bool, buffer *[]byte) error {
	path := filepath.Join(d.logDir(), fileName(id))
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	s := &segment{id: id, file: f}
	d.segments = append(d.segments, s)
	info, err := f.Stat()
	if err != nil {
		return err
	}
	*buffer = slices.Grow((*buffer)[:0], int(info.Size()))
	contents := (*buffer)[:info.Size()]
	take := func(r record) {
		if r.large != 0 {
			logged[r.large] = true
		}
		d.apply(r.key, r.entry(id, s.size))
		s.size += r.length()
	}

	// Only the last segment can be torn. Of the others the headers are enough, until one is damaged.
	for !last && s.size < info.Size() {
		if _, err := f.ReadAt(contents[s.size:min(s.size+headerSize+MaxKey, info.Size())], s.size); err != nil {
			return err
		}
		r, ok := parseRecord(contents, id, s.size)
		if !ok || r.kind > lastKind {
			break
		}
		take(r)
	}
	if _, err := f.ReadAt(contents[s.size:], s.size); err != nil {
		return err
	}

	var durable int64 // all below it is known to have been
	for s.size < int64(len(contents)) {
		r, ok := parseRecord(contents, id, s.size)
		if !ok { // Even in the last batch, which may have been acknowledged.
			r, ok = mendRecord(contents, id, s.size)
		}
		if ok && r.kind > lastKind {
			return fmt.Errorf("%s was written by a newer version of Turntable", path)
		}
		if last && s.size >= durable && (!ok || mayBeTorn(r.blocks)) {
			durable = laterBatch(contents, id, s.size)
			if durable == 0 {
				return d.dropTornEnd(f, contents, s.size)
			}
		}
		// Damaged blocks spoil one object, and reading it says so. Behind a damaged header could
		// be any change to any key, so no answer could be trusted until it is mended or given up.
		if !ok {
			if contents, err = d.giveUpRecords(f, contents, id, s.size); err != nil {
				return err
			}
			continue
		}
		take(r)
	}
	return nil
}

// laterBatch returns where a batch after that of a bad record starts, or 0 if there is none. That tells
// damage and scrubbing from a torn write. A batch is written only after the one before is
// durable, so a bad record with a later batch behind it was once good, and was acknowledged.
// A good record of the same batch proves nothing: a crash can keep a batch's end and lose its start.
func laterBatch(contents []byte, segment uint64, bad int64) int64 {
	for offset := bad + 1; offset < int64(len(contents)); offset++ {
		if r, ok := parseRecord(contents, segment, offset); ok && r.batch > bad {
			return r.batch
		}
	}
	return 0
}

// fileIDs returns, in order, the numbers that name files of ours in dir.
func fileIDs(dir string) ([]uint64, error) {
	files, err := os.ReadDir(dir)
	var ids []uint64
	for _, f := range files {
		if id, err := strconv.ParseUint(f.Name(), 16, 64); err == nil && id != 0 && f.Name() == fileName(id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}
