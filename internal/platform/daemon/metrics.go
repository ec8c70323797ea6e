package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	iterationCount prometheus.Counter
	appendSeconds  prometheus.Histogram
	isDiskFull     prometheus.Gauge
}

func newMetrics() *metrics {
	return &metrics{
		iterationCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "sheaf_event_loop_iterations_total", Help: "Batches of inputs that the node has processed.",
		}),
		appendSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "sheaf_disk_append_seconds", Help: "Time to write and fsync one block.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		isDiskFull: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "sheaf_disk_full", Help: "1 while the node waits for free disk space.",
		}),
	}
}

func (m *metrics) getCollectors() []prometheus.Collector {
	return []prometheus.Collector{m.iterationCount, m.appendSeconds, m.isDiskFull}
}
