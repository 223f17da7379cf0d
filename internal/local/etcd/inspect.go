package etcd

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// holdings is what a member finds on its disk before it starts etcd.
type holdings struct {
	raftLog
	members []uint64 // the raft ids that the database knows
	voters  []uint64 // those of them that vote
	applied uint64   // the last entry of the log that the database has applied
	removed int      // how many more it has known
	sums    *sums    // of the database's records
	summed  bool     // the records were checked against earlier sums
	// remains says that there is some of a catalog's data here, even if it cannot be used.
	remains bool
	// damage is why the database cannot be used with the log.
	damage error
	// salvageable says that the database is sound, and that only the log is missing.
	salvageable bool
}

// inspect reads the whole disk and changes nothing. It fails only if the log is unreadable.
func (d *disk) inspect() (h holdings, err error) {
	h.sums = &sums{}
	h.raftLog, err = d.readLog()
	applied, damage := d.readDatabase(&h)
	h.applied = applied
	spare := filepath.Join(datadir.ToSnapDir(d.dir), fmt.Sprintf("%016x.snap.db", h.snapshot))
	h.remains = h.end != (position{}) || h.sums.through > 0 || damage != nil && d.hasDatabase() || exists(d.runFile(replacedDisk))
	h.salvageable = !d.hasLog() && damage == nil && h.sums.through > 0 && !exists(d.runFile(replacedDisk))
	switch {
	case err != nil || !h.remains || d.seal() == learning:
	case damage != nil:
		h.damage = damage
	case h.end == position{}:
		h.damage = fmt.Errorf("%w: its log, %s, is missing or empty", errDamaged, datadir.ToWALDir(d.dir))
	case applied > h.end.Index || applied < h.snapshot && !exists(spare):
		h.damage = fmt.Errorf("%w: it is at entry %d, but the log runs from %d to %d", errDamaged, applied, h.snapshot, h.end.Index)
	}
	return h, err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// hasDatabase does not count the empty file that a crash in the very first start can leave.
func (d *disk) hasDatabase() bool {
	info, err := os.Stat(datadir.ToBackendFileName(d.dir))
	return err == nil && info.Size() > 0 || err != nil && !errors.Is(err, os.ErrNotExist)
}

// readDatabase checks every record, and returns the last entry of the log that the database has applied.
func (d *disk) readDatabase(h *holdings) (applied uint64, err error) {
	path := datadir.ToBackendFileName(d.dir)
	err = withoutPanics(func() error {
		db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: 10 * time.Second})
		if err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		defer db.Close()
		return db.View(func(tx *bbolt.Tx) error {
			var r records
			each := func(bucket []byte, f func(k, v []byte)) {
				if b := tx.Bucket(bucket); b != nil {
					_ = b.ForEach(func(k, v []byte) error { f(k, v); return nil })
				}
			}
			each(schema.Meta.Name(), func(k, v []byte) {
				switch string(k) {
				case string(schema.MetaConsistentIndexKeyName):
					applied = binary.BigEndian.Uint64(v)
				case string(schema.ScheduledCompactKeyName):
					r.compacting = int64(binary.BigEndian.Uint64(v))
				case string(schema.FinishedCompactKeyName):
					r.compacted = int64(binary.BigEndian.Uint64(v))
				}
			})
			each(schema.Members.Name(), func(k, v []byte) {
				id, _ := types.IDFromString(string(k)) // 0 is no member's id
				h.members = append(h.members, uint64(id))
				var member struct{ IsLearner bool }
				if json.Unmarshal(v, &member) == nil && !member.IsLearner {
					h.voters = append(h.voters, uint64(id))
				}
			})
			each(schema.MembersRemoved.Name(), func(_, _ []byte) { h.removed++ })
			each(schema.Key.Name(), func(k, v []byte) { r.revisions, r.values = append(r.revisions, k), append(r.values, v) })
			for i := 1; i < len(r.revisions); i++ {
				// No checksum covers a record's place in its transaction, and etcd panics if two have the same.
				if bytes.Compare(r.revisions[i-1], r.revisions[i]) >= 0 {
					return fmt.Errorf("%w: its records are out of order", errDamaged)
				}
			}
			earlier := readSums(d.sumsFile(), h.catalog)
			fresh, err := earlier.check(r)
			h.sums, h.summed = fresh, earlier.through > 0
			if err != nil {
				return err
			}
			return earlier.checkNoneMissing(fresh)
		})
	})
	return applied, err
}
