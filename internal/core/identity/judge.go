// Package identity decides whether a node's directory belongs to the cluster and the history that its peers serve.
//
// Two directories conflict if their origins differ, if a restore separates their cluster states (clusterstate.Gap), or if it
// separates two replicas of a log (stored.Branch). The transport, statesync and replication each find one kind, and report
// it to the Judge, which alone decides what follows.
//
// Neither side of a conflict can prove that its directory is the right one. The side that a controller had confirmed first has
// been serving clients, so it continues, and a process that starts later gives way:
//
//	this node      the peer       this node's directory is
//	confirmed      any            served, unless only the history of the peer has a restore, and it has a controller
//	unconfirmed    unconfirmed    disputed: no replica answers a read until a controller confirms the node
//	unconfirmed    confirmed      refused: the node ignores its peers until it restarts
//
// A restore is the operator's choice between two histories, so a node that has run on through one is refused too.
// For a log, the process that has known a serving owner takes the place of the confirmed one. No verdict changes a directory.
package identity

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// conflictErrorInterval is the least time between two log records about a peer of another history.
const conflictErrorInterval = time.Minute

const refusalAdvice = ", which was running first; if a node has run on through a restore of the whole cluster, stop that node first and start " +
	"only that one on an empty directory; check --data-dir, and restart this node on its own directory, or on an empty one if no other " +
	"machine is refused; keep each refused directory, which may hold the only copy of some writes"

const missedRestoreAdvice = ", which was restored from a backup while this node ran on; keep this directory, which may hold the only copy of " +
	"some writes, and restore every machine from one backup; if that restore was a mistake, stop the restored machines and restart this node"

// Node is what a Judge needs from its node.
type Node interface {
	// HasCurrentState reports that a controller has confirmed the node's cluster state since the process started.
	HasCurrentState() bool
	// HandleRefusal must end the service of the node's tiles.
	HandleRefusal(reason string)
}

// Peer is what a node that conflicts with this one has said about itself.
type Peer struct {
	Name string
	// IsConfirmed is its Node.HasCurrentState, or false if that is unknown.
	IsConfirmed bool
	// HasLaterRestore reports that its history begins with a restore of directories that the node has missed.
	HasLaterRestore bool
}

// Judge holds the verdict on one node's directory.
type Judge struct {
	node   Node
	clock  *timer.Clock
	logger *slog.Logger

	// refusal, unless empty, makes the node ignore its peers until it restarts.
	refusal string
	isMuted bool
	// hasConflict reports that some peer, confirmed or not, has a conflicting directory.
	hasConflict         bool
	nextConflictErrorAt time.Duration
	// restoreDeadline is restoreDelay after WithholdsState first applied, or 0.
	restoreDeadline time.Duration

	expectation Expectation
	// unexpectedOrigin is the latest that MayJoin has refused, or 0.
	unexpectedOrigin uint64
	nextFetchAt      time.Duration
	// founderDeadline is founderTimeout after MayJoin first refused a cluster for a founder, or 0.
	founderDeadline time.Duration
}

// NewJudge returns the judge of a directory that nothing contradicts yet.
func NewJudge(node Node, clock *timer.Clock, logger *slog.Logger) *Judge {
	return &Judge{node: node, clock: clock, logger: logger}
}

// Refusal returns why the node must ignore its peers until it restarts, or "".
func (j *Judge) Refusal() string { return j.refusal }

// IsMuted reports that the node must send no datagram, because its revision would not make its peers ignore them.
func (j *Judge) IsMuted() bool { return j.isMuted }

// IsDisputed reports that the replicas may hold cells which are not the cluster's.
func (j *Judge) IsDisputed() bool {
	return j.refusal != "" || j.hasConflict && !j.node.HasCurrentState()
}

// Retire makes the node ignore its peers for a reason other than a conflict. It does not call Node.HandleRefusal.
func (j *Judge) Retire(reason string) { j.refusal = reason }

// HandleOtherCluster reports that peer, at its address in the topology, has another origin.
func (j *Judge) HandleOtherCluster(peer Peer) {
	j.handleConflict(peer, fmt.Sprintf("the data directory belongs to another cluster than that of node %q", peer.Name))
}

// HandleOtherState reports that a restore separates the cluster state of peer from the node's.
func (j *Judge) HandleOtherState(peer Peer) {
	description := j.reportOtherHistory(peer.Name)
	if peer.IsConfirmed && peer.HasLaterRestore && j.node.HasCurrentState() {
		j.refuse(description + missedRestoreAdvice)
	}
	j.handleConflict(peer, description)
}

// HandleForkedLog reports that a restore separates a log of the named peer from the node's replica. mustYield says that only
// the peer has known a serving owner. A controller may have confirmed the node, since only its log differs.
func (j *Judge) HandleForkedLog(peerName string, mustYield bool) {
	description := j.reportOtherHistory(peerName)
	j.hasConflict = true
	if mustYield {
		j.isMuted = true
		j.refuse(description + refusalAdvice)
	}
}

// reportOtherHistory logs the conflict with the named peer, and returns its description.
func (j *Judge) reportOtherHistory(peerName string) string {
	if j.clock.Now >= j.nextConflictErrorAt {
		j.nextConflictErrorAt = j.clock.Now + conflictErrorInterval
		j.logger.Error("refused a peer of another history; one of the two nodes runs on an old copy, "+
			"or on one that is later than those from which the whole cluster was restored", "peer", peerName)
	}
	return fmt.Sprintf("the data directory is of another history than that of node %q", peerName)
}

func (j *Judge) handleConflict(peer Peer, description string) {
	j.hasConflict = true
	if peer.IsConfirmed && !j.node.HasCurrentState() {
		j.refuse(description + refusalAdvice)
	}
}

// refuse keeps the first reason.
func (j *Judge) refuse(reason string) {
	if j.refusal != "" {
		return
	}
	j.refusal = reason
	j.logger.Error("refusing the data directory", "error", reason)
	j.node.HandleRefusal(reason)
}
