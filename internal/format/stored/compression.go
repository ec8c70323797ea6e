package stored

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The records of one log repeat a few IDs and producers, and their timestamps are close. A compressed record refers
// to those of the records before it, which shrinks a small write from 137 bytes to about 45 (journal/decisions/log-compression.md).
// Compression is lossless: a Decompressor returns the bytes that the Compressor was given.
//
// The type byte of a compressed record has flagCompressed. With flagReset, it refers to no earlier record. "z" is
// a signed varint.
//
//	RecordWrite, RecordReceipts | type: 1 | time | writer | producer | count: v | receipt ... | cell ...
//	RecordCells                 | type: 1 | cell ...
//
//	receipt  | Sequence: v | Digest: 8 | 0 if Results is empty, or else: writes plus 1: v | origin: id | result ...
//	result   | time | count: v | (origin: id | age: v) ...
//	cell     | strip: id | field: id | shared: 1 | rest of the name: bytes | time | count: v | entry ...
//	entry    | origin: id | tag: 1 | the register's tag: 1, with kindEscape | age: v, with flagOlder |
//	         | integer: its low bytes; number: 8; text: bytes | ObservedAtMs less the timestamp's milliseconds: z, if there is one |
//	tag      has the kind in 3 bits, then in 4 bits the number of bytes from which an integer is sign-extended, then flagOlder.
//	         The kind is kindEscape if the entry has a cell.Freshness.
//	id       | slot: 1 |, or | literalSlot: 1 | ID: 8 |, which stores the ID in the slot ID mod literalSlot
//	producer | slot: 1 |, or | slot plus producerSlotCount: 1 | name: bytes |, which stores the name there
//	writer   | 0: 1 | if it is empty, or else as a producer with writerSlotCount slots, plus 1
//	time     | difference from the previous time: z |. An age counts back from it.
//	shared   is the length of the prefix that the name shares with the previous one.
//
// Invariant: the first compressed record from any offset at which a log may begin has flagReset, and so has the first
// after a truncation.

const (
	flagCompressed = 0x80
	flagReset      = 0x40
	flagOlder      = 0x80
	kindBits       = 3
	kindEscape     = 1<<kindBits - 1
	// A tile with 20 overlaps uses about 50 IDs. Two that share a slot only cost literals.
	literalSlot = 255
	// producerSlotCount allows for the 16 producers over which a client spreads a busy tile's keys.
	producerSlotCount = 64
	writerSlotCount   = 16
	maxSharedLength   = 64
	fieldIDSize       = 4
)

// dictionary is the state that both ends derive from the records since the last reset.
type dictionary struct {
	time uint64
	// name begins with the previous name. Earlier and longer ones fill the rest.
	name [maxSharedLength]byte
	ids  [literalSlot]uint64
	// producers is nil until a record has one.
	producers *[producerSlotCount]string
	writers   *[writerSlotCount]string
}

func (d *dictionary) getProducer(slot byte) *string {
	if d.producers == nil {
		d.producers = new([producerSlotCount]string)
	}
	return &d.producers[slot%producerSlotCount]
}

func (d *dictionary) getWriter(slot byte) *string {
	if d.writers == nil {
		d.writers = new([writerSlotCount]string)
	}
	return &d.writers[slot%writerSlotCount]
}

// Compressor compresses the records of one log. The zero value is ready to use.
type Compressor struct {
	isContinuing bool
	dictionary
}

// Reset makes the following records independent of the earlier ones.
func (c *Compressor) Reset() { c.isContinuing = false }

// Append appends a well-formed record to output, compressed if its type has cells, receipts or marks. The result must be
// the next record in the log, unless Reset is called before the next Append.
func (c *Compressor) Append(output, record []byte) []byte {
	d, recordType := &codec.Decoder{Input: record[1:]}, RecordType(record[0])
	if recordType > RecordReceipts && recordType != RecordMarks {
		return append(output, record...)
	}
	if output = append(output, record[0]|flagCompressed); !c.isContinuing {
		c.isContinuing, c.dictionary = true, dictionary{}
		output[len(output)-1] |= flagReset
	}
	if recordType == RecordMarks {
		output = c.appendMarks(output, d.ReadBytes())
		return c.Append(output, d.ReadRest())
	}
	if recordType != RecordCells {
		output = c.appendTime(output, d.ReadVarint())
		output = c.appendWriter(output, d.ReadBytes())
		output = c.appendProducer(output, d.ReadBytes())
		receiptCount := d.ReadVarint()
		output = binary.AppendUvarint(output, receiptCount)
		for range receiptCount {
			output = binary.AppendUvarint(output, d.ReadVarint())
			output = codec.AppendFixed(output, d.ReadFixed())
			output = c.appendResults(output, d.ReadBytes())
		}
	}
	for d.HasMore() {
		output = c.appendID(output, d.ReadFixed())
		output = c.appendKey(output, d.ReadBytes())
		output = c.appendRegister(output, d.ReadBytes())
	}
	if d.Err != nil {
		panic("stored: the record to compress is malformed")
	}
	return output
}

func (c *Compressor) appendID(output []byte, id uint64) []byte {
	slot := id % literalSlot
	if c.ids[slot] == id {
		return append(output, byte(slot))
	}
	c.ids[slot] = id
	return codec.AppendFixed(append(output, literalSlot), id)
}

func (c *Compressor) appendTime(output []byte, time uint64) []byte {
	output, c.time = binary.AppendVarint(output, int64(time-c.time)), time
	return output
}

func (c *Compressor) appendProducer(output, name []byte) []byte {
	slot := byte(xxh3.Hash(name) % producerSlotCount)
	if *c.getProducer(slot) == string(name) {
		return append(output, slot)
	}
	*c.getProducer(slot) = string(name)
	return codec.AppendBytes(append(output, slot+producerSlotCount), name)
}

func (c *Compressor) appendWriter(output, name []byte) []byte {
	if len(name) == 0 {
		return append(output, 0)
	}
	slot := byte(xxh3.Hash(name) % writerSlotCount)
	if *c.getWriter(slot) == string(name) {
		return append(output, 1+slot)
	}
	*c.getWriter(slot) = string(name)
	return codec.AppendBytes(append(output, 1+slot+writerSlotCount), name)
}

func (c *Compressor) appendResults(output, results []byte) []byte {
	if len(results) == 0 {
		return append(output, 0)
	}
	d := codec.Decoder{Input: results}
	// The count is one more than the number of writes.
	origin, count := d.ReadFixed(), uint64(1)
	for counter := d; counter.HasMore(); count++ {
		counter.ReadFixed()
		counter.ReadSlice(16 * counter.ReadVarint())
	}
	for output = c.appendID(binary.AppendUvarint(output, count), origin); d.HasMore(); {
		output = c.appendTime(output, d.ReadFixed())
		predecessorCount := d.ReadVarint()
		output = binary.AppendUvarint(output, predecessorCount)
		for range predecessorCount {
			output = c.appendID(output, d.ReadFixed())
			output = binary.AppendUvarint(output, c.time-d.ReadFixed())
		}
	}
	return output
}

func (c *Compressor) appendKey(output, key []byte) []byte {
	name, sharedLength := key[fieldIDSize:], 0
	maxLength := min(len(name), maxSharedLength)
	for sharedLength+8 <= maxLength && [8]byte(name[sharedLength:]) == [8]byte(c.name[sharedLength:]) {
		sharedLength += 8
	}
	for sharedLength < maxLength && name[sharedLength] == c.name[sharedLength] {
		sharedLength++
	}
	copy(c.name[:], name)
	output = append(c.appendID(output, uint64(binary.LittleEndian.Uint32(key))), byte(sharedLength))
	return codec.AppendBytes(output, name[sharedLength:])
}

func (c *Compressor) appendRegister(output, encoded []byte) []byte {
	// The register does not outlive this call, so it needs no copy.
	register := cell.Register(unsafe.String(unsafe.SliceData(encoded), len(encoded)))
	if register.IsSingleValue() {
		output = append(c.appendTime(output, register.GetFirstVersion().Timestamp), 1)
	} else {
		summary := register.Summarize()
		output = binary.AppendUvarint(c.appendTime(output, summary.MaxTimestamp), uint64(summary.EntryCount))
	}
	for entry := range register.Entries() {
		output = append(c.appendID(output, uint64(entry.Origin)), byte(entry.Value.Kind))
		tagIndex := len(output) - 1
		if entry.Freshness != (cell.Freshness{}) {
			output[tagIndex] = kindEscape
			output = append(output, entry.GetTag())
		}
		if entry.Timestamp != c.time {
			output[tagIndex] |= flagOlder
			output = binary.AppendUvarint(output, c.time-entry.Timestamp)
		}
		switch entry.Value.Kind {
		case cell.KindInteger:
			integer := entry.Value.Integer()
			size := bits.Len64(uint64(integer^integer>>63))/8 + 1
			output[tagIndex] |= byte(size << kindBits)
			output = codec.AppendFixed(output, uint64(integer))[:len(output)+size]
		case cell.KindNumber:
			output = codec.AppendFixed(output, math.Float64bits(entry.Value.Number()))
		case cell.KindText:
			output = codec.AppendBytes(output, entry.Value.Text())
		}
		if entry.ObservedAtMs != 0 {
			output = binary.AppendVarint(output, int64(entry.ObservedAtMs-entry.Timestamp/1000))
		}
	}
	return output
}
