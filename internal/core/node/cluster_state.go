package node

import (
	"iter"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/abandonment"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/creation"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/statesync"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ErrRemoved stops a node that the cluster's topology no longer has.
var ErrRemoved = clusterstate.ErrRemoved

// clusterState holds the node's parts that spread, report on and create the cluster state.
type clusterState struct {
	// startRevision is the first one that the process has installed.
	startRevision uint64
	// unknownDirectory is nil unless the directory may still turn out to be a copy.
	unknownDirectory *unknownDirectory
	// removalGeneration is the highest that a peer has reported to lack the node.
	removalGeneration uint64
	// noticeHistory holds that peer's revision and gaps, or is nil. isNoticeOfOtherHistory keeps the notice in force at any generation.
	noticeHistory          *clusterstate.State
	isNoticeOfOtherHistory bool
	// noticeTimer is nil until a notice may expire.
	noticeTimer *timer.Timer

	syncer      *statesync.Syncer
	reporter    *controller.Reporter
	abandonment *abandonment.Guard
	// creator is nil once the node has a state.
	creator *creation.Creator
	// foundedOrigins holds that of each stored.EntryFounder.
	foundedOrigins []uint64
	// lostMachines lists the declarations that wait for the first state.
	lostMachines []string
}

// Topology returns the node's present topology.
func (n *Node) Topology() *topology.Local { return n.installed.Local }

// ClusterState returns the installed state, or nil.
func (n *Node) ClusterState() *clusterstate.State { return n.installed.State }

// ComputeUnroutedRetryTime is that of tile.Host.
func (n *Node) ComputeUnroutedRetryTime(finalizationTime time.Time) time.Duration {
	return n.tiles.ComputeUnroutedRetryTime(finalizationTime)
}

func captureState(state *clusterstate.State) iter.Seq[*stored.Entry] {
	return func(yield func(*stored.Entry) bool) {
		if state != nil {
			yield(&stored.Entry{Type: stored.EntryClusterState, Data: state.AppendDelta(nil, 0)})
		}
	}
}

// StoreDelta implements definitions.Node.
func (n *eventHandler) StoreDelta(delta []byte) {
	n.disk.Append(&stored.Entry{Type: stored.EntryClusterState, Data: delta})
}

// HandleTopology implements definitions.Node.
func (n *eventHandler) HandleTopology(previous *topology.Local) {
	local := n.installed.Local
	n.store.Local = local
	n.config.Finalization.Raise(local.ClusterVersion)
	if n.config.OnTopologyChange != nil {
		n.config.OnTopologyChange(local)
	}
	if !slices.Equal(previous.DrainedMachines, local.DrainedMachines) {
		n.reporter.RequestReport()
	}
	(*Node)(n).setBudgets()
	n.tiles.RecordDefinitionTimes()
	n.tiles.RecordFinalizationTime(previous.ClusterVersion)
	n.router.SetTopology(local)
	n.directory.SetTopology(local)
	n.host.SetTopology(local)
	n.host.ForgetRemovedTiles()
	if !slices.Equal(previous.Tiles, local.Tiles) {
		(*Node)(n).setTiles()
		_, added := topology.CompareTiles(previous.Tiles, local.Tiles)
		(*Node)(n).connectPeers(added)
	}
	n.tiles.FollowTopology()
	n.reporter.CheckSoon()
}

// setTiles updates what depends on the definitions of the node's tiles.
func (n *Node) setTiles() {
	n.engine.SetTiles(n.installed.Local.Tiles)
	n.broadcaster.SetTiles(n.installed.Local.Tiles)
}

// HandleState implements definitions.Node.
func (n *eventHandler) HandleState(previous *topology.Local) {
	state, local := n.installed.State, n.installed.Local
	(*Node)(n).checkForRestore()
	n.syncer.SetState(state, local, previous)
	n.reporter.HandleState(state, local.Self.ID)
	n.abandonment.HandleState()
	if n.controller != nil {
		n.controller.NotifyOwners(previous.Revision)
	}
	n.directory.Observe(topology.StateTile, state.Controller, state.ControllerEpoch)
	if n.creator != nil {
		(*Node)(n).stopCreator()
	}
}

// PrepareDefinition implements definitions.Node. A tile that the node serves first loads its log with the new definition.
func (n *eventHandler) PrepareDefinition(definition *topology.LocalTile) bool {
	if !n.tiles.Owns(definition.ID) || n.installed.Local.GetRoute(definition.ID).Definition != definition.Definition {
		return true
	}
	return n.host.GetLog(definition.ID).PrepareReload(definition, func() replication.StateMachine { return n.tiles.NewStateMachine(definition) })
}

// IsLatched implements tile.Node.
func (n *eventHandler) IsLatched() bool { return n.config.Finalization.IsSet() }
