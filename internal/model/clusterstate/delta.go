package clusterstate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A delta takes a state from any revision at or above From to Revision. The same encoding is a record of the
// cluster state's log, an entry on each node's disk, and a peer message. It is part of stored format 2.
//
//	| deltaType: 1 | From: v | Revision: v | Origin: 8 | Controller: 8 | ControllerTenure: v |
//	| count: v | Drained: bytes ... | count: v | Retiring: 8 ... | has document: 1 | Document, if flagged |
//	| count: v | Placements |
//
//	Document:  | Revision: v | Generation: v | OverlapCount: v | FieldVersion: v | FieldsRevision: v |
//	           | HasRemovals: 1 | Outline: bytes | Overlaps: bytes | count: v | (Tile: 8, Strip: 8, revision: v) ... |
//	Placement: | Tile: 8 | Revision: v | DefinitionRevision: v | CreatedRevision: v | Definition: 8 |
//	           | Goal: 8 | Added: 8 | IsNew: 1 | count: v | Replicas: 8 ... |
//
// With a document it lists every placement, and otherwise those that changed after From.
const deltaType = 1

// ErrGap reports a delta that begins after the state's revision.
var ErrGap = errors.New("the delta begins after the present revision")

func appendNodes(buffer []byte, nodes []topology.NodeID) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(nodes)))
	for _, node := range nodes {
		buffer = codec.AppendFixed(buffer, node)
	}
	return buffer
}

func readNodes(d *codec.Decoder) (nodes []topology.NodeID) {
	for range d.ReadCount(8) {
		nodes = append(nodes, topology.NodeID(d.ReadFixed()))
	}
	return nodes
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

// AppendDelta appends what a state at revision from lacks. From 0 that is everything.
func (s *State) AppendDelta(buffer []byte, from uint64) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(codec.AppendVarints(append(buffer, deltaType), from, s.Revision), s.Origin), s.Controller)
	buffer = codec.AppendVarints(buffer, s.ControllerTenure, uint64(len(s.Drained)))
	for _, machine := range s.Drained {
		buffer = codec.AppendBytes(buffer, machine)
	}
	document, placements := s.Document, s.Placements
	hasDocument := document.Revision > from
	if buffer = codec.AppendFlags(appendNodes(buffer, s.Retiring), hasDocument); hasDocument {
		buffer = codec.AppendVarints(buffer, document.Revision, document.Generation, document.OverlapCount, document.FieldVersion, document.FieldsRevision)
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendFlags(buffer, document.HasRemovals), document.Outline), document.Overlaps)
		buffer = appendJoins(buffer, document.JoinRevisions)
	} else {
		placements = nil
		for _, p := range s.Placements {
			if p.Revision > from {
				placements = append(placements, p)
			}
		}
	}
	buffer = codec.AppendVarints(buffer, uint64(len(placements)))
	for _, p := range placements {
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, p.Tile), p.Revision, p.DefinitionRevision, p.CreatedRevision)
		buffer = codec.AppendFixed(codec.AppendFixed(codec.AppendFixed(buffer, p.Definition), p.Goal), p.Added)
		buffer = appendNodes(codec.AppendFlags(buffer, p.IsNew), p.Replicas)
	}
	return buffer
}

// ApplyDelta returns the state after delta, which is s itself if s is as new. s may be nil. It does not retain delta.
func (s *State) ApplyDelta(delta []byte) (*State, error) {
	d := codec.Decoder{Input: delta}
	if d.ReadUint8() != deltaType {
		d.Fail()
	}
	from := d.ReadVarint()
	next := &State{Revision: d.ReadVarint(), Origin: d.ReadFixed(), Controller: topology.NodeID(d.ReadFixed()), ControllerTenure: d.ReadVarint()}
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
	for range d.ReadCount(1) {
		next.Drained = append(next.Drained, string(d.ReadBytes()))
	}
	var hasDocument bool
	next.Retiring = readNodes(&d)
	if d.ReadFlags(&hasDocument); hasDocument {
		next.Document = readDocument(&d)
	} else if s == nil {
		return s, codec.ErrMalformed
	} else {
		next.Document, next.Placements = s.Document, slices.Clone(s.Placements)
	}
	for range d.ReadCount(37) {
		if p := readPlacement(&d); hasDocument {
			next.Placements = append(next.Placements, p)
		} else if existing := next.Find(p.Tile); existing != nil {
			*existing = p
		} else {
			d.Fail()
		}
	}
	if d.Err != nil {
		return s, d.Err
	}
	if s != nil && next.Document.Revision == s.Document.Revision {
		next.Document = s.Document
	}
	return next, nil
}

func readDocument(d *codec.Decoder) *Document {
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

func readPlacement(d *codec.Decoder) Placement {
	p := Placement{
		Tile: cell.TileID(d.ReadFixed()), Revision: d.ReadVarint(), DefinitionRevision: d.ReadVarint(), CreatedRevision: d.ReadVarint(),
		Definition: d.ReadFixed(), Goal: topology.NodeID(d.ReadFixed()), Added: topology.NodeID(d.ReadFixed()),
	}
	d.ReadFlags(&p.IsNew)
	if p.Replicas = readNodes(d); len(p.Replicas) < 2 {
		d.Fail()
	}
	return p
}
