package topology

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// maxRemovedOriginCount limits Lineage.RemovedOrigins to about 80 KiB of the cluster state.
const maxRemovedOriginCount = 4096

// RemovedOrigin is an origin that no tile or strip has any more. The stored result of a request may still refer to it.
type RemovedOrigin struct {
	Origin cell.TileID `json:"origin"`
	Name   string      `json:"name"`
}

// indexOriginNames returns Local.OriginNames.
func (t *Topology) indexOriginNames() map[cell.TileID]string {
	if len(t.Lineage.Strips)+len(t.Lineage.RemovedOrigins) == 0 {
		return nil
	}
	names, routesByNameID := map[cell.TileID]string{}, make(map[cell.TileID]*Route, len(t.RoutesByTile))
	for name, route := range t.RoutesByTile {
		routesByNameID[NewTileID(name)] = route
	}
	for _, strip := range t.Lineage.Strips {
		for _, former := range strip.FormerMembers {
			names[former.Origin] = former.Name
		}
		for nameID, revision := range strip.Joins {
			if route := routesByNameID[nameID]; route != nil {
				names[deriveID(route.ID, revision)] = route.Tile
			}
		}
	}
	for _, removed := range t.Lineage.RemovedOrigins {
		names[removed.Origin] = removed.Name
	}
	return names
}

// deriveRemovedOrigins returns the Lineage.RemovedOrigins of next, which has the rest of its lineage.
func (t *Topology) deriveRemovedOrigins(next *Topology) []RemovedOrigin {
	names, nextNames, removed := map[cell.TileID]string{}, next.indexOriginNames(), slices.Clone(t.Lineage.RemovedOrigins)
	maps.Copy(names, t.indexOriginNames())
	for name, route := range t.RoutesByTile {
		names[route.ID] = name
	}
	for _, earlier := range removed {
		delete(names, earlier.Origin)
	}
	for _, origin := range slices.Sorted(maps.Keys(names)) {
		if next.RoutesByID[origin] == nil && nextNames[origin] == "" {
			removed = append(removed, RemovedOrigin{origin, names[origin]})
		}
	}
	return removed[max(len(removed)-maxRemovedOriginCount, 0):]
}
