package server

import (
	"cmp"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// Limits on what the server holds in memory. Work past a limit is refused as resource_exhausted,
// unless its comment says otherwise.
const (
	// maxPendingWriteBytes holds two seconds of the city's writes, the longest that a write can wait.
	maxPendingWriteBytes = 64 << 20
	// maxReceivingBytes admits 16 requests of the largest size that are still arriving.
	maxReceivingBytes = 64 << 20
	// maxTopologyRequestBytes limits a request of ApplyTopology. The file of a city has 8 MB. It also limits those of a restore, which
	// cannot split a lineage, or a receipt of up to 8 MiB.
	maxTopologyRequestBytes = 48 << 20
	// A node holds up to five copies of a request of ApplyTopology, which may therefore have 1/applyRequestDivisor of its memory limit.
	// The decoded file takes the node's free memory, and at least 1/topologyBudgetDivisor of the limit.
	applyRequestDivisor, topologyBudgetDivisor = 12, 4
	// maxChangesRequestBytes holds a name and a cursor for each of topology.MaxTileCount tiles with the longest names, also as JSON.
	maxChangesRequestBytes = 20 << 20
	// maxResponseBytes limits large read responses that clients have not received yet.
	maxResponseBytes = 256 << 20
	// maxWatchEventBytes is the same for watch events, which wait for it.
	maxWatchEventBytes = 64 << 20
	// maxChangeBytes limits the large requests that change streams read from the node's logs, and those that they relay. The streams
	// wait for both. With one limit, two nodes that relay for each other could each hold what the other waits for.
	maxChangeBytes = 64 << 20
	// maxStripCacheBytes holds the encodings of 250,000 cells that were read. It shrinks with the four limits above.
	maxStripCacheBytes = 24 << 20
	// maxDeltaBaseBytes indexes about 500,000 cells that clients have read, and shrinks likewise.
	maxDeltaBaseBytes = 8 << 20
	// fullMemoryLimit is the memory of a node from which the four limits on bytes have these values, and together take a
	// third of it. Below, they shrink in proportion. The rest is for the node's state, uncounted copies and garbage.
	fullMemoryLimit = clientBytesDivisor * (maxPendingWriteBytes + maxReceivingBytes + maxResponseBytes + maxWatchEventBytes)
	// clientBytesDivisor gives the share of the memory limit that those four and the calls have together.
	clientBytesDivisor = 3
	// minCountedBytes is the size from which a message counts against these limits. callOverheadBytes covers smaller ones.
	minCountedBytes = quota.MinEvictedBytes
	// largeMessageBytes is the size from which a message is converted and sent apart from others.
	largeMessageBytes = 64 << 10
	// callOverheadBytes is the memory of an HTTP call's goroutines and buffers. With its headers and decoded request, it
	// counts against a limit of 1/callBytesDivisor of the node's memory, or defaultCallBytes without a memory limit.
	callOverheadBytes, callBytesDivisor, defaultCallBytes = 24 << 10, 4, 2 << 30
	// The unread request buffers of HTTP/2 may take 1/bufferBytesDivisor of the memory limit, or defaultBufferBytes. Beyond that, connections are paused.
	bufferBytesDivisor, defaultBufferBytes = 12, 1 << 30
	// maxSoleResponseDivisor limits the only response of a node with a memory limit, which may exceed maxResponseBytes.
	maxSoleResponseDivisor = 5
	// maxNodeCallCount limits the reads and status calls that wait for the node. It admits the city's
	// reads on one node while every one of them runs into a timeout of 500 ms.
	maxNodeCallCount = 8192
	// maxUnaryCallCount limits the goroutines of unary calls, whatever they wait for.
	maxUnaryCallCount = 16384
	// maxStreamCount admits several watches and write streams for each of 2,000 tiles on one node.
	maxStreamCount = 16384
	// maxForwardedCount limits the calls that wait for another node, and the tiles for which write streams queue.
	maxForwardedCount = 8192
	// maxConnectionCount limits the accepted connections, and the dialed ones. A low limit on descriptors
	// lowers both.
	maxConnectionCount = 8192
	// The limits on anonymous connections and calls are this fraction of those on connections and on unadmitted calls.
	anonymousConnectionDivisor, anonymousCallDivisor = 4, 16
	// maxUnadmittedCallCount limits the HTTP/2 calls that no other limit counts: health checks, files, refusals, and
	// calls whose last bytes wait for the client.
	maxUnadmittedCallCount = 16384
	minUnadmittedCallCount = 1024
	maxHeaderBytes         = 16 << 10

	// streamWindowBytes carries 50 MB/s over a 10 ms round trip. The connection's window is four
	// times that, so that one stream under backpressure does not stall the others.
	streamWindowBytes     = 512 << 10
	connectionWindowBytes = 4 * streamWindowBytes
	// The window of a forwarded watch is the memory limit divided by watchWindowDivisor, from minWatchWindowBytes to
	// peer.DefaultWindowBytes. It then counts as part of the call.
	watchWindowDivisor, minWatchWindowBytes = 32 << 10, 32 << 10
	// maxFrameBytes is also the buffer that a caller with net/http keeps for each open stream. The default makes that 512 KiB.
	maxFrameBytes = 16 << 10
)

// Timeouts that release what a slow or dead client holds.
const (
	headerTimeout = 10 * time.Second
	// transferTimeout admits the largest request at 1.2 Mbit/s.
	transferTimeout = 30 * time.Second
	idleTimeout     = 2 * time.Minute
	pingInterval    = 30 * time.Second
	// lingerDuration lets the last responses leave before a shutdown closes the connections.
	lingerDuration = 100 * time.Millisecond
	// streamPollInterval is the delay that waitForStreams may add to a shutdown.
	streamPollInterval = 5 * time.Millisecond
	// eventLoopTimeout is how long a status call waits for a stalled event loop.
	eventLoopTimeout = time.Second
)

// limits holds the state of the node-wide limits.
type limits struct {
	// sharedPendingBytes is the usage of pendingWriteBytes from which clients are slowed down.
	sharedPendingBytes int64

	// applyRequestBytes limits a request of ApplyTopology. minTopologyBudgetBytes is 0 without a memory limit.
	applyRequestBytes      int
	minTopologyBudgetBytes int64

	// watchWindowBytes is what a forwarded watch may buffer, of which callBytes counts countedWindowBytes.
	watchWindowBytes, countedWindowBytes int

	pendingWriteBytes, callBytes, bufferBytes      *quota.Limit
	receivingBytes, responseBytes, watchEventBytes *quota.Memory
	changeRecordBytes, changeRelayBytes            *quota.Memory
	nodeCalls, unaryCalls, streams                 *quota.Limit
	forwardedCalls, forwardedTiles                 *quota.Limit
	// connections counts an eviction as a refusal. streamConnections counts those that carry a watch or a
	// call of WriteStream.
	connections, streamConnections, dialedConnections *quota.Limit
	connectionPool                                    *quota.ConnectionPool

	stripCache *codec.StripCache
	deltaBases *deltaBases
}

// newLimits takes a memoryLimit of 0 for none.
func newLimits(descriptorLimit, memoryLimit int64) limits {
	scale := func(maxBytes int64) int64 {
		return maxBytes * min(cmp.Or(memoryLimit, fullMemoryLimit), fullMemoryLimit) / fullMemoryLimit
	}
	acceptedCount, dialedCount := divideDescriptors(descriptorLimit)
	acceptedCount = min(acceptedCount, max(scale(maxConnectionCount), minConnectionCount))
	unadmittedCount := max(scale(maxUnadmittedCallCount), minUnadmittedCallCount)
	pool := quota.NewConnectionPool(quota.ConnectionLimits{
		All:             quota.NewLimit("connections", acceptedCount),
		Streams:         quota.NewLimit("stream_connections", acceptedCount-acceptedCount/8),
		Anonymous:       quota.NewLimit("anonymous_connections", max(acceptedCount/anonymousConnectionDivisor, minConnectionCount)),
		UnadmittedCalls: quota.NewLimit("unadmitted_calls", unadmittedCount),
		AnonymousCalls:  quota.NewLimit("anonymous_calls", unadmittedCount/anonymousCallDivisor),
	})
	l := limits{
		sharedPendingBytes: min(sharedPendingBytes, scale(maxPendingWriteBytes)/2),

		applyRequestBytes:      maxTopologyRequestBytes,
		minTopologyBudgetBytes: memoryLimit / topologyBudgetDivisor,

		connections:       pool.All,
		streamConnections: pool.Streams,
		connectionPool:    pool,
		dialedConnections: quota.NewLimit("dialed_connections", dialedCount),
		pendingWriteBytes: quota.NewLimit("pending_write_bytes", scale(maxPendingWriteBytes)),
		receivingBytes:    quota.NewMemory("receiving_bytes", scale(maxReceivingBytes)),
		responseBytes:     quota.NewMemory("response_bytes", scale(maxResponseBytes)),
		nodeCalls:         quota.NewLimit("pending_reads", maxNodeCallCount),
		unaryCalls:        quota.NewLimit("unary_calls", maxUnaryCallCount),
		streams:           quota.NewLimit("streams", maxStreamCount),
		forwardedCalls:    quota.NewLimit("forwarded_calls", maxForwardedCount),
		forwardedTiles:    quota.NewLimit("forwarded_tiles", maxForwardedCount),
		watchEventBytes:   quota.NewMemory("watch_event_bytes", scale(maxWatchEventBytes)),
		changeRecordBytes: quota.NewMemory("change_record_bytes", scale(maxChangeBytes)),
		changeRelayBytes:  quota.NewMemory("change_relay_bytes", scale(maxChangeBytes)),
		callBytes:         quota.NewLimit("call_bytes", cmp.Or(memoryLimit/callBytesDivisor, defaultCallBytes)),
		stripCache:        codec.NewStripCache(int(scale(maxStripCacheBytes))),
		deltaBases:        newDeltaBases(int(scale(maxDeltaBaseBytes))),
		bufferBytes:       quota.NewLimit("buffer_bytes", cmp.Or(memoryLimit/bufferBytesDivisor, defaultBufferBytes)),
		watchWindowBytes:  peer.DefaultWindowBytes,
	}
	if memoryLimit > 0 {
		l.applyRequestBytes = int(min(max(memoryLimit/applyRequestDivisor, codec.MaxRequestBytes), maxTopologyRequestBytes))
		l.responseBytes.MaxSoleAmount = memoryLimit / maxSoleResponseDivisor
		l.watchWindowBytes = int(min(max(memoryLimit/watchWindowDivisor, minWatchWindowBytes), peer.DefaultWindowBytes))
		l.countedWindowBytes = l.watchWindowBytes
		quota.ShareCapacity("client_bytes", memoryLimit/clientBytesDivisor,
			[]*quota.Limit{l.callBytes, l.pendingWriteBytes, l.bufferBytes}, []*quota.Memory{l.receivingBytes, l.responseBytes, l.watchEventBytes})
	}
	return l
}

// listCallQuotas returns the quotas that are unused while no call is open.
func (l *limits) listCallQuotas() []*quota.Limit {
	return []*quota.Limit{
		l.pendingWriteBytes, l.callBytes, l.bufferBytes, l.receivingBytes.Limit, l.responseBytes.Limit, l.watchEventBytes.Limit,
		l.changeRecordBytes.Limit, l.changeRelayBytes.Limit, l.nodeCalls, l.unaryCalls, l.streams, l.streamConnections, l.forwardedCalls, l.forwardedTiles,
	}
}
