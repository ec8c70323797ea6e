package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A data directory holds three kinds of file. Integers are little-endian, and checksums are XXH3-64.
//
//	manifest        header, one record; replaced by rename; names every other live file
//	checkpoint-N    header, records 1 to n; never modified
//	segment-N       header, records, zeros up to the preallocated size
//
// File header. Every format version keeps the first three fields and the checksum.
//
//	| magic | version | length | salt | number | size | cluster ID | node name | checksum |
//	|   8   |    4    |   4    |  8   |   8    |  8   |   4 + n    |   4 + n   |    8     |
//
// length is the number of bytes before the checksum. salt is drawn when the store is created, number
// is N, and size is the preallocated size of a segment.
//
// Record. Sequence numbers are consecutive across segments, and a record never spans two.
//
//	| sequence | length | block checksum | header checksum | block  |
//	|    8     |   8    |       8        |        8        | length |
//
// The header checksum is seeded with the salt, so a stored value cannot imitate a record. An empty
// block is a seal: it carries nothing and proves that the record before it was synced.
//
// The manifest's block.
//
//	| checkpoint number | checkpoint size | start: segment, offset, sequence | last segment |
//	|         8         |        8        |            8 + 8 + 8             |      8       |
const (
	magic = "SHEAFLOG"
	// formatVersion also covers the content of the blocks. The files of all formats have the same layout, and
	// every block of format 2, 3 or 4 is one of format 5. See also maxFormatVersion.
	formatVersion = 5

	headerPrefixSize = len(magic) + 4 + 4
	checksumSize     = 8
	recordHeaderSize = 32

	manifestName          = "manifest"
	temporaryManifestName = "manifest.tmp"
	segmentPrefix         = "segment-"
	checkpointPrefix      = "checkpoint-"
)

var byteOrder = binary.LittleEndian

func formatFileName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%010d", prefix, number)
}

type fileHeader struct {
	version            uint32
	identity           Identity
	salt, number, size uint64
}

func (h fileHeader) encode() []byte {
	data := byteOrder.AppendUint32([]byte(magic), h.version)
	data = byteOrder.AppendUint32(data, 0)
	for _, value := range []uint64{h.salt, h.number, h.size} {
		data = byteOrder.AppendUint64(data, value)
	}
	for _, text := range []string{h.identity.ClusterID, h.identity.NodeName} {
		data = append(byteOrder.AppendUint32(data, uint32(len(text))), text...)
	}
	byteOrder.PutUint32(data[headerPrefixSize-4:], uint32(len(data)))
	return byteOrder.AppendUint64(data, xxh3.Hash(data))
}

// decodeFileHeader returns the header of a file and the offset of its first record.
func decodeFileHeader(name string, data []byte) (header fileHeader, offset int, err error) {
	if len(data) < headerPrefixSize || string(data[:len(magic)]) != magic {
		return header, 0, newDamage(name, "the header is missing")
	}
	length := int(byteOrder.Uint32(data[headerPrefixSize-4:]))
	if length < headerPrefixSize || length > len(data)-checksumSize ||
		xxh3.Hash(data[:length]) != byteOrder.Uint64(data[length:]) {
		return header, 0, newDamage(name, "the header checksum is wrong")
	}
	if header.version = byteOrder.Uint32(data[len(magic):]); header.version < 1 || header.version > maxFormatVersion {
		return header, 0, fmt.Errorf("%w: file %s has version %d, expected 1 to %d; a later release has written it",
			ErrUnsupportedFormat, name, header.version, maxFormatVersion)
	}
	fields := data[headerPrefixSize:length]
	for _, value := range []*uint64{&header.salt, &header.number, &header.size} {
		if len(fields) < 8 {
			return header, 0, newDamage(name, "the header is too short")
		}
		*value, fields = byteOrder.Uint64(fields), fields[8:]
	}
	for _, text := range []*string{&header.identity.ClusterID, &header.identity.NodeName} {
		if len(fields) < 4 || int(byteOrder.Uint32(fields)) > len(fields)-4 {
			return header, 0, newDamage(name, "the header is too short")
		}
		end := 4 + int(byteOrder.Uint32(fields))
		*text, fields = string(fields[4:end]), fields[end:]
	}
	return header, length + checksumSize, nil
}

func appendRecordHeader(data []byte, salt, sequence uint64, block []byte) []byte {
	start := len(data)
	data = byteOrder.AppendUint64(data, sequence)
	data = byteOrder.AppendUint64(data, uint64(len(block)))
	data = byteOrder.AppendUint64(data, xxh3.Hash(block))
	return byteOrder.AppendUint64(data, xxh3.HashSeed(data[start:], salt))
}

func hasRecordHeader(data []byte, salt uint64) bool {
	const checksumOffset = recordHeaderSize - checksumSize
	return len(data) >= recordHeaderSize &&
		xxh3.HashSeed(data[:checksumOffset], salt) == byteOrder.Uint64(data[checksumOffset:])
}

// decodeRecord returns the block of the record that starts data, if it is intact and has sequence.
func decodeRecord(data []byte, salt, sequence uint64) (block []byte, ok bool) {
	if !hasRecordHeader(data, salt) || byteOrder.Uint64(data) != sequence {
		return nil, false
	}
	length := byteOrder.Uint64(data[8:])
	if length > uint64(len(data)-recordHeaderSize) {
		return nil, false
	}
	block = data[recordHeaderSize:][:length:length]
	return block, xxh3.Hash(block) == byteOrder.Uint64(data[16:])
}

// hasLaterRecord reports whether a record header with a number above sequence starts anywhere in data.
func hasLaterRecord(data []byte, salt, sequence uint64) bool {
	// No store has this many records in one segment. The bound spares most offsets the checksum.
	const maxSequenceGap = 1 << 32
	for ; len(data) >= recordHeaderSize; data = data[1:] {
		if byteOrder.Uint64(data)-sequence-1 < maxSequenceGap && hasRecordHeader(data, salt) {
			return true
		}
	}
	return false
}

// manifest lists the live files: one checkpoint, unless checkpointNumber is 0, and the segments from
// start.segment to lastSegment. Any other file is left over from an interrupted operation.
type manifest struct {
	checkpointNumber, checkpointSize uint64
	// start is the position of the first record that the checkpoint does not replace.
	start       Position
	lastSegment uint64
}

func (m *manifest) listFields() []*uint64 {
	return []*uint64{&m.checkpointNumber, &m.checkpointSize, &m.start.segment, &m.start.offset, &m.start.sequence, &m.lastSegment}
}

func (m manifest) listFileNames() (names []string) {
	if m.checkpointNumber != 0 {
		names = append(names, formatFileName(checkpointPrefix, m.checkpointNumber))
	}
	for number := m.start.segment; number <= m.lastSegment; number++ {
		names = append(names, formatFileName(segmentPrefix, number))
	}
	return names
}

func (m manifest) encode(header fileHeader) []byte {
	var block []byte
	for _, field := range m.listFields() {
		block = byteOrder.AppendUint64(block, *field)
	}
	return append(appendRecordHeader(header.encode(), header.salt, 1, block), block...)
}

func decodeManifest(records []byte, salt uint64) (m manifest, err error) {
	fields := m.listFields()
	block, ok := decodeRecord(records, salt, 1)
	if !ok || len(block) != 8*len(fields) {
		return m, newDamage(manifestName, "the record is not intact")
	}
	for index, field := range fields {
		*field = byteOrder.Uint64(block[8*index:])
	}
	return m, nil
}
