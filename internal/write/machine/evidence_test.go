package machine

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// forwarded is incarnation 1, which has forwarded a change to its peer, the holder.
func forwarded(kind table.Kind) *lone {
	l := newLone()
	l.step(statusOf(1, 1, 2))
	l.step(claim(2, 1))
	a := change()
	a.Change.Kind = kind
	l.step(a)
	l.log = nil
	return l
}

// hear brings the holder's result, after a swap at revision 50.
func (l *lone) hear(outcome commit.Outcome) {
	result := commit.Result{Attempt: table.Attempt{Origin: 1, Serial: l.current.serial}, Outcome: outcome, Version: 3}
	l.step(commit.Message{From: 2, To: 1, Kind: commit.Results, Results: []commit.Result{result}, LastSwap: 50})
}

// lastRequest returns the last request to the peer for an upload, or nil.
func (l *lone) lastRequest() *upload.Message {
	for _, s := range slices.Backward(logged[upload.Send](l)) {
		if len(s.Message.Rows) > 0 {
			return s.Message
		}
	}
	return nil
}

// storeAll stores the packs that the node has sent since the last call, under the stamps that it gave them.
func (l *lone) storeAll() {
	puts := logged[upload.Put](l)
	l.log = nil
	clear(l.replies)
	for _, p := range puts {
		l.step(upload.Stored{Pack: p.Pack, Object: table.Stamped(table.StampPrefix+table.Position{Epoch: p.Epoch}.String(), p.Stamp)})
	}
}

// useThePeer makes the peer this node's uploader.
func (l *lone) useThePeer() {
	l.stepUploads(upload.MembersChanged{Addresses: []string{"peer", "self"}})
}

func (l *lone) peerStores(request *upload.Message, stamp int64) {
	object := table.Stamped(table.PackPrefixOf(1)+"a", stamp)
	l.step(upload.Received{From: "peer", Message: &upload.Message{Ids: request.Ids, Offsets: []int64{0}, Object: object}})
}

func TestAnAcknowledgmentWaitsForAStampOfItsSwap(t *testing.T) {
	for _, kind := range []table.Kind{table.Append, table.Delete, table.Update, table.AddColumn, table.DropTable} {
		for _, outcome := range []commit.Outcome{commit.Landed, commit.Duplicate} {
			l := forwarded(kind)
			l.useThePeer()
			l.hear(outcome)
			request := l.lastRequest()
			check(t, len(l.answered) == 0 && request != nil && request.Stamp == 50, "it does not ask for one")
			l.peerStores(request, 50)
			check(t, len(l.answered) == 1 && l.answered[0].Result.Outcome == outcome, "it is not acknowledged")

			l.step(&Attempt{Entry: l.answered[0].Entry})
			l.hear(commit.Duplicate)
			check(t, len(l.answered) == 2, "a repeat waits for a stamp that is there already")
		}
	}
}

func TestAnEarlierStampDoesNotCountAndTheNodeThenStoresItsOwn(t *testing.T) {
	l := forwarded(table.Append)
	l.useThePeer()
	l.hear(commit.Landed)
	l.peerStores(l.lastRequest(), 49)
	check(t, len(l.answered) == 0, "it counts")
	l.step(Drain{})
	check(t, !l.Report().Drained, "a drain does not wait")
	l.clock += member.TickInterval
	l.step(upload.Tick{})
	l.storeAll()
	check(t, len(l.answered) == 1 && l.answered[0].Result.Outcome == commit.Landed, "it stores none")
}

func TestOnlyWhatAClientTakesForSavedWaitsForAStamp(t *testing.T) {
	refused, maintenance := forwarded(table.Append), forwarded(table.Checkpoint)
	for l, outcome := range map[*lone]commit.Outcome{refused: commit.Stale, maintenance: commit.Landed} {
		l.hear(outcome)
		check(t, len(l.answered) == 1 && l.lastRequest() == nil && len(logged[upload.Put](l)) == 0, "it waits, or costs a request")
	}
}

func TestANameIsCalledReusedOnlyOnceItsWriteHasAStamp(t *testing.T) {
	l := forwarded(table.Append)
	l.hear(commit.NameReused)
	check(t, len(l.answered) == 0, "it tells of a write that the catalog may forget")
}

func TestAStreamIsCalledSupersededOnlyOnceItsNextGenerationHasAStamp(t *testing.T) {
	l := forwarded(table.Append)
	l.hear(commit.Superseded)
	check(t, len(l.answered) == 0, "it tells of a version that the catalog may forget")
	l.storeAll()
	check(t, len(l.answered) == 1 && l.answered[0].Result.Outcome == commit.Superseded, "it is not answered")

	l = forwarded(table.Append)
	l.hear(commit.Superseded)
	l.wait(stampWait)
	check(t, l.answered[0].Result.Outcome == commit.Unknown && l.answered[0].Result.Version == 0, "without a stamp, it seems to have landed")
}

func TestWithoutAStampNothingIsAcknowledged(t *testing.T) {
	isolated := statusOf(1, 1, 2)
	isolated.Status.Isolated = true
	for _, c := range []struct {
		kind              table.Kind
		cutOff, storeLost bool
	}{{table.Append, false, false}, {table.Append, true, false}, {table.Append, true, true}, {table.Append, false, true}, {table.DropTable, false, true}} {
		l, wait := forwarded(c.kind), stampWait // Its store gives no pack a stamp.
		if c.storeLost {
			l.writes, wait = failing, shortStampWait
		}
		l.hear(commit.Landed)
		if c.cutOff {
			l.step(isolated)
			wait = shortStampWait
		}
		l.wait(wait - member.TickInterval)
		check(t, len(l.answered) == 0, "it gives up early")
		l.wait(member.TickInterval)
		check(t, len(l.answered) == 1 && l.answered[0].Err == nil && l.answered[0].Result.Outcome == commit.Unknown, "the answer is late, or wrong")
		check(t, l.answered[0].Result.Version == 3, "a drop cannot be announced without its version")
	}
}

func TestAWaitForAStampGoesByTheClockButNotThroughAPause(t *testing.T) {
	isolated := statusOf(1, 1, 2)
	isolated.Status.Isolated = true
	for _, gap := range []time.Duration{shortStampWait / 3, time.Minute} {
		l := forwarded(table.Append)
		l.hear(commit.Landed)
		l.step(isolated)
		for range 3 {
			check(t, len(l.answered) == 0, "it gives up early")
			l.clock += gap
			l.step(upload.Tick{})
		}
		check(t, len(l.answered) == 1 && l.answered[0].Result.Outcome == commit.Unknown, "late ticks put its answer off")
	}
}

func TestANodeWithoutTheStoreAsksAPeerForItsStampAgain(t *testing.T) {
	l := forwarded(table.Append)
	l.writes = failing
	for range 2 {
		l.step(Probed{Probe: Probe{Write: true, Sent: l.Machine.now.Monotonic}, Err: errUnanswered})
	}
	l.useThePeer()
	l.hear(commit.Landed)
	l.peerStores(l.lastRequest(), 49)
	l.wait(member.TickInterval)
	l.peerStores(l.lastRequest(), 50)
	check(t, len(l.answered) == 1 && l.answered[0].Result.Outcome == commit.Landed, "it tries only the store that it has lost")
}

func TestAStampWithoutTheLogServesReadsAndAcknowledgesNoVersion(t *testing.T) {
	l := forwarded(table.Append)
	l.writes = hanging // This test gives the answers.
	store := func(name string) {
		l.wait(member.TickInterval)
		puts := logged[upload.Put](l)
		l.log = nil
		for _, p := range puts {
			l.step(upload.Stored{Pack: p.Pack, Object: table.Stamped(name, p.Stamp)})
		}
	}
	name := table.StampPrefix + table.Position{Epoch: 1}.String()
	read, repeat, later := &Attempt{Stamp: 50}, &Attempt{NeedsLog: true}, &Attempt{NeedsLog: true}
	l.hear(commit.Landed)
	l.step(read)
	store(table.WithoutLog(name))
	check(t, len(l.answered) == 2 && l.answered[0].Result.Outcome == commit.Unknown, "the version is acknowledged, or kept waiting")
	check(t, read.Result.Outcome == commit.Landed, "a read is refused")
	l.step(repeat)
	store(table.WithoutLog(name))
	check(t, len(l.answered) == 3 && repeat.Result.Outcome == commit.Unknown, "its repeat is acknowledged, or kept waiting")
	l.step(later)
	store(name)
	check(t, len(l.answered) == 4 && later.Result.Outcome == commit.Landed, "it is not acknowledged once the store has room")
}

func TestAChangeThatIsNoSwapGetsAStampAndCommitsNothing(t *testing.T) {
	l := forwarded(table.Append)
	l.useThePeer()
	l.step(&Attempt{Stamp: 60})
	request := l.lastRequest()
	check(t, len(l.answered) == 0 && request != nil && request.Stamp == 60 && len(logged[Committing](l)) == 0, "it does not just ask for one")
	l.peerStores(request, 60)
	l.hear(commit.Stale)
	l.step(&Attempt{Stamp: 55})
	check(t, len(l.answered) == 3 && l.answered[0].Result.Outcome == commit.Landed && l.answered[2].Result.Outcome == commit.Landed, "it is not acknowledged")
}

func TestAnUploaderStampsForMembersOnly(t *testing.T) {
	for origin, want := range map[uint64]table.Position{2: {Epoch: 2, Revision: 50}, 7: {Epoch: 1}} {
		l := newPair()
		l.step(upload.Received{From: "peer", Message: &upload.Message{Ids: []uint64{1}, Rows: [][]byte{{}}, Origin: origin, Stamp: 50, StampEpoch: 2}})
		put := logged[upload.Put](l)[0]
		check(t, table.Position{Epoch: put.Epoch, Revision: put.Stamp} == want, "the stamp is wrong")
	}
}

func TestMessagesTellOfTheLastSwapThatTheCatalogHasShown(t *testing.T) {
	for _, answer := range []commit.Event{commit.Swapped{Swap: &table.Swap{}, LastSwap: 50}, commit.Loaded{Failed: true, LastSwap: 50}} {
		l := newPair()
		l.step(statusOf(1, 1, 2))
		l.step(Returned{Event: answer})
		l.step(claim(2, 1))
		check(t, logged[Send](l)[0].LastSwap == 50, "they do not")
	}
}

func TestAStampWithGapsLeavesTheAnswerToWaitForItsTablesLog(t *testing.T) {
	for _, gaps := range []bool{false, true} {
		l := forwarded(table.AddColumn)
		l.hear(commit.Landed)
		put, key := logged[upload.Put](l)[0], table.StampPrefix+table.Position{}.String()
		if gaps {
			key = table.WithGaps(key)
		}
		l.step(upload.Stored{Pack: put.Pack, Object: table.Stamped(key, put.Stamp)})
		if answers := logged[*Attempt](l); len(answers) != 1 || (answers[0].GapWait != 0) != gaps {
			t.Errorf("with gaps %t, the answers are %+v", gaps, answers)
		}
	}
}

func TestACheckpointThatIsRefusedInALaneWaitsForAStampOfThePresentEpoch(t *testing.T) {
	l := newLone()
	l.step(statusOf(1, 1, 2))
	l.step(claim(2, 1))
	a := change()
	a.InLane, a.Epoch = true, l.epoch+5
	l.step(a)
	l.useThePeer()
	l.hear(commit.Superseded)
	request := l.lastRequest()
	check(t, len(l.answered) == 0 && request != nil, "it does not wait")
	check(t, table.Epoch(request.StampEpoch) == l.epoch, "its stamp is of an epoch that is still to come")
}

func TestACheckpointOfUnstampedVersionsStaysOutOfTheLanes(t *testing.T) {
	for _, unstamped := range []bool{false, true} {
		l, status := newLone(), statusOf(1, 1, 2)
		status.Status.View.Format = table.FormatLanes
		l.step(status)
		l.refusal, l.lanes.busyUntil = nil, l.now.Monotonic+time.Hour
		a := change()
		a.OfUnstamped = unstamped
		l.step(a)
		if described := len(logged[Described](l)) > 0; described == unstamped {
			t.Errorf("with OfUnstamped %v, it is described: %v", unstamped, described)
		}
	}
}
