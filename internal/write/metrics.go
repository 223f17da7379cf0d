package write

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/sys/metric"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// logEvery spaces out the log's lines about what can go on happening.
const logEvery = 10 * time.Second

type metrics struct {
	log                 *slog.Logger
	ofBudget, ofRejects rate.Sometimes

	rejects, foreseen, pipelined  prometheus.Counter
	writes, duplicates, rows      prometheus.Counter
	swaps, versions, unknownSwaps prometheus.Counter
	packs, delegated, overBudget  prometheus.Counter
	askedToUpload                 prometheus.Counter
	refusals                      *prometheus.CounterVec

	stages                             *stageMetric
	parse, upload, commit, swap, total prometheus.Observer
}

func newMetrics(s *Service) *metrics {
	r := s.config.Registerer
	m := &metrics{
		log: s.config.Log, ofBudget: rate.Sometimes{Interval: logEvery}, ofRejects: rate.Sometimes{Interval: logEvery},

		rejects:       metric.Counter(r, "turntable_rejected_rows_total", "Bad rows that were kept as rejects, in the writes that landed through this node."),
		writes:        metric.Counter(r, "turntable_writes_total", "Writes that landed through this node."),
		duplicates:    metric.Counter(r, "turntable_duplicate_writes_total", "Repeats of writes that had landed before."),
		rows:          metric.Counter(r, "turntable_rows_total", "Rows in the writes that landed through this node."),
		swaps:         metric.Counter(r, "turntable_swaps_total", "Swaps that this node landed. One may make a version of many tables."),
		versions:      metric.Counter(r, "turntable_versions_total", "Versions that this node made."),
		foreseen:      metric.Counter(r, "turntable_foreseen_versions_total", "Those of this node's versions that needed no stamp. The writes of the others wait for the store twice."),
		pipelined:     metric.Counter(r, "turntable_pipelined_swaps_total", "Those of this node's landed swaps that it sent behind one in flight."),
		unknownSwaps:  metric.Counter(r, "turntable_unanswered_swaps_total", "Swaps that got no answer, and were sent again."),
		packs:         metric.Counter(r, "turntable_packs_total", "Packs that this node sent to the store."),
		delegated:     metric.Counter(r, "turntable_delegated_uploads_total", "Writes of this node whose rows another node uploaded."),
		askedToUpload: metric.Counter(r, "turntable_delegated_here_bytes_total", "Bytes of rows that peers sent to this node as their uploader. Backups of late uploads don't count."),
		overBudget:    metric.Counter(r, "turntable_put_budget_exceeded_total", "Requests to the store that did not fit in --put-budget."),
		refusals:      metric.Counters(r, "turntable_swap_refusals_total", "Swaps that the catalog refused.", "reason"),
	}
	for reason := table.ViewMoved; reason <= table.EpochClosed; reason++ {
		m.refusals.WithLabelValues(reason.String())
	}

	metric.Gauge(r, "turntable_open_claims", "Claims that are waiting or deferred here.", func() int { return s.Report().OpenClaims })
	metric.Gauge(r, "turntable_held_turns", "Groups of tables whose turn this node holds.", func() (held int) {
		for _, t := range s.Report().Turns {
			if !t.Held.IsZero() {
				held++
			}
		}
		return held
	})
	metric.Gauge(r, "turntable_epoch", "The cluster's epoch.", func() int { return int(s.Epoch()) })
	metric.Flag(r, "turntable_ready", "1 while this node takes writes.", func() bool { return s.Ready() == nil && s.hasRoom() })

	stages := newStageMetric(r)
	m.stages = stages
	m.parse, m.upload = stages.WithLabelValues("parse"), stages.WithLabelValues("upload")
	m.commit, m.swap, m.total = stages.WithLabelValues("commit"), stages.WithLabelValues("swap"), stages.WithLabelValues("total")
	return m
}

// wrote counts a write that has just been answered.
func (m *metrics) wrote(w *Write, r table.Receipt, upload, commit time.Duration) {
	m.upload.Observe(upload.Seconds())
	m.commit.Observe(commit.Seconds())
	m.total.Observe((upload + commit).Seconds())
	if r.Duplicate {
		m.duplicates.Inc()
		return
	}
	m.writes.Inc()
	tuning.Handled(1)
	m.rows.Add(float64(w.Rows))
	if w.Rejects > 0 {
		// A Kafka producer is told nothing. The log has neither a record nor its error, since erasure cannot reach a log.
		m.rejects.Add(float64(w.Rejects))
		m.ofRejects.Do(func() {
			m.log.Warn("a write had bad rows, which are kept as rejects", "table", w.TableName, "version", r.Version, "rejects", w.Rejects,
				"see", "GET /v1/tables/"+w.TableName+"/rejects")
		})
	}
}

func (m *metrics) swapped(s *table.Swap, refusal table.Refusal, err error, began time.Time) {
	switch {
	case err != nil:
		m.unknownSwaps.Inc()
	case refusal != table.NotRefused:
		m.refusals.WithLabelValues(refusal.String()).Inc()
	default:
		if m.swaps.Inc(); s.Behind != 0 {
			m.pipelined.Inc()
		}
		m.versions.Add(float64(len(s.Versions)))
		m.foreseen.Add(float64(s.Foreseen()))
		m.swap.Observe(time.Since(began).Seconds())
	}
}

func (m *metrics) overspent(requests float64) {
	m.overBudget.Add(requests)
	m.ofBudget.Do(func() {
		m.log.Warn("the cluster is going over --put-budget, because its writes' bytes or its maintenance do not fit")
	})
}

// Written returns how many writes have landed through this node, and how long its writes waited.
func (s *Service) Written() (writes uint64, waits *dto.Histogram) {
	var count, total dto.Metric
	_, _ = s.metrics.writes.Write(&count), s.metrics.total.(prometheus.Metric).Write(&total) // neither kind can fail
	return uint64(count.GetCounter().GetValue()), total.GetHistogram()
}
