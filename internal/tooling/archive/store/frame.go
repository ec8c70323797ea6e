package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// Journals, descriptors and the catalog are sequences of frames:
//
//	| length (4) | CRC-32C of length and payload (4) | payload |
//
// The CRC starts at the segment's number, so a frame of another segment is invalid. Integers are little-endian.
const frameHeaderBytes = 8

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// appendFrameHeader takes the payload in parts.
func appendFrameHeader(data []byte, segment uint64, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	data = binary.LittleEndian.AppendUint32(data, uint32(length))
	checksum := crc32.Update(uint32(segment), checksumTable, data[len(data)-4:])
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return binary.LittleEndian.AppendUint32(data, checksum)
}

func appendFrame(data []byte, segment uint64, payload []byte) []byte {
	return append(appendFrameHeader(data, segment, payload), payload...)
}

// cutFrame returns data as rest unless it begins with a valid frame.
func cutFrame(data []byte, segment uint64) (payload, rest []byte, isValid bool) {
	if len(data) < frameHeaderBytes || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)-frameHeaderBytes) {
		return nil, data, false
	}
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(data))
	checksum := crc32.Update(crc32.Update(uint32(segment), checksumTable, data[:4]), checksumTable, data[frameHeaderBytes:end])
	if checksum != binary.LittleEndian.Uint32(data[4:]) {
		return nil, data, false
	}
	return data[frameHeaderBytes:end], data[end:], true
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func appendStrings(data []byte, texts ...string) []byte {
	for _, text := range texts {
		data = append(binary.AppendUvarint(data, uint64(len(text))), text...)
	}
	return data
}

// decoder reads varints, and strings that follow their lengths, without copying. After an error it has no data, and returns zeros.
type decoder struct {
	data      string
	hasFailed bool
}

func (d *decoder) readNumber() (number uint64) {
	for index := range min(len(d.data), binary.MaxVarintLen64) {
		number |= uint64(d.data[index]&0x7f) << (7 * index)
		if d.data[index] < 0x80 {
			d.data = d.data[index+1:]
			return number
		}
	}
	*d = decoder{hasFailed: true}
	return 0
}

func (d *decoder) readString() string {
	length := d.readNumber()
	if length > uint64(len(d.data)) {
		*d = decoder{hasFailed: true}
		return ""
	}
	content := d.data[:length]
	d.data = d.data[length:]
	return content
}

var errMalformedRecord = errors.New("a record of the journal is malformed")

func (d *decoder) getError() error {
	if d.hasFailed {
		return errMalformedRecord
	}
	return nil
}
