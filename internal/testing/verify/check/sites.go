package check

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// maxPermanentReplicaCount is that of a tile during a move. A placement with more nodes may have temporary replicas.
const maxPermanentReplicaCount = 4

// shareSite is false in a cluster without sites.
func (e *environment) shareSite(first, second string) bool {
	site := e.findNode(first).site
	return site != "" && site == e.findNode(second).site
}

// mayBypass reports whether cut leaves sender a path to receiver through a node of neither's site.
func (e *environment) mayBypass(cut history.Cut, sender, receiver string) bool {
	for name, relay := range e.nodes {
		if relay.site != "" && !e.shareSite(name, sender) && !e.shareSite(name, receiver) &&
			!slices.Contains(cut.Senders, name) && !slices.Contains(cut.Receivers, name) {
			return true
		}
	}
	return false
}
