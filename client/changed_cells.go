package client

import (
	"encoding/binary"
	"math"
	"unicode/utf8"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const tagWatchResponseChanges = multiplex.ChangesField<<3 | bytesTag

// changeReader reads the multiplex.ChangesField of one response. After damaged input it returns zero values.
type changeReader struct {
	data      []byte
	isDamaged bool
	// previousKey and previousTimestamp are those of the last cell that was not whole.
	previousKey       string
	previousTimestamp uint64
}

func (r *changeReader) readSlice(length uint64) (content []byte) {
	if length > uint64(len(r.data)) {
		r.isDamaged = true
		return nil
	}
	content, r.data = r.data[:length], r.data[length:]
	return content
}

func (r *changeReader) readVarint() uint64 {
	value, rest, isValid := cutVarint(r.data)
	r.data, r.isDamaged = rest, r.isDamaged || !isValid
	return value
}

func (r *changeReader) readSignedVarint() int64 {
	value := r.readVarint()
	return int64(value>>1) ^ -int64(value&1)
}

func (r *changeReader) readFixed() uint64 {
	var content [8]byte
	copy(content[:], r.readSlice(8))
	return binary.LittleEndian.Uint64(content[:])
}

// readText returns prefix and the next text together.
func (r *changeReader) readText(prefix string) string {
	text := prefix + string(r.readSlice(r.readVarint()))
	r.isDamaged = r.isDamaged || !utf8.ValidString(text)
	return text
}

// readName replaces *name if isPresent, and returns it.
func (r *changeReader) readName(name *string, isPresent bool) string {
	if isPresent {
		*name = r.readText("")
	}
	r.isDamaged = r.isDamaged || *name == ""
	return *name
}

// appendChanges decodes data, the content of one multiplex.ChangesField.
func (d *heartbeatDecoder) appendChanges(events []*sheafv1.WatchEvent, r *changeReader, data []byte) ([]*sheafv1.WatchEvent, error) {
	for r.data = data; len(r.data) > 0; {
		event, slot, rest, err := d.cutReference(r.data)
		if err != nil {
			return nil, err
		}
		r.data = rest
		slot.version += r.readVarint()
		slot.digest = r.readFixed()
		event.Version, event.Digest = slot.version, slot.digest
		cellCount := r.readVarint()
		event.Cells = make([]*sheafv1.Cell, 0, min(cellCount, uint64(len(r.data))))
		for ; cellCount > 0 && !r.isDamaged; cellCount-- {
			event.Cells = append(event.Cells, d.readCell(r, slot))
		}
		if r.isDamaged {
			return nil, errDamagedWatchResponse
		}
		events = append(events, event)
	}
	return events, nil
}

func (d *heartbeatDecoder) readCell(r *changeReader, slot *eventSlot) *sheafv1.Cell {
	headers := r.readSlice(1)
	if len(headers) == 0 {
		return nil
	}
	header := headers[0]
	if header&multiplex.CellKindMask == multiplex.CellWhole {
		field, rest, isValid := cutField(r.data)
		cell, err := decodeCell(field.content)
		r.data, r.isDamaged = rest, !isValid || field.tag != tagWatchEventCells || err != nil
		return cell
	}
	storage := &struct {
		cell                sheafv1.Cell
		version             sheafv1.Version
		value, overlapValue sheafv1.Value
	}{}
	cell := &storage.cell
	cell.Version, cell.Value, cell.OverlapValue = &storage.version, &storage.value, &storage.overlapValue
	cell.Strip = r.readName(&slot.strip, header&multiplex.HasStripFlag != 0)
	cell.Version.Origin = r.readName(&slot.origin, header&multiplex.HasOriginFlag != 0)
	cell.Field = r.readName(&d.fields[header>>multiplex.FieldSlotShift], header&multiplex.HasFieldFlag != 0)
	sharedLength := r.readVarint()
	if sharedLength > uint64(len(r.previousKey)) {
		r.isDamaged = true
		return nil
	}
	r.previousKey = r.readText(r.previousKey[:sharedLength])
	r.previousTimestamp += uint64(r.readSignedVarint())
	cell.Key, cell.Version.Timestamp = r.previousKey, r.previousTimestamp
	r.readValues(cell, header&multiplex.CellKindMask)
	return cell
}

func (r *changeReader) readValues(cell *sheafv1.Cell, kind byte) {
	switch kind {
	case multiplex.CellInteger:
		integer := r.readSignedVarint()
		values := &[2]sheafv1.Value_Integer{{Integer: integer}, {Integer: integer + r.readSignedVarint()}}
		cell.Value.Kind, cell.OverlapValue.Kind = &values[0], &values[1]
	case multiplex.CellNumber:
		number := math.Float64frombits(r.readFixed())
		values := &[2]sheafv1.Value_Number{{Number: number}, {Number: number}}
		cell.Value.Kind, cell.OverlapValue.Kind = &values[0], &values[1]
	default:
		text := r.readText("")
		values := &[2]sheafv1.Value_Text{{Text: text}, {Text: text}}
		cell.Value.Kind, cell.OverlapValue.Kind = &values[0], &values[1]
	}
}
