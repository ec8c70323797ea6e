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
	placementSections.register(intendedReplicasTag, appendIntendedReplicas, readIntendedReplicas)
}

func appendIntendedReplicas(buffer []byte, p *Placement) []byte {
	if len(p.IntendedReplicas) == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, uint64(len(p.IntendedReplicas)))
	for _, node := range p.IntendedReplicas {
		buffer = codec.AppendFixed(buffer, node)
	}
	return buffer
}

func readIntendedReplicas(d *codec.Decoder, p *Placement) {
	for range d.ReadCount(8) {
		p.IntendedReplicas = append(p.IntendedReplicas, topology.NodeID(d.ReadFixed()))
	}
}
