package commit

import "github.com/turntable-db/turntable/internal/table"

// maxLookups bounds a group's lookups in flight. Every table may have one besides, so tables
// whose lookups hang cannot stop another's.
const maxLookups = 128

// lookups sends each table's lookups in order of arrival.
type lookups struct {
	*env
	tables   map[table.ID]*tableLookups
	inFlight int
}

type tableLookups struct {
	waiting  []lookup
	inFlight int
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
	t.waiting = append(t.waiting, lookup{Lookup{w.Table, w.Write.Attempt, name, x.older, x.olderRoot.Through}, w})
	l.send(t)
}

func (l *lookups) onDone(id table.ID) {
	t := l.tables[id]
	t.inFlight, l.inFlight = t.inFlight-1, l.inFlight-1
	l.send(t)
	if t.inFlight == 0 {
		delete(l.tables, id)
	}
}

func (l *lookups) send(t *tableLookups) {
	for len(t.waiting) > 0 && (t.inFlight == 0 || hasRoom(t.inFlight, l.inFlight, maxLookups)) {
		next := t.waiting[0]
		t.waiting[0], t.waiting = lookup{}, t.waiting[1:]
		if next.of.state == lookingUp {
			t.inFlight, l.inFlight = t.inFlight+1, l.inFlight+1
			l.emit(next.Lookup)
		}
	}
}
