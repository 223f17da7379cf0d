package etcd

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// Every commit and every read waits for the leader's disk, while a follower's slow disk costs nothing. Raft replaces a
// leader only once it misses its heartbeats. So each member times its own disk, and a leader hands over to a member
// whose disk is clearly quicker. Only the comparison counts: if all disks are slow, the leader stays.

const (
	syncEvery = 100 * time.Millisecond
	// A disk is clearly slower than another if a sync takes twice as long and syncMargin more.
	syncMargin = 50 * time.Millisecond
	// Slowness may come with the role. So a member that has handed over counts as no quicker than it was, for so long.
	slownessKept = time.Minute
	// A leader takes no writes while it hands over, so it rests between attempts. The rest doubles while they fail.
	handOverRest, longestHandOverRest = 2 * time.Second, time.Minute
)

// syncTimes is how long a disk's latest syncs took, oldest first. It has 0 for those that have not been made yet.
type syncTimes [8]time.Duration

func (t syncTimes) with(took time.Duration) syncTimes {
	return syncTimes(slices.Concat(t[1:], []time.Duration{took}))
}

// atLeast is what a leader is judged by. It is the third slowest sync, so that one hiccup moves no leader.
func (t syncTimes) atLeast() time.Duration {
	slices.Sort(t[:])
	return t[len(t)-3]
}

// atMost is what an heir is judged by. It is the second slowest sync, so that trouble which reaches all disks together
// shows here first. It is 0 until enough syncs have been made.
func (t syncTimes) atMost() time.Duration {
	if slices.Sort(t[:]); t[0] == 0 {
		return 0
	}
	return t[len(t)-2]
}

// diskTimer times syncs of its own, since etcd makes none while it is idle, and others on a leader than on a follower.
type diskTimer struct {
	mu    sync.Mutex
	done  syncTimes
	began time.Time // the sync under way, or zero

	asLeader   time.Duration // what a sync took when the member last handed over
	handedOver time.Time
}

func (d *diskTimer) noteHandOver(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.asLeader, d.handedOver = took, time.Now()
}

// asHeir is what a sync would take at most if this member led, or 0 if that is unknown.
func (d *diskTimer) asHeir() time.Duration {
	took := d.times().atMost()
	d.mu.Lock()
	defer d.mu.Unlock()
	if took > 0 && time.Since(d.handedOver) < slownessKept {
		return max(took, d.asLeader)
	}
	return took
}

// times counts a sync under way once it is late, since it may never end.
func (d *diskTimer) times() syncTimes {
	d.mu.Lock()
	defer d.mu.Unlock()
	if late := time.Since(d.began); !d.began.IsZero() && late > syncMargin {
		return d.done.with(late)
	}
	return d.done
}

func (d *diskTimer) measure(sync func() error) {
	d.mu.Lock()
	d.began = time.Now()
	d.mu.Unlock()
	err := sync()
	// A goroutine that comes back from the kernel waits for its turn, and a busy leader's waits longest. That is no fault of the disk.
	ended := time.Now()
	runtime.Gosched()
	queued := time.Since(ended)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.done, d.began = d.done.with(max(ended.Sub(d.began)-2*queued, time.Microsecond)), time.Time{}
	if err != nil {
		d.done = syncTimes{} // A disk that fails quickly is no heir.
	}
}

// trialSync writes one byte through to the disk.
func (d *disk) trialSync() error {
	f, err := os.OpenFile(d.runFile("trial"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte{0})
	return errors.Join(err, fileutil.Fdatasync(f), f.Close())
}

// keepQuickLeader times the disk, and hands over whenever that is due, until the member closes.
func (m *Member) keepQuickLeader() {
	m.chores.Go(func() {
		for m.pause(syncEvery) {
			m.syncs.measure(m.disk.trialSync)
		}
	})
	open, server := m.whileOpen(), m.etcd.Server
	m.chores.Go(func() {
		for rest := handOverRest; m.pause(syncEvery); {
			if server.Leader() != server.MemberID() {
				rest = handOverRest
				continue
			}
			own, applied := m.syncs.times().atLeast(), server.AppliedIndex()
			// The pause lets the others apply as much, and notice trouble that they share.
			if own <= syncMargin || !m.pause(3*syncEvery) {
				continue
			}
			if heir := chooseHeir(own, applied, m.askOthers(open)); heir != nil {
				m.handOver(open, own, heir)
				m.pause(rest)
				rest = min(2*rest, longestHandOverRest)
			}
		}
	})
}

// askOthers returns the standings of those who answer soon. A silent member must not hold a handover up.
func (m *Member) askOthers(ctx context.Context) []*standing {
	ctx, cancel := context.WithTimeout(ctx, time.Second/2)
	defer cancel()
	return slices.DeleteFunc(m.askEach(ctx), func(s *standing) bool { return s == nil || s.Catalog != uint64(m.etcd.Server.Cluster().ID()) })
}

// chooseHeir returns the quickest member that has applied so many entries, if its disk is clearly quicker than the leader's own.
func chooseHeir(own time.Duration, applied uint64, others []*standing) (heir *standing) {
	for _, s := range others {
		fit := s.Serving && s.Led && s.Applied >= applied
		quicker := s.Sync > 0 && own > 2*s.Sync+syncMargin
		if best := heir == nil || s.Sync < heir.Sync; fit && quicker && best {
			heir = s
		}
	}
	return heir
}

func (m *Member) handOver(ctx context.Context, own time.Duration, heir *standing) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	server := m.etcd.Server
	m.syncs.noteHandOver(own)
	err := server.MoveLeader(ctx, uint64(server.MemberID()), heir.ID)
	m.cfg.Log.Warn("this member's disk is slow, so it hands the catalog's leadership over", "sync", own, "heirs_sync", heir.Sync, "error", err)
}
