package multiplex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	// MinCompressedBytes is about the payload of one TCP segment. Compressing less would save no packet.
	MinCompressedBytes = 1400
	// MaxCompressedRequestBytes limits the content of a client's frame of KindCompressed, which the node holds outside its memory limits.
	MaxCompressedRequestBytes = 32 << 10
)

// AppendCompressed appends a frame of KindCompressed that holds frames, a sequence of whole frames.
func AppendCompressed(buffer, frames []byte) []byte {
	buffer, payloadOffset := BeginFrame(buffer, KindCompressed, 0)
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(frames)))
	block := s2.Encode(buffer[payloadOffset:cap(buffer)], frames) //nolint:staticcheck // The format is stable, and its successor would be another dependency.
	return EndFrame(buffer[:payloadOffset+len(block)], payloadOffset)
}

// AppendRequests appends a client's frames, with each run of writes compressed if that may save a segment. The other
// frames stay as they are, so the size of a block reveals nothing about a token.
func AppendRequests(buffer, frames []byte) []byte {
	for len(frames) > 0 {
		runBytes := measureWrites(frames)
		if runBytes == 0 {
			runBytes = HeaderBytes + int(getPayloadLength(frames))
		} else if runBytes >= MinCompressedBytes {
			buffer, frames = AppendCompressed(buffer, frames[:runBytes]), frames[runBytes:]
			continue
		}
		buffer, frames = append(buffer, frames[:runBytes]...), frames[runBytes:]
	}
	return buffer
}

// measureWrites returns the size of the leading frames of KindWrite that fit in MaxCompressedRequestBytes.
func measureWrites(frames []byte) (byteCount int) {
	for byteCount < len(frames) {
		frame, rest := CutFrame(frames[byteCount:])
		if frame.Kind != KindWrite || len(frames)-len(rest) > MaxCompressedRequestBytes {
			break
		}
		byteCount = len(frames) - len(rest)
	}
	return byteCount
}

// Decompress makes the frames in block, the payload of a frame of KindCompressed, the next ones. It rejects more than maxBytes of them.
func (r *Reader) Decompress(block []byte, maxBytes int) error {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return err
	}
	if size > maxBytes {
		return fmt.Errorf("a compressed frame holds %d bytes, expected at most %d", size, maxBytes)
	}
	r.decompressed, err = s2.Decode(r.decompressed, block)
	r.pending = r.decompressed
	return err
}

// peekPending is PeekHeader within a compressed frame.
func (r *Reader) peekPending() (kind Kind, payloadBytes int, _ error) {
	if !beginsWithFrame(r.pending) {
		return 0, 0, fmt.Errorf("a compressed frame ends with an incomplete frame of %d bytes", len(r.pending))
	}
	frame, _ := CutFrame(r.pending)
	if frame.Kind == KindCompressed {
		return 0, 0, errors.New("a compressed frame holds another compressed frame")
	}
	return frame.Kind, len(frame.Payload), nil
}

// ReadResponse is ReadFrame for a client: it replaces each frame of KindCompressed by the frames in it.
func (r *Reader) ReadResponse() (Frame, error) {
	for {
		frame, err := r.ReadFrame()
		if err != nil || frame.Kind != KindCompressed {
			return frame, err
		}
		if err := r.Decompress(frame.Payload, r.maxPayloadBytes); err != nil {
			return Frame{}, err
		}
	}
}
