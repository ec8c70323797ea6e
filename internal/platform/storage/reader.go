package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
)

// content is a data directory that was read and verified in full. Holding it in memory costs about
// as much as the node's state, and guarantees that the bytes replayed are the bytes verified.
type content struct {
	version  uint32
	salt     uint64
	manifest manifest
	blocks   [][]byte
	segments []segmentContent
	// end is the position after the last intact record.
	end Position
	// lastRecord ends at end. It is nil if no record follows the checkpoint.
	lastRecord []byte
}

type segmentContent struct {
	size uint64
	// The bytes from tailStart to tailEnd follow the intact records and are not all zero.
	tailStart, tailEnd uint64
}

// reader reads a data directory without changing it.
type reader struct {
	directory Directory
	identity  Identity
	content
}

// readContent returns ErrDamaged unless every live file is present and intact, a torn tail aside.
func readContent(directory Directory, identity Identity) (*content, error) {
	r := &reader{directory: directory, identity: identity}
	header, data, offset, err := r.readFile(manifestName)
	if err != nil {
		return nil, err
	}
	r.version, r.salt = header.version, header.salt
	if r.manifest, err = decodeManifest(data[offset:], r.salt); err != nil {
		return nil, err
	}
	if r.manifest.checkpointNumber != 0 {
		if err := r.readCheckpoint(); err != nil {
			return nil, err
		}
	}
	r.end = r.manifest.start
	for number := r.manifest.start.segment; number <= r.manifest.lastSegment; number++ {
		if err := r.readSegment(number); err != nil {
			return nil, err
		}
	}
	return &r.content, nil
}

// readFile returns a file of this node, with the offset of its first record.
func (r *reader) readFile(name string) (header fileHeader, data []byte, offset int, err error) {
	data, err = r.directory.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		err = newDamage(name, "the file is missing")
	}
	if err == nil {
		header, offset, err = decodeFileHeader(name, data)
	}
	if err == nil && header.identity != r.identity {
		err = fmt.Errorf("%w: file %s is of node %q in cluster %q, expected node %q in cluster %q", ErrWrongIdentity,
			name, header.identity.NodeName, header.identity.ClusterID, r.identity.NodeName, r.identity.ClusterID)
	}
	return header, data, offset, err
}

func (r *reader) readNumberedFile(name string, number uint64) (fileHeader, []byte, int, error) {
	header, data, offset, err := r.readFile(name)
	if err == nil && (header.version != r.version || header.salt != r.salt || header.number != number) {
		err = newDamage(name, "the file does not belong to the manifest")
	}
	return header, data, offset, err
}

func (r *reader) readCheckpoint() error {
	name := formatFileName(checkpointPrefix, r.manifest.checkpointNumber)
	_, data, offset, err := r.readNumberedFile(name, r.manifest.checkpointNumber)
	if err != nil {
		return err
	}
	if uint64(len(data)) != r.manifest.checkpointSize {
		return newDamage(name, "the size is %d, expected %d", len(data), r.manifest.checkpointSize)
	}
	for sequence := uint64(1); offset < len(data); sequence++ {
		block, ok := decodeRecord(data[offset:], r.salt, sequence)
		if !ok {
			return newDamage(name, "the record at offset %d is not intact", offset)
		}
		r.blocks = append(r.blocks, block)
		offset += recordHeaderSize + len(block)
	}
	return nil
}

func (r *reader) readSegment(number uint64) error {
	name := formatFileName(segmentPrefix, number)
	header, data, headerSize, err := r.readNumberedFile(name, number)
	if err != nil {
		return err
	}
	offset := uint64(headerSize)
	if number == r.manifest.start.segment {
		offset = r.manifest.start.offset
	}
	if minSize := max(header.size, offset); uint64(len(data)) < minSize {
		return newDamage(name, "the size is %d, expected at least %d", len(data), minSize)
	}
	for {
		block, ok := decodeRecord(data[offset:], r.salt, r.end.sequence)
		if !ok {
			break
		}
		r.blocks = append(r.blocks, block)
		r.lastRecord = data[offset:][:recordHeaderSize+len(block)]
		offset += uint64(len(r.lastRecord))
		r.end = Position{segment: number, offset: offset, sequence: r.end.sequence + 1}
	}
	tailEnd := offset + uint64(len(bytes.TrimRight(data[offset:], "\x00")))
	if hasLaterRecord(data[offset:min(tailEnd+recordHeaderSize, uint64(len(data)))], r.salt, r.end.sequence) {
		return newDamage(name, "record %d is not intact, but a later one is at or after offset %d", r.end.sequence, offset)
	}
	r.segments = append(r.segments, segmentContent{size: header.size, tailStart: offset, tailEnd: tailEnd})
	return nil
}
