package blocks

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/sarnhold-transit/sheafstore/internal/model/patch"
)

// maxTextBytes bounds the memory that a malformed block can claim. One entry may be as large as a topology file.
const maxTextBytes = 512 << 20

// The pools release the coders' tables, which a node needs only while the topology changes. Both constructors fail only for
// invalid options, and start no goroutine at this concurrency.
var (
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil,
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(patch.MaxBlockBytes), zstd.WithLowerEncoderMem(true))
		return encoder
	}}
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxTextBytes))
		return decoder
	}}
)

func compress(text []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return bytes.Clone(encoder.EncodeAll(text, nil))
}

func decompress(data, buffer []byte) ([]byte, error) {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	text, err := decoder.DecodeAll(data, buffer)
	if err != nil {
		return nil, fmt.Errorf("decompress a block: %w", err)
	}
	return text, nil
}
