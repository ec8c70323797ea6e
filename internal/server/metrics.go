package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

const (
	// maxScrapeCount limits concurrent scrapes of /metrics; further ones get status 503.
	maxScrapeCount = 8
	// metricsSurveyMaxAge is how old a backup's acknowledgement may be for a scrape to reuse it.
	metricsSurveyMaxAge = time.Second
)

// metrics holds what the server measures itself. No label holds a value from a request.
type metrics struct {
	registry                                   *prometheus.Registry
	writeLatency, readLatency                  latencyHistogram
	failures, forwardedRequests                *prometheus.CounterVec
	watchEvents, watchResponses, expiredEvents prometheus.Counter
	sentChangeBytes                            prometheus.Counter
	changeStreams                              prometheus.Gauge
}

func newMetrics(s *Server, extraCollectors []prometheus.Collector) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		registry: prometheus.NewRegistry(),
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "sheaf_api_failures_total", Help: "Failed calls, and failed requests on write streams.",
		}, []string{"method", "code"}),
		forwardedRequests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "sheaf_forwarded_requests_total", Help: "Requests that were passed to another node or waited for an owner.",
		}, []string{"kind"}),
		watchEvents:    newCounter("sheaf_watch_events_total", "Watch events sent."),
		watchResponses: newCounter("sheaf_watch_responses_total", "Watch responses sent, each with one or more events."),
		expiredEvents:  newCounter("sheaf_watch_expired_events_total", "Agreed events sent as unsettled because they waited past the watch's timeout."),
	}
	m.registry.MustRegister(m.failures, m.forwardedRequests, m.watchEvents, m.watchResponses, m.expiredEvents, nodeCollector{s},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.sentChangeBytes = newCounter("sheaf_change_stream_sent_bytes_total", "Bytes of the responses of StreamChanges, in the wire format.")
	m.changeStreams = prometheus.NewGauge(prometheus.GaugeOpts{Name: "sheaf_change_streams", Help: "Open calls of StreamChanges."})
	m.registry.MustRegister(m.sentChangeBytes, m.changeStreams)
	m.registry.MustRegister(extraCollectors...)
	return m
}

func (m *metrics) newHandler() http.Handler {
	// A gzip writer takes more memory than a typical node's cells.
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount, DisableCompression: true})
}

// countFailure counts a failure of the route with the given pattern, which is "" before routing.
func (m *metrics) countFailure(pattern string, code connect.Code) {
	m.failures.WithLabelValues(cmp.Or(pattern[strings.LastIndexByte(pattern, '/')+1:], "other"), code.String()).Inc()
}

// latencyHistogram has the bounds survey.LatencyBoundsSeconds. A wave reads its counts directly.
type latencyHistogram struct {
	counts         [len(survey.LatencyBoundsSeconds) + 1]atomic.Uint64
	sumNanoseconds atomic.Int64
}

func (h *latencyHistogram) observe(latency time.Duration) {
	index, _ := slices.BinarySearch(survey.LatencyBoundsSeconds[:], latency.Seconds())
	h.counts[index].Add(1)
	h.sumNanoseconds.Add(int64(latency))
}

func (h *latencyHistogram) getCounts() []uint64 {
	counts := make([]uint64, len(h.counts))
	for index := range counts {
		counts[index] = h.counts[index].Load()
	}
	return counts
}

func (h *latencyHistogram) newMetric(name, help string) prometheus.Metric {
	var total uint64
	buckets := make(map[float64]uint64)
	for index, count := range h.getCounts() {
		if total += count; index < len(survey.LatencyBoundsSeconds) {
			buckets[survey.LatencyBoundsSeconds[index]] = total
		}
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, nil), total,
		time.Duration(h.sumNanoseconds.Load()).Seconds(), buckets)
}

// nodeCollector reads the node's state on each scrape.
type nodeCollector struct{ server *Server }

// Describe sends nothing, which makes the collector unchecked: describing would need the event loop.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(channel chan<- prometheus.Metric) {
	s, local, output := c.server, c.server.owners.Topology(), metricOutput(channel)
	output.sendGauge("sheaf_node_info", "Identifies the node. Always 1.", 1, "cluster", local.ClusterID,
		"node", local.Self.Name, "machine", local.Self.Machine, "site", local.Self.Site, "version", s.softwareVersion)
	output.sendGauge("sheaf_topology_generation", "The generation of the node's topology.", float64(local.Generation))
	output.sendGauge("sheaf_cluster_state_revision", "The node's revision of the cluster state; 0 while it runs on its file.", float64(local.Revision))
	output.sendGauge("sheaf_cluster_version", "The version of the node's cluster state; 0 until it has one.", float64(local.ClusterVersion))
	output.sendGauge("sheaf_max_cluster_version", "The highest cluster version that the executable supports.", float64(version.Highest))
	output.sendFlag("sheaf_node_drained", "1 if the node's machine is drained.", local.IsDrained(local.Self))
	output.sendGauge("sheaf_topology_tiles", "Tiles in the whole cluster.", float64(local.Routes.Len()))
	output <- s.metrics.writeLatency.newMetric("sheaf_write_duration_seconds", "Time from submitting a write request to its acknowledgement.")
	output <- s.metrics.readLatency.newMetric("sheaf_read_duration_seconds", "Time that the node took for a ReadOverlap or ReadTile.")
	pool := s.limits.connectionPool
	for _, limit := range append(s.limits.listCallQuotas(), pool.All, pool.Anonymous, pool.UnadmittedCalls, pool.AnonymousCalls, s.limits.dialedConnections) {
		output.sendGauge("sheaf_api_limit_usage", "Current use of an API limit.", float64(limit.Usage.Load()), "limit", limit.Name)
		output.sendGauge("sheaf_api_limit_capacity", "Capacity of an API limit.", float64(limit.Capacity), "limit", limit.Name)
		output.sendCounter("sheaf_api_limit_refusals_total", "Requests refused by an API limit.", limit.RefusalCount.Load(), "limit", limit.Name)
	}
	output.sendCounter("sheaf_api_limit_refusals_total", "Requests refused by an API limit.", s.queue.refusalCount.Load(), "limit", "queue_delay")

	controller := s.queryController(context.Background(), survey.DefaultTimeout)
	result, err := s.runSurvey(context.Background(), &node.SurveyRequest{Timeout: survey.DefaultTimeout, MaxAge: metricsSurveyMaxAge})
	output.sendFlag("sheaf_event_loop_responsive", "1 if the event loop answered this scrape.", err == nil)
	if err == nil {
		output.sendSummary(&result.Summary)
		output.sendRedundancy(&result)
		output.sendTiles(&result, local.Self)
		output.sendSites(&result, local, s.peers.Paths)
	}
	if summaries, err := s.collector.SummarizeNode(context.Background()); err == nil {
		output.sendDisagreements(summaries)
	}
	output.sendController(<-controller)
}

// metricOutput sends constant metrics. Labels alternate between name and value.
type metricOutput chan<- prometheus.Metric

func (o metricOutput) sendValue(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	labelsByName := make(prometheus.Labels)
	for pair := range slices.Chunk(labels, 2) {
		labelsByName[pair[0]] = pair[1]
	}
	o <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labelsByName), kind, value)
}

func (o metricOutput) sendGauge(name, help string, value float64, labels ...string) {
	o.sendValue(prometheus.GaugeValue, name, help, value, labels)
}

func (o metricOutput) sendCounter(name, help string, value uint64, labels ...string) {
	o.sendValue(prometheus.CounterValue, name, help, float64(value), labels)
}

func (o metricOutput) sendFlag(name, help string, isSet bool, labels ...string) {
	o.sendGauge(name, help, countIf(isSet), labels...)
}

func (o metricOutput) sendSummary(summary *node.Summary) {
	for state, name := range stateNames {
		o.sendFlag("sheaf_node_state", "1 for the node's current state.", summary.State == state, "state", name)
	}
	for verdict := wire.Healthy + 1; verdict < wire.HealthCount; verdict++ {
		o.sendFlag("sheaf_node_unhealthy", "1 for the reason for which the node gets no tiles.", summary.Health.Verdict == verdict, "reason", verdict.String())
	}
	o.sendCounter("sheaf_unhealthy_verdicts_total", "Times that the node has become unhealthy.", summary.Health.VerdictCount)
	o.sendGauge("sheaf_node_incarnation", "The node's incarnation, which grows with each recovery.", float64(summary.Incarnation))
	o.sendGauge("sheaf_cells", "Cells that the node's tiles hold.", float64(summary.CellCount))
	o.sendGauge("sheaf_conflicted_cells", "Cells of the node's tiles that have concurrent writes, or readings beyond their tolerance.", float64(summary.ConflictCount))
	o.sendGauge("sheaf_log_bytes", "Size of the replicated logs in memory.", float64(summary.LogBytes))
	o.sendGauge("sheaf_retained_change_bytes", "Memory of the trimmed logs that are kept for StreamChanges.", float64(summary.Retained.RetainedBytes))
	o.sendCounter("sheaf_evicted_change_bytes_total", "Those dropped before the end of --change-retention.", summary.Retained.EvictedBytes)
	o.sendGauge("sheaf_memory_capacity_bytes", "Memory for logs, cells and their reservations.", float64(summary.MemoryCapacityBytes))
	o.sendGauge("sheaf_memory_free_bytes", "Unused part of that capacity. From 0, the node's tiles accept only deletes.", float64(summary.MemoryFreeBytes))
	o.sendGauge("sheaf_history_bytes", "Size of the superseded cell states that serve atVersion.", float64(summary.HistoryBytes))
	o.sendGauge("sheaf_uncommitted_bytes", "Size of the writes that wait for their commit.", float64(summary.PendingWriteBytes))
	o.sendGauge("sheaf_watches", "Open watches.", float64(summary.WatchCount))
	o.sendGauge("sheaf_backlog_cells", "Cells that neighbours have not acknowledged.", float64(summary.BacklogCellCount))
	o.sendGauge("sheaf_energy", "Sum of the known squared residuals of the overlaps that the node coordinates.", summary.Energy)
	o.sendGauge("sheaf_unknown_residual_overlaps", "Coordinated overlaps whose residual is unknown.", float64(summary.UnknownResidualCount))
	o.sendGauge("sheaf_broadcast_max_hops", "The most hops that a received broadcast had travelled.", float64(summary.MaxBroadcastHopCount))
	o.sendCounter("sheaf_committed_writes_total", "Committed writes.", summary.CommittedWriteCount)
	o.sendCounter("sheaf_purged_keys_total", "Deleted keys that the node's tiles have purged. Each counts at the tile that deleted it.", summary.PurgedKeyCount)
	o.sendCounter("sheaf_expired_cells_total", "Cells in which the node's tiles have flagged a value as expired.", summary.ExpiredCellCount)
	o.sendCounter("sheaf_refused_requests_total", "Write requests that the node refused.", summary.RefusedRequestCount)
	o.sendCounter("sheaf_aborts_total", "Commit timeouts that discarded the uncommitted writes.", summary.AbortCount)
	o.sendCounter("sheaf_disk_writes_total", "Group commits, each with one fsync.", summary.DiskWriteCount)
	const readsHelp = "Overlap reads by status."
	o.sendCounter("sheaf_overlap_reads_total", readsHelp, summary.AgreedReadCount, "status", "agreed")
	o.sendCounter("sheaf_overlap_reads_total", readsHelp, summary.UnsettledReadCount, "status", "unsettled")
	for class, traffic := range summary.Traffic {
		labels := []string{"class", wire.Class(class).String()}
		o.sendCounter("sheaf_peer_sent_bytes_total", "Bytes sent to peers, IP headers included.", traffic.SentBytes, labels...)
		o.sendCounter("sheaf_peer_sent_packets_total", "Packets sent to peers.", traffic.SentPackets, labels...)
		o.sendGauge("sheaf_peer_budget_bytes_per_second", "Byte budget of a traffic class; 0 is unlimited.", float64(traffic.BudgetBytesPerSecond), labels...)
		o.sendGauge("sheaf_peer_budget_packets_per_second", "Packet budget of a traffic class; 0 is unlimited.", float64(traffic.BudgetPacketsPerSecond), labels...)
	}
}

func (o metricOutput) sendRedundancy(result *node.Survey) {
	o.sendFlag("sheaf_redundancy_restored", "1 if the node has recovered and every backup is counted and current.", result.IsRedundant)
	for _, backup := range result.Backups {
		labels := []string{"backup", backup.Node.Name}
		o.sendFlag("sheaf_backup_reachable", "1 if the backup answers.", backup.IsReachable, labels...)
		o.sendFlag("sheaf_backup_counted", "1 if the backup's acknowledgement commits a write.", backup.IsCounted, labels...)
		o.sendGauge("sheaf_backup_lag_bytes", "Bytes of the log that the backup has not acknowledged.", float64(backup.LagBytes), labels...)
	}
}

func (o metricOutput) sendTiles(result *node.Survey, self *topology.Peer) {
	var movedCount, unwritableCount, nonredundantCount, ownerlessCount float64
	for _, tile := range result.Tiles {
		if !tile.IsOwned {
			ownerlessCount += countIf(tile.Owner.Node == nil || tile.Owner.Epoch == 0)
			continue
		}
		movedCount += countIf(tile.Route.Node.ID != self.ID)
		unwritableCount += countIf(!tile.IsWritable)
		nonredundantCount += countIf(!tile.IsRedundant)
	}
	o.sendGauge("sheaf_hosted_tiles", "Tiles of which the node holds a replica.", float64(len(result.Tiles)))
	o.sendGauge("sheaf_owned_tiles", "Tiles that the node owns.", float64(result.OwnedTileCount))
	o.sendGauge("sheaf_moved_tiles", "Owned tiles that prefer another node.", movedCount)
	o.sendGauge("sheaf_unwritable_tiles", "Owned tiles that refuse writes.", unwritableCount)
	o.sendGauge("sheaf_nonredundant_tiles", "Owned tiles that would not survive the loss of one more disk.", nonredundantCount)
	o.sendGauge("sheaf_ownerless_tiles", "Hosted tiles of which the node knows no owner.", ownerlessCount)
	o.sendCounter("sheaf_failovers_total", "Tiles that the node took over without a handover.", result.FailoverCount)
	o.sendCounter("sheaf_handovers_total", "Tiles that the node received by a handover.", result.HandoverCount)
	for cause, count := range result.ChangeCounts {
		const help = "Failovers to the node and handovers from it."
		o.sendCounter("sheaf_owner_changes_total", help, count, "cause", replication.ChangeCause(cause).String())
	}
}

// sendSites sends nothing in a cluster without sites.
func (o metricOutput) sendSites(result *node.Survey, local *topology.Local, paths *peer.Paths) {
	if local.Self.Site == "" {
		return
	}
	isSent := map[string]bool{local.Self.Site: true}
	for _, peer := range local.Nodes {
		if paths.IsRelayingOnlyCalls(peer.ID) {
			result.Relays.RelayedPeerCounts[peer.Site]++
		}
	}
	for _, peer := range local.Nodes {
		if !isSent[peer.Site] {
			isSent[peer.Site] = true
			count := float64(result.Relays.RelayedPeerCounts[peer.Site])
			o.sendGauge("sheaf_relayed_peers", "Nodes of a site that the node reaches through a third site.", count, "peer_site", peer.Site)
		}
	}
	const packetsHelp = "Packets of other nodes that the node has got as their relay."
	o.sendCounter("sheaf_relay_packets_total", packetsHelp, result.Relays.ForwardedPacketCount, "result", "forwarded")
	o.sendCounter("sheaf_relay_packets_total", packetsHelp, result.Relays.DroppedPacketCount, "result", "dropped")
	var temporaryCount, displacedCount float64
	for _, tile := range result.Tiles {
		temporaryCount += countIf(tile.Route.IsTemporary(local.Self.ID))
		displacedCount += countIf(tile.IsOwned && tile.Route.Node.Site != local.Self.Site)
	}
	o.sendGauge("sheaf_temporary_replicas", "Replicas that the node holds only while a site is down.", temporaryCount)
	o.sendGauge("sheaf_displaced_tiles", "Owned tiles whose preferred node is in another site.", displacedCount)
}

// sendController takes nil at every node but the controller.
func (o metricOutput) sendController(status *sheafv1.ControllerStatus) {
	if o.sendFlag("sheaf_controller", "1 if the node is the controller and reaches another replica of the cluster state.", status != nil); status == nil {
		return
	}
	o.sendCounter("sheaf_controller_moves_total", "Moves and replacements that this controller has begun.", status.MoveCount)
	tileCounts := map[string]float64{}
	for _, activity := range status.Activities {
		tileCounts[activity.Kind] += float64(activity.TileCount)
	}
	for kind, tileCount := range tileCounts {
		o.sendGauge("sheaf_controller_activity_tiles", "Tiles that the controller works on or waits for, by kind of activity.", tileCount, "kind", kind)
	}
}

func countIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
