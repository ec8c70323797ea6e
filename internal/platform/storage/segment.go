package storage

import (
	"errors"
	"fmt"
	"io"
)

const (
	// defaultMinSegmentBytes keeps 2,000 idle stores within 128 MiB.
	defaultMinSegmentBytes = 64 << 10
	// maxSegmentBytes bounds the space that is allocated and unused.
	maxSegmentBytes = 16 << 20
	// minShrinkFactor is the size, in least segments, from which a segment is worth the fsyncs of ShrinkSegments.
	minShrinkFactor = 16
	// minSparseBlockBytes is the mean block size from which a spare is a sparse file. Writing every
	// byte twice then costs more than allocating the space in each append.
	minSparseBlockBytes = 32 << 10
)

// zeros is the source of preallocation. fallocate would be cheaper, but it leaves unwritten extents
// whose conversion costs a journal commit in the fdatasync of an append (journal/decisions/storage.md).
var zeros [bulkStepBytes]byte

type segment struct {
	file File
	// size is the preallocated size. The file may be longer.
	number, size uint64
}

func writeZeros(writer io.Writer, byteCount uint64) error {
	for byteCount > 0 {
		count, err := writer.Write(zeros[:min(byteCount, uint64(len(zeros)))])
		if err != nil {
			return err
		}
		byteCount -= uint64(count)
	}
	return nil
}

// switchSegment continues the log in a spare segment, if one is ready. It performs no disk write.
func (s *Store) switchSegment() {
	select {
	case spare := <-s.spares:
		_ = s.current.file.Close() // Every block in it is synced.
		s.current, s.segmentBlockCount = spare, 0
		s.end.segment, s.end.offset = spare.number, s.headerSize
	default:
	}
}

// requestSpare allocates the next segment unless one is ready or under way. After a retryable error the
// next append tries again; any other failure surfaces in that append.
func (s *Store) requestSpare() {
	if s.isAllocating.Load() || len(s.spares) > 0 {
		return
	}
	s.isAllocating.Store(true)
	isSparse := s.segmentBlockCount > 0 && s.current.size == maxSegmentBytes && s.end.offset/s.segmentBlockCount >= minSparseBlockBytes
	allocate := func() {
		defer s.isAllocating.Store(false)
		_ = s.recordFailure(s.allocateSegment(maxSegmentBytes, isSparse))
	}
	if s.options.IsSynchronous {
		allocate()
	} else {
		s.allocation.Go(allocate)
	}
}

// ShrinkSegments continues the log in a new segment of the least size, so that a checkpoint at the following
// Position frees the space that was allocated for a larger store. It belongs to the appending goroutine.
// See ErrDiskFull for the errors.
func (s *Store) ShrinkSegments() error {
	if s.allocation.Wait(); s.current.size < minShrinkFactor*s.options.MinSegmentBytes {
		return nil
	}
	// No spare is allocated for an empty block. Each segment gets one, since a replay ends at a segment with none.
	for isAllocated := false; !isAllocated; {
		if isAllocated = len(s.spares) == 0; isAllocated {
			if err := s.recordFailure(s.allocateSegment(0, false)); err != nil {
				return err
			}
		}
		s.switchSegment()
		if err := s.Append(nil); err != nil {
			return err
		}
	}
	return nil
}

// allocateSegment adds a spare of half the store's size, so that unused space stays in proportion to
// the data and a growing store switches segments a logarithmic number of times.
func (s *Store) allocateSegment(maxBytes uint64, isSparse bool) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	storeSize := s.manifest.checkpointSize
	for _, size := range s.segmentSizes {
		storeSize += size
	}
	next := s.manifest
	next.lastSegment++
	spare := segment{number: next.lastSegment, size: max(min(storeSize/2, maxBytes), s.options.MinSegmentBytes, s.headerSize)}
	name := formatFileName(segmentPrefix, spare.number)
	err := s.createFile(name, func(file File) error {
		writer := s.newBulkWriter(file)
		if _, err := writer.Write(s.makeHeader(spare.number, spare.size).encode()); err != nil {
			return err
		}
		if isSparse {
			return writeZeros(io.NewOffsetWriter(file, int64(spare.size-1)), 1)
		}
		return writeZeros(writer, spare.size-s.headerSize)
	})
	if err != nil {
		return err
	}
	// The file is opened before the manifest names it, so that a failure to open it changes nothing.
	if spare.file, err = s.openSegment(spare.number); err != nil {
		_ = s.directory.Remove(name) // Otherwise the next attempt replaces it.
		return classifyNewFileError(err)
	}
	if err := s.installFile(name, next); err != nil {
		_ = spare.file.Close() // Nothing was written through it.
		return err
	}
	s.segmentSizes = append(s.segmentSizes, spare.size)
	s.spares <- spare
	return nil
}

// openSegment opens a new segment for writing, and records its ID.
func (s *Store) openSegment(number uint64) (File, error) {
	file, err := s.directory.Open(formatFileName(segmentPrefix, number))
	if err != nil {
		return nil, err
	}
	status, err := file.ReadStatus()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.durable.segmentIDs.Store(number, status.ID)
	return file, nil
}

func (s *Store) makeHeader(number, size uint64) fileHeader {
	return fileHeader{version: formatVersion, identity: s.identity, salt: s.salt, number: number, size: size}
}

// createFile creates, fills and syncs a file that the manifest does not name. It removes the file
// if that fails.
func (s *Store) createFile(name string, fill func(File) error) error {
	file, err := s.directory.Create(name)
	if err == nil {
		if err = fill(file); err == nil {
			err = s.syncFile(file)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			_ = s.directory.Remove(name) // Otherwise the next Open removes it.
		}
	}
	if err != nil {
		return classifyError(fmt.Errorf("create %s: %w", name, err))
	}
	return nil
}

// installFile makes a new file live by replacing the manifest with next, which names it.
func (s *Store) installFile(name string, next manifest) error {
	err := s.directory.Sync()
	if err == nil {
		err = s.replaceManifest(next)
	}
	if IsRetryable(err) {
		_ = s.directory.Remove(name) // Otherwise the next Open removes it.
	}
	return err
}

// replaceManifest is atomic. A retryable error means that the old manifest remains; after any other error
// either may.
func (s *Store) replaceManifest(next manifest) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	header := s.makeHeader(0, 0)
	header.version = s.getManifestVersion()
	err := s.createFile(temporaryManifestName, func(file File) error {
		_, err := file.WriteAt(next.encode(header), 0)
		return err
	})
	if err != nil {
		return err
	}
	if err := s.directory.Rename(temporaryManifestName, manifestName); err != nil {
		return classifyNewFileError(err)
	}
	if err := s.directory.Sync(); err != nil {
		// Recorded under manifestMutex, so that nothing builds on a manifest that may be stale.
		return s.recordFailure(err)
	}
	s.manifest = next
	s.manifestVersion.Store(header.version)
	s.durable.setManifest(next)
	return nil
}
