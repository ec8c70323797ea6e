package node

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/creation"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CompleteFile adds the definitions and the digest to a Config that lacks them, before Start. Only a node without a cluster
// state needs them.
func (n *Node) CompleteFile(tiles []*topology.LocalTile, digest uint64) {
	n.config.TopologyDigest = digest
	n.installed.Local.SetTiles(tiles)
	n.setTiles()
}

// startEmpty starts a node that has no cluster state. Until it has fetched or created one, it runs no replica.
func (n *Node) startEmpty() error {
	config := &n.config
	if err := n.host.CheckOldLogs(); err != nil {
		return fmt.Errorf("the topology would drop stored data: %w", err)
	}
	n.creator = creation.Start(creation.Options{
		Host: (*eventHandler)(n), Link: n.link, Clock: &n.clock, Random: n.random, Nonce: n.host.Nonce, Topology: n.installed.Local, LoadTopology: config.LoadTopology,
		Answer: wire.CreationAnswer{
			FileDigest: config.TopologyDigest, Bootstraps: config.Bootstrap, MaxVersion: config.InitialClusterVersion,
			HasOldData: len(n.host.ListStoredTiles()) > 0, RecordedOrigin: config.Expectation.GetRecordedOrigin(),
		},
	})
	n.syncer.Search(n.installed.Local)
	return nil
}

// stopCreator starts the replicas of a node that has just installed its first state.
func (n *Node) stopCreator() {
	creator := n.creator
	n.creator, n.startRevision = nil, n.installed.State.Revision
	n.startReplicas(creator.IsFounder(n.installed.State))
	if slices.Contains(n.foundedOrigins, n.installed.State.Origin) {
		// The process may have restarted since the creation, but its disk has forgotten nothing.
		n.host.ConfirmDisk()
	}
	creator.Stop(n.installed.State)
	for _, machine := range n.lostMachines {
		n.host.DeclareLost(machine)
	}
}

// ResumesBootstrap reports that the node has Config.Bootstrap, and a directory with the first revision and nothing else. That holds no more than
// the empty one on which the flag would create a cluster.
func (n *Node) ResumesBootstrap() bool {
	return n.config.Bootstrap && n.installed.State.GetRevision() == 1 && len(n.host.ListStoredTiles()) == 0
}

// handleMessageWhileEmpty drops everything that concerns a tile.
func (n *Node) handleMessageWhileEmpty(message link.Message) error {
	switch message.Type {
	case wire.TypeStateDelta:
		return n.syncer.HandleDelta(message)
	case wire.TypeCreationQuery:
		return n.creator.HandleQuery(message)
	case wire.TypeCreationAnswer:
		return n.creator.HandleAnswer(message)
	default:
		return nil
	}
}

// InitCluster creates the cluster without the nodes that do not answer, in place of the recorded clusters of abandonedOrigins.
// done is not called if the node stops first.
func (n *Node) InitCluster(abandonedOrigins []uint64, done func(error)) {
	finish := func(err error) {
		if err != nil {
			err = tile.NewRefusal(CodeFailedPrecondition, "%v", err)
		}
		done(err)
	}
	if n.creator == nil {
		finish(creation.ErrExists)
	} else if err := n.judge.CheckCreation(); err != nil {
		finish(err)
	} else {
		n.creator.Init(abandonedOrigins, finish)
	}
}

// ConfirmEmpty implements creation.Host.
func (n *eventHandler) ConfirmEmpty() bool {
	return n.judge.CheckCreation() == nil && n.syncer.ConfirmEmpty()
}

// RecordFounding implements creation.Host.
func (n *eventHandler) RecordFounding(origin uint64, done func()) {
	if !slices.Contains(n.foundedOrigins, origin) {
		n.foundedOrigins = append(n.foundedOrigins, origin)
		n.disk.Append(&stored.Entry{Type: stored.EntryFounder, Tile: cell.TileID(origin)})
	}
	if n.disk.IsStalled() {
		done()
	} else {
		n.disk.AfterDurable(done)
	}
}

// HandleWithdrawal implements creation.Host.
func (n *eventHandler) HandleWithdrawal() { n.judge.PermitFetch() }

// InstallFirstState implements creation.Host.
func (n *eventHandler) InstallFirstState(state *clusterstate.State) {
	n.config.Logger.Info("creating the cluster", "origin", fmt.Sprintf("%016x", state.Origin))
	n.syncer.Offer(state)
}

// RunTask implements controller.Host.
func (s *ownedState) RunTask(task func() (finish func())) { (*eventHandler)(s.node).RunTask(task) }

// RunTask implements creation.Host.
func (n *eventHandler) RunTask(task func() (finish func())) {
	n.tasks = append(n.tasks, func() func(*Node) {
		finish := task()
		return func(n *Node) {
			if n.err == nil {
				finish()
			}
		}
	})
}
