package clusterstate

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// appendDocument appends the document of a delta:
//
//	| Revision: v | Generation: v | OverlapCount: v | FieldVersion: v | FieldsRevision: v |
//	| HasRemovals: 1 | Outline: bytes | Overlaps: bytes | count: v | (Tile: 8, Strip: 8, revision: v) ... |
func appendDocument(buffer []byte, document *Document) []byte {
	buffer = codec.AppendVarints(buffer, document.Revision, document.Generation, document.OverlapCount, document.FieldVersion, document.FieldsRevision)
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendFlags(buffer, document.HasRemovals), document.Outline), document.Overlaps)
	return appendJoins(buffer, document.JoinRevisions)
}

func appendJoins(buffer []byte, joins map[topology.Membership]uint64) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(joins)))
	for _, join := range slices.SortedFunc(maps.Keys(joins), func(a, b topology.Membership) int {
		return cmp.Or(cmp.Compare(a.Tile, b.Tile), cmp.Compare(a.Strip, b.Strip))
	}) {
		buffer = codec.AppendVarints(codec.AppendFixed(codec.AppendFixed(buffer, join.Tile), join.Strip), joins[join])
	}
	return buffer
}

func readDocument(d *deltaDecoder) *Document {
	document := &Document{Revision: d.ReadVarint(), Generation: d.ReadVarint(), OverlapCount: d.ReadVarint(), FieldVersion: d.ReadVarint(), FieldsRevision: d.ReadVarint()}
	d.ReadFlags(&document.HasRemovals)
	document.Outline, document.Overlaps = bytes.Clone(d.ReadBytes()), bytes.Clone(d.ReadBytes())
	document.JoinRevisions = map[topology.Membership]uint64{}
	for range d.ReadCount(17) {
		join := topology.Membership{Tile: cell.TileID(d.ReadFixed()), Strip: topology.StripID(d.ReadFixed())}
		document.JoinRevisions[join] = d.ReadVarint()
	}
	return document
}
