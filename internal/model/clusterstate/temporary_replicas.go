package clusterstate

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// temporaryReplicasTag marks a section of a placement:
//
//	| count: v | TemporaryReplicas: 8 ... |
const temporaryReplicasTag SectionTag = 23

func init() {
	placementSections.register(temporaryReplicasTag,
		func(buffer []byte, p *Placement) []byte { return appendNodeSection(buffer, p.TemporaryReplicas) },
		func(d *codec.Decoder, p *Placement) { p.TemporaryReplicas = readNodeSection(d) })
}

// ListAllReplicas returns Replicas and then TemporaryReplicas. The caller must not change the result.
func (p *Placement) ListAllReplicas() []topology.NodeID {
	if len(p.TemporaryReplicas) == 0 {
		return p.Replicas
	}
	return slices.Concat(p.Replicas, p.TemporaryReplicas)
}
