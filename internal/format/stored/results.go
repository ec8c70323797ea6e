package stored

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Results holds the results of a committed request. The log stores them, so that a retry gets the same answer.
//
//	| tile: 8 | for each write: timestamp: 8 | count: v | (origin: 8, timestamp: 8) ... |
//
// The timestamp is 0 for a write that only checks a precondition. A claim whose precondition has failed has no result.
type Results string

// BeginResults appends the beginning of the Results of a request to tile.
func BeginResults(buffer []byte, tile cell.TileID) []byte { return codec.AppendFixed(buffer, tile) }

// AppendResult appends the result of a write at timestamp that superseded the live entries of previous.
func AppendResult(buffer []byte, timestamp uint64, previous cell.Register) []byte {
	if previous.IsSingleValue() {
		version := previous.GetFirstVersion()
		return codec.AppendFixed(codec.AppendFixed(append(codec.AppendFixed(buffer, timestamp), 1), version.Origin), version.Timestamp)
	}
	buffer = binary.AppendUvarint(codec.AppendFixed(buffer, timestamp), uint64(previous.Summarize().LiveCount))
	for entry := range previous.Entries() {
		if entry.IsLive() {
			buffer = codec.AppendFixed(codec.AppendFixed(buffer, entry.Origin), entry.Timestamp)
		}
	}
	return buffer
}

// ResultReader reads Results without an allocation.
type ResultReader struct {
	decoder codec.Decoder
	tile    cell.TileID
}

// NewReader returns a reader at the first write.
func (r Results) NewReader() (reader ResultReader) {
	reader.decoder.Input = unsafe.Slice(unsafe.StringData(string(r)), len(r)) // A Decoder does not change its input.
	reader.tile = cell.TileID(reader.decoder.ReadFixed())
	return reader
}

// HasMore reports whether a write remains.
func (r *ResultReader) HasMore() bool { return r.decoder.HasMore() }

// ReadResult returns the next write's version, whose origin is the ID of its tile, and appends its direct predecessors to buffer.
func (r *ResultReader) ReadResult(buffer []cell.Version) (version cell.Version, predecessors []cell.Version) {
	d := &r.decoder
	version = cell.Version{Origin: r.tile, Timestamp: d.ReadFixed()}
	for range d.ReadCount(16) {
		buffer = append(buffer, cell.Version{Origin: cell.TileID(d.ReadFixed()), Timestamp: d.ReadFixed()})
	}
	return version, buffer
}

// All yields the results of ResultReader.ReadResult. The slice is reused between writes.
func (r Results) All() iter.Seq2[cell.Version, []cell.Version] {
	return func(yield func(cell.Version, []cell.Version) bool) {
		var version cell.Version
		predecessors := []cell.Version{}
		for reader := r.NewReader(); reader.HasMore(); {
			version, predecessors = reader.ReadResult(predecessors[:0])
			if !yield(version, predecessors) {
				return
			}
		}
	}
}
