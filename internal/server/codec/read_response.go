package codec

import (
	"math"
	"slices"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// getVersion returns the version to report. An unsettled overlap has none.
func getVersion(state *node.OverlapState) uint64 {
	if state.Status == node.StatusUnsettled {
		return 0
	}
	return state.Version
}

func getResidualAgeMs(state *node.OverlapState) uint32 {
	return uint32(min(state.ResidualAge.Milliseconds(), math.MaxUint32))
}

// ConvertOverlapState returns the fields of state that GetClusterStatus reports as ReadTile does.
func ConvertOverlapState(state *node.OverlapState) *sheafv1.OverlapState {
	message := &sheafv1.OverlapState{
		Overlap: state.Overlap.Name,
		Status:  sheafv1.OverlapStatus(state.Status),
		Version: getVersion(state),
		Reason:  sheafv1.UnsettledReason(state.Reason),
	}
	if state.HasResidual {
		message.Residual, message.ResidualAgeMs = new(state.Residual), getResidualAgeMs(state)
	}
	return message
}

// AppendReadOverlapResponse appends a sheaf.v1.ReadOverlapResponse with sorted cells.
func AppendReadOverlapResponse(buffer []byte, cache *StripCache, result *node.OverlapResult) []byte {
	defer limitConcurrency(EstimateSize(result.Cells))()
	var conflictCount uint32
	buffer = cache.appendSortedCells(buffer, result.Cells, getOverlapFormat(result.Overlap), func(_ *topology.LocalStrip, count uint32) {
		conflictCount += count
	})
	return appendOverlapStatus(buffer, &readOverlapTags, &result.OverlapState, conflictCount)
}

// statusTags holds the fields that ReadOverlapResponse and OverlapState have in common.
type statusTags struct{ status, version, reason, residual, residualAge, conflictCount tag }

var (
	readOverlapTags  = statusTags{1<<3 | varintType, 2<<3 | varintType, 3<<3 | varintType, 4<<3 | fixed64Type, 5<<3 | varintType, 6<<3 | varintType}
	overlapStateTags = statusTags{2<<3 | varintType, 3<<3 | varintType, 4<<3 | varintType, 5<<3 | fixed64Type, 6<<3 | varintType, 7<<3 | varintType}
)

const (
	tagReadTileNextPage    = 2<<3 | bytesType
	tagReadTileOverlaps    = 3<<3 | bytesType
	tagReadTileUnconfirmed = 135<<3 | varintType
	tagStateOverlap        = 1<<3 | bytesType
)

func appendOverlapStatus(buffer []byte, tags *statusTags, state *node.OverlapState, conflictCount uint32) []byte {
	buffer = appendUnlessZero(buffer, tags.status, uint64(state.Status))
	buffer = appendUnlessZero(buffer, tags.version, getVersion(state))
	buffer = appendUnlessZero(buffer, tags.reason, uint64(state.Reason))
	if state.HasResidual {
		buffer = appendDouble(buffer, tags.residual, state.Residual)
		buffer = appendUnlessZero(buffer, tags.residualAge, uint64(getResidualAgeMs(state)))
	}
	return appendUnlessZero(buffer, tags.conflictCount, uint64(conflictCount))
}

// AppendReadTileResponse appends a sheaf.v1.ReadTileResponse with sorted cells and overlaps, below 4 MiB. unsent is
// what SkipSentCells has returned for result.
func AppendReadTileResponse(buffer []byte, cache *StripCache, request *TileRead, result *node.TileResult, unsent []node.Cell) []byte {
	defer limitConcurrency(EstimateSize(unsent))()
	const maxOverlapStateBytes = 256
	otherBytes := 0
	for index := range result.Overlaps {
		otherBytes += maxOverlapStateBytes + len(result.Overlaps[index].Overlap.Name)
	}
	// Most pages fit, and are encoded only once.
	if EstimateSize(unsent) <= maxPageBytes {
		output := appendPage(buffer, cache, request, result, unsent, result.NextPage, pageCursor{})
		size := len(output) - len(buffer)
		if request.IsJSON {
			size *= maxJSONExpansion
		}
		if size+otherBytes <= maxPageBytes {
			return output
		}
		buffer = output[:len(buffer)]
	}
	count := request.countFittingCells(unsent, otherBytes)
	if count == len(unsent) {
		return appendPage(buffer, cache, request, result, unsent, result.NextPage, pageCursor{})
	}
	cursor := request.computeCursor(result.Cells[:len(result.Cells)-len(unsent)+count])
	return appendPage(buffer, cache, request, result, unsent[:count], request.Page, cursor)
}

// EstimatePageSize approximates the size of what AppendReadTileResponse appends.
func EstimatePageSize(unsent []node.Cell) int { return min(EstimateSize(unsent), maxPageBytes) }

func appendPage(
	buffer []byte, cache *StripCache, request *TileRead, result *node.TileResult, cells []node.Cell, nextPage node.Page, cursor pageCursor,
) []byte {
	conflictCounts := make(map[*topology.LocalOverlap]uint32)
	if len(request.Keys) > 0 {
		cache = nil // Its few cells would replace those of a whole strip.
	}
	buffer = cache.appendSortedCells(buffer, cells, tileFormat, func(strip *topology.LocalStrip, count uint32) {
		for _, overlap := range strip.Overlaps {
			conflictCounts[overlap] += count
		}
	})
	if token := encodePageToken(request.ReadTileRequest, nextPage, cursor); token != "" {
		buffer = appendString(buffer, tagReadTileNextPage, token)
	}
	states := make([]*node.OverlapState, len(result.Overlaps))
	for index := range states {
		states[index] = &result.Overlaps[index]
	}
	slices.SortFunc(states, func(a, b *node.OverlapState) int { return strings.Compare(a.Overlap.Name, b.Overlap.Name) })
	for _, state := range states {
		var start int
		buffer, start = beginMessage(buffer, tagReadTileOverlaps)
		buffer = appendString(buffer, tagStateOverlap, state.Overlap.Name)
		buffer = endMessage(appendOverlapStatus(buffer, &overlapStateTags, state, conflictCounts[state.Overlap]), start)
	}
	return appendFlag(buffer, tagReadTileUnconfirmed, result.IsUnconfirmed)
}
