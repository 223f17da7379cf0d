package etcd

import (
	"errors"
	"io"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// keptForGood returns a new name in run/ for data that only an operator may delete.
func keptForGood() string { return damagedDisk + time.Now().UTC().Format("-20060102T150405.000") }

// salvage founds a catalog of one on a sound database that has no log, as a restore of an etcd
// snapshot does. The database can lack the last writes, so only an operator asks for this.
func (m *Member) salvage() error {
	path := datadir.ToBackendFileName(m.cfg.Dir)
	if err := copyFile(path, m.disk.runFile(keptForGood())); err != nil {
		return err
	}
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	members := schema.NewMembershipBackend(zap.NewNop(), db)
	err := members.TrimMembershipFromBackend()
	tx := db.BatchTx()
	tx.LockOutsideApply()
	tx.UnsafeDelete(schema.Meta, schema.MetaConsistentIndexKeyName) // or the new log's entries would count as applied
	tx.Unlock()
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	m.cfg.Log.Warn("founding a catalog on a database without its log; it may lack the last writes")
	return m.run(origin{token: m.standing.Process, peers: m.peerURLs()})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}
