package transport

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// If a restore leaves one directory out, its later topology and logs spread to the restored nodes like any that they have missed, and
// undo the restore. The disks cannot tell the two cases apart, but the hosts can: each records the generation and the latest gaps that
// its node has stored (clusterstate.Mark). A backup of a stopped cluster always lacks the gap of the start that followed it. Until a
// controller confirms it, a node is
//
//	rolled back    if its state precedes the mark, or its directory is a copy
//	discarded      if its state has gone on without a marked gap
//
// One rolled-back machine or site is an old copy, and must catch up. Two are more than the fault model has, so they are part of a
// restore. They then give no session to a peer with a later generation or gap, unless that is confirmed, rolled back too, or trusted
// by the operator. Once the restored nodes have a controller, its gap takes over.
//
// A discarded node gives no session to a peer that lacks its latest gap and would take it for a descendant: one that has not run since
// the restore, or one that precedes the 32 gaps which are kept before the finalization. If the operator has put every machine on
// the discarded backup, all have that gap. No refusal changes a directory.

const (
	// rollbackSurveyTime is how long a rolled-back node waits for a second one to show itself.
	rollbackSurveyTime = 5 * time.Second
)

// rollback is a node's evidence of a restore.
type rollback struct {
	// mark, isCopy and isDiskTrusted are those of Config.
	mark                  clusterstate.Mark
	isCopy, isDiskTrusted bool
	// surveyDeadline is zero until the first handshake.
	surveyDeadline time.Time
	// rolledBackPeerName is that of a node in another failure domain, which is rolledBackDomain, or "".
	rolledBackPeerName string
	rolledBackDomain   placement.Domain
}

func (e *endpoint) isRolledBack() bool {
	return e.isCopy && !e.conflicts.HasCurrentState() || e.isMarkInForce() && e.mark.IsLaterThan(e.conflicts.ClusterState(), e.topology.Generation)
}

func (e *endpoint) isMarkInForce() bool {
	return e.mark != clusterstate.Mark{} && e.topology.Origin != 0 && !e.conflicts.HasCurrentState()
}

// noteRolledBackPeer runs for each new session.
func (e *endpoint) noteRolledBackPeer(p *peer) {
	if !p.introduction.isRolledBack || p.Domain().FailsWith(e.topology.Self.Domain()) {
		return
	}
	if e.conflicts != nil && e.rolledBackPeerName != "" && !p.Domain().FailsWith(e.rolledBackDomain) {
		e.conflicts.HandleRolledBackPeers()
	}
	e.rolledBackPeerName, e.rolledBackDomain = p.Name, p.Domain()
}

// IsPeerOnOldCopy reports that the latest handshake of a peer has shown it rolled back, and a release that draws no new disk ID then.
func (t *Transport) IsPeerOnOldCopy(id topology.NodeID) bool {
	p := t.endpoint.getPeer(id)
	return p != nil && p.introduction != nil && p.introduction.isRolledBack && !p.introduction.maxClusterVersion.Supports(version.RestoredLogs)
}

// refuseOtherHistory reports whether the handshake with sender must fail.
func (e *endpoint) refuseOtherHistory(p *peer, sender *introduction) (isRefused bool) {
	return e.refuseEarlierPeer(p, sender) || e.refuseLaterPeer(p, sender)
}

func (e *endpoint) refuseEarlierPeer(p *peer, sender *introduction) (isRefused bool) {
	if !e.isMarkInForce() || e.isDiskTrusted || sender.Origin == 0 {
		return false
	}
	own := e.conflicts.ClusterState()
	// A session shows a known fork to the judge of each side.
	if !e.mark.Discards(own) || sender.history.Revision >= own.GetLatestGap().To || own.HasOtherHistoryThan(&sender.history) {
		return false
	}
	e.counters.drop(dropOtherCluster, 1)
	e.recordRefusal(fmt.Sprintf("the data directory is of another history than the one that last ran here, and later than that of node %q; "+
		"keep it, and restart this node on its own directory or on an empty one, or restore every machine from one backup", p.Name))
	return true
}

func (e *endpoint) refuseLaterPeer(p *peer, sender *introduction) (isRefused bool) {
	if !e.isRolledBack() {
		return false
	}
	if e.surveyDeadline.IsZero() {
		e.surveyDeadline = e.now.Add(rollbackSurveyTime)
	}
	isLater := sender.Generation > e.topology.Generation || sender.history.GetLatestGap().To > e.conflicts.ClusterState().Revision
	if !isLater || sender.isConfirmed || sender.isRolledBack || sender.isDiskTrusted {
		return false
	}
	if e.rolledBackPeerName == "" && !e.now.Before(e.surveyDeadline) {
		return false
	}
	e.counters.drop(dropOtherCluster, 1)
	if e.rolledBackPeerName != "" {
		e.recordRefusal(fmt.Sprintf("node %q is of another history: its directory is later than those to which this node and %q were "+
			"restored; stop it, copy its directory elsewhere, and restore it from the same backup", p.Name, e.rolledBackPeerName))
	}
	return true
}
