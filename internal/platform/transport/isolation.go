package transport

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxOriginCheckCount limits the handshakes that one call of CheckOrigins starts to about 30 ms of CPU.
	maxOriginCheckCount = 64
	// One call also repeats the handshake with refreshCount random peers whose session is older than refreshAge, because
	// a controller may have confirmed them since.
	refreshCount = 2
	refreshAge   = 500 * time.Millisecond
)

// Isolation says what a node withholds from its peers while its directory is not known to be the right one.
type Isolation uint8

const (
	// NotIsolated is the normal operation.
	NotIsolated Isolation = iota
	// WithoutDatagrams drops all datagrams, in both directions. Handshakes continue.
	WithoutDatagrams
	// WithoutSessions also completes no handshake, so that no peer counts the node as running on its directory. Its
	// initiations still tell the nodes of another cluster about it.
	WithoutSessions
)

// OriginCheck is the result of CheckOrigins.
type OriginCheck struct {
	// PendingNames holds up to maxOriginCheckCount peers that have not shown this node's origin in a handshake.
	PendingNames []string
	// ConfirmedNames holds the peers that have shown it, and that a controller had confirmed by then.
	ConfirmedNames []string
	// HasAdmittedPeer reports that one which has shown it has also sent a datagram, and so is not isolated.
	HasAdmittedPeer bool
}

// SetIsolation takes effect at once. Call it with WithoutSessions only before the first Receive.
func (t *Transport) SetIsolation(isolation Isolation) { t.endpoint.isolation = isolation }

// CheckOrigins starts a handshake with each pending peer. The next Send transmits them.
func (t *Transport) CheckOrigins(now time.Time) OriginCheck {
	t.endpoint.now = now
	return t.endpoint.checkOrigins()
}

func (e *endpoint) checkOrigins() (check OriginCheck) {
	for _, node := range e.topology.Nodes {
		p := e.getPeer(node.ID)
		switch {
		case p == nil:
		case slices.ContainsFunc(p.sessions, e.showsOwnOrigin):
			check.HasAdmittedPeer = check.HasAdmittedPeer || p.isAdmitted
			if p.introduction.isConfirmed {
				check.ConfirmedNames = append(check.ConfirmedNames, node.Name)
			}
		case len(check.PendingNames) < maxOriginCheckCount:
			check.PendingNames = append(check.PendingNames, node.Name)
			e.connect(p)
		}
	}
	for range refreshCount {
		p := e.getPeer(e.topology.Nodes[rand.IntN(len(e.topology.Nodes))].ID)
		if p != nil && (len(p.sessions) == 0 || e.now.Sub(p.sessions[len(p.sessions)-1].createdAt) >= refreshAge) {
			e.connect(p)
		}
	}
	return check
}

func (e *endpoint) showsOwnOrigin(s *session) bool {
	return s.introduction.Origin == e.topology.Origin && !s.isClaim
}
