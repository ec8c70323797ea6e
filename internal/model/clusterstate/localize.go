package clusterstate

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Localize returns a node's view of the state, without the definitions of its tiles. outline must come from
// the state's document. Nodes that previous has alike keep their identity. It visits every tile.
func (s *State) Localize(outline, previous *topology.Local) *topology.Local {
	local := s.localizeHeader(outline)
	reuseNodes(local, previous)
	routes := make([]topology.Route, outline.Routes.Len())
	for placement := range s.Placements.Values() {
		if placement.Tile != topology.StateTile {
			index := outline.GetRouteIndex(placement.Tile)
			routes[index] = placement.makeRoute(outline.Routes.At(index), local)
		}
	}
	local.ReplaceAllRoutes(routes, new(s.Find(topology.StateTile).makeRoute(outline.StateRoute, local)))
	return local
}

// LocalizeChanges is Localize for the view baseLocal of the state base, which has the same document. It visits only the
// placements that the states do not share.
func (s *State) LocalizeChanges(base *State, baseLocal *topology.Local) *topology.Local {
	local := s.localizeHeader(baseLocal)
	var routes []*topology.Route
	for _, index := range s.Placements.ListDifferentIndexes(base.Placements) {
		placement := s.Placements.At(index)
		routes = append(routes, new(placement.makeRoute(baseLocal.GetRoute(placement.Tile), local)))
	}
	if len(routes) > 0 {
		local.ReplaceRoutes(routes)
	}
	return local
}

// localizeHeader returns a copy of base with all that does not belong to one tile.
func (s *State) localizeHeader(base *topology.Local) *topology.Local {
	local := *base
	local.Origin, local.Revision, local.DrainedMachines = s.Origin, s.Revision, s.Drained
	local.ClusterVersion, local.DocumentRevision = s.ClusterVersion, s.Document.Revision
	local.Tokens = s.Tokens
	local.OverlapCount, local.FieldsRevision = int(s.Document.OverlapCount), s.Document.FieldsRevision
	local.Departure, local.DepartureRevision = s.Departure, s.DepartureRevision
	local.LeavingNodes, local.LostNodes = slices.Clip(s.Retiring), nil
	for _, lost := range s.Losses.Nodes {
		local.LeavingNodes, local.LostNodes = append(local.LeavingNodes, lost.ID), append(local.LostNodes, lost.ID)
	}
	return &local
}

// makeRoute returns a copy of base with the placement, on the nodes of local.
func (p *Placement) makeRoute(base *topology.Route, local *topology.Local) topology.Route {
	route := *base
	replicas := p.ListAllReplicas()
	route.Replicas, route.TemporaryCount = make([]*topology.Peer, len(replicas)), len(p.TemporaryReplicas)
	for index, node := range replicas {
		route.Replicas[index] = local.NodesByID[node]
	}
	route.Node, route.IsNew, route.SkipsReturnDelay = route.Replicas[0], p.IsNew, p.SkipsReturnDelay
	route.MinEpoch, route.RemovalRevision, route.AttemptRevision = p.MinEpoch, p.RemovalRevision, p.AttemptRevision
	route.FormerReplicas = nil
	if p.RemovalRevision != 0 {
		route.FormerReplicas = p.FormerReplicas
	}
	route.Revision, route.CreatedRevision = p.Revision, p.CreatedRevision
	route.Definition, route.DefinitionRevision = p.Definition, p.DefinitionRevision
	return route
}

func reuseNodes(local, previous *topology.Local) {
	local.Nodes, local.NodesByID, local.NodesByName = slices.Clone(local.Nodes), maps.Clone(local.NodesByID), maps.Clone(local.NodesByName)
	for index, node := range local.Nodes {
		if old := previous.NodesByID[node.ID]; old != nil && old.Domain() == node.Domain() && old.PeerAddress == node.PeerAddress && old.ClientAddress == node.ClientAddress {
			local.Nodes[index], local.NodesByID[node.ID], local.NodesByName[node.Name] = old, old, old
		}
	}
	local.Self = local.NodesByID[local.Self.ID]
}
