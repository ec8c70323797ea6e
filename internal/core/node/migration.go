package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// GetSeed implements replication.Application.
func (n *eventHandler) GetSeed(id cell.TileID) (seed replication.Seed, waitReason string) {
	if id == topology.StateTile {
		return replication.Seed{Records: codec.AppendBytes(nil, n.installed.State.AppendDelta(nil, 0)), MinNumber: n.installed.State.ControllerEpoch + 1}, ""
	}
	switch route := n.installed.Local.RoutesByID[id]; {
	case route.IsNew && !n.mayHaveLostFirstLog(route):
		return seed, ""
	case route.IsNew || route.CreatedRevision != 0:
		return n.getRecreationSeed(id)
	}
	tile := n.installed.Local.TilesByID[id]
	migrated, waitReason := n.migrator.GetSeed(tile.ID)
	if waitReason != "" {
		return seed, waitReason
	}
	if migrated.MinEpochNumber == 0 {
		return n.getRecreationSeed(id)
	}
	seed = replication.Seed{Records: migrated.Log, MinNumber: migrated.MinEpochNumber, IsPermitted: true}
	// Format 1 kept the learned cells of two-tile strips on the owner's disk alone, which may be old or lost.
	for _, strip := range tile.Strips {
		if len(strip.Overlaps) > 0 && len(strip.Members) < gossip.MinWideStripSize {
			seed.Records = codec.AppendBytes(seed.Records, (&stored.Record{Type: stored.RecordOpen, Strip: strip.ID}).Append(nil))
		}
	}
	return seed, ""
}

// ListRedundantTiles implements migration.Host.
func (n *eventHandler) ListRedundantTiles() map[cell.TileID]bool {
	isRedundant := map[cell.TileID]bool{}
	for _, status := range n.host.ListStatuses(n.host.BeginCheck(time.Second)) {
		isRedundant[status.Tile] = status.IsRedundant && (status.IsOwned || n.installed.Local.RoutesByID[status.Tile].Node != n.installed.Local.Self)
	}
	return isRedundant
}

// LoadOutline implements migration.Host.
func (n *eventHandler) LoadOutline() (*topology.Local, error) {
	return n.installed.State.Document.LocalizeOutline(n.installed.Local.Self.Name)
}

// CheckRecords implements migration.Host.
func (n *eventHandler) CheckRecords(tile cell.TileID, records []byte) error {
	return n.NewStateMachine(tile).Load(records)
}

// RequestCheckpoint implements migration.Host.
func (n *eventHandler) RequestCheckpoint() { n.checkpointer.isRequested = true }

// HandleSeeds implements migration.Host.
func (n *eventHandler) HandleSeeds() { n.host.ResumeCreations() }
