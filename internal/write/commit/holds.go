package commit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A delete by conditions must remove every matching row of the versions before its own, and only its
// origin has the conditions. So it lands only if its origin has searched all the table's rows, and is
// otherwise sent back to search the rest. On a busy table there would be new rows every time. So before
// the holder sends a removal back, it puts a hold on the table: it lands no new row there until the
// removal has returned, or the time that it asked for is up. In a classic line it also keeps its turn.
//
// Removals and writes take turns. A hold is for the removals that were waiting when it began, and no later one
// joins it. The next begins only with the swap that takes the writes which this one has kept back.
//
// Holds are only for progress. One that ends early, or is lost with the turn, costs its removals another try.

// MaxHold is the longest that a hold lasts. What waits for it outlasts that.
const MaxHold = reservation

// OnlyHolds is the SearchedBelow of a removal that never lands. Its origin wants the hold for an outside engine, which alone has
// its statement's conditions. The engine comes back with a new request, so inquiries about that name do not end the hold.
const OnlyHolds table.RowID = -1

// hold keeps new rows out of one table.
type hold struct {
	names []table.Name // of the removals that have yet to return
	// forEngines has those of the names that came with OnlyHolds.
	forEngines []table.Name
	// Its length counts from the draft after the one that began it, since none is sent back sooner. Till then, until is 0.
	length, until time.Duration
}

// holds has those of a group's tables. Each is in force as of the last call of advance.
type holds map[table.ID]*hold

// advance comes before each draft.
func (h holds) advance(now time.Duration) {
	maps.DeleteFunc(h, func(_ table.ID, one *hold) bool {
		one.until = cmp.Or(one.until, now+one.length)
		return now >= one.until
	})
}

// begin puts a hold on the table of some removals, which must have none.
func (h holds) begin(removals []*waiting) {
	one := new(hold)
	for _, w := range removals {
		one.names, one.length = append(one.names, w.Write.Name), max(one.length, min(w.Hold, MaxHold))
		if w.SearchedBelow == OnlyHolds {
			one.forEngines = append(one.forEngines, w.Write.Name)
		}
	}
	h[removals[0].Table] = one
}

// isFor reports whether there is a hold that waits for the entry.
func (h holds) isFor(w *waiting) bool {
	return h[w.Table] != nil && slices.Contains(h[w.Table].names, w.Write.Name)
}

// keepsBack reports whether the entry has to wait for a hold.
func (h holds) keepsBack(w *waiting) bool {
	return h[w.Table] != nil && (w.Change.Kind == table.Append && !w.Inquiry || w.Change.Kind == table.Update) && !h.isFor(w)
}

// release notes that an entry has landed, or never will.
func (h holds) release(w *waiting) {
	if one := h[w.Table]; one != nil {
		if w.Inquiry && slices.Contains(one.forEngines, w.Write.Name) {
			return
		}
		one.names = slices.DeleteFunc(one.names, func(name table.Name) bool { return name == w.Write.Name })
		if len(one.names) == 0 {
			delete(h, w.Table)
		}
	}
}
