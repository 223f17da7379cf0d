package tail

import (
	"cmp"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/table"
)

// landingBytes is about what a window spends on a record, besides its bytes.
const landingBytes = 104

// Window keeps some recent swaps, and finds a table's records in them. It may lack any swap. The zero value is empty, and has no bound.
type Window struct {
	// MaxBytes, unless it is 0, bounds it. The group that takes the most loses its oldest swaps first.
	MaxBytes int

	groups  [table.MaxGroups][]*Swap // in order
	bytes   [table.MaxGroups]int
	byTable map[table.ID][]entry // in order
}

type entry struct {
	*Landing
	in      *Swap
	version uint64 // the landing's, which a search then needs no cache miss for
}

func weightOf(s *Swap) int { return cap(s.List) + s.beside + (1+len(s.Landings))*landingBytes }

// above returns the place of a group's first swap above a sequence number.
func (w *Window) above(g table.Group, sequence uint64) int {
	return sort.Search(len(w.groups[g]), func(i int) bool { return w.groups[g][i].Sequence > sequence })
}

func entriesAbove(entries []entry, version uint64) int {
	if n := len(entries); n == 0 || entries[n-1].version <= version {
		return n
	}
	return sort.Search(len(entries), func(i int) bool { return entries[i].version > version })
}

// Add keeps a swap, unless it has that already.
func (w *Window) Add(s *Swap) {
	at := w.above(s.Group, s.Sequence)
	if at > 0 && w.groups[s.Group][at-1].Sequence == s.Sequence {
		return
	}
	if w.byTable == nil {
		w.byTable = map[table.ID][]entry{}
	}
	w.groups[s.Group] = slices.Insert(w.groups[s.Group], at, s)
	for i := range s.Landings {
		l := &s.Landings[i]
		entries := w.byTable[l.Table]
		w.byTable[l.Table] = slices.Insert(entries, entriesAbove(entries, l.Version), entry{l, s, l.Version})
	}
	for w.bytes[s.Group] += weightOf(s); w.MaxBytes > 0 && w.Bytes() > w.MaxBytes; {
		largest := table.Group(slices.Index(w.bytes[:], slices.Max(w.bytes[:])))
		w.Drop(largest, w.groups[largest][0].Sequence)
	}
}

// Bytes returns about how much memory it takes.
func (w *Window) Bytes() (n int) {
	for _, bytes := range w.bytes {
		n += bytes
	}
	return n
}

// Drop forgets a group's swaps up to one.
func (w *Window) Drop(g table.Group, through uint64) {
	dropped := w.groups[g][:w.above(g, through)]
	for _, s := range dropped {
		w.bytes[g] -= weightOf(s)
		for i := range s.Landings {
			w.dropEntry(&s.Landings[i])
		}
	}
	clear(dropped)
	w.groups[g] = w.groups[g][len(dropped):]
}

func (w *Window) dropEntry(l *Landing) {
	entries := w.byTable[l.Table]
	at := slices.IndexFunc(entries, func(e entry) bool { return e.Landing == l }) // It is first, unless the table has changed groups.
	copy(entries[1:], entries[:at])
	entries[0] = entry{}
	if w.byTable[l.Table] = entries[1:]; len(entries) == 1 {
		delete(w.byTable, l.Table)
	}
}

// Newest returns the sequence number of the group's last swap that it has, or 0.
func (w *Window) Newest(g table.Group) uint64 {
	if n := len(w.groups[g]); n > 0 {
		return w.groups[g][n-1].Sequence
	}
	return 0
}

// Next returns the sequence number of the group's first swap that it has above another, or 0.
func (w *Window) Next(g table.Group, after uint64) uint64 {
	if at := w.above(g, after); at < len(w.groups[g]) {
		return w.groups[g][at].Sequence
	}
	return 0
}

// Run returns the swaps that follow one, up to another or to the first that it lacks. The list is good until the window changes.
func (w *Window) Run(g table.Group, after, through uint64) []*Swap {
	swaps := w.groups[g][w.above(g, after):]
	return swaps[:sort.Search(len(swaps), func(i int) bool {
		return swaps[i].Sequence > through || swaps[i].Sequence != after+1+uint64(i)
	})]
}

// Pick appends the wanted records in one of its runs, which must not be empty.
func (w *Window) Pick(picked []Landing, run []*Swap, wants []Want) []Landing {
	first, last := run[0], run[len(run)-1]
	for _, want := range wants {
		left := cmp.Or(want.Limit, -1)
		for _, e := range slices.Backward(w.byTable[want.Table]) {
			if e.Version <= want.After || left == 0 {
				break
			}
			if e.in.Group == first.Group && first.Sequence <= e.in.Sequence && e.in.Sequence <= last.Sequence {
				picked, left = append(picked, *e.Landing), left-1
			}
		}
	}
	return picked
}

// Pick is Window.Pick for some of a group's swaps, in order, that are in no window.
func Pick(picked []Landing, run []*Swap, wants []Want) []Landing {
	var w Window
	for _, s := range run {
		w.Add(s)
	}
	return w.Pick(picked, run, wants)
}

// After returns up to limit records of a table from the one after a version on, in order, up to the first that it lacks.
// more says that it has later ones too.
func (w *Window) After(id table.ID, version uint64, limit int) (landings []Landing, more bool) {
	entries := w.byTable[id]
	for _, e := range entries[entriesAbove(entries, version):] {
		if version++; e.Version != version || len(landings) == limit {
			return landings, true
		}
		landings = append(landings, *e.Landing)
	}
	return landings, false
}
