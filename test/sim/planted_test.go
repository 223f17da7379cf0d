//go:build !race

package sim

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
)

// plant is a bug, with the scripts that must find it and the rule under which they must.
type plant struct {
	bug  Bug
	rule Rule
	draw func(seed uint64) string
}

// plants has at least one bug for each rule that a promise rests on.
var plants = []plant{
	// No swap is made outside a turn, and no ticket is used twice.
	{AnyAck, OneHolder, rare("turns classic 1s; nodes 4; load 100; repeat 50% messages; wait 2s")},
	{SilenceIsConsent, AllAcknowledged, Draw},
	{ReusedIncarnation, Fencing, Draw},

	// Rows are durable before their swap.
	{HopefulPut, Readable, Draw},
	{FirstOffset, Readable, Draw},
	{OneCopy, Readable, drawWithPackStores},
	{HastyAbsence, Readable, drawWithPackStores},

	// The catalog refuses a swap from a stale head or a dead node, and the holder's copies are of that head.
	{NoHeadCompare, OneChain, Draw},
	{NoViewCompare, Fencing, Draw},
	{TornLoad, OneChain, Draw},
	{PartialSwap, OneChain, Draw},

	// A swap that is sent behind another lands only on that one.
	{NoSerialCompare, OneChain, drawPipelined},

	// A table has one chain, though it moves to another group.
	{TicketOfNewGroup, OneChain, drawWithMoreGroups},

	// A record is always under its table's keys or a swap's.
	{HastyFold, Readable, Draw},

	// A file is deleted only once it can no longer be committed.
	{NoEpochCompare, Readable, Draw},
	{OriginsEpoch, Readable, Draw},

	// A repeat adds nothing, however late it comes, and ordered writes land in order.
	{NoDuplicates, ExactlyOnce, Draw},
	{BlindFilter, ExactlyOnce, Draw},
	{StampedAtSubmit, ExactlyOnce, drawWithLateRequests},
	{HastyFailure, ExactlyOnce, drawWithProducers},
	{NoFormerTables, ExactlyOnce, drawWithProducers},
	{UnstampedHead, ExactlyOnce, written("25-a-resumed-batch-and-its-repeat-meet-in-a-replay")},
	{Unordered, InOrder, Draw},

	// "Unknown" is a third outcome.
	{HopefulTimeout, ExactlyOnce, Draw},
	{GloomyTimeout, TrueAnswers, Draw},
	{LaggingLoad, TrueAnswers, Draw},

	// A node without its peers refuses writes, the others go on, and no fault needs an operator.
	{NeverIsolated, Refuses, rare("nodes 5; load 20; wait 1s; cut all all; wait 10s")},
	{DeafToClaims, BoundedStall, Draw},
	{NoTakeover, MajorityWrites, DrawLockout},
	{FencedForGood, Recovers, Draw},

	// A write lands in the table that it was meant for, and rows leave only as a user asked.
	{FreeAgain, TrueAnswers, drawAltered},
	{NewestGeneration, AsParsed, drawAltered},
	{AnyColumns, AsParsed, drawAltered},
	{LateSearch, ExactDeletes, drawWithDeletes},
	{LostParts, WholeUpdates, drawWithEdits},

	// Trouble stays where it began, and everything has a bound.
	{OneTableFailsAll, Expected, written("20-unreadable-tables-hold-up-no-other")},
	{EndlessTail, BoundedTail, Draw},
	{BudgetForEach, WithinBudget, Draw},
	{FailuresStayCharged, Admits, Draw},

	// What was acknowledged outlives the catalog.
	{NoWaitForStamp, Stamped, Draw},
	{UnstampedLane, Stamped, Draw},
	{ForgottenAnchor, Stamped, Draw},
	{NoIndex, Outlives, Draw},
	{UnstampedJoin, Outlives, drawWithForgottenChanges},
	{ReorderedConvoy, Outlives, Draw},
	{HoldersTime, Outlives, Draw},
	{GloomyLane, Outlives, Draw},
	{GloomyPut, Outlives, func(uint64) string { return "turns shared 10s; nodes 2; load 20; wait 1s; fail 90% objects; wait 5s" }},
	{AllKept, Outlives, Draw},
	{HastyRefusal, Outlives, drawAltered},
	{HastySkip, Outlives, drawWithRepeats},
	{NoLapse, Outlives, drawWithLapses},
	{FalseVoid, Outlives, drawWithRepeats},
	{UndeclaredVoid, Outlives, drawWithRepeats},
	{LostPlaceholder, Stamped, written("25-appends-wait-for-no-deletes-stamp")},
	{HastyDelete, Stamped, written("25-appends-wait-for-no-deletes-stamp")},
	{NoLaneCompare, Outlives, written("25-a-swap-is-overtaken-by-a-new-lane")},
	{NoReachCompare, Outlives, written("25-a-swap-outlasts-the-reach-of-a-replay")},
}

// rare is for a bug that Draw finds once in a thousand seeds. A short sweep gets a script that is aimed at it.
func rare(aimed string) func(uint64) string {
	return func(seed uint64) string {
		if *seeds < 2000 {
			return aimed
		}
		return Draw(seed)
	}
}

// written gives every seed the same script from testdata.
func written(name string) func(uint64) string {
	script, err := os.ReadFile("testdata/" + name + ".script")
	if err != nil {
		panic(err)
	}
	return func(uint64) string { return string(script) }
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, p := range plants {
		t.Run(string(p.bug), func(t *testing.T) {
			t.Parallel()
			var caught atomic.Bool
			play := func(seed uint64) {
				o := options(seed)
				o.Bug = p.bug
				if caught.Load() {
					return
				}
				_, err := Run(p.draw(seed), o)
				if v, ok := errors.AsType[*Violation](err); !ok || v.Rule != p.rule {
					return
				}
				// A run that fails anyway would seem to catch every bug.
				o.Bug = ""
				if _, without := Run(p.draw(seed), o); without == nil && !caught.Swap(true) {
					t.Logf("seed %d: %v", seed, err)
				}
			}
			// The rounds double, so that a bug which the first seed finds does not take a run on every core.
			for first := uint64(0); first < 20000 && !caught.Load(); first += first + 1 {
				onEveryCore(first+1, func(n uint64) { play(first + n) })
			}
			if !caught.Load() {
				t.Errorf("no seed broke %q", p.rule)
			}
		})
	}
}

func TestEachRuleHasAPlantedBug(t *testing.T) {
	paths, _ := filepath.Glob("*.go")
	declared, rules := regexp.MustCompile(`(?m) Rule += "(.+)"$`), 0
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range declared.FindAllSubmatch(source, -1) {
			rule := Rule(match[1])
			aboutTheSimulator := rule == Protocol || rule == Enough
			if rules++; !aboutTheSimulator && !slices.ContainsFunc(plants, func(p plant) bool { return p.rule == rule }) {
				t.Errorf("no planted bug breaks %q", rule)
			}
		}
	}
	if rules == 0 {
		t.Error("found no rules")
	}
}
