package node

import (
	"errors"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// survey is a SurveyRequest that waits for its rounds and for the backups.
type survey struct {
	request      *SurveyRequest
	check        replication.Check
	overlaps     []OverlapState
	pendingCount int
	deadline     timer.Timer
}

// Survey submits a survey.
func (n *Node) Survey(request *SurveyRequest) {
	s := &survey{request: request, check: n.owner.BeginCheck(request.MaxAge)}
	n.clock.Init(&s.deadline, func() {})
	s.deadline.SetAfter(request.Timeout)
	n.surveys = append(n.surveys, s)
	if n.err != nil {
		n.advanceSurveys()
	} else if request.ReadsOverlaps {
		n.visitEdges(s.readOverlap)
	}
}

func (n *Node) visitEdges(visit func(*agreement.Edge)) {
	if n.engine == nil {
		return
	}
	for _, edges := range n.engine.Edges {
		for _, edge := range edges {
			visit(edge)
		}
	}
}

func (s *survey) readOverlap(edge *agreement.Edge) {
	index := len(s.overlaps)
	s.overlaps = append(s.overlaps, OverlapState{})
	if s.request.MaxAge > 0 {
		if version := edge.GetRecentVersion(s.request.MaxAge); version != 0 {
			s.overlaps[index] = describeOutcome(edge, &agreement.Outcome{Version: version, Estimate: edge.EstimateResidual()})
			return
		}
	}
	s.pendingCount++
	edge.Read(s.request.Timeout, func(outcome *agreement.Outcome) {
		s.overlaps[index] = describeOutcome(edge, outcome)
		s.pendingCount--
	})
}

func (n *Node) advanceSurveys() {
	n.surveys = slices.DeleteFunc(n.surveys, func(s *survey) bool {
		backups, isWaiting := n.owner.DescribeBackups(s.check)
		if n.err == nil && (s.pendingCount > 0 || isWaiting && s.deadline.IsArmed()) {
			return false
		}
		s.deadline.Stop()
		result := Survey{Summary: n.Summarize(), Backups: backups, Overlaps: s.overlaps}
		result.IsRedundant = result.State == StateReady &&
			!slices.ContainsFunc(backups, func(backup BackupState) bool { return !backup.IsCounted || !backup.IsCurrent })
		n.visitEdges(func(edge *agreement.Edge) { result.IsRedundant = result.IsRedundant && edge.IsRestored() })
		s.request.Done(result)
		return true
	})
}

// State returns the node's phase and Summary.Detail in constant time.
func (n *Node) State() (State, string) {
	switch err := n.owner.CheckWritable(); {
	case n.err != nil:
		return StateRecovering, n.err.Error()
	case n.engine == nil:
		return StateRecovering, n.owner.DescribeWait()
	case err != nil && !errors.Is(err, replication.ErrOverloaded):
		return StateReadOnly, n.owner.DescribeWait()
	}
	return StateReady, ""
}

// Summarize returns the node's state and counters.
func (n *Node) Summarize() Summary {
	summary := n.counters
	summary.State, summary.Detail = n.State()
	summary.Incarnation, summary.CellCount, summary.HistoryBytes = n.incarnation, uint64(n.store.CellCount), uint64(n.store.HistoryBytes)
	summary.LogBytes, summary.PendingWriteBytes = n.replicas.CountBytes(), n.owner.CountPendingBytes()
	summary.AbortCount, summary.DiskWriteCount = n.owner.AbortCount, n.disk.WriteCount
	for class, budget := range n.link.Budgets {
		summary.Traffic[class] = Traffic{budget.SentBytes, budget.SentPackets, uint64(budget.Bytes.Rate), uint64(budget.Packets.Rate)}
	}
	if n.broadcaster != nil {
		summary.MaxBroadcastHopCount = uint64(n.broadcaster.MaxHopCount)
	}
	n.visitEdges(func(edge *agreement.Edge) {
		summary.BacklogCellCount += uint64(edge.CountBacklogCells())
		if !edge.Overlap.IsCoordinator {
			return
		}
		estimate := edge.EstimateResidual()
		summary.Energy += estimate.Residual * estimate.Residual
		if !estimate.IsKnown {
			summary.UnknownResidualCount++
		}
	})
	return summary
}
