// Package clusterstate defines the state that the controller replicates to every node: the topology, the
// placement of each tile, and the operator's standing orders.
package clusterstate

import (
	"cmp"
	"slices"
	"sort"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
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
	Placements paged.List[*Placement]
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
	ClaimsReset   ClaimsReset
	// Tokens needs version.NamedTokens.
	Tokens     *access.Set
	AuditTrail AuditTrail
	// Withdrawals needs version.CursorRevisions.
	Withdrawals Withdrawals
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
	// IntendedReplicas, unless empty, is what Replicas was before the repairs that no other move has followed,
	// or what it will be after a move of the balancer.
	IntendedReplicas []topology.NodeID
	// TemporaryReplicas are further ones in the sites of Replicas, while the site of one of those is down.
	TemporaryReplicas []topology.NodeID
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

// GetRevision implements paged.Element.
func (p *Placement) GetRevision() uint64 { return p.Revision }

func (s *State) findIndex(tile cell.TileID) (index int, isFound bool) {
	return sort.Find(s.Placements.Len(), func(index int) int { return cmp.Compare(tile, s.Placements.At(index).Tile) })
}

// Find returns the placement of tile, or nil. Other revisions share it, so only Edit may change it.
func (s *State) Find(tile cell.TileID) *Placement {
	if index, isFound := s.findIndex(tile); isFound {
		return s.Placements.At(index)
	}
	return nil
}

// BeginRevision returns a copy with the next revision.
func (s *State) BeginRevision() *State {
	next := *s
	next.Revision, next.Placements = s.Revision+1, s.Placements.Clone()
	return &next
}

// Edit returns the placement of an existing tile for a revision from BeginRevision to change. It has that revision, and its
// own slice of replicas.
func (s *State) Edit(tile cell.TileID) *Placement {
	index, _ := s.findIndex(tile)
	placement := s.Placements.At(index)
	if placement.Revision != s.Revision {
		placement = new(*placement)
		placement.Revision = s.Revision
		s.Placements.Set(index, placement)
	}
	placement.Replicas = slices.Clone(placement.Replicas)
	return placement
}
