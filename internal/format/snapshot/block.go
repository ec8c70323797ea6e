package snapshot

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

type blockKind byte

// The kinds of block, in the order of the file.
const (
	headerBlock blockKind = iota + 1
	stripBlock
	tileBlock
	trailerBlock
)

const (
	blockHeaderSize = 17
	// targetBlockBytes is the payload at which a writer ends a block. A restore decompresses about this much for each strip of each tile.
	targetBlockBytes = 8 << 10
	// maxBlockBytes bounds what a reader allocates for one block. It exceeds the largest topology and the largest register.
	maxBlockBytes = 256 << 20
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// The constructors fail only for invalid options. Both results are safe for concurrent use.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxBlockBytes))
		return decoder
	})
)

func computeHeaderCRC(offset int64, fields []byte) uint32 {
	return crc32.Checksum(append(codec.AppendFixed(nil, uint64(offset)), fields...), crcTable)
}

// encodeBlock returns the block with payload for offset, and reuses buffer.
func encodeBlock(buffer []byte, offset int64, kind blockKind, payload []byte) []byte {
	buffer = getEncoder().EncodeAll(payload, append(buffer[:0], make([]byte, blockHeaderSize)...))
	compressed := buffer[blockHeaderSize:]
	header := []byte{byte(kind)}
	header = binary.LittleEndian.AppendUint32(header, uint32(len(compressed)))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(compressed, crcTable))
	copy(buffer, binary.LittleEndian.AppendUint32(header, computeHeaderCRC(offset, header)))
	return buffer
}

// block is a block whose checksums are correct.
type block struct {
	kind blockKind
	// encoded is the block as the file holds it.
	encoded, payload []byte
}

// source is a file of size bytes.
type source struct {
	input io.ReaderAt
	size  int64
}

// readRange names what is missing from a truncated file by description.
func (s source) readRange(offset, length int64, description string) ([]byte, error) {
	if offset+length > s.size {
		return nil, fmt.Errorf("%w: it has %d bytes, but %s at byte %d ends at byte %d", ErrTruncated, s.size, description, offset,
			offset+length)
	}
	data := make([]byte, length)
	count, err := s.input.ReadAt(data, offset)
	if count < len(data) {
		return nil, fmt.Errorf("read %s at byte %d: %w", description, offset, err)
	}
	return data, nil
}

func (s source) readBlock(offset int64) (block, error) {
	header, err := s.readRange(offset, blockHeaderSize, "the block header")
	if err != nil {
		return block{}, err
	}
	d := codec.Decoder{Input: header}
	kind, compressedLength, length, payloadCRC := blockKind(d.ReadUint8()), d.ReadFixed32(), d.ReadFixed32(), d.ReadFixed32()
	if d.ReadFixed32() != computeHeaderCRC(offset, header[:blockHeaderSize-4]) {
		return block{}, newBlockError(offset, "its header has a wrong checksum")
	}
	if length > maxBlockBytes || compressedLength > 2*maxBlockBytes {
		return block{}, newBlockError(offset, "its length is %d, expected at most %d", max(length, compressedLength), maxBlockBytes)
	}
	encoded, err := s.readRange(offset, blockHeaderSize+int64(compressedLength), "the block")
	if err != nil {
		return block{}, err
	}
	if crc32.Checksum(encoded[blockHeaderSize:], crcTable) != payloadCRC {
		return block{}, newBlockError(offset, "its %d bytes have a wrong checksum", len(encoded))
	}
	payload, err := getDecoder().DecodeAll(encoded[blockHeaderSize:], make([]byte, 0, length))
	if err != nil || len(payload) != int(length) {
		return block{}, newBlockError(offset, "it does not decompress to its length of %d bytes", length)
	}
	return block{kind, encoded, payload}, nil
}

func newBlockError(offset int64, format string, arguments ...any) error {
	return fmt.Errorf("%w: block at byte %d: %s", ErrDamaged, offset, fmt.Sprintf(format, arguments...))
}
