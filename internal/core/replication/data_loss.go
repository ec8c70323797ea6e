package replication

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A log of which two voters have lost their disks is outside the fault model: the third may lack committed records, and no
// answer can show whether it does. Its elections therefore stop before the fence until an operator accepts that:
//
//	C -> A, B        Query
//	A, B -> C        Answer          both disk IDs differ from those in C's header
//	C -> controller  MinEpochQuery   the voters have not been replaced, so no later log exists elsewhere
//	                                 C reports the loss, and repeats the election
//	operator -> C    AcceptDataLoss  the next election fences, and its epoch lists the new disks
//
// The evidence is the header, so the wait survives restarts. An acceptance is for one process and one epoch, and so covers no later loss.

// dataLoss is what the latest quorum has shown of the disks of a log's voters.
type dataLoss struct {
	// nodes is the result of quorum.Ballot.ListLostDisks for the epoch with epochNumber.
	nodes       []topology.NodeID
	epochNumber uint64
	// isConfirmed reports that the epoch has passed the minimum epoch check.
	isConfirmed, isAccepted bool
}

const acceptanceAdvice = "'sheaf cluster accept-data-loss'"

// recordLostDisks updates Log.dataLoss from the answers of phaseQuery.
func (e *election) recordLostDisks(header *stored.Header) {
	loss, nodes := &e.log.dataLoss, e.ListLostDisks(header)
	if e.HasTrustedLog() {
		nodes = nil
	}
	if loss.epochNumber != header.Epoch.Number || !slices.Equal(loss.nodes, nodes) {
		*loss = dataLoss{nodes: nodes, epochNumber: header.Epoch.Number}
	}
}

// awaitsAcceptance reports that the log may lack committed records, and that neither an operator nor a later epoch has ended the wait.
func (l *Log) awaitsAcceptance() bool {
	loss := &l.dataLoss
	return len(loss.nodes) > 0 && !loss.isAccepted && l.header.Epoch.Number <= loss.epochNumber && l.getMinEpoch() <= loss.epochNumber
}

// reportsDataLoss is false while a candidate's wait reason says that the minimum epoch check is incomplete. An owner shows no such reason.
func (l *Log) reportsDataLoss() bool {
	return l.awaitsAcceptance() && (l.dataLoss.isConfirmed || l.owner != nil)
}

func (l *Log) describeDataLoss() string {
	return fmt.Sprintf("%s have lost their disks, so acknowledged writes may be missing; start one of them on its own disk, "+
		"or go on with the remaining copy by running %s", l.host.describeNodes(l.dataLoss.nodes), acceptanceAdvice)
}

// AcceptDataLoss lets the selected logs elect an owner although two of their voters have lost their disks. It returns the
// names of those that were waiting for that, and has no effect on any other.
func (h *Host) AcceptDataLoss(isSelected func(name string) bool) (names []string) {
	for _, l := range h.logs {
		if l.awaitsAcceptance() && isSelected(l.getName()) {
			h.Logger.Warn("an operator has accepted that acknowledged writes may be lost", "tile", l.getName(), "epoch", l.dataLoss.epochNumber)
			l.dataLoss.isAccepted = true
			names = append(names, l.getName())
		}
	}
	return names
}

// IsDataLossAccepted reports that an operator has accepted the loss which this process's latest election has found.
func (l *Log) IsDataLossAccepted() bool { return l.dataLoss.isAccepted }
