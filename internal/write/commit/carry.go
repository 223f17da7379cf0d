package commit

import "github.com/turntable-db/turntable/internal/table"

// What the filters have said of a waiting write holds only up to the checkpoint that they were of. Asking the next checkpoint's
// filters about a whole backlog would stop the group's swaps for longer the further behind it is. But the names that
// this checkpoint adds are still in memory just before, where a search is far cheaper.

func (g *group) onNamesLoaded(e NamesLoaded) {
	if q, t := g.queue.tables[e.Table], g.copies.tables[e.Table]; q != nil && e.Names != nil && e.Root.Through <= t.head.Version {
		for _, c := range q.convoys {
			t.index.carryOver(c.entries, e.Root.Through)
		}
		t.index.carryOver(q.ready, e.Root.Through)
	}
	g.copies.onNamesLoaded(e)
	g.advance()
}

// carryOver notes which of some writes have names that landed in no version up to one, which the index must have reached.
func (x *index) carryOver(entries []*waiting, through uint64) {
	x.recent.prefetch(entries)
	for _, w := range entries {
		if w.state == dropped || w.Change.Kind != table.Append || w.own.notUpTo < x.from || w.own.found.Version != 0 {
			continue
		}
		if _, landed := x.recent.find(w.Write.Name, w.nameHash()); !landed {
			w.own.notUpTo = max(w.own.notUpTo, through)
		}
	}
}
