package sim

import (
	"math"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// edits starts a stream of outside engines' commits, sent as remove.Edit sends them. Most are updates
// among a table's newest rows, so that they often conflict with each other and with deletes.
func (c *clients) edits(perSecond int) {
	c.removals(perSecond, func(w *write) {
		w.parts, w.change.Kind = 1+c.rand.IntN(3), table.Update
		if w.change.Removal.Rows.IsEmpty() || c.chance(0.2) {
			w.change = table.Change{Kind: table.Append}
		}
		if c.chance(0.3) { // a second try, which races the first
			c.after(c.between(0, 300*time.Millisecond), func() {
				if c.remembered(w) && !c.stage.over {
					c.send(w, c.anyProcess(), false)
				}
			})
		}
	})
}

// maxParts is how many parts a node may be storing and still take an edit. A real one works on four
// commits at once, and stores one part of each at a time. More here lets more of them race.
const maxParts = 64

// uploadPart stores an edit's next part, and goes on with the attempt. The lead of the parts' epoch
// is short, so that it often closes before the swap.
func (p *process) uploadPart(t *attempt) {
	epoch := min(p.watch.partsEpoch(t), p.epoch+table.Epoch(t.digest%2))
	p.parts++
	p.store.put(p, epoch, nil, func(key string) {
		p.parts--
		if key == "" {
			p.clients.answer(t, commit.Result{Outcome: commit.NotWritten})
			return
		}
		t.parts = append(t.parts, table.Write{Name: t.write.name.Part(len(t.parts)), Rows: 4, File: table.File{Object: key, Length: 1}})
		p.take(t)
	})
}

// partsEpoch is above every epoch for an attempt without parts.
func (w *watch) partsEpoch(t *attempt) table.Epoch {
	if len(t.parts) == 0 {
		return math.MaxUint64
	}
	return w.store.objects[t.parts[0].File.Object].epoch
}

func (w *watch) ofEdit(write *table.Write) bool {
	t := w.clients.attempts[write.Attempt]
	return write.Name.Kind == table.ByPart || t != nil && t.write.parts > 0
}

// checkParts checks that a record's i-th write is followed by its attempt's parts, and returns their number.
func (w *watch) checkParts(r *table.Record, i int) int {
	parts, following := w.clients.attempts[r.Writes[i].Attempt].parts, r.Writes[i+1:]
	if len(parts) == 0 {
		return 0
	}
	if !slices.Equal(parts, following[:min(len(parts), len(following))]) {
		w.violate(WholeUpdates, "%s has the parts %+v, and is followed by %+v", r.Writes[i].Name, parts, following)
	}
	for _, part := range parts {
		if o := w.store.objects[part.File.Object]; !o.durable || o.deleted {
			w.violate(Readable, "%s lands with a part that is not in the store", r.Writes[i].Name)
		}
	}
	if r.Kind == table.Update {
		w.counts[Updates]++
	} else {
		w.counts[Inserts]++
	}
	return len(parts)
}

// onConflict checks the answer that no try at an update has landed. checkRemoval sees that none does later.
func (w *watch) onConflict(update *write) {
	if update.landed != nil && !update.table.root.Erased && w.clients.remembered(update) {
		w.violate(TrueAnswers, "%s is told of a conflict, but is in version %d", update.name, update.landed.landedIn)
	}
	w.counts[Conflicts]++
}
