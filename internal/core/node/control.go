package node

import (
	"errors"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ControlRequest is an operator's command for the controller.
type ControlRequest struct {
	Command controller.Command
	Done    func(controller.Progress, error)
}

// ownedState is the cluster state during one owner epoch at this node. It implements replication.StateMachine.
type ownedState struct {
	*controller.Controller
	node  *Node
	owner *replication.Owner
}

func (n *Node) newController() *ownedState {
	s := &ownedState{node: n}
	trustsInstalledState := n.config.TrustLocalDisk || n.config.RecreateLostLogs || n.host.GetLog(topology.StateTile).IsDataLossAccepted()
	s.Controller = controller.New(controller.Options{
		Host: s, Link: n.link, Clock: &n.clock, Logger: n.config.Logger, Random: n.random, Finalization: n.config.Finalization,
		RepairDelay: n.config.RepairDelay, DisableBalancing: n.config.DisableBalancing, TrustsInstalledState: trustsInstalledState,
	})
	return s
}

func (s *ownedState) Topology() *topology.Local { return s.node.installed.Local }

func (s *ownedState) ClusterState() *clusterstate.State { return s.node.installed.State }

func (s *ownedState) HasCurrentState() bool { return s.node.HasCurrentState() }

// OfferState returns before the state is installed, because replication may be in the middle of a commit.
func (s *ownedState) OfferState(state *clusterstate.State) {
	n, offerTimer := s.node, new(timer.Timer)
	n.clock.Init(offerTimer, func() { n.syncer.Offer(state) })
	offerTimer.SetAfter(0)
}

func (s *ownedState) Activate(owner *replication.Owner) {
	n := s.node
	s.owner, n.controller = owner, s
	s.Controller.Activate(owner)
	if n.claimOwnerEpoch(topology.StateTile, owner.OwnerEpoch()) {
		n.directory.Observe(topology.StateTile, n.installed.Local.Self.ID, owner.OwnerEpoch())
	}
}

func (s *ownedState) Deactivate() {
	s.node.controller = nil
	s.Controller.Deactivate()
	s.node.reportOwner(topology.StateTile)
}

func (s *ownedState) PrepareSend(bool) {}
func (s *ownedState) PrepareHandover() {}

// PrepareHeartbeat implements replication.StateMachine.
func (s *ownedState) PrepareHeartbeat() {}

// Control submits a command.
func (n *Node) Control(request *ControlRequest) {
	if n.controller == nil {
		err := tile.NewRefusal(CodeUnavailable, "node %q is not the controller", n.installed.Local.Self.Name)
		if err.IsNotOwner = true; n.creator != nil {
			err.Message += ": " + n.creator.DescribeWait()
		} else if n.installed.Local.IsPlaced(topology.StateTile) && n.host.GetLog(topology.StateTile).DescribeWait() != "" {
			err.Message += ": " + n.host.GetLog(topology.StateTile).DescribeWait()
		}
		request.Done(controller.Progress{}, err)
		return
	}
	n.controller.Execute(request.Command, func(progress controller.Progress, err error) {
		switch {
		case errors.Is(err, controller.ErrUnknownName):
			err = tile.NewRefusal(CodeNotFound, "%v", err)
		case errors.Is(err, controller.ErrImpossible):
			err = tile.NewRefusal(CodeFailedPrecondition, "%v", err)
		case err != nil:
			err = &Error{Code: CodeUnavailable, Message: fmt.Sprintf("node %q: %v", n.installed.Local.Self.Name, err)}
		}
		request.Done(progress, err)
	})
}

func (n *Node) handleReport(message link.Message) error {
	if n.controller == nil {
		n.directory.Correct(message.Peer, topology.StateTile, 0)
		return nil
	}
	return n.controller.HandleReport(message)
}

// SetUsage passes a sample of the process's CPU use, from which the controller balances the load.
func (n *Node) SetUsage(usage controller.Usage) {
	n.reporter.SetUsage(usage)
	n.host.SetCPUTime(usage.CPUTime)
}

// minBusyShare is the busy share above which a machine is short of CPU time.
const minBusyShare = 0.5

// SetPressure passes the busy share of the machine's cores, from 0 to 1, whichever processes use them.
// Above minBusyShare a packet costs more than the priority of its class gains.
func (n *Node) SetPressure(busyShare float64) {
	n.reporter.SetBusyShare(busyShare)
	n.link.MixesClasses = busyShare > minBusyShare
	n.host.IsBusy = busyShare > minBusyShare
	if n.err == nil {
		n.host.SetBusyShare(busyShare)
	}
}

// HasRemoteBackups is that of replication.Host.
func (n *Node) HasRemoteBackups() bool { return n.host.HasRemoteBackups() }

// reportSource implements controller.Source.
type reportSource Node

func (n *reportSource) ListOwnedTiles() []wire.TileReport {
	reports := n.host.DescribeCreatedLogs()
	if n.controller != nil {
		reports = append(reports, n.controller.owner.Describe())
	}
	return n.tiles.AppendReports(reports)
}

func (n *reportSource) HasClosedWrites() bool { return n.tiles.HasClosedWrites() }

func (n *reportSource) HasProvedWrites() bool { return n.tiles.HasProvedWrites() }

func (n *reportSource) SearchState() { n.syncer.Search(n.installed.Local) }

func (n *reportSource) AfterDurable(done func()) { n.disk.AfterDurable(done) }

func (n *reportSource) ConfirmDisk() { n.host.ConfirmDisk() }

func (n *reportSource) TakePairedVoters() map[string][]topology.NodeID {
	return n.host.TakePairedVoters()
}

func (n *reportSource) CountBackupMessages() uint64 { return 2 * n.host.BackupAppendCount }
