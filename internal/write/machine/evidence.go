package machine

import (
	"cmp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/stage"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// A catalog may come back from a snapshot that lacks its last swaps, after every node that knew of them has
// died. Only the store can then tell. So an attempt that has landed is acknowledged only once the store has an
// object whose name is stamped with the revision of its swap, or of a later one. Package rollback looks for those.
//
// Most appends need only the stamp of an earlier swap, their table's anchor, which is stored already. See lanes.go.
//
// The stamp rides in the next pack. The origin asks for one by uploading no rows, so it is hedged and kept within
// the budget like any write. Only the acknowledgment waits for that: the turn and the next swap know nothing of it.
//
// The driver gives a pack its stamp only together with the versions up to it, so that a restore has them too (package versionlog).
// Only a full store gets a stamp without them. That lets reads go on, but the outcome of a version stays unknown.
//
// Nodes look for stamps only before they accept a catalog, so a stamp that is stored after that look proves nothing. Hence a stamp
// counts only once it is confirmed: the catalog, asked after the stamp was durable, is still in the stamp's table.History.
//
// A stamp is always the revision of a swap that has landed, so no crash can make a sound catalog look old.
// The catalog counts some other changes as swaps, such as a new table or token. Their stamps are asked for with Attempt.Stamp.

const (
	// stampWait is how long an attempt waits for its stamp, before its outcome is called unknown.
	stampWait = 10 * time.Second
	// shortStampWait keeps the answers of a node that has lost its peers, the catalog or the store within 5 s of the loss.
	shortStampWait = 1500 * time.Millisecond
	// longestTick is the most that one tick adds to those waits. A node that is short of CPU gets few ticks, but a longer gap is a pause.
	longestTick = 7 * member.TickInterval
	// maxConfirms may be in flight, so that a stamp seldom waits for the confirmation of an earlier one.
	maxConfirms = 4
)

type evidence struct {
	// swap is the revision of the last swap that this node knows of. It comes with each answer of the
	// catalog and each message of a peer, so it is never below that of a swap which a result tells of.
	swap int64
	// stamp is what this node's packs are stamped with: the most that it or a peer has asked for.
	stamp table.Position
	// lineage is the catalog's. Its current history has all the revisions here.
	lineage table.Lineage

	asked   int64 // the highest stamp that this node has asked for
	hurried int64 // likewise, with all the hedging of a write
	uploads int   // that it has in flight for that
	// Of the stamps that are durable, it has asked the catalog to confirm those in confirming, in so many requests that are in flight.
	durable, confirming, confirmed stamps
	confirms                       int
	lastDurable                    string      // the object, which many results in a row share
	waiting                        []unstamped // in the order of their swaps

	ticked time.Duration // when their waits were last counted
}

// stamps is the highest of some stamps.
type stamps struct {
	stored int64
	logged int64 // like stored, but with its part of the version log
	whole  int64 // like logged, but with no gaps in that log
}

func stampsOf(object string) (s stamps) {
	if s.stored = table.StampOf(object); !table.LacksLog(object) {
		s.logged = s.stored
	}
	if !table.HasGaps(object) {
		s.whole = s.logged
	}
	return s
}

func (s *stamps) add(t stamps) {
	*s = stamps{max(s.stored, t.stored), max(s.logged, t.logged), max(s.whole, t.whole)}
}

// cover reports whether an attempt needs no other stamp.
func (s stamps) cover(u unstamped) bool {
	if u.Stamp != 0 && !u.NeedsLog {
		return u.swap <= s.stored
	}
	return u.swap <= s.logged
}

// unstamped is an attempt that has landed. It counts its wait at each tick, so that a pause of this process is not held against it.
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
	if forNow := a.Result.Outcome == commit.NotWritten || a.Result.Outcome == commit.Backlogged; forNow && a.InLane {
		a.Result.Outcome = commit.Unknown // A replay would know nothing of the reason.
	}
	landed := a.Result.Outcome == commit.Landed || a.Result.Outcome == commit.Duplicate
	refusedInLane := a.InLane && a.Result.Outcome != commit.Unknown && a.Result.Outcome != commit.Forgotten
	maintenance := kind == table.Checkpoint || kind == table.Expire && !a.Change.IsPurge() || kind == table.EraseTable
	streamOver := a.Result.Outcome == commit.Superseded && kind == table.Append
	nameTaken := a.Result.Outcome == commit.NameReused || streamOver // It tells of another write, which must not be forgotten then.
	switch anchor := min(cmp.Or(a.Result.Anchor, e.swap), e.swap); {
	case !refusedInLane && !landed && !nameTaken, maintenance && landed:
		m.emit(a)
	case anchor <= e.confirmed.logged:
		m.release(unstamped{Attempt: a, swap: anchor})
	default:
		m.holdBack(a, anchor)
	}
}

// release answers an attempt that has its stamp.
func (m *Machine) release(u unstamped) {
	if u.Stamp == 0 && u.swap > m.evidence.confirmed.whole {
		u.GapWait = max(stampWait-u.waited, shortStampWait)
	}
	if len(u.Rows) > 0 && u.concluded != 0 {
		m.stages.Add(stage.Stamp, m.now.Monotonic-u.concluded, 1)
	}
	m.emit(u.Attempt)
}

func (m *Machine) stampOnly(a *Attempt) {
	e := &m.evidence
	has := e.confirmed.stored
	if a.NeedsLog {
		a.Stamp, has = e.confirmed.stored, e.confirmed.logged
	}
	if e.swap, a.Result.Outcome = max(e.swap, a.Stamp), commit.Landed; a.Stamp <= has {
		m.emit(a)
	} else {
		m.holdBack(a, e.swap)
	}
}

// holdBack has an attempt wait for the stamp of a swap.
func (m *Machine) holdBack(a *Attempt, swap int64) {
	e := &m.evidence
	// The attempt's epoch was open when it landed, and only the open ones are searched for stamps.
	// But a checkpoint's is still to come, and a pack of that epoch would make a sound catalog look old.
	epoch := m.epoch
	if a.Change.Kind != table.Checkpoint {
		epoch = max(epoch, a.Epoch)
	}
	e.raiseStamp(epoch, swap)
	if a.Caller != (unawaited{}) && swap > e.hurried {
		e.asked = e.hurried // An unhurried request will not do for it.
	}
	at, _ := slices.BinarySearchFunc(e.waiting, swap+1, func(u unstamped, after int64) int { return cmp.Compare(u.swap, after) })
	e.waiting = slices.Insert(e.waiting, at, unstamped{Attempt: a, swap: swap})
}

// askForStamp makes one request for all the attempts that have landed in a step.
func (m *Machine) askForStamp() {
	e := &m.evidence
	if n := len(e.waiting); n > 0 && e.waiting[n-1].swap > e.asked && !e.durable.cover(e.waiting[n-1]) {
		m.uploadNothing(m.noQuorum() != nil)
	}
}

func (m *Machine) uploadNothing(here bool) {
	e := &m.evidence
	e.asked, e.uploads = e.waiting[len(e.waiting)-1].swap, e.uploads+1
	m.lastID++
	// Only at a high load is the version log so large that its copies cost more than they gain.
	awaited := slices.ContainsFunc(e.waiting, func(u unstamped) bool { return u.isAwaited() })
	hurry := !m.uploads.IsSplit() || m.lanes.opening != nil || awaited
	if hurry {
		e.hurried = e.asked
	}
	m.stepUploads(upload.Submit{ID: m.lastID, Rows: []byte{}, Here: here, Unhurried: !hurry, Awaited: awaited && m.status.View.Format.Allows(upload.FormatAwaited)})
}

// addStamp has a request to an uploader ask for this node's stamp.
func (m *Machine) addStamp(request *upload.Message) {
	if e := &m.evidence; len(request.Rows) > 0 && len(e.waiting) > 0 {
		request.Origin, request.StampEpoch, request.Stamp = uint64(m.status.Self), uint64(e.stamp.Epoch), e.stamp.Revision
		request.History = m.History().Proto()
	}
}

// takeStamp believes only a member. Any other node may have slept through a restore, and count in another catalog's revisions.
func (m *Machine) takeStamp(request *upload.Message) {
	if request.Stamp == 0 || !m.evidence.lineage.Has(table.HistoryFromProto(request.History), request.Stamp) {
		return
	}
	if _, isMember := m.status.View.Find(table.Incarnation(request.Origin)); isMember {
		m.evidence.raiseStamp(table.Epoch(request.StampEpoch), request.Stamp)
	}
}

// onDurable takes an object's stamp. If that has come without its log, the attempts that needed the log are given up.
func (m *Machine) onDurable(object string) {
	e := &m.evidence
	if object == e.lastDurable && !table.LacksLog(object) || table.HistoryOf(object) != m.History() {
		return
	}
	got := stampsOf(object)
	e.lastDurable = object
	if e.durable.add(got); got.logged < got.stored {
		m.giveUp(func(u unstamped) bool { return u.swap <= got.stored && !e.durable.cover(u) })
	}
}

// Doubt makes the outcome of an attempt unknown, for lack of evidence. It keeps the version in which its write has landed.
// That of Superseded is another write's, and a door would take it for this one's.
func (a *Attempt) Doubt() {
	if a.Result.Outcome == commit.Superseded {
		a.Result.Version = 0
	}
	a.Result.Outcome = commit.Unknown
}

// giveUp ends the wait of some attempts.
func (m *Machine) giveUp(which func(unstamped) bool) {
	m.evidence.waiting = slices.DeleteFunc(m.evidence.waiting, func(u unstamped) bool {
		if !which(u) {
			return false
		}
		u.Doubt()
		m.emit(u.Attempt)
		return true
	})
}

// confirmStamps makes one request for all the attempts whose stamps have become durable in a step.
func (m *Machine) confirmStamps() {
	e := &m.evidence
	if e.durable == e.confirming || e.confirms == maxConfirms {
		return
	}
	if e.awaitsConfirmation() || e.confirms == 0 && m.usesLanes() {
		e.confirming, e.confirms = e.durable, e.confirms+1
		m.emit(Confirm{m.History(), e.durable})
	}
}

func (e *evidence) awaitsConfirmation() bool {
	for _, u := range e.waiting {
		if u.swap > e.durable.stored { // as are all that follow
			break
		}
		if e.durable.cover(u) && !e.confirming.cover(u) {
			return true
		}
	}
	return false
}

func (m *Machine) onConfirmed(c Confirmed) {
	if m.evidence.confirms--; !c.Failed && c.history == m.History() {
		m.onEvident(c.stamps)
	}
}

// onEvident acknowledges the attempts that some confirmed stamps cover.
func (m *Machine) onEvident(s stamps) {
	e := &m.evidence
	e.durable.add(s)
	e.confirming.add(s)
	e.confirmed.add(s)
	e.waiting = slices.DeleteFunc(e.waiting, func(u unstamped) bool {
		if !e.confirmed.cover(u) {
			return false
		}
		m.release(u)
		return true
	})
}

// onLineage gives up the attempts whose swaps the catalog may have forgotten. The others need a stamp of its new history.
func (m *Machine) onLineage(next table.Lineage) {
	e, was := &m.evidence, m.History()
	m.giveUp(func(u unstamped) bool { return !next.Has(was, u.swap) })
	if !next.Has(was, max(e.swap, e.stamp.Revision)) {
		e.swap = e.confirmed.stored
		for _, u := range e.waiting {
			e.swap = max(e.swap, u.swap)
		}
		e.stamp.Revision = e.swap
	}
	e.lineage, e.asked, e.hurried, e.durable, e.confirming = next, 0, 0, e.confirmed, e.confirmed
	m.enterHistory()
	m.receiveEarly()
}

// chaseStamps gives up on the attempts that have waited too long. If the others' requests have all failed,
// or were not believed, this node makes the next one itself. Without the store, it can only ask its peers again.
func (m *Machine) chaseStamps() {
	e, storeLost, limit := &m.evidence, m.store.state(m.now.Monotonic) == lost, m.store.stretch(stampWait, m.now.Monotonic)
	if storeLost || m.noQuorum() != nil {
		limit = shortStampWait
	}
	for i := range e.waiting {
		e.waiting[i].waited += min(m.now.Monotonic-e.ticked, longestTick)
	}
	e.ticked = m.now.Monotonic
	m.giveUp(func(u unstamped) bool {
		// No stamp can be confirmed without the catalog, and the node has taken seconds to find that lost.
		hopeless := m.status.NoCatalog && u.Stamp == 0
		return hopeless || u.waited >= limit
	})
	e.confirming = e.confirmed // A confirmation that has failed, or hangs, is asked for again.
	if e.uploads == 0 && slices.ContainsFunc(e.waiting, func(u unstamped) bool { return !e.durable.cover(u) }) {
		m.uploadNothing(!storeLost)
	}
}
