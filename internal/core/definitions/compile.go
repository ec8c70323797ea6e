package definitions

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// compiledState is a node's view of a state with a new document.
type compiledState struct {
	outline, local *topology.Local
	// tiles is nil unless the state is the first of the process.
	tiles []*topology.LocalTile
}

// compileState visits every tile, so it runs outside the event loop. previous is the node's present topology.
func compileState(state *clusterstate.State, previous *topology.Local) (compiled compiledState, err error) {
	compiled.outline, err = state.Document.LocalizeOutline(previous.Self.Name)
	if err != nil {
		return compiled, err
	}
	compiled.local = state.Localize(compiled.outline, previous)
	if previous.Revision == 0 {
		// The replicas start with the first state, so its definitions replace those of the file in the same step.
		placed := map[cell.TileID]bool{}
		for _, route := range compiled.local.PlacedRoutes {
			placed[route.ID] = true
		}
		compiled.tiles, err = defineTiles(state.Document, placed)
	}
	return compiled, err
}

func defineTiles(document *clusterstate.Document, selected map[cell.TileID]bool) ([]*topology.LocalTile, error) {
	if len(selected) == 0 {
		return nil, nil
	}
	compiled, err := document.Compile()
	if err != nil {
		return nil, fmt.Errorf("compile generation %d of the stored topology: %w", document.Generation, err)
	}
	return compiled.DefineTiles(func(tile cell.TileID) bool { return selected[tile] }, document.FieldVersion), nil
}

// findEndedStrips examines the tiles of previous for which local, which comes from outline, prescribes another definition.
func findEndedStrips(previous, outline, local *topology.Local) map[*topology.LocalStrip]bool {
	if previous.Revision == 0 {
		return nil
	}
	ended := map[*topology.LocalStrip]bool{}
	for _, tile := range previous.Tiles {
		if route := local.GetRoute(tile.ID); route == nil || route.Definition == tile.Definition {
			continue
		}
		for _, strip := range tile.Strips {
			if outline.HasEnded(strip) {
				ended[strip] = true
			}
		}
	}
	return ended
}
