package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"iter"
)

// checkpointBufferBytes batches small blocks into few system calls.
const checkpointBufferBytes = 32 << 10

// WriteCheckpoint atomically replaces every block before position with blocks, deletes the files
// that this frees, and returns the checkpoint's size in bytes. It does not retain a block after the
// next is yielded, and it does not delay Append. See ErrDiskFull for the errors.
func (s *Store) WriteCheckpoint(position Position, blocks iter.Seq[[]byte]) (int64, error) {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if err := s.getFailure(); err != nil {
		return 0, err
	}
	s.manifestMutex.Lock()
	previous := s.manifest
	s.manifestMutex.Unlock()
	if position.sequence < previous.start.sequence {
		return 0, s.recordFailure(fmt.Errorf("checkpoint position is record %d, expected at least %d", position.sequence, previous.start.sequence))
	}

	number := previous.checkpointNumber + 1
	size, err := s.createCheckpoint(number, blocks)
	if err == nil {
		err = s.installCheckpoint(number, size, position)
	}
	if err == nil {
		err = s.removeReplacedFiles(previous, position)
	}
	if err != nil {
		return 0, s.recordFailure(fmt.Errorf("write checkpoint: %w", err))
	}
	s.isGrowthSuspended.Store(false)
	return int64(size), nil
}

// SuspendGrowth keeps the log within its allocated segments until a checkpoint succeeds, so that it cannot take the space
// which that checkpoint needs to free it. Append returns ErrDiskFull once they are full.
func (s *Store) SuspendGrowth() { s.isGrowthSuspended.Store(true) }

// HasFreeSpace reports whether byteCount bytes may fit on the disk, besides the unused parts of two segments.
func (s *Store) HasFreeSpace(byteCount uint64) bool {
	return s.directory.HasFreeSpace(byteCount + 2*maxSegmentBytes)
}

// HasCheckpointSpace reports whether a checkpoint of the present one's size may fit on the disk, after
// the log has grown by growthBytes.
func (s *Store) HasCheckpointSpace(growthBytes uint64) bool {
	s.durable.mutex.Lock()
	size := s.durable.manifest.checkpointSize
	s.durable.mutex.Unlock()
	return s.directory.HasFreeSpace(size + growthBytes)
}

func (s *Store) createCheckpoint(number uint64, blocks iter.Seq[[]byte]) (size uint64, err error) {
	err = s.createFile(formatFileName(checkpointPrefix, number), func(file File) (err error) {
		size, err = s.fillCheckpoint(file, number, blocks)
		return err
	})
	return size, err
}

func (s *Store) fillCheckpoint(file File, number uint64, blocks iter.Seq[[]byte]) (uint64, error) {
	// The writer keeps its first error, and returns it from every later call.
	writer := bufio.NewWriterSize(s.newBulkWriter(file), checkpointBufferBytes)
	_, _ = writer.Write(s.makeHeader(number, 0).encode())
	size, sequence := s.headerSize, uint64(1)
	for block := range blocks {
		_, _ = writer.Write(appendRecordHeader(writer.AvailableBuffer(), s.salt, sequence, block))
		if _, err := writer.Write(block); err != nil {
			return 0, err
		}
		sequence++
		size += uint64(recordHeaderSize + len(block))
	}
	return size, writer.Flush()
}

func (s *Store) installCheckpoint(number, size uint64, position Position) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	freedCount := position.segment - s.manifest.start.segment
	next := manifest{checkpointNumber: number, checkpointSize: size, start: position, lastSegment: s.manifest.lastSegment}
	if err := s.installFile(formatFileName(checkpointPrefix, number), next); err != nil {
		return err
	}
	s.segmentSizes = s.segmentSizes[freedCount:]
	return nil
}

// removeReplacedFiles ignores a file that another process has deleted.
func (s *Store) removeReplacedFiles(previous manifest, position Position) error {
	previous.lastSegment = position.segment - 1
	for number := previous.start.segment; number <= previous.lastSegment; number++ {
		s.durable.segmentIDs.Delete(number)
	}
	for _, name := range previous.listFileNames() {
		if err := s.directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
