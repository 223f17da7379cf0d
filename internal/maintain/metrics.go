package maintain

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/turntable-db/turntable/internal/sys/metric"
)

type metrics struct {
	checkpoints, superseded, compactedBytes, deleted prometheus.Counter
	rejects, overdue                                 prometheus.Gauge
	failures                                         *prometheus.CounterVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	m := &metrics{
		checkpoints:    metric.Counter(r, "turntable_checkpoints_total", "Checkpoints that this node made."),
		superseded:     metric.Counter(r, "turntable_checkpoints_superseded_total", "Checkpoints that lost to another node's."),
		compactedBytes: metric.Counter(r, "turntable_compacted_bytes_total", "Bytes of data files that checkpoints and compactions wrote on this node."),
		deleted:        metric.Counter(r, "turntable_deleted_objects_total", "Objects that this node's garbage collection deleted."),
		failures:       metric.Counters(r, "turntable_maintenance_failures_total", "Maintenance tasks that failed and will be tried again.", "task"),
	}
	// A node's counter of rejects misses those of a write whose answer it never got. The tables' heads miss none.
	m.rejects = promauto.With(r).NewGauge(prometheus.GaugeOpts{
		Name: "turntable_rejects_received", Help: "Rejects that all tables have ever received, when this node last collected garbage.",
	})
	m.overdue = promauto.With(r).NewGauge(prometheus.GaugeOpts{
		Name: "turntable_erasure_overdue_tables", Help: "Tables whose erasure has missed its deadline. It is 0 on a node that does not collect garbage now.",
	})
	for _, task := range []string{"ballast", "checkpoint", "compaction", "delete", "expiry", "mark", "poll", "repair", "settle", "trim"} {
		m.failures.WithLabelValues(task) // An alert sees the first failure only if there was a 0 before.
	}
	return m
}
