package write

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// rejectsLogInterval bounds how much a sender of bad rows can make a node log.
const rejectsLogInterval = 10 * time.Second

// newRejectsReport returns what tells the operator of a write that has landed with rejects. A Kafka
// producer is told nothing. The log has neither a record nor its error, since erasure cannot reach a log.
func newRejectsReport(c *Config) func(w *Write, version uint64) {
	total := promauto.With(c.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "turntable_rejected_rows_total", Help: "Bad rows that were kept as rejects, in the writes that landed through this node.",
	})
	sometimes := rate.Sometimes{Interval: rejectsLogInterval}
	return func(w *Write, version uint64) {
		total.Add(float64(w.Rejects))
		sometimes.Do(func() {
			c.Log.Warn("a write had bad rows, which are kept as rejects", "table", w.TableName, "version", version, "rejects", w.Rejects,
				"see", "GET /v1/tables/"+w.TableName+"/rejects")
		})
	}
}
