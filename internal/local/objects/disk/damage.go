package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
)

// damagedPrefix begins the name of a file with records that were given up.
const damagedPrefix = "damaged-"

// mendRecord finds the record whose header or key differs by one bit from what is at offset, and corrects contents.
// Over so few bytes, two headers with a right CRC differ by four bits or more, so there is at most one.
func mendRecord(contents []byte, segment uint64, offset int64) (record, bool) {
	for at := offset; at < min(offset+headerSize+MaxKey, int64(len(contents))); at++ {
		for bit := range 8 {
			contents[at] ^= 1 << bit
			if r, ok := parseRecord(contents, segment, offset); ok && r.kind <= lastKind {
				slog.Warn("corrected a flipped bit in the store's log; check the disk", "segment", fileName(segment), "byte", at)
				return r, true
			}
			contents[at] ^= 1 << bit
		}
	}
	return record{}, false
}

// giveUpRecords replaces all from a damaged header up to the next sound one by records that change nothing,
// if the operator has accepted that loss. It returns the segment's new contents.
func (d *Disk) giveUpRecords(f *os.File, contents []byte, segment uint64, from int64) ([]byte, error) {
	if !d.acceptLoss {
		return nil, fmt.Errorf("%s, at byte %d: %w. Put the directory back from a copy, or give up the objects "+
			"whose records were there with `turntable store --accept-loss`", f.Name(), from, ErrDamaged)
	}
	to := min(from+headerSize, int64(len(contents)))
	for ; to < int64(len(contents)); to++ {
		if _, ok := parseRecord(contents, segment, to); ok {
			break
		}
	}
	aside := filepath.Join(d.dir, fmt.Sprintf("%s%s-%d", damagedPrefix, fileName(segment), from))
	if err := d.setAside(aside, contents[from:to]); err != nil {
		return nil, err
	}
	slog.Warn("gave up damaged records of the store's log; `turntable verify` names the objects that are missing", "bytes", to-from, "kept", aside)
	if to == int64(len(contents)) {
		return contents[:from], errors.Join(f.Truncate(from), d.sync(f))
	}
	var filler []byte
	for at := from; at < to; at = from + int64(len(filler)) {
		length := to - at
		if length > headerSize+MaxKey {
			length = MaxKey // which leaves room for another header
		}
		// No key of an object is made of these bytes, which are not UTF-8.
		r := record{kind: tombstone, key: strings.Repeat("\xff", int(length-headerSize))}
		filler = r.append(filler, segment, at)
	}
	copy(contents[from:], filler)
	_, err := f.WriteAt(filler, from)
	return contents, errors.Join(err, d.sync(f))
}

func (d *Disk) setAside(path string, contents []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(contents)
	return errors.Join(err, d.sync(f), f.Close(), d.syncDir(d.dir))
}
