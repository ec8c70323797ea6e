package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// GetSeed implements replication.Application.
func (n *eventHandler) GetSeed(*topology.LocalTile) (seed replication.Seed, isReady bool) {
	return seed, true
}
