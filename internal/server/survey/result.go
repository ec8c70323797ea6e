package survey

import (
	"slices"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// waveResult is the report of a whole wave, with one owner chosen for each tile.
type waveResult struct {
	local  *topology.Local
	report *sheafv1.SubtreeReport
	owners *tileOwners
	// total is the sum of owners.
	total *sheafv1.TileReport
	// vacantNodes lists the unreachable nodes on which no replica is placed.
	vacantNodes []string
}

func newWaveResult(local *topology.Local, report *sheafv1.SubtreeReport) *waveResult {
	r := &waveResult{local: local, report: report, owners: chooseOwners(local, report), total: new(sheafv1.TileReport)}
	for _, tile := range report.Tiles {
		if owner, _ := r.owners.findOwner(tile.Tile); owner.sums == tile {
			r.total.AgreedOverlapCount += tile.AgreedOverlapCount
			r.total.KnownResidualCount += tile.KnownResidualCount
			r.total.Energy = addEnergy(r.total.Energy, tile.Energy)
			addToVersionSum(r.total, tile.VersionSumHigh, tile.VersionSumLow)
		}
	}
	if len(report.UnreachableNodes) > 0 {
		r.vacantNodes = SelectVacant(local, report.UnreachableNodes)
	}
	return r
}

// SelectVacant returns those of nodes, in order, on which local places no replica of a tile or of the cluster state.
func SelectVacant(local *topology.Local, nodes []string) []string {
	isNeeded := map[string]bool{}
	for _, route := range local.ListAllRoutes() {
		for _, replica := range route.Replicas {
			isNeeded[replica.Name] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(nodes)), func(name string) bool { return isNeeded[name] })
}

// isAgreedEverywhere reports whether every node that is not vacant has recovered, every tile has an owner and every overlap is agreed.
func (r *waveResult) isAgreedEverywhere() bool {
	return int(r.report.RecoveredNodeCount)+len(r.vacantNodes) == len(r.local.Nodes) && r.owners.isComplete() &&
		int(r.total.AgreedOverlapCount) == r.local.OverlapCount
}

// isRedundancyRestored reports whether every node that is not vacant is redundant, which implies that the replicas of
// the vacant ones are released, and every tile has an owner. Once the cluster state's log has moved, the machines
// without a vacant node must also be a quorum, since only they are known to still store its minimum epoch.
func (r *waveResult) isRedundancyRestored() bool {
	vacantMachines := map[string]bool{}
	for _, node := range r.local.Nodes {
		if _, isVacant := slices.BinarySearch(r.vacantNodes, node.Name); isVacant {
			vacantMachines[node.Machine] = true
		}
	}
	missingCopies := clusterstate.NewMinEpochQuorums(r.local.Nodes).DescribeMissingCopies(func(machine string) bool { return !vacantMachines[machine] })
	return int(r.report.RedundantNodeCount)+len(r.vacantNodes) == len(r.local.Nodes) && r.owners.isComplete() &&
		(missingCopies == "" || r.local.StateRoute.MinEpoch == 0) && countUnspreadLogs(r.local) == 0
}

// newResponse returns the status that the wave shows, without Settled.
func (r *waveResult) newResponse(options *sheafv1.GetClusterStatusRequest) *sheafv1.GetClusterStatusResponse {
	local, report := r.local, r.report
	slices.Sort(report.UnreachableNodes)
	slices.Sort(report.RefusingNodes)
	slices.SortFunc(report.Nodes, func(a, b *sheafv1.GetNodeStatusResponse) int { return strings.Compare(a.Node, b.Node) })
	overlaps, energy, knownResidualCount := r.combineSides()
	overlapCount := uint32(local.OverlapCount)
	response := &sheafv1.GetClusterStatusResponse{
		Energy:       energy,
		OverlapCount: overlapCount,
		// Nodes of another generation may coordinate more overlaps than this one knows.
		UnsettledOverlapCount: overlapCount - min(r.total.AgreedOverlapCount, overlapCount),
		UnknownResidualCount:  overlapCount - min(knownResidualCount, overlapCount),
		WorstOverlaps:         selectWorst(slices.DeleteFunc(slices.Clone(overlaps), isGlued)),
		NodeCount:             uint32(len(local.Nodes)),
		MachineCount:          uint32(topology.CountMachines(local.Nodes)),
		UnreachableNodes:      report.UnreachableNodes,
		RefusingNodes:         report.RefusingNodes,
		CutLinks:              report.CutLinks,
		Sites:                 r.listSites(),
		UnspreadLogCount:      countUnspreadLogs(local),
		VacantNodes:           r.vacantNodes,
		RedundancyRestored:    r.isRedundancyRestored(),
		Nodes:                 report.Nodes,
		Traffic:               report.Traffic,
		WriteLatency:          &sheafv1.LatencyHistogram{UpperBoundsSeconds: LatencyBoundsSeconds[:], Counts: report.WriteLatencyCounts},
		ReadLatency:           &sheafv1.LatencyHistogram{UpperBoundsSeconds: LatencyBoundsSeconds[:], Counts: report.ReadLatencyCounts},
		CommittedWriteCount:   report.CommittedWriteCount,
		CpuSeconds:            report.CpuSeconds,
		TileCount:             uint32(local.Routes.Len()),
		FailoverCount:         report.FailoverCount,
		HandoverCount:         report.HandoverCount,
		Identity:              topology.FormatIdentity(local.Origin),
		Revision:              local.Revision,
		LowestRevision:        report.GetLowestRevision(),
		LowestGeneration:      report.GetLowestGeneration(),
		Controller:            report.Controller,
	}
	summarizeVersions(response, local, options)
	if response.Controller == nil {
		response.Controller = NewControllerStatus(local)
	}
	for index, owner := range r.owners.byRoute {
		if route := local.Routes.At(index); owner.node == "" {
			response.OwnerlessTiles = append(response.OwnerlessTiles, route.Tile)
		} else if owner.node != route.Node.Name {
			moved := &sheafv1.TileOwner{Tile: route.Tile, Node: owner.node, Epoch: owner.epoch}
			if member := local.NodesByName[owner.node]; member != nil {
				moved.ClientAddress = member.ClientAddress
			}
			response.MovedTiles = append(response.MovedTiles, moved)
		}
	}
	if options.GetIncludeOverlaps() {
		response.Overlaps = overlaps
	}
	if options.GetIncludeLinks() {
		response.AgreedLinks = r.listAgreedLinks()
	}
	return response
}

// NewControllerStatus returns what any node can tell of the controller.
func NewControllerStatus(local *topology.Local) *sheafv1.ControllerStatus {
	return &sheafv1.ControllerStatus{
		Revision: local.Revision, Generation: local.Generation, DrainedMachines: local.DrainedMachines, Replicas: ListNames(local.StateRoute.Replicas),
	}
}

// selectCurrent returns those of overlaps that the chosen owner of their tile with the index side has reported.
func (r *waveResult) selectCurrent(overlaps []*sheafv1.OverlapState, side int) (current []*sheafv1.OverlapState) {
	for _, overlap := range overlaps {
		if len(overlap.Tiles) != 2 {
			continue
		}
		if owner, exists := r.owners.findOwner(overlap.Tiles[side]); exists && owner.epoch == overlap.Epoch {
			current = append(current, overlap)
		}
	}
	return current
}

func isGlued(overlap *sheafv1.OverlapState) bool {
	return overlap.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && overlap.Residual != nil && *overlap.Residual == 0
}

// combineSides returns one state for each listed overlap, and the energy and the number of known residuals of the cluster.
// A side that is cut off knows only its own unsent changes, so an unsettled overlap has the greater residual of its two sides.
// The follower's state stands in for a coordinator without an owner. combineSides modifies the states of r.report.
func (r *waveResult) combineSides() (overlaps []*sheafv1.OverlapState, energy float64, knownResidualCount uint32) {
	energy, knownResidualCount = r.total.Energy, r.total.KnownResidualCount
	coordinatorStates := make(map[string]*sheafv1.OverlapState)
	for _, overlap := range r.selectCurrent(slices.Concat(r.report.Overlaps, r.report.WorstOverlaps), 0) {
		if coordinatorStates[overlap.Overlap] == nil {
			coordinatorStates[overlap.Overlap] = overlap
			overlaps = append(overlaps, overlap)
		}
	}
	for _, follower := range r.selectCurrent(r.report.FollowerOverlaps, 1) {
		var countedResidual *float64
		if state := coordinatorStates[follower.Overlap]; state != nil {
			if state.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED || follower.GetResidual() <= state.GetResidual() {
				continue
			}
			countedResidual, state.Residual, state.ResidualAgeMs = state.Residual, follower.Residual, follower.ResidualAgeMs
		} else if _, hasOwner := r.owners.findOwner(follower.Tiles[0]); !hasOwner && r.local.GetRouteByName(follower.Tiles[0]) != nil {
			overlaps = append(overlaps, follower)
		} else {
			continue
		}
		if residual := follower.GetResidual(); countedResidual != nil {
			energy = addEnergy(energy, (residual-*countedResidual)*(residual+*countedResidual))
		} else if follower.Residual != nil {
			energy, knownResidualCount = addEnergy(energy, residual*residual), knownResidualCount+1
		}
	}
	return overlaps, energy, knownResidualCount
}
