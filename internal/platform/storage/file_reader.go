package storage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"
)

// readAheadBytes batches small records into few system calls.
const readAheadBytes = 128 << 10

// fileReader reads one file of a store through a buffer that holds readAheadBytes or one record.
type fileReader struct {
	File
	FileStatus
	name   string
	header fileHeader
	// firstOffset is the offset of the first record, and no read goes beyond endOffset.
	firstOffset, endOffset uint64
	// buffer holds the bytes from bufferOffset.
	buffer       []byte
	bufferOffset uint64
	readOptions
}

type readOptions struct {
	// pace, unless nil, precedes each read after the header. Its error ends that read.
	pace          func(byteCount uint64) error
	bypassesCache bool
	// omitsLargeBlocks verifies a block above readAheadBytes in pieces, and then passes it on as empty. A scrub would otherwise
	// allocate the whole cluster state every few seconds.
	omitsLargeBlocks bool
}

// classifyReadError returns ErrDamaged for a missing or shortened file, and for the errors with which Linux reports
// a bad sector, a wrong checksum or corrupt metadata. Any other error says nothing about the file's content.
func classifyReadError(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return newDamage(name, "the file is missing")
	}
	for _, cause := range []error{io.EOF, syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, syscall.EUCLEAN} {
		if errors.Is(err, cause) {
			return newDamage(name, "the file is unreadable: %v", err)
		}
	}
	return classifyError(err)
}

// readBytes returns byteCount bytes from offset, or fewer at endOffset. They are valid until the next call.
func (f *fileReader) readBytes(offset, byteCount uint64) ([]byte, error) {
	if offset >= f.endOffset {
		return nil, nil
	}
	byteCount = min(byteCount, f.endOffset-offset)
	if offset < f.bufferOffset || offset+byteCount > f.bufferOffset+uint64(len(f.buffer)) {
		size := byteCount
		if offset > 0 && offset <= f.bufferOffset+uint64(len(f.buffer)) { // a sequential read
			size = min(max(byteCount, readAheadBytes), f.endOffset-offset)
		}
		if f.pace != nil {
			if err := f.pace(size); err != nil {
				return nil, err
			}
		}
		f.buffer, f.bufferOffset = slices.Grow(f.buffer[:0], int(size)), offset
		if count, err := f.ReadAt(f.buffer[:size], int64(offset)); uint64(count) < size {
			return nil, classifyReadError(f.name, err)
		}
		f.buffer = f.buffer[:size]
	}
	return f.buffer[offset-f.bufferOffset:][:byteCount], nil
}

func (f *fileReader) readHeader() (err error) {
	if f.FileStatus, err = f.ReadStatus(); err != nil {
		return classifyReadError(f.name, err)
	}
	if opened, isReal := f.File.(osFile); isReal && f.bypassesCache {
		opened.evictPages()
	}
	f.endOffset = f.Size
	data, err := f.readBytes(0, uint64(headerPrefixSize))
	if len(data) == headerPrefixSize {
		data, err = f.readBytes(0, min(uint64(byteOrder.Uint32(data[headerPrefixSize-4:]))+checksumSize, readAheadBytes))
	}
	if err != nil {
		return err
	}
	header, offset, err := decodeFileHeader(f.name, data)
	f.header, f.firstOffset = header, uint64(offset)
	return err
}

// readRecord returns the record at offset with its header, or nil unless it is intact and has sequence.
func (f *fileReader) readRecord(offset, sequence uint64) ([]byte, error) {
	data, err := f.readBytes(offset, recordHeaderSize)
	if err != nil || !hasRecordHeader(data, f.header.salt) {
		return nil, err
	}
	if f.omitsLargeBlocks && byteOrder.Uint64(data[8:]) > readAheadBytes {
		return f.verifyLargeRecord(bytes.Clone(data), offset, sequence)
	}
	data, err = f.readBytes(offset, recordHeaderSize+byteOrder.Uint64(data[8:]))
	if _, ok := decodeRecord(data, f.header.salt, sequence); !ok {
		return nil, err
	}
	return data, nil
}

// verifyLargeRecord is readRecord for the record with header, except that it returns only that header.
func (f *fileReader) verifyLargeRecord(header []byte, offset, sequence uint64) ([]byte, error) {
	hasher, length := xxh3.New(), byteOrder.Uint64(header[8:])
	for readCount := uint64(0); readCount < length; {
		piece, err := f.readBytes(offset+recordHeaderSize+readCount, min(length-readCount, readAheadBytes))
		if len(piece) == 0 {
			return nil, err
		}
		_, _ = hasher.Write(piece) // A hasher never fails.
		readCount += uint64(len(piece))
	}
	if byteOrder.Uint64(header) != sequence || hasher.Sum64() != byteOrder.Uint64(header[16:]) {
		return nil, nil
	}
	return header, nil
}

// visitRecords advances position over the file's intact records, of which the first must have position.sequence.
func (f *fileReader) visitRecords(position *Position, visit func(record []byte) error) error {
	for offset := f.firstOffset; ; offset = position.offset {
		record, err := f.readRecord(offset, position.sequence)
		if record == nil {
			return err
		}
		endOffset := offset + recordHeaderSize + byteOrder.Uint64(record[8:])
		*position = Position{segment: f.header.number, offset: endOffset, sequence: position.sequence + 1}
		if err := visit(slices.Clip(record)); err != nil {
			return err
		}
	}
}

// checkReadable reads the bytes from offset, whatever they are.
func (f *fileReader) checkReadable(offset uint64) (err error) {
	for ; err == nil && offset < f.Size; offset += readAheadBytes {
		_, err = f.readBytes(offset, readAheadBytes)
	}
	return err
}

// findTailEnd returns the end of the nonzero bytes from tailStart, where record sequence is absent or not intact.
func (f *fileReader) findTailEnd(tailStart, sequence uint64) (uint64, error) {
	tailEnd := tailStart
	for offset := tailStart; offset < f.Size; offset += readAheadBytes {
		data, err := f.readBytes(offset, readAheadBytes+recordHeaderSize)
		if err != nil {
			return 0, err
		}
		usedCount := len(bytes.TrimRight(data, "\x00"))
		if hasLaterRecord(data[:min(usedCount+recordHeaderSize, len(data))], f.header.salt, sequence) {
			return 0, newDamage(f.name, "record %d is not intact, but a later one is at or after offset %d", sequence, tailStart)
		}
		if usedCount > 0 {
			tailEnd = offset + uint64(usedCount)
		}
	}
	return tailEnd, nil
}
