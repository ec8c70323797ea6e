package stored

import (
	"encoding/binary"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// RecordMarks is a prefix of another record, so that both commit together. Record.Decode gives the type of that record.
// It needs version.OrderedAgreement. Package order gives the meaning of a mark.
//
//	| RecordMarks: 1 | Marks: bytes | Record ...
//	Marks   | (Strip: 8 | count: v | (Origin: 8 | markVarintCount x v) ...) ... |
//
// Compressed, each ID is an id of compression.go, and a count of 0 ends the marks:
//
//	| type: 1 | (count: v | Strip: id | (Origin: id | markVarintCount x v) ...) ... | 0: 1 | the Compressor's output for Record ...
const RecordMarks RecordType = 13

// RecordWholeView states that the records before it hold a prefix of the writes to Strip of the origin Neighbour, in whole requests.
// It needs version.WholeViews.
//
//	| RecordWholeView: 1 | Strip: 8 | Neighbour: 8 |
const RecordWholeView RecordType = 14

const markVarintCount = 4

// AppendMarks appends the prefix of a record with marks, or nothing if marks is empty. Each strip must have a mark.
func AppendMarks(buffer, marks []byte) []byte {
	if len(marks) == 0 {
		return buffer
	}
	return codec.AppendBytes(append(buffer, byte(RecordMarks)), marks)
}

func copyMarkVarints(output []byte, input *codec.Decoder) []byte {
	for range markVarintCount {
		output = binary.AppendUvarint(output, input.ReadVarint())
	}
	return output
}

// appendMarks compresses the Marks of a record.
func (c *Compressor) appendMarks(output, marks []byte) []byte {
	d := &codec.Decoder{Input: marks}
	for d.HasMore() {
		strip, count := d.ReadFixed(), d.ReadCount(8+markVarintCount)
		output = c.appendID(binary.AppendUvarint(output, uint64(count)), strip)
		for range count {
			output = copyMarkVarints(c.appendID(output, d.ReadFixed()), d)
		}
		if d.Err != nil || count == 0 {
			panic("stored: the marks to compress are malformed")
		}
	}
	return append(output, 0)
}

func (d *Decompressor) appendMarks(output []byte) []byte {
	for {
		count := d.input.ReadCount(1 + markVarintCount)
		if count == 0 {
			return output
		}
		output = binary.AppendUvarint(codec.AppendFixed(output, d.readID()), uint64(count))
		for range count {
			output = copyMarkVarints(codec.AppendFixed(output, d.readID()), &d.input)
		}
	}
}
