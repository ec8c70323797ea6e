package definitions

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// compiledState is a node's view of a state with a new document.
type compiledState struct {
	local *topology.Local
	// tiles holds the definitions of all placed tiles if the state is the first of the process, and otherwise those that replace one.
	tiles []*topology.LocalTile
	// endedStrips holds the strips of the replaced definitions that their successors lack.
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
	var names []string
	if previous.Revision == 0 {
		for _, route := range compiled.local.PlacedRoutes {
			names = append(names, route.Tile)
		}
	} else {
		for _, tile := range previous.Tiles {
			if route := compiled.local.GetRoute(tile.ID); route != nil && route.Definition != tile.Definition {
				names = append(names, tile.Name)
			}
		}
	}
	compiled.tiles, err = state.Document.DefineTiles(names)
	if previous.Revision != 0 {
		compiled.endedStrips = findEndedStrips(previous, compiled.tiles)
	}
	return compiled, err
}

func findEndedStrips(previous *topology.Local, tiles []*topology.LocalTile) map[*topology.LocalStrip]bool {
	ended := map[*topology.LocalStrip]bool{}
	for _, successor := range tiles {
		for _, strip := range previous.TilesByID[successor.ID].Strips {
			if !successor.Continues(strip) {
				ended[strip] = true
			}
		}
	}
	return ended
}
