package link

import "time"

// Datagrams that wait in front of an overloaded core cause timeouts, and the probes after those lengthen the queue. A node with many
// peers would then stay overloaded with no load at all. The protocols that test a peer therefore slow down while either end is known
// to have such a queue (journal/decisions/overload-recovery.md).

const (
	// MinOverloadDelay is the wait from which a core counts as overloaded.
	MinOverloadDelay = 200 * time.Millisecond
	// A peer stays overloaded for overloadFactor times such a wait, since a full queue drops most of the evidence.
	overloadFactor      = 4
	maxOverloadDuration = 4 * time.Second
	// A request and its reply may each meet a queue like this node's. lagTimeoutFactor leaves half as much again.
	lagTimeoutFactor = 3
	maxTimeoutLag    = time.Second
)

// RecordLag takes the time for which this node has left datagrams unread.
func (l *Link) RecordLag(lag time.Duration) {
	if lag >= MinOverloadDelay {
		if l.GetLag() == 0 {
			l.lagBeganAt = l.clock.Now
		}
		l.lag, l.lagRecordedAt = lag, l.clock.Now
	}
}

// GetLag returns the latest lag of this node if that is an overload and may still last, or else 0.
func (l *Link) GetLag() time.Duration {
	if l.clock.Now-l.lagRecordedAt < MinOverloadDelay {
		return l.lag
	}
	return 0
}

// getLagTimeout returns the least timeout while this node's own queue lasts. A shorter one would repeat every request, and the
// answers would keep the queue full. A stall leaves no queue, however often it recurs, so only the time since the last one counts.
func (l *Link) getLagTimeout() time.Duration {
	return lagTimeoutFactor * min(l.GetLag(), l.lagRecordedAt-l.lagBeganAt, maxTimeoutLag)
}

// GetOverloadDuration returns how long a node counts as overloaded after a datagram has waited there for queueDelay.
func GetOverloadDuration(queueDelay time.Duration) time.Duration {
	if queueDelay < MinOverloadDelay {
		return 0
	}
	return min(overloadFactor*queueDelay, maxOverloadDuration)
}

// RecordQueueDelay takes the time for which the latest request has waited in front of the peer's core.
func (p *Peer) RecordQueueDelay(queueDelay time.Duration) {
	p.overloadedUntil = p.link.clock.Now + GetOverloadDuration(queueDelay)
}

// IsOverloaded reports the result of RecordQueueDelay.
func (p *Peer) IsOverloaded() bool { return p.link.clock.Now < p.overloadedUntil }

// IsPathOverloaded reports that the peer or this node is overloaded.
func (p *Peer) IsPathOverloaded() bool { return p.IsOverloaded() || p.link.GetLag() > 0 }
