package etcd

import (
	"errors"
	"io"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
)

// A starting etcd goes through its log from the last snapshot on. Wherever a member has changed its address there,
// etcd dials that address from then on, although its database may have a later one.

// skipFormerMoves makes the log begin after the last such change that the database has applied. The database is all that a snapshot needs.
func (d *disk) skipFormerMoves(moves []position) (err error) {
	db := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(d.dir))
	tx := db.ReadTx()
	applied, _ := schema.ReadConsistentIndex(tx)
	tx.RLock()
	members := schema.UnsafeConfStateFromBackend(zap.NewNop(), tx)
	tx.RUnlock()
	moves = slices.DeleteFunc(slices.Clone(moves), func(move position) bool { return move.Index > applied })
	if err := db.Close(); err != nil || len(moves) == 0 || members == nil {
		return err
	}
	dir := datadir.ToWALDir(d.dir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	log, err := wal.Open(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if _, _, _, err := log.ReadAll(); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil // etcd repairs a torn end, and the next start can do this.
	} else if err != nil {
		return err
	}
	last := moves[len(moves)-1]
	return log.SaveSnapshot(&walpb.Snapshot{Index: &last.Index, Term: &last.Term, ConfState: members})
}
