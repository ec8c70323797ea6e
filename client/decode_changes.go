package client

import (
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// One goroutine decodes a whole stream of changes, so this limits how fast a consumer catches up. The method is that of decode.go.

// The tags of the fields of changes.proto that are decoded directly.
const (
	tagChangesResponseTiles, tagTileChangesChanges = 1<<3 | bytesTag, 2<<3 | bytesTag

	tagChangePosition, tagChangeTime, tagChangeSequence = 1<<3 | varintTag, 2<<3 | varintTag, 5<<3 | varintTag
	tagChangeToken, tagChangeProducer, tagChangeWrites  = 3<<3 | bytesTag, 4<<3 | bytesTag, 6<<3 | bytesTag

	tagChangedStrip, tagChangedField, tagChangedKey = 1<<3 | bytesTag, 2<<3 | bytesTag, 3<<3 | bytesTag
	tagChangedValue, tagChangedDeleted              = 4<<3 | bytesTag, 5<<3 | varintTag
	tagChangedTimestamp, tagChangedObservedAt       = 6<<3 | varintTag, 7<<3 | varintTag
)

type changedCellStorage struct {
	cell  sheafv1.ChangedCell
	value sheafv1.Value
}

func decodeTileChanges(data []byte) (*sheafv1.TileChanges, error) {
	part := new(sheafv1.TileChanges)
	return part, decodeWithList(data, part, tagTileChangesChanges, &part.Changes, decodeChange)
}

// decodeChange allocates the first write with its change, and one string for all writes.
func decodeChange(data []byte) (*sheafv1.Change, error) {
	storage := &struct {
		change     sheafv1.Change
		firstWrite changedCellStorage
		writes     [1]*sheafv1.ChangedCell
	}{}
	change := &storage.change
	for rest := string(data); len(rest) > 0; {
		field, next, isDecoded := cutField(rest)
		switch rest = next; {
		case !isDecoded:
		case field.tag == tagChangeWrites && change.Writes == nil:
			change.Writes, isDecoded = append(storage.writes[:0], &storage.firstWrite.cell), storage.firstWrite.merge(field.content)
		case field.tag == tagChangeWrites:
			write := new(changedCellStorage)
			change.Writes, isDecoded = append(change.Writes, &write.cell), write.merge(field.content)
		case field.tag == tagChangePosition:
			change.Position = field.number
		case field.tag == tagChangeTime:
			change.Time = field.number
		case field.tag == tagChangeToken:
			change.Token, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagChangeProducer:
			change.ProducerId, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagChangeSequence:
			change.Sequence = field.number
		default:
			isDecoded = false
		}
		if !isDecoded {
			return change, proto.Unmarshal(data, change)
		}
	}
	return change, nil
}

func (s *changedCellStorage) merge(data string) bool {
	for cell := &s.cell; len(data) > 0; {
		field, rest, isDecoded := cutField(data)
		switch data = rest; {
		case !isDecoded:
		case field.tag == tagChangedStrip:
			cell.Strip, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagChangedField:
			cell.Field, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagChangedKey:
			cell.Key, isDecoded = field.content, utf8.ValidString(field.content)
		case field.tag == tagChangedValue:
			cell.Value, isDecoded = &s.value, mergeValue(field.content, &s.value)
		case field.tag == tagChangedDeleted:
			cell.Deleted = field.number != 0
		case field.tag == tagChangedTimestamp:
			cell.Timestamp = field.number
		case field.tag == tagChangedObservedAt:
			cell.ObservedAtMs = field.number
		default:
			isDecoded = false
		}
		if !isDecoded {
			return false
		}
	}
	return true
}
