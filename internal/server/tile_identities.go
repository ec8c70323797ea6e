package server

import (
	"fmt"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// tileIdentities holds the tiles that a forwarding watch resolved at its start. The watch finds their owners by ID, and the owners
// find them by name. Once a name has another ID, as after a restore, the call must begin again.
type tileIdentities struct {
	owners *owners.Table
	tiles  []*owners.Tile
	// checkedRevision is the Local.DocumentRevision of the last check that passed.
	checkedRevision atomic.Uint64
}

func (s *Server) newTileIdentities(tiles ...*owners.Tile) *tileIdentities {
	return &tileIdentities{owners: s.owners, tiles: tiles}
}

// checkReplacement returns a transient refusal if another tile has the name of one of the tiles.
func (i *tileIdentities) checkReplacement() error {
	local := i.owners.Topology()
	if local.DocumentRevision == i.checkedRevision.Load() {
		return nil
	}
	for _, tile := range i.tiles {
		if route := local.GetRouteByName(tile.Name); route != nil && route.ID != tile.Route.Load().ID {
			message := fmt.Sprintf("tile %q has been replaced by a restore or an apply; resume the watch", tile.Name)
			return &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: message}
		}
	}
	i.checkedRevision.Store(local.DocumentRevision)
	return nil
}
