package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Writer writes a file: first the strips in order of ID, then the tiles in order of ID. After an error, every method returns that error.
type Writer struct {
	output  io.Writer
	hash    hash.Hash
	offset  int64
	checker contentChecker
	// payload is the incomplete block, of kind. cells belongs to the present strip's part, which payload lacks while hasPart is set.
	kind                    blockKind
	payload, cells, encoded []byte
	hasPart                 bool
	err                     error
}

// NewWriter begins a file in output.
func NewWriter(output io.Writer, header Header) *Writer {
	w := &Writer{output: output, hash: sha256.New(), kind: headerBlock, payload: header.append(nil)}
	w.writeBytes(binary.LittleEndian.AppendUint32([]byte(magic), FormatVersion))
	w.beginBlock(stripBlock)
	return w
}

// BeginStrip ends the previous strip.
func (w *Writer) BeginStrip(strip Strip) error {
	w.endPart()
	w.setError(w.checker.addStrip(strip))
	w.endBlockIfFull()
	w.hasPart = true
	return w.err
}

// AddCell adds a cell to the present strip. Keys must increase bytewise.
func (w *Writer) AddCell(key []byte, register cell.Register) error {
	w.setError(w.checker.addCell(key, register))
	if w.err != nil {
		return w.err
	}
	w.cells, w.hasPart = codec.AppendBytes(codec.AppendBytes(w.cells, key), register), true
	if len(w.payload)+len(w.cells) >= targetBlockBytes {
		w.endPart()
		w.endBlockIfFull()
	}
	return w.err
}

// AddRecord adds an encoded stored.Record without cells to a tile.
func (w *Writer) AddRecord(tile cell.TileID, record []byte) error {
	if w.kind != tileBlock {
		w.beginBlock(tileBlock)
	}
	w.setError(w.checker.addRecord(tile, record))
	w.payload = codec.AppendBytes(codec.AppendFixed(w.payload, tile), record)
	w.endBlockIfFull()
	return w.err
}

// Close ends the file. It does not close the output.
func (w *Writer) Close() (Counts, error) {
	w.beginBlock(trailerBlock)
	w.payload = w.checker.counts.append(w.payload)
	w.beginBlock(trailerBlock)
	w.writeBytes(w.hash.Sum(nil))
	return w.checker.counts, w.err
}

func (w *Writer) setError(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *Writer) endPart() {
	if strip := w.checker.strip; w.hasPart {
		w.payload = codec.AppendVarints(codec.AppendFixed(w.payload, strip.ID), strip.Cutoff, strip.Watermark)
		w.payload = codec.AppendBytes(w.payload, w.cells)
		w.cells, w.hasPart = w.cells[:0], false
	}
}

func (w *Writer) endBlockIfFull() {
	if len(w.payload) >= targetBlockBytes {
		w.beginBlock(w.kind)
	}
}

// beginBlock writes the present block, unless it is empty.
func (w *Writer) beginBlock(kind blockKind) {
	w.endPart()
	if len(w.payload) > maxBlockBytes {
		w.setError(fmt.Errorf("a block of the snapshot has %d bytes, expected at most %d", len(w.payload), maxBlockBytes))
	}
	if len(w.payload) > 0 && w.err == nil {
		w.encoded = encodeBlock(w.encoded, w.offset, w.kind, w.payload)
		w.writeBytes(w.encoded)
	}
	w.kind, w.payload = kind, w.payload[:0]
}

func (w *Writer) writeBytes(data []byte) {
	if w.err == nil {
		w.hash.Write(data)
		w.offset += int64(len(data))
		_, w.err = w.output.Write(data)
	}
}
