package codec

import (
	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The tags of changes.proto.
const (
	tagChangesTiles       = 1<<3 | bytesType
	tagChangesTileCount   = 2<<3 | varintType
	tagChangesBehind      = 3<<3 | varintType
	tagChangesUnreachable = 4<<3 | varintType

	tagTileChangesTile     = 1<<3 | bytesType
	tagTileChangesChanges  = 2<<3 | bytesType
	tagTileChangesCursor   = 3<<3 | bytesType
	tagTileChangesGap      = 4<<3 | varintType
	tagTileChangesCaughtUp = 5<<3 | varintType

	tagChangePosition = 1<<3 | varintType
	tagChangeTime     = 2<<3 | varintType
	tagChangeToken    = 3<<3 | bytesType
	tagChangeProducer = 4<<3 | bytesType
	tagChangeSequence = 5<<3 | varintType
	tagChangeWrites   = 6<<3 | bytesType
	tagChangeExpiries = 7<<3 | bytesType

	tagChangedStrip      = 1<<3 | bytesType
	tagChangedField      = 2<<3 | bytesType
	tagChangedKey        = 3<<3 | bytesType
	tagChangedValue      = 4<<3 | bytesType
	tagChangedDeleted    = 5<<3 | varintType
	tagChangedTimestamp  = 6<<3 | varintType
	tagChangedObservedAt = 7<<3 | varintType
)

func appendUnlessEmpty(buffer []byte, field tag, value string) []byte {
	if value == "" {
		return buffer
	}
	return appendString(buffer, field, value)
}

// AppendChange appends change as an element of sheaf.v1.TileChanges.changes.
func AppendChange(buffer []byte, change *changes.Change) []byte {
	buffer, start := beginMessage(buffer, tagTileChangesChanges)
	buffer = appendVarint(buffer, tagChangePosition, change.Position)
	buffer = appendUnlessZero(buffer, tagChangeTime, change.Time)
	buffer = appendUnlessEmpty(buffer, tagChangeToken, change.Token)
	buffer = appendUnlessEmpty(buffer, tagChangeProducer, change.Producer)
	buffer = appendUnlessZero(buffer, tagChangeSequence, change.Sequence)
	field := tagChangeWrites
	if change.IsExpiry {
		field = tagChangeExpiries
	}
	for index := range change.Cells {
		buffer = appendChangedCell(buffer, field, &change.Cells[index])
	}
	return endMessage(buffer, start)
}

func appendChangedCell(buffer []byte, field tag, changed *changes.Cell) []byte {
	buffer, start := beginMessage(buffer, field)
	buffer = appendUnlessEmpty(buffer, tagChangedStrip, changed.Strip)
	buffer = appendUnlessEmpty(buffer, tagChangedField, changed.Field)
	buffer = appendUnlessEmpty(buffer, tagChangedKey, changed.Key)
	if changed.Value.Kind > cell.KindDeleted {
		buffer = appendValue(buffer, tagChangedValue, changed.Value)
	}
	buffer = appendFlag(buffer, tagChangedDeleted, changed.Value.Kind == cell.KindDeleted)
	buffer = appendVarint(buffer, tagChangedTimestamp, changed.Timestamp)
	return endMessage(appendUnlessZero(buffer, tagChangedObservedAt, changed.ObservedAtMs), start)
}

// AppendTileChanges appends part as an element of sheaf.v1.StreamChangesResponse.tiles.
func AppendTileChanges(buffer []byte, tile string, part *sheafv1.ForwardedChanges) []byte {
	buffer, start := beginMessage(buffer, tagChangesTiles)
	buffer = append(appendString(buffer, tagTileChangesTile, tile), part.Changes...)
	buffer = appendUnlessEmpty(buffer, tagTileChangesCursor, string(part.Cursor))
	buffer = appendUnlessZero(buffer, tagTileChangesGap, uint64(part.Gap))
	return endMessage(appendFlag(buffer, tagTileChangesCaughtUp, part.CaughtUp), start)
}

// AppendTileCounts appends the other fields of a sheaf.v1.StreamChangesResponse.
func AppendTileCounts(buffer []byte, tileCount, behindCount, unreachableCount int) []byte {
	buffer = appendUnlessZero(buffer, tagChangesTileCount, uint64(tileCount))
	buffer = appendUnlessZero(buffer, tagChangesBehind, uint64(behindCount))
	return appendUnlessZero(buffer, tagChangesUnreachable, uint64(unreachableCount))
}
