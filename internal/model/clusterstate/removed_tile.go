package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RemovedTile is a tile that two of its former replicas may still serve, because they have not learned of its removal.
type RemovedTile struct {
	Name string
	// Revision removed it. Holders lists the replicas that have not shown that revision to a controller.
	Revision uint64
	Holders  []topology.NodeID
}

// appendRemovedTiles appends the last part of a delta, which is absent if tiles is empty:
//
//	| count: v | (Name: bytes, Revision: v, count: v, Holders: 8 ...) ... |
func appendRemovedTiles(buffer []byte, tiles []RemovedTile) []byte {
	if len(tiles) > 0 {
		buffer = codec.AppendVarints(buffer, uint64(len(tiles)))
	}
	for _, tile := range tiles {
		buffer = appendNodes(codec.AppendVarints(codec.AppendBytes(buffer, tile.Name), tile.Revision), tile.Holders)
	}
	return buffer
}

func readRemovedTiles(d *deltaDecoder) (tiles []RemovedTile) {
	if len(d.Input) == 0 {
		return nil
	}
	for range d.ReadCount(3) {
		tiles = append(tiles, RemovedTile{string(d.ReadBytes()), d.ReadVarint(), readNodes(d)})
	}
	return tiles
}
