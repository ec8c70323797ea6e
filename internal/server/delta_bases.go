package server

import (
	"sync"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// deltaBaseOverheadBytes is the memory of a slot in deltaBases.indexes.
const deltaBaseOverheadBytes = 48

// deltaBases holds the indexes of the responses that the clients keep as bases. It is safe for concurrent use.
type deltaBases struct {
	maxBytes int

	mutex     sync.Mutex
	indexes   map[deltaBaseKey]*multiplex.FieldIndex
	byteCount int
}

// deltaBaseKey has the connection, so that the size of a delta reveals nothing about another caller's response.
type deltaBaseKey struct{ connectionID, checksum uint64 }

var deltaEncoderPool = sync.Pool{New: func() any { return new(multiplex.DeltaEncoder) }}

func newDeltaBases(maxBytes int) *deltaBases {
	return &deltaBases{maxBytes: maxBytes, indexes: map[deltaBaseKey]*multiplex.FieldIndex{}}
}

// encodeDelta replaces the response at buffer[offset:] by its delta from base, and then replaces base by that response.
func (b *deltaBases) encodeDelta(buffer []byte, offset int, base deltaBaseKey) []byte {
	index := b.takeIndex(base)
	encoder := deltaEncoderPool.Get().(*multiplex.DeltaEncoder)
	defer deltaEncoderPool.Put(encoder)
	buffer, checksum := encoder.Encode(buffer, offset, index)
	if checksum != 0 {
		b.addIndex(deltaBaseKey{base.connectionID, checksum}, index)
	}
	return buffer
}

// takeIndex returns an empty index for an unknown base.
func (b *deltaBases) takeIndex(key deltaBaseKey) *multiplex.FieldIndex {
	if key.checksum != 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if index := b.removeIndex(key); index != nil {
			return index
		}
	}
	return new(multiplex.FieldIndex)
}

// addIndex evicts in the map's random order, as codec.StripCache does. That also removes the indexes of closed connections.
func (b *deltaBases) addIndex(key deltaBaseKey, index *multiplex.FieldIndex) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeIndex(key)
	b.indexes[key] = index
	b.byteCount += deltaBaseOverheadBytes + index.GetSize()
	if b.byteCount <= b.maxBytes {
		return
	}
	for otherKey := range b.indexes {
		b.removeIndex(otherKey)
		if b.byteCount <= b.maxBytes {
			return
		}
	}
}

// removeIndex needs the mutex.
func (b *deltaBases) removeIndex(key deltaBaseKey) *multiplex.FieldIndex {
	index := b.indexes[key]
	if index != nil {
		delete(b.indexes, key)
		b.byteCount -= deltaBaseOverheadBytes + index.GetSize()
	}
	return index
}
