package link

import "time"

// slowPeriodFactor is the time for which all replies must be slow, in units of SlowRoundTrip. A slow disk delays only some
// kinds of reply, and a busy processor lets some through quickly, so only distance or a standing queue lasts that long.
const slowPeriodFactor = 20

// slowReplies describes the consecutive slow replies that the node has received last, from any peers.
type slowReplies struct{ firstReceivedAt, lastSentAt time.Duration }

// RecordRoundTrip notes another node's reply to a request that was sent at sentAt.
func (l *Link) RecordRoundTrip(sentAt time.Duration) {
	s := &l.slowReplies
	if l.clock.Now-sentAt < l.SlowRoundTrip {
		*s = slowReplies{}
		return
	}
	if s.lastSentAt = max(s.lastSentAt, sentAt); s.firstReceivedAt == 0 {
		s.firstReceivedAt = l.clock.Now
	}
}

// IsSlow reports that every recent round trip of the node has taken at least SlowRoundTrip.
func (l *Link) IsSlow() bool {
	return l.slowReplies.lastSentAt-l.slowReplies.firstReceivedAt >= slowPeriodFactor*l.SlowRoundTrip
}
