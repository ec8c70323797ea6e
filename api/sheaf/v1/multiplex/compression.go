package multiplex

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// MinCompressedBytes is about the payload of one TCP segment. Compressing less would save no packet.
const MinCompressedBytes = 1400

// AppendCompressed appends a frame of KindCompressed that holds frames, a sequence of whole frames.
func AppendCompressed(buffer, frames []byte) []byte {
	buffer, payloadOffset := BeginFrame(buffer, KindCompressed, 0)
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(frames)))
	block := s2.Encode(buffer[payloadOffset:cap(buffer)], frames) //nolint:staticcheck // The format is stable, and its successor would be another dependency.
	return EndFrame(buffer[:payloadOffset+len(block)], payloadOffset)
}

// decompress replaces r.pending with the frames in block.
func (r *Reader) decompress(block []byte) error {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return err
	}
	if size > r.maxPayloadBytes {
		return fmt.Errorf("a compressed frame holds %d bytes, expected at most %d", size, r.maxPayloadBytes)
	}
	r.decompressed, err = s2.Decode(r.decompressed, block)
	r.pending = r.decompressed
	return err
}

// ReadResponse is ReadFrame for a client: it replaces each frame of KindCompressed by the frames in it.
func (r *Reader) ReadResponse() (frame Frame, err error) {
	for len(r.pending) == 0 {
		if cap(r.decompressed) > maxRetainedBytes {
			r.decompressed, r.pending = nil, nil
		}
		if frame, err = r.ReadFrame(); err != nil || frame.Kind != KindCompressed {
			return frame, err
		}
		if err := r.decompress(frame.Payload); err != nil {
			return Frame{}, err
		}
	}
	if len(r.pending) < HeaderBytes || getPayloadLength(r.pending) > int64(len(r.pending)-HeaderBytes) {
		return Frame{}, fmt.Errorf("a compressed frame ends with an incomplete frame of %d bytes", len(r.pending))
	}
	frame, r.pending = CutFrame(r.pending)
	return frame, nil
}
