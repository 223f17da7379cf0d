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

	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// Every commit and every read waits for the leader's disk and CPU, while a slow follower costs nothing. Raft replaces a
// leader only once it misses its heartbeats. So each member times its own disk and notes what its host withholds, and a leader
// hands over to a member whose machine is clearly quicker. Only the comparison counts: if all are slow, the leader stays.

const (
	syncEvery = 100 * time.Millisecond
	// A disk is clearly slower than another if a sync takes twice as long and syncMargin more.
	syncMargin = 50 * time.Millisecond
	// Each per cent more of its CPU that a host withholds counts as so much on a sync. So 25 points move a leader whose disk is as good.
	perWithheld = syncMargin / 25
	// That share is an average over about so many syncs, since most hosts withhold much for a second now and then.
	withheldSyncs = 30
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

// pace is how slow a member's machine is.
type pace struct {
	sync     time.Duration
	withheld float64
}

// beside is what a sync takes, with the share of CPU by which another machine is better off, or worse.
func (p pace) beside(other pace) time.Duration {
	return p.sync + time.Duration((p.withheld-other.withheld)*float64(perWithheld))
}

// diskTimer times syncs of its own, since etcd makes none while it is idle, and others on a leader than on a follower.
type diskTimer struct {
	mu    sync.Mutex
	done  syncTimes
	began time.Time // the sync under way, or zero

	withheld float64 // in per cent

	asLeader   pace // when the member last handed over
	handedOver time.Time
}

func (d *diskTimer) noteHandOver(own pace) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.asLeader, d.handedOver = own, time.Now()
}

// asHeir is what a sync would take at most if this member led, or 0 if that is unknown, and what its host would withhold.
func (d *diskTimer) asHeir() (sync time.Duration, withheld float64) {
	took := d.times().atMost()
	d.mu.Lock()
	defer d.mu.Unlock()
	if took > 0 && time.Since(d.handedOver) < slownessKept {
		return max(took, d.asLeader.sync), max(d.withheld, d.asLeader.withheld)
	}
	return took, d.withheld
}

// own is what a leader is judged by.
func (d *diskTimer) own() pace {
	took := d.times().atLeast()
	d.mu.Lock()
	defer d.mu.Unlock()
	return pace{took, d.withheld}
}

func (d *diskTimer) noteWithheld(percent uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.withheld += (float64(percent) - d.withheld) / withheldSyncs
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
		for lookAtHost := tuning.LookAtHost(); m.pause(syncEvery); {
			m.syncs.measure(m.disk.trialSync)
			lookAtHost()
			m.syncs.noteWithheld(tuning.Withheld())
		}
	})
	open, server := m.whileOpen(), m.etcd.Server
	m.chores.Go(func() {
		for rest := handOverRest; m.pause(syncEvery); {
			if server.Leader() != server.MemberID() {
				rest = handOverRest
				continue
			}
			own, applied := m.syncs.own(), server.AppliedIndex()
			// The pause lets the others apply as much, and notice trouble that they share.
			if own.beside(pace{}) <= syncMargin || !m.pause(3*syncEvery) {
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

// chooseHeir returns the quickest member that has applied so many entries, if its machine is clearly quicker than the leader's own.
func chooseHeir(own pace, applied uint64, others []*standing) (heir *standing) {
	for _, s := range others {
		fit := s.Serving && s.Led && s.Applied >= applied
		theirs := pace{s.Sync, s.Withheld}
		quicker := s.Sync > 0 && own.beside(theirs) > 2*s.Sync+syncMargin
		if best := heir == nil || theirs.beside(pace{withheld: heir.Withheld}) < heir.Sync; fit && quicker && best {
			heir = s
		}
	}
	return heir
}

func (m *Member) handOver(ctx context.Context, own pace, heir *standing) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	server := m.etcd.Server
	m.syncs.noteHandOver(own)
	err := server.MoveLeader(ctx, uint64(server.MemberID()), heir.ID)
	m.cfg.Log.Warn("this member's disk is slow or its host withholds CPU, so it hands the catalog's leadership over",
		"sync", own.sync, "heirs_sync", heir.Sync, "percent_withheld", int(own.withheld), "heirs_percent", int(heir.Withheld), "error", err)
}
