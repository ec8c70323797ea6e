// Package spill holds intermediate data that may exceed the memory, in a temporary file that the caller provides.
package spill

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
)

// File is the storage of a Store. It must be empty at first.
type File interface {
	io.ReaderAt
	io.WriterAt
}

// Extent is a range of a Store.
type Extent struct{ Offset, Length int64 }

// Store appends data to a File. It is safe for concurrent use if that is.
type Store struct {
	file File
	size atomic.Int64
}

// NewStore returns an empty store.
func NewStore(file File) *Store { return &Store{file: file} }

// Append stores data.
func (s *Store) Append(data []byte) (Extent, error) {
	length := int64(len(data))
	extent := Extent{s.size.Add(length) - length, length}
	_, err := s.file.WriteAt(data, extent.Offset)
	if err != nil {
		return Extent{}, fmt.Errorf("write temporary data: %w", err)
	}
	return extent, nil
}

// Read appends the data of extents to buffer.
func (s *Store) Read(buffer []byte, extents ...Extent) ([]byte, error) {
	var length int64
	for _, extent := range extents {
		length += extent.Length
	}
	buffer = slices.Grow(buffer, int(length))
	for _, extent := range extents {
		start := len(buffer)
		buffer = buffer[:start+int(extent.Length)]
		count, err := s.file.ReadAt(buffer[start:], extent.Offset)
		if count < int(extent.Length) {
			return nil, fmt.Errorf("read temporary data: %w", err)
		}
	}
	return buffer, nil
}

// MemoryFile is a File for the simulator and for tests. It is not safe for concurrent use.
type MemoryFile struct{ data []byte }

// WriteAt implements io.WriterAt.
func (f *MemoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.data = append(f.data, make([]byte, max(int(offset)+len(data)-len(f.data), 0))...)
	return copy(f.data[offset:], data), nil
}

// ReadAt implements io.ReaderAt.
func (f *MemoryFile) ReadAt(data []byte, offset int64) (int, error) {
	count := copy(data, f.data[min(int(offset), len(f.data)):])
	if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}
