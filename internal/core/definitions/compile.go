package definitions

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// compiledState is a node's view of a state with a new document.
type compiledState struct {
	local *topology.Local
	// tiles holds the definitions of all placed tiles if the state is the first of the process, and otherwise those that may
	// lack a strip of the one that they replace.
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
	} else if names, err = listTilesLosingStrips(state, previousState, previous, compiled.local); err != nil {
		return compiled, err
	}
	compiled.tiles, err = state.Document.DefineTiles(names)
	if previous.Revision != 0 {
		compiled.endedStrips = findEndedStrips(previous, compiled.tiles)
	}
	return compiled, err
}

// listTilesLosingStrips returns the tiles that must be compiled before the node installs state. The others follow afterwards,
// because an owner that has installed it commits nothing until a backup has.
func listTilesLosingStrips(state, previousState *clusterstate.State, previous, next *topology.Local) (names []string, _ error) {
	var compared []*topology.LocalTile
	isIndexed := previousState != nil && previousState.Document.Indexed != nil && state.Document.Indexed != nil
	for _, tile := range previous.Tiles {
		switch route := next.GetRoute(tile.ID); {
		case route == nil || route.Definition == tile.Definition:
		case isIndexed && previous.GetRoute(tile.ID).Definition == tile.Definition:
			compared = append(compared, tile)
		default:
			names = append(names, tile.Name)
		}
	}
	if len(compared) == 0 {
		return names, nil
	}
	losing, err := state.Document.Indexed.ListTilesLosingStrips(previousState.Document.Indexed, compared)
	return append(names, losing...), err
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
