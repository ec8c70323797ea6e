package codec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FindWriteTile returns the tile of an encoded sheaf.v1.WriteRequest.
func FindWriteTile(data []byte) string {
	var tileName []byte
	for reader := (fieldReader{remaining: data}); reader.readField(); {
		if reader.tag == tagRequestTile {
			tileName = reader.bytes
		}
	}
	return string(tileName)
}

// FindWriteProducer returns the producer ID of an encoded sheaf.v1.WriteRequest, or "".
func FindWriteProducer(data []byte) string {
	var producerID []byte
	for reader := (fieldReader{remaining: data}); reader.readField(); {
		if reader.tag == tagRequestProducer {
			producerID = reader.bytes
		}
	}
	return string(producerID)
}

// HasWriteSequence reports whether an encoded sheaf.v1.WriteRequest has a sequence.
func HasWriteSequence(data []byte) bool {
	for reader := (fieldReader{remaining: data}); reader.readField(); {
		if reader.tag == tagRequestSequence {
			return true
		}
	}
	return false
}

// DecodeWriteRequest decodes and validates a sheaf.v1.WriteRequest into request, all but its Done.
// It uses the capacity of request.Writes, and does not retain data. With a *NotOwnerError it still sets Producer.
// If an earlier topology may have committed the request, it decodes all of it, and returns request.Refusal.
func DecodeWriteRequest(local *topology.Local, data []byte, request *node.WriteRequest) error {
	// Fields may come in any order, so a first pass finds the tile and counts the writes.
	var tileName, producer, exclusiveStrip, decidingTile []byte
	writeCount, hasSequence := 0, false
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case tagRequestTile:
			tileName = reader.bytes
		case tagRequestWrites:
			writeCount++
		case tagRequestProducer:
			producer = reader.bytes
		case tagRequestExclusiveStrip:
			exclusiveStrip = reader.bytes
		case tagRequestDecidingTile:
			decidingTile = reader.bytes
		case tagRequestSequence:
			request.Sequence, hasSequence = reader.scalar, true
		case tagRequestAfter, tagRequestPackedAfter:
			if request.AfterSequences = reader.appendVarints(request.AfterSequences, maxAfterCount+1); len(request.AfterSequences) > maxAfterCount {
				return newInvalidArgument("afterSequences has more than the limit of %d sequences", maxAfterCount)
			}
		default:
			return reader.refuseField("WriteRequest")
		}
	}
	err := reader.checkEnd("WriteRequest")
	if err != nil {
		return err
	}
	request.Producer = internProducer(producer)
	if len(decidingTile) > 0 && string(decidingTile) != string(tileName) {
		if err := setClaimSource(local, request, tileName); err != nil {
			return err
		}
		tileName = decidingTile
	}
	if request.Tile, err = resolveTile(local, tileName); err != nil {
		return err
	}
	if len(exclusiveStrip) > 0 {
		if request.ExclusiveStrip, err = resolveStrip(local, request.Tile, exclusiveStrip); err != nil && writeCount == 0 {
			return err
		}
	}
	switch {
	case writeCount == 0 && !hasSequence:
		return newInvalidArgument("writes is empty, and the request has no sequence to commit")
	case writeCount > maxWriteCount:
		return newInvalidArgument("the request has %d writes; the limit is %d writes", writeCount, maxWriteCount)
	case hasSequence != (len(producer) > 0):
		return newInvalidArgument("producerId and sequence must be set together")
	case len(request.AfterSequences) > 0 && (!hasSequence || slices.Max(request.AfterSequences) >= request.Sequence):
		return newInvalidArgument("afterSequences needs a sequence above each of its own")
	case len(producer) > maxProducerBytes:
		return newInvalidArgument("producerId has %d bytes; the limit is %d bytes", len(producer), maxProducerBytes)
	case !utf8.Valid(producer):
		return newInvalidArgument("producerId is not valid UTF-8")
	}
	request.Writes = slices.Grow(request.Writes[:0], writeCount)

	for reader = (fieldReader{remaining: data}); reader.readField(); {
		if reader.tag != tagRequestWrites {
			continue
		}
		index := len(request.Writes)
		request.Writes = append(request.Writes, node.Write{})
		mismatch, err := decodeWrite(local, request.Tile, reader.bytes, &request.Writes[index])
		if mismatch != nil && request.Refusal == nil {
			request.Refusal = &node.Error{Code: mismatch.Code, IsRefused: true, Message: fmt.Sprintf("writes[%d]: %s", index, mismatch.Message)}
		}
		if refusal := request.Refusal; refusal != nil && (err != nil || !hasSequence) {
			request.Refusal = nil
			return refusal
		}
		if err != nil {
			return fmt.Errorf("writes[%d]: %w", index, err)
		}
	}
	if request.Refusal != nil {
		return request.Refusal
	}
	return nil
}

func setClaimSource(local *topology.Local, request *node.WriteRequest, tileName []byte) error {
	route, err := ResolveRoute(local, tileName)
	if err != nil {
		return err
	}
	request.Source = route.Tile
	return nil
}

// AppendDecidingTile turns an encoded sheaf.v1.WriteRequest into the claim that its tile forwards.
func AppendDecidingTile(data []byte, tileName string) []byte {
	return appendString(data, tagRequestDecidingTile, tileName)
}

// decodeWrite returns as mismatch a refusal that an earlier topology may not have given. write then has the names of its key.
func decodeWrite(local *topology.Local, tile *topology.LocalTile, data []byte, write *node.Write) (mismatch *node.Error, _ error) {
	var stripName, fieldName, keyName, precondition []byte
	var err error
	isDelete, hasValue := false, false
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case tagWriteStrip:
			stripName = reader.bytes
		case tagWriteField:
			fieldName = reader.bytes
		case tagWriteKey:
			keyName = reader.bytes
		case tagWriteValue:
			hasValue = true
			if err = decodeValue(reader.bytes, &write.Value); err != nil {
				return nil, err
			}
		case tagWriteDelete:
			isDelete = reader.scalar != 0
		case tagWriteObservedAt:
			if reader.scalar > maxObservedAtMs {
				return nil, newInvalidArgument("observedAtMs is %d, expected Unix milliseconds up to %d (the year 9999)", reader.scalar, maxObservedAtMs)
			}
			write.ObservedAtMs = reader.scalar
		case tagWriteCheckOnly:
			write.IsCheck = reader.scalar != 0
		case tagWritePrecondition:
			if write.HasPrecondition {
				return nil, newInvalidArgument("precondition is set twice")
			}
			precondition, write.HasPrecondition = reader.bytes, true
		default:
			return nil, reader.refuseField("Write")
		}
	}
	if err = reader.checkEnd("Write"); err != nil {
		return nil, err
	}
	if write.Key, err = resolveKey(local, tile, stripName, fieldName, keyName); err != nil {
		if mismatch, _ = errors.AsType[*node.Error](err); mismatch == nil || mismatch.Code != node.CodeNotFound {
			return nil, err
		}
		write.Key = node.Key{Strip: tile.StripsByName[string(stripName)], Field: &topology.Field{Name: string(fieldName)}, Name: string(keyName)}
		if write.Strip == nil {
			write.Strip = &topology.LocalStrip{Strip: &topology.Strip{Name: string(stripName)}, Tile: tile}
		}
	}
	if write.Precondition, err = decodePrecondition(write.Strip, precondition); err != nil {
		return mismatch, err
	}
	if write.IsCheck {
		if isDelete || hasValue || write.ObservedAtMs != 0 || !write.HasPrecondition {
			return mismatch, newInvalidArgument("checkOnly needs a precondition, and excludes value, delete and observedAtMs")
		}
		return mismatch, nil
	}
	if isDelete == hasValue {
		return mismatch, newInvalidArgument("exactly one of value and delete must be set")
	}
	if isDelete {
		write.Value = cell.Deleted
	}
	if isDelete || mismatch != nil {
		return mismatch, nil
	}
	// A field that a later generation has added may have had a predecessor with another type or modulus.
	if err = validateValue(write.Field, write.Value); err != nil && write.Field.ID != topology.NewFieldID(write.Field.Name) {
		mismatch, _ = errors.AsType[*node.Error](err)
		return mismatch, nil
	}
	return nil, err
}

func decodeValue(data []byte, value *cell.Value) error {
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case tagValueInteger:
			*value = cell.NewInteger(int64(reader.scalar))
		case tagValueNumber:
			*value = cell.NewNumber(math.Float64frombits(reader.scalar))
		case tagValueText:
			*value = cell.NewText(string(reader.bytes))
		default:
			return reader.refuseField("Value")
		}
	}
	return reader.checkEnd("Value")
}

// GetTypeName returns the name that the topology file and the API use for a field type.
func GetTypeName(kind cell.Kind) string {
	switch kind {
	case cell.KindInteger:
		return "integer"
	case cell.KindNumber:
		return "number"
	case cell.KindText:
		return "text"
	default:
		return "none"
	}
}

func validateValue(field *topology.Field, value cell.Value) error {
	if value.Kind != field.Type {
		return newInvalidArgument("value has type %s, but field %q has type %s",
			GetTypeName(value.Kind), field.Name, GetTypeName(field.Type))
	}
	switch value.Kind {
	case cell.KindInteger:
		integer := value.Integer()
		if integer > maxIntegerMagnitude || integer < -maxIntegerMagnitude {
			return newInvalidArgument("integer is %d; the limit of its magnitude is 2^53 (%d)", integer, maxIntegerMagnitude)
		}
		if field.Modulus != 0 && (integer < 0 || integer >= field.Modulus) {
			return newInvalidArgument("integer is %d, outside the modulus %d of field %q; expected 0 to %d",
				integer, field.Modulus, field.Name, field.Modulus-1)
		}
	case cell.KindNumber:
		if number := value.Number(); math.IsNaN(number) || math.IsInf(number, 0) {
			return newInvalidArgument("number is %v, expected a finite number", number)
		}
	default:
		if len(value.Text()) > maxTextBytes {
			return newInvalidArgument("text has %d bytes; the limit is 64 KiB (%d bytes)", len(value.Text()), maxTextBytes)
		}
		if !utf8.ValidString(value.Text()) {
			return newInvalidArgument("text is not valid UTF-8")
		}
	}
	return nil
}

// minPreconditionLimit keeps the whole precondition of a retry whose strip has been removed since, for its digest.
const minPreconditionLimit = 64

// decodePrecondition returns the expected siblings. An origin that does not share the strip is kept,
// with its ID, so that the node fails the precondition only after it has checked the sequence.
func decodePrecondition(strip *topology.LocalStrip, data []byte) ([]cell.Version, error) {
	var versions []cell.Version
	reader := fieldReader{remaining: data}
	for reader.readField() {
		if reader.tag != tagPreconditionVersions {
			return nil, reader.refuseField("Precondition")
		}
		version, err := decodeVersion(reader.bytes)
		if err != nil {
			return nil, err
		}
		// A cell has at most one sibling for each origin, so a longer list fails however it continues.
		if len(versions) <= max(strip.CountOrigins(), minPreconditionLimit) && !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	return versions, reader.checkEnd("Precondition")
}

func decodeVersion(data []byte) (cell.Version, error) {
	var version cell.Version
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case tagVersionTimestamp:
			version.Timestamp = reader.scalar
		case tagVersionOrigin:
			version.Origin = topology.NewTileID(string(reader.bytes))
		default:
			return version, reader.refuseField("Version")
		}
	}
	return version, reader.checkEnd("Version")
}
