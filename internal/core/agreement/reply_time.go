package agreement

import "time"

// recordReply times the answer to a message that was sent at sentAt. If answers are late, those that were
// in flight together count once. A pause of either node delays all of them, each would multiply the
// timeout, and the next loss would then outlast a read (journal/false-calm.md).
func (n *neighbour) recordReply(sentAt, now time.Duration) {
	if sentAt < n.lateReplyAt {
		return
	}
	if now-sentAt > n.peer.RoundTrip.GetTimeout(0) {
		n.lateReplyAt = now
	}
	n.peer.RoundTrip.AddSample(now - sentAt)
}
