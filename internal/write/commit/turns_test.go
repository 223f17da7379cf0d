package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func (r *rig) holderGone() { r.do(Message{From: 3, Kind: Forward, HolderGone: true}) }

func TestANodeThatIsCutOffNeitherClaimsNorSwaps(t *testing.T) {
	for _, r := range []*rig{newRig(t, Shared), newHolder(t), newRig(t, Classic)} {
		r.do(QuorumChanged{})
		r.holderGone()
		r.forward(r.write(scans, ofPeer))
		r.check(len(r.sent(Claim))+len(take[Swap](r)) == 0, "it does")
	}
}

func TestANodeClaimsOnlyToGetToTheEndOfTheLineAndTwiceAtMost(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = isClaim
	for counter := range uint64(3) {
		r.claimBy(3, 0, 10*counter+1)
		r.holderGone()
		r.holderGone()
		r.check(len(r.sent(Claim)) == []int{2, 2, 0}[counter], fmt.Sprint("wrong claims in round ", counter))
	}
}

func TestATakeoverIsOffIfAnotherNodeWasFirst(t *testing.T) {
	r := newOrigin(t)
	r.holds = is[TrialSwap]
	r.holderGone()
	r.claimBy(1, 0, 2)
	r.wait(time.Second)
	r.check(r.Health().CatalogWait == time.Second, "a hung trial is not reported")
	r.trialDone(false)
	r.check(len(r.sent(Claim)) == 0, "it takes the turn from the new holder")
}

func TestANodeInLineRepeatsItsTrialAndPingsThoseThatItWaitsFor(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = isClaim
	r.holderGone()
	r.check(len(r.Health().Awaited) == 0, "they are pinged at once")
	r.wait(provenFor)
	r.check(len(take[TrialSwap](r)) == 2 && len(r.Health().Awaited) == 2, "it does not")
}

func TestAHolderRenewsItsTicketOnlyIfNoOneWaits(t *testing.T) {
	for _, waits := range []bool{false, true} {
		r := newHolder(t)
		r.holds = isClaim
		r.wait(DefaultTurnLength)
		r.submit(r.write(scans))
		if waits {
			r.claimBy(3, 0, 9)
		}
		r.land()
		r.wait(member.TickInterval)
		r.check(len(r.Health().Watched) > 0 != waits && len(r.sent(Claim)) > 0 != waits, fmt.Sprint("wrong when waits is ", waits))
	}
}

func TestTheLastSwapTravelsWithTheTurnUnlessItIsLarge(t *testing.T) {
	for writes, travels := range map[int]bool{maxMessageWrites: true, maxMessageWrites + 1: false} {
		r, entries := newHolder(t), make([]Entry, writes)
		for i := range entries {
			entries[i] = r.write(scans)
		}
		r.submit(entries...)
		r.claimBy(3, 0, 9)
		r.land()
		ack := r.sent(Ack)[0]
		r.check(ack.Swap != nil == travels, "it has no bound, or never travels")
		if travels {
			next := newHolder(t)
			next.serial = r.serial
			ack.From = 3
			next.do(ack)
			next.submit(next.write(scans))
			next.check(len(take[Load](next)) == 0, "the next holder loads the table again")
		}
	}
}

func TestASwapIsNotRepeatedInAViewThatHasMoved(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans))
	r.do(Swapped{Swap: flying(r.Machine), Refusal: table.ViewMoved, Head: r.catalog})
	r.check(len(take[Swap](r)) == 1, "it can only be refused again")
}

func TestAClassicTurnIsForOneSwapAndItsAnswerSparesTheTrial(t *testing.T) {
	r := newRig(t, Classic)
	r.submit(r.write(scans))
	r.submit(r.write(scans))
	r.clock += provenFor
	first, second := r.land(), r.land()
	r.check(first.Ticket != second.Ticket && len(take[TrialSwap](r)) == 1, "it is not so")
}

func TestAClassicTurnIsNotKeptForWhatCannotBeSwapped(t *testing.T) {
	r := newRig(t, Classic)
	r.holds = is[LoadNames]
	r.store(scans, archivedRoot(1))
	r.submit(r.write(scans))
	r.check(r.Turn(0).Held.IsZero(), "all tables wait for one table's names")
	r.holds = is[Load]
	r.submit(r.write(2 * scans))
	r.do(QuorumChanged{})
	r.wait(member.TickInterval)
	r.check(r.Turn(0).Held.IsZero(), "all wait for a node that is cut off")
}

func TestAClassicWriteThatWaitsLongGoesToTheNodesAhead(t *testing.T) {
	r := newRig(t, Classic)
	r.holds = isClaim
	r.submit(r.write(scans))
	r.wait(4 * time.Second)
	r.check(len(r.sent(Forward)) == 2, "it waits for the whole line")
	r.check(slices.IsSorted(r.ByRank()), "a classic claim has changed the order of uploaders")
}

func TestOnlyTheSuccessorRelievesAnUnfitHolderAndAtOnce(t *testing.T) {
	for g, relieves := range []bool{true, false} {
		r := newRig(t, Shared)
		r.claimBy(3, table.Group(g), 1)
		r.do(FitnessChanged{Unfit: []table.Incarnation{3}})
		r.check(len(r.sent(Claim)) > 0 == relieves, fmt.Sprint("wrong for group ", g))
	}
}

func TestAnUnfitHolderDoesNotKeepOriginsFromTakingTheTurn(t *testing.T) {
	r := newHolder(t)
	r.do(FitnessChanged{Unfit: []table.Incarnation{2}})
	e := r.write(scans, ofPeer)
	r.forward(e)
	r.forward(e)
	r.check(len(r.sent(Results)) == 0, "it does")
}

func TestOneNodeTakesOneTurnFromAHolderThatRenewsTooMany(t *testing.T) {
	for holder, want := range map[table.Incarnation]int{3: 1, 1: 1, 4: 0} {
		r := newRig(t, Shared)
		if holder == 4 { // Incarnation 3 has no turn, and this node one.
			r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 2, 3, 4}})
			r.holderGone()
		}
		r.log, r.holds = nil, is[TrialSwap]
		for counter := range uint64(2) {
			r.check(len(all[TrialSwap](r.log)) == 0, "it does not wait for a renewal")
			for g := table.Group(1); g < table.DefaultGroups; g++ {
				r.claimBy(holder, g, counter+1)
			}
		}
		if len(take[TrialSwap](r)) > 0 {
			r.trialDone(false)
		}
		r.check(len(r.sent(Claim)) == 2*want, fmt.Sprint("wrong claims against incarnation ", holder))
	}
}

func TestANewHolderAnnouncesABacklogUntilItHasSeenItEnd(t *testing.T) {
	r := newOrigin(t)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}})
	r.holds = func(e Effect) bool { return isClaim(e) || is[Load](e) }
	r.holderGone()
	r.wait(2 * backlogLasts)
	r.check(r.Backlogged(scans) && len(r.sent(Backlog)) > 0, "it is over before the table has been loaded")
	r.do(r.reply(effectOf[Load](t, r.log)))
	r.wait(member.TickInterval)
	r.check(!r.Backlogged(scans), "it never ends")
}

func TestAHolderThatFindsAFullTailRefusesItsWrites(t *testing.T) {
	r := newRig(t, Shared)
	r.MaxTail = TailSize{4, 4}
	r.store(scans, scansRoot, appended(make([]table.Write, 5)...))
	r.submit(r.write(scans))
	r.do(Message{From: 3, Kind: Backlog})
	late := r.write(scans)
	r.submit(late)
	r.check(r.outcome(late) == Backlogged, "the next write waits too")
}

func TestAHolderTakesNoOtherNodesWordForABacklog(t *testing.T) {
	r := newHolder(t)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}})
	r.check(!r.Backlogged(scans), "a late message has it refuse writes")
}

func TestARepeatIsAnsweredWithoutTheTurn(t *testing.T) {
	r := newRig(t, Classic)
	r.holds = isClaim
	repeat, fresh := r.write(scans), r.write(scans)
	r.store(scans, scansRoot, appended(table.Write{Name: repeat.Write.Name}))
	r.submit(repeat, fresh)
	r.check(r.outcome(repeat) == Duplicate && len(take[Swap](r)) == 0, "it waits for the whole line")
}

func TestWritesDoNotStarveARenameInClassicTurns(t *testing.T) {
	r := newRig(t, Classic)
	r.submit(r.write(scans))
	rename := r.write(2*scans, changing(table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: "scans", Name: "other"}}))
	r.submit(rename)
	for range 3 {
		r.submit(r.write(scans))
		r.land()
	}
	r.check(r.outcome(rename) == Landed, "they do")
}

func TestAClassicNodeDoesNotClaimForAParkedWriteAndRefusesItEarly(t *testing.T) {
	r := newRig(t, Classic)
	e := r.write(scans, atRow(20))
	r.submit(e)
	r.check(r.Turn(0).Held.IsZero(), "it keeps the turn")
	r.holds = isClaim
	r.wait(blockedDeadline)
	r.check(r.outcome(e) != 0, "it waits as long as for a peer")
}

func TestATrialThatFailsIsSentAgain(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = is[TrialSwap]
	r.submit(r.write(scans))
	r.trialDone(true)
	r.wait(member.TickInterval)
	r.check(len(take[TrialSwap](r)) == 2 && len(r.sent(Claim)) == 0, "a node whose swaps hang gets the turn")
}

func TestANodeThatIsNoLongerLastDropsWhatItWasSent(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans))
	r.forward(r.write(scans, ofPeer))
	r.claimBy(3, 0, 9)
	r.land()
	r.check(r.groups[0].turns.Claims() == 0 && len(all[Swap](r.log)) == 0, "it takes the turn back for writes that have gone to the new holder")
}

func TestASuccessorLoadsTablesDuringItsTrial(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = is[TrialSwap]
	r.forward(r.write(scans, ofPeer))
	r.check(len(take[Load](r)) == 1 && len(r.sent(Claim)) == 0, "the load should go before the claim")
}

func TestAParkedWriteIsJudgedAgainAsSoonAsItsTableIsLoaded(t *testing.T) {
	r := newRig(t, Classic)
	r.submit(r.write(scans, atRow(20)))
	r.wait(member.TickInterval)
	r.store(scans, scansRoot, appended(table.Write{Name: table.StreamName("s", table.PlaceOf(0, 0)), Rows: 20}))
	r.catalog.Sequence++
	r.groups[0].copies.doubt()
	r.groups[0].copies.want(r.groups[0].copies.get(scans))
	r.groups[0].copies.sendLoad(false)
	r.do(r.reply(r.groups[0].effects[len(r.groups[0].effects)-1]))
	r.check(len(all[Swap](r.log)) == 1, "it waits for the next tick, although its predecessor has landed through another node")
}

func TestALateTrialIsSentAgain(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = is[TrialSwap]
	r.submit(r.write(scans))
	r.wait(resendAfter)
	r.check(len(take[TrialSwap](r)) == 2, "one lost request keeps the node looking hung until it times out")
	r.trialDone(false)
	r.trialDone(true)
	r.wait(resendAfter)
	r.check(len(r.sent(Claim)) > 0, "the first answer does not count")
}

func TestASuccessorHasABusyTablesNamesBeforeTheHolderDies(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, archivedRoot(1), appended())
	r.claimBy(3, scans.Group(table.DefaultGroups), 1)
	for range 2 {
		r.wait(member.TickInterval)
		r.submit(r.write(scans))
	}
	r.check(len(take[LoadNames](r)) == 1, "it has not loaded the names")

	r.log = nil
	r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 2}})
	r.check(len(take[LoadNames](r)) == 0, "it loads the names again")
	r.check(len(r.land().Versions[0].Record.Writes) == 2, "its first swap lacks a write")
}

func TestOnlyTheSuccessorLoadsAheadAndOnceInATick(t *testing.T) {
	for unfit, want := range map[table.Incarnation]int{1: 1, 2: 0} {
		r := newRig(t, Shared)
		r.claimBy(3, scans.Group(table.DefaultGroups), 1)
		r.do(FitnessChanged{Unfit: []table.Incarnation{unfit}})
		r.wait(member.TickInterval)
		for _, e := range r.writes(5) {
			r.submit(e)
		}
		if got := len(take[Load](r)); got != want {
			t.Errorf("with %d unfit it sent %d loads, want %d", unfit, got, want)
		}
	}
}

func TestALostTrialIsSentAgainWhileSwapsAreAnswered(t *testing.T) {
	r := newHolder(t)
	r.holds = is[TrialSwap]
	r.submit(r.write(scans))
	r.wait(2 * member.TickInterval)
	r.check(len(take[TrialSwap](r)) == 1, "a late swap starts no trial")
	r.holds = is[Answer]
	for range resendAfter / member.TickInterval {
		r.land()
		r.submit(r.write(scans))
		r.wait(member.TickInterval)
	}
	r.check(r.Health().HungFor == 0, "a holder whose swaps are all answered reports that they hang")
}

func TestAnAnswerToAnEarlierTrialShowsNothingAboutALaterSwap(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = is[TrialSwap]
	r.submit(r.write(scans))
	r.wait(resendAfter)
	copies := take[TrialSwap](r)
	r.do(r.reply(copies[0]))
	r.submit(r.write(scans))
	r.wait(2 * member.TickInterval)
	r.do(r.reply(copies[1]))
	r.wait(time.Second)
	r.check(len(take[Swap](r)) == 1, "a catalog that is slow for all gets the swap twice")
}

func TestALoadWakesOnlyItsOwnTablesParkedWrites(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans, atRow(100)))
	r.submit(r.write(2 * scans))
	r.land()
	r.holds = is[Load]
	r.submit(r.write(3 * scans))
	load := effectOf[Load](t, r.log[len(r.log)-1:])
	r.submit(r.write(2 * scans)) // With its swap in flight, nothing that is woken can be parked again unseen.
	r.check(len(r.groups[0].queue.tables[scans].parked) == 1, "it is not parked")
	r.do(r.reply(load))
	r.check(len(r.groups[0].queue.tables[scans].parked) == 1, "each load of any table has all parked writes judged again")
}
