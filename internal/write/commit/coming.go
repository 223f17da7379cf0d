package commit

import "github.com/turntable-db/turntable/internal/table"

// A holder must load a table before it can judge the table's writes: the tail from the catalog, and the dedup index from the store.
// So an uploader tells it when a quiet table's convoy sets out, and those loads run beside the PUT. Nothing depends on that message.

func (g *group) expect(id table.ID) {
	if holder := g.roles.holder(g.id); holder != 0 && g.membership == active {
		g.deliver(holder, Message{Kind: Coming, Table: id})
	}
}

// onComing leaves most of the loads to writes that are waiting already, as many are after a takeover.
func (g *group) onComing(id table.ID) {
	if id.Group(g.Groups) == g.id && g.announces() && g.copies.loads < maxLoads/2 {
		g.copies.want(g.copies.get(id))
		g.copies.sendLoad(false)
	}
}
