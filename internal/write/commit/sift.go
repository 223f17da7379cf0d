package commit

import "github.com/turntable-db/turntable/internal/table"

// maxSiftNames bounds one Sift. A table has one in flight, and the names that come meanwhile make the next.
const maxSiftNames = 1 << 16

type (
	// Sift takes the place of many lookups in archived names whose summaries don't fit into memory.
	Sift struct {
		Group   table.Group
		Table   table.ID
		Names   []table.Name
		In      table.OlderNames
		Through uint64 // the last version that In covers
	}
	// Sifted answers Sift, which it repeats.
	Sifted struct {
		Sift Sift
		// In has, for each name, where to look it up, or nil if it is not archived.
		In []table.OlderNames
	}
)

func (Sift) effect()  {}
func (Sifted) event() {}

func overflows(names table.OlderNames) bool {
	sieve, ok := names.(table.Sieve)
	return ok && sieve.Overflows()
}

// sendSifts must follow the calls of add.
func (l *lookups) sendSifts() {
	for _, id := range l.toSift {
		t := l.tables[id]
		n := min(len(t.unsifted), maxSiftNames)
		t.sifting, t.unsifted = t.unsifted[:n], append([]lookup(nil), t.unsifted[n:]...)
		newest := &t.sifting[n-1]
		sift := Sift{Group: l.group, Table: id, Names: make([]table.Name, n), In: newest.In, Through: newest.Through}
		for i := range t.sifting {
			sift.Names[i] = t.sifting[i].Name
		}
		l.emit(sift)
	}
	l.toSift = l.toSift[:0]
}

func (g *group) onSifted(e Sifted) {
	l, t := &g.lookups, g.lookups.tables[e.Sift.Table]
	assert(len(t.sifting) == len(e.In), "a sift is answered once, and whole")
	for i, asked := range t.sifting {
		switch w := asked.of; {
		case w.state != lookingUp || g.queue.entries.get(asked.Attempt) != w:
		case e.In[i] == nil:
			*w.about(asked.Name) = archived{notUpTo: e.Sift.Through}
			g.queue.restore(w)
		default:
			asked.In, asked.Through = e.In[i], e.Sift.Through
			t.waiting = append(t.waiting, asked)
		}
	}
	if t.sifting = nil; len(t.unsifted) > 0 {
		l.toSift = append(l.toSift, e.Sift.Table)
	}
	l.carryOn(e.Sift.Table)
	g.advance()
}
