package etcd

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"
)

// Nothing on a disk can show that the disk was rolled back, since the evidence goes back with
// it. So a member notes where its log ends in a witness: a file in memory, which outlives the
// process but not the boot. After a reboot the disk is in doubt anyway.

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

// walk follows the records from e's on, and returns the last that starts at or before limit.
func (e logEnd) walk(dir string, limit int64) (logEnd, error) {
	f, err := os.Open(filepath.Join(dir, e.file))
	if err != nil {
		return e, err
	}
	defer f.Close()
	r := bufio.NewReader(io.NewSectionReader(f, e.offset, math.MaxInt64-e.offset))
	for at := e.offset; at <= limit; {
		b, err := r.Peek(8)
		if err != nil || binary.LittleEndian.Uint64(b) == 0 {
			break // the file ends, or the space that etcd set aside begins
		}
		e.offset, e.header = at, binary.LittleEndian.Uint64(b)
		size := 8 + int(e.header&(1<<56-1)) + int(e.header>>56&7) // the header, the record and its padding
		if _, err := r.Discard(size); err != nil {
			break
		}
		at += int64(size)
	}
	return e, nil
}

// witness is the file, and what it was last told.
type witness struct {
	file *os.File
	logs string
	end  logEnd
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
	return &witness{file: f, logs: datadir.ToWALDir(d.dir)}, nil
}

// note tells the witness where the log ends now. If that fails, the witness knows nothing.
func (w *witness) note() (err error) {
	defer func() {
		if err != nil {
			w.end, err = logEnd{}, errors.Join(err, w.file.Truncate(0))
		}
	}()
	entries, err := os.ReadDir(w.logs)
	end := w.end
	for _, entry := range entries { // etcd's names sort by age
		if filepath.Ext(entry.Name()) == ".wal" && entry.Name() > end.file {
			end = logEnd{file: entry.Name()}
		}
	}
	end, walkErr := end.walk(w.logs, math.MaxInt64)
	if err = cmp.Or(err, walkErr); err != nil || end == w.end {
		return err
	}
	w.end = end
	_, err = w.file.WriteAt(fmt.Appendf(nil, witnessFormat, end.file, end.offset, end.header), 0)
	return err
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
	// From the file's start, because a rollback under a running member leaves a hole before the end.
	found, err := logEnd{file: seen.file}.walk(w.logs, seen.offset)
	return err == nil && found == seen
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
	_ = w.note() // a failure only puts the disk in doubt
	m.witness = w
	m.chores.Go(func() {
		for m.pause(witnessInterval) {
			_ = w.note()
		}
	})
}
