package disk

import (
	"bytes"
	"errors"
	"os"
	"slices"
)

// A segment with enough live objects is never reclaimed, but erasure promises that a deleted
// object's bytes go. So they are overwritten with zeros where they lie, off the path of puts.
// Headers stay, since recovery walks them. Replaying the log finds the dead blocks again, so a
// crash only puts this off.

// scrubSyncBytes is how much is overwritten between two syncs. The sync of a put may have to wait for it.
const scrubSyncBytes = 256 << 10

// extent is where a small object's blocks are in its segment.
type extent struct{ offset, length int64 }

func blocksOf(key string, e entry) extent {
	return extent{e.offset + headerSize + int64(len(key)), blocksLength(e.Size)}
}

func (s *segment) addReaders(offset int64, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reading == nil {
		s.reading = map[int64]int{}
	}
	s.reading[offset] += n
	if s.reading[offset] == 0 {
		delete(s.reading, offset)
	}
	s.readers.Add(n)
}

func (s *segment) addDead(blocks ...extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dead = append(s.dead, blocks...)
}

// takeDead returns the dead blocks that no one is still reading. No one can open them again.
func (s *segment) takeDead() (taken []extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := s.dead
	s.dead = nil
	for _, e := range all {
		if s.reading[e.offset] > 0 {
			s.dead = append(s.dead, e)
		} else {
			taken = append(taken, e)
		}
	}
	return taken
}

// scrub overwrites the blocks of the objects that have been deleted or replaced. It must not run
// beside reclaim.
func (d *Disk) scrub() (err error) {
	d.mu.RLock()
	segments := slices.Clone(d.segments)
	d.mu.RUnlock()
	for _, s := range segments {
		if dead := s.takeDead(); dead != nil {
			if failure := d.overwrite(s, dead); failure != nil {
				s.addDead(dead...)
				err = failure
			}
		}
	}
	return err
}

func (d *Disk) overwrite(s *segment, dead []extent) (err error) {
	d.mu.RLock()
	last := s == d.segments[len(d.segments)-1]
	d.mu.RUnlock()
	// An object can die in the very batch that wrote it, and that may be the log's last.
	if last {
		if err := d.submit([]change{{record: endMark}}); err != nil {
			return err
		}
	}
	// A failed write is reported once to each descriptor, and the committer must not miss one.
	f, err := os.OpenFile(s.file.Name(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	var blocks []byte
	var unsynced int64
	for _, e := range dead {
		blocks = slices.Grow(blocks[:0], int(e.length))[:e.length]
		if _, err := f.ReadAt(blocks, e.offset); err != nil {
			return err
		}
		if bytes.Count(blocks, []byte{0}) == len(blocks) {
			continue // It was scrubbed before a restart.
		}
		clear(blocks)
		if _, err := f.WriteAt(blocks, e.offset); err != nil {
			return err
		}
		unsynced += e.length
		if unsynced >= scrubSyncBytes {
			if err := d.sync(f); err != nil {
				return err
			}
			unsynced = 0
		}
	}
	return d.sync(f)
}
