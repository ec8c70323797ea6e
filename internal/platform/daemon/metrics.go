package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	iterationCount              prometheus.Counter
	appendSeconds, stallSeconds prometheus.Histogram
	isDiskFull                  prometheus.Gauge

	diskCapacityBytes, diskFreeBytes prometheus.Gauge
}

func newMetrics() *metrics {
	return &metrics{
		iterationCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "sheaf_event_loop_iterations_total", Help: "Batches of inputs that the node has processed.",
		}),
		stallSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "sheaf_event_loop_stall_seconds", Help: "Duration of the iterations that ended at least 100 ms late. The log has their causes.",
			Buckets: prometheus.ExponentialBuckets(0.15, 2, 5),
		}),
		appendSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "sheaf_disk_append_seconds", Help: "Time to write and fsync one block.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		isDiskFull: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "sheaf_disk_full", Help: "1 while the node waits for free disk space.",
		}),
		diskCapacityBytes: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "sheaf_disk_capacity_bytes", Help: "Size of the data directory's file system.",
		}),
		diskFreeBytes: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "sheaf_disk_free_bytes", Help: "Space of that file system that is available to unprivileged users.",
		}),
	}
}

func (m *metrics) getCollectors() []prometheus.Collector {
	return []prometheus.Collector{m.iterationCount, m.stallSeconds, m.appendSeconds, m.isDiskFull, m.diskCapacityBytes, m.diskFreeBytes}
}
