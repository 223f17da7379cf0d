package metric

import "github.com/prometheus/client_golang/prometheus"

// Gauges registers values that differ in their labels. At each scrape, collect gives those that there are then.
func Gauges(r prometheus.Registerer, name, help string, collect func(sample func(value float64, labels ...string)), labels ...string) {
	if r != nil {
		r.MustRegister(gauges{prometheus.NewDesc(name, help, labels, nil), collect})
	}
}

type gauges struct {
	description *prometheus.Desc
	collect     func(sample func(value float64, labels ...string))
}

func (g gauges) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- g.description }

// Collect leaves out a value whose labels are not UTF-8, which would fail the whole scrape.
func (g gauges) Collect(samples chan<- prometheus.Metric) {
	g.collect(func(value float64, labels ...string) {
		if sample, err := prometheus.NewConstMetric(g.description, prometheus.GaugeValue, value, labels...); err == nil {
			samples <- sample
		}
	})
}
