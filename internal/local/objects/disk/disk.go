// Package disk keeps the bundled store's objects in a directory.
//
// Every change is a record appended to one log, which is cut into segments. Changes that
// arrive together share one write and one fsync, and only then enter the index, an ordered
// map in memory that is rebuilt from the log at start. So an object is neither acknowledged
// nor visible before it is durable. A small object's bytes follow its record; a large one's
// are in a file of their own, which is durable before its record is written. The bytes of an
// object that has been deleted or replaced do not stay: see scrub.go.
//
//	DIR/log/0000000000000001     segments
//	DIR/large/9f3c...            large objects
//	DIR/orphans/9f3c...          large files that no record names, and torn ends of the log: see orphans.go
package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/turntable-db/turntable/internal/local/filelock"
)

// The errors that a caller can do something about.
var (
	ErrNotFound = errors.New("no such object")
	// ErrCondition means that a put's Condition did not hold.
	ErrCondition = errors.New("the condition does not hold")
	ErrFull      = errors.New("the disk is full")
	ErrDamaged   = errors.New("damaged on disk")
	ErrClosed    = errors.New("the store is closed")
)

// Info describes an object. It holds no pointer, since there are millions of them.
type Info struct {
	Size     int64
	Modified int64 // Unix nanoseconds
	MD5      [16]byte
	CRC32C   uint32
}

// entry is an object in the index: where its record is.
type entry struct {
	Info
	segment uint64
	offset  int64
	large   uint64 // names the object's own file, if not 0
}

// environment is what tests replace.
type environment struct {
	segmentSize  int64
	reclaimEvery time.Duration
	markAfter    time.Duration // how long the log rests before it gets an endMark, or 0 for ever
	sync         func(*os.File) error
	freeSpace    func(dir string) (int64, error)
	acceptLoss   bool
}

// Disk is an open directory of objects. Its methods are safe for concurrent use.
type Disk struct {
	environment
	dir  string
	lock *os.File

	// Only the committer changes the index, and only to what the log durably says.
	mu       sync.RWMutex
	index    btree.Map[string, entry]
	segments []*segment // oldest first, numbered without gaps; the last is being written

	queue   chan *submission
	free    atomic.Int64 // bytes left on the file system, as last seen less what was put since
	packs   packSizes
	closing chan struct{}
	stopped chan struct{} // closed once the committer will answer no one
	running sync.WaitGroup
}

// Open recovers the objects in dir, which it creates if need be and locks until Close.
func Open(dir string) (*Disk, error) { return open(dir, realEnvironment) }

// OpenAcceptingLoss is Open, but gives up the records that are damaged where that would fail.
func OpenAcceptingLoss(dir string) (*Disk, error) {
	env := realEnvironment
	env.acceptLoss = true
	return open(dir, env)
}

var realEnvironment = environment{segmentSize: 64 << 20, reclaimEvery: time.Second, markAfter: 100 * time.Millisecond, sync: (*os.File).Sync, freeSpace: freeSpace}

func open(dir string, env environment) (*Disk, error) {
	d := &Disk{
		environment: env, dir: dir,
		queue: make(chan *submission, 4096), closing: make(chan struct{}), stopped: make(chan struct{}),
	}
	if err := errors.Join(os.MkdirAll(d.logDir(), 0o700), os.MkdirAll(d.largeDir(), 0o700), os.MkdirAll(d.orphanDir(), 0o700)); err != nil {
		return nil, err
	}
	var err error
	if d.lock, err = filelock.Try(dir); errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("%s is in use by another store", dir)
	} else if err != nil {
		return nil, err
	}
	if err := d.recover(); err != nil {
		return nil, errors.Join(err, d.release())
	}
	d.measureFreeSpace()
	d.running.Go(d.commitLoop)
	d.running.Go(d.reclaimLoop)
	return d, nil
}

// Close makes waiting and later changes fail with ErrClosed.
func (d *Disk) Close() error {
	close(d.closing)
	d.running.Wait()
	return d.release()
}

func (d *Disk) release() (err error) {
	for _, s := range d.segments {
		err = errors.Join(err, s.file.Close())
	}
	return errors.Join(err, d.lock.Close())
}

// Stat describes an object, if there is one.
func (d *Disk) Stat(key string) (Info, bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	e, ok := d.index.Get(key)
	return e.Info, ok
}

// Listed is an object, or else a Folder: a prefix that stands for all the keys that begin with it.
type Listed struct {
	Key    string
	Folder bool
	Info
}

// List returns, in order, up to limit keys under prefix that sort above after. Keys that have the
// delimiter after the prefix are rolled up into folders. Its cost grows with limit, not with the
// number of objects.
func (d *Disk) List(prefix, delimiter, after string, limit int) (page []Listed, more bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	it := d.index.Iter()
	for ok := it.Seek(max(prefix, after+"\x00")); ok && strings.HasPrefix(it.Key(), prefix); {
		item := Listed{Key: it.Key(), Info: it.Value().Info}
		if i := strings.Index(item.Key[len(prefix):], delimiter); delimiter != "" && i >= 0 {
			item = Listed{Key: item.Key[:len(prefix)+i+len(delimiter)], Folder: true}
			ok = it.Seek(item.Key + "\xff") // No UTF-8 key has this byte.
		} else {
			ok = it.Next()
		}
		if item.Key <= after {
			continue // A folder that the page before ended with.
		}
		if len(page) == limit {
			return page, true
		}
		page = append(page, item)
	}
	return page, false
}

// Delete returns once the objects are durably gone. It works on a disk too full for Put.
func (d *Disk) Delete(keys ...string) error {
	changes := make([]change, len(keys))
	for i, key := range keys {
		changes[i].record = record{kind: tombstone, key: key}
	}
	return d.submit(changes)
}

func (d *Disk) logDir() string   { return filepath.Join(d.dir, "log") }
func (d *Disk) largeDir() string { return filepath.Join(d.dir, "large") }

func fileName(id uint64) string { return fmt.Sprintf("%016x", id) }

func (d *Disk) largePath(id uint64) string { return filepath.Join(d.largeDir(), fileName(id)) }

// syncDir makes durable which names a directory holds.
func (d *Disk) syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.sync(f), f.Close())
}
