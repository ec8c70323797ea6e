package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// GetSeed implements replication.Application.
func (n *eventHandler) GetSeed(tile *topology.LocalTile) (seed replication.Seed, obstacle string) {
	migrated, obstacle := n.migrator.GetSeed(tile.ID)
	if migrated.MinEpochNumber == 0 {
		return seed, obstacle
	}
	seed = replication.Seed{Records: migrated.Log, MinNumber: migrated.MinEpochNumber, IsMigrated: true}
	// Format 1 kept the learned cells of two-tile strips on the owner's disk alone, which may be old or lost.
	for _, strip := range tile.Strips {
		if len(strip.Overlaps) > 0 && len(strip.Members) < gossip.MinWideStripSize {
			seed.Records = codec.AppendBytes(seed.Records, (&stored.Record{Type: stored.RecordOpen, Strip: strip.ID}).Append(nil))
		}
	}
	return seed, ""
}

// ArePreferredTilesRedundant implements migration.Host.
func (n *eventHandler) ArePreferredTilesRedundant() bool {
	local, redundantCount := n.config.Topology, 0
	for _, status := range n.host.ListStatuses(n.host.BeginCheck(time.Second)) {
		if status.IsOwned && status.IsRedundant && local.RoutesByID[status.Tile].Node == local.Self {
			redundantCount++
		}
	}
	return redundantCount == local.PreferredTileCount
}

// RequestCheckpoint implements migration.Host.
func (n *eventHandler) RequestCheckpoint() { n.checkpointer.isRequested = true }

// HandleSeeds implements migration.Host.
func (n *eventHandler) HandleSeeds() { n.host.ResumeCreations() }
