package commit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A replay makes again the foreseen versions (table/lane.go) that a catalog has forgotten. It uses the holder's own judge and
// records, without the checks that depend on the moment. So of each convoy that a holder has foreseen it admits the same writes, and gives the same rows the same ids.

// NextConvoys returns those of a table's convoys that may follow a record, in order. They may come in any order and with any
// copies. now is an epoch that had begun before any later version was made, or 0.
func NextConvoys(head *table.Record, now table.Epoch, convoys []table.Convoy) (next []table.Convoy) {
	cursor, open := head.Cursor, map[table.Cursor]*table.Convoy{}
	for i := range convoys {
		c := &convoys[i]
		// A lane is used only once the log has all versions from before it, so no earlier lane has anything to add.
		cursor = cursor.Or(table.Cursor{Lane: c.Cursor.Lane})
		epoch, _ := table.EpochOf(c.Object)
		if !epoch.ClosedAt(max(now, head.MadeIn)) {
			open[c.Cursor] = BetterCopy(cmp.Or(open[c.Cursor], c), c)
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(open), table.Cursor.Compare) {
		if c := open[at]; at.Follows(cursor, c.Voids) {
			// Nothing must depend on the convoys that it declares void, since no swap has checked that they can be found.
			for len(next) > 0 && at.Convoy-next[len(next)-1].Cursor.Convoy <= c.Voids {
				next = next[:len(next)-1]
			}
			next, cursor = append(next, *c), at
		}
	}
	return next
}

// BetterCopy returns the newer of two copies of a convoy, unless its pack's epoch is too late for an entry. A holder can then have landed only the older.
func BetterCopy(older, newer *table.Convoy) *table.Convoy {
	if newer.Object < older.Object {
		older, newer = newer, older
	}
	before, _ := table.EpochOf(older.Object)
	if epoch, _ := table.EpochOf(newer.Object); epoch > before && entriesOf(newer) == nil {
		return older
	}
	return newer
}

// Replay is one table's.
type Replay struct {
	// Table must have its whole tail.
	Table *table.Snapshot
	// Convoys are from NextConvoys.
	Convoys []table.Convoy
	// Ticket is that of the new versions.
	Ticket table.Ticket
	// Names returns those that a root has archived, and a function that finds one of them or else returns the zero Landing.
	Names func(table.Root) (table.OlderNames, LookupFunc, error)
	// Restoring is for a table whose manifest a restore has chosen. A checkpoint then gets its version, and leaves the root alone.
	Restoring bool
}

// LookupFunc is as in Replay.Names.
type LookupFunc func(table.Name) (table.Landing, error)

// Versions returns those to add. If the names cannot be read, it returns the ones before that with the error.
func (r Replay) Versions() (versions []table.Version, err error) {
	t := &tableCopy{id: r.Table.ID}
	t.adopt(r.Table, nil)
	var lookup LookupFunc
	named := t.root // as the holder had it, which a restore's root is not after a checkpoint
	for i := range r.Convoys {
		// The holder may have had the names of the checkpoint before it too, but no fewer.
		if lookup == nil || t.index.olderRoot.Manifest != named.Manifest {
			var older table.OlderNames
			if older, lookup, err = r.Names(named); err != nil {
				return versions, err
			}
			t.index.adoptOlder(named, older)
		}
		c, before := &r.Convoys[i], t.root
		v, err := r.judge(t, entriesOf(c), lookup)
		if err != nil || v.table == nil {
			return versions, err
		}
		if len(v.entries) == 0 {
			continue
		}
		record := v.record(t.head, table.Record{Time: c.Time, Ticket: r.Ticket, Node: table.Replayer, Epoch: r.Table.Epoch})
		record.Cursor, record.MadeIn = c.Cursor, cmp.Or(r.Table.Epoch, t.madeIn)
		if next, err := named.Apply(record.Change); err == nil {
			named = next
		}
		t.advance(record, 0)
		if versions = append(versions, table.Version{Table: t.id, Record: record}); r.Restoring {
			t.root = before
		} else if record.Kind == table.Checkpoint {
			versions[len(versions)-1].Root = new(t.root)
		}
	}
	return versions, nil
}

// judge returns the version that a convoy's entries make, which may have none of them. It is zero if no holder can have foreseen or passed the convoy.
func (r Replay) judge(t *tableCopy, entries []*waiting, lookup LookupFunc) (version, error) {
	if entries == nil {
		return version{}, nil
	}
	j, v, names := &judge{tableCopy: t}, appendTo(t), new(nameSet)
	for _, w := range entries {
		if v.change = w.Change; r.Restoring && w.Change.Kind == table.Checkpoint {
			w.Change.Base, w.Change.Through = t.root.Manifest, t.root.Through
			// The base can then no longer show that it has landed. An index that can't be read must not stop it: it may be the repair.
			if t.index.older.MayHold(w.Write.Name) {
				w.own.found, _ = lookup(w.Write.Name)
			}
		}
		verdict := j.ruleAfter(names, w)
		for ; verdict.action == lookUp; verdict = j.rule(w) {
			landing, err := lookup(verdict.name)
			if err != nil {
				return version{}, err
			}
			*w.about(verdict.name) = archived{t.index.olderRoot.Through, landing}
		}
		if verdict.replay != unsure {
			continue
		}
		if verdict.action != admit {
			return version{}, nil
		}
		j.note(w)
		names.add(w)
		v.entries = append(v.entries, w)
	}
	return v, nil
}

// FilesOf returns where a copy of a convoy has its rows. It is nil if no holder can have landed that copy.
func FilesOf(c *table.Convoy) (files []table.File) {
	for _, e := range entriesOf(c) {
		files = append(files, e.Write.File)
	}
	return files
}

// WritesOf returns the writes of a copy of a convoy, or nil as FilesOf does.
func WritesOf(c *table.Convoy) (writes []table.Write) {
	for _, e := range entriesOf(c) {
		writes = append(writes, e.Write)
	}
	return writes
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

// PointedAt returns the last object that was stored for a convoy that is a pointer, and otherwise "".
func PointedAt(c *table.Convoy) string {
	if !c.Pointer {
		return ""
	}
	if e := entriesOf(c); e != nil {
		return cmp.Or(e[0].Change.Manifest, e[0].Write.File.Object)
	}
	return ""
}
