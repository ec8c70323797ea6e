package snapshot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Reader reads a verified file. It is safe for concurrent use, and a visitor may retain the slices that it receives.
type Reader struct {
	Header Header
	Counts Counts
	// FormatVersion is that of the file, and Size its length. Checksum is its last 32 bytes, which identify it.
	FormatVersion uint32
	Size          int64
	Checksum      [sha256.Size]byte

	source                  source
	stripBlocks, tileBlocks []indexEntry
}

// indexEntry locates the block with the strips or tiles from firstID to lastID. header detects a file that has changed since NewReader.
type indexEntry struct {
	offset          int64
	firstID, lastID uint64
	header          [blockHeaderSize]byte
}

// NewReader verifies all size bytes of input: checksums, order, encodings and counts. It does not interpret Header.ClusterState.
func NewReader(input io.ReaderAt, size int64) (*Reader, error) {
	r, hash := &Reader{Size: size, source: source{input, size}}, sha256.New()
	preamble, err := r.readPreamble()
	if err != nil {
		return nil, err
	}
	hash.Write(preamble)
	var checker contentChecker
	offset := int64(len(preamble))
	for previous := blockKind(0); previous != trailerBlock; {
		b, err := r.source.readBlock(offset)
		if err != nil {
			return nil, err
		}
		if (b.kind == headerBlock) != (previous == 0) || b.kind < max(previous, headerBlock) || b.kind > trailerBlock {
			return nil, newBlockError(offset, "kind %d cannot follow kind %d", b.kind, previous)
		}
		err = r.verifyBlock(b, offset, &checker)
		if err != nil {
			return nil, newBlockError(offset, "%v", err)
		}
		hash.Write(b.encoded)
		previous, offset = b.kind, offset+int64(len(b.encoded))
	}
	checksum, err := r.source.readRange(offset, sha256.Size, "the final checksum")
	switch end := offset + sha256.Size; {
	case err != nil:
		return nil, err
	case !bytes.Equal(checksum, hash.Sum(nil)):
		return nil, fmt.Errorf("%w: the SHA-256 at byte %d is not that of the bytes before it", ErrDamaged, offset)
	case end != size:
		return nil, fmt.Errorf("%w: %d bytes follow its end at byte %d", ErrDamaged, size-end, end)
	}
	r.Checksum = [sha256.Size]byte(checksum)
	return r, nil
}

func (r *Reader) readPreamble() ([]byte, error) {
	prefix, err := r.source.readRange(0, min(r.Size, int64(len(magic))), "the magic number")
	if err != nil {
		return nil, err
	}
	if string(prefix) != magic[:len(prefix)] {
		return nil, fmt.Errorf("%w: it begins with %q, expected %q", ErrNotSnapshot, prefix, magic)
	}
	preamble, err := r.source.readRange(0, int64(preambleSize), "the preamble")
	if err != nil {
		return nil, err
	}
	r.FormatVersion = binary.LittleEndian.Uint32(preamble[len(magic):])
	switch {
	case r.FormatVersion == 0:
		return nil, fmt.Errorf("%w: its format version is 0", ErrDamaged)
	case r.FormatVersion > FormatVersion:
		return nil, fmt.Errorf("%w, or is damaged: its format version is %d, expected at most %d", ErrNewerFormat, r.FormatVersion,
			FormatVersion)
	}
	return preamble, nil
}

// verifyBlock checks the payload of b, and adds it to r.
func (r *Reader) verifyBlock(b block, offset int64, checker *contentChecker) error {
	d, entry := codec.Decoder{Input: b.payload}, indexEntry{offset: offset, header: [blockHeaderSize]byte(b.encoded)}
	switch b.kind {
	case headerBlock:
		r.Header = readHeader(&d)
	case stripBlock, tileBlock:
		first := codec.Decoder{Input: b.payload}
		entry.firstID = first.ReadFixed()
		if first.Err != nil {
			return first.Err
		}
		return r.verifyContent(b, entry, checker)
	case trailerBlock:
		r.Counts = readCounts(&d)
		if r.Counts != checker.counts {
			return fmt.Errorf("the file has the counts %+v, expected %+v", checker.counts, r.Counts)
		}
	}
	if d.HasMore() {
		d.Fail()
	}
	return d.Err
}

func (r *Reader) verifyContent(b block, entry indexEntry, checker *contentChecker) error {
	if b.kind == tileBlock {
		err := visitRecords(b.payload, checker.addRecord)
		entry.lastID = uint64(checker.tile)
		r.tileBlocks = append(r.tileBlocks, entry)
		return err
	}
	err := visitParts(b.payload, func(part StripPart) error {
		err := checker.addStrip(part.Strip)
		for key, register := range part.Cells() {
			if err == nil {
				err = checker.addCell(key, register)
			}
		}
		return err
	})
	entry.lastID = uint64(checker.strip.ID)
	r.stripBlocks = append(r.stripBlocks, entry)
	return err
}

func visitParts(payload []byte, visit func(StripPart) error) (err error) {
	for d := (codec.Decoder{Input: payload}); d.HasMore() && err == nil; {
		part := StripPart{Strip{topology.StripID(d.ReadFixed()), d.ReadVarint(), d.ReadVarint()}, d.ReadBytes()}
		if d.Err != nil {
			return d.Err
		}
		err = visit(part)
	}
	return err
}

func visitRecords(payload []byte, visit func(cell.TileID, []byte) error) (err error) {
	for d := (codec.Decoder{Input: payload}); d.HasMore() && err == nil; {
		tile, record := cell.TileID(d.ReadFixed()), d.ReadBytes()
		if d.Err != nil {
			return d.Err
		}
		err = visit(tile, record)
	}
	return err
}

// visitBlocks visits the payloads of the blocks of index that may hold an ID from minID to maxID.
func (r *Reader) visitBlocks(index []indexEntry, minID, maxID uint64, visit func(payload []byte) error) error {
	start, _ := slices.BinarySearchFunc(index, minID, func(entry indexEntry, id uint64) int { return cmp.Compare(entry.lastID, id) })
	for _, entry := range index[start:] {
		if entry.firstID > maxID {
			break
		}
		b, err := r.source.readBlock(entry.offset)
		if err != nil {
			return err
		}
		if [blockHeaderSize]byte(b.encoded) != entry.header {
			return newBlockError(entry.offset, "it has changed since the file was verified")
		}
		err = visit(b.payload)
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitStrips visits the parts of all strips in order. Like the other Visit methods, it stops at the first error.
func (r *Reader) VisitStrips(visit func(StripPart) error) error {
	return r.visitBlocks(r.stripBlocks, 0, math.MaxUint64, func(payload []byte) error { return visitParts(payload, visit) })
}

// VisitStrip visits the parts of one strip, and reads only their blocks.
func (r *Reader) VisitStrip(id topology.StripID, visit func(StripPart) error) error {
	return r.visitBlocks(r.stripBlocks, uint64(id), uint64(id), func(payload []byte) error {
		return visitParts(payload, func(part StripPart) error {
			if part.ID != id {
				return nil
			}
			return visit(part)
		})
	})
}

// VisitTiles visits the encoded records of all tiles in order.
func (r *Reader) VisitTiles(visit func(tile cell.TileID, record []byte) error) error {
	return r.visitBlocks(r.tileBlocks, 0, math.MaxUint64, func(payload []byte) error { return visitRecords(payload, visit) })
}

// VisitTile visits the encoded records of one tile, and reads only their blocks.
func (r *Reader) VisitTile(id cell.TileID, visit func(record []byte) error) error {
	return r.visitBlocks(r.tileBlocks, uint64(id), uint64(id), func(payload []byte) error {
		return visitRecords(payload, func(tile cell.TileID, record []byte) error {
			if tile != id {
				return nil
			}
			return visit(record)
		})
	})
}
