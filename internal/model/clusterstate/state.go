// Package clusterstate defines the state that the controller replicates to every node: the topology, the
// placement of each tile, and the operator's standing orders.
package clusterstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// State is one revision. It is immutable once it is shared.
type State struct {
	Revision uint64
	// Origin is the cluster's random ID.
	Origin uint64
	// ClusterVersion gates the features that the previous release lacks.
	ClusterVersion version.Cluster
	Document       *Document
	// Placements is in order of Tile, so that of topology.StateTile is first.
	Placements []Placement
	// Controller and ControllerEpoch name the owner of the cluster state that wrote this revision.
	Controller      topology.NodeID
	ControllerEpoch uint64
	// Drained lists machines in order. Retiring lists the nodes that the next topology removes.
	Drained  []string
	Retiring []topology.NodeID
	// QuorumMinEpoch is the minimum epoch of topology.StateTile that a quorum of the machines has stored; see CountMinEpochQuorums.
	QuorumMinEpoch uint64
	// topology.Local documents the departure.
	Departure         topology.Departure
	DepartureRevision uint64
	RemovedTiles      []RemovedTile
	RemovedNames      []RemovedNames
	// Gaps holds the latest ones, in order. NodesBeforeGap lists the nodes that have not reported a confirmed state since
	// the last gap, and NewNodes those that have not since they were added.
	Gaps           []Gap
	NodesBeforeGap []NodeBeforeGap
	NewNodes       []topology.NodeID
	// MaxOwnerEpoch is less than MaxOwnerEpochStep below the highest owner epoch that any tile has reported.
	MaxOwnerEpoch uint64
	Losses        Losses
	Restore       Restore
}

// Placement says where one tile runs. topology.Route documents the fields that it shares.
type Placement struct {
	Tile                                          cell.TileID
	Revision, DefinitionRevision, CreatedRevision uint64
	Definition                                    uint64
	MinEpoch, RemovalRevision, AttemptRevision    uint64
	SkipsReturnDelay                              bool
	// Replicas has the preferred owner first.
	Replicas []topology.NodeID
	// FormerReplicas lists the nodes that have left Replicas since RemovalRevision was last 0. They may be voters until it
	// is 0 again. The list is empty if an earlier stored format set RemovalRevision.
	FormerReplicas []topology.NodeID
	// IntendedReplicas, unless empty, is what Replicas was before the repairs that no other move has followed.
	IntendedReplicas []topology.NodeID
	// Goal, unless 0, is the node to which the tile is moving. Added, unless 0, is a replica that is being built.
	Goal, Added topology.NodeID
	IsNew       bool
	Recreation  Recreation
}

// RecordReplicaRemoval notes that the placement's present revision removes node from Replicas.
func (p *Placement) RecordReplicaRemoval(node topology.NodeID) {
	if p.RemovalRevision == 0 {
		p.FormerReplicas = nil
	}
	if !p.HasUnknownFormerReplicas() && !slices.Contains(p.FormerReplicas, node) {
		p.FormerReplicas = append(slices.Clip(p.FormerReplicas), node)
	}
	p.RemovalRevision = p.Revision
}

// HasUnknownFormerReplicas reports that any node may be a voter, because a move that an earlier stored format began is incomplete.
func (p *Placement) HasUnknownFormerReplicas() bool {
	return p.RemovalRevision != 0 && len(p.FormerReplicas) == 0
}

// GetRevision returns 0 for nil.
func (s *State) GetRevision() uint64 {
	if s == nil {
		return 0
	}
	return s.Revision
}

// Find returns the placement of tile, or nil.
func (s *State) Find(tile cell.TileID) *Placement {
	if index, isFound := slices.BinarySearchFunc(s.Placements, tile, func(p Placement, tile cell.TileID) int { return cmp.Compare(p.Tile, tile) }); isFound {
		return &s.Placements[index]
	}
	return nil
}

// BeginRevision returns a copy with the next revision. A placement that changes must get that revision and a
// new slice of replicas.
func (s *State) BeginRevision() *State {
	next := *s
	next.Revision, next.Placements = s.Revision+1, slices.Clone(s.Placements)
	return &next
}

// Localize returns a node's view of the state, without the definitions of its tiles. outline must come from
// the state's document. Nodes and fields that previous has alike keep their identity.
func (s *State) Localize(outline, previous *topology.Local) *topology.Local {
	local := *outline
	local.Origin, local.Revision, local.DrainedMachines, local.StripLineages = s.Origin, s.Revision, s.Drained, nil
	local.ClusterVersion = s.ClusterVersion
	local.OverlapCount, local.FieldsRevision = int(s.Document.OverlapCount), s.Document.FieldsRevision
	local.Departure, local.DepartureRevision = s.Departure, s.DepartureRevision
	if outline != previous {
		reuseNodes(&local, previous)
	}
	routes, stateRoute := slices.Clone(outline.Routes), *outline.StateRoute
	replicas := make([]*topology.Peer, 0, (topology.BackupCount+1)*len(s.Placements))
	place := func(route *topology.Route) {
		p, start := s.Find(route.ID), len(replicas)
		for _, node := range p.Replicas {
			replicas = append(replicas, local.NodesByID[node])
		}
		route.Node, route.Replicas = replicas[start], slices.Clip(replicas[start:])
		route.MinEpoch, route.RemovalRevision, route.AttemptRevision, route.SkipsReturnDelay = p.MinEpoch, p.RemovalRevision, p.AttemptRevision, p.SkipsReturnDelay
		route.Revision, route.DefinitionRevision, route.CreatedRevision, route.Definition, route.IsNew = p.Revision, p.DefinitionRevision, p.CreatedRevision, p.Definition, p.IsNew
	}
	for index := range routes {
		place(&routes[index])
	}
	place(&stateRoute)
	local.SetRoutes(routes, &stateRoute)
	return &local
}

func reuseNodes(local, previous *topology.Local) {
	local.Nodes, local.NodesByID, local.NodesByName = slices.Clone(local.Nodes), maps.Clone(local.NodesByID), maps.Clone(local.NodesByName)
	for index, node := range local.Nodes {
		if old := previous.NodesByID[node.ID]; old != nil && old.Domain() == node.Domain() && old.PeerAddress == node.PeerAddress && old.ClientAddress == node.ClientAddress {
			local.Nodes[index], local.NodesByID[node.ID], local.NodesByName[node.Name] = old, old, old
		}
	}
	local.Self = local.NodesByID[local.Self.ID]
}
