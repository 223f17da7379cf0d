package sim

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
)

func (c *catalog) openLanes(p *process, e machine.OpenLanes) {
	fail := func() { p.step(machine.LanesOpened{OpenLanes: e}) }
	c.call(p, callTimeout, p.host.losesSwaps(), fail, func(r *request) func() {
		if r.writes = true; e.RaisedTo != c.view.Groups {
			return fail
		}
		c.counts[Lanes]++
		c.stamps.revision++
		reply := machine.LanesOpened{OpenLanes: e, Revision: c.stamps.revision}
		for _, g := range e.Groups {
			c.groups[g].lane = reply.Revision
		}
		return func() {
			if p.step(reply); c.Bug == UnstampedLane {
				p.step(upload.Received{Message: &upload.Message{Ids: []uint64{0}, Refused: true, Confirmed: reply.Revision}})
			}
		}
	})
}

func (s *stamps) lastSwap() int64 { return slices.Max(s.ofGroup[:]) }

// of returns the revision at which a version landed. All tables were created, and stamped, at revision 1.
func (s *stamps) of(id table.ID, version uint64) int64 {
	if version == 0 {
		return 1
	}
	return s.ofTable[id][version-1]
}

// anchorOf returns the revision of the last version, up to a given one, that was not foreseen. An append needs no earlier delete that has a placeholder.
func (w *world) anchorOf(t *history, told uint64) int64 {
	version := told
	for w.stamps.of(t.id, version) > w.stamps.durable &&
		(t.records[version-1].Anchor != 0 || t.records[told-1].Kind == table.Append && w.standsIn(t, version)) {
		version--
	}
	return w.stamps.of(t.id, version)
}

// standsIn reports whether a version is a delete, and has the cursor of a placeholder that a pack has.
func (w *world) standsIn(t *history, version uint64) bool {
	r := &t.records[version-1]
	moved := version == 1 || t.records[version-2].Cursor != r.Cursor
	return r.Kind == table.Delete && moved && slices.ContainsFunc(t.convoys, func(c table.Convoy) bool {
		return c.Cursor == r.Cursor && holdsAPlace(c)
	})
}

func holdsAPlace(c table.Convoy) bool { return c.Pointer && commit.PointedAt(&c) == "" }

func isPlaceholder(r *table.Record) bool {
	return r.Node == table.Replayer && r.Kind == table.Append && len(r.Writes) == 1 && r.Rows() == 0 && r.Writes[0].File == table.File{}
}

// describes reports whether a pack's index has a write at that write's place.
func (o *object) describes(w *table.Write) bool {
	convoys, _ := table.ParseIndex(o.key, o.bytes)
	return slices.ContainsFunc(convoys, func(c table.Convoy) bool { return slices.Contains(c.Offsets, w.File.Offset-c.Start) })
}

// name notes that an attempt is to land from an object. Its holder may hear of that before its origin does.
func (t *attempt) name(o *object) {
	if !slices.Contains(t.named, o) {
		t.named, o.named = append(t.named, o), o.named+1
	}
}

// givenUp reports whether an attempt was called not written, or else unknown because it had reached a lane.
// Only a replay could land that one, so the checks then hold it to not written too.
func (t *attempt) givenUp() bool {
	if t.inLane && t.outcome == commit.Unknown && t.landedIn == 0 {
		t.outcome = commit.NotWritten
	}
	return t.outcome == commit.NotWritten
}
