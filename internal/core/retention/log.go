package retention

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// chunkOverheadBytes is the memory of a Chunk. segmentOverheadBytes allows for a page of which a segment uses only a part.
	chunkOverheadBytes, segmentOverheadBytes = 32, 8 << 10
	// entryDataBytes is the number of bytes from which an entry of a checkpoint is complete.
	entryDataBytes = 256 << 10
)

// Chunk is immutable bytes of a log.
type Chunk struct {
	Offset uint64
	Data   []byte
}

func (c *Chunk) getEnd() uint64 { return c.Offset + uint64(len(c.Data)) }

type segment struct {
	stored.Span
	// trimmedAt is a node time by which all its records had committed.
	trimmedAt time.Duration
	chunks    []Chunk
}

// getDataEnd returns End unless the segment is still being copied.
func (s *segment) getDataEnd() uint64 { return s.chunks[len(s.chunks)-1].getEnd() }

func (s *segment) countBytes() int64 {
	return int64(s.getDataEnd()-s.Start) + chunkOverheadBytes*int64(len(s.chunks)) + segmentOverheadBytes
}

// read appends up to maxBytes from offset on, and none from end on.
func (s *segment) read(buffer []byte, offset, end uint64, maxBytes int) []byte {
	end = min(end, s.End, offset+uint64(maxBytes))
	buffer = slices.Grow(buffer, int(end-offset))
	for index := sort.Search(len(s.chunks), func(index int) bool { return s.chunks[index].getEnd() > offset }); offset < end; index++ {
		chunk := &s.chunks[index]
		chunkEnd := min(chunk.getEnd(), end)
		buffer = append(buffer, chunk.Data[offset-chunk.Offset:chunkEnd-chunk.Offset]...)
		offset = chunkEnd
	}
	return buffer
}

// retainedLog is what one replica retains.
type retainedLog struct {
	tile cell.TileID
	// isActive reports that the tile's owner has asked for retention.
	isActive bool
	floor    uint64
	// isEvicted reports that a limit has raised the floor, so that other replicas may have more.
	isEvicted bool
	// No replica has to retain the bytes before expiredEnd, which is a reset point or 0. The floor was markedFloor at markedAt.
	expiredEnd, markedFloor uint64
	markedAt                time.Duration
	// segments is in order. segmentBytes is their memory, and segmentLength the sum of their lengths.
	segments      []*segment
	segmentBytes  int64
	segmentLength uint64
	// incoming is nil unless a segment is incomplete.
	incoming *segment
	copyState
	waitState
}

func (l *retainedLog) countBytes() int64 {
	if l.incoming == nil {
		return l.segmentBytes
	}
	return l.segmentBytes + l.incoming.countBytes()
}

// search returns the index of the first segment that ends after offset.
func (l *retainedLog) search(offset uint64) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].End > offset })
}

// findSegment returns the segment that contains offset, or nil.
func (l *retainedLog) findSegment(offset uint64) *segment {
	if index := l.search(offset); index < len(l.segments) && l.segments[index].Start <= offset {
		return l.segments[index]
	}
	return nil
}

// isComplete takes constant time, because a backup reports it with each acknowledgement.
func (l *retainedLog) isComplete(logStart uint64) bool {
	if len(l.segments) == 0 {
		return l.floor >= logStart
	}
	start, end := l.segments[0].Start, l.segments[len(l.segments)-1].End
	return start <= l.floor && end >= logStart && end-start == l.segmentLength
}

// findMissing returns the first offsets before logStart that no segment has, and that end after offset. The result may be empty.
func (l *retainedLog) findMissing(offset, logStart uint64) stored.Span {
	if l.isComplete(logStart) {
		return stored.Span{}
	}
	missing := stored.Span{Start: l.floor, End: logStart}
	index := l.search(max(offset, l.floor))
	if index > 0 {
		missing.Start = max(missing.Start, l.segments[index-1].End)
	}
	for _, s := range l.segments[index:] {
		if s.Start > max(missing.Start, offset) {
			missing.End = s.Start
			break
		}
		missing.Start = s.End
	}
	if missing.End <= max(missing.Start, offset) {
		return stored.Span{}
	}
	return missing
}

// addSegment ignores a segment that overlaps another or has been given up.
func (l *retainedLog) addSegment(added *segment) {
	index := l.search(added.Start)
	if added.End <= l.floor || index < len(l.segments) && l.segments[index].Start < added.End {
		return
	}
	l.segments = slices.Insert(l.segments, index, added)
	l.segmentBytes += added.countBytes()
	l.segmentLength += added.End - added.Start
}

// addData performs a stored.EntryRetainData. It ignores a part whose predecessors have been dropped.
func (l *retainedLog) addData(entry *stored.Entry, trimmedAt time.Duration) {
	if entry.Offset == entry.Span.Start {
		l.incoming = &segment{Span: entry.Span, trimmedAt: trimmedAt}
	} else if l.incoming == nil || l.incoming.Span != entry.Span || l.incoming.getDataEnd() != entry.Offset {
		return
	}
	l.incoming.chunks = append(l.incoming.chunks, Chunk{entry.Offset, slices.Clone(entry.Data)})
	if l.incoming.getDataEnd() == l.incoming.End {
		l.addSegment(l.incoming)
		l.incoming = nil
	}
}

// retainOnly performs a stored.EntryRetainOnly.
func (l *retainedLog) retainOnly(span stored.Span) {
	first, end := l.search(span.Start), l.search(span.End)
	for _, dropped := range [][]*segment{l.segments[:first], l.segments[end:]} {
		for _, s := range dropped {
			l.segmentBytes, l.segmentLength = l.segmentBytes-s.countBytes(), l.segmentLength-(s.End-s.Start)
		}
		clear(dropped)
	}
	l.floor, l.segments = span.Start, l.segments[first:end]
	if l.incoming != nil && (l.incoming.End <= span.Start || l.incoming.End > span.End) {
		l.incoming = nil
	}
}

// visitEntries yields entries that recreate the floor and the segments, and reports whether yield accepted them all. It reuses buffer.
func (l *retainedLog) visitEntries(buffer []byte, yield func(*stored.Entry) bool) bool {
	kept := stored.Span{Start: l.floor, End: math.MaxUint64}
	if !yield(&stored.Entry{Type: stored.EntryRetainOnly, Tile: l.tile, Span: kept, Offset: l.expiredEnd}) {
		return false
	}
	for _, s := range l.segments {
		for offset, end := s.Start, s.getDataEnd(); offset < end; offset += entryDataBytes {
			data := s.read(buffer[:0], offset, end, entryDataBytes)
			if !yield(&stored.Entry{Type: stored.EntryRetainData, Tile: l.tile, Span: s.Span, Offset: offset, Data: data}) {
				return false
			}
		}
	}
	return true
}
