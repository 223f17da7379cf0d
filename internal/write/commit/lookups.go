package commit

import (
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// maxLookups bounds a group's lookups in flight on the smallest nodes, since each may take a connection to the store.
// Every table may have one besides, so tables whose lookups hang cannot stop another's. Larger nodes have more: a new holder looks up
// the end of each Kafka producer that writes, which may be 10,000 a second while its own events are a tenth of a second late.
const maxLookups = 256

// lookups sends each table's lookups in order of arrival.
type lookups struct {
	*env
	group    table.Group
	tables   map[table.ID]*tableLookups
	inFlight int
	toSift   []table.ID // those that have unsifted names, and no Sift in flight
}

type tableLookups struct {
	// While the summaries overflow, a lookup is unsifted, then sifting, and only then perhaps waiting. See sift.go.
	unsifted, sifting, waiting []lookup
	inFlight                   int
}

type lookup struct {
	Lookup
	of *waiting
}

func (l *lookups) add(w *waiting, name table.Name, x *index) {
	t := l.tables[w.Table]
	if t == nil {
		t = new(tableLookups)
		l.tables[w.Table] = t
	}
	w.state, w.blocked = lookingUp, true
	asked := lookup{Lookup{l.group, w.Table, w.Write.Attempt, name, x.older, x.olderRoot.Through}, w}
	if !overflows(x.older) {
		t.waiting = append(t.waiting, asked)
		l.send(t)
	} else if t.unsifted = append(t.unsifted, asked); len(t.unsifted) == 1 && t.sifting == nil {
		l.toSift = append(l.toSift, w.Table)
	}
}

func (l *lookups) onDone(id table.ID) {
	t := l.tables[id]
	t.inFlight, l.inFlight = t.inFlight-1, l.inFlight-1
	l.carryOn(id)
}

// carryOn sends a table's next lookups, or forgets it if it has none.
func (l *lookups) carryOn(id table.ID) {
	t := l.tables[id]
	if l.send(t); t.inFlight+len(t.unsifted)+len(t.sifting) == 0 {
		delete(l.tables, id)
	}
}

func (l *lookups) send(t *tableLookups) {
	for len(t.waiting) > 0 && (t.inFlight == 0 || hasRoom(t.inFlight, l.inFlight, tuning.GrownFor(l.view.Memory, maxLookups))) {
		next := t.waiting[0]
		t.waiting[0], t.waiting = lookup{}, t.waiting[1:]
		if next.of.state == lookingUp {
			t.inFlight, l.inFlight = t.inFlight+1, l.inFlight+1
			l.emit(next.Lookup)
		}
	}
}
