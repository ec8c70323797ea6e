package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// SurveyRequest checks the node's backups afresh and, if ReadsOverlaps is set, reads every overlap
// of the tiles that it owns, without cells. It is the node's part of a cluster wave.
type SurveyRequest struct {
	Timeout       time.Duration
	ReadsOverlaps bool
	// IsSelected, unless nil, limits the reads to some overlaps.
	IsSelected func(*topology.LocalOverlap) bool
	// MaxAge, unless 0, reuses backup acknowledgements up to this old.
	MaxAge time.Duration
	// OnStep, unless nil, runs when further reads have begun. Timeout counts from then for those.
	OnStep func()
	Done   func(Survey)
}

// Survey is the result of a SurveyRequest.
type Survey struct {
	Summary
	// Tiles describes each tile of which the topology places a replica on the node.
	Tiles []TileState
	// Backups sums the TileState.Replicas of each node.
	Backups []BackupState
	// Relays is empty in a cluster without sites.
	Relays relay.Statistics
	// RequiredMachines is the result of replication.Host.ListRequiredMachines and of controller.Controller.AddRequiredMachines.
	RequiredMachines map[string]string
	// IsRedundant reports that every tile is redundant, that no replica waits for its release or has a fault, and that the
	// controller has confirmed the node's cluster state since it started.
	IsRedundant bool
	// Overlaps holds every side that the node owns.
	Overlaps []OverlapState
	// ReturnedNodes is the result of abandonment.Guard.ListReturnedNodes.
	ReturnedNodes []string
	// UnansweringNodes is the result of agreement.Engine.ListUnansweringNodes.
	UnansweringNodes []topology.NodeID
}

// TileState describes one tile as one of its replicas sees it; replication.Status documents the fields.
type TileState struct {
	Route                            *topology.Route
	Owner                            Ownership
	IsOwned, IsWritable, IsRedundant bool
	Detail                           string
	Replicas                         []BackupState
}

// Ownership names the owner of a tile. Node is nil if the tile is known to have none, or has just left this node.
type Ownership = directory.Ownership

// BackupState describes a backup of tiles that the node owns.
type BackupState = replication.BackupState

// survey is a SurveyRequest that waits for its rounds and for the backups.
type survey struct {
	request  *SurveyRequest
	check    replication.Check
	overlaps tile.OverlapSurvey
	deadline timer.Timer
}

// Survey submits a survey.
func (n *Node) Survey(request *SurveyRequest) {
	s := &survey{request: request, check: n.host.BeginCheck(request.MaxAge)}
	s.overlaps.IsSelected, s.overlaps.OnStep = request.IsSelected, request.OnStep
	n.clock.Init(&s.deadline, func() {})
	s.deadline.SetAfter(request.Timeout)
	n.surveys = append(n.surveys, s)
	if n.err != nil {
		n.advanceSurveys()
	} else if request.ReadsOverlaps {
		n.tiles.SurveyOverlaps(&s.overlaps, request.Timeout)
	}
}

func (n *Node) advanceSurveys() {
	n.surveys = slices.DeleteFunc(n.surveys, func(s *survey) bool {
		if n.err == nil && (!s.overlaps.IsComplete() || s.deadline.IsArmed() && n.host.IsChecking(s.check)) {
			return false
		}
		s.deadline.Stop()
		result := Survey{Summary: n.Summarize(), Overlaps: s.overlaps.Overlaps, IsRedundant: n.err == nil && n.reporter.HasCurrentState}
		result.IsRedundant = result.IsRedundant && (n.installed.State == nil || n.installed.State.QuorumMinEpoch == n.installed.Local.StateRoute.MinEpoch)
		result.IsRedundant = result.IsRedundant && !n.installed.State.IsRestoring()
		result.ReturnedNodes = n.abandonment.ListReturnedNodes()
		result.UnansweringNodes = n.engine.ListUnansweringNodes()
		result.Relays = n.router.Statistics()
		result.RequiredMachines = n.host.ListRequiredMachines(s.check)
		if n.controller != nil && s.request.MaxAge == 0 {
			n.controller.AddRequiredMachines(result.RequiredMachines, n.memory.HasLimit())
		}
		for _, status := range n.host.ListStatuses(s.check) {
			if detail := n.tiles.DescribeLostWrites(status.Tile); detail != "" {
				status.Detail, status.IsWritable, status.IsRedundant = detail, false, false
			}
			status.IsWritable = status.IsWritable && !n.installed.State.IsRestoring()
			result.IsRedundant = result.IsRedundant && status.IsRedundant && !n.health.HasFault && !n.installed.Local.LacksReplica(status.Tile)
			if route := n.installed.Local.GetRoute(status.Tile); status.Tile != topology.StateTile && n.installed.Local.IsPlaced(status.Tile) {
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
	if waitReason := n.judge.DescribeJoinWait(); waitReason != "" {
		return waitReason
	}
	return n.creator.DescribeWait()
}

// State returns the node's phase and Summary.Detail.
func (n *Node) State() (State, string) {
	if n.err != nil {
		return StateRecovering, n.err.Error()
	}
	if n.judge.Refusal() != "" {
		return StateRecovering, n.judge.Refusal()
	}
	if n.judge.HasMissedRestore(n.getStateView()) {
		return StateRecovering, identity.MissedRestoreDetail
	}
	if n.hasRemovalNotice() {
		return StateRecovering, n.describeRemoval()
	}
	if n.creator != nil {
		return StateRecovering, n.describeMissingState()
	}
	if n.installed.State.IsRestoring() {
		return StateRecovering, n.installed.State.Restore.Describe()
	}
	state, detail := n.describeTiles()
	if !n.installed.Local.IsPlaced(topology.StateTile) {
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
	local, state, detail := n.installed.Local, StateReady, ""
	for _, route := range n.installed.Local.PlacedRoutes {
		log := n.host.GetLog(route.ID)
		if route.Node != local.Self && !n.tiles.Owns(route.ID) {
			continue
		}
		if !log.HasHadOwner() && route.Revision <= n.startRevision {
			return StateRecovering, fmt.Sprintf("tile %q: %s", route.Tile, log.DescribeWait())
		}
		if detail := n.tiles.DescribeLostWrites(route.ID); detail != "" {
			return StateRecovering, fmt.Sprintf("tile %q: %s", route.Tile, detail)
		}
		if state == StateReady && !log.IsArriving() && log.DescribeWait() != "" {
			state, detail = StateReadOnly, fmt.Sprintf("tile %q: %s", route.Tile, log.DescribeWait())
		}
		if takeover := n.tiles.DescribeTakeover(route.ID); takeover != "" && detail == "" {
			detail = fmt.Sprintf("tile %q: %s", route.Tile, takeover)
		}
	}
	return state, detail
}

// Summarize returns the node's state and counters.
func (n *Node) Summarize() Summary {
	summary := Summary{Statistics: n.tiles.Summarize()}
	summary.State, summary.Detail = n.State()
	summary.Health = n.Health()
	summary.Incarnation, summary.HistoryBytes = n.host.GetHighestEpoch(), uint64(n.store.HistoryBytes)
	summary.Revision, summary.Generation = n.installed.Local.Revision, n.installed.Local.Generation
	summary.LogBytes, summary.PendingWriteBytes = n.host.CountBytes(), n.host.CountPendingBytes()
	summary.Counters, summary.DiskWriteCount = n.host.Counters, n.disk.WriteCount
	summary.Retained = n.host.Retained.GetStatistics()
	if n.memory.HasLimit() {
		summary.MemoryCapacityBytes, summary.MemoryFreeBytes = n.memory.GetCapacity(), n.memory.GetFreeBytes()
	}
	summary.MaxBroadcastHopCount = uint64(n.broadcaster.MaxHopCount)
	for class, budget := range n.link.Budgets {
		summary.Traffic[class] = Traffic{budget.SentBytes, budget.SentPackets, uint64(budget.Bytes.Rate), uint64(budget.Packets.Rate)}
	}
	return summary
}
