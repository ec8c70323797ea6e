package replication

import (
	"slices"
)

// pageSize trades the memory of a nearly empty log against the number of allocations of a busy one.
const pageSize = 8 << 10

// pagedLog holds the bytes [start, end) of a log. Bytes once written are never overwritten, so a
// clone stays valid on another goroutine while the original grows, shrinks or is trimmed.
type pagedLog struct {
	start, end uint64
	// pages[0] covers the aligned page that contains start.
	pages []*[pageSize]byte
}

func newPagedLog(start uint64) pagedLog { return pagedLog{start: start, end: start} }

func (l *pagedLog) getLength() uint64 { return l.end - l.start }

func (l *pagedLog) getPageIndex(offset uint64) int { return int(offset/pageSize - l.start/pageSize) }

// getTail returns the page that contains offset, from there on.
func (l *pagedLog) getTail(offset uint64) []byte {
	page := l.pages[l.getPageIndex(offset)]
	// The implicit check would load the first byte of the page, which is rarely in the cache.
	if page == nil {
		return nil
	}
	return page[offset%pageSize:]
}

func (l *pagedLog) append(data []byte) {
	for len(data) > 0 {
		index := l.getPageIndex(l.end)
		if index == len(l.pages) {
			l.pages = append(l.pages, new([pageSize]byte))
		}
		size := copy(l.getTail(l.end), data)
		data, l.end = data[size:], l.end+uint64(size)
	}
}

// moveFrom appends source, which starts at l.end, and leaves it empty. It copies at most one page.
func (l *pagedLog) moveFrom(source *pagedLog) {
	boundary := min((l.end+pageSize-1)/pageSize*pageSize, source.end)
	if l.append(source.read(nil, l.end, boundary)); boundary < source.end {
		l.pages, l.end = append(l.pages[:l.getPageIndex(boundary)], source.pages[source.getPageIndex(boundary):]...), source.end
	}
	*source = pagedLog{}
}

// read appends the bytes [from, to) to buffer.
func (l *pagedLog) read(buffer []byte, from, to uint64) []byte {
	buffer = slices.Grow(buffer, int(to-from))
	for from < to {
		offset := from % pageSize
		size := min(pageSize-offset, to-from)
		buffer, from = append(buffer, l.getTail(from)[:size]...), from+size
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
	l.pages[last] = new(*l.pages[last])
}

// trim drops the bytes before start.
func (l *pagedLog) trim(start uint64) {
	l.pages, l.start = slices.Delete(l.pages, 0, l.getPageIndex(start)), start
}

func (l *pagedLog) clone() pagedLog {
	return pagedLog{l.start, l.end, slices.Clone(l.pages)}
}
