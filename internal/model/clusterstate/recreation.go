package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Recreation is the latest permission to create a tile's lost log again. It needs version.IssuedProducerIDs.
//
//	| Token: 8 | IssueTimeFloor: v |
type Recreation struct {
	// Token is that of the wire.RecreationRequest.
	Token uint64
	// IssueTimeFloor is at least the issue time of every producer that an earlier log of the tile can have admitted.
	IssueTimeFloor uint64
}

const recreationTag SectionTag = 9

func init() { placementSections.register(recreationTag, appendRecreation, readRecreation) }

func appendRecreation(buffer []byte, p *Placement) []byte {
	if p.Recreation == (Recreation{}) {
		return buffer
	}
	return codec.AppendVarints(codec.AppendFixed(buffer, p.Recreation.Token), p.Recreation.IssueTimeFloor)
}

func readRecreation(d *codec.Decoder, p *Placement) {
	p.Recreation = Recreation{Token: d.ReadFixed(), IssueTimeFloor: d.ReadVarint()}
}

func (s *State) findMaxRecreationFloor() (floor uint64) {
	for placement := range s.Placements.Values() {
		floor = max(floor, placement.Recreation.IssueTimeFloor)
	}
	return floor
}

// RetireRecreation follows ApplyChange, which has removed the tile with tileName and placement. The document's lineage
// does not know of recreations, so this puts the range of the tile's successor above that of its latest log.
func (s *State) RetireRecreation(tileName string, placement *Placement) {
	if placement.Recreation.IssueTimeFloor == 0 {
		return
	}
	if s.Document.MaxIssueTimes == nil {
		s.Document.MaxIssueTimes = map[cell.TileID]uint64{}
	}
	s.Document.MaxIssueTimes[topology.NewTileID(tileName)] = topology.ComputeIssueTimeLimit(placement.Recreation.IssueTimeFloor)
}
