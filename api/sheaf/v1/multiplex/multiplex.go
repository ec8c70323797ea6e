// Package multiplex defines the connection on which the Go client sends its writes, reads and watches to one node.
//
// It carries the messages of sheaf.proto without HTTP/2, whose implementation sends headers, data and
// window updates in separate segments and passes each message through three goroutines. Here each side
// sends everything that is ready with one write (journal/decisions/multiplexed-calls.md).
//
// The client sends "GET Path" over HTTP/1.1, with its token and "Upgrade: Protocol". After the status
// 101, both directions consist of frames, with big-endian numbers:
//
//	| payload length: 4 bytes | kind: 1 byte | call ID: 8 bytes | payload |
//
// The client chooses the call IDs, and uses each once. Calls are independent and end in any order.
//
//	client                                    node
//	  |-- Write, Write, ReadTile 1 ------------>|   one segment
//	  |<- Fragment 1 ---------------------------|   the first 64 KiB of the tile
//	  |<- Write 1, Write 0, Response 7 ---------|   two acknowledgements and an event of watch 7
//	  |<- Response 1 ---------------------------|   the rest of the tile
package multiplex

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	// Path is the URL path of the upgrade request.
	Path = "/multiplex"
	// Protocol is the value of the Upgrade header.
	Protocol = "sheaf-multiplex/2"
	// FirstProtocol is that of earlier Go clients. It ends with KindLocateTile.
	FirstProtocol = "sheaf-multiplex/1"
	// UploadProgressHeader asks for KindUploadProgress. A node that will send it has the header in its response too.
	UploadProgressHeader = "Sheaf-Upload-Progress"
	// CompressedWritesHeader is in the response of a node that accepts KindCompressed.
	CompressedWritesHeader = "Sheaf-Compressed-Writes"
	// DeltasHeader is in the response of a node that accepts DeltaFlag.
	DeltasHeader = "Sheaf-Deltas"
	// MaxRequestBytes limits the payload of a client's frame, unless it is a write. A larger request needs an ordinary call.
	MaxRequestBytes = 64 << 10
	// WriteWindowBytes is the size of the unanswered frames of KindWrite at which a client sends no further one. An
	// overloaded node buffers as much, so that it can read the other calls behind them.
	WriteWindowBytes = 2 << 20

	// HeaderBytes is the size of a frame without its payload.
	HeaderBytes = 13
)

// Kind is the type of a frame.
type Kind uint8

// The kinds of frame.
const (
	// KindPing has no payload. The node answers a client's ping with one of its own.
	KindPing Kind = iota
	// KindResponse holds the response to a read, which ends the call, or one WatchResponse.
	KindResponse
	// KindError holds a WriteError, and ends the call.
	KindError

	// KindReadOverlap, KindReadTile and KindWatch start a call, and hold its request.
	KindReadOverlap
	KindReadTile
	KindWatch
	// KindPauseWatch stops a watch's responses until KindResumeWatch, so that a slow consumer does not
	// block the connection. KindCancelWatch ends a watch. None has a payload or a response.
	KindPauseWatch
	KindResumeWatch
	KindCancelWatch
	// KindWatchOwners and KindLocateTile start a call, and hold its request. KindCancelWatch ends the former.
	KindWatchOwners
	KindLocateTile
	// KindCompressed holds other frames as one S2 block. A client's holds at most MaxCompressedRequestBytes of them.
	KindCompressed
	// KindFragment comes from the node, and holds a leading part of the payload of its call's next KindResponse.
	KindFragment
	// KindWrite holds a WriteRequest, whose call ID is ignored, or a WriteResponse. The node applies the requests in order,
	// and answers them in any order. The call ID of a response is the number of writes that preceded its request.
	KindWrite
	// KindToken holds a bearer token with the role and scope of the connection's, which it replaces. The node answers with the same
	// frame, or with a KindError. Its call ID is 0.
	KindToken
	// KindUploadProgress comes from a node that has answered UploadProgressHeader, while the parts of a large write arrive.
	// It has no payload, and its call ID is 0.
	KindUploadProgress
	// KindSchedule comes from the node, and holds a Schedule. Its call ID is 0, so earlier clients drop it.
	KindSchedule
)

// DeltaFlag may be added to the kind of a read or of KindWatch. The responses then omit what the client has, as
// described at ChecksumBytes and at HeartbeatsField.
const DeltaFlag Kind = 1 << 7

// IsRead reports whether the kind is KindReadOverlap or KindReadTile, with or without DeltaFlag.
func (k Kind) IsRead() bool { return k&^DeltaFlag == KindReadOverlap || k&^DeltaFlag == KindReadTile }

// Frame is one decoded frame.
type Frame struct {
	Kind    Kind
	CallID  uint64
	Payload []byte
}

// BeginFrame appends a header, and returns the offset of the payload for EndFrame.
func BeginFrame(buffer []byte, kind Kind, callID uint64) (_ []byte, payloadOffset int) {
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0, 0, 0, 0, byte(kind)), callID)
	return buffer, len(buffer)
}

// EndFrame fills in the length of the payload, which extends from payloadOffset to the end of buffer.
func EndFrame(buffer []byte, payloadOffset int) []byte {
	binary.BigEndian.PutUint32(buffer[payloadOffset-HeaderBytes:], uint32(len(buffer)-payloadOffset))
	return buffer
}

// AppendFrame appends the encoding of frame.
func AppendFrame(buffer []byte, frame Frame) []byte {
	buffer, payloadOffset := BeginFrame(buffer, frame.Kind, frame.CallID)
	return EndFrame(append(buffer, frame.Payload...), payloadOffset)
}

func getPayloadLength(header []byte) int64 { return int64(binary.BigEndian.Uint32(header)) }

// CutFrame splits off the first frame of data, which must begin with a whole one.
func CutFrame(data []byte) (frame Frame, rest []byte) {
	end := HeaderBytes + int(getPayloadLength(data))
	return Frame{Kind(data[4]), binary.BigEndian.Uint64(data[5:]), data[HeaderBytes:end]}, data[end:]
}

// maxRetainedBytes is the largest buffer that a Reader keeps between frames. It holds a typical tile.
const maxRetainedBytes = 256 << 10

// Reader decodes the frames of a connection.
type Reader struct {
	source          *bufio.Reader
	maxPayloadBytes int
	buffer          []byte
	// decompressed is the content of the last frame of KindCompressed, and pending is its unread end.
	decompressed, pending []byte
}

// NewReader returns a Reader that rejects a payload of more than maxPayloadBytes.
func NewReader(source io.Reader, maxPayloadBytes int) *Reader {
	return &Reader{source: bufio.NewReader(source), maxPayloadBytes: maxPayloadBytes}
}

// HasFrame reports whether ReadFrame would return a frame without waiting for input.
func (r *Reader) HasFrame() bool {
	buffered, _ := r.source.Peek(r.source.Buffered()) // It cannot fail.
	return len(r.pending) > 0 || beginsWithFrame(buffered)
}

func beginsWithFrame(data []byte) bool {
	return len(data) >= HeaderBytes && getPayloadLength(data) <= int64(len(data)-HeaderBytes)
}

// ReleaseBuffer frees the buffers of the last frame that have more than maxBytes.
func (r *Reader) ReleaseBuffer(maxBytes int) {
	if cap(r.buffer) > maxBytes {
		r.buffer = nil
	}
	if cap(r.decompressed) > maxBytes && len(r.pending) == 0 {
		r.decompressed, r.pending = nil, nil
	}
}

// PeekHeader waits for the header of the next frame, and leaves the frame unread.
func (r *Reader) PeekHeader() (kind Kind, payloadBytes int, err error) {
	r.ReleaseBuffer(maxRetainedBytes)
	if len(r.pending) > 0 {
		return r.peekPending()
	}
	header, err := r.source.Peek(HeaderBytes)
	if err != nil {
		return 0, 0, err
	}
	length := getPayloadLength(header)
	if length > int64(r.maxPayloadBytes) {
		return 0, 0, fmt.Errorf("a frame has a payload of %d bytes, expected at most %d", length, r.maxPayloadBytes)
	}
	return Kind(header[4]), int(length), nil
}

// DiscardFrame skips the frame for which PeekHeader has returned payloadBytes.
func (r *Reader) DiscardFrame(payloadBytes int) error {
	if len(r.pending) > 0 {
		r.pending = r.pending[HeaderBytes+payloadBytes:]
		return nil
	}
	_, err := r.source.Discard(HeaderBytes + payloadBytes)
	return err
}

// ReadFrame returns the next frame, whose payload is valid until the next call.
func (r *Reader) ReadFrame() (frame Frame, _ error) {
	_, payloadBytes, err := r.PeekHeader()
	if err != nil {
		return Frame{}, err
	}
	if len(r.pending) > 0 {
		frame, r.pending = CutFrame(r.pending)
		return frame, nil
	}
	r.buffer = slices.Grow(r.buffer[:0], HeaderBytes+payloadBytes)[:HeaderBytes+payloadBytes]
	if _, err := io.ReadFull(r.source, r.buffer); err != nil {
		return Frame{}, err
	}
	frame, _ = CutFrame(r.buffer)
	return frame, nil
}
