package codec

import (
	"errors"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ClassifyError returns the code of a failed request, and whether it certainly had no effect.
func ClassifyError(err error) (code connect.Code, isRefused bool) {
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError {
		return connect.Code(failure.Code), failure.IsRefused
	}
	return connect.CodeUnavailable, false
}

// GetOwnerAddress returns the address of the tile's owner if err refuses another node's tile, or else "".
func GetOwnerAddress(err error) string {
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError {
		return failure.OwnerAddress
	}
	return ""
}

// AppendWriteResults appends the sheaf.v1.WriteResponse of a committed request.
func AppendWriteResults(buffer []byte, local *topology.Local, request *node.WriteRequest, results node.WriteResults) []byte {
	index := 0
	for version, predecessors := range results.All() {
		// A repeated sequence returns the first result, whatever writes the repetition holds.
		strip := request.Writes[min(index, len(request.Writes)-1)].Strip
		index++
		var start int
		buffer, start = beginMessage(buffer, tagResponseResults)
		buffer = appendVersion(buffer, tagResultVersion, version.Timestamp, request.Tile.Name)
		for _, predecessor := range predecessors {
			buffer = appendVersion(buffer, tagResultSupersedes, predecessor.Timestamp, findOriginName(local, strip, predecessor.Origin))
		}
		buffer = endMessage(buffer, start)
	}
	return appendVarint(buffer, tagResponseOutcome, uint64(sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED))
}

func findOriginName(local *topology.Local, strip *topology.LocalStrip, origin cell.TileID) string {
	if origin == strip.Tile.ID {
		return strip.Tile.Name
	}
	if originName := strip.GetOriginName(origin); originName != "" {
		return originName
	}
	for _, route := range local.Routes {
		if topology.NewTileID(route.Tile) == origin {
			return route.Tile
		}
	}
	return ""
}

// AppendWriteError appends the sheaf.v1.WriteResponse of a request that failed on a WriteStream.
func AppendWriteError(buffer []byte, err error) []byte {
	code, isRefused := ClassifyError(err)
	outcome := sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN
	if isRefused {
		outcome = sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED
	}
	buffer, start := beginMessage(appendVarint(buffer, tagResponseOutcome, uint64(outcome)), tagResponseError)
	buffer = appendString(buffer, tagErrorCode, code.String())
	if address := GetOwnerAddress(err); address != "" {
		buffer = appendString(buffer, tagErrorOwner, address)
	}
	return endMessage(appendString(buffer, tagErrorMessage, err.Error()), start)
}
