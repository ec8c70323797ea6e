package client

import (
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// Events, cells and write results are most of what a client receives, and the reflective decoder spends about
// ten allocations on a cell. The functions here decode their usual forms directly. They report false
// for anything else, such as a conflict, a field of a newer server or damaged input, and proto.Unmarshal
// then decodes that message. The result is therefore always the one that proto.Unmarshal gives
// (journal/decisions/client-decoding.md).

// The tags of the fields that are decoded directly: a field number of sheaf.proto and a wire type.
const (
	varintTag, fixed64Tag, bytesTag = uint64(protowire.VarintType), uint64(protowire.Fixed64Type), uint64(protowire.BytesType)

	tagValueInteger, tagValueNumber, tagValueText = 1<<3 | varintTag, 2<<3 | fixed64Tag, 3<<3 | bytesTag
	tagVersionTimestamp, tagVersionOrigin         = 1<<3 | varintTag, 2<<3 | bytesTag
	tagCellStrip, tagCellField, tagCellKey        = 1<<3 | bytesTag, 2<<3 | bytesTag, 3<<3 | bytesTag
	tagCellValue, tagCellVersion                  = 4<<3 | bytesTag, 5<<3 | bytesTag
	tagCellOverlapValue, tagCellSettled           = 8<<3 | bytesTag, 9<<3 | varintTag
	tagResultVersion, tagResultSupersedes         = 1<<3 | bytesTag, 2<<3 | bytesTag

	tagWatchEventOverlap, tagWatchEventCells         = 1<<3 | bytesTag, 5<<3 | bytesTag
	tagWatchEventStatus, tagWatchEventReason         = 2<<3 | varintTag, 4<<3 | varintTag
	tagWatchEventVersion, tagWatchEventSnapshot      = 3<<3 | varintTag, 6<<3 | varintTag
	tagWatchEventResidual, tagWatchEventResidualAge  = 7<<3 | fixed64Tag, 8<<3 | varintTag
	tagWatchEventPartial, tagWatchEventDigest        = 9<<3 | varintTag, 10<<3 | fixed64Tag
	tagWatchEventPreviousAge, tagWatchEventExpiresIn = 11<<3 | varintTag, 12<<3 | varintTag

	tagWriteResponseOutcome, tagWriteResponseSession      = 2<<3 | varintTag, 4<<3 | bytesTag
	tagWriteResponseResults, tagWatchResponseEvents       = 1<<3 | bytesTag, 1<<3 | bytesTag
	tagReadOverlapResponseCells, tagReadTileResponseCells = 7<<3 | bytesTag, 1<<3 | bytesTag
)

// responseCodec is the protobuf codec of a client's calls.
type responseCodec struct{}

// Name implements connect.Codec.
func (responseCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (responseCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (responseCodec) Unmarshal(data []byte, message any) error {
	switch response := message.(type) {
	case *sheafv1.WriteResponse:
		response.Reset()
		return decodeWriteResponse(data, response)
	case *sheafv1.WatchResponse:
		response.Reset()
		return decodeWithList(data, response, tagWatchResponseEvents, &response.Events, decodeWatchEvent)
	case *sheafv1.ReadOverlapResponse:
		response.Reset()
		return decodeWithList(data, response, tagReadOverlapResponseCells, &response.Cells, decodeCell)
	case *sheafv1.ReadTileResponse:
		response.Reset()
		return decodeWithList(data, response, tagReadTileResponseCells, &response.Cells, decodeCell)
	case *sheafv1.StreamChangesResponse:
		response.Reset()
		return decodeWithList(data, response, tagChangesResponseTiles, &response.Tiles, decodeTileChanges)
	default:
		return proto.Unmarshal(data, message.(proto.Message))
	}
}

// wireField is one encoded field. number is the value of a varint or fixed64 field.
type wireField[T string | []byte] struct {
	tag, number uint64
	content     T
}

func cutVarint[T string | []byte](data T) (value uint64, rest T, isValid bool) {
	for index := range min(len(data), 10) {
		value |= uint64(data[index]&0x7f) << (7 * index)
		if data[index] < 0x80 {
			return value, data[index+1:], index < 9 || data[index] <= 1
		}
	}
	return 0, data, false
}

// cutField is protowire.ConsumeField for strings too, so that a cell's strings can share one allocation.
func cutField[T string | []byte](data T) (field wireField[T], rest T, isValid bool) {
	if field.tag, rest, isValid = cutVarint(data); !isValid {
		return field, data, false
	}
	if field.tag&7 == fixed64Tag && len(rest) >= 8 {
		for index := range 8 {
			field.number |= uint64(rest[index]) << (8 * index)
		}
		return field, rest[8:], true
	}
	field.number, rest, isValid = cutVarint(rest)
	if isValid && field.tag&7 == bytesTag && field.number <= uint64(len(rest)) {
		field.content = rest[:field.number]
		return field, rest[field.number:], true
	}
	return field, rest, isValid && field.tag&7 == varintTag
}

// decodeWithList decodes the repeated field listTag with decodeElement, and merges each run of other
// fields into message.
func decodeWithList[E any](data []byte, message proto.Message, listTag uint64, list *[]E, decodeElement func([]byte) (E, error)) error {
	mergeFields := func(fields []byte) error {
		if len(fields) == 0 {
			return nil
		}
		return proto.UnmarshalOptions{Merge: true, AllowPartial: true}.Unmarshal(fields, message)
	}
	otherFields := data
	for len(data) > 0 {
		field, rest, isValid := cutField(data)
		if !isValid {
			break
		}
		if field.tag == listTag {
			if err := mergeFields(otherFields[:len(otherFields)-len(data)]); err != nil {
				return err
			}
			element, err := decodeElement(field.content)
			if err != nil {
				return err
			}
			*list, otherFields = append(*list, element), rest
		}
		data = rest
	}
	return mergeFields(otherFields)
}

func decodeWriteResponse(data []byte, response *sheafv1.WriteResponse) error {
	for rest := data; len(rest) > 0; {
		field, next, isDecoded := cutField(rest)
		switch rest = next; {
		case !isDecoded:
		case field.tag == tagWriteResponseResults:
			result, err := decodeWriteResult(field.content)
			response.Results, isDecoded = append(response.Results, result), err == nil
		case field.tag == tagWriteResponseOutcome:
			response.Outcome = sheafv1.WriteOutcome(field.number)
		case field.tag == tagWriteResponseSession:
			response.Session, isDecoded = string(field.content), utf8.Valid(field.content)
		default:
			isDecoded = false
		}
		if !isDecoded {
			return proto.Unmarshal(data, response)
		}
	}
	return nil
}

func decodeWatchEvent(data []byte) (*sheafv1.WatchEvent, error) {
	storage := &struct {
		event    sheafv1.WatchEvent
		residual float64
	}{}
	event := &storage.event
	for rest := data; len(rest) > 0; {
		field, next, isDecoded := cutField(rest)
		switch rest = next; {
		case !isDecoded:
		case field.tag == tagWatchEventCells:
			cell, err := decodeCell(field.content)
			event.Cells, isDecoded = append(event.Cells, cell), err == nil
		case field.tag == tagWatchEventOverlap:
			event.Overlap, isDecoded = string(field.content), utf8.Valid(field.content)
		case field.tag == tagWatchEventStatus:
			event.Status = sheafv1.OverlapStatus(field.number)
		case field.tag == tagWatchEventVersion:
			event.Version = field.number
		case field.tag == tagWatchEventReason:
			event.Reason = sheafv1.UnsettledReason(field.number)
		case field.tag == tagWatchEventSnapshot:
			event.Snapshot = field.number != 0
		case field.tag == tagWatchEventResidual:
			event.Residual, storage.residual = &storage.residual, math.Float64frombits(field.number)
		case field.tag == tagWatchEventResidualAge:
			event.ResidualAgeMs = uint32(field.number)
		case field.tag == tagWatchEventPreviousAge:
			event.PreviousAgreedAgeMs = uint32(field.number)
		case field.tag == tagWatchEventExpiresIn:
			event.ExpiresInMs = uint32(field.number)
		case field.tag == tagWatchEventPartial:
			event.Partial = field.number != 0
		case field.tag == tagWatchEventDigest:
			event.Digest = field.number
		default:
			isDecoded = false
		}
		if !isDecoded {
			return event, proto.Unmarshal(data, event)
		}
	}
	return event, nil
}

// decodeCell allocates for each cell separately, so that keeping one cell does not keep its response.
func decodeCell(data []byte) (*sheafv1.Cell, error) {
	storage := &struct {
		cell                sheafv1.Cell
		version             sheafv1.Version
		value, overlapValue sheafv1.Value
	}{}
	cell := &storage.cell
	for rest := string(data); len(rest) > 0; {
		field, next, isDecoded := cutField(rest)
		switch rest = next; {
		case !isDecoded:
		case field.tag == tagCellStrip:
			cell.Strip, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagCellField:
			cell.Field, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagCellKey:
			cell.Key, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagCellValue:
			cell.Value, isDecoded = &storage.value, mergeValue(field.content, &storage.value)
		case field.tag == tagCellOverlapValue:
			cell.OverlapValue, isDecoded = &storage.overlapValue, mergeValue(field.content, &storage.overlapValue)
		case field.tag == tagCellVersion:
			cell.Version, isDecoded = &storage.version, mergeVersion(field.content, &storage.version)
		case field.tag == tagCellSettled:
			cell.Settled = field.number != 0
		default:
			isDecoded = false
		}
		if !isDecoded {
			return cell, proto.Unmarshal(data, cell)
		}
	}
	return cell, nil
}

func decodeWriteResult(data []byte) (*sheafv1.WriteResult, error) {
	storage := &struct {
		result               sheafv1.WriteResult
		version, predecessor sheafv1.Version
		supersedes           [1]*sheafv1.Version
	}{}
	result := &storage.result
	for rest := string(data); len(rest) > 0; {
		field, next, isDecoded := cutField(rest)
		switch rest = next; {
		case isDecoded && field.tag == tagResultVersion:
			result.Version, isDecoded = &storage.version, mergeVersion(field.content, &storage.version)
		case isDecoded && field.tag == tagResultSupersedes && result.Supersedes == nil:
			result.Supersedes, isDecoded = append(storage.supersedes[:0], &storage.predecessor), mergeVersion(field.content, &storage.predecessor)
		default:
			isDecoded = false
		}
		if !isDecoded {
			return result, proto.Unmarshal(data, result)
		}
	}
	return result, nil
}

func mergeValue(data string, value *sheafv1.Value) bool {
	field, rest, isValid := cutField(data)
	switch field.tag {
	case tagValueInteger:
		value.Kind = &sheafv1.Value_Integer{Integer: int64(field.number)}
	case tagValueNumber:
		value.Kind = &sheafv1.Value_Number{Number: math.Float64frombits(field.number)}
	case tagValueText:
		value.Kind, isValid = &sheafv1.Value_Text{Text: field.content}, isValid && utf8.ValidString(field.content)
	default:
		return false
	}
	return isValid && rest == ""
}

func mergeVersion(data string, version *sheafv1.Version) bool {
	for len(data) > 0 {
		field, rest, isValid := cutField(data)
		switch data = rest; {
		case isValid && field.tag == tagVersionTimestamp:
			version.Timestamp = field.number
		case isValid && field.tag == tagVersionOrigin && utf8.ValidString(field.content):
			version.Origin = field.content
		default:
			return false
		}
	}
	return true
}
