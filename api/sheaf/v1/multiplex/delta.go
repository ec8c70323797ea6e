package multiplex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// Most cells of a read equal those of the client's last read with the same request. The client keeps that response as the base,
// and the node keeps a hash of each of its top-level fields. A read with DeltaFlag then gets only the other fields:
//
//	request    | checksum of the base, or 0: 8 bytes | message |
//	response   | literals | instructions | length of the instructions: 4 bytes | checksum of the message, or 0: 8 bytes |
//
// An instruction has three varints: the number of literal bytes to append, and then the offset and the length of a range of the
// base to append. The remaining literals follow the last. A node that does not know the base sends no instruction, so neither side
// must follow the other's evictions. A response with the checksum 0 does not become a base (journal/decisions/delta-responses.md).

const (
	// ChecksumBytes is the size of the prefix of a read's request.
	ChecksumBytes = 8
	trailerBytes  = 4 + ChecksumBytes
	// A smaller message than minBaseBytes rarely needs a segment of its own, and a larger one than maxBaseBytes would evict many bases.
	minBaseBytes, maxBaseBytes = 512, 2 << 20
	// minCopyBytes is a field that is longer than its instruction.
	minCopyBytes = 8
)

// fieldSeed keeps a writer from crafting two cells with one hash, which would fail the checksum of a read.
var fieldSeed = maphash.MakeSeed()

// FieldIndex describes the top-level fields of a base.
type FieldIndex struct {
	hashes []uint64
	// ends holds the offset that follows each field.
	ends []uint32
}

// GetSize returns the bytes of memory that the index holds.
func (x *FieldIndex) GetSize() int { return int(unsafe.Sizeof(*x)) + 8*cap(x.hashes) + 4*cap(x.ends) }

func (x *FieldIndex) getStart(position int) int {
	if position == 0 {
		return 0
	}
	return int(x.ends[position-1])
}

// DeltaEncoder holds the buffers of Encode.
type DeltaEncoder struct {
	fields       FieldIndex
	instructions []byte
	// slots is a hash table of positions in the base, plus 1. It is empty until a field is not at its expected position.
	slots []uint32
}

// Encode replaces the protobuf message at buffer[offset:] by its delta from the base that index describes, which may be empty.
// Unless the checksum is 0, index then describes the message.
func (e *DeltaEncoder) Encode(buffer []byte, offset int, index *FieldIndex) (_ []byte, checksum uint64) {
	message := buffer[offset:]
	e.instructions = e.instructions[:0]
	if len(message) >= minBaseBytes && len(message) <= maxBaseBytes {
		checksum = computeChecksum(message)
		e.indexFields(message)
		buffer = buffer[:offset+e.removeKnownFields(message, index)]
		index.hashes, index.ends = append(index.hashes[:0], e.fields.hashes...), append(index.ends[:0], e.fields.ends...)
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, e.instructions...), uint32(len(e.instructions)))
	return binary.BigEndian.AppendUint64(buffer, checksum), checksum
}

func computeChecksum(message []byte) uint64 { return max(xxh3.Hash(message), 1) }

func (e *DeltaEncoder) indexFields(message []byte) {
	hashes, ends := e.fields.hashes[:0], e.fields.ends[:0]
	for start := 0; start < len(message); {
		end := start + measureField(message[start:])
		hashes, ends = append(hashes, maphash.Bytes(fieldSeed, message[start:end])), append(ends, uint32(end))
		start = end
	}
	e.fields = FieldIndex{hashes, ends}
}

// measureField takes the rest of a damaged message for one field.
func measureField(data []byte) int {
	if len(data) >= 2 && data[0]&0x87 == byte(protowire.BytesType) && data[1] < 0x80 {
		return min(2+int(data[1]), len(data))
	}
	if _, _, length := protowire.ConsumeField(data); length > 0 {
		return length
	}
	return len(data)
}

// removeKnownFields moves the literals to the start of message, and returns their size.
func (e *DeltaEncoder) removeKnownFields(message []byte, base *FieldIndex) (literalBytes int) {
	if len(base.hashes) == 0 {
		return len(message)
	}
	e.slots = e.slots[:0]
	hashes, literalStart, expected := e.fields.hashes, 0, 0
	for position := 0; position < len(hashes); {
		start, first := e.fields.getStart(position), -1
		if int(e.fields.ends[position])-start >= minCopyBytes {
			first = e.findField(base, hashes[position], expected)
		}
		if first < 0 {
			position, expected = position+1, expected+1
			continue
		}
		for expected = first; position < len(hashes) && expected < len(base.hashes) && hashes[position] == base.hashes[expected]; {
			position, expected = position+1, expected+1
		}
		literalBytes += copy(message[literalBytes:], message[literalStart:start])
		for _, value := range [...]int{start - literalStart, base.getStart(first), base.getStart(expected) - base.getStart(first)} {
			e.instructions = binary.AppendUvarint(e.instructions, uint64(value))
		}
		literalStart = e.fields.getStart(position)
	}
	return literalBytes + copy(message[literalBytes:], message[literalStart:])
}

// findField returns the position in base of a field with hash, or -1.
func (e *DeltaEncoder) findField(base *FieldIndex, hash uint64, expected int) int {
	if expected < len(base.hashes) && base.hashes[expected] == hash {
		return expected
	}
	if len(e.slots) == 0 {
		slotCount := 2 << bits.Len(uint(len(base.hashes)))
		e.slots = slices.Grow(e.slots, slotCount)[:slotCount]
		clear(e.slots)
		for position, baseHash := range base.hashes {
			*e.findSlot(base, baseHash) = uint32(position + 1)
		}
	}
	return int(*e.findSlot(base, hash)) - 1
}

// findSlot returns the slot of hash, or else an empty one.
func (e *DeltaEncoder) findSlot(base *FieldIndex, hash uint64) *uint32 {
	for probe := hash; ; probe++ {
		slot := &e.slots[probe&uint64(len(e.slots)-1)]
		if *slot == 0 || base.hashes[*slot-1] == hash {
			return slot
		}
	}
}

var errDamagedDelta = errors.New("a delta has an instruction that is incomplete or exceeds its literals or its base")

// ApplyDelta is the inverse of Encode. The message is a part of delta or of *buffer, whose content it replaces.
func ApplyDelta(buffer *[]byte, base, delta []byte) (message []byte, checksum uint64, _ error) {
	if len(delta) < trailerBytes {
		return nil, 0, fmt.Errorf("a delta has %d bytes, expected at least %d", len(delta), trailerBytes)
	}
	message, trailer := delta[:len(delta)-trailerBytes], delta[len(delta)-trailerBytes:]
	instructionBytes, checksum := uint64(binary.BigEndian.Uint32(trailer)), binary.BigEndian.Uint64(trailer[4:])
	if instructionBytes > uint64(len(message)) {
		return nil, 0, errDamagedDelta
	}
	if instructionBytes > 0 {
		literalBytes := len(message) - int(instructionBytes)
		var err error
		if *buffer, err = runInstructions((*buffer)[:0], base, message[:literalBytes], message[literalBytes:]); err != nil {
			return nil, 0, err
		}
		message = *buffer
	} else if checksum == 0 {
		return message, 0, nil
	}
	if actual := computeChecksum(message); actual != checksum {
		return nil, 0, fmt.Errorf("the result of a delta has the checksum %016x, expected %016x", actual, checksum)
	}
	return message, checksum, nil
}

func runInstructions(output, base, literals, instructions []byte) ([]byte, error) {
	for len(instructions) > 0 {
		var values [3]int
		for index := range values {
			value, length := binary.Uvarint(instructions)
			if length <= 0 || value > maxBaseBytes {
				return output, errDamagedDelta
			}
			values[index], instructions = int(value), instructions[length:]
		}
		literalBytes, start, end := values[0], values[1], values[1]+values[2]
		if literalBytes > len(literals) || end > len(base) || len(output) > maxBaseBytes {
			return output, errDamagedDelta
		}
		output = append(append(output, literals[:literalBytes]...), base[start:end]...)
		literals = literals[literalBytes:]
	}
	return append(output, literals...), nil
}
