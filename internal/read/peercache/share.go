package peercache

import (
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// copyFraming is at least what a message spends on one copy besides its rows.
const copyFraming = 40

// A node is busy if so many of its writes become durable at once. It then has a copy or two for every owner each time, and those
// messages would be half of its packets to peers. So they may wait for each other, which takes less time than their writes' swaps.
const manyCopies = 8

// recipient is a node in one of its two roles.
type recipient struct {
	node    table.Incarnation
	isRelay bool
}

// outbox gathers the copies for one recipient.
type outbox struct {
	to      member.Member
	isRelay bool
	message *pb.CacheMessage_Copies
	bytes   int
	mayWait bool
}

// Share sends copies of durable writes to their tables' owners and relays. It does not block, and keeps
// nothing of its argument.
func (c *Cache) Share(copies []table.Copy) {
	view, self, _ := c.config.Standing()
	if view == nil || len(view.Members) == 0 {
		return
	}
	outboxes := map[recipient]*outbox{}
	outboxOf := func(to member.Member, isRelay bool) *outbox {
		key := recipient{to.Incarnation, isRelay}
		if outboxes[key] == nil {
			outboxes[key] = &outbox{to: to, isRelay: isRelay}
		}
		return outboxes[key]
	}
	var ofTable []*outbox
	hot, relays := c.Hot(), c.readers.relaysIn(view)
	for i := range copies {
		w := &copies[i]
		if i == 0 || w.Table != copies[i-1].Table {
			owner := hot.Owner(view, w.Table)
			ofTable = append(ofTable[:0], outboxOf(owner, false))
			for _, relay := range relays[w.Table] {
				if relay.Zone != owner.Zone {
					ofTable = append(ofTable, outboxOf(relay, true))
				}
			}
		}
		for _, o := range ofTable {
			if o.add(w); o.bytes >= messageBytes {
				c.flush(self, o)
			}
		}
	}
	for _, o := range outboxes {
		if o.message != nil {
			o.mayWait = len(copies) >= manyCopies && len(o.message.Rows) < manyCopies && c.config.SendSoon != nil
			c.flush(self, o)
		}
	}
}

// add tells an owner of every write, since it counts them. A relay hears only of those that have copies.
func (o *outbox) add(w *table.Copy) {
	rows := w.Rows
	if len(rows) > MaxCopyBytes {
		rows = nil
	}
	if o.isRelay && len(rows) == 0 {
		return
	}
	if o.message == nil {
		o.message = new(pb.CacheMessage_Copies)
	}
	m := o.message
	m.Tables, m.Lengths, m.Rows = append(m.Tables, uint64(w.Table)), append(m.Lengths, uint32(int64(len(w.Rows))+w.PartBytes)), append(m.Rows, rows)
	m.Origins, m.Serials = append(m.Origins, uint64(w.Attempt.Origin)), append(m.Serials, w.Attempt.Serial)
	o.bytes += len(rows) + copyFraming
}

func (c *Cache) flush(self table.Incarnation, o *outbox) {
	send := c.config.Send
	if o.mayWait {
		send = c.config.SendSoon
	}
	switch {
	case o.to.Incarnation == self:
		c.keep(o.message, o.isRelay)
	case o.isRelay:
		c.sendBy(send, o.to.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Relayed{Relayed: o.message}})
	default:
		c.sendBy(send, o.to.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Copies_{Copies: o.message}})
	}
	o.message, o.bytes = nil, 0
}

// keep takes copies whether or not this node thinks that it is their tables' owner or relay: the sender's
// view may be the newer one.
func (c *Cache) keep(m *pb.CacheMessage_Copies, asRelay bool) {
	for from, to := 0, 0; from < len(m.Tables); from = to {
		var size int64
		for ; to < len(m.Tables) && m.Tables[to] == m.Tables[from]; to++ {
			size += int64(m.Lengths[to])
		}
		id := table.ID(m.Tables[from])
		if asRelay {
			c.recent.add(id, m.Origins[from:to], m.Serials[from:to], m.Rows[from:to])
			continue
		}
		c.copies.add(id, m.Origins[from:to], m.Serials[from:to], m.Rows[from:to])
		c.heat.count(id, size)
		if c.config.OnWrites != nil {
			c.config.OnWrites(id, to-from, size)
		}
	}
}
