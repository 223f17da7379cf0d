package commit

import "github.com/turntable-db/turntable/internal/table"

// Only one goroutine can put a group's writes in order, but much of the work on each write needs no order: decoding it,
// hashing its name, and looking for that in the archive's summaries. Any number of goroutines may do that beforehand.

// prepared is a convoy's entries, ready to be queued.
type prepared struct {
	entries []*waiting
	// older, unless it is nil, is the archived names in which they were looked for. doubtful has the places of those that it may hold.
	older    table.OlderNames
	doubtful []int
}

// Prepare does that work ahead of Step, which may then be given the relay only once. It is optional, and changes no outcome.
// archived, unless it is nil, returns what Machine.Archived has lately returned for a table, or nil.
func (r *Relay) Prepare(archived func(table.ID) table.OlderNames) {
	r.prepared = make([]prepared, len(r.Convoys))
	for i := range r.Convoys {
		var older table.OlderNames
		if archived != nil {
			older = archived(r.Convoys[i].Table)
		}
		r.prepared[i] = prepare(&r.Convoys[i], older)
	}
}

func prepare(c *table.Convoy, older table.OlderNames) prepared {
	p := prepared{entries: entriesOf(c), older: older}
	for i, w := range p.entries {
		if w.hash = hashOf(w.Write.Name); older != nil && older.MayHold(w.Write.Name) {
			p.doubtful = append(p.doubtful, i)
		}
	}
	return p
}

// entriesFor returns the entries of the relay's i-th convoy. What was found in other archived names than x has does not count.
func (r *Relay) entriesFor(i int, x *index) []*waiting {
	if r.prepared == nil {
		return prepare(&r.Convoys[i], nil).entries
	}
	p := r.prepared[i]
	if p.older != nil && p.older == x.older {
		for _, w := range p.entries {
			w.own.notUpTo = x.olderRoot.Through
		}
		for _, place := range p.doubtful {
			p.entries[place].own.notUpTo = 0
		}
	}
	return p.entries
}

// Archived returns the archived names by which a table's writes are judged, or nil.
func (m *Machine) Archived(id table.ID) table.OlderNames {
	if t := m.groups[id.Group(m.Groups)].copies.tables[id]; t != nil {
		return t.index.older
	}
	return nil
}
