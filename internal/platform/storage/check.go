package storage

import (
	"errors"
	"iter"
	"sync"
)

// durableState is what the next Open must find. Its mutex is never held across a disk operation.
type durableState struct {
	mutex    sync.Mutex
	manifest manifest
	end      Position
	// lastRecordSize is the size of the record before end.
	lastRecordSize uint64
	// damage is the ErrDamaged that a check has found since the last RewriteFiles.
	damage error
	// segmentIDs maps the number of each live segment to its FileStatus.ID.
	segmentIDs sync.Map
}

func (d *durableState) setManifest(installed manifest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.manifest = installed
}

func (d *durableState) setEnd(end Position, lastRecordSize uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.end, d.lastRecordSize = end, lastRecordSize
}

// Damage returns the ErrDamaged that CheckFiles or VerifyBlocks has found, until RewriteFiles succeeds.
func (s *Store) Damage() error {
	s.durable.mutex.Lock()
	defer s.durable.mutex.Unlock()
	return s.durable.damage
}

// CheckFiles returns ErrDirectoryLost if the directory's path no longer leads to it, and ErrDamaged if a live file was
// deleted, replaced, truncated or overwritten by an older copy. It reads only headers. Any goroutine may call it before Close.
func (s *Store) CheckFiles() error {
	return s.runCheck(func(r *reader, lastRecordSize uint64) error {
		stored, expected, minVersion := s.newReader(&content{}), r.manifest, s.manifestVersion.Load()
		err := stored.readManifest()
		if err == nil && minVersion > formatVersion && stored.manifestVersion < minVersion {
			return newDamage(manifestName, "the file was replaced by one from before the finalization")
		}
		// Another goroutine may have installed a later manifest.
		if err == nil && (stored.salt != r.salt || stored.manifest.checkpointNumber < expected.checkpointNumber || stored.manifest.lastSegment < expected.lastSegment) {
			return newDamage(manifestName, "the file was replaced")
		}
		if err == nil && expected.checkpointNumber != 0 {
			err = r.readNumberedFile(checkpointPrefix, expected.checkpointNumber, skipFile)
		}
		for number := expected.start.segment; err == nil && number <= expected.lastSegment; number++ {
			err = r.readNumberedFile(segmentPrefix, number, func(f *fileReader) error {
				if id, _ := s.durable.segmentIDs.Load(number); id != f.ID {
					return newDamage(f.name, "the file was replaced")
				}
				if number != r.end.segment || r.end.sequence <= expected.start.sequence {
					return nil
				}
				header, err := f.readBytes(r.end.offset-lastRecordSize, recordHeaderSize)
				if err == nil && (f.Size < r.end.offset || !hasRecordHeader(header, r.salt)) {
					return newDamage(f.name, "record %d is missing", r.end.sequence-1)
				}
				return err
			})
		}
		return err
	})
}

// VerifyBlocks reads every block that the next Open would replay, and returns ErrDamaged if one is not intact. It calls
// pace before each read, and returns its error. Any goroutine may call it before Close.
func (s *Store) VerifyBlocks(bypassesCache bool, pace func(byteCount uint64) error) error {
	return s.runCheck(func(r *reader, _ uint64) error {
		r.readOptions = readOptions{pace: pace, bypassesCache: bypassesCache, omitsLargeBlocks: true}
		if err := r.visitBlocks(skipBlock); err != nil || !bypassesCache {
			return err
		}
		return r.checkOtherBytes()
	})
}

// checkOtherBytes reads what Open reads besides the blocks: the manifest, and the unused space of every segment.
func (r *reader) checkOtherBytes() error {
	err := r.readFile(manifestName, func(f *fileReader) error { return f.checkReadable(0) })
	for number := r.manifest.start.segment; err == nil && number <= r.manifest.lastSegment; number++ {
		err = r.readNumberedFile(segmentPrefix, number, func(f *fileReader) error {
			// The end of the records is known only in the current segment.
			if number == r.end.segment {
				return f.checkReadable(r.end.offset)
			}
			return f.checkReadable(f.firstOffset)
		})
	}
	return err
}

// runCheck calls check with a reader of the present files, and records the damage that it finds.
func (s *Store) runCheck(check func(r *reader, lastRecordSize uint64) error) error {
	d := &s.durable
	for {
		d.mutex.Lock()
		r, lastRecordSize := s.newReader(&content{version: formatVersion, salt: s.salt, manifest: d.manifest, end: d.end}), d.lastRecordSize
		d.mutex.Unlock()
		err := check(r, lastRecordSize)
		if err := s.directory.CheckPath(); err != nil {
			return err
		}
		if err == nil {
			return s.Damage()
		}
		if !errors.Is(err, ErrDamaged) || d.recordDamage(err, r.manifest.checkpointNumber) {
			return err
		}
	}
}

// recordDamage returns false if a checkpoint after checkpointNumber may have removed the files that were checked.
func (d *durableState) recordDamage(damage error, checkpointNumber uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.manifest.checkpointNumber != checkpointNumber {
		return false
	}
	d.damage = damage
	return true
}

// RewriteFiles is WriteCheckpoint at the end of the log, except that it keeps no present file, and so repairs any damage.
// It belongs to the appending goroutine.
func (s *Store) RewriteFiles(blocks iter.Seq[[]byte]) (int64, error) {
	if s.allocation.Wait(); !s.isRewriting {
		for len(s.spares) > 0 {
			_ = (<-s.spares).file.Close() // Nothing was written through it.
		}
		if err := s.recordFailure(s.allocateSegment(0, false)); err != nil {
			return 0, err
		}
		s.switchSegment()
	}
	size, err := s.WriteCheckpoint(s.end, blocks)
	if s.isRewriting = err != nil; err == nil {
		s.durable.mutex.Lock()
		defer s.durable.mutex.Unlock()
		s.durable.damage = nil
	}
	return size, err
}
