package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// A batch takes no more submissions once it is this long.
const maxBatch = 4 << 20

// errBroken means that a failed batch could not be taken back, so its changes may yet be found
// after a restart.
var errBroken = errors.New("the log cannot be written until the store is restarted")

type segment struct {
	id      uint64
	file    *os.File
	size    int64 // durable bytes
	live    int64 // of those, the ones that the index points to
	readers sync.WaitGroup

	mu      sync.Mutex
	reading map[int64]int // how many open objects have their blocks at each offset
	dead    []extent      // the blocks that are yet to be scrubbed
}

// change is a record to be written if its condition holds.
type change struct {
	record
	condition func(current entry, exists bool) bool // nil: always
}

// endMark changes no object. Written in a later batch, it shows recovery that the last real one
// was durable, so that bad blocks in that are not taken for a torn tail.
var endMark = record{kind: tombstone}

type submission struct {
	changes []change
	err     error
	done    chan struct{}
}

// submit returns once the changes whose conditions hold are durable and visible.
// It returns ErrCondition if there were others.
func (d *Disk) submit(changes []change) error {
	s := &submission{changes: changes, done: make(chan struct{})}
	select {
	case d.queue <- s:
	case <-d.stopped:
	}
	select {
	case <-s.done:
	case <-d.stopped:
	}
	select {
	case <-s.done:
		return s.err
	default:
		return ErrClosed
	}
}

// committer is the state of the one goroutine that writes the log. Being the only one to
// change the index, it reads it without a lock.
type committer struct {
	*Disk
	broken error

	// The batch being built.
	segment     *segment
	bytes       []byte
	submissions []*submission
	outcome     map[string]entry // by key; one with no segment is a deletion
	added       []keyed          // every record, in order
	unused      []uint64         // large files that it replaces or deletes
}

type keyed struct {
	key string
	entry
}

func (d *Disk) commitLoop() {
	defer close(d.stopped)
	c := committer{Disk: d, outcome: make(map[string]entry)}
	idle := time.NewTimer(d.markAfter)
	defer idle.Stop()
	for {
		select {
		case s := <-d.queue:
			c.commit(s)
			idle.Reset(d.markAfter)
		case <-idle.C:
			if d.markAfter > 0 { // If this fails, as on a full disk, recovery has less to go by.
				c.commit(&submission{changes: []change{{record: endMark}}, done: make(chan struct{})})
			}
		case <-d.closing:
			c.begin()
			c.add(endMark)
			if err := c.write(); err != nil {
				slog.Warn("could not mark the end of the store's log", "error", err)
			}
			return
		}
	}
}

// commit writes first, and whatever else is waiting, as one batch. It never waits for company:
// the queue fills by itself while the batch before is being synced.
func (c *committer) commit(first *submission) {
	err := c.roll()
	c.begin()
	c.take(first)
	for len(c.bytes) < maxBatch && len(c.queue) > 0 {
		c.take(<-c.queue)
	}
	if err == nil {
		err = c.write()
	}
	if err == nil {
		c.publish()
	}
	for _, s := range c.submissions {
		if err != nil {
			s.err = asFull(err)
		}
		close(s.done)
	}
}

func (c *committer) begin() {
	c.mu.RLock()
	c.segment = c.segments[len(c.segments)-1]
	c.mu.RUnlock()
	clear(c.outcome)
	clear(c.submissions)
	c.bytes, c.submissions, c.added, c.unused = c.bytes[:0], c.submissions[:0], c.added[:0], nil
}

func (c *committer) take(s *submission) {
	c.submissions = append(c.submissions, s)
	for _, ch := range s.changes {
		current, exists := c.current(ch.key)
		switch {
		case ch.condition != nil && !ch.condition(current, exists):
			s.err = ErrCondition
		case exists || ch.kind != tombstone || ch.key == endMark.key:
			c.add(ch.record)
			if current.large != 0 && current.large != ch.large {
				c.unused = append(c.unused, current.large)
			}
		}
	}
}

// current returns what a key will hold after the batch so far.
func (c *committer) current(key string) (entry, bool) {
	if e, ok := c.outcome[key]; ok {
		return e, e.segment != 0
	}
	return c.index.Get(key)
}

func (c *committer) add(r record) {
	offset := c.segment.size + int64(len(c.bytes))
	r.batch = c.segment.size
	c.bytes = r.append(c.bytes, c.segment.id, offset)
	e := r.entry(c.segment.id, offset)
	c.outcome[r.key], c.added = e, append(c.added, keyed{r.key, e})
}

// entry returns what the index holds once the record, at this place, is applied.
func (r *record) entry(segment uint64, offset int64) entry {
	if r.kind == tombstone {
		return entry{}
	}
	return entry{Info: r.Info, segment: segment, offset: offset, large: r.large}
}

// write makes the batch durable, or else takes it back. After a failed fsync the kernel may
// drop the pages and report success the next time, so trying again would prove nothing.
func (c *committer) write() error {
	if c.broken != nil || len(c.bytes) == 0 {
		return c.broken
	}
	f := c.segment.file
	_, err := f.WriteAt(c.bytes, c.segment.size)
	if err == nil {
		err = c.sync(f)
	}
	if err == nil {
		return nil
	}
	if undo := errors.Join(f.Truncate(c.segment.size), c.sync(f)); undo != nil {
		c.broken = fmt.Errorf("%w: %w", errBroken, undo)
		return c.broken
	}
	return err
}

// publish makes a durable batch visible.
func (c *committer) publish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.segment.size += int64(len(c.bytes))
	for _, r := range c.added {
		c.apply(r.key, r.entry)
	}
	if unused := c.unused; len(unused) > 0 {
		c.running.Go(func() { c.removeLarge(unused...) }) // Unlinking a large file is slow.
	}
}

func (d *Disk) apply(key string, e entry) {
	var old entry
	if e.segment == 0 {
		old, _ = d.index.Delete(key)
	} else {
		old, _ = d.index.Set(key, e)
		d.segment(e.segment).live += recordLength(key, e)
	}
	d.packs.add(key, e.Size-old.Size)
	if old.segment != 0 {
		s := d.segment(old.segment)
		s.live -= recordLength(key, old)
		if old.large == 0 && old.Size > 0 {
			s.addDead(blocksOf(key, old))
		}
	}
}

func (d *Disk) segment(id uint64) *segment { return d.segments[id-d.segments[0].id] }

// roll starts a new segment if the last is full.
func (c *committer) roll() error {
	c.mu.RLock()
	last := c.segments[len(c.segments)-1]
	c.mu.RUnlock()
	if c.broken != nil || last.size < c.segmentSize {
		return c.broken
	}
	return c.addSegment(last.id + 1)
}

func (d *Disk) addSegment(id uint64) error {
	f, err := os.OpenFile(filepath.Join(d.logDir(), fileName(id)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := d.syncDir(d.logDir()); err != nil {
		return errors.Join(err, f.Close())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.segments = append(d.segments, &segment{id: id, file: f})
	return nil
}

// removeLarge only logs a failure: the next start deals with every file that has no record.
func (d *Disk) removeLarge(ids ...uint64) {
	for _, id := range ids {
		if err := os.Remove(d.largePath(id)); err != nil {
			slog.Warn("could not remove an unused file", "error", err)
		}
	}
}

func asFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
