package write

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// stageMetric is the metric of a write's stages. It has the coarse ones, which goroutines observe as their
// writes end, and beside them the finer ones that the machine counts, and the garbage collector's.
type stageMetric struct {
	*prometheus.HistogramVec

	mu          sync.Mutex
	times       stage.Times // as of the machine's last tick
	collections tuning.Collections
	marking     stage.Histogram
}

func newStageMetric(r prometheus.Registerer) *stageMetric {
	m := &stageMetric{HistogramVec: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "turntable_write_stage_seconds",
		Help: "Time in each stage of a write: unread, paced (of those that are), parse, upload, and commit. Total is upload and commit. " +
			"It also divides into queue, pack, put, relay, earlier_convoys, lookups, next_swap, own_swap and stamp, which are timed by different nodes. " +
			"Swap is one catalog transaction, and collector about how long one garbage collection ran beside the writes.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 1.5, 31),
	}, []string{"stage"})}
	if r != nil {
		r.MustRegister(m)
	}
	return m
}

// Stage returns what times one of the stages that come before this service has a write.
func (s *Service) Stage(name string) prometheus.Observer {
	return s.metrics.stages.WithLabelValues(name)
}

func (m *stageMetric) show(times *stage.Times) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.times = *times
}

// Stages returns, by their names, what this node has timed of each since it started.
func (s *Service) Stages() map[string]stage.Total {
	m, totals := s.metrics.stages, map[string]stage.Total{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, name := range stage.Names {
		totals[name] = m.times[i].Total()
	}
	return totals
}

// timeCollector must be called often, since it gives all the collections since the last call the same length.
func (m *stageMetric) timeCollector() {
	if n, each := m.collections.Next(); n > 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.marking.Add(each, n)
	}
}

// Collect implements prometheus.Collector.
func (m *stageMetric) Collect(out chan<- prometheus.Metric) {
	m.HistogramVec.Collect(out)
	described := make(chan *prometheus.Desc, 1)
	m.Describe(described)
	desc := <-described
	m.mu.Lock()
	times, marking := m.times, m.marking
	m.mu.Unlock()
	for s, name := range stage.Names {
		out <- histogramOf(desc, name, &times[s])
	}
	out <- histogramOf(desc, "collector", &marking)
}

func histogramOf(desc *prometheus.Desc, label string, h *stage.Histogram) prometheus.Metric {
	var count uint64
	upTo := make(map[float64]uint64, len(stage.Bounds))
	for i, bound := range stage.Bounds {
		count += h.Buckets[i]
		upTo[float64(bound)/float64(time.Second)] = count
	}
	return prometheus.MustNewConstHistogram(desc, count+h.Buckets[len(stage.Bounds)], h.Seconds, upTo, label)
}
