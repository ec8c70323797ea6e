package node

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

const (
	// A removed node sends removalPongCount datagrams, removalPongInterval apart, before it stops.
	removalPongCount    = 4
	removalPongInterval = 10 * time.Millisecond
)

// HandleRemoval implements definitions.Node. It ends the node's service and fetches the state again, since a later generation may
// have added the node meanwhile.
func (n *eventHandler) HandleRemoval(generation uint64) {
	n.removalGeneration = max(n.removalGeneration, generation)
	n.syncer.RefetchState()
}

// StopAsRemoved implements definitions.Node. A fenced node keeps running instead, so that a status shows its abandoned logs.
func (n *eventHandler) StopAsRemoved(state *clusterstate.State, cause error) {
	if !state.Losses.IsFenced(n.installed.Local.Self.ID) || !n.abandonment.Fence(state.Revision) {
		(*Node)(n).stopAsRemoved(state, cause)
	}
}

// stopAsRemoved ends all service, and then shows the controller the revision of state, which lacks the node. Without
// that evidence the node would count for ever as a holder of the tiles that were removed with it. Its logs stay on its
// disk, which therefore gets a new ID first. A node whose disk has stalled stops without the evidence.
func (n *Node) stopAsRemoved(state *clusterstate.State, cause error) {
	n.judge.Retire(cause.Error())
	var finalReport []byte
	if n.host.Stop(cause); n.installed.State != nil && state.HoldsRemovedTile(n.installed.Local.Self.ID) {
		n.host.RenewDiskID()
		n.host.RecordAllPairedVoters()
		finalReport = n.reporter.MakeFinalReport(state, n.installed.Local.Self.ID)
	}
	n.disk.AfterDurable(func() { n.link.Revision = state.Revision })
	pongTimer, remainingCount := new(timer.Timer), removalPongCount
	n.clock.Init(pongTimer, func() {
		if remainingCount == 0 || n.disk.IsStalled() {
			n.Stop(cause)
			return
		}
		if n.link.Revision == state.Revision {
			remainingCount--
			controller := n.link.GetPeer(state.Controller)
			if n.link.SendPong(controller); finalReport != nil {
				n.link.Send(controller, wire.ClassCommit, finalReport)
			}
		}
		pongTimer.SetAfter(removalPongInterval)
	})
	pongTimer.SetAfter(0)
}

// HandleRemovalNotice reports that generation lacks the node, which the others no longer admit. The node then exchanges only
// cluster states, so it neither commits nor confirms a read. It does not exit, because a later generation may have added it again.
// history has the revision and the gaps of the notice's sender.
func (n *Node) HandleRemovalNotice(generation uint64, history *clusterstate.State) {
	isOtherHistory := n.installed.State.HasOtherHistoryThan(history)
	if generation > max(n.installed.Local.Generation, n.removalGeneration) || isOtherHistory && !n.hasRemovalNotice() {
		n.removalGeneration, n.noticeHistory, n.isNoticeOfOtherHistory = generation, history, isOtherHistory
		n.config.Logger.Error("the node serves no tile any longer", "error", n.describeRemoval())
	}
	n.renewNotice()
}

func (n *Node) hasRemovalNotice() bool {
	return n.removalGeneration > n.installed.Local.Generation || n.isNoticeOfOtherHistory || n.abandonment.IsFenced()
}

// isAdmittedAfterNotice reports whether a message can end a removal notice.
func isAdmittedAfterNotice(messageType wire.MessageType) bool {
	return messageType == wire.TypeStateRequest || messageType == wire.TypeStateDelta || messageType == wire.TypeReportAck
}

// HasController reports that a controller has recently confirmed the node as a member.
func (n *Node) HasController() bool { return n.reporter.HasController() }

// dropRefutedNotice ends a notice of another history once the controller of the node's own has confirmed it.
func (n *Node) dropRefutedNotice() {
	if !n.installed.HasSeenRemoval() && n.HasController() && n.installed.State.HasOtherHistoryThan(n.noticeHistory) {
		n.removalGeneration, n.noticeHistory, n.isNoticeOfOtherHistory = 0, nil, false
		n.config.Logger.Info("the node serves again, because the notice of its removal was of another history")
	}
}

func (n *Node) describeRemoval() string {
	if n.abandonment.IsFenced() {
		return fenceDetail
	}
	return fmt.Sprintf("generation %d of the cluster's topology no longer has this node; stop it, or apply a generation that adds it again", n.removalGeneration)
}
