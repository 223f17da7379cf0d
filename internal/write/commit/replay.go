package commit

import (
	"cmp"

	"github.com/turntable-db/turntable/internal/table"
)

// A replay makes again the foreseen versions (table/lane.go) that a catalog has forgotten. It uses the holder's own judge and
// records, without the checks that depend on the moment. So it admits every convoy that a holder has, and gives the same rows the same ids.

// NextConvoys returns those of a table's convoys that may follow a record, in order. They may come in any order and with any
// copies. now is an epoch that had begun before any later version was made, or 0.
func NextConvoys(head *table.Record, now table.Epoch, convoys []table.Convoy) (next []table.Convoy) {
	cursor, open := head.Cursor, map[table.Cursor]*table.Convoy{}
	for i := range convoys {
		c := &convoys[i]
		// A lane is used only once the log has all versions from before it, so no earlier lane has anything to add.
		cursor = cursor.Or(table.Cursor{Lane: c.Cursor.Lane})
		epoch, _ := table.EpochOf(c.Object)
		if other := open[c.Cursor]; !epoch.ClosedAt(max(now, head.MadeIn)) && (other == nil || other.Object < c.Object) {
			open[c.Cursor] = c
		}
	}
	for cursor.Convoy++; open[cursor] != nil; cursor.Convoy++ {
		next = append(next, *open[cursor])
	}
	return next
}

// Replay is one table's.
type Replay struct {
	// Table must have its whole tail.
	Table *table.Snapshot
	// Convoys are from NextConvoys.
	Convoys []table.Convoy
	// Ticket is that of the new versions.
	Ticket table.Ticket
	// Older has the names that the table's root has archived, and Lookup finds one of those, or else returns the zero Landing.
	Older  table.OlderNames
	Lookup func(table.Name) (table.Landing, error)
}

// Records returns the versions to add. It fails only if Lookup does.
func (r Replay) Records() (records []table.Record, _ error) {
	t := &tableCopy{id: r.Table.ID}
	t.adopt(r.Table, nil)
	t.index.adoptOlder(t.root, r.Older)
	for i := range r.Convoys {
		c := &r.Convoys[i]
		v, err := r.judge(t, entriesOf(c))
		if err != nil || len(v.entries) == 0 {
			return records, err
		}
		record := v.record(t.head, table.Record{Time: c.Time, Ticket: r.Ticket, Node: table.Replayer, Epoch: r.Table.Epoch})
		record.Cursor, record.MadeIn = c.Cursor, cmp.Or(r.Table.Epoch, t.madeIn)
		t.advance(record, 0)
		records = append(records, *record)
	}
	return records, nil
}

// judge returns the version that some entries make, which is empty unless all of them are admitted.
func (r Replay) judge(t *tableCopy, entries []Entry) (version, error) {
	j, v, names := &judge{tableCopy: t}, appendTo(t), map[table.Name]bool{}
	for _, e := range entries {
		w := &waiting{Entry: e}
		verdict := j.rule(w)
		for ; verdict.action == lookUp; verdict = j.rule(w) {
			landing, err := r.Lookup(verdict.name)
			if err != nil {
				return version{}, err
			}
			*w.about(verdict.name) = archived{t.index.olderRoot.Through, landing}
		}
		if verdict.action != admit || names[w.Write.Name] {
			return version{}, nil
		}
		j.note(w)
		v.entries, names[w.Write.Name] = append(v.entries, w), true
	}
	return v, nil
}

// NamesIn returns all names that a replay of some convoys may look up.
func NamesIn(convoys []table.Convoy) (names []table.Name) {
	for i := range convoys {
		for _, e := range entriesOf(&convoys[i]) {
			if names = append(names, e.Write.Name); e.Write.Name.Kind == table.ByStream {
				names = append(names, e.Write.Name.End())
			}
		}
	}
	return names
}
