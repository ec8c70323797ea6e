package topology

import "github.com/sarnhold-transit/sheafstore/internal/model/cell"

// indexOriginNames returns Local.OriginNames.
func (t *Topology) indexOriginNames() map[cell.TileID]string {
	if len(t.Lineage.Strips) == 0 {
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
	return names
}
