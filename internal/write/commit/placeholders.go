package commit

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// No replay can make a delete again, since its rows are settled only at its swap. But the appends behind it need nothing
// of it except that it takes a version. So on a busy table the holder first sends a placeholder through the lane: a convoy with one
// write that has no rows. The removal lands in its stead, and a replay lands the placeholder, as an empty version.
//
// The removal is an anchor for its own client and for readers, who wait for its stamp. Only the appends behind it do not.
// A placeholder that no removal takes is passed, like any convoy that is disbanded. See journal/r5-placeholders.md.

const (
	// A table is busy for busyFor after a convoy has come. On a quieter one a placeholder would seldom spare a write a wait.
	busyFor = 250 * time.Millisecond
	// A removal waits for its placeholder so many times as long as a convoy does for the one before it.
	// On a store so slow that this would be over mostPlaceWait, it does without.
	placePatience, mostPlaceWait = 3, 1500 * time.Millisecond
)

// Placeholder returns the entry that is to hold the place. Whoever describes it must name and number it.
func (p PlaceWanted) Placeholder() Entry {
	return Entry{Table: p.Table, Generation: p.Generation, Change: table.Change{Kind: table.Append}, Write: table.Write{Digest: digestOf(p.For)}}
}

func digestOf(name table.Name) uint64 { return table.Digest([]byte(name.String())) }

// holdsPlaceFor reports whether a placeholder is the one that a removal has asked for. Any other may have a time from before that removal was sent.
func (c *convoy) holdsPlaceFor(w *waiting) bool {
	return w.mayTakePlace() && c.entries[0].Write.Digest == digestOf(w.Write.Name)
}

// isPlaceholder is for a convoy's entry. Any other append has rows.
func (e *terms) isPlaceholder() bool {
	return e.Change.Kind == table.Append && e.Write.File.Object == ""
}

// mayTakePlace reports whether the entry's version adds no rows, leaves the root alone, and can have the placeholder's time.
// An expiry can't, since some of its rows may have been too young then.
func (e *terms) mayTakePlace() bool { return e.Change.Kind == table.Delete && len(e.Parts) == 0 }

// standIn is a table's last anchor, if that has taken a placeholder's place.
type standIn struct {
	anchor int64
	// before is the anchor that appends needed before it, and still do.
	before int64
}

// forAppends returns the revision whose stamp an append needs, given the one that a reader does.
func (t *tableCopy) forAppends(anchor int64) int64 {
	if anchor == t.standIn.anchor {
		return t.standIn.before
	}
	return anchor
}

// offerPlace takes a placeholder that is its table's next convoy, and reports whether a removal is there for it, or is on its way back.
func (d *draft) offerPlace(q *tableQueue, j *judge, c *convoy, oldest table.Position) bool {
	waits := func(w *waiting) bool { return w.state == ready && c.holdsPlaceFor(w) }
	if d.holds[j.id] == nil && !slices.ContainsFunc(q.ready, waits) || j.rule(c.entries[0]).action != admit {
		return false
	}
	d.place, q.placeDue = version{convoy: c, oldest: oldest}, 0
	if d.holds[j.id] == nil { // Should the removal be refused or parked, the convoys behind must not wait for the next event.
		d.waitUntil(j.now + time.Millisecond)
	}
	return true
}

// awaitsPlace reports whether a removal stays out of this draft for a placeholder's sake, and asks for one if need be.
func (d *draft) awaitsPlace(q *tableQueue, j *judge, w *waiting) bool {
	switch {
	case !w.mayTakePlace() || !d.maySwap || d.holds.isFor(w):
		return false
	case d.place.convoy != nil:
		// Its place is behind this swap's convoys. They bring rows that it has not searched, so its hold may as well begin with them.
		if len(d.foreseen) > 0 && w.ByConditions && w.Hold > 0 {
			d.outdated = append(d.outdated, w)
		}
		return len(d.foreseen) > 0
	case q.placeDue == 0 && j.now < j.busyUntil && placePatience*j.patience <= mostPlaceWait:
		if r := j.rule(w); r.action == admit || r.outcome == Outdated && w.Hold > 0 {
			q.placeDue = j.now + placePatience*j.patience
			j.emit(PlaceWanted{j.id, j.root.Generation, w.Write.Name})
		}
	}
	return d.waitUntil(q.placeDue)
}

// takePlace gives the version of a removal the place that is on offer, if it is the table's first in this swap.
func (d *draft) takePlace(j *judge, v *version) {
	if d.place.convoy != nil && len(d.foreseen)+j.removals == 0 && d.place.convoy.holdsPlaceFor(v.entries[0]) {
		v.convoy, v.oldest, v.before = d.place.convoy, d.place.oldest, j.forAppends(j.anchor)
	}
}
