package stored_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// ids has several that share a slot of the dictionary.
var ids = rapid.OneOf(rapid.SampledFrom([]uint64{1, 256, 511, 255}), rapid.Uint64Min(1))

func drawRegister(t *rapid.T) (register cell.Register) {
	for range rapid.IntRange(0, 3).Draw(t, "writeCount") {
		values := []cell.Value{
			cell.Deleted, cell.NewInteger(rapid.Int64().Draw(t, "integer")), cell.NewNumber(rapid.Float64().Draw(t, "number")), cell.NewText(rapid.StringN(0, 200, -1).Draw(t, "text")),
		}
		known := register[:len(register)*rapid.IntRange(0, 1).Draw(t, "supersedes")]
		delta, _ := known.Write(cell.TileID(ids.Draw(t, "origin")), rapid.Uint64Max(1<<63).Draw(t, "wallClock"), rapid.SampledFrom(values).Draw(t, "value"))
		if rapid.Bool().Draw(t, "hasObservationTime") {
			written := cell.Entry{Version: delta.Summarize().LatestWrite, Value: rapid.SampledFrom(values).Draw(t, "observed")}
			written.ObservedAtMs = rapid.Uint64().Draw(t, "observedAtMs")
			delta = known.Supersede(written)
		}
		register = cell.Join(register, delta).Expire(func(cell.Version) bool { return rapid.Bool().Draw(t, "isExpired") })
	}
	return register.RaiseFloor(rapid.Uint64().Draw(t, "floor"))
}

func drawResults(t *rapid.T) string {
	writeCount := rapid.IntRange(-1, 10).Draw(t, "writeCount")
	if writeCount < 0 {
		return ""
	}
	results := stored.BeginResults(nil, cell.TileID(ids.Draw(t, "tile")))
	for range writeCount {
		results = stored.AppendResult(results, rapid.Uint64().Draw(t, "timestamp"), drawRegister(t))
	}
	return string(results)
}

func appendCell(buffer []byte, strip uint64, key string, register cell.Register) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendFixed(buffer, strip), key), register)
}

func drawRecord(t *rapid.T) []byte {
	record := stored.Record{
		Type: stored.RecordType(rapid.ByteRange(byte(stored.RecordWrite), byte(stored.RecordOpen)).Draw(t, "type")), Time: rapid.Uint64().Draw(t, "time"),
		Writer: rapid.StringMatching("w?").Draw(t, "writer"), Producer: rapid.StringMatching("[a-f]{0,3}").Draw(t, "producer"),
	}
	for range rapid.IntRange(0, 2).Draw(t, "receiptCount") {
		record.Receipts = append(record.Receipts, stored.Receipt{Sequence: ids.Draw(t, "sequence"), Digest: ids.Draw(t, "digest"), Results: stored.Results(drawResults(t))})
	}
	for range rapid.IntRange(0, 3).Draw(t, "cellCount") {
		record.Cells = appendCell(record.Cells, ids.Draw(t, "strip"), rapid.StringMatching("[fg]{4}(a{70})?[ab]{0,3}(c{130})?").Draw(t, "key"), drawRegister(t))
	}
	for range rapid.IntRange(-2, 2).Draw(t, "markedStripCount") {
		markCount := rapid.Uint64Range(1, 3).Draw(t, "markCount")
		record.Marks = codec.AppendVarints(codec.AppendFixed(record.Marks, ids.Draw(t, "markedStrip")), markCount)
		for range markCount {
			varints := rapid.SliceOfN(rapid.Uint64(), 4, 4).Draw(t, "varints")
			record.Marks = codec.AppendVarints(codec.AppendFixed(record.Marks, ids.Draw(t, "markedOrigin")), varints...)
		}
	}
	return record.Append(nil)
}

func TestRecordsDecompressFromTheStartAndFromEachReset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var compressor stored.Compressor
		decompressors := make([]stored.Decompressor, 1)
		for index := range rapid.IntRange(1, 8).Draw(t, "recordCount") {
			if rapid.IntRange(0, 3).Draw(t, "resets") == 0 {
				compressor.Append(nil, drawRecord(t)) // An abort removes this record.
				compressor.Reset()
				decompressors = append(decompressors, stored.Decompressor{})
			}
			expected := drawRecord(t)
			compressed := compressor.Append(nil, expected)
			for start := range decompressors {
				if actual, err := decompressors[start].Append(nil, compressed); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("record %d from reset %d is %x with the error %v, expected %x", index, start, actual, err, expected)
				}
			}
		}
	})
}

// makeWrite returns the record of a producer's request that overwrites one integer.
func makeWrite(sequence uint64) []byte {
	const tile, strip, firstTime = 0x1122334455667788, 0x99aabbccddeeff01, 1_800_000_000_000_000
	previous, _ := cell.Register("").Write(tile, firstTime, cell.NewInteger(1))
	delta, version := previous.Write(tile, firstTime+30_000*sequence, cell.NewInteger(52_000_000))
	results := stored.AppendResult(stored.BeginResults(nil, tile), version.Timestamp, previous)
	return (&stored.Record{
		Type: stored.RecordWrite, Time: version.Timestamp, Producer: "@1800000000000:ABCDEFGHIJKLMN",
		Receipts: []stored.Receipt{{Sequence: sequence, Digest: strip * sequence, Results: stored.Results(results)}},
		Cells:    appendCell(nil, strip, fmt.Sprint("FLD0train-", sequence), delta),
	}).Append(nil)
}

func TestRepeatedWriteShrinksToAThird(t *testing.T) {
	var compressor stored.Compressor
	compressor.Append(nil, makeWrite(199))
	if record := makeWrite(200); 3*len(compressor.Append(nil, record)) > len(record) {
		t.Errorf("a record of %d bytes did not shrink to a third", len(record))
	}
}

func TestLogThatBeginsWithoutAResetIsRejected(t *testing.T) {
	var compressor stored.Compressor
	compressor.Append(nil, makeWrite(1))
	if _, err := new(stored.Decompressor).Append(nil, compressor.Append(nil, makeWrite(2))); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("error is %v, expected ErrMalformed", err)
	}
}

// The bytes of compressed records are part of the stored format.
func TestStoredBytesStillDecompress(t *testing.T) {
	var decompressor stored.Decompressor
	for index, text := range []string{
		"c1e0d4c789e5c5b20600681d40313830303030303030303030303a4142434445464748494a4b4c4d4e010101ffeeddccbbaa9902ff8877665544332211000166b0ea01ff01ffeeddccbbaa99ff464c4430000000000007747261696e2d310001662200751903",
		"81e0d4030028010202feddbb997755330266000166e0d4039a070601320001662200751903",
	} {
		compressed, _ := hex.DecodeString(text)
		if actual, err := decompressor.Append(nil, compressed); err != nil || !slices.Equal(actual, makeWrite(uint64(index+1))) {
			t.Errorf("record %d is %x with the error %v, expected %x", index, actual, err, makeWrite(uint64(index+1)))
		}
	}
}

func FuzzDecompressor(f *testing.F) {
	f.Add(new(stored.Compressor).Append(nil, makeWrite(1)))
	f.Fuzz(func(t *testing.T, input []byte) {
		const maxExpansion = 32
		if output, err := new(stored.Decompressor).Append(nil, input); err == nil && len(output) > maxExpansion*len(input) {
			t.Errorf("%d bytes decompress to %d", len(input), len(output))
		}
	})
}
