package etcd

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"
)

// Nothing on a disk can show that the disk was rolled back, since the evidence goes back with
// it. So a member notes where its log ends in a witness: a file in memory, which outlives the
// process but not the boot. After a reboot the disk is in doubt anyway.
//
// It does so before it writes to any connection that it has accepted, which is how etcd answers clients and sends to
// the other members. Only while another has yet to connect does etcd dial it instead, and for that there is a timer.

const (
	witnessPrefix   = "/dev/shm/turntable-catalog-"
	witnessInterval = 5 * time.Millisecond
	// witnessLife is how long an unused witness is kept. Losing one only puts a disk in doubt.
	witnessLife   = 7 * 24 * time.Hour
	witnessFormat = "%s %020d %020d\n" // always as long, so that one write replaces it
)

// logEnd is the last record of a log. A log only grows, so an older copy lacks that record.
type logEnd struct {
	file   string
	offset int64
	header uint64 // the eight bytes with which the record starts, which are never 0
}

// walk follows the records from e's on, and returns the last that starts at or before limit. r is only a buffer.
// etcd sets space aside in the file that it writes, so one that has no more may have a successor.
func (e logEnd) walk(log *os.File, r *bufio.Reader, limit int64) (_ logEnd, hasSpace bool) {
	r.Reset(io.NewSectionReader(log, e.offset, math.MaxInt64-e.offset))
	for at := e.offset; at <= limit; {
		b, err := r.Peek(8)
		if err != nil || binary.LittleEndian.Uint64(b) == 0 {
			return e, err == nil
		}
		e.offset, e.header = at, binary.LittleEndian.Uint64(b)
		size := 8 + int(e.header&(1<<56-1)) + int(e.header>>56&7) // the header, the record and its padding
		// The last record is passed before every send, and a swap's is large. So what is not in the buffer is not read.
		if at += int64(size); size <= r.Buffered() {
			_, _ = r.Discard(size)
		} else {
			r.Reset(io.NewSectionReader(log, at, math.MaxInt64-at))
		}
	}
	return e, false
}

// witness is the file, and what it was last told.
type witness struct {
	logs string

	mu     sync.Mutex
	file   *os.File // nil once it is closed
	end    logEnd
	log    *os.File // end's, or nil
	buffer *bufio.Reader
}

// openWitness opens the witness of this directory. Anyone may create files beside it, so it must be our own.
func (d *disk) openWitness() (*witness, error) {
	var dir, file unix.Stat_t
	if err := unix.Stat(d.dir, &dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(fmt.Sprintf("%s%d-%d-%d", witnessPrefix, os.Geteuid(), dir.Dev, dir.Ino), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Fstat(int(f.Fd()), &file); err != nil || int(file.Uid) != os.Geteuid() || file.Nlink != 1 {
		return nil, errors.Join(fmt.Errorf("%s is not this user's own", f.Name()), err, f.Close())
	}
	return &witness{file: f, logs: datadir.ToWALDir(d.dir), buffer: bufio.NewReader(nil)}, nil
}

// note tells the witness where the log ends now. If that fails, the witness knows nothing, which only puts the disk in doubt.
func (w *witness) note() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file == nil {
		return
	}
	was := w.end
	err := w.findEnd()
	if err == nil && w.end != was {
		_, err = w.file.WriteAt(fmt.Appendf(nil, witnessFormat, w.end.file, w.end.offset, w.end.header), 0)
	}
	if err != nil {
		w.leaveLog()
		_ = w.file.Truncate(0)
	}
}

func (w *witness) findEnd() error {
	var hasSpace bool
	for {
		if w.log != nil {
			if w.end, hasSpace = w.end.walk(w.log, w.buffer, math.MaxInt64); hasSpace {
				return nil
			}
		}
		entries, err := os.ReadDir(w.logs)
		newest := w.end.file
		for _, entry := range entries { // etcd's names sort by age
			if filepath.Ext(entry.Name()) == ".wal" {
				newest = max(newest, entry.Name())
			}
		}
		if err != nil || newest == w.end.file {
			return err
		}
		w.leaveLog()
		if w.log, err = os.Open(filepath.Join(w.logs, newest)); err != nil {
			return err
		}
		w.end.file = newest
	}
}

func (w *witness) leaveLog() {
	_ = w.log.Close() // It was only read, and may be nil.
	w.log, w.end = nil, logEnd{}
}

func (w *witness) close() {
	w.note()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.leaveLog()
	_ = w.file.Close() // It is in memory.
	w.file = nil
}

// tellWitness comes before all that a member sends, so the witness knows of every entry and vote that another relies on.
func (m *Member) tellWitness() {
	if w := m.witness.Load(); w != nil {
		w.note()
	}
}

// heralded is a listener whose connections call a function before each write.
type heralded struct {
	net.Listener
	before func()
}

type heraldedConn struct {
	net.Conn
	before func()
}

func (l heralded) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &heraldedConn{c, l.before}, nil
}

func (c *heraldedConn) Write(b []byte) (int, error) {
	c.before()
	return c.Conn.Write(b)
}

// witnessed reports whether the log still has the last record that its witness saw.
func (d *disk) witnessed() bool {
	w, err := d.openWitness()
	if err != nil {
		return false
	}
	defer w.file.Close()
	var seen logEnd
	if _, err := fmt.Fscanf(w.file, "%s %d %d\n", &seen.file, &seen.offset, &seen.header); err != nil {
		return false
	}
	log, err := os.Open(filepath.Join(w.logs, seen.file))
	if err != nil {
		return false
	}
	defer log.Close()
	// From the file's start, because a rollback under a running member leaves a hole before the end.
	found, _ := logEnd{file: seen.file}.walk(log, w.buffer, seen.offset)
	return found == seen
}

// keepWitness keeps the witness up to date until the member closes.
func (m *Member) keepWitness() {
	old, _ := filepath.Glob(witnessPrefix + "*")
	for _, path := range old {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > witnessLife {
			_ = os.Remove(path) // it may be another user's
		}
	}
	w, err := m.disk.openWitness()
	if err != nil {
		m.cfg.Log.Warn("this member cannot keep a witness of its log in memory, so every restart will count as a reboot", "error", err)
		return
	}
	w.note()
	m.witness.Store(w)
	m.chores.Go(func() {
		for m.pause(cmp.Or(m.cfg.witnessEvery, witnessInterval)) {
			w.note()
		}
	})
}
