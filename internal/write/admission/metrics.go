package admission

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/sys/metric"
)

// reasons has the label of each refusal.
var reasons = map[error]string{errDiverted: "diverted", errNoCPU: "cpu", errBehind: "queue", errFull: "full", errPaced: "paced", errLongTail: "tail"}

type metrics struct {
	unread, paced prometheus.Observer
	refused       map[error]prometheus.Counter
}

// Instrument has the account count its refusals, and time the stages that come before a write is parsed. It must precede the first write.
func (a *Account) Instrument(r prometheus.Registerer, stage func(name string) prometheus.Observer) {
	refused := metric.Counters(r, "turntable_unadmitted_writes_total", "Writes that this node refused for its load, by the reason.", "reason")
	a.metrics = metrics{unread: stage("unread"), paced: stage("paced"), refused: map[error]prometheus.Counter{}}
	for err, reason := range reasons {
		a.metrics.refused[err] = refused.WithLabelValues(reason)
	}
}

func untimed(string) prometheus.Observer { return prometheus.ObserverFunc(func(float64) {}) }

// count passes an outcome on.
func (m *metrics) count(err error) error {
	if err == nil {
		return nil
	}
	for refusal, counter := range m.refused {
		if errors.Is(err, refusal) {
			counter.Inc()
		}
	}
	return err
}
