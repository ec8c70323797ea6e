package definitions

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// HasDefinition reports that Local has the definition of tile which the installed state prescribes.
func (i *Installer) HasDefinition(tile cell.TileID) bool {
	definition := i.Local.TilesByID[tile]
	return definition != nil && definition.Definition == i.Local.GetRoute(tile).Definition
}

// HasEnded reports that strip belongs to an outdated definition, and that the installed generation has taken it from its tile.
func (i *Installer) HasEnded(strip *topology.LocalStrip) bool { return i.endedStrips[strip] }

// setTopology completes local with the definitions that the node has, and with those of defined that are current.
func (i *Installer) setTopology(local *topology.Local, defined []*topology.LocalTile) {
	previous := i.Local
	isSameTile := func(a, b *topology.Route) bool { return a.ID == b.ID }
	if previous.Revision != 0 && len(defined) == 0 && slices.EqualFunc(previous.PlacedRoutes, local.PlacedRoutes, isSameTile) {
		local.Tiles, local.TilesByID, local.TilesByName = previous.Tiles, previous.TilesByID, previous.TilesByName
	} else {
		local.SetTiles(mergeDefinitions(previous, local, defined))
	}
	maps.DeleteFunc(i.endedStrips, func(strip *topology.LocalStrip, _ bool) bool { return local.TilesByID[strip.Tile.ID] != strip.Tile })
	i.Local = local
	i.node.HandleTopology(previous)
	i.compileMissingDefinitions()
}

func mergeDefinitions(previous, local *topology.Local, defined []*topology.LocalTile) []*topology.LocalTile {
	byID := map[cell.TileID]*topology.LocalTile{}
	// The definitions of the node's file do not count. A hash distinguishes only those of one cluster's generations.
	if previous.Revision != 0 {
		maps.Copy(byID, previous.TilesByID)
	}
	for _, tile := range defined {
		if route := local.GetRoute(tile.ID); route != nil && route.Definition == tile.Definition {
			byID[tile.ID] = tile
		}
	}
	maps.DeleteFunc(byID, func(tile cell.TileID, _ *topology.LocalTile) bool { return !local.IsPlaced(tile) })
	return slices.Collect(maps.Values(byID))
}

// compileMissingDefinitions does nothing if the node lacks no definition, or is already compiling some.
func (i *Installer) compileMissingDefinitions() {
	missing := map[string]bool{}
	for _, route := range i.Local.PlacedRoutes {
		if !i.HasDefinition(route.ID) {
			missing[route.Tile] = true
		}
	}
	if len(missing) == 0 || i.isDefining {
		return
	}
	i.isDefining = true
	document := i.State.Document
	i.node.RunTask(func() func() {
		tiles, err := document.DefineTiles(slices.Collect(maps.Keys(missing)))
		return func() {
			if err != nil {
				i.node.Fail(err)
			}
			i.installDefinitions(tiles)
		}
	})
}

// installDefinitions holds back each definition until the node has prepared for it.
func (i *Installer) installDefinitions(tiles []*topology.LocalTile) {
	if i.node.IsStopped() {
		return
	}
	var ready, held []*topology.LocalTile
	for _, tile := range tiles {
		if i.node.PrepareDefinition(tile) {
			ready = append(ready, tile)
		} else {
			held = append(held, tile)
		}
	}
	i.isDefining = held != nil
	if i.isDefining {
		pollTimer := new(timer.Timer)
		i.clock.Init(pollTimer, func() { i.installDefinitions(held) })
		pollTimer.SetAfter(replication.PreloadPollInterval)
	}
	if ready != nil || held == nil {
		i.setTopology(new(*i.Local), ready)
	}
}
