package clusterstate

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Losses records the machines that the operator has declared lost, and the forced removals that have relied on that.
// It needs version.LostMachineFences.
//
//	| AbandonmentRevision: v | count: v | (Node: 8, Name: bytes, Revision: v) ... |
type Losses struct {
	// Nodes lists the declared nodes that have not reported to a controller since. A node that the topology has lost
	// stays only if it is fenced.
	Nodes []LostNode
	// AbandonmentRevision is the latest that has abandoned writes, or 0. A node that lacks it may hold their only copies.
	AbandonmentRevision uint64
}

// LostNode is a node of a machine that Revision has declared lost.
type LostNode struct {
	ID       topology.NodeID
	Name     string
	Revision uint64
}

// Find returns nil unless node is declared lost.
func (l *Losses) Find(node topology.NodeID) *LostNode {
	if index := slices.IndexFunc(l.Nodes, func(lost LostNode) bool { return lost.ID == node }); index >= 0 {
		return &l.Nodes[index]
	}
	return nil
}

// IsFenced reports that writes were abandoned while node was declared lost, and that it has not reported since.
func (l *Losses) IsFenced(node topology.NodeID) bool {
	lost := l.Find(node)
	return lost != nil && lost.Revision < l.AbandonmentRevision
}

// Includes reports that the history of s has revision.
func (s *State) Includes(revision uint64) bool {
	return revision <= s.Revision && s.FindGap(revision) == nil
}

const lossesTag SectionTag = 10

func init() { stateSections.register(lossesTag, appendLosses, readLosses) }

func appendLosses(buffer []byte, s *State) []byte {
	if s.Losses.AbandonmentRevision == 0 && len(s.Losses.Nodes) == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, s.Losses.AbandonmentRevision, uint64(len(s.Losses.Nodes)))
	for _, node := range s.Losses.Nodes {
		buffer = codec.AppendVarints(codec.AppendBytes(codec.AppendFixed(buffer, node.ID), node.Name), node.Revision)
	}
	return buffer
}

func readLosses(d *codec.Decoder, s *State) {
	s.Losses.AbandonmentRevision = d.ReadVarint()
	for range d.ReadCount(10) {
		s.Losses.Nodes = append(s.Losses.Nodes, LostNode{topology.NodeID(d.ReadFixed()), string(d.ReadBytes()), d.ReadVarint()})
	}
}
