package node

import "github.com/sarnhold-transit/sheafstore/internal/core/tile"

// RestoreRequest is documented in package tile.
type RestoreRequest = tile.RestoreRequest

// Restore submits a request of 'sheaf snapshot restore' to a tile.
func (n *Node) Restore(request *RestoreRequest) { n.tiles.Restore(request) }
