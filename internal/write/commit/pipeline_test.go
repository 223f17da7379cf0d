package commit

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// piped is a holder of a busy table.
type piped struct {
	*rig
	convoys uint64
}

func newPiped(t *testing.T) *piped {
	r := inLane(t)
	r.do(ViewChanged{ID: 3, Members: []table.Incarnation{1, 2, 3}, Format: table.FormatPipelines})
	r.log = nil
	return &piped{rig: r}
}

// next relays a convoy that has some entries and enough others to be worth a swap, and returns the swaps that follow.
func (p *piped) next(entries ...Entry) []Effect {
	for range DefaultPipelineFrom {
		entries = append(entries, p.write(scans))
	}
	p.convoys, p.clock = p.convoys+1, p.clock+time.Millisecond
	p.relay(convoyOf(5, p.convoys, entries...))
	return take[Swap](p.rig)
}

func (p *piped) swap(entries ...Entry) *table.Swap {
	p.t.Helper()
	return effectOf[Swap](p.t, p.next(entries...)).Swap
}

func (p *piped) answer(s *table.Swap, refusal table.Refusal, head table.GroupHead) []Effect {
	p.catalog = head
	p.do(Swapped{Swap: s, Refusal: refusal, Head: head, LastSwap: 20})
	return take[Swap](p.rig)
}

func TestASwapGoesOnWhereThoseInFlightHaveStopped(t *testing.T) {
	p := newPiped(t)
	original := p.write(scans, ofPeer)
	repeat := p.write(scans, ofPeer, func(e *Entry) { e.Write.Name = original.Write.Name })
	first := p.swap(original, p.write(scans, ofPeer, atRow(0)))
	second := p.swap(repeat, p.write(scans, ofPeer, atRow(20)))
	before, r := first.Versions[0].Record, second.Versions[0].Record
	p.check(second.Parent == first.Head() && second.Behind == first.Serial && first.Serial != 0, "it is not behind the first")
	p.check(r.Version == before.Version+1 && r.FirstRow == before.Head().NextRow && r.Anchor == before.Anchor && r.Anchor != 0, "its version does not follow")
	p.check(len(r.Writes) == DefaultPipelineFrom+1 && r.Writes[0].Name.Kind == table.ByStream, "it has the repeat, or lacks the stream's next write")
}

func TestSwapsInFlightAreBounded(t *testing.T) {
	p := newPiped(t)
	for range usualFlights {
		p.swap()
	}
	p.check(len(p.next()) == 0, "another is sent for a few writes")
	for range 2 * MaxFlights * fullSwapWrites / DefaultPipelineFrom {
		p.next()
	}
	p.check(len(p.groups[0].flights) == MaxFlights, "a backlog gets another number of swaps")
}

func TestASwapThatHasLandedAnswersForThoseBeforeIt(t *testing.T) {
	p := newPiped(t)
	own := p.write(scans, func(e *Entry) { e.InLane, e.Relayed = true, true })
	p.submit(own)
	p.swap(own)
	second := p.swap()
	p.answer(second, table.NotRefused, second.Head())
	p.check(p.outcome(own) == Landed && !p.groups[0].inFlight(), "the first is still awaited")
}

func TestASwapThatCameTooEarlyKeepsTheTurnUntilItIsSettled(t *testing.T) {
	p := newPiped(t)
	first, second, third := p.swap(), p.swap(), p.swap()
	again := p.answer(second, table.TooEarly, first.Parent)
	p.check(len(again) == 1 && again[0] == Swap{second}, "it is not sent again")
	again = p.answer(third, table.TooEarly, first.Parent)
	p.check(len(again) == 1 && again[0] == Swap{third}, "nor is the one behind it")
	p.check(len(p.answer(second, table.TooEarly, first.Parent)) == 0, "it is sent again and again")
	p.claimBy(3, 0, 9)
	again = p.answer(first, table.NotRefused, first.Head())
	p.check(len(again) == 1 && again[0] == Swap{second}, "it is not sent once it is the first")
	p.answer(second, table.NotRefused, second.Head())
	p.check(len(p.sent(Ack)) == 0, "the turn is given up with a swap in flight")
	p.answer(third, table.NotRefused, third.Head())
	p.check(len(p.sent(Ack)) == 1, "the turn is kept")
}

func TestARefusalTakesBackTheSwapsBehindIt(t *testing.T) {
	p := newPiped(t)
	first, second := p.swap(), p.swap()
	anew := effectOf[Swap](t, p.answer(first, table.LaneMoved, first.Parent))
	p.check(anew.Parent == first.Parent && anew.Serial != first.Serial && anew.Foreseen() == 2, "the convoys are not drafted anew")
	p.check(len(p.answer(second, table.HeadMoved, anew.Head())) == 0 && len(p.groups[0].flights) == 1, "a late answer counts")
}

func TestASwapBehindOneThatMayHaveLandedIsSettledByItself(t *testing.T) {
	p := newPiped(t)
	first, second := p.swap(), p.swap()
	p.check(len(p.answer(first, table.HeadMoved, first.Head())) == 0 && len(p.next()) == 0, "another is drafted meanwhile")
	p.check(len(p.groups[0].flights) == 1, "it is given up")
	p.holds = is[Load]
	p.check(len(p.answer(second, table.NotRefused, second.Head())) == 0 && len(take[Load](p.rig)) == 1, "the table is not loaded again")
}

func TestOnlyABacklogIsSentBehindAnAnchor(t *testing.T) {
	p := newPiped(t)
	forward := func(writes int) []Effect {
		entries := make([]Entry, writes)
		for i := range entries {
			entries[i] = p.write(scans, ofPeer)
		}
		p.forward(entries...)
		p.clock += time.Millisecond
		p.do(Wake{})
		return take[Swap](p.rig)
	}
	first := effectOf[Swap](t, forward(DefaultPipelineFrom)).Swap
	p.check(len(p.next()) == 0, "a convoy does not wait until it can be foreseen")
	forward(4 * fullSwapWrites)
	p.answer(first, table.NotRefused, first.Head())
	for range MaxFlights {
		p.clock += time.Second / 100
		p.do(Wake{})
	}
	p.check(len(p.groups[0].flights) > 1, "forwarded writes go one swap at a time")
}

func TestAnEntryWaitsLongerForItsRelayWhileThoseKeepComing(t *testing.T) {
	p := newPiped(t)
	first := p.swap()
	p.answer(first, table.NotRefused, first.Head())
	early := p.write(scans, ofPeer, func(e *Entry) { e.Relayed = true })
	p.forward(early)
	p.clock += 2 * relayWait
	p.do(Wake{})
	p.check(p.swap(early).Foreseen() == 1, "it has gone without its convoy")
}

func TestNoConvoyWaitsForOneWhoseEntriesHaveGoneAhead(t *testing.T) {
	r := inLane(t)
	early := r.write(scans, ofPeer)
	r.forward(early)
	r.relay(convoyOf(5, 1, early))
	r.expectVersions("1@0 ")
	r.relay(convoyOf(5, 2, r.write(scans, ofPeer)))
	r.expectVersions("1@0 ")
	r.relay(convoyOf(5, 3, r.write(scans, ofPeer)))
	r.expectVersions("1@30 ")
}
