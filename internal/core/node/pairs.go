package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// TilePairs is documented in package tile.
type TilePairs = tile.Pairs

// SummarizePairs is documented in package tile.
func (n *Node) SummarizePairs(tiles []*topology.LocalTile, window time.Duration) (results []TilePairs, remaining []*topology.LocalTile) {
	return n.tiles.SummarizePairs(tiles, window)
}
