package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
	s := &survey{request: request, check: n.host.BeginCheck(request.MaxAge)}
	n.clock.Init(&s.deadline, func() {})
	s.deadline.SetAfter(request.Timeout)
	n.surveys = append(n.surveys, s)
	if n.err != nil {
		n.advanceSurveys()
	} else if request.ReadsOverlaps {
		for t := range n.listOwnedTiles() {
			s.readOverlaps(t)
		}
	}
}

func (s *survey) readOverlaps(t *ownedTile) {
	r, outcomes := new(pendingRead), make([]agreement.Outcome, len(t.endpoints.Endpoints))
	s.pendingCount++
	r.begin(t, Consistency{AllowsStale: true}, s.request.Timeout, func() {
		for index := 0; t.isActive && index < len(outcomes); index++ {
			s.overlaps = append(s.overlaps, r.describeRound(t.endpoints.Endpoints[index], &outcomes[index]))
		}
		s.pendingCount--
	})
	for index, endpoint := range t.endpoints.Endpoints {
		r.readEndpoint(endpoint, s.request.Timeout, &outcomes[index])
	}
	r.completeOne()
}

func (n *Node) advanceSurveys() {
	n.surveys = slices.DeleteFunc(n.surveys, func(s *survey) bool {
		if n.err == nil && (s.pendingCount > 0 || s.deadline.IsArmed() && n.host.IsChecking(s.check)) {
			return false
		}
		s.deadline.Stop()
		result := Survey{Summary: n.Summarize(), Overlaps: s.overlaps, IsRedundant: n.err == nil && n.reporter.HasCurrentState}
		result.IsRedundant = result.IsRedundant && (n.state == nil || n.state.QuorumMinEpoch == n.local.StateRoute.MinEpoch)
		result.IsRedundant = result.IsRedundant && n.migrator.DescribeRefusal() == ""
		result.RequiredMachines = n.host.ListRequiredMachines(s.check)
		for _, status := range n.host.ListStatuses(s.check) {
			result.IsRedundant = result.IsRedundant && status.IsRedundant && !n.health.HasFault && !n.local.LacksReplica(status.Tile)
			if route := n.local.RoutesByID[status.Tile]; status.Tile != topology.StateTile && n.local.IsPlaced(status.Tile) {
				result.addTile(route, n.GetOwner(route), &status)
			}
		}
		s.request.Done(result)
		return true
	})
}

func (s *Survey) addTile(route *topology.Route, owner Ownership, status *replication.Status) {
	if !status.HasOwner {
		owner.Node = nil
	}
	s.Tiles = append(s.Tiles, TileState{route, owner, status.IsOwned, status.IsWritable, status.IsRedundant, status.Detail, status.Backups})
	for _, backup := range status.Backups {
		index := slices.IndexFunc(s.Backups, func(other BackupState) bool { return other.Node == backup.Node })
		if index < 0 {
			s.Backups = append(s.Backups, backup)
			continue
		}
		sum := &s.Backups[index]
		sum.IsReachable, sum.IsCounted, sum.IsCurrent = sum.IsReachable && backup.IsReachable, sum.IsCounted && backup.IsCounted, sum.IsCurrent && backup.IsCurrent
		sum.LagBytes += backup.LagBytes
	}
}

// describeMissingState says why the node has no cluster state, and what the operator can do.
func (n *Node) describeMissingState() string {
	if waitReason := n.migrator.DescribeStateWait(); waitReason != "" {
		return waitReason
	}
	return n.creator.DescribeWait()
}

// State returns the node's phase and Summary.Detail.
func (n *Node) State() (State, string) {
	if n.err != nil {
		return StateRecovering, n.err.Error()
	}
	if n.quarantineReason != "" {
		return StateRecovering, n.quarantineReason
	}
	if n.hasMissedRestore() {
		return StateRecovering, missedRestoreDetail
	}
	if n.hasRemovalNotice() {
		return StateRecovering, n.describeRemoval()
	}
	if n.creator != nil {
		return StateRecovering, n.describeMissingState()
	}
	state, detail := n.describeTiles()
	if !n.local.IsPlaced(topology.StateTile) {
		return state, detail
	}
	// Nothing else in a status shows why there is no controller although its replicas run.
	if log := n.host.GetLog(topology.StateTile); log.IsBlockedDespiteQuorum() {
		detail = strings.TrimSuffix(fmt.Sprintf("the cluster state: %s; %s", log.DescribeWait(), detail), "; ")
	}
	return state, detail
}

// describeTiles is State for a node that has a cluster state.
func (n *Node) describeTiles() (State, string) {
	local, state, detail := n.local, StateReady, n.migrator.DescribeRefusal()
	for _, route := range n.placed {
		log := n.host.GetLog(route.ID)
		if route.Node != local.Self && n.tiles[route.ID] == nil {
			continue
		}
		if !log.HasHadOwner() && route.Revision <= n.startRevision {
			return StateRecovering, fmt.Sprintf("tile %q: %s", route.Tile, log.DescribeWait())
		}
		if state == StateReady && !log.IsArriving() && log.DescribeWait() != "" {
			state, detail = StateReadOnly, fmt.Sprintf("tile %q: %s", route.Tile, log.DescribeWait())
		}
	}
	return state, detail
}

// Summarize returns the node's state and counters.
func (n *Node) Summarize() Summary {
	summary := n.counters
	summary.State, summary.Detail = n.State()
	summary.Health = n.Health()
	summary.Incarnation, summary.HistoryBytes = n.host.GetHighestEpoch(), uint64(n.store.HistoryBytes)
	summary.Revision, summary.Generation = n.local.Revision, n.local.Generation
	summary.LogBytes, summary.PendingWriteBytes = n.host.CountBytes(), n.host.CountPendingBytes()
	summary.Counters, summary.DiskWriteCount = n.host.Counters, n.disk.WriteCount
	summary.MaxBroadcastHopCount = uint64(n.broadcaster.MaxHopCount)
	for class, budget := range n.link.Budgets {
		summary.Traffic[class] = Traffic{budget.SentBytes, budget.SentPackets, uint64(budget.Bytes.Rate), uint64(budget.Packets.Rate)}
	}
	for t := range n.listOwnedTiles() {
		summary.OwnedTileCount++
		summary.CellCount += uint64(t.section.CellCount)
		for _, endpoint := range t.endpoints.Endpoints {
			summary.addEndpoint(endpoint)
		}
	}
	return summary
}

func (s *Summary) addEndpoint(endpoint *agreement.Endpoint) {
	s.BacklogCellCount += uint64(endpoint.CountBacklogCells())
	if !endpoint.Overlap.IsCoordinator {
		return
	}
	estimate := endpoint.EstimateResidual()
	s.Energy += estimate.Residual * estimate.Residual
	if !estimate.IsKnown {
		s.UnknownResidualCount++
	}
}
