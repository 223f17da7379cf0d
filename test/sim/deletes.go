package sim

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// deletes starts a stream of deletes among a table's newest rows, so that they often overlap.
// Each searches at one moment and is sent at a later one, as package remove does.
func (c *clients) deletes(perSecond int) {
	c.removals(perSecond, func(*write) {})
}

// removals is deletes, but has adapt change each one after its search.
func (c *clients) removals(perSecond int, adapt func(*write)) {
	var next func()
	next = func() {
		if c.stage.over {
			return
		}
		c.after(time.Duration(c.rand.ExpFloat64()*float64(time.Second)/float64(perSecond)), next)
		t := c.catalog.tables[c.rand.IntN(min(len(c.catalog.tables), 2))]
		var ids table.RowSetBuilder
		for range c.rand.IntN(12) {
			if id := t.head.NextRow - 1 - table.RowID(c.rand.IntN(60)); id >= 0 {
				ids.Add(id)
			}
		}
		w := c.newWrite(t, table.ByKey)
		w.change = table.Change{Kind: table.Delete, Removal: &table.Removal{Rows: ids.Finish(), Large: c.chance(0.2)}}
		w.refresh()
		adapt(w)
		c.after(c.between(0, 300*time.Millisecond), func() {
			if c.remembered(w) && !c.stage.over {
				c.persist(w, c.anyProcess())
			}
		})
	}
	next()
}

// refresh leaves in a delete the rows that its table still has. An update needs them all.
func (w *write) refresh() {
	if w.change.Kind == table.Update && !w.change.Removal.Rows.And(w.table.removed).IsEmpty() {
		w.doomed = true
		return
	}
	fresh := *w.change.Removal
	fresh.Rows, fresh.Seen = fresh.Rows.Without(w.table.removed), w.table.head.Version
	fresh.Count, w.change.Removal = fresh.Rows.Len(), &fresh
}

// checkRemoval holds a delete's record against the rows that its attempt named and the table still has.
func (w *watch) checkRemoval(t *history, v table.Version) {
	r := v.Record
	attempt := w.clients.attempts[r.Writes[0].Attempt]
	if attempt == nil || attempt.removal == nil || len(r.Writes) != 1+len(attempt.parts) || r.Kind != attempt.write.change.Kind || v.Root != nil {
		w.violate(ExactlyOnce, "version %d of %s is a delete that no one sent", r.Version, t.name)
	}
	if attempt.generation != t.root.Generation || t.root.Dropped != 0 {
		w.violate(ExactDeletes, "a delete for generation %d lands in %+v", attempt.generation, t.root)
	}
	d, want := r.Change.Removal, attempt.removal.Rows.Without(t.removed)
	if r.Kind == table.Update && want.Len() < attempt.removal.Rows.Len() {
		w.violate(WholeUpdates, "version %d of %s updates a row that an earlier one has removed", r.Version, t.name)
	}
	got := d.Rows
	if d.Large {
		got = attempt.removal.Rows.Without(d.Except)
	}
	if d.Count != want.Len() || got.Len() != want.Len() || !got.Without(want).IsEmpty() {
		w.violate(ExactDeletes, "version %d of %s counts %d rows and names %d, where %d of those asked for were left",
			r.Version, t.name, d.Count, got.Len(), want.Len())
	}
	if w.tailReaches(t, 5) {
		w.violate(BoundedTail, "%s takes more deletes with a tail of %+v", t.name, t.tail())
	}
	if want.Len() < attempt.removal.Rows.Len() {
		w.counts[Overlaps]++
	}
	w.counts[Removals]++
	t.removed = t.removed.Or(want)
}
