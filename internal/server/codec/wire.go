// Package codec translates between the messages of sheaf.proto and the node's requests and results.
// It resolves names and enforces the limits of one request; every error is a refusal (*node.Error).
//
// Writes, cells and watch events are read and written in the protobuf wire format directly, because
// the generated structs cost several allocations for each cell (journal/decisions/client-api.md). The tests
// compare both directions with the generated code.
package codec

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// tag is a field number with its wire type, as it appears on the wire.
type tag uint64

const (
	varintType  = tag(protowire.VarintType)
	fixed64Type = tag(protowire.Fixed64Type)
	bytesType   = tag(protowire.BytesType)
)

// The tags of sheaf.proto.
const (
	tagValueInteger = 1<<3 | varintType
	tagValueNumber  = 2<<3 | fixed64Type
	tagValueText    = 3<<3 | bytesType

	tagVersionTimestamp = 1<<3 | varintType
	tagVersionOrigin    = 2<<3 | bytesType

	tagPreconditionVersions = 1<<3 | bytesType

	tagWriteStrip        = 1<<3 | bytesType
	tagWriteField        = 2<<3 | bytesType
	tagWriteKey          = 3<<3 | bytesType
	tagWriteValue        = 4<<3 | bytesType
	tagWriteDelete       = 5<<3 | varintType
	tagWritePrecondition = 6<<3 | bytesType
	tagWriteObservedAt   = 100<<3 | varintType
	tagWriteCheckOnly    = 101<<3 | varintType

	tagRequestTile           = 1<<3 | bytesType
	tagRequestWrites         = 2<<3 | bytesType
	tagRequestProducer       = 3<<3 | bytesType
	tagRequestSequence       = 4<<3 | varintType
	tagRequestAfter          = 5<<3 | varintType
	tagRequestPackedAfter    = 5<<3 | bytesType
	tagRequestExclusiveStrip = 100<<3 | bytesType
	tagRequestDecidingTile   = 101<<3 | bytesType

	tagResultVersion    = 1<<3 | bytesType
	tagResultSupersedes = 2<<3 | bytesType

	tagResponseResults = 1<<3 | bytesType
	tagResponseOutcome = 2<<3 | varintType
	tagResponseSession = 4<<3 | bytesType

	tagCellStrip     = 1<<3 | bytesType
	tagCellField     = 2<<3 | bytesType
	tagCellKey       = 3<<3 | bytesType
	tagCellConflicts = 7<<3 | bytesType
	tagCellSettled   = 9<<3 | varintType

	tagCellSpread          = 100<<3 | fixed64Type
	tagCellWithinTolerance = 101<<3 | varintType

	tagConflictOmitted = 5<<3 | varintType

	tagReadOverlapCells = 7<<3 | bytesType
	tagReadTileCells    = 1<<3 | bytesType

	tagWatchEvents      = 1<<3 | bytesType
	tagWatchElapsed     = 2<<3 | varintType
	tagWatchExpiries    = 3<<3 | varintType
	tagEventOverlap     = 1<<3 | bytesType
	tagEventStatus      = 2<<3 | varintType
	tagEventVersion     = 3<<3 | varintType
	tagEventReason      = 4<<3 | varintType
	tagEventCells       = 5<<3 | bytesType
	tagEventSnapshot    = 6<<3 | varintType
	tagEventPartial     = 9<<3 | varintType
	tagEventDigest      = 10<<3 | fixed64Type
	tagEventResidual    = 7<<3 | fixed64Type
	tagEventResidualAge = 8<<3 | varintType
	tagEventPreviousAge = 11<<3 | varintType
	tagEventExpiresIn   = 12<<3 | varintType
)

// siblingTags holds the fields that Cell and Conflict have in common.
type siblingTags struct{ value, version, deleted, overlapValue, expired, observedAt tag }

var (
	cellTags = siblingTags{
		4<<3 | bytesType, 5<<3 | bytesType, 6<<3 | varintType, 8<<3 | bytesType,
		102<<3 | varintType, 103<<3 | varintType,
	}
	conflictTags = siblingTags{
		1<<3 | bytesType, 2<<3 | bytesType, 3<<3 | varintType, 4<<3 | bytesType,
		100<<3 | varintType, 101<<3 | varintType,
	}
)

// fieldReader iterates over the fields of one encoded message.
type fieldReader struct {
	remaining   []byte
	isMalformed bool
	// The current field. Its content is in bytes if the tag has bytesType, and in scalar otherwise.
	tag    tag
	scalar uint64
	bytes  []byte
}

// readField advances to the next field. It returns false at the end, or after setting isMalformed.
func (r *fieldReader) readField() bool {
	if len(r.remaining) == 0 {
		return false
	}
	rawTag, size := protowire.ConsumeVarint(r.remaining)
	if size > 0 {
		r.tag, r.remaining = tag(rawTag), r.remaining[size:]
		switch r.tag & 7 {
		case varintType:
			r.scalar, size = protowire.ConsumeVarint(r.remaining)
		case fixed64Type:
			r.scalar, size = protowire.ConsumeFixed64(r.remaining)
		case bytesType:
			r.bytes, size = protowire.ConsumeBytes(r.remaining)
		default:
			size = -1
		}
	}
	if size < 0 {
		r.isMalformed = true
		return false
	}
	r.remaining = r.remaining[size:]
	return true
}

// appendVarints appends the current field, which is a varint or a packed list of them, up to a length of maxCount.
func (r *fieldReader) appendVarints(values []uint64, maxCount int) []uint64 {
	if r.tag&7 == varintType {
		return append(values, r.scalar)
	}
	for packed := r.bytes; len(packed) > 0 && len(values) < maxCount; {
		value, size := protowire.ConsumeVarint(packed)
		if size < 0 {
			r.isMalformed = true
			break
		}
		values, packed = append(values, value), packed[size:]
	}
	return values
}

// checkEnd returns a refusal if the iteration over the named message ended on malformed input.
func (r *fieldReader) checkEnd(message string) error {
	if r.isMalformed {
		return newInvalidArgument("%s is not valid protobuf", message)
	}
	return nil
}

// refuseField refuses the current field. Ignoring it could drop a condition that a newer client set.
func (r *fieldReader) refuseField(message string) error {
	return newInvalidArgument("%s has no field %d of wire type %d", message, r.tag>>3, r.tag&7)
}

func appendTag(buffer []byte, field tag) []byte { return binary.AppendUvarint(buffer, uint64(field)) }

func appendVarint(buffer []byte, field tag, value uint64) []byte {
	return binary.AppendUvarint(appendTag(buffer, field), value)
}

// appendUnlessZero appends a varint field with implicit presence.
func appendUnlessZero(buffer []byte, field tag, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return appendVarint(buffer, field, value)
}

func appendFlag(buffer []byte, field tag, isSet bool) []byte {
	return appendUnlessZero(buffer, field, protowire.EncodeBool(isSet))
}

func appendDouble(buffer []byte, field tag, value float64) []byte {
	return appendFixed64(buffer, field, math.Float64bits(value))
}

func appendFixed64(buffer []byte, field tag, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(appendTag(buffer, field), value)
}

func appendString(buffer []byte, field tag, value string) []byte {
	return append(appendVarint(buffer, field, uint64(len(value))), value...)
}

// beginMessage starts a nested message, and returns the offset of its content for endMessage.
func beginMessage(buffer []byte, field tag) ([]byte, int) {
	buffer = append(appendTag(buffer, field), 0)
	return buffer, len(buffer)
}

// endMessage fills in the length. beginMessage left one byte, so content of 128 bytes or more moves.
func endMessage(buffer []byte, start int) []byte {
	length := len(buffer) - start
	if length < 0x80 {
		buffer[start-1] = byte(length)
		return buffer
	}
	shift := protowire.SizeVarint(uint64(length)) - 1
	buffer = append(buffer, make([]byte, shift)...)
	copy(buffer[start+shift:], buffer[start:])
	binary.PutUvarint(buffer[start-1:], uint64(length))
	return buffer
}
