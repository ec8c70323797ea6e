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
func AppendReadOverlapResponse(buffer []byte, result *node.OverlapResult) ([]byte, error) {
	defer limitConcurrency(EstimateSize(result.Cells))()
	state := ConvertOverlapState(&result.OverlapState)
	response := &sheafv1.ReadOverlapResponse{
		Status: state.Status, Version: state.Version, Reason: state.Reason,
		Residual: state.Residual, ResidualAgeMs: state.ResidualAgeMs,
	}
	for _, content := range sortCells(result.Cells) {
		var hasConflicts bool
		if buffer, hasConflicts = appendCell(buffer, tagReadOverlapCells, content, result.Overlap, math.MaxInt); hasConflicts {
			response.ConflictCount++
		}
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, response)
}

// AppendReadTileResponse appends a sheaf.v1.ReadTileResponse with sorted cells and overlaps, below 4 MiB. unsent is
// what SkipSentCells has returned for result.
func AppendReadTileResponse(buffer []byte, request *TileRead, result *node.TileResult, unsent []node.Cell) ([]byte, error) {
	defer limitConcurrency(EstimateSize(unsent))()
	const maxOverlapStateBytes = 256
	otherBytes := 0
	for index := range result.Overlaps {
		otherBytes += maxOverlapStateBytes + len(result.Overlaps[index].Overlap.Name)
	}
	// Most pages fit, and are encoded only once.
	if EstimateSize(unsent) <= maxPageBytes {
		output, err := appendPage(buffer, request, result, unsent, result.NextPage, pageCursor{})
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
		return appendPage(buffer, request, result, unsent, result.NextPage, pageCursor{})
	}
	return appendPage(buffer, request, result, unsent[:count], request.Page, request.computeCursor(result.Cells[:len(result.Cells)-len(unsent)+count]))
}

// EstimatePageSize approximates the size of what AppendReadTileResponse appends.
func EstimatePageSize(unsent []node.Cell) int { return min(EstimateSize(unsent), maxPageBytes) }

func appendPage(buffer []byte, request *TileRead, result *node.TileResult, cells []node.Cell, nextPage node.Page, cursor pageCursor) ([]byte, error) {
	conflictCounts := make(map[*topology.LocalOverlap]uint32)
	for _, content := range sortCells(cells) {
		var hasConflicts bool
		if buffer, hasConflicts = appendCell(buffer, tagReadTileCells, content, nil, maxCellTextBytes); hasConflicts {
			for _, overlap := range content.Strip.Overlaps {
				conflictCounts[overlap]++
			}
		}
	}
	response := &sheafv1.ReadTileResponse{NextPageToken: encodePageToken(request.ReadTileRequest, nextPage, cursor)}
	for index := range result.Overlaps {
		state := ConvertOverlapState(&result.Overlaps[index])
		state.ConflictCount = conflictCounts[result.Overlaps[index].Overlap]
		response.Overlaps = append(response.Overlaps, state)
	}
	slices.SortFunc(response.Overlaps, func(a, b *sheafv1.OverlapState) int { return strings.Compare(a.Overlap, b.Overlap) })
	return proto.MarshalOptions{}.MarshalAppend(buffer, response)
}
