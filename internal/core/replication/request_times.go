package replication

import (
	"bytes"
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A reverted owner needs no election. It would append to offsets that it has used already, or abort what it has acknowledged. Each
// replica therefore follows the clock of each peer process in its requests. When the owner A has been reverted:
//
//	A -> C  Append       its time is far below an earlier one, so C holds it back and probes A
//	A -> C  ProbeReply   still below, so C drops the append; after a mere delay it would have stored it now
//	A -> C  Probe        because no acknowledgement arrives
//	C -> A  ProbeReply   has the highest time that C has seen from A, which stops A; see lost_time.go
//
// If A was cut off until its clock had passed that time, the clock has advanced far less than that of C. C then drops its appends
// for distrustTimeout, in which A finds the same and stops. Whatever the clocks show, an append that contradicts the log stops A too.

const (
	// maxReordering is the age, relative to the latest request of its sender, from which a message may be that of a reverted process.
	maxReordering = time.Second
	// uniqueTimeMargin exceeds the lead of timer.Clock.LastUniqueTime over timer.Clock.Now.
	uniqueTimeMargin = 50 * time.Millisecond
	// maxHeldBytes bounds peerClock.heldAppends, apart from the last one.
	maxHeldBytes    = 1 << 20
	distrustTimeout = 2 * witnessTimeout
	// forkedTime is the wire.ProbeReply.ReceiverTime for a process that has contradicted its own log.
	forkedTime time.Duration = math.MaxInt64
)

// peerClock is what the messages of the process with nonce have shown of its monotonic clock.
type peerClock struct {
	nonce      uint64
	latestTime time.Duration
	// referenceTime was received at referenceAt. It is latestTime unless distrustedAt is set.
	referenceTime, referenceAt time.Duration
	// distrustedAt, unless 0, is the time since which the process appears to have lost time.
	distrustedAt time.Duration
	hasForked    bool
	// heldAppends wait for the reply to a probe from heldProbeTime or later, which must show heldLatestTime.
	heldAppends    [][]byte
	heldByteCount  int
	heldProbeTime  uint64
	heldLatestTime time.Duration
}

func (s sender) getPeerClock() *peerClock {
	clock := s.host.peerClocks[s.node.ID]
	if clock == nil || clock.nonce != s.nonce {
		clock = &peerClock{nonce: s.nonce}
		s.host.peerClocks[s.node.ID] = clock
	}
	return clock
}

// recordTime takes the time of a message that arrives at now.
func (c *peerClock) recordTime(requestTime, now time.Duration) {
	if requestTime <= c.latestTime {
		return
	}
	elapsed := now - c.referenceAt
	isBehind := c.latestTime != 0 && elapsed-(requestTime-c.referenceTime) > computeTolerance(elapsed)
	switch c.latestTime = requestTime; {
	case isBehind && c.distrustedAt == 0:
		c.distrustedAt = now
	case !isBehind || now-c.distrustedAt >= distrustTimeout:
		c.referenceTime, c.referenceAt, c.distrustedAt = requestTime, now, 0
	}
}

func (c *peerClock) isOutdated(requestTime time.Duration) bool {
	return requestTime+maxReordering < c.latestTime
}

// getProvenTime returns a time that the process's clock has reached unless it has been reverted.
func (c *peerClock) getProvenTime() time.Duration {
	if c.hasForked {
		return forkedTime
	}
	return c.latestTime - uniqueTimeMargin
}

// admitAppend reports whether the append in body may be stored now.
func (s sender) admitAppend(requestTime time.Duration, body []byte) bool {
	if s.host.getSenderTime() == 0 {
		return true
	}
	clock := s.getPeerClock()
	if clock.recordTime(requestTime, s.host.Clock.Now); !clock.isOutdated(requestTime) {
		return clock.distrustedAt == 0 && !clock.hasForked
	}
	// Without a reply for maxReordering, the probe or the reply was lost.
	if len(clock.heldAppends) == 0 || s.host.Clock.Now-time.Duration(clock.heldProbeTime) > maxReordering {
		clock.heldProbeTime, clock.heldLatestTime = s.sendUntrackedProbe(), clock.latestTime
	}
	if clock.heldByteCount < maxHeldBytes {
		clock.heldAppends, clock.heldByteCount = append(clock.heldAppends, bytes.Clone(body)), clock.heldByteCount+len(body)
	}
	return false
}

// releaseHeldAppends stores or drops the appends for which reply decides.
func (s sender) releaseHeldAppends(reply *wire.ProbeReply) {
	clock := s.getPeerClock()
	if len(clock.heldAppends) == 0 || reply.RequestTime < clock.heldProbeTime {
		return
	}
	bodies := clock.heldAppends
	clock.heldAppends, clock.heldByteCount = nil, 0
	// A node that has yet to install the finalization shows no time.
	if reply.SenderTime != 0 && reply.SenderTime+uniqueTimeMargin < clock.heldLatestTime || clock.distrustedAt != 0 || clock.hasForked {
		return
	}
	for _, body := range bodies {
		var request wire.Append
		if request.Decode(body) == nil {
			_ = s.host.storeAppend(s, request) // Its only error is a malformed request, which is dropped.
		}
	}
}

// contradictsLog reports that request has other bytes than the replica at the same offsets of the same epoch.
func (l *Log) contradictsLog(request *wire.Append) bool {
	from, to := max(request.Offset, l.log.start), min(request.Offset+uint64(len(request.Data)), l.log.end)
	if from >= to || request.Header.Epoch != l.header.Epoch {
		return false
	}
	l.host.message = l.log.read(l.host.message[:0], from, to)
	return !bytes.Equal(l.host.message, request.Data[from-request.Offset:to-request.Offset])
}
