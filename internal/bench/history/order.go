package history

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// step is a write or a read of one table: when it could have taken effect, and at which version.
type step struct {
	begin, end time.Duration
	version    uint64
	read       bool
	write      int32 // unless read
	node       int16 // if read
}

// outOfOrder yields each step that contradicts one that had ended before it began, with that one.
//
// This is a check for linearizability. It needs no search, because the history names the
// order: once version V was acknowledged or read, a new read must see V or later, and a new
// write must land above V. A test holds it against Porcupine, which does search.
func outOfOrder(steps []step) iter.Seq2[step, step] {
	byBegin, byEnd := slices.Clone(steps), slices.Clone(steps)
	slices.SortFunc(byBegin, func(a, b step) int { return cmp.Compare(a.begin, b.begin) })
	slices.SortFunc(byEnd, func(a, b step) int { return cmp.Compare(a.end, b.end) })
	return func(yield func(later, earlier step) bool) {
		var newest *step // among those that have ended
		ended := 0
		for _, s := range byBegin {
			for ; ended < len(byEnd) && byEnd[ended].end < s.begin; ended++ {
				if newest == nil || byEnd[ended].version > newest.version {
					newest = &byEnd[ended]
				}
			}
			if newest == nil || s.version > newest.version || s.read && s.version == newest.version {
				continue
			}
			if !yield(s, *newest) {
				return
			}
		}
	}
}
