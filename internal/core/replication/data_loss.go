package replication

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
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
// The epoch that ends that evidence begins with the records of a LossRecorder, so a replica stores both or neither (invariant 1).

// Loss is the reason for which a log may lack committed records.
type Loss uint8

const (
	// LossAccepted means that an operator has given up the records.
	LossAccepted Loss = iota + 1
	// LossRestore means that the replicas were restored from copies of their directories.
	LossRestore
)

// LossRecorder is a StateMachine that must know of a Loss in all later owner epochs.
type LossRecorder interface {
	// MakeLossRecords runs after the whole log is loaded. It returns framed records, which Load gets next. After an error the node
	// leaves the tile to others, as after one of Load.
	MakeLossRecords(Loss) ([]byte, error)
}

// appendLossRecords extends the loaded log, before its epoch starts.
func (e *election) appendLossRecords() error {
	l, loss := e.log, LossAccepted
	recorder, isRecorder := e.machine.(LossRecorder)
	isRecreatedState := l.tile == topology.StateTile && e.parent.Epoch.Number == 0 && l.host.RecreateLostLogs
	isAccepted := l.dataLoss.isAccepted || l.incompleteEpochNumber != 0 && e.parent.Epoch.Number <= l.incompleteEpochNumber
	switch {
	case !isRecorder:
		return nil
	case e.IsRestore || !isAccepted && e.mayBeRestore():
		loss = LossRestore
	case !isAccepted && !isRecreatedState:
		return nil
	}
	records, err := recorder.MakeLossRecords(loss)
	if err != nil {
		return err
	}
	e.plan.data, e.lossRecordsLength = append(e.plan.data, records...), uint64(len(records))
	return e.machine.Load(records)
}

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
	if len(nodes) == 0 && !e.IsRestore {
		nodes = e.listOutlivedCopies(header)
	}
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
	return fmt.Sprintf("%s have lost their disks or run on copies of them, so acknowledged writes may be missing, or another replica may be of "+
		"another history; start them on their own disks, or restore every machine from one backup, or go on with the latest remaining copy by running %s%s",
		l.host.describeNodes(l.dataLoss.nodes), acceptanceAdvice, l.host.describeRestoreDuringUpgrade())
}

// describeRestoreDuringUpgrade returns the end of a wait reason that names acceptanceAdvice, or "". An earlier release shows no copy, so
// its restored directory passes for an original.
func (h *Host) describeRestoreDuringUpgrade() string {
	if h.isStateRestored == nil || h.Topology.ClusterVersion == version.Highest {
		return ""
	}
	return "; if every machine was restored from one backup during an upgrade, first restart any outdated node with this release, and " +
		"that command then keeps all of the backup"
}

// AcceptDataLoss lets the selected logs elect an owner although two of their voters have lost their disks. It returns the
// names of those that were waiting for that, and has no effect on any other. It calls isSelected only for a log that waits.
// The lost replicas may have had later epochs, whose versions clients hold, so a tile's next epoch is at least ownerEpochLimit.
func (h *Host) AcceptDataLoss(isSelected func(name string) bool, ownerEpochLimit uint64) (names []string) {
	for _, l := range h.logs {
		if l.awaitsAcceptance() && isSelected(l.getName()) {
			h.Logger.Warn("an operator has accepted that acknowledged writes may be lost", "tile", l.getName(), "epoch", l.dataLoss.epochNumber)
			l.dataLoss.isAccepted = true
			if l.tile != topology.StateTile {
				l.minNumber = max(l.minNumber, ownerEpochLimit)
			}
			names = append(names, l.getName())
			// Only a new owner epoch gets the records of the loss.
			if l.owner != nil {
				l.stepDown()
			}
		}
	}
	return names
}

// ResignAfterAcceptedLoss ends the owner epoch, because an operator has accepted a loss that its StateMachine has found. The next
// epoch gets the records of LossAccepted if this process begins it. Another process has to find the loss again.
func (o *Owner) ResignAfterAcceptedLoss() {
	o.log.incompleteEpochNumber = o.log.header.Epoch.Number
	o.log.stepDown()
}

// IsDataLossAccepted reports that an operator has accepted the loss which this process's latest election has found.
func (l *Log) IsDataLossAccepted() bool { return l.dataLoss.isAccepted }
