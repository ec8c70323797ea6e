package stored

import (
	"encoding/binary"
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Results holds the results of a committed request. The log stores them, so that a retry gets the same answer.
//
//	| tile: 8 | for each write: timestamp: 8 | count: v | (origin: 8, timestamp: 8) ... |
//
// The timestamp is 0 for a write that only checks a precondition. A claim whose precondition has failed has no result.
type Results string

// BeginResults appends the beginning of the Results of a request to tile.
func BeginResults(buffer []byte, tile cell.TileID) []byte { return codec.AppendFixed(buffer, tile) }

// AppendResult appends the result of a write at timestamp that superseded the live entries of previous.
func AppendResult(buffer []byte, timestamp uint64, previous cell.Register) []byte {
	buffer = binary.AppendUvarint(codec.AppendFixed(buffer, timestamp), uint64(previous.Summarize().LiveCount))
	for entry := range previous.Entries() {
		if entry.IsLive() {
			buffer = codec.AppendFixed(codec.AppendFixed(buffer, entry.Origin), entry.Timestamp)
		}
	}
	return buffer
}

// All yields each write's version and its direct predecessors. The slice is reused between writes.
// The origin of the write's own version is the ID of its tile.
func (r Results) All() iter.Seq2[cell.Version, []cell.Version] {
	return func(yield func(cell.Version, []cell.Version) bool) {
		d := codec.Decoder{Input: []byte(r)}
		tile, predecessors := cell.TileID(d.ReadFixed()), make([]cell.Version, 0, 2)
		for d.HasMore() {
			version := cell.Version{Origin: tile, Timestamp: d.ReadFixed()}
			predecessors = predecessors[:0]
			for range d.ReadCount(16) {
				predecessors = append(predecessors, cell.Version{Origin: cell.TileID(d.ReadFixed()), Timestamp: d.ReadFixed()})
			}
			if !yield(version, predecessors) {
				return
			}
		}
	}
}
