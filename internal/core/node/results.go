package node

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// WriteResults holds the results of a committed request, in the encoding that the log stores so
// that a retry gets the same answer. "v" is an unsigned varint; the rest is little-endian.
//
//	| origin: 8 | for each write: timestamp: 8 | count: v | (origin: 8, timestamp: 8) ... | digest: 8 |
//
// The digest is that of the request's writes. A request without a producer has none, nor has one that
// an earlier release logged.
type WriteResults string

const digestSize = 8

// appendDigest appends a hash of the names, values and preconditions of writes.
func appendDigest(buffer []byte, writes []Write) []byte {
	start := len(buffer)
	for index := range writes {
		write := &writes[index]
		for _, text := range [...]string{write.Strip.Name, write.Field.Name, write.Name, write.Value.Text()} {
			buffer = wire.AppendBytes(buffer, text)
		}
		buffer = binary.AppendVarint(append(buffer, byte(write.Value.Kind)), write.Value.Integer())
		// A precondition is a set, so its versions are summed.
		var sum uint64
		for _, version := range write.Precondition {
			sum += uint64(version.Origin) ^ version.Timestamp
		}
		buffer = binary.AppendUvarint(buffer, sum)
	}
	return binary.LittleEndian.AppendUint64(buffer[:start], xxh3.Hash(buffer[start:]))
}

// matchesRequest reports whether r may be the results of the writes of request.
func (r WriteResults) matchesRequest(request *WriteRequest) bool {
	count, size := 0, len(beginResults(nil, 0))
	for _, predecessors := range r.All() {
		count, size = count+1, size+8+len(binary.AppendUvarint(nil, uint64(len(predecessors))))+16*len(predecessors)
	}
	return count == len(request.Writes) && (size == len(r) || string(r[size:]) == string(appendDigest(nil, request.Writes)))
}

func beginResults(buffer []byte, origin cell.TileID) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(origin))
}

// appendResult appends the result of a write that superseded the live entries of previous.
func appendResult(buffer []byte, version cell.Version, previous cell.Register) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, version.Timestamp), uint64(countSiblings(previous)))
	for entry := range previous.Entries() {
		if entry.IsLive() {
			buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(entry.Origin)), entry.Timestamp)
		}
	}
	return buffer
}

func countSiblings(register cell.Register) (count int) {
	for entry := range register.Entries() {
		if entry.IsLive() {
			count++
		}
	}
	return count
}

// All yields each write's version and its direct predecessors. The slice is reused between writes.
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
		for len(input) > digestSize {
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
