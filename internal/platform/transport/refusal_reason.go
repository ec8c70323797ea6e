package transport

import "time"

// refusalReasonLifetime exceeds the interval of a refused peer's handshakes.
const refusalReasonLifetime = 3 * time.Second

// refusalReason explains a refused handshake that keeps the node from serving. The node itself sees only a silent peer, and would
// advise declaring it lost.
type refusalReason struct {
	description string
	refusedAt   time.Time
}

func (e *endpoint) recordRefusal(description string) {
	e.refusalReason.Store(&refusalReason{description: description, refusedAt: e.now})
}

// DescribeRefusedPeer returns why the node refuses a peer that it waits for, or "". Any goroutine may call it.
func (t *Transport) DescribeRefusedPeer(now time.Time) string {
	if reason := t.endpoint.refusalReason.Load(); reason != nil && now.Sub(reason.refusedAt) < refusalReasonLifetime {
		return reason.description
	}
	return ""
}
