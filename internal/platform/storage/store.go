// Package storage keeps a node's data on disk, as a log of opaque atomic blocks with checkpoints.
//
// Append costs one write and one fdatasync. It overwrites zeros in a segment that was allocated and
// synced ahead of time, so the file system has no metadata to commit. Only one block is ever unsynced,
// which is what tells a torn tail from damage: if an intact record follows a broken one, the broken
// one had been synced.
package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

// maxCopiedBlockBytes is the size up to which a block is copied behind its record header to save a
// system call. It bounds the buffer that a store retains.
const maxCopiedBlockBytes = 256 << 10

// Identity names the only node that may use a data directory.
type Identity struct {
	ClusterID, NodeName string
}

// Position is a point between two blocks of the log.
type Position struct {
	segment, offset uint64
	// sequence is the number of the next record.
	sequence uint64
}

// Store is an open data directory. One goroutine calls Append, Position and Close. Another may call
// WriteCheckpoint at the same time.
type Store struct {
	directory Directory
	lock      io.Closer
	identity  Identity
	options   Options
	salt      uint64
	// headerSize is the offset of the first record in every file.
	headerSize uint64
	// failure is the first error that made the store unusable.
	failure atomic.Pointer[error]
	// appendedBytes counts the records that this process has added to the log, without the copiedBytes of AppendWithCopy.
	appendedBytes atomic.Uint64
	durable       durableState
	// isGrowthSuspended lasts from SuspendGrowth to the next checkpoint.
	isGrowthSuspended atomic.Bool
	// manifestVersion is that of the durable manifest. It may be 0 while that is at most formatVersion.
	manifestVersion atomic.Uint32

	// These fields belong to the appending goroutine.
	current segment
	end     Position
	// segmentBlockCount is the number of blocks that this process has appended to current.
	segmentBlockCount uint64
	isSealed          bool
	buffer            []byte
	// isRewriting reports that a failed RewriteFiles has switched to a new segment, which is still empty.
	isRewriting bool
	// ring is nil until EnableRing succeeds.
	ring           *ring
	isRingBypassed bool

	// spares holds the allocated segments after current, in order.
	spares        chan segment
	isAllocating  atomic.Bool
	allocation    sync.WaitGroup
	checkpointing sync.Mutex
	// bulkRing syncs the other files. It is nil until EnableRing succeeds.
	bulkRing      *ring
	bulkRingMutex sync.Mutex

	// manifestMutex is held across disk operations, so Append takes it only for the finalization.
	manifestMutex sync.Mutex
	manifest      manifest
	// segmentSizes holds the preallocated sizes of the manifest's segments.
	segmentSizes []uint64
}

// Append adds block to the log and makes it durable. After a crash the block is either whole or
// absent. An empty block is not replayed. See ErrDiskFull for the errors.
func (s *Store) Append(block []byte) error { return s.AppendWithCopy(block, 0) }

// AppendWithCopy is Append for a block that holds copiedBytes of another node's log. Those make no checkpoint or spare
// segment urgent, because a copy alone can saturate a slow disk, and a checkpoint would free none of it.
func (s *Store) AppendWithCopy(block []byte, copiedBytes uint64) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if len(block) > 0 {
		if err := s.markIfFinalized(); err != nil {
			return s.recordFailure(err)
		}
	}
	// A block that fits no segment, or finds no spare, grows its file and pays for the metadata.
	recordSize := uint64(recordHeaderSize + len(block))
	if s.end.offset+recordSize > s.current.size && s.end.offset > s.headerSize {
		s.switchSegment()
	}
	mayGrow := !s.isGrowthSuspended.Load()
	if !mayGrow && s.end.offset+recordSize > s.current.size {
		return fmt.Errorf("%w: the remaining space is reserved for a checkpoint", ErrDiskFull)
	}
	if err := s.writeRecordDurably(block); err != nil {
		return s.recordFailure(fmt.Errorf("append %d bytes: %w", len(block), err))
	}
	s.appendedBytes.Add(recordSize - copiedBytes)
	s.end.offset += recordSize
	s.end.sequence++
	s.durable.setEnd(s.end, recordSize)
	s.segmentBlockCount++
	s.isSealed, s.isRewriting = len(block) == 0, false
	if mayGrow && len(block) > 0 && s.end.offset > s.current.size/2 {
		s.requestSpare()
	}
	return nil
}

func (s *Store) writeRecordDurably(block []byte) error {
	s.buffer = appendRecordHeader(s.buffer[:0], s.salt, s.end.sequence, block)
	if len(block) <= maxCopiedBlockBytes {
		s.buffer = append(s.buffer, block...)
		if isDone, err := s.writeThroughRing(); isDone {
			return err
		}
	} else if _, err := s.current.file.WriteAt(block, int64(s.end.offset+recordHeaderSize)); err != nil {
		return classifyError(err)
	}
	if _, err := s.current.file.WriteAt(s.buffer, int64(s.end.offset)); err != nil {
		return classifyError(err)
	}
	// A failed fsync is fatal even if the cause is a full disk: the state of the pages is unknown.
	return s.current.file.Sync()
}

// EnableRing makes Append wait for io_uring instead of blocking a thread. It must directly follow Open.
// After an error, such as a sandbox that forbids io_uring, the store works as before.
func (s *Store) EnableRing() (err error) {
	if _, isReal := s.directory.(osDirectory); !isReal {
		return errors.ErrUnsupported
	}
	if s.ring, err = openRing(); err == nil {
		s.bulkRing, err = openRing()
	}
	return err
}

// SetRingBypassed makes the following calls of Append block their thread although the ring is enabled.
func (s *Store) SetRingBypassed(isBypassed bool) { s.isRingBypassed = isBypassed }

// writeThroughRing writes and syncs the buffer in one operation. It leaves a short write, a full disk
// and a cancellation to the separate calls, which write the record again and tell a failed write from a failed sync.
func (s *Store) writeThroughRing() (isDone bool, err error) {
	if s.ring == nil || s.isRingBypassed {
		return false, nil
	}
	count, err := s.ring.writeDurably(s.current.file.(osFile).Fd(), s.buffer, int64(s.end.offset))
	if err == nil {
		return count == len(s.buffer), nil
	}
	return !errors.Is(classifyError(err), ErrDiskFull) && !isInterrupted(err), err
}

// Position returns the position after the last appended block.
func (s *Store) Position() Position { return s.end }

// Close waits for a running WriteCheckpoint and releases the directory. It first seals the log, so
// that later damage to the last block is not taken for a torn tail.
func (s *Store) Close() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	s.allocation.Wait()
	if errors.Is(s.getFailure(), ErrClosed) {
		return ErrClosed
	}
	var sealErr error
	if !s.isSealed && s.getFailure() == nil {
		if err := s.Append(nil); !errors.Is(err, ErrDiskFull) {
			sealErr = err
		}
	}
	s.failure.Store(&ErrClosed)
	return errors.Join(sealErr, s.releaseFiles())
}

func (s *Store) releaseFiles() error {
	var err error
	if s.current.file != nil {
		err = s.current.file.Close()
	}
	for _, r := range []*ring{s.ring, s.bulkRing} {
		if r != nil {
			err = errors.Join(err, r.close())
		}
	}
	for len(s.spares) > 0 {
		err = errors.Join(err, (<-s.spares).file.Close())
	}
	return errors.Join(err, s.lock.Close())
}

func (s *Store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure returns err, and makes the store unusable unless err is nil or retryable.
func (s *Store) recordFailure(err error) error {
	if err != nil && !IsRetryable(err) {
		s.failure.CompareAndSwap(nil, &err)
	}
	return err
}
