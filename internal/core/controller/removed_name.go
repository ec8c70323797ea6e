package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// An owner that is cut off, or is still loading, serves a strip or a field after its removal. Clients could not tell it
// from a successor with the same name, so the name is free only once the tile has an owner with a later definition:
//
//	controller           commits revision R without the strip    RemovedNames lists it for the tile
//	owner                begins an owner epoch                   no node with the old definition can commit or be elected
//	owner -> controller  Report(Revision R or later)
//	controller           commits the successor

// recordRemovedNames lists in next the names that change removes, and the earlier ones that may still be served.
func (c *Controller) recordRemovedNames(next *clusterstate.State, change *clusterstate.Change) {
	next.RemovedNames = c.listUnfencedNames()
	for _, tile := range slices.Sorted(maps.Keys(change.RemovedNames)) {
		entry := clusterstate.RemovedNames{Tile: tile, Revision: next.Revision}
		for _, name := range change.RemovedNames[tile] {
			entry.Hashes = append(entry.Hashes, clusterstate.HashName(name))
		}
		next.RemovedNames = append(next.RemovedNames, entry)
	}
}

func (c *Controller) listUnfencedNames() []clusterstate.RemovedNames {
	var entries []clusterstate.RemovedNames
	for _, entry := range c.state.RemovedNames {
		if c.findOutdatedTile(entry) != nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// findOutdatedTile returns a tile that may still serve the names of entry, or nil.
func (c *Controller) findOutdatedTile(entry clusterstate.RemovedNames) *topology.Route {
	local := c.Host.Topology()
	isOutdated := func(route *topology.Route) bool {
		report := c.tiles[route.ID]
		if entry.HasUnknownNames() {
			revision := min(route.DefinitionRevision, entry.Revision)
			return route.CreatedRevision < revision && (report == nil || report.Revision < revision)
		}
		return route.CreatedRevision < entry.Revision && (report == nil || report.Revision < entry.Revision)
	}
	if route := local.GetRouteByName(entry.Tile); route != nil && isOutdated(route) {
		return route
	}
	for index := 0; entry.Tile == topology.AllTiles && index < local.Routes.Len(); index++ {
		if isOutdated(local.Routes.At(index)) {
			return local.Routes.At(index)
		}
	}
	return nil
}

// forgetFencedNames commits the reports' evidence, which a later controller may not get again.
func (p *plan) forgetFencedNames() {
	if entries := p.listUnfencedNames(); len(entries) < len(p.state.RemovedNames) {
		p.editState().RemovedNames = entries
	}
}

// describeReusedNames returns "" unless change adds a strip or a field whose predecessor may still be served.
func (c *Controller) describeReusedNames(change *clusterstate.Change) string {
	entries := c.listUnfencedNames()
	if len(entries) == 0 {
		return ""
	}
	type addition struct {
		tile string
		hash uint64
	}
	names := map[addition]string{}
	for tile, added := range change.AddedNames {
		for _, name := range added {
			names[addition{tile, clusterstate.HashName(name)}] = name
		}
	}
	for _, entry := range entries {
		if entry.HasUnknownNames() && len(names) > 0 {
			return fmt.Sprintf("tile %q may still serve a strip or field that was removed before the upgrade; reconnect its replicas, or remove it", c.findOutdatedTile(entry).Tile)
		}
		for _, hash := range entry.Hashes {
			if name := cmp.Or(names[addition{entry.Tile, hash}], names[addition{topology.AllTiles, hash}]); name != "" {
				return fmt.Sprintf("tile %q may still serve the removed %s; reconnect its replicas, wait until it has loaded its definition, or use another name",
					c.findOutdatedTile(entry).Tile, name)
			}
		}
	}
	return ""
}
