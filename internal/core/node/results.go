package node

import (
	"encoding/binary"
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// WriteResults holds the results of a committed request, in the encoding that the log stores so
// that a retry gets the same answer. "v" is an unsigned varint; the rest is little-endian.
//
//	| origin: 8 | for each write: timestamp: 8 | count: v | (origin: 8, timestamp: 8) ... |
type WriteResults string

func beginResults(buffer []byte, origin cell.TileID) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(origin))
}

// appendResult appends the result of a write that superseded the live entries of previous.
func appendResult(buffer []byte, version cell.Version, previous cell.Register) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, version.Timestamp), uint64(previous.Summarize().LiveCount))
	for entry := range previous.Entries() {
		if entry.IsLive() {
			buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(entry.Origin)), entry.Timestamp)
		}
	}
	return buffer
}

// All yields each write's version and its direct predecessors. The slice is reused between writes.
// The origin of the write's own version is the ID of its tile.
func (r WriteResults) All() iter.Seq2[cell.Version, []cell.Version] {
	return func(yield func(cell.Version, []cell.Version) bool) {
		if r == "" {
			return
		}
		input := []byte(r)
		readFixed := func() uint64 {
			value := binary.LittleEndian.Uint64(input)
			input = input[8:]
			return value
		}
		origin := cell.TileID(readFixed())
		var predecessors []cell.Version
		for len(input) > 0 {
			version := cell.Version{Origin: origin, Timestamp: readFixed()}
			count, size := binary.Uvarint(input)
			input, predecessors = input[size:], predecessors[:0]
			for range count {
				predecessors = append(predecessors, cell.Version{Origin: cell.TileID(readFixed()), Timestamp: readFixed()})
			}
			if !yield(version, predecessors) {
				return
			}
		}
	}
}
