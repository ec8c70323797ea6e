package clusterstate

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Stored format 2 gave a tile that was added again the ID of the removed one, whose log a node may still hold.
func TestRemovalsOfFormat2OutliveLaterGenerations(t *testing.T) {
	for _, hasRemovals := range []bool{false, true} {
		state, err := Create(compileCity(t, 1, nil), CreationOptions{Origin: 7, HasOldData: true, ClusterVersion: version.Lowest})
		if err != nil {
			t.Fatal(err)
		}
		old := state.Document
		encoded := codec.AppendFlags(codec.AppendVarints(nil, old.Revision, old.Generation, old.OverlapCount, 0, 0), hasRemovals)
		encoded = codec.AppendVarints(codec.AppendBytes(codec.AppendBytes(encoded, old.Outline), old.Overlaps), 0)
		state.Document = readDocument(&deltaDecoder{Decoder: codec.Decoder{Input: encoded}, isFormat2: true})
		change, _, err := PrepareChange(state, compileCity(t, 2, func(file *topology.File) {
			file.Tiles = append(file.Tiles, topology.TileSpec{Name: "added", Node: file.Nodes[0].Name})
		}), Permissions{}, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		next, err := change.Document.Compile()
		if err != nil {
			t.Fatal(err)
		}
		for _, route := range next.Routes {
			isOld := route.Tile != "added"
			if route.MayReuseID != (hasRemovals && isOld) || (route.ID == topology.NewTileID(route.Tile)) != isOld {
				t.Errorf("with removals %t, tile %q has ID %x and MayReuseID %t", hasRemovals, route.Tile, route.ID, route.MayReuseID)
			}
		}
	}
}
