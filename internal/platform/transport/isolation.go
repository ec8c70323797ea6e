package transport

import (
	"slices"
	"time"
)

// maxOriginCheckCount limits the handshakes that one call of CheckOrigins starts to about 30 ms of CPU.
const maxOriginCheckCount = 64

// SetIsolated sets whether all datagrams are dropped, in both directions. Handshakes continue.
func (t *Transport) SetIsolated(isIsolated bool) { t.endpoint.isIsolated = isIsolated }

// CheckOrigins returns up to maxOriginCheckCount peers that have not shown this node's origin in a handshake, and starts
// one with each. The next Send transmits them.
func (t *Transport) CheckOrigins(now time.Time) (pendingNames []string) {
	e := t.endpoint
	e.now = now
	for _, node := range e.topology.Nodes {
		p := e.getPeer(node.ID)
		if p == nil || slices.ContainsFunc(p.sessions, func(s *session) bool { return s.peerOrigin == e.topology.Origin }) {
			continue
		}
		e.connect(p)
		if pendingNames = append(pendingNames, node.Name); len(pendingNames) == maxOriginCheckCount {
			break
		}
	}
	return pendingNames
}
