package clusterstate

import (
	"errors"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ErrRemoved reports that a document lacks the node.
var ErrRemoved = errors.New("the cluster's topology no longer has this node")

// LocalizeOutline returns the argument of State.Localize.
func (d *Document) LocalizeOutline(node string) (*topology.Local, error) {
	compiled, err := d.compileOutline()
	if err != nil {
		return nil, err
	}
	return d.localizeCompiled(compiled, node)
}

func (d *Document) compileOutline() (*topology.Topology, error) {
	if d.Indexed != nil {
		return d.Indexed.CompileOutline(d.adjustLineage)
	}
	file, err := decompressFile(d.Outline)
	if err != nil {
		return nil, err
	}
	return d.compileFile(file)
}

func (d *Document) localizeCompiled(compiled *topology.Topology, node string) (*topology.Local, error) {
	if compiled.NodesByName[node] == nil {
		return nil, fmt.Errorf("node %q, generation %d: %w", node, d.Generation, ErrRemoved)
	}
	return compiled.LocalizeOutline(node)
}

// UpdateOutline is Document.LocalizeOutline for a node that has the view baseLocal of the state base, which may be nil. It decodes
// only the tiles whose entries have changed, and copies the others. The default Peer.Backups, which place nothing on a node, then
// ignore the tiles' locations.
func (s *State) UpdateOutline(base *State, baseLocal *topology.Local) (*topology.Local, error) {
	document, node := s.Document, baseLocal.Self.Name
	if base == nil || base.Document.Indexed == nil || document.Indexed == nil {
		return document.LocalizeOutline(node)
	}
	compiled, replacedTiles, err := document.Indexed.CompileOutlineChange(base.Document.Indexed, document.adjustLineage)
	if err != nil {
		return nil, err
	}
	outline, err := document.localizeCompiled(compiled, node)
	if err != nil {
		return nil, err
	}
	outline.SetRoutes(mergeRoutes(baseLocal, replacedTiles, compiled.Routes), outline.StateRoute)
	for placement := range s.Placements.Values() {
		if outline.GetRoute(placement.Tile) == nil {
			// An unchanged entry has another ID: a restore has replaced the tile, or a generation that the node has missed.
			return document.LocalizeOutline(node)
		}
	}
	return outline, nil
}

// mergeRoutes returns the routes of base without replacedTiles, and with added. All lists of routes are in name order.
func mergeRoutes(base *topology.Local, replacedTiles []string, added []topology.Route) []topology.Route {
	isReplaced := make(map[string]bool, len(replacedTiles))
	for _, name := range replacedTiles {
		isReplaced[name] = true
	}
	routes := make([]topology.Route, 0, base.Routes.Len()+len(added))
	for route := range base.Routes.Values() {
		for len(added) > 0 && added[0].Tile <= route.Tile {
			routes, added = append(routes, added[0]), added[1:]
		}
		if !isReplaced[route.Tile] {
			routes = append(routes, *route)
		}
	}
	return append(routes, added...)
}
