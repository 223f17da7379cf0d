package commit

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// This file times what writes wait for on their holder. No decision depends on it.

// formatRelayTimes adds Relay.Durable.
const formatRelayTimes = table.FormatContracts

// passage is when some writes had reached their holder, and when the last lookup of their names had ended, or 0.
type passage struct{ arrived, lookedUp time.Duration }

func (g *group) timeRelay(r *Relay, c *convoy) {
	if r.Durable != 0 {
		g.Stages.Add(stage.Relay, time.Duration(g.wall-r.Durable)*time.Microsecond, len(c.entries))
	}
}

// timeVersion counts the writes of a version that has just landed, in a swap that was sent at asked.
func (g *group) timeVersion(v *version, asked time.Duration) {
	if v.change.Kind != table.Append {
		return
	}
	var own passage
	for _, w := range v.entries {
		if v.convoy == nil { // It has waited for no other.
			g.timeWrites(w.arrived, passage{w.arrived, w.lookedUp}, asked, 1)
		}
		own = passage{w.arrived, max(own.lookedUp, w.lookedUp)}
	}
	if all := &v.table.convoysPassed; v.convoy != nil { // It has waited for all before it.
		*all = passage{max(all.arrived, own.arrived), max(all.lookedUp, own.lookedUp)}
		g.timeWrites(own.arrived, *all, asked, len(v.entries))
	}
}

func (g *group) timeWrites(arrived time.Duration, awaited passage, asked time.Duration, writes int) {
	ready := max(awaited.arrived, awaited.lookedUp)
	g.Stages.Add(stage.EarlierConvoys, awaited.arrived-arrived, writes)
	g.Stages.Add(stage.Lookups, ready-awaited.arrived, writes)
	g.Stages.Add(stage.NextSwap, asked-ready, writes)
	g.Stages.Add(stage.OwnSwap, g.now-asked, writes)
}
