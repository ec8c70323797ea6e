package node

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/purge"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const recreationWaitReason = "the controller must confirm the cluster state before the log is created again; " +
	"start two replicas of the cluster state"

// GetSeed implements replication.Application.
func (n *eventHandler) GetSeed(id cell.TileID) (seed replication.Seed, waitReason string) {
	if state := n.installed.State; id == topology.StateTile {
		return replication.Seed{Records: codec.AppendBytes(nil, state.AppendDelta(nil, 0)), MinNumber: state.ControllerEpoch + 1}, ""
	}
	if route := n.installed.Local.GetRoute(id); route.IsNew && !n.mayHaveLostFirstLog(route) {
		return seed, ""
	}
	return n.getRecreationSeed(id)
}

// mayHaveLostFirstLog reports that the operator recreates logs, and that a new tile may have had one. A tile of the first
// generation serves before the controller has recorded its creation, and only a founder's own disk shows that it has not.
func (n *eventHandler) mayHaveLostFirstLog(route *topology.Route) bool {
	return n.config.RecreateLostLogs && route.AttemptRevision == 0 && !slices.Contains(n.foundedOrigins, n.installed.State.Origin)
}

// getRecreationSeed returns the seed of a tile whose log no replica has. The lost log issued versions only below the owner epoch
// limit, so the new one begins there. A state that no controller has confirmed may have a lower limit than the lost owner held.
func (n *eventHandler) getRecreationSeed(id cell.TileID) (seed replication.Seed, waitReason string) {
	if !n.config.RecreateLostLogs {
		return seed, ""
	}
	state, tile := n.installed.State, n.installed.Local.TilesByID[id]
	placement := state.Find(id)
	// A process loses a log only by its release, which raises MinEpoch. No token therefore stands for two logs.
	token := n.host.Nonce + placement.MinEpoch
	switch err := state.ClusterVersion.Require(version.IssuedProducerIDs); {
	case placement.Replicas[0] != n.installed.Local.Self.ID:
		return seed, fmt.Sprintf("no replica has its log; start node %q with --recreate-lost-logs", n.installed.Local.GetRoute(id).Node.Name)
	case !n.HasCurrentState():
		return seed, recreationWaitReason
	case err != nil:
		return seed, fmt.Sprintf("no replica has its log, and a new one would commit the retries of its producers again: %v", err)
	case placement.Recreation.Token != token:
		request := wire.RecreationRequest{Tile: id, Token: token, ReuseTime: tile.ReuseTime}
		n.link.Send(n.link.GetPeer(n.directory.Get(topology.StateTile).Node.ID), wire.ClassCommit, request.Append(nil))
		return seed, recreationWaitReason
	}
	seed.MinNumber = state.GetOwnerEpochLimit()
	records := producer.ListRecreationRecords(placement.Recreation.IssueTimeFloor)
	// Two recreated neighbours have equal digests although a third member may hold the strip's cells.
	for _, strip := range tile.Strips {
		if len(strip.Overlaps) > 0 {
			records = append(records, purge.MakeRecreationRecord(strip))
		}
	}
	if topology.HasExclusiveField(n.installed.Local.Fields) {
		records = append(records, stored.Record{Type: stored.RecordClaimsLost, Revision: state.Revision})
	}
	if state.IsRestoredTile(tile) && !state.IsRestoring() {
		records = append(records, restore.MakeRecreationRecord())
	}
	for _, record := range records {
		seed.Records = codec.AppendBytes(seed.Records, record.Append(nil))
	}
	return seed, ""
}

func (n *Node) handleRecreationRequest(message link.Message) error {
	if n.controller == nil {
		n.directory.Correct(message.Peer, topology.StateTile, 0)
		return nil
	}
	return n.controller.HandleRecreationRequest(message)
}
