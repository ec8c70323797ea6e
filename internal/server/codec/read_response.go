package codec

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Concatenated encodings merge, so a response is its cells followed by the generated encoding of its
// other fields.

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

// ConvertOverlapState returns the fields of state that ReadTile and GetClusterStatus both report.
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
func AppendReadOverlapResponse(buffer []byte, cache *StripCache, result *node.OverlapResult) ([]byte, error) {
	defer limitConcurrency(EstimateSize(result.Cells))()
	state := ConvertOverlapState(&result.OverlapState)
	response := &sheafv1.ReadOverlapResponse{
		Status: state.Status, Version: state.Version, Reason: state.Reason,
		Residual: state.Residual, ResidualAgeMs: state.ResidualAgeMs,
	}
	buffer = cache.appendSortedCells(buffer, result.Cells, getOverlapFormat(result.Overlap), func(_ *topology.LocalStrip, count uint32) {
		response.ConflictCount += count
	})
	return proto.MarshalOptions{}.MarshalAppend(buffer, response)
}

// AppendReadTileResponse appends a sheaf.v1.ReadTileResponse with sorted cells and overlaps, below 4 MiB. unsent is
// what SkipSentCells has returned for result.
func AppendReadTileResponse(buffer []byte, cache *StripCache, request *TileRead, result *node.TileResult, unsent []node.Cell) ([]byte, error) {
	defer limitConcurrency(EstimateSize(unsent))()
	const maxOverlapStateBytes = 256
	otherBytes := 0
	for index := range result.Overlaps {
		otherBytes += maxOverlapStateBytes + len(result.Overlaps[index].Overlap.Name)
	}
	// Most pages fit, and are encoded only once.
	if EstimateSize(unsent) <= maxPageBytes {
		output, err := appendPage(buffer, cache, request, result, unsent, result.NextPage, pageCursor{})
		size := len(output) - len(buffer)
		if request.IsJSON {
			size *= maxJSONExpansion
		}
		if size+otherBytes <= maxPageBytes {
			return output, err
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
) ([]byte, error) {
	conflictCounts := make(map[*topology.LocalOverlap]uint32)
	if len(request.Keys) > 0 {
		cache = nil // Its few cells would replace those of a whole strip.
	}
	buffer = cache.appendSortedCells(buffer, cells, tileFormat, func(strip *topology.LocalStrip, count uint32) {
		for _, overlap := range strip.Overlaps {
			conflictCounts[overlap] += count
		}
	})
	response := &sheafv1.ReadTileResponse{NextPageToken: encodePageToken(request.ReadTileRequest, nextPage, cursor)}
	response.OwnerUnconfirmed = result.IsUnconfirmed
	for index := range result.Overlaps {
		state := ConvertOverlapState(&result.Overlaps[index])
		state.ConflictCount = conflictCounts[result.Overlaps[index].Overlap]
		response.Overlaps = append(response.Overlaps, state)
	}
	slices.SortFunc(response.Overlaps, func(a, b *sheafv1.OverlapState) int { return strings.Compare(a.Overlap, b.Overlap) })
	return proto.MarshalOptions{}.MarshalAppend(buffer, response)
}
