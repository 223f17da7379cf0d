package upload

import (
	"cmp"
	"maps"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// An origin describes a write to the first uploader that it asks. If that one has the lane of the table's group (table/lane.go), the write
// rides in a convoy: each pack with its rows describes it in an index. Package machine opens the lanes, and relays the durable convoys.

// maxLaneTables bounds the tables whose convoys one lane counts. Beyond that another lane is opened.
const maxLaneTables = 1 << 20

// A table is quiet after so long without a convoy. Its holder keeps its copy for longer than that.
const quietAfter = 5 * time.Minute

// lane is this node's for one group. It has none while the id is zero.
type lane struct {
	id      table.Lane
	convoys map[table.ID]tally
}

// tally is how many convoys a table has had, and how many of the last of them its holder has called void.
type tally struct {
	all, voids uint64
	at         time.Duration // of the last
	place      int           // of that among its block's
}

// Leads reports whether origins send a group's writes to this node first, if they see the cluster as it does.
func (m *Machine) Leads(g table.Group) bool {
	return m.rank >= 0 && m.rank == m.origin.first(int(g))
}

// Lane returns this node's lane for a group, or the zero Lane.
func (m *Machine) Lane(g table.Group) table.Lane { return m.lanes[g].id }

// SetLane gives this node a lane that it has never had, or with the zero Lane takes one away.
func (m *Machine) SetLane(g table.Group, id table.Lane) {
	m.lanes[g] = lane{id, map[table.ID]tally{}}
}

// NoteVoid has a table's next convoy say that the last ones are void, so that it can be foreseen long after them.
func (m *Machine) NoteVoid(v table.Void) {
	l := &m.lanes[v.Table.Group(m.Groups)]
	if had, ok := l.convoys[v.Table]; ok && v.Last == (table.Cursor{Lane: l.id, Convoy: had.all}) {
		had.voids = v.Count
		l.convoys[v.Table] = had
	}
}

// Forget lets go of what is known of the origins whose requests are never again ForSelf.
func (m *Machine) Forget(gone func(table.Incarnation) bool) {
	maps.DeleteFunc(m.described, func(_ string, d described) bool { return gone(table.Incarnation(d.origin)) })
}

// SetWall sets the time, in Unix microseconds, that convoys get from now on.
func (m *Machine) SetWall(wall int64) { m.wall = wall }

// described is the last write that an origin has described to this node.
type described struct{ origin, id uint64 }

// isFirst reports whether a request is certain to be no copy of an earlier one. Only then may its writes ride, so
// an origin that is told that a write was left out knows that no other copy has put it into a convoy.
func (m *Machine) isFirst(from string, msg *Message) bool {
	first, last := true, m.described[from]
	for i, description := range msg.Descriptions {
		if next := (described{msg.Origin, msg.Ids[i]}); len(description) == 0 {
			continue
		} else if cmp.Or(cmp.Compare(next.origin, last.origin), cmp.Compare(next.id, last.id)) > 0 {
			last, m.described[from] = next, next
		} else {
			first = false
		}
	}
	return first && len(msg.Descriptions) > 0
}

// noteFate adds to an answer what has become of its last write's description.
func noteFate(a *Message, w *request, b *block) {
	mark := func(list *[]bool, is bool) {
		if is || len(*list) > 0 {
			*list = append(padded(*list, len(a.Ids)-1), is)
		}
	}
	mark(&a.Relayed, w.riding)
	mark(&a.LeftOut, w.first && (!w.riding || b.perhaps == 0))
}

// formConvoys numbers the described writes of a block that is about to go into its first pack.
func (m *Machine) formConvoys(b *block) {
	var offset int64
	for i := range b.writes {
		w := &b.writes[i]
		if len(w.description) > 0 {
			m.seat(b, w, offset)
		}
		offset += int64(len(w.rows))
	}
	b.encoded = make([][]byte, len(b.convoys))
	for i := range b.convoys {
		b.encoded[i] = b.convoys[i].Encode()
	}
}

func (m *Machine) seat(b *block, w *request, offset int64) {
	g := w.table.Group(m.Groups)
	l := &m.lanes[g]
	if len(l.convoys) >= maxLaneTables {
		*l = lane{}
	}
	if l.id == (table.Lane{}) {
		if m.Leads(g) {
			m.emit(LaneWanted{})
		}
		return
	}
	if w.riding = w.mayRide; !w.riding {
		return
	}
	had := l.convoys[w.table]
	last := table.Cursor{Lane: l.id, Convoy: had.all}
	i := had.place
	if i >= len(b.convoys) || b.convoys[i].Table != w.table || b.convoys[i].Cursor != last {
		i = -1
	}
	if pointer := len(w.rows) == 0; i < 0 || pointer || b.convoys[i].Pointer || len(b.convoys[i].Entries) == table.MaxConvoyWrites {
		last.Convoy++
		l.convoys[w.table] = tally{all: last.Convoy, at: m.now, place: len(b.convoys)}
		if had.all == 0 || m.now-had.at > quietAfter {
			m.emit(Woken{w.table})
		}
		i, b.convoys = len(b.convoys), append(b.convoys, table.Convoy{Table: w.table, Cursor: last, Time: m.wall, Pointer: pointer, Voids: had.voids})
	}
	c := &b.convoys[i]
	c.Entries, c.Offsets = append(c.Entries, w.description), append(c.Offsets, offset)
}

// convoysOf returns the convoys of blocks that lie side by side in an object, from an offset on.
func convoysOf(blocks []*block, object string, start int64) []table.Convoy {
	n := 0
	for _, b := range blocks {
		n += len(b.convoys)
	}
	convoys := make([]table.Convoy, 0, n)
	for _, b := range blocks {
		for _, c := range b.convoys {
			c.Object, c.Start = object, start
			convoys = append(convoys, c)
		}
		start += int64(b.bytes)
	}
	return convoys
}
