package agreement

import "slices"

// A node has thousands of endpoints and visits each a few times in a second, so nearly every field that a renewal reads is a
// cache miss. As in section/prefetch.go, the functions here take one step for many endpoints before the next, so that the
// processor waits for those misses together. They change nothing (journal/decisions/write-cost.md).

// prefetchCount endpoints, with their strips and subscriptions, fit in the L1 cache.
const prefetchCount = 32

// discard keeps the compiler from removing the loads that produced its argument.
//
//go:noinline
func discard(uint64) {}

// loadEndpoints loads what a renewal reads. An endpoint may be nil.
func loadEndpoints(endpoints []*Endpoint) {
	for chunk := range slices.Chunk(endpoints, prefetchCount) {
		var sum uint64
		for _, e := range chunk {
			if e != nil {
				sum += e.MessageCount + uint64(len(e.backlog.Strips)) + e.versions.latest.version + e.history.latest.version
				sum += uint64(e.history.replacedAt+e.receivedAt+e.renewalBeganAt) + uint64(len(e.stages)+len(e.subscriptions)) + uint64(e.pairing)
			}
		}
		for _, e := range chunk {
			if e == nil {
				continue
			}
			for _, strip := range e.backlog.Strips {
				sum += strip.GetDigest().Low + uint64(strip.Index)
			}
			if len(e.subscriptions) > 0 {
				s := e.subscriptions[0]
				sum += uint64(s.timeout) + s.last.Digest.Low + s.lastVersion + uint64(s.state)
			}
		}
		discard(sum)
	}
}
