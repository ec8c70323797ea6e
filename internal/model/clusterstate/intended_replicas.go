package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// intendedReplicasTag marks a section of a placement:
//
//	| count: v | IntendedReplicas: 8 ... |
const intendedReplicasTag SectionTag = 12

func init() {
	placementSections.register(intendedReplicasTag,
		func(buffer []byte, p *Placement) []byte { return appendNodeSection(buffer, p.IntendedReplicas) },
		func(d *codec.Decoder, p *Placement) { p.IntendedReplicas = readNodeSection(d) })
}

// appendNodeSection appends nothing for no nodes.
func appendNodeSection(buffer []byte, nodes []topology.NodeID) []byte {
	if len(nodes) == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, uint64(len(nodes)))
	for _, node := range nodes {
		buffer = codec.AppendFixed(buffer, node)
	}
	return buffer
}

func readNodeSection(d *codec.Decoder) (nodes []topology.NodeID) {
	for range d.ReadCount(8) {
		nodes = append(nodes, topology.NodeID(d.ReadFixed()))
	}
	return nodes
}
