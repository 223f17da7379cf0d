package peercache

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// If every node read a busy table from its owner, each row would go to another zone once for every node there.
// So a node that keeps reading many of a table's new rows tells all others. In each zone but the owner's, one of those
// readers is the table's relay. Origins send it a copy of each write, and the other nodes of its zone ask it before the owner.
//
// A relay only serves the recent copies that it has. It asks no one on another's behalf, and no write waits for it.
// One that is lost or silent stops saying that it reads, and another reader takes its place. See journal/r7-relays.md.

// FormatRelays has the messages about what a node reads, and the copies for relays.
const FormatRelays = table.FormatContracts

const (
	// A node reads a table once it has wanted readingBytes of it between ticks, twice in a row. A single scan is not enough.
	readingBytes = 128 << 10
	// readingFor is for how many ticks a peer's word holds.
	readingFor = 2
	// maxReading bounds the tables that one node names.
	maxReading = 256
	// relayPatience is the longest that a reader waits for a relay before it asks the owner.
	relayPatience = 100 * time.Millisecond
)

// readers knows which nodes read which tables.
type readers struct {
	mu           sync.Mutex
	wanted, last map[table.ID]int64 // the bytes that this node has wanted since the last tick, and before it
	heard        map[string]*reading

	// relays is worked out for the members of view, which is nil once heard has changed. It is replaced, and never changed.
	relays map[table.ID][]member.Member
	view   *member.View
}

// reading is what the node at some address has last said.
type reading struct {
	tables []uint64
	age    int
}

func (r *readers) count(id table.ID, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wanted == nil {
		r.wanted = map[table.ID]int64{}
	}
	r.wanted[id] += bytes
}

// tick returns the tables that this node reads, in order.
func (r *readers) tick() (tables []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, bytes := range r.wanted {
		if min(bytes, r.last[id]) >= readingBytes {
			tables = append(tables, uint64(id))
		}
	}
	slices.SortFunc(tables, func(a, b uint64) int { return cmp.Compare(r.wanted[table.ID(b)], r.wanted[table.ID(a)]) })
	tables = tables[:min(len(tables), maxReading)]
	slices.Sort(tables)
	r.wanted, r.last = nil, r.wanted
	for address, said := range r.heard {
		if said.age++; said.age > readingFor {
			delete(r.heard, address)
			r.view = nil
		}
	}
	return tables
}

func (r *readers) hear(address string, tables []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if before := r.heard[address]; before == nil || !slices.Equal(before.tables, tables) {
		r.view = nil
	}
	r.heard[address] = &reading{tables: tables}
}

// relaysIn returns, for each table that is read, one of its readers in each zone that has any.
func (r *readers) relaysIn(view *member.View) map[table.ID][]member.Member {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.view != nil && slices.EqualFunc(r.view.Members, view.Members, func(a, b member.Member) bool { return a.Incarnation == b.Incarnation }) {
		return r.relays
	}
	r.view, r.relays = view, map[table.ID][]member.Member{}
	if !placement.ZonesOf(view).Several() {
		return r.relays
	}
	type readIn struct {
		table table.ID
		zone  string
	}
	all := map[readIn][]member.Member{}
	for _, m := range view.Members {
		if said := r.heard[m.Address]; said != nil {
			for _, id := range said.tables {
				key := readIn{table.ID(id), m.Zone}
				all[key] = append(all[key], m)
			}
		}
	}
	for key, members := range all {
		r.relays[key.table] = append(r.relays[key.table], placement.Pick(&member.View{Members: members}, uint64(key.table)))
	}
	return r.relays
}

// leaveToOthers drops the tables that a neighbour reads too, on whom their writes depend less. A relay sends each row three times.
func (r *readers) leaveToOthers(tables []uint64, view *member.View, self table.Incarnation, roles placement.Roles) []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	me, _ := view.Find(self)
	return slices.DeleteFunc(tables, func(id uint64) bool {
		return slices.ContainsFunc(view.Members, func(m member.Member) bool {
			said := r.heard[m.Address]
			return m.Zone == me.Zone && said != nil && slices.Contains(said.tables, id) &&
				roles.Weight(table.ID(id), m.Incarnation) < roles.Weight(table.ID(id), self)
		})
	})
}

func (c *Cache) announceReading() {
	tables := c.readers.tick()
	view, self, _ := c.config.Standing()
	if view != nil {
		tables = c.readers.leaveToOthers(tables, view, self, c.Hot().Roles)
	}
	if len(tables) == 0 || view == nil || c.recent.limit == 0 || !view.Format.Allows(FormatRelays) || !placement.ZonesOf(view).Several() {
		return
	}
	if slices.Contains(c.Hot().Roles.Resting, self) { // It is too short of CPU to be a relay.
		return
	}
	for _, m := range view.Members {
		if m.Incarnation == self {
			c.readers.hear(m.Address, tables)
		} else {
			c.send(m.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Reading_{Reading: &pb.CacheMessage_Reading{Tables: tables}}})
		}
	}
}

// relayFor returns the other node, if any, that this one asks for a table's rows before their owner.
func (c *Cache) relayFor(view *member.View, self table.Incarnation, id table.ID, owner member.Member) (member.Member, bool) {
	for _, relay := range c.readers.relaysIn(view)[id] {
		if me, _ := view.Find(self); relay.Zone == me.Zone && relay.Zone != owner.Zone && relay.Incarnation != self {
			return relay, true
		}
	}
	return member.Member{}, false
}
