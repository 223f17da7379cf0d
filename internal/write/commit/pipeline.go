package commit

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// With one swap at a time, a busy group's writes wait for the swap before their own, and a slow catalog or a slow holder makes swaps
// ever larger. So its holder sends a swap behind those in flight. The catalog takes that only right after the one before it (table.Swap.Behind).
//
// Copies still have only what has landed, so a refusal has nothing to undo. Instead, such a draft goes on where those in flight have
// stopped: it judges a table's entries just as it would behind the same versions in one larger swap. That is simple only if those are
// appends. A table that has anything else in flight, or a removal waiting, stays out until its versions have landed. spec/pipeline.pml is the model.

const (
	// A group has up to usualFlights swaps in flight, or MaxFlights while so many writes wait that the next will be about full.
	usualFlights, MaxFlights, fullSwapWrites = 3, 6, 4096
	// DefaultPipelineFrom is how many waiting writes are worth a swap of their own.
	DefaultPipelineFrom = 64
	// A group counts as busy for busyGroupFor after a draft with so many.
	busyGroupFor = time.Second
)

type pipeline struct {
	// unjudged is about how many entries wait that no draft has turned down.
	unjudged int
	// next is the earliest for a swap behind the last one, which spreads them out.
	next time.Duration
	// Until busyUntil, swaps have a serial number. It costs the catalog a key.
	busyUntil time.Duration
}

// mayPipeline reports whether a swap is to be sent behind those in flight, now or at pipeline.next.
func (g *group) mayPipeline() bool {
	most := usualFlights
	if g.pipeline.unjudged >= fullSwapWrites {
		most = MaxFlights
	}
	if !g.inFlight() || len(g.flights) >= most || g.pipeline.unjudged < g.PipelineFrom {
		return false
	}
	// Claims are served, and a new ticket is taken up, only once nothing is in flight. So are names changed, and holds kept.
	renewed := g.turns.Claims() > 1 && len(g.turns.Missing()) == 0
	if !g.keepsSharedTurn() || renewed || g.turns.Held().Less(g.copies.highest) || g.namingDue || len(g.holds) > 0 {
		return false
	}
	return g.membership == active && g.flights[0].Parent == g.copies.head && !slices.ContainsFunc(g.flights, func(f *flight) bool {
		doomed := f.outlived || f.View != g.view.ID || f.Lane != g.copies.opened
		return f.Serial == 0 || f.course == followsEarly || f.course == setBack || doomed
	})
}

func (g *group) noteDraft(d *draft) {
	p := &g.pipeline
	if d.entries >= g.PipelineFrom {
		p.busyUntil = g.now + busyGroupFor
	}
	if p.unjudged -= d.entries; !d.full() {
		p.unjudged = 0
	}
}

// joinPipeline takes a swap that is about to be sent.
func (g *group) joinPipeline(f *flight) {
	if g.inFlight() {
		last := g.flights[len(g.flights)-1]
		f.Parent, f.Behind = last.Head(), last.Serial
	}
	busy := g.now < g.pipeline.busyUntil && g.Mode == Shared && g.view.Format.Allows(table.FormatPipelines)
	if busy && !f.hasRemoval() && !f.versions[0].entries[0].namesTable() {
		f.Serial = f.stamp
	}
	g.pipeline.next = g.now + g.swapTime/MaxFlights
}

func (g *group) entriesInFlight() (n int) {
	for _, f := range g.flights {
		n += f.entries()
	}
	return n
}

// ahead is a table's versions in flight.
type ahead struct {
	versions []*version
	last     *table.Record
	// changing says that one is no append.
	changing bool
}

func (g *group) versionsInFlight() map[table.ID]ahead {
	if !g.inFlight() {
		return nil
	}
	all := make(map[table.ID]ahead, len(g.flights[0].versions))
	for _, f := range g.flights {
		for i, v := range f.Versions {
			a := all[v.Table]
			all[v.Table] = ahead{append(a.versions, &f.versions[i]), v.Record, a.changing || v.Record.Kind != table.Append}
		}
	}
	return all
}

// resume has a judge take the table's versions in flight for the first of this swap. It reports whether the table can go into it.
func (d *draft) resume(q *tableQueue, j *judge) bool {
	a := d.ahead[q.id]
	if d.after = a.last; a.last == nil {
		return true
	}
	// A removal's version would come before the convoys', and a placeholder's is a removal's.
	removing := slices.ContainsFunc(q.ready, func(w *waiting) bool { return w.state == ready && w.Change.Removal != nil }) ||
		slices.ContainsFunc(q.convoys, func(c *convoy) bool { return c.entries[0].isPlaceholder() })
	idle := len(q.ready) == 0 && !slices.ContainsFunc(q.convoys, func(c *convoy) bool { return !c.flying })
	// A version behind an anchor in flight is one too, and that would never end. It is worth it only for a backlog.
	needlessAnchor := a.last.Anchor == 0 && !d.afterFull
	if a.changing || removing || idle || needlessAnchor {
		return false
	}
	assert(a.last.Version == j.head.Version+uint64(len(a.versions)), "a current copy is just before the versions in flight")
	for _, v := range a.versions {
		for _, w := range v.entries {
			d.names.add(w)
			j.note(w)
		}
		j.foreseen += len(v.entries)
	}
	return true
}

// isSettledBy reports whether an answer says for good what has become of a swap. A refusal counts only once those before it are settled.
func (f *flight) isSettledBy(e *Swapped, first bool) bool {
	mayYetLand := e.Refusal == table.TooEarly && e.Lane <= f.Lane
	return e.Refusal == table.NotRefused || first && !mayYetLand
}

// doomedBy returns how many flights end with the refusal of the first. If an earlier copy of that may have landed, those behind it may too.
func (g *group) doomedBy(e *Swapped) int {
	if e.Head.Sequence > e.Swap.Parent.Sequence {
		return 1
	}
	return len(g.flights)
}

// course is how a flight has fared. It is 0 while all is well, and only rises.
type course uint8

const (
	_ course = iota
	// followsEarly: one before it came too early, so it has probably been refused too. A swap behind it would be as well.
	followsEarly
	// resent: it came too early, and has been sent again.
	resent
	// setBack: a copy has failed otherwise, or again. It is sent again only as the first, and none is sent behind it.
	setBack
)

// onSetback takes an answer that settles nothing. A swap that has overtaken the one before it has nearly always done so by a hair, so it goes again at once.
func (g *group) onSetback(at int, e *Swapped) {
	f := g.flights[at]
	switch f.copies--; {
	case e.Refusal != table.TooEarly:
		f.course = setBack
	case f.course >= resent || f.copies > 0:
		f.course = setBack
		g.resendFirst()
	default:
		f.course = resent
		g.sendSwap(f)
		for _, behind := range g.flights[at+1:] {
			behind.course = max(behind.course, followsEarly)
		}
	}
}

// resendFirst is for a swap that was sent behind another, and has failed while that was in flight.
func (g *group) resendFirst() {
	if g.inFlight() && g.flights[0].copies == 0 {
		g.sendSwap(g.flights[0])
	}
}
