package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/purge"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// getRecreationSeed returns the seed of a tile whose log no replica has. The lost log issued versions only below the owner epoch
// limit, so the new one begins there. A state that no controller has confirmed may have a lower limit than the lost owner held.
func (n *eventHandler) getRecreationSeed(id cell.TileID) (seed replication.Seed, waitReason string) {
	if n.config.RecreateLostLogs && !n.HasCurrentState() {
		return seed, "the controller must confirm the cluster state before the log is created again; start two replicas of the cluster state"
	}
	seed.MinNumber = n.installed.State.GetOwnerEpochLimit()
	tile := n.installed.Local.TilesByID[id]
	records := producer.ListRecreationRecords(topology.ConvertToIssueTime(tile.ReuseTime, n.clock.Wall/1000))
	// Two recreated neighbours have equal digests although a third member may hold the strip's cells.
	for _, strip := range tile.Strips {
		if len(strip.Overlaps) > 0 {
			records = append(records, purge.MakeRecreationRecord(strip))
		}
	}
	for _, record := range records {
		seed.Records = codec.AppendBytes(seed.Records, record.Append(nil))
	}
	return seed, ""
}
