package definitions

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// compiledState is a node's view of a state with a new document.
type compiledState struct {
	local *topology.Local
	// tiles holds the definitions of all placed tiles if the state is the first of the process.
	tiles []*topology.LocalTile
	// endedStrips holds the strips of the replaced definitions that their successors lack. It may omit those that had ended before.
	endedStrips map[*topology.LocalStrip]bool
}

// compileState visits every tile, so it runs outside the event loop. previous is the node's present topology, and
// previousState its state or nil.
func compileState(state, previousState *clusterstate.State, previous *topology.Local) (compiled compiledState, err error) {
	outline, err := state.UpdateOutline(previousState, previous)
	if err != nil {
		return compiled, err
	}
	compiled.local = state.Localize(outline, previous)
	if previous.Revision != 0 {
		compiled.endedStrips, err = findEndedStrips(state, previousState, listRedefinedTiles(previous, compiled.local))
		return compiled, err
	}
	var names []string
	for _, route := range compiled.local.PlacedRoutes {
		names = append(names, route.Tile)
	}
	compiled.tiles, err = state.Document.DefineTiles(names)
	return compiled, err
}

// listRedefinedTiles returns the definitions of previous whose tiles have another in next.
func listRedefinedTiles(previous, next *topology.Local) (tiles []*topology.LocalTile) {
	for _, tile := range previous.Tiles {
		if route := next.GetRoute(tile.ID); route != nil && route.Definition != tile.Definition {
			tiles = append(tiles, tile)
		}
	}
	return tiles
}

// findEndedStrips compiles no tile if both documents are indexed. The definitions follow the installation of state, because an owner
// that has installed it commits nothing until a backup has.
func findEndedStrips(state, previousState *clusterstate.State, tiles []*topology.LocalTile) (map[*topology.LocalStrip]bool, error) {
	if len(tiles) > 0 && previousState != nil && previousState.Document.Indexed != nil && state.Document.Indexed != nil {
		return state.Document.Indexed.FindEndedStrips(previousState.Document.Indexed, tiles)
	}
	return compileEndedStrips(state, tiles)
}

func compileEndedStrips(state *clusterstate.State, tiles []*topology.LocalTile) (map[*topology.LocalStrip]bool, error) {
	tilesByName := map[string]*topology.LocalTile{}
	for _, tile := range tiles {
		tilesByName[tile.Name] = tile
	}
	successors, err := state.Document.DefineTiles(slices.Collect(maps.Keys(tilesByName)))
	ended := map[*topology.LocalStrip]bool{}
	for _, successor := range successors {
		for _, strip := range tilesByName[successor.Name].Strips {
			if !successor.Continues(strip) {
				ended[strip] = true
			}
		}
	}
	return ended, err
}
