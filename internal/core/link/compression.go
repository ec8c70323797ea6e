package link

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// maxRetainedBytes is the largest compression buffer that is kept for reuse.
	maxRetainedBytes = 512 << 10
	// minCompressedRepairBytes is the smallest repair message that holds enough cells to shrink.
	minCompressedRepairBytes = 256
	// appendSampleInterval is how often an append is tried while they shrink by less than a third. Log records are
	// already compressed, except for their text values (journal/decisions/log-compression.md).
	appendSampleInterval = 32
	// maxSkippedBytes is the largest append that is ever left untried. Larger ones are rare, and may meet a slow link.
	maxSkippedBytes = 48 << 10
)

// retainBuffer returns buffer if it is small enough to keep.
func retainBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer
}

// compress returns a shorter form of a message that would need fragments, or else the message. Cells
// repeat their strip, field and origin, so a batch shrinks to less than half, and a packet costs
// far more than compressing it. A repair is short of bytes too, so its smaller messages are compressed
// as well. The result is valid until the next call.
func (l *Link) compress(peer *Peer, message []byte) []byte {
	isRepair := peer.probe.isDue && len(message) >= minCompressedRepairBytes
	if len(message) <= wire.MaxMessageSize && !isRepair || len(message) > maxTransferSize || wire.MessageType(message[0]) == wire.TypeCompressed {
		return message
	}
	isAppend := wire.MessageType(message[0]) == wire.TypeAppend
	if isAppend && l.skippedAppendCount > 0 && len(message) <= maxSkippedBytes {
		l.skippedAppendCount--
		return message
	}
	compressed := l.encodeBlock(message)
	if isAppend && 3*len(compressed) > 2*len(message) {
		l.skippedAppendCount = appendSampleInterval - 1
	}
	if len(compressed) < len(message) {
		return compressed
	}
	return message
}

// encodeBlock returns a wire.TypeCompressed with a Snappy block of data. It is valid until the next call.
func (l *Link) encodeBlock(data []byte) []byte {
	buffer := l.compressed
	if size := 1 + s2.MaxEncodedLen(len(data)); len(buffer) < size {
		buffer = make([]byte, size)
		l.compressed = retainBuffer(buffer)
	}
	buffer[0] = byte(wire.TypeCompressed)
	return buffer[:1+len(s2.EncodeSnappy(buffer[1:], data))]
}

// Segment is a part of a message that was compressed by itself. A Snappy block refers back by relative offsets, so the
// segments of a message form one block.
type Segment struct {
	decodedSize int
	// elements is a Snappy block without its length.
	elements []byte
}

var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// CompressSegment does not retain data. Any goroutine may call it.
func CompressSegment(data []byte) Segment {
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	*buffer = s2.EncodeSnappy(*buffer, data)
	_, lengthSize := binary.Uvarint(*buffer)
	return Segment{len(data), bytes.Clone((*buffer)[lengthSize:])}
}

// AppendSegments appends a wire.TypeCompressed of the message that consists of segments. Send takes it in place of that message.
func AppendSegments(buffer []byte, segments []Segment) []byte {
	decodedSize := 0
	for _, segment := range segments {
		decodedSize += segment.decodedSize
	}
	buffer = binary.AppendUvarint(append(buffer, byte(wire.TypeCompressed)), uint64(decodedSize))
	for _, segment := range segments {
		buffer = append(buffer, segment.elements...)
	}
	return buffer
}

func (l *Link) receiveCompressed(message Message) error {
	if size, err := s2.DecodedLen(message.Body); err != nil || size == 0 || size > maxTransferSize {
		return codec.ErrMalformed
	}
	frame, err := s2.Decode(l.decompressed, message.Body)
	if err != nil || wire.MessageType(frame[0]) == wire.TypeCompressed || wire.MessageType(frame[0]) == wire.TypeFragment {
		return codec.ErrMalformed
	}
	l.decompressed = retainBuffer(frame)
	return l.dispatch(message.Peer, frame, message.Header)
}
