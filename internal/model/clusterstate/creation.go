package clusterstate

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CreationOptions holds what the first revision depends on beside the file.
type CreationOptions struct {
	Origin uint64
	// ClusterVersion is version.Highest if it is 0.
	ClusterVersion version.Cluster
	// HasOldData reports that an earlier release has created the tiles. They then stay where the file places them.
	HasOldData bool
	// IsAbsent, unless nil, selects the nodes that get no new replica.
	IsAbsent func(topology.NodeID) bool
}

// Create returns the first revision, which places every tile as the file does, except on absent nodes.
func Create(first *topology.Topology, options CreationOptions) (*State, error) {
	clusterVersion := cmp.Or(options.ClusterVersion, version.Highest)
	if err := checkPropertiesSupported(first.File, clusterVersion); err != nil {
		return nil, err
	}
	change, err := newWholeChange(first, 0, clusterVersion.Supports(version.IndexedTopology))
	if err != nil {
		return nil, err
	}
	change.Document.Revision = 1
	if document := change.Document; document.Indexed != nil {
		document.Indexed = document.Indexed.Stamp(nil, document.Revision)
	}
	placements := make([]*Placement, len(change.Placements))
	for index := range change.Placements {
		p := &change.Placements[index]
		placements[index] = p
		if p.IsNew = !options.HasOldData || p.Tile == topology.StateTile; p.IsNew && options.IsAbsent != nil {
			p.replaceAbsent(first, index, options.IsAbsent)
		}
		if len(p.Replicas) < 2 {
			return nil, errors.New("the nodes that answer are on 1 machine or in 1 site, expected at least 2")
		}
	}
	// A founder needs no controller to confirm its disk.
	var newNodes []topology.NodeID
	for _, node := range first.Nodes {
		if options.IsAbsent != nil && options.IsAbsent(node.ID) {
			newNodes = append(newNodes, node.ID)
		}
	}
	return &State{
		Revision: 1, Origin: options.Origin, ClusterVersion: clusterVersion,
		Document: change.Document, Placements: paged.NewList(placements), NewNodes: newNodes,
	}, nil
}

// replaceAbsent takes the replacements from the nodes at startIndex and after, as far as other machines have any.
func (p *Placement) replaceAbsent(first *topology.Topology, startIndex int, isAbsent func(topology.NodeID) bool) {
	count := len(p.Replicas)
	p.Replicas = slices.DeleteFunc(p.Replicas, isAbsent)
	candidates := placement.Select(first.Nodes, startIndex, func(node *topology.Peer) bool { return !isAbsent(node.ID) })
	for len(p.Replicas) < count {
		var replicas []*topology.Peer
		for _, id := range p.Replicas {
			replicas = append(replicas, first.NodesByID[id])
		}
		node, isFound := placement.Choose(candidates, replicas, nil)
		if !isFound {
			return
		}
		p.Replicas = append(p.Replicas, node.ID)
	}
}
