package codec

import (
	"encoding/binary"
	"math"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const tagWatchChanges = multiplex.ChangesField<<3 | bytesType

// fieldSlots holds the fields that the client knows for multiplex.ChangesField. A further one replaces the oldest.
type fieldSlots struct {
	names     [multiplex.FieldSlotCount]string
	nextIndex int
}

// assignSlot returns the slot of name, and whether the client lacks it.
func (f *fieldSlots) assignSlot(name string) (index int, isNew bool) {
	for index := range f.names {
		if f.names[index] == name {
			return index, false
		}
	}
	index = f.nextIndex
	f.names[index], f.nextIndex = name, (index+1)%len(f.names)
	return index, true
}

// previousCell is what the cells of one response refer to.
type previousCell struct {
	key       string
	timestamp uint64
}

// appendChange appends an event of multiplex.ChangesField.
func (h *HeartbeatEncoder) appendChange(buffer []byte, e *WatchEvent, previous *previousCell) []byte {
	slot := &h.slots[e.Overlap.Index]
	buffer = binary.AppendUvarint(appendHeartbeat(buffer, e), e.Version-slot.version)
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, e.Digest), uint64(len(e.Cells)))
	slot.version, slot.digest = e.Version, e.Digest
	for index := range e.Cells {
		buffer = h.appendChangedCell(buffer, slot, &e.Cells[index], previous)
	}
	return buffer
}

func (h *HeartbeatEncoder) appendChangedCell(buffer []byte, slot *eventSlot, content *node.Cell, previous *previousCell) []byte {
	var storage [2]cell.Sibling
	siblings := content.Strip.AppendSiblings(storage[:0], content.Field, content.Register)
	if len(siblings) != 1 || siblings[0].Value.Kind == cell.KindDeleted || siblings[0].IsExpired || siblings[0].ObservedAtMs != 0 || content.IsSettled {
		buffer, _ = appendCell(append(buffer, multiplex.CellWhole), tagEventCells, content, slot.overlap, maxCellTextBytes)
		return buffer
	}
	sibling, headerOffset := &siblings[0], len(buffer)
	fieldIndex, isNewField := h.fields.assignSlot(content.Field.Name)
	header := byte(fieldIndex << multiplex.FieldSlotShift)
	buffer = append(buffer, 0)
	if content.Strip != slot.strip {
		slot.strip, header = content.Strip, header|multiplex.HasStripFlag
		buffer = appendText(buffer, content.Strip.Name)
	}
	if sibling.Origin != slot.origin {
		slot.origin, header = sibling.Origin, header|multiplex.HasOriginFlag
		buffer = appendText(buffer, sibling.Origin)
	}
	if isNewField {
		header |= multiplex.HasFieldFlag
		buffer = appendText(buffer, content.Field.Name)
	}
	sharedLength := 0
	for sharedLength < min(len(content.Name), len(previous.key)) && content.Name[sharedLength] == previous.key[sharedLength] {
		sharedLength++
	}
	buffer = appendText(binary.AppendUvarint(buffer, uint64(sharedLength)), content.Name[sharedLength:])
	buffer = binary.AppendVarint(buffer, int64(sibling.Timestamp-previous.timestamp))
	*previous = previousCell{content.Name, sibling.Timestamp}
	buffer, kind := appendChangedValue(buffer, slot.overlap, content, sibling.Value)
	buffer[headerOffset] = header | kind
	return buffer
}

func appendChangedValue(buffer []byte, overlap *topology.LocalOverlap, content *node.Cell, value cell.Value) (_ []byte, kind byte) {
	switch value.Kind {
	case cell.KindInteger:
		overlapValue := overlap.Restrict(content.Strip, content.Field, value)
		return binary.AppendVarint(binary.AppendVarint(buffer, value.Integer()), overlapValue.Integer()-value.Integer()), multiplex.CellInteger
	case cell.KindNumber:
		return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value.Number())), multiplex.CellNumber
	default:
		return appendText(buffer, value.Text()), multiplex.CellText
	}
}

func appendText(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}
