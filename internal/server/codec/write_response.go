package codec

import (
	"fmt"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// AppendWriteResults appends the sheaf.v1.WriteResponse of a committed request.
func AppendWriteResults(buffer []byte, local *topology.Local, request *node.WriteRequest, results node.WriteResults) []byte {
	var storage [2]cell.Version
	reader := results.NewReader()
	for index := 0; reader.HasMore(); index++ {
		version, predecessors := reader.ReadResult(storage[:0])
		var start int
		buffer, start = beginMessage(buffer, tagResponseResults)
		if version.Timestamp != 0 {
			buffer = appendVersion(buffer, tagResultVersion, version.Timestamp, request.Tile.Name)
		}
		for _, predecessor := range predecessors {
			buffer = appendVersion(buffer, tagResultSupersedes, predecessor.Timestamp, findOriginName(local, request, index, predecessor.Origin))
		}
		buffer = endMessage(buffer, start)
	}
	buffer = appendVarint(buffer, tagResponseOutcome, uint64(sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED))
	if request.Source != "" {
		return buffer // The client would present the session to the tile that it has called.
	}
	return appendSession(buffer, local.Origin, request.Tile, request.Position)
}

// CheckOriginNames refuses the retry of a committed request if AppendWriteResults could not repeat its first result.
func CheckOriginNames(local *topology.Local, request *node.WriteRequest, results node.WriteResults) error {
	var storage [2]cell.Version
	reader := results.NewReader()
	for index := 0; reader.HasMore(); index++ {
		_, predecessors := reader.ReadResult(storage[:0])
		for _, predecessor := range predecessors {
			if findOriginName(local, request, index, predecessor.Origin) == "" {
				return &node.Error{Code: node.CodeOutOfRange, IsRefused: true, Message: fmt.Sprintf(
					"producer %q: sequence %d has committed, but its result is no longer known, because the strip of writes[%d] was removed", request.Producer, request.Sequence, index)}
			}
		}
	}
	return nil
}

// getResultStrip allows for a repeated sequence, which returns the first result, whatever writes the repetition holds.
func getResultStrip(request *node.WriteRequest, index int) *topology.LocalStrip {
	return request.Writes[min(index, len(request.Writes)-1)].Strip
}

// findOriginName names a predecessor of request.Writes[index]. Most are the tile's own, and reading the strip would be a cache miss.
func findOriginName(local *topology.Local, request *node.WriteRequest, index int, origin cell.TileID) string {
	if origin == request.Tile.ID {
		return request.Tile.Name
	}
	if member := getResultStrip(request, index).FindOrigin(origin); member != nil {
		return member.Name
	}
	if route := local.GetRoute(origin); route != nil {
		return route.Tile
	}
	return local.OriginNames[origin]
}
