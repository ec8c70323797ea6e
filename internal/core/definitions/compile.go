package definitions

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// definePlacedTiles returns the definitions of the tiles that state places on node.
func definePlacedTiles(state *clusterstate.State, node topology.NodeID) ([]*topology.LocalTile, error) {
	placed := map[cell.TileID]bool{}
	for _, placement := range state.Placements {
		if placement.Tile != topology.StateTile && slices.Contains(placement.Replicas, node) {
			placed[placement.Tile] = true
		}
	}
	return defineTiles(state.Document, placed)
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

// findEndedStrips examines those of tiles for which local, which comes from outline, prescribes another definition.
func findEndedStrips(tiles []*topology.LocalTile, outline, local *topology.Local) map[*topology.LocalStrip]bool {
	ended := map[*topology.LocalStrip]bool{}
	for _, tile := range tiles {
		if route := local.RoutesByID[tile.ID]; route == nil || route.Definition == tile.Definition {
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
