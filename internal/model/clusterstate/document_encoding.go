package clusterstate

import (
	"bytes"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// appendDocument appends the document of a delta:
//
//	| Revision: v | Generation: v | OverlapCount: v | FieldVersion: v | FieldsRevision: v | OwnerEpochOffset: v |
//	| Outline: bytes | Overlaps: bytes | Lineage: bytes | count: v | Reversals: 8 ... |
//	| count: v | MaxIssueTimes: (tile: 8, issue time: v) ... |
//	| Indexed, see its AppendDelta | RemovalsSince: v | count: v | Removals: (Tile: 8, Revision: v) ... |, if the delta flags it
//
// Stored formats before 5 lack MaxIssueTimes.
// Stored format 2 has 1 in place of OwnerEpochOffset if a generation had deleted data, and otherwise 0. In place of Lineage
// and Reversals it lists the joins of tiles to strips:
//
//	| count: v | (Tile: 8, Strip: 8, revision: v) ... |
func appendDocument(buffer []byte, document *Document, from uint64) []byte {
	buffer = codec.AppendVarints(buffer, document.Revision, document.Generation, document.OverlapCount, document.FieldVersion, document.FieldsRevision, document.OwnerEpochOffset)
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, document.Outline), document.Overlaps), document.Lineage)
	buffer = codec.AppendVarints(buffer, uint64(len(document.Reversals)))
	for _, hash := range document.Reversals {
		buffer = codec.AppendFixed(buffer, hash)
	}
	buffer = codec.AppendVarints(buffer, uint64(len(document.MaxIssueTimes)))
	for _, tile := range slices.Sorted(maps.Keys(document.MaxIssueTimes)) {
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, tile), document.MaxIssueTimes[tile])
	}
	if document.Indexed == nil {
		return buffer
	}
	buffer = codec.AppendVarints(document.Indexed.AppendDelta(buffer, from), document.RemovalsSince, uint64(len(document.Removals)))
	for _, removal := range document.Removals {
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, removal.Tile), removal.Revision)
	}
	return buffer
}

// readIndexedPart follows readDocument. base is the receiver's state, or nil.
func readIndexedPart(d *deltaDecoder, document *Document, base *State) {
	var baseTopology *indexed.Topology
	if base != nil {
		baseTopology = base.Document.Indexed
	}
	document.Outline, document.Overlaps, document.Lineage = nil, nil, nil
	document.Indexed = indexed.ReadDelta(&d.Decoder, baseTopology)
	document.RemovalsSince = d.ReadVarint()
	for range d.ReadCount(9) {
		document.Removals = append(document.Removals, TileRemoval{cell.TileID(d.ReadFixed()), d.ReadVarint()})
	}
}

func readDocument(d *deltaDecoder) *Document {
	document := &Document{
		Revision: d.ReadVarint(), Generation: d.ReadVarint(), OverlapCount: d.ReadVarint(), FieldVersion: d.ReadVarint(), FieldsRevision: d.ReadVarint(),
		OwnerEpochOffset: d.ReadVarint(), Outline: bytes.Clone(d.ReadBytes()), Overlaps: bytes.Clone(d.ReadBytes()),
	}
	if d.isFormat2 {
		document.OwnerEpochOffset, document.Lineage = ownerEpochMargin, readFormat2Lineage(d, document.Revision, document.OwnerEpochOffset != 0)
		return document
	}
	document.Lineage = bytes.Clone(d.ReadBytes())
	for range d.ReadCount(8) {
		document.Reversals = append(document.Reversals, d.ReadFixed())
	}
	if d.isFormat5 {
		document.MaxIssueTimes = readIssueTimes(d)
	}
	return document
}

func readIssueTimes(d *deltaDecoder) map[cell.TileID]uint64 {
	count := d.ReadCount(9)
	if count == 0 {
		return nil
	}
	issueTimes := make(map[cell.TileID]uint64, count)
	for range count {
		tile := cell.TileID(d.ReadFixed())
		issueTimes[tile] = d.ReadVarint()
	}
	return issueTimes
}

func readFormat2Lineage(d *deltaDecoder, revision uint64, hasRemovals bool) []byte {
	lineage := topology.Lineage{Strips: map[topology.StripID]topology.StripLineage{}, Format2Revision: revision, HasFormat2Removals: hasRemovals}
	for range d.ReadCount(17) {
		join := readMembership(d)
		if lineage.Strips[join.Strip].Joins == nil {
			lineage.Strips[join.Strip] = topology.StripLineage{Joins: map[cell.TileID]uint64{}}
		}
		lineage.Strips[join.Strip].Joins[join.Tile] = d.ReadVarint()
	}
	encoded, err := CompressLineage(lineage)
	if err != nil {
		d.Fail()
	}
	return encoded
}

// appendDeparture appends the departure of a delta's header:
//
//	| DepartureRevision: v | count: v | Leaving: (Tile: 8, Strip: 8) ... | count: v | Sealing: (Tile: 8, Strip: 8) ... |
func appendDeparture(buffer []byte, s *State) []byte {
	buffer = codec.AppendVarints(buffer, s.DepartureRevision)
	for _, memberships := range [][]topology.Membership{s.Departure.Leaving, s.Departure.Sealing} {
		buffer = codec.AppendVarints(buffer, uint64(len(memberships)))
		for _, membership := range memberships {
			buffer = codec.AppendFixed(codec.AppendFixed(buffer, membership.Tile), membership.Strip)
		}
	}
	return buffer
}

func readDeparture(d *deltaDecoder, s *State) {
	s.DepartureRevision = d.ReadVarint()
	for _, memberships := range []*[]topology.Membership{&s.Departure.Leaving, &s.Departure.Sealing} {
		for range d.ReadCount(16) {
			*memberships = append(*memberships, readMembership(d))
		}
	}
}

func readMembership(d *deltaDecoder) topology.Membership {
	return topology.Membership{Tile: cell.TileID(d.ReadFixed()), Strip: topology.StripID(d.ReadFixed())}
}
