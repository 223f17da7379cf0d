package commit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// filters costs what the summaries of an aged table do: a cache miss for each of its runs.
type filters struct{ lines *[1 << 25]uint64 }

func (f filters) MayHold(name table.Name) bool {
	var touched uint64
	for i, at := 0, hashOf(name); i < 8; i, at = i+1, at*2654435761+1 {
		touched |= f.lines[at>>7]
	}
	return touched == 0
}

// BenchmarkBusyHolder times the holder of the peak day's hot group while it is behind. A fifth of its writes are spread over 2,500 tables.
// The hot table has a checkpoint after each 100,000 writes.
//
// Its capacity goes by gap-ns/write, which is from a swap's answer until the next one leaves. Each write also takes loop-ns/write of the machine's goroutine.
func BenchmarkBusyHolder(b *testing.B) {
	const quietTables, hotWrites, quietConvoys, quietWrites, backlog, swapsInTail = 2500, 400, 10, 10, 30_000, 18
	r, random, older := inLane(new(testing.T)), rand.New(rand.NewPCG(1, 2)), filters{new([1 << 25]uint64)}
	for i := range older.lines {
		older.lines[i] = 1
	}
	r.submit(r.writes(quietTables)...)
	g := &r.groups[0]
	for g.inFlight() {
		r.versions()
	}
	archive := func(t *tableCopy) {
		t.root.Through = t.head.Version
		r.do(NamesLoaded{Table: t.id, Root: t.root, Names: &filters{older.lines}})
	}
	for _, t := range g.copies.tables {
		archive(t)
	}
	numbers := map[table.ID]uint64{}
	convoy := func(id table.ID, writes int) table.Convoy {
		entries := make([]Entry, writes)
		for i := range entries {
			entries[i] = r.write(id, ofPeer)
			entries[i].Write.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("%036d", r.serial)}
		}
		numbers[id]++
		c := convoyOf(1<<40, numbers[id], entries...)
		c.Table = id
		return c
	}
	var gap, loop time.Duration
	var landed, anchored int
	var left time.Time
	r.SendSwap = func(table.Incarnation, Swap) { left = time.Now() }
	for swaps := 0; b.Loop(); swaps++ {
		if r.log, r.MaxTail.Writes = nil, 1<<20; swaps%swapsInTail == 0 {
			began := time.Now()
			archive(g.copies.tables[scans])
			loop += time.Since(began)
		}
		for g.queue.entries.len() < backlog {
			msg := Message{From: 1, Kind: Convoys, Relay: Relay{Convoys: []table.Convoy{convoy(scans, hotWrites)}}}
			for range quietConvoys {
				msg.Relay.Convoys = append(msg.Relay.Convoys, convoy(table.ID(2+random.IntN(quietTables))*scans, quietWrites))
			}
			msg.Relay.Prepare(func(id table.ID) table.OlderNames { return map[table.ID]table.OlderNames{scans: r.Archived(scans)}[id] })
			began := time.Now()
			r.do(msg)
			loop += time.Since(began)
		}
		s := g.flights[0].Swap
		for _, v := range s.Versions {
			if landed += len(v.Record.Writes); v.Record.Anchor == 0 {
				anchored += len(v.Record.Writes)
			}
		}
		began := time.Now()
		r.Step(Now{Monotonic: r.clock}, Swapped{Swap: s, LastSwap: 1 << 40})
		loop, gap = loop+time.Since(began), gap+left.Sub(began)
	}
	b.ReportMetric(float64(gap)/float64(landed), "gap-ns/write")
	b.ReportMetric(float64(loop)/float64(landed), "loop-ns/write")
	b.ReportMetric(float64(landed)/float64(b.N), "writes/swap")
	b.ReportMetric(float64(anchored)/float64(landed), "anchored/write")
}

func TestTheNextSwapLeavesBeforeTheLastOnesResultsAreMade(t *testing.T) {
	r := inLane(t)
	first := r.write(scans)
	r.submit(first)
	r.relay(convoyOf(5, 1, r.write(scans, ofPeer)))
	var sent, queued int
	r.SendSwap = func(table.Incarnation, Swap) { sent, queued = sent+1, r.groups[0].queue.entries.len() }
	r.log = nil
	r.expectVersions("1@0 ")
	r.check(sent == 1 && len(take[Swap](r)) == 0, "the next swap is not sent exactly once")
	r.check(queued == 2, "it has waited for the results")
	r.check(r.outcome(first) == Landed, "the results are lost")
	r.expectVersions("1@20 ")
	r.check(r.groups[0].queue.entries.len() == 0, "a write that has landed is still queued")
}

// behind plays 8 s of an origin whose holder answers all relayed writes in order after a delay, but for those of one tick if lost is not 0.
// It returns how many writes were forwarded for being overdue, and how long the first lost one had then waited.
func behind(t *testing.T, delay time.Duration, lost int) (repeated int, waited time.Duration) {
	r := newRig(t, Shared)
	r.claimBy(3, 0, 1)
	late := int(delay / member.TickInterval)
	var sent [][]Result
	for tick := range int(8 * time.Second / member.TickInterval) {
		entries, results := make([]Entry, manyAttempts), make([]Result, manyAttempts)
		for i := range entries {
			entries[i] = r.write(scans, func(e *Entry) { e.InLane, e.Relayed = true, true })
			results[i] = Result{Attempt: entries[i].Write.Attempt, Outcome: Landed, Version: 1}
		}
		r.submit(entries...)
		if sent, r.log = append(sent, results), nil; tick >= late && (lost == 0 || tick-late != lost) {
			r.do(Message{From: 3, Kind: Results, Results: sent[tick-late]})
		} else {
			r.do(Message{From: 3, Kind: Results}) // It is working on them.
		}
		r.wait(member.TickInterval)
		for _, msg := range r.sent(Forward) {
			if tick < late { // Until its first answer, the holder may as well be deaf.
				continue
			}
			if repeated += len(msg.Entries); lost != 0 && waited == 0 {
				r.check(msg.Entries[0].Write.Attempt == sent[lost][0].Attempt, "another write is forwarded than the lost one")
				waited = time.Duration(tick+1-lost) * member.TickInterval
			}
		}
	}
	return repeated, waited
}

func TestAHolderThatIsBehindIsNotSentItsBacklogAgain(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
		if repeated, _ := behind(t, delay, 0); repeated > 0 {
			t.Errorf("%v behind, it is sent %d writes again", delay, repeated)
		}
	}
}

func TestAWriteIsForwardedOnceItsHolderHasPassedItOver(t *testing.T) {
	const delay = time.Second
	if repeated, waited := behind(t, delay, 15); repeated == 0 || waited > delay+resendAfter {
		t.Errorf("%d writes of a lost relay are forwarded, after %v", repeated, waited)
	}
}

func TestAWriteIsForwardedInTheEndThoughItsHolderIsOnlyBehind(t *testing.T) {
	if repeated, _ := behind(t, patience+resendAfter, 0); repeated == 0 {
		t.Error("no write is forwarded")
	}
}

// withBacklog returns a holder that has made crowdedAfter swaps in a row that were full of one table's convoys, and has more to make.
func withBacklog(t *testing.T) *rig {
	r := inLane(t)
	convoys := make([]table.Convoy, 7*(crowdedAfter+3))
	for i := range convoys {
		entries := make([]Entry, 400)
		for j := range entries {
			entries[j] = r.write(scans, ofPeer)
			entries[j].Write.Name = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("%0250d", r.serial)}
		}
		convoys[i] = convoyOf(1<<40, uint64(i+1), entries...)
	}
	r.relay(convoys...)
	for range crowdedAfter {
		r.versions()
	}
	return r
}

func TestAHotTablesBacklogWaitsForNoStamp(t *testing.T) {
	r := withBacklog(t)
	r.check(r.groups[0].full > crowdedAfter, "the swaps are not full")
	for r.groups[0].inFlight() {
		r.check(flying(r.Machine).Foreseen() == len(flying(r.Machine).Versions), "a version is an anchor")
		r.versions()
	}
	r.check(r.groups[0].queue.entries.len() == 0, "the backlog has not drained")
}

func TestAWriteThatIsInNoConvoyGetsItsTurnInABacklog(t *testing.T) {
	r := withBacklog(t)
	alone := r.write(scans)
	r.submit(alone)
	r.clock += relayWait
	r.versions()
	r.versions()
	r.check(r.outcome(alone) == Landed, "it waits for as long as convoys come")
	r.check(r.groups[0].inFlight(), "there was no backlog")
}
