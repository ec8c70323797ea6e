package clusterstate

import (
	"errors"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A delta takes a state from any revision at or above From to Revision. The same encoding is a record of the
// cluster state's log, an entry on each node's disk, and a peer message. It is part of stored format 6.
//
//	| deltaType: 1 | From: v | Revision: v | Header | flags: 1 | Document, if flagged | count: v | Placements |
//	| RemovedTiles and RemovedNames | ClusterVersion+: 1 | Sections+ |
//
//	Header:    | Origin: 8 | Controller: 8 | ControllerEpoch: v | count: v | Drained: bytes ... | count: v | Retiring: 8 ... |
//	           | QuorumMinEpoch*: v | Departure* | history, see appendHistory |
//	Document:  see appendDocument.
//	Placement: | Tile: 8 | Revision: v | DefinitionRevision: v | CreatedRevision: v | Definition: 8 |
//	           | Goal: 8 | Added: 8 | IsNew: 1 | count: v | Replicas: 8 ... |
//	           | MinEpoch*: v | RemovalRevision*: v | AttemptRevision*: v | SkipsReturnDelay*, has former replicas: 1 |
//	           | count: v | FormerReplicas: 8 ... |, if flagged; then | Sections+ |
//	Sections:  see section.
//
// The flags are: it has a document; that is indexed+; it lists only the placements that changed after From although it has
// a document+. Without a document it lists only those too.
const (
	deltaType = 5
	// format5DeltaType is written until the finalization. It lacks the fields that are marked with + above, and the removals
	// if there are none.
	format5DeltaType = 4
	// The types of earlier stored formats are only decoded: their records remain in the cluster state's log.
	// Formats 2 and 3 lack the history, and format 2 also the fields that are marked with * above.
	format4DeltaType = 3
	format3DeltaType = 2
	format2DeltaType = 1
)

// deltaDecoder reads a delta of any type.
type deltaDecoder struct {
	codec.Decoder
	isFormat2, hasHistory, isFormat5, hasSections bool
}

// ErrGap reports a delta that begins after the state's revision.
var ErrGap = errors.New("the delta begins after the present revision")

func appendNodes(buffer []byte, nodes []topology.NodeID) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(nodes)))
	for _, node := range nodes {
		buffer = codec.AppendFixed(buffer, node)
	}
	return buffer
}

func readNodes(d *deltaDecoder) (nodes []topology.NodeID) {
	for range d.ReadCount(8) {
		nodes = append(nodes, topology.NodeID(d.ReadFixed()))
	}
	return nodes
}

// AppendDelta appends what a state at revision from lacks. From 0, or from inside a gap, that is everything.
func (s *State) AppendDelta(buffer []byte, from uint64) []byte {
	if s.FindGap(from) != nil {
		from = 0
	}
	encodedType, hasSections := byte(format5DeltaType), s.ClusterVersion.Supports(version.Finalization)
	if hasSections {
		encodedType = deltaType
	}
	buffer = appendHeader(codec.AppendVarints(append(buffer, encodedType), from, s.Revision), s)
	hasDocument := s.Document.Revision > from
	isIndexed := hasDocument && s.Document.Indexed != nil
	isPartial := isIndexed && from != 0 && from >= s.Document.RemovalsSince
	buffer = codec.AppendFlags(buffer, hasDocument, isIndexed, isPartial)
	if hasDocument {
		buffer = appendDocument(buffer, s.Document, from)
	}
	var placements []*Placement
	if hasDocument && !isPartial {
		placements = s.Placements.ToSlice()
	} else {
		placements = s.Placements.ListChangedAfter(from)
	}
	buffer = codec.AppendVarints(buffer, uint64(len(placements)))
	for _, p := range placements {
		buffer = placementSections.appendSections(appendPlacement(buffer, p), p, 0, hasSections)
	}
	buffer = appendRemovals(buffer, s.RemovedTiles, s.RemovedNames, !hasSections)
	if hasSections {
		buffer = append(buffer, byte(s.ClusterVersion))
	}
	return stateSections.appendSections(buffer, s, from, hasSections)
}

// CountDocumentBytes returns about the size of the topology in the delta from revision from, without encoding it.
func (s *State) CountDocumentBytes(from uint64) int {
	if s.FindGap(from) != nil {
		from = 0
	}
	switch d := s.Document; {
	case d.Revision <= from:
		return 0
	case d.Indexed == nil:
		return len(d.Outline) + len(d.Overlaps) + len(d.Lineage)
	default:
		return d.Indexed.CountBytes(from)
	}
}

// ApplyDelta returns the state after delta, which is s itself if s is as new. s may be nil. It does not retain delta.
func (s *State) ApplyDelta(delta []byte) (*State, error) {
	d := deltaDecoder{Decoder: codec.Decoder{Input: delta}}
	switch d.ReadUint8() {
	case format2DeltaType:
		d.isFormat2 = true
	case format3DeltaType:
	case format4DeltaType:
		d.hasHistory = true
	case format5DeltaType:
		d.hasHistory, d.isFormat5 = true, true
	case deltaType:
		d.hasHistory, d.isFormat5, d.hasSections = true, true, true
	default:
		d.Fail()
	}
	from := d.ReadVarint()
	next := &State{Revision: d.ReadVarint()}
	readHeader(&d, next)
	switch {
	case d.Err != nil:
		return s, d.Err
	case s != nil && s.Origin != next.Origin:
		return s, fmt.Errorf("the cluster state has origin %x, expected %x: two groups of nodes have each created one", next.Origin, s.Origin)
	case next.Revision <= s.GetRevision():
		return s, nil
	case from > s.GetRevision():
		return s, ErrGap
	}
	readDocumentAndPlacements(&d, next, s)
	next.RemovedTiles, next.RemovedNames = readRemovals(&d)
	s.inheritIncrementalFields(next, from)
	readExtensions(&d, next, from)
	if d.Err != nil {
		return s, d.Err
	}
	if !d.hasHistory && next.Document.Revision > 1 {
		// Those formats did not list the names that they removed.
		next.RemovedNames = []RemovedNames{{Tile: topology.AllTiles, Revision: next.Document.Revision}}
	}
	if s != nil && next.Document.Revision == s.Document.Revision {
		next.Document = s.Document
	}
	return next, nil
}

// readDocumentAndPlacements sets those of next. base is the receiver's state, or nil.
func readDocumentAndPlacements(d *deltaDecoder, next, base *State) {
	var hasDocument, isIndexed, isPartial bool
	d.ReadFlags(&hasDocument, &isIndexed, &isPartial)
	if base == nil && (!hasDocument || isPartial) {
		d.Fail()
		return
	}
	if !hasDocument {
		next.Document, next.Placements = base.Document, base.Placements.Clone()
		for _, p := range readPlacements(d) {
			index, isFound := next.findIndex(p.Tile)
			if !isFound {
				d.Fail()
				return
			}
			next.Placements.Set(index, p)
		}
		return
	}
	next.Document = readDocument(d)
	if isIndexed {
		readIndexedPart(d, next.Document, base)
	}
	if isPartial {
		next.Placements = mergePlacements(base.Placements, next.Document.Removals, readPlacements(d))
	} else {
		next.Placements = paged.NewList(readPlacements(d))
	}
}

// readExtensions reads what follows the removals.
func readExtensions(d *deltaDecoder, s *State, from uint64) {
	if !d.hasSections {
		s.ClusterVersion = version.Lowest
		return
	}
	s.ClusterVersion = version.Cluster(d.ReadUint8())
	if !s.ClusterVersion.Supports(version.Finalization) || s.ClusterVersion > version.Highest {
		d.Fail()
	}
	stateSections.readSections(&d.Decoder, s, from)
}

func appendHeader(buffer []byte, s *State) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(buffer, s.Origin), s.Controller)
	buffer = codec.AppendVarints(buffer, s.ControllerEpoch, uint64(len(s.Drained)))
	for _, machine := range s.Drained {
		buffer = codec.AppendBytes(buffer, machine)
	}
	buffer = appendNodes(buffer, s.Retiring)
	buffer = codec.AppendVarints(buffer, s.QuorumMinEpoch)
	return appendHistory(appendDeparture(buffer, s), s)
}

func readHeader(d *deltaDecoder, s *State) {
	s.Origin, s.Controller, s.ControllerEpoch = d.ReadFixed(), topology.NodeID(d.ReadFixed()), d.ReadVarint()
	for range d.ReadCount(1) {
		s.Drained = append(s.Drained, string(d.ReadBytes()))
	}
	s.Retiring = readNodes(d)
	if !d.isFormat2 {
		s.QuorumMinEpoch = d.ReadVarint()
		readDeparture(d, s)
	}
	if d.hasHistory {
		readHistory(d, s)
	}
}

func appendPlacement(buffer []byte, p *Placement) []byte {
	buffer = codec.AppendVarints(codec.AppendFixed(buffer, p.Tile), p.Revision, p.DefinitionRevision, p.CreatedRevision)
	buffer = codec.AppendFixed(codec.AppendFixed(codec.AppendFixed(buffer, p.Definition), p.Goal), p.Added)
	buffer = appendNodes(codec.AppendFlags(buffer, p.IsNew), p.Replicas)
	hasFormerReplicas := len(p.FormerReplicas) > 0
	buffer = codec.AppendFlags(codec.AppendVarints(buffer, p.MinEpoch, p.RemovalRevision, p.AttemptRevision), p.SkipsReturnDelay, hasFormerReplicas)
	if hasFormerReplicas {
		buffer = appendNodes(buffer, p.FormerReplicas)
	}
	return buffer
}

func readPlacements(d *deltaDecoder) []*Placement {
	placements := make([]*Placement, d.ReadCount(37))
	for index := range placements {
		placements[index] = readPlacement(d)
	}
	return placements
}

func readPlacement(d *deltaDecoder) *Placement {
	p := &Placement{
		Tile: cell.TileID(d.ReadFixed()), Revision: d.ReadVarint(), DefinitionRevision: d.ReadVarint(), CreatedRevision: d.ReadVarint(),
		Definition: d.ReadFixed(), Goal: topology.NodeID(d.ReadFixed()), Added: topology.NodeID(d.ReadFixed()),
	}
	d.ReadFlags(&p.IsNew)
	if p.Replicas = readNodes(d); len(p.Replicas) < 2 {
		d.Fail()
	}
	if d.isFormat2 {
		// Any change may have removed a replica, so the tile needs a first minimum epoch.
		p.RemovalRevision = p.Revision
	} else {
		p.MinEpoch, p.RemovalRevision, p.AttemptRevision = d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
		var hasFormerReplicas bool
		if d.ReadFlags(&p.SkipsReturnDelay, &hasFormerReplicas); hasFormerReplicas {
			p.FormerReplicas = readNodes(d)
		}
	}
	if d.hasSections {
		placementSections.readSections(&d.Decoder, p, 0)
	}
	return p
}
