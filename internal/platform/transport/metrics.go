package transport

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type dropReason uint8

const (
	dropUnauthenticated dropReason = iota // malformed, forged, or from a node outside the topology
	dropUnknownSession                    // sent before this node restarted
	dropReplayed                          // a duplicate, or older than the replay window
	dropRateLimited                       // an initiation beyond responsesPerSecond
	dropReceiveOverflow                   // the socket's receive buffer was full
	dropNoSession                         // no handshake completed in time, or the queue was full
	dropSendError                         // the kernel refused the packet, or its peer is silent and the send buffer over half full
	dropUnsendable                        // oversized, or addressed to this node or to none
	dropProtocolVersion                   // an initiation from a release with another protocolVersion
	dropOtherCluster                      // an initiation with another origin
	dropReasonCount
)

var dropReasonNames = [dropReasonCount]string{
	"unauthenticated", "unknown_session", "replayed", "rate_limited", "receive_overflow", "no_session", "send_error", "unsendable",
	"protocol_version", "other_cluster",
}

// counters are atomic because metrics are collected on other goroutines.
type counters struct {
	sentPackets, receivedPackets, sessionCount atomic.Uint64
	droppedPackets                             [dropReasonCount]atomic.Uint64
}

func (c *counters) drop(reason dropReason, packetCount int) {
	c.droppedPackets[reason].Add(uint64(packetCount))
}

// NewCollectors returns the transport's metrics. Any goroutine may collect them.
func (t *Transport) NewCollectors() []prometheus.Collector {
	newCounter := func(name, help string, labels prometheus.Labels, value *atomic.Uint64) prometheus.Collector {
		options := prometheus.CounterOpts{Namespace: "sheaf", Subsystem: "transport", Name: name, Help: help, ConstLabels: labels}
		return prometheus.NewCounterFunc(options, func() float64 { return float64(value.Load()) })
	}
	c := &t.endpoint.counters
	collectors := []prometheus.Collector{
		newCounter("sent_packets_total", "UDP packets sent, handshakes included.", nil, &c.sentPackets),
		newCounter("received_packets_total", "UDP packets received, before authentication.", nil, &c.receivedPackets),
		newCounter("sessions_total", "Peer sessions established.", nil, &c.sessionCount),
	}
	for reason, name := range dropReasonNames {
		labels := prometheus.Labels{"reason": name}
		collectors = append(collectors, newCounter("dropped_packets_total", "Packets dropped by this node.", labels, &c.droppedPackets[reason]))
	}
	return collectors
}
