package topology

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
)

// GetRevision implements paged.Element.
func (r *Route) GetRevision() uint64 { return r.Revision }

// GetRoute returns the route of tile, which may be StateTile, or nil.
func (l *Local) GetRoute(tile cell.TileID) *Route {
	if tile == StateTile {
		return l.StateRoute
	}
	if index, exists := l.routeIndexesByID[tile]; exists {
		return l.Routes.At(index)
	}
	return nil
}

// GetRouteIndex returns the index in Routes of a tile that it has.
func (l *Local) GetRouteIndex(tile cell.TileID) int { return l.routeIndexesByID[tile] }

// FindRouteIndex returns the index in Routes of the tile with name.
func (l *Local) FindRouteIndex(name string) (index int, exists bool) {
	index, exists = l.routeIndexesByName[name]
	return index, exists
}

// GetRouteByName returns the route of the tile with name, or nil.
func (l *Local) GetRouteByName(name string) *Route {
	if index, exists := l.routeIndexesByName[name]; exists {
		return l.Routes.At(index)
	}
	return nil
}

// SetRoutes fills in the routes of a Local that is not yet in use. routes must be in name order, and is retained.
func (l *Local) SetRoutes(routes []Route, state *Route) {
	l.routeIndexesByID = make(map[cell.TileID]int, len(routes))
	l.routeIndexesByName = make(map[string]int, len(routes))
	for index := range routes {
		l.routeIndexesByID[routes[index].ID] = index
		l.routeIndexesByName[routes[index].Tile] = index
	}
	l.ReplaceAllRoutes(routes, state)
}

// ReplaceAllRoutes is SetRoutes for the tiles that l has already.
func (l *Local) ReplaceAllRoutes(routes []Route, state *Route) {
	pointers := make([]*Route, len(routes))
	for index := range routes {
		pointers[index] = &routes[index]
	}
	l.Routes, l.StateRoute = paged.NewList(pointers), state
	l.setPlacedRoutes(pointers)
}

// ReplaceRoutes gives some tiles other routes, in a copy of a Local that is not yet in use. The original is not affected.
func (l *Local) ReplaceRoutes(routes []*Route) {
	l.Routes = l.Routes.Clone()
	candidates := slices.Clone(l.PlacedRoutes)
	for _, route := range routes {
		if route.ID == StateTile {
			l.StateRoute = route
			continue
		}
		l.Routes.Set(l.routeIndexesByID[route.ID], route)
		if slices.Contains(route.Replicas, l.Self) {
			candidates = append(candidates, route)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(route *Route) bool { return route != l.GetRoute(route.ID) })
	slices.SortFunc(candidates, func(a, b *Route) int { return cmp.Compare(a.Tile, b.Tile) })
	l.setPlacedRoutes(candidates)
}

// setPlacedRoutes selects from candidates, which are in name order.
func (l *Local) setPlacedRoutes(candidates []*Route) {
	l.PlacedRoutes, l.PreferredTileCount = nil, 0
	for _, route := range candidates {
		if slices.Contains(route.Replicas, l.Self) {
			l.PlacedRoutes = append(l.PlacedRoutes, route)
		}
		if route.Node == l.Self {
			l.PreferredTileCount++
		}
	}
}

// ListChangedRoutes returns the indexes in Routes that may differ from those of previous. isComparable is false if the two come
// from different topologies, or from a file.
func (l *Local) ListChangedRoutes(previous *Local) (indexes []int, isComparable bool) {
	if previous.Revision == 0 || l.DocumentRevision != previous.DocumentRevision {
		return nil, false
	}
	return l.Routes.ListDifferentIndexes(previous.Routes), true
}

// ListAllRoutes returns StateRoute and then Routes.
func (l *Local) ListAllRoutes() []*Route {
	return slices.AppendSeq([]*Route{l.StateRoute}, l.Routes.Values())
}
