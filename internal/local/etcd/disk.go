package etcd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/filelock"
)

// disk is a member's directory. etcd owns member/ in it, but for the file sums. run/ holds the
// certificate (etcd reads only files), the seal, and any earlier member/ that was set aside.
type disk struct {
	dir  string
	name string // in members' certificates
	lock *os.File
}

// The seals of a disk that is being copied from the others. Neither vouches for it.
const (
	// learning is that of a disk that a learner is filling. It has promised nothing yet.
	learning = "learning"
	// filled is that of a copy whose member has asked for a vote, and has not served yet. Its log counts like any other.
	filled = "filled"
)

func openDisk(dir string, tr *trust.Trust) (*disk, error) {
	d, pem := &disk{dir: dir, name: tr.Name()}, tr.PEM()
	err := os.MkdirAll(d.runFile(""), 0o700)
	if err != nil {
		return nil, err
	}
	if d.lock, err = filelock.Try(dir); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	info := d.peerTLS()
	if err := errors.Join(
		os.WriteFile(info.TrustedCAFile, pem.Authority, 0o600),
		os.WriteFile(info.CertFile, pem.Certificate, 0o600),
		os.WriteFile(info.KeyFile, pem.Key, 0o600),
	); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *disk) close() { d.lock.Close() }

func (d *disk) runFile(name string) string { return filepath.Join(d.dir, "run", name) }

func (d *disk) sumsFile() string { return filepath.Join(datadir.ToMemberDir(d.dir), "sums") }

func (d *disk) peerTLS() transport.TLSInfo {
	return transport.TLSInfo{
		TrustedCAFile: d.runFile("ca.pem"), CertFile: d.runFile("cert.pem"), KeyFile: d.runFile("key.pem"),
		ClientCertAuth: true, ServerName: d.name, AllowedHostnames: []string{d.name}, SkipClientSANVerify: true,
	}
}

// fingerprint changes when the directory is copied, renamed or has its contents swapped, and
// when the machine restarts, which is when a whole disk can be rolled back unseen. It is
// empty where the system does not tell one boot from the next.
func (d *disk) fingerprint() string {
	var s unix.Stat_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Stat(d.dir, &s) != nil {
		return ""
	}
	return fmt.Sprintf("%sdevice %d inode %d changed %d\n", boot, s.Dev, s.Ino, s.Ctim.Nano())
}

func (d *disk) seal() string {
	b, _ := os.ReadFile(d.runFile("seal")) // unreadable is as good as absent: the disk is in doubt
	return string(b)
}

// setSeal syncs, because a learner that lost its seal with the power would be counted as a voter.
func (d *disk) setSeal(s string) error {
	f, err := os.OpenFile(d.runFile("seal"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(s)
	return errors.Join(err, f.Sync(), f.Close())
}

// vouch records that the disk holds all that this member has ever promised.
func (d *disk) vouch() error    { return d.setSeal(d.fingerprint()) }
func (d *disk) distrust() error { return d.setSeal("") }

// vouched reports whether these are the very files that the member last wrote.
func (d *disk) vouched() bool {
	f := d.fingerprint()
	return f != "" && f == d.seal() && d.witnessed()
}

// The names in run/ under which etcd's data is set aside.
const (
	// partialDisk held nothing of its own: it was a learner's, or its catalog was never founded.
	partialDisk = "discarded"
	// replacedDisk is kept until the member has a whole copy of the same catalog.
	replacedDisk = "replaced"
	// damagedDisk is kept until another takes its place. A disk of an unknown catalog gets this
	// name with the time after it, and is kept for good.
	damagedDisk = "set-aside"
)

// setAside moves etcd's data out of the way. The rename makes it all or nothing.
func (d *disk) setAside(name string) error {
	if !exists(datadir.ToMemberDir(d.dir)) {
		return nil
	}
	if err := os.RemoveAll(d.runFile(name)); err != nil {
		return err
	}
	return os.Rename(datadir.ToMemberDir(d.dir), d.runFile(name))
}

// dropReplaced deletes what was set aside only until the member had caught up.
func (d *disk) dropReplaced() error {
	return errors.Join(os.RemoveAll(d.runFile(partialDisk)), os.RemoveAll(d.runFile(replacedDisk)))
}

// position is the last entry of a raft log. The zero value is an empty disk.
type position struct{ Term, Index uint64 }

// compare orders logs as a raft election does.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func (d *disk) hasLog() bool { return wal.Exist(datadir.ToWALDir(d.dir)) }

// raftLog is what a member's log says about itself. It is zero if the member never heard a leader.
type raftLog struct {
	catalog, member uint64 // etcd's ids
	snapshot        uint64 // the entry after which it begins
	end             position
	promoted        []uint64   // the members that its entries give a vote, whether or not those are committed
	moves           []position // its entries that change a member's address
}

// maxPromoted keeps a standing small. A member has applied all but the last few promotions in its log, and so knows their outcome.
const maxPromoted = 32

// readLog is safe beside a running etcd.
func (d *disk) readLog() (raftLog, error) {
	if !d.hasLog() {
		return raftLog{}, nil
	}
	l, err := readLog(datadir.ToWALDir(d.dir))
	if d.seal() == learning {
		return raftLog{catalog: l.catalog}, nil
	}
	return l, err
}

func readLog(dir string) (raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return raftLog{}, cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot := snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	if err != nil {
		return raftLog{}, err
	}
	defer w.Close()
	metadata, _, entries, err := w.ReadAll()
	var ids etcdserverpb.Metadata
	if err := cmp.Or(err, proto.Unmarshal(metadata, &ids)); err != nil {
		return raftLog{}, err
	}
	l := raftLog{catalog: ids.GetClusterID(), member: ids.GetNodeID(), snapshot: snapshot.GetIndex(), end: position{snapshot.GetTerm(), snapshot.GetIndex()}}
	for _, e := range entries {
		if e.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(e.GetData(), &change); err != nil {
			return raftLog{}, err
		}
		if change.GetType() == raftpb.ConfChangeUpdateNode {
			l.moves = append(l.moves, position{e.GetTerm(), e.GetIndex()})
		}
		if change.GetType() == raftpb.ConfChangeAddNode && !slices.Contains(l.promoted, change.GetNodeId()) {
			l.promoted = append(l.promoted, change.GetNodeId())
		}
	}
	l.promoted = l.promoted[max(len(l.promoted)-maxPromoted, 0):]
	if n := len(entries); n > 0 {
		l.end = position{entries[n-1].GetTerm(), entries[n-1].GetIndex()}
	}
	if l.end.Term <= 1 {
		return raftLog{}, nil // only the founding entries
	}
	return l, nil
}

// checkSize fails if a database with so many members, present and removed, is not of a catalog of the size wanted.
func (d *disk) checkSize(n, removed, want int) error {
	// The count is short while a minority is being replaced, and 0 before the first commit.
	if n != 0 && (n > want || n+min(removed, want/2) < want) {
		return fmt.Errorf("%s belongs to a catalog of %d, not %d, members", d.dir, n, want)
	}
	return nil
}

// readdress makes the stored peer URLs those of the flags. etcd itself can change them only
// through a quorum, which it cannot have after all members have moved. It returns the
// names of those that have.
func (d *disk) readdress(urls map[string]string) (moved []string, err error) {
	path := datadir.ToBackendFileName(d.dir)
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	stored := schema.NewMembershipBackend(zap.NewNop(), db)
	members, removed := stored.MustReadMembersFromBackend()
	if err := d.checkSize(len(members), len(removed), len(urls)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	for _, member := range members {
		if u, ok := urls[member.Name]; ok && member.PeerURLs[0] != u {
			member.PeerURLs, moved = []string{u}, append(moved, member.Name)
			stored.MustSaveMemberToBackend(member)
		}
	}
	return moved, db.Close()
}
