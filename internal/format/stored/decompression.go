package stored

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Decompressor reverses a Compressor. It must get every record of a log in order. The zero value is ready to use.
type Decompressor struct {
	// dictionary is nil before the first reset.
	*dictionary
	input codec.Decoder
}

// Append appends the original form of a record, which need not be compressed, to output.
func (d *Decompressor) Append(output, record []byte) ([]byte, error) {
	if len(record) == 0 || record[0]&flagCompressed == 0 {
		return append(output, record...), nil
	}
	if record[0]&flagReset != 0 {
		d.dictionary = new(dictionary)
	} else if d.dictionary == nil {
		return output, fmt.Errorf("a compressed record refers to records before the start of its log: %w", codec.ErrMalformed)
	}
	d.input = codec.Decoder{Input: record[1:]}
	input, recordType := &d.input, RecordType(record[0]&^(flagCompressed|flagReset))
	output = append(output, byte(recordType))
	if recordType == RecordMarks {
		output = appendWithLength(output, d.appendMarks)
		inner := input.ReadRest()
		if len(inner) == 0 || RecordType(inner[0]&^(flagCompressed|flagReset)) == RecordMarks {
			return output, codec.ErrMalformed
		}
		return d.Append(output, inner)
	}
	if recordType != RecordCells {
		output = binary.AppendUvarint(output, d.readTime())
		output = codec.AppendBytes(output, d.readWriter())
		output = codec.AppendBytes(output, d.readProducer())
		receiptCount := input.ReadCount(10)
		output = binary.AppendUvarint(output, uint64(receiptCount))
		for range receiptCount {
			output = binary.AppendUvarint(output, input.ReadVarint())
			output = appendWithLength(codec.AppendFixed(output, input.ReadFixed()), d.appendResults)
		}
	}
	for input.HasMore() {
		output = appendWithLength(codec.AppendFixed(output, d.readID()), d.appendKey)
		output = appendWithLength(output, d.appendRegister)
	}
	err := input.Err
	d.input = codec.Decoder{}
	return output, err
}

// appendWithLength appends what appendContent appends, as codec.AppendBytes would.
func appendWithLength(output []byte, appendContent func([]byte) []byte) []byte {
	start := len(output)
	output = appendContent(append(output, 0))
	length := len(output) - start - 1
	if length < 0x80 {
		output[start] = byte(length)
		return output
	}
	return slices.Replace(output, start, start+1, binary.AppendUvarint(nil, uint64(length))...)
}

func (d *Decompressor) readID() uint64 {
	if slot := d.input.ReadUint8(); slot != literalSlot {
		return d.ids[slot]
	}
	id := d.input.ReadFixed()
	d.ids[id%literalSlot] = id
	return id
}

func (d *Decompressor) readTime() uint64 {
	d.time += uint64(d.input.ReadSignedVarint())
	return d.time
}

func (d *Decompressor) readProducer() string {
	slot := d.input.ReadUint8()
	if slot >= producerSlotCount {
		*d.getProducer(slot) = string(d.input.ReadBytes())
	}
	return *d.getProducer(slot)
}

func (d *Decompressor) readWriter() string {
	slot := d.input.ReadUint8()
	if slot == 0 {
		return ""
	}
	if slot > writerSlotCount {
		*d.getWriter(slot - 1) = string(d.input.ReadBytes())
	}
	return *d.getWriter(slot - 1)
}

func (d *Decompressor) appendResults(output []byte) []byte {
	count := d.input.ReadCount(1)
	if count == 0 {
		return output
	}
	output = codec.AppendFixed(output, d.readID())
	for range count - 1 {
		output = codec.AppendFixed(output, d.readTime())
		predecessorCount := d.input.ReadCount(2)
		output = binary.AppendUvarint(output, uint64(predecessorCount))
		for range predecessorCount {
			output = codec.AppendFixed(output, d.readID())
			output = codec.AppendFixed(output, d.time-d.input.ReadVarint())
		}
	}
	return output
}

func (d *Decompressor) appendKey(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(output, uint32(d.readID()))
	start := len(output)
	output = append(output, d.name[:min(d.input.ReadUint8(), maxSharedLength)]...)
	output = append(output, d.input.ReadBytes()...)
	copy(d.name[:], output[start:])
	return output
}

func (d *Decompressor) appendRegister(output []byte) []byte {
	d.readTime()
	for range d.input.ReadCount(2) {
		output = codec.AppendFixed(output, d.readID())
		tag, timestamp := d.input.ReadUint8(), d.time
		registerTag := tag % (1 << kindBits)
		if registerTag == kindEscape {
			registerTag = d.input.ReadUint8()
		}
		if tag&flagOlder != 0 {
			timestamp -= d.input.ReadVarint()
		}
		output = append(codec.AppendFixed(output, timestamp), registerTag)
		kind, hasObservedAt := cell.ParseTag(registerTag)
		switch kind {
		case cell.KindInteger:
			var integer [8]byte
			missingBits := 64 - 8*copy(integer[:], d.input.ReadSlice(uint64(tag&^flagOlder>>kindBits)))
			output = codec.AppendFixed(output, uint64(int64(binary.LittleEndian.Uint64(integer[:]))<<missingBits>>missingBits))
		case cell.KindNumber:
			output = codec.AppendFixed(output, d.input.ReadFixed())
		case cell.KindText:
			text := d.input.ReadBytes()
			output = append(binary.LittleEndian.AppendUint32(output, uint32(len(text))), text...)
		}
		if hasObservedAt {
			output = codec.AppendFixed(output, timestamp/1000+uint64(d.input.ReadSignedVarint()))
		}
	}
	return output
}
