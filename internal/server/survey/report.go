package survey

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// worstOverlapCount is the length of worst_overlaps: one screen of a table.
const worstOverlapCount = 20

// NodeResult is what one node finds out about itself.
type NodeResult struct {
	Status *sheafv1.GetNodeStatusResponse
	// Controller is nil unless the node is the controller.
	Controller *sheafv1.ControllerStatus
	// Overlaps holds every side that the node owns.
	Overlaps []node.OverlapState
	// UnansweringNodes names the owners of neighbours that do not answer the node.
	UnansweringNodes []string
	// The counts are those of a sheaf.v1.LatencyHistogram.
	WriteLatencyCounts, ReadLatencyCounts []uint64
}

// newReport returns the report of a single node, for a wave of the given generation.
func newReport(result *NodeResult, generation uint64, options *sheafv1.GetClusterStatusRequest) *sheafv1.SubtreeReport {
	status := result.Status
	report := &sheafv1.SubtreeReport{
		Traffic:             status.Traffic,
		WriteLatencyCounts:  result.WriteLatencyCounts,
		ReadLatencyCounts:   result.ReadLatencyCounts,
		CommittedWriteCount: status.CommittedWriteCount,
		CpuSeconds:          status.CpuSeconds,
		FailoverCount:       status.FailoverCount,
		HandoverCount:       status.HandoverCount,
		Controller:          result.Controller,
		LowestRevision:      &status.CompiledRevision,
		LowestGeneration:    &status.Generation,
	}
	if status.State != sheafv1.NodeState_NODE_STATE_RECOVERING && status.Generation == generation {
		report.RecoveredNodeCount = 1
		if status.RedundancyRestored {
			report.RedundantNodeCount = 1
		}
	}
	for _, peer := range result.UnansweringNodes {
		report.CutLinks = append(report.CutLinks, &sheafv1.CutLink{Node: status.Node, Peer: peer})
	}
	ownedTiles := make(map[string]*sheafv1.TileReport)
	for _, tile := range status.Tiles {
		if tile.Owned {
			ownedTiles[tile.Tile] = &sheafv1.TileReport{Tile: tile.Tile, Node: status.Node, Epoch: tile.Epoch}
			report.Tiles = append(report.Tiles, ownedTiles[tile.Tile])
		}
	}
	for index := range result.Overlaps {
		// The node may have lost the tile since it read the overlap.
		if state := &result.Overlaps[index]; ownedTiles[state.Overlap.Tile.Name] != nil {
			addOverlap(report, ownedTiles[state.Overlap.Tile.Name], state, options)
		}
	}
	status.Tiles = slices.DeleteFunc(status.Tiles, func(tile *sheafv1.TileStatus) bool {
		return tile.Detail == "" && (!tile.Owned || tile.Writable && tile.Redundant)
	})
	if options.GetIncludeNodes() || needsAttention(status, generation) {
		report.Nodes = []*sheafv1.GetNodeStatusResponse{status}
	}
	truncateLists(report, options)
	return report
}

// needsAttention selects the nodes that a wave of the given generation lists in any case.
func needsAttention(status *sheafv1.GetNodeStatusResponse, generation uint64) bool {
	return status.State != sheafv1.NodeState_NODE_STATE_READY || status.Detail != "" || status.UnhealthyReason != "" ||
		status.Generation != generation || !status.RedundancyRestored || len(status.AbandonedFiles)+len(status.ReturnedNodes) > 0 ||
		status.CredentialsProblem != ""
}

func addOverlap(report *sheafv1.SubtreeReport, tile *sheafv1.TileReport, state *node.OverlapState, options *sheafv1.GetClusterStatusRequest) {
	includesOverlaps := options.GetIncludeOverlaps()
	isAgreed := state.Status == node.StatusAgreed
	if !state.Overlap.IsCoordinator {
		if !isAgreed {
			report.FollowerOverlaps = append(report.FollowerOverlaps, convertOverlap(state, tile.Epoch, options))
		}
		return
	}
	if isAgreed {
		tile.AgreedOverlapCount++
		if options.GetIncludeLinks() {
			countAgreedLink(tile, state.Overlap.NeighbourID)
		}
		var input [16]byte
		binary.LittleEndian.PutUint64(input[:], uint64(state.Overlap.ID))
		binary.LittleEndian.PutUint64(input[8:], state.Version)
		hash := xxh3.Hash128(input[:])
		addToVersionSum(tile, hash.Hi, hash.Lo)
	}
	if state.HasResidual {
		tile.KnownResidualCount++
		tile.Energy = addEnergy(tile.Energy, state.Residual*state.Residual)
	}
	isGlued := isAgreed && state.HasResidual && state.Residual == 0
	if isGlued && !includesOverlaps {
		return
	}
	message := convertOverlap(state, tile.Epoch, options)
	if !isGlued {
		report.WorstOverlaps = append(report.WorstOverlaps, message)
	}
	// The root compares the residual of an unsettled overlap with that of its follower.
	if includesOverlaps || !isAgreed && !options.GetIncludeLinks() {
		report.Overlaps = append(report.Overlaps, message)
	}
}

func convertOverlap(state *node.OverlapState, epoch uint64, options *sheafv1.GetClusterStatusRequest) *sheafv1.OverlapState {
	message := codec.ConvertOverlapState(state)
	message.Tiles, message.MessageCount, message.Epoch = ListTiles(state.Overlap), state.MessageCount, epoch
	message.ConflictCount = state.ConflictCount
	if options.GetIncludeStrips() {
		message.Strips = ListStrips(state.Overlap)
	}
	return message
}

// ListTiles returns the names of an overlap's tiles, coordinator first.
func ListTiles(overlap *topology.LocalOverlap) []string {
	if overlap.IsCoordinator {
		return []string{overlap.Tile.Name, overlap.Neighbour}
	}
	return []string{overlap.Neighbour, overlap.Tile.Name}
}

// ListNames returns the names of nodes.
func ListNames(nodes []*topology.Peer) (names []string) {
	for _, member := range nodes {
		names = append(names, member.Name)
	}
	return names
}

// ListStrips returns the names of an overlap's strips.
func ListStrips(overlap *topology.LocalOverlap) (names []string) {
	for _, strip := range overlap.Strips {
		names = append(names, strip.Name)
	}
	return names
}

// addEnergy saturates, because JSON has no number for infinity.
func addEnergy(a, b float64) float64 { return min(a+b, math.MaxFloat64) }

func addToVersionSum(report *sheafv1.TileReport, high, low uint64) {
	var carry uint64
	report.VersionSumLow, carry = bits.Add64(report.VersionSumLow, low, 0)
	report.VersionSumHigh += high + carry
}

// mergeReports returns the report of the union of disjoint sets of nodes.
func mergeReports(reports []*sheafv1.SubtreeReport, options *sheafv1.GetClusterStatusRequest) *sheafv1.SubtreeReport {
	tileCount := 0
	for _, report := range reports {
		tileCount += len(report.Tiles)
	}
	sum := &sheafv1.SubtreeReport{Tiles: make([]*sheafv1.TileReport, 0, tileCount)}
	for _, report := range reports {
		sum.RecoveredNodeCount += report.RecoveredNodeCount
		sum.RedundantNodeCount += report.RedundantNodeCount
		sum.FailoverCount += report.FailoverCount
		sum.HandoverCount += report.HandoverCount
		sum.CommittedWriteCount += report.CommittedWriteCount
		sum.CpuSeconds += report.CpuSeconds
		sum.LowestRevision = selectLowest(sum.LowestRevision, report.LowestRevision)
		sum.LowestGeneration = selectLowest(sum.LowestGeneration, report.LowestGeneration)
		if report.Controller.GetRevision() > sum.Controller.GetRevision() {
			sum.Controller = report.Controller
		}
		sum.Tiles = append(sum.Tiles, report.Tiles...)
		sum.OwnedTiles = append(sum.OwnedTiles, report.OwnedTiles...)
		sum.UnreachableNodes = append(sum.UnreachableNodes, report.UnreachableNodes...)
		sum.RefusingNodes = append(sum.RefusingNodes, report.RefusingNodes...)
		sum.CutLinks = append(sum.CutLinks, report.CutLinks...)
		sum.WorstOverlaps = append(sum.WorstOverlaps, report.WorstOverlaps...)
		sum.Overlaps = append(sum.Overlaps, report.Overlaps...)
		sum.FollowerOverlaps = append(sum.FollowerOverlaps, report.FollowerOverlaps...)
		sum.Nodes = append(sum.Nodes, report.Nodes...)
		sum.Traffic = addTraffic(sum.Traffic, report.Traffic)
		sum.WriteLatencyCounts = addCounts(sum.WriteLatencyCounts, report.WriteLatencyCounts)
		sum.ReadLatencyCounts = addCounts(sum.ReadLatencyCounts, report.ReadLatencyCounts)
	}
	truncateLists(sum, options)
	return sum
}

// selectLowest returns nil only if both are nil.
func selectLowest(a, b *uint64) *uint64 {
	if a == nil || b != nil && *b < *a {
		return b
	}
	return a
}

func addCounts(sums, counts []uint64) []uint64 {
	for index, count := range counts {
		if index == len(sums) {
			sums = append(sums, 0)
		}
		sums[index] += count
	}
	return sums
}

func addTraffic(sums, classes []*sheafv1.TrafficStatus) []*sheafv1.TrafficStatus {
	for index, traffic := range classes {
		if index == len(sums) {
			sums = append(sums, &sheafv1.TrafficStatus{Class: traffic.Class})
		}
		sums[index].SentBytes += traffic.SentBytes
		sums[index].SentPackets += traffic.SentPackets
		sums[index].BudgetBytesPerSecond += traffic.BudgetBytesPerSecond
		sums[index].BudgetPacketsPerSecond += traffic.BudgetPacketsPerSecond
	}
	return sums
}

// truncateLists shortens the lists at every level of the tree, unless options ask for every overlap. Unless they ask for
// links, it keeps each follower's residual, which the energy needs.
func truncateLists(report *sheafv1.SubtreeReport, options *sheafv1.GetClusterStatusRequest) {
	report.WorstOverlaps = selectWorst(report.WorstOverlaps)
	if !options.GetIncludeOverlaps() {
		var known, unknown []*sheafv1.OverlapState
		for _, overlap := range report.FollowerOverlaps {
			if overlap.Residual != nil && !options.GetIncludeLinks() {
				known = append(known, overlap)
			} else {
				unknown = append(unknown, overlap)
			}
		}
		report.FollowerOverlaps = slices.Concat(known, selectWorst(unknown))
	}
}

// selectWorst sorts overlaps with unknown residuals first, then the largest, and returns the first few.
func selectWorst(overlaps []*sheafv1.OverlapState) []*sheafv1.OverlapState {
	getRank := func(overlap *sheafv1.OverlapState) float64 {
		if overlap.Residual == nil {
			return math.Inf(1)
		}
		return *overlap.Residual
	}
	slices.SortFunc(overlaps, func(a, b *sheafv1.OverlapState) int {
		return cmp.Or(cmp.Compare(getRank(b), getRank(a)), cmp.Compare(b.Status, a.Status), strings.Compare(a.Overlap, b.Overlap))
	})
	return overlaps[:min(len(overlaps), worstOverlapCount)]
}

// LatencyBoundsSeconds are the upper bounds of every latency histogram. All nodes use the same, so
// that their counts add up.
var LatencyBoundsSeconds = [...]float64{
	0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.06, 0.1, 0.25, 0.55, 1, 2,
}
