// Package metric registers the few kinds of Prometheus metrics that a node has, each in one call.
package metric

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Counter registers a counter. In all of these, r may be nil.
func Counter(r prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(r).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

// Counters registers counters that differ in their labels.
func Counters(r prometheus.Registerer, name, help string, labels ...string) *prometheus.CounterVec {
	return promauto.With(r).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
}

// Total registers a counter that is kept elsewhere, and read at each scrape.
func Total(r prometheus.Registerer, name, help string, value func() int64) {
	promauto.With(r).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
}

// Gauge registers a value that is read at each scrape.
func Gauge[N ~int | ~int64 | ~uint32 | ~uint64 | ~float64](r prometheus.Registerer, name, help string, value func() N) {
	promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
}

// Flag registers a gauge that is 1 while a condition holds, and otherwise 0.
func Flag(r prometheus.Registerer, name, help string, holds func() bool) {
	Gauge(r, name, help, func() int {
		if holds() {
			return 1
		}
		return 0
	})
}
