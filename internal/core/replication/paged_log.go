package replication

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const (
	// pageSize trades the memory of a nearly empty log against the number of allocations of a busy one.
	pageSize = 8 << 10
	// maxCompressedBytes is the most that one call compresses, which takes about a millisecond.
	maxCompressedBytes = 512 << 10
)

// pagedLog holds the bytes [start, end) of a log. Bytes once written are never overwritten, so a
// clone stays valid on another goroutine while the original grows, shrinks or is trimmed.
type pagedLog struct {
	start, end uint64
	// compressedEnd is where the last call of compress ended.
	compressedEnd uint64
	// pages[0] covers the aligned page that contains start. A page shorter than pageSize is full and compressed.
	pages [][]byte
}

func newPagedLog(start uint64) pagedLog { return pagedLog{start: start, end: start} }

func (l *pagedLog) getPageIndex(offset uint64) int { return int(offset/pageSize - l.start/pageSize) }

func (l *pagedLog) append(data []byte) {
	for len(data) > 0 {
		index := l.getPageIndex(l.end)
		if index == len(l.pages) {
			l.pages = append(l.pages, make([]byte, pageSize))
		}
		size := copy(l.pages[index][l.end%pageSize:], data)
		data, l.end = data[size:], l.end+uint64(size)
	}
}

// compress compresses the full pages before end, which the caller does not expect to read soon.
func (l *pagedLog) compress(end uint64) {
	for offset := max(l.compressedEnd, l.start, end-min(end, maxCompressedBytes)); offset/pageSize < end/pageSize; offset += pageSize {
		if index := l.getPageIndex(offset); len(l.pages[index]) == pageSize {
			l.compressPage(index)
		}
	}
	l.compressedEnd = end
}

// encodeBuffers holds arrays that fit any encoding of a page.
var encodeBuffers = sync.Pool{New: func() any { return new([2 * pageSize]byte) }}

func (l *pagedLog) compressPage(index int) {
	buffer := encodeBuffers.Get().(*[2 * pageSize]byte)
	if encoded := s2.EncodeSnappy(buffer[:], l.pages[index]); len(encoded) < pageSize*3/4 {
		l.pages[index] = slices.Clone(encoded)
	}
	encodeBuffers.Put(buffer)
}

// appendPage appends the bytes [from, to) of a page to buffer.
func appendPage(buffer, page []byte, from, to uint64) []byte {
	if len(page) == pageSize {
		return append(buffer, page[from:to]...)
	}
	decoded := encodeBuffers.Get().(*[2 * pageSize]byte)
	defer encodeBuffers.Put(decoded)
	page, err := s2.Decode(decoded[:], page)
	assert(err == nil && len(page) == pageSize, "a compressed page decodes")
	return append(buffer, page[from:to]...)
}

// read appends the bytes [from, to) to buffer.
func (l *pagedLog) read(buffer []byte, from, to uint64) []byte {
	buffer = slices.Grow(buffer, int(to-from))
	for from < to {
		offset := from % pageSize
		size := min(pageSize-offset, to-from)
		buffer, from = appendPage(buffer, l.pages[l.getPageIndex(from)], offset, offset+size), from+size
	}
	return buffer
}

// truncate drops the bytes from end on.
func (l *pagedLog) truncate(end uint64) {
	if end == l.end {
		return
	}
	last := l.getPageIndex(end)
	l.pages, l.end = slices.Delete(l.pages, last+1, len(l.pages)), end
	l.pages[last] = appendPage(nil, l.pages[last], 0, pageSize)
}

// trim drops the bytes before start.
func (l *pagedLog) trim(start uint64) {
	l.pages, l.start = slices.Delete(l.pages, 0, l.getPageIndex(start)), start
}

func (l *pagedLog) clone() pagedLog {
	return pagedLog{l.start, l.end, l.compressedEnd, slices.Clone(l.pages)}
}
