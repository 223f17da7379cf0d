package node

import (
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/server/iceberg"
	"github.com/turntable-db/turntable/internal/sys/metric"
	"github.com/turntable-db/turntable/internal/table"
)

func (n *Node) newSchedule(exports *iceberg.Server) *iceberg.Schedule {
	rounds := metric.Counter(n.metrics.registry, "turntable_publish_rounds_total", "Times that this node has looked whether a table must be published, and done so.")
	failures := metric.Counter(n.metrics.registry, "turntable_publish_failures_total", "Rounds of publishing that failed.")
	return &iceberg.Schedule{
		Server: exports,
		Owns: func(id table.ID) bool {
			view, self, active := n.writes.Standing()
			return active && placement.Owner(view, id).Incarnation == self
		},
		Done: func(id table.ID, err error) {
			if rounds.Inc(); err != nil {
				failures.Inc()
				n.log.Warn("could not publish a table", "table_id", id, "error", err)
			}
		},
	}
}
