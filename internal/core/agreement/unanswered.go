package agreement

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// minUnansweredDuration exceeds a failover and a few lost datagrams.
const minUnansweredDuration = 500 * time.Millisecond

// ListUnansweringNodes returns the sorted nodes that own a neighbour and have stopped answering, as behind a cut.
// It sends nothing, so an idle overlap counts only after its next probe.
func (g *Engine) ListUnansweringNodes() (nodes []topology.NodeID) {
	for _, n := range g.neighbours {
		isUnanswered := func(e *Endpoint) bool {
			return e.contact == contactFailing && e.HasFailedFor(minUnansweredDuration) ||
				n.peer.IsSilent() && g.Clock.Now-n.peer.LastHeardAt >= minUnansweredDuration
		}
		if !n.peer.IsSelf() && slices.ContainsFunc(n.endpoints, isUnanswered) {
			nodes = append(nodes, n.peer.ID)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
