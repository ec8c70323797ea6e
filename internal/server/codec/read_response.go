package codec

import (
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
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

// AppendReadTileResponse appends a sheaf.v1.ReadTileResponse with sorted cells and overlaps.
func AppendReadTileResponse(buffer []byte, request *node.ReadTileRequest, result *node.TileResult) ([]byte, error) {
	conflictCounts := make(map[*topology.LocalOverlap]uint32)
	for _, content := range sortCells(result.Cells) {
		var hasConflicts bool
		if buffer, hasConflicts = appendCell(buffer, tagReadTileCells, content, nil, maxCellTextBytes); hasConflicts {
			for _, overlap := range content.Strip.Overlaps {
				conflictCounts[overlap]++
			}
		}
	}
	response := &sheafv1.ReadTileResponse{NextPageToken: encodePageToken(request, result.NextPage)}
	for index := range result.Overlaps {
		state := ConvertOverlapState(&result.Overlaps[index])
		state.ConflictCount = conflictCounts[result.Overlaps[index].Overlap]
		response.Overlaps = append(response.Overlaps, state)
	}
	slices.SortFunc(response.Overlaps, func(a, b *sheafv1.OverlapState) int { return strings.Compare(a.Overlap, b.Overlap) })
	return proto.MarshalOptions{}.MarshalAppend(buffer, response)
}

// ExpireWatchEvent turns event into an unsettled one, with its cells, if it is agreed and now is past
// its expiry. It reports whether it did.
func ExpireWatchEvent(event *node.WatchEvent, now time.Duration) bool {
	if event.Status != node.StatusAgreed || now <= event.Expiry {
		return false
	}
	event.Status, event.Reason = node.StatusUnsettled, agreement.ReasonTimeout
	return true
}

// MaxEventBytes is the size at which an event's cells are continued in another event. It leaves room
// for one more cell below the 4 MiB that gRPC libraries accept by default.
const MaxEventBytes = 3 << 20

// AppendWatchElapsed appends sheaf.v1.WatchResponse.elapsed_ms.
func AppendWatchElapsed(buffer []byte, elapsed time.Duration) []byte {
	return appendUnlessZero(buffer, tagWatchElapsed, uint64(elapsed.Milliseconds()))
}

// AppendWatchExpiry appends one element of sheaf.v1.ForwardWatchResponse.expiries_ns.
func AppendWatchExpiry(buffer []byte, expiry time.Duration) []byte {
	return appendVarint(buffer, tagWatchExpiries, uint64(expiry))
}

// AppendWatchEvent appends one element of sheaf.v1.WatchResponse.events, and returns the cells that did
// not fit. If there are any, it unsettles the event, because a part is not the agreed version.
func AppendWatchEvent(buffer []byte, event *node.WatchEvent) (_ []byte, remaining []node.Cell) {
	state := &event.OverlapState
	buffer, start := beginMessage(buffer, tagWatchEvents)
	buffer = appendString(buffer, tagEventOverlap, state.Overlap.Name)
	for remaining = event.Cells; len(remaining) > 0 && len(buffer)-start < MaxEventBytes; remaining = remaining[1:] {
		buffer, _ = appendCell(buffer, tagEventCells, &remaining[0], state.Overlap, maxCellTextBytes)
	}
	if len(remaining) > 0 && state.Status == node.StatusAgreed {
		state.Status, state.Reason = node.StatusUnsettled, agreement.ReasonBacklog
	}
	buffer = appendFlag(buffer, tagEventPartial, len(remaining) > 0)
	buffer = appendVarint(buffer, tagEventStatus, uint64(state.Status))
	buffer = appendUnlessZero(buffer, tagEventVersion, getVersion(state))
	buffer = appendUnlessZero(buffer, tagEventReason, uint64(state.Reason))
	buffer = appendFlag(buffer, tagEventSnapshot, event.IsSnapshot)
	if len(remaining) == 0 && event.Digest != 0 {
		buffer = appendFixed64(buffer, tagEventDigest, event.Digest)
	}
	if state.HasResidual {
		buffer = appendDouble(buffer, tagEventResidual, state.Residual)
		buffer = appendUnlessZero(buffer, tagEventResidualAge, uint64(getResidualAgeMs(state)))
	}
	return endMessage(buffer, start), remaining
}
