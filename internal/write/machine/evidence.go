package machine

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// A catalog may come back from a snapshot that lacks its last swaps, after every node that knew of them has
// died. Only the store can then tell. So an attempt that has landed is acknowledged only once the store has an
// object whose name is stamped with the revision of its swap, or of a later one. Package rollback looks for those.
//
// The stamp rides in the next pack. The origin asks for one by uploading no rows, so it is hedged and kept within
// the budget like any write. Only the acknowledgment waits for that: the turn and the next swap know nothing of it.
//
// The driver gives a pack its stamp only together with the versions up to it, so that a restore has them too (package versionlog).
// Only a full store gets a stamp without them. That lets reads go on, but the outcome of a version stays unknown.
//
// A stamp is always the revision of a swap that has landed, so no crash can make a sound catalog look old.
// The catalog counts some other changes as swaps, such as a new table or token. Their stamps are asked for with Attempt.Stamp.

const (
	// stampWait is how long an attempt waits for its stamp, before its outcome is called unknown.
	stampWait = 10 * time.Second
	// shortStampWait keeps the answers of a node that has lost its peers, the catalog or the store within 5 s of the loss.
	shortStampWait = 1500 * time.Millisecond
)

type evidence struct {
	// swap is the revision of the last swap that this node knows of. It comes with each answer of the
	// catalog and each message of a peer, so it is never below that of a swap which a result tells of.
	swap int64
	// stamp is what this node's packs are stamped with: the most that it or a peer has asked for.
	stamp table.Position
	// asked is the highest stamp that this node has asked for, and stored the highest that it knows to be durable.
	asked, stored int64
	logged        int64 // like stored, but with its part of the version log
	whole         int64 // like logged, but with no gaps in that log
	uploads       int   // that it has in flight for that
	waiting       []unstamped
}

// unstamped is an attempt that has landed. It counts time in ticks, so that a pause of this process is not held against it.
type unstamped struct {
	*Attempt
	swap   int64
	waited time.Duration
}

func (e *evidence) raiseStamp(epoch table.Epoch, swap int64) {
	e.stamp = table.Position{Epoch: max(e.stamp.Epoch, epoch), Revision: max(e.stamp.Revision, swap)}
}

// answer gives an attempt its result, unless that must wait for a stamp. No client waits for the versions that maintenance makes.
func (m *Machine) answer(a *Attempt) {
	e, kind := &m.evidence, a.Change.Kind
	landed := a.Result.Outcome == commit.Landed || a.Result.Outcome == commit.Duplicate
	maintenance := kind == table.Checkpoint || kind == table.Expire || kind == table.EraseTable
	if !m.config.AwaitStamps || !landed || maintenance {
		m.emit(a)
	} else if e.swap <= e.logged {
		m.release(unstamped{Attempt: a, swap: e.swap})
	} else {
		m.holdBack(a)
	}
}

// release answers an attempt that has its stamp.
func (m *Machine) release(u unstamped) {
	if u.Stamp == 0 && u.swap > m.evidence.whole {
		u.GapWait = max(stampWait-u.waited, shortStampWait)
	}
	m.emit(u.Attempt)
}

func (m *Machine) stampOnly(a *Attempt) {
	e := &m.evidence
	has := e.stored
	if a.NeedsLog {
		a.Stamp, has = e.stored, e.logged
	}
	if e.swap, a.Result.Outcome = max(e.swap, a.Stamp), commit.Landed; a.Stamp <= has {
		m.emit(a)
	} else {
		m.holdBack(a)
	}
}

func (m *Machine) holdBack(a *Attempt) {
	e := &m.evidence
	// The attempt's epoch was open when it landed, and only the open ones are searched for stamps.
	e.raiseStamp(max(m.epoch, a.Epoch), e.swap)
	e.waiting = append(e.waiting, unstamped{Attempt: a, swap: e.swap})
}

// askForStamp makes one request for all the attempts that have landed in a step.
func (m *Machine) askForStamp() {
	if e := &m.evidence; len(e.waiting) > 0 && e.waiting[len(e.waiting)-1].swap > e.asked {
		m.uploadNothing(m.noQuorum() != nil)
	}
}

func (m *Machine) uploadNothing(here bool) {
	e := &m.evidence
	e.asked, e.uploads = e.waiting[len(e.waiting)-1].swap, e.uploads+1
	m.lastID++
	m.stepUploads(upload.Submit{ID: m.lastID, Rows: []byte{}, Here: here})
}

// addStamp has a request to an uploader ask for this node's stamp.
func (m *Machine) addStamp(request *upload.Message) {
	if e := &m.evidence; len(request.Rows) > 0 && len(e.waiting) > 0 {
		request.Origin, request.StampEpoch, request.Stamp = uint64(m.status.Self), uint64(e.stamp.Epoch), e.stamp.Revision
	}
}

// takeStamp believes only a member. Any other node may have slept through a restore, and count in another catalog's revisions.
func (m *Machine) takeStamp(request *upload.Message) {
	if request.Stamp == 0 {
		return
	}
	if _, isMember := m.status.View.Find(table.Incarnation(request.Origin)); isMember {
		m.evidence.raiseStamp(table.Epoch(request.StampEpoch), request.Stamp)
	}
}

// onDurable acknowledges the attempts that an object's stamp covers.
func (m *Machine) onDurable(object string) {
	e := &m.evidence
	stamp, logged := table.StampOf(object), !table.LacksLog(object)
	if e.stored = max(e.stored, stamp); logged {
		e.logged = max(e.logged, stamp)
	}
	if logged && !table.HasGaps(object) {
		e.whole = max(e.whole, stamp)
	}
	n := 0
	for ; n < len(e.waiting) && e.waiting[n].swap <= stamp; n++ {
		if u := e.waiting[n]; logged || u.Stamp != 0 && !u.NeedsLog {
			m.release(u)
		} else {
			u.Result.Outcome = commit.Unknown // The version stays, since it has landed.
			m.emit(u.Attempt)
		}
	}
	e.waiting = slices.Delete(e.waiting, 0, n)
}

// chaseStamps gives up on the attempts that have waited too long. If the others' requests have all failed,
// or were not believed, this node makes the next one itself. Without the store, it can only ask its peers again.
func (m *Machine) chaseStamps() {
	e, storeLost, limit := &m.evidence, m.store.state(m.now.Monotonic) == lost, stampWait
	if storeLost || m.noQuorum() != nil {
		limit = shortStampWait
	}
	for i := range e.waiting {
		e.waiting[i].waited += member.TickInterval
	}
	e.waiting = slices.DeleteFunc(e.waiting, func(u unstamped) bool {
		if u.waited < limit {
			return false
		}
		u.Result.Outcome = commit.Unknown // The version stays, since it has landed.
		m.emit(u.Attempt)
		return true
	})
	if len(e.waiting) > 0 && e.uploads == 0 {
		m.uploadNothing(!storeLost)
	}
}
