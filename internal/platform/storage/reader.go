package storage

import "fmt"

// content describes a data directory that was verified in full.
type content struct {
	// version is that of the checkpoint and the segments. manifestVersion is higher after a finalization.
	version, manifestVersion uint32

	salt     uint64
	manifest manifest
	segments []segmentContent
	// end is the position after the last intact record.
	end Position
	// lastRecord ends at end. It is nil if no record follows the checkpoint.
	lastRecord []byte
}

type segmentContent struct {
	// FileStatus holds the preallocated size.
	FileStatus
	// The bytes from tailStart to tailEnd follow the intact records and are not all zero.
	tailStart, tailEnd uint64
}

// reader reads a data directory without changing it. It holds one record at a time.
type reader struct {
	directory Directory
	identity  Identity
	readOptions
	content
}

func skipFile(*fileReader) error { return nil }

func skipBlock([]byte) error { return nil }

// readContent returns ErrDamaged unless every live file is present and intact, a torn tail aside.
func readContent(directory Directory, identity Identity) (*content, error) {
	r := &reader{directory: directory, identity: identity}
	if err := r.readManifest(); err != nil {
		return nil, err
	}
	if err := r.visitCheckpoint(skipBlock); err != nil {
		return nil, err
	}
	r.end = r.manifest.start
	for number := r.manifest.start.segment; number <= r.manifest.lastSegment; number++ {
		if err := r.readSegment(number); err != nil {
			return nil, err
		}
	}
	return &r.content, nil
}

// readFile calls read with a file of this node whose header is intact.
func (r *reader) readFile(name string, read func(*fileReader) error) error {
	file, err := r.directory.OpenReadOnly(name)
	if err != nil {
		return classifyReadError(name, err)
	}
	defer file.Close()
	f := &fileReader{File: file, name: name, readOptions: readOptions{bypassesCache: r.bypassesCache}}
	if err := f.readHeader(); err != nil {
		return err
	}
	if actual := f.header.identity; actual != r.identity {
		return fmt.Errorf("%w: file %s is of node %q in cluster %q, expected node %q in cluster %q", ErrWrongIdentity,
			name, actual.NodeName, actual.ClusterID, r.identity.NodeName, r.identity.ClusterID)
	}
	f.readOptions = r.readOptions
	return read(f)
}

func (r *reader) readNumberedFile(prefix string, number uint64, read func(*fileReader) error) error {
	return r.readFile(formatFileName(prefix, number), func(f *fileReader) error {
		minSize := f.header.size
		if prefix == segmentPrefix && number == r.manifest.start.segment {
			f.firstOffset, minSize = r.manifest.start.offset, max(minSize, r.manifest.start.offset)
		}
		switch {
		case f.header.version != r.version || f.header.salt != r.salt || f.header.number != number:
			return newDamage(f.name, "the file does not belong to the manifest")
		case prefix == checkpointPrefix && f.Size != r.manifest.checkpointSize:
			return newDamage(f.name, "the size is %d, expected %d", f.Size, r.manifest.checkpointSize)
		case f.Size < minSize:
			return newDamage(f.name, "the size is %d, expected at least %d", f.Size, minSize)
		}
		return read(f)
	})
}

func (r *reader) readManifest() error {
	return r.readFile(manifestName, func(f *fileReader) error {
		record, err := f.readRecord(f.firstOffset, 1)
		r.version, r.manifestVersion, r.salt = min(f.header.version, formatVersion), f.header.version, f.header.salt
		if err == nil {
			r.manifest, err = decodeManifest(record, r.salt)
		}
		return err
	})
}

func (r *reader) visitCheckpoint(visit func(block []byte) error) error {
	if r.manifest.checkpointNumber == 0 {
		return nil
	}
	return r.readNumberedFile(checkpointPrefix, r.manifest.checkpointNumber, func(f *fileReader) error {
		end := Position{offset: f.firstOffset, sequence: 1}
		err := f.visitRecords(&end, func(record []byte) error { return visit(record[recordHeaderSize:]) })
		if err == nil && end.offset != f.Size {
			return newDamage(f.name, "the record at offset %d is not intact", end.offset)
		}
		return err
	})
}

func (r *reader) readSegment(number uint64) error {
	return r.readNumberedFile(segmentPrefix, number, func(f *fileReader) error {
		found := segmentContent{FileStatus: FileStatus{ID: f.ID, Size: f.header.size}, tailStart: f.firstOffset}
		err := f.visitRecords(&r.end, func(record []byte) error {
			r.lastRecord, found.tailStart = append(r.lastRecord[:0], record...), r.end.offset
			return nil
		})
		if err == nil {
			found.tailEnd, err = f.findTailEnd(found.tailStart, r.end.sequence)
		}
		r.segments = append(r.segments, found)
		return err
	})
}

// visitBlocks reads the checkpoint and the log up to r.end, and calls visit with each block that is not empty. It verifies
// every block again, so it returns ErrDamaged if a file has changed. visit must not retain the block.
func (r *reader) visitBlocks(visit func(block []byte) error) error {
	visitUnlessEmpty := func(block []byte) error {
		if len(block) == 0 {
			return nil
		}
		return visit(block)
	}
	err, position := r.visitCheckpoint(visitUnlessEmpty), r.manifest.start
	for number := position.segment; err == nil && number <= r.end.segment && position.sequence < r.end.sequence; number++ {
		err = r.readNumberedFile(segmentPrefix, number, func(f *fileReader) error {
			if number == r.end.segment {
				f.endOffset = r.end.offset
			}
			return f.visitRecords(&position, func(record []byte) error { return visitUnlessEmpty(record[recordHeaderSize:]) })
		})
	}
	if err == nil && position.sequence < r.end.sequence {
		return newDamage(formatFileName(segmentPrefix, position.segment), "record %d, which follows offset %d, is not intact", position.sequence, position.offset)
	}
	return err
}
