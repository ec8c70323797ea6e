package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// ListDistances implements controller.Source. The file of a node without a cluster state may have sites that the cluster lacks.
func (n *reportSource) ListDistances() wire.Distances {
	if !n.installed.Local.ClusterVersion.Supports(version.Sites) {
		return nil
	}
	return n.host.ListDistances()
}

func (n *Node) handleDistances(message link.Message) error {
	if n.controller == nil {
		return nil
	}
	return n.controller.HandleDistances(message)
}

// ListRelayedPaths implements controller.Source.
func (n *reportSource) ListRelayedPaths() []wire.RelayedPath { return n.host.ListRelayedPaths() }
