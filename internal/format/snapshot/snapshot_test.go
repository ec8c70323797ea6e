package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

var sampleHeader = Header{Time: time.UnixMicro(1_800_000_000_000_000).UTC(), MaxOwnerEpoch: 7, ClusterState: []byte("state")}

func makeKey(index int) []byte { return fmt.Appendf(nil, "\x01\x00\x00\x00train-%06d", index) }

func makeRegister(index int) cell.Register {
	value := cell.NewInteger(int64(index))
	if index%5 == 4 {
		value = cell.Deleted
	}
	register, _ := cell.Register("").Write(3, uint64(1000+index), value)
	return register
}

func makeRecord(sequence int) []byte {
	receipts := []stored.Receipt{{Sequence: uint64(sequence), Results: stored.Results(strings.Repeat("r", 100))}}
	return (&stored.Record{Type: stored.RecordReceipts, Producer: "p", Receipts: receipts}).Append(nil)
}

// writeSample gives strip and tile 2*(index+1) counts[index] cells and records.
func writeSample(t testing.TB, counts ...int) []byte {
	var output bytes.Buffer
	w := NewWriter(&output, sampleHeader)
	for index, count := range counts {
		_ = w.BeginStrip(Strip{ID: topology.StripID(2 * (index + 1)), Cutoff: 9, Watermark: 8})
		for key := range count {
			_ = w.AddCell(makeKey(key), makeRegister(key))
		}
	}
	for index, count := range counts {
		for sequence := range count {
			_ = w.AddRecord(cell.TileID(2*(index+1)), makeRecord(sequence))
		}
	}
	if _, err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func openBytes(file []byte) (*Reader, error) {
	return NewReader(bytes.NewReader(file), int64(len(file)))
}

func TestEachStripAndTileReadsBack(t *testing.T) {
	counts := []int{0, 5, 5000, 0, 1, 760, 3, 2000, 0}
	r, err := openBytes(writeSample(t, counts...))
	if err != nil {
		t.Fatal(err)
	}
	expectedCounts := Counts{StripCount: 9, CellCount: 7769, DeletedCellCount: 1553, TileCount: 6, ReceiptCount: 7769}
	if !reflect.DeepEqual(r.Header, sampleHeader) || r.Counts != expectedCounts {
		t.Errorf("the file has %+v and %+v, expected %+v and %+v", r.Header, r.Counts, sampleHeader, expectedCounts)
	}
	for id := 1; id <= 2*len(counts)+1; id++ {
		var expectedCount, partCount, cellCount, recordCount int
		if id%2 == 0 {
			expectedCount = counts[id/2-1]
		}
		stripErr := r.VisitStrip(topology.StripID(id), func(part StripPart) error {
			if part.Strip != (Strip{topology.StripID(id), 9, 8}) || len(part.cells) > targetBlockBytes+100 {
				return fmt.Errorf("unexpected part %+v of %d bytes", part.Strip, len(part.cells))
			}
			for key, register := range part.Cells() {
				if !bytes.Equal(key, makeKey(cellCount)) || register != makeRegister(cellCount) {
					return fmt.Errorf("cell %d is %q = %q", cellCount, key, register)
				}
				cellCount++
			}
			partCount++
			return nil
		})
		tileErr := r.VisitTile(cell.TileID(id), func(record []byte) error {
			if !bytes.Equal(record, makeRecord(recordCount)) {
				return fmt.Errorf("record %d is %q", recordCount, record)
			}
			recordCount++
			return nil
		})
		err := errors.Join(stripErr, tileErr)
		if err != nil || cellCount != expectedCount || recordCount != expectedCount || (partCount > 0) != (id%2 == 0) {
			t.Errorf("ID %d has %d parts, %d cells, %d records and error %v, expected %d cells and records",
				id, partCount, cellCount, recordCount, err, expectedCount)
		}
	}
}

func TestEveryTruncationIsNamed(t *testing.T) {
	file := writeSample(t, 3, 20)
	for size := range file {
		if _, err := openBytes(file[:size]); !errors.Is(err, ErrTruncated) {
			t.Fatalf("%d of %d bytes give the error %v, expected %v", size, len(file), err, ErrTruncated)
		}
	}
}

func TestEveryFlippedBitIsNamed(t *testing.T) {
	file := writeSample(t, 3, 20)
	for bit := range 8 * len(file) {
		damaged := bytes.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := openBytes(damaged)
		isNamed := errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), "at byte")
		if bit/8 < len(magic) {
			isNamed = errors.Is(err, ErrNotSnapshot)
		} else if bit/8 < preambleSize {
			isNamed = err != nil && strings.Contains(err.Error(), "format version")
		}
		if !isNamed {
			t.Fatalf("flipping bit %d of byte %d gives the error %v, expected it to name the damage", bit%8, bit/8, err)
		}
	}
}

func TestRearrangedFileIsRefused(t *testing.T) {
	file := writeSample(t, 3000)
	r, err := openBytes(file)
	if err != nil {
		t.Fatal(err)
	}
	first, second, third := r.stripBlocks[0].offset, r.stripBlocks[1].offset, r.stripBlocks[2].offset
	for name, damaged := range map[string][]byte{
		"a missing block": slices.Concat(file[:first], file[second:]),
		"swapped blocks":  slices.Concat(file[:first], file[second:third], file[first:second], file[third:]),
		"two files":       slices.Concat(file, file),
	} {
		if _, err := openBytes(damaged); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: the error is %v, expected %v", name, err, ErrDamaged)
		}
	}
}

func TestChangeAfterVerificationIsDetected(t *testing.T) {
	file := writeSample(t, 20)
	r, err := openBytes(file)
	if err != nil {
		t.Fatal(err)
	}
	copy(file, writeSample(t, 19))
	if err := r.VisitStrips(func(StripPart) error { return nil }); !errors.Is(err, ErrDamaged) {
		t.Errorf("the error is %v, expected %v", err, ErrDamaged)
	}
}

func TestWriterRefusesInvalidContent(t *testing.T) {
	for expected, write := range map[string]func(*Writer) error{
		"expected a higher ID":        func(w *Writer) error { return w.BeginStrip(Strip{ID: 1}) },
		"at least its watermark":      func(w *Writer) error { return w.BeginStrip(Strip{ID: 3, Watermark: 1}) },
		"expected a higher key":       func(w *Writer) error { return w.AddCell(makeKey(1), makeRegister(1)) },
		"malformed or empty":          func(w *Writer) error { return w.AddCell(makeKey(2), cell.NewPurged(5)) },
		"is malformed or holds cells": func(w *Writer) error { return w.AddRecord(1, []byte{byte(stored.RecordCells), 1}) },
	} {
		w := NewWriter(&bytes.Buffer{}, sampleHeader)
		_, _ = w.BeginStrip(Strip{ID: 2}), w.AddCell(makeKey(1), makeRegister(1))
		err := write(w)
		if _, closeErr := w.Close(); err == nil || !strings.Contains(err.Error(), expected) || !errors.Is(closeErr, err) {
			t.Errorf("the errors are %v and %v, expected both to contain %q", err, closeErr, expected)
		}
	}
}

// FuzzPayloads gives arbitrary payloads correct checksums, which a mutation of a whole file would not reach.
func FuzzPayloads(f *testing.F) {
	file := writeSample(f, 2, 6)
	var payloads [][]byte
	for offset := int64(preambleSize); len(payloads) < int(trailerBlock); {
		b, _ := source{bytes.NewReader(file), int64(len(file))}.readBlock(offset)
		payloads, offset = append(payloads, b.payload), offset+int64(len(b.encoded))
	}
	f.Add(payloads[0], payloads[1], payloads[2], payloads[3])
	f.Fuzz(func(t *testing.T, header, strips, tiles, trailer []byte) {
		file := binary.LittleEndian.AppendUint32([]byte(magic), FormatVersion)
		for index, payload := range [][]byte{header, strips, tiles, trailer} {
			file = append(file, encodeBlock(nil, int64(len(file)), headerBlock+blockKind(index), payload)...)
		}
		checksum := sha256.Sum256(file)
		r, err := openBytes(append(file, checksum[:]...))
		if err != nil {
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("the error is %v, expected %v", err, ErrDamaged)
			}
			return
		}
		w := NewWriter(&bytes.Buffer{}, r.Header)
		stripErr := r.VisitStrips(func(part StripPart) error {
			_ = w.BeginStrip(part.Strip)
			for key, register := range part.Cells() {
				_ = w.AddCell(key, register)
			}
			return nil
		})
		tileErr := r.VisitTiles(w.AddRecord)
		counts, err := w.Close()
		if err = errors.Join(stripErr, tileErr, err); err != nil || counts != r.Counts {
			t.Fatalf("a copy has %+v and error %v, expected %+v", counts, err, r.Counts)
		}
	})
}

func FuzzFile(f *testing.F) {
	f.Add(writeSample(f, 2, 6))
	f.Fuzz(func(t *testing.T, file []byte) {
		_, err := openBytes(file)
		if err == nil && sha256.Sum256(file[:len(file)-sha256.Size]) != [sha256.Size]byte(file[len(file)-sha256.Size:]) {
			t.Fatal("a file with a wrong checksum was accepted")
		}
	})
}
