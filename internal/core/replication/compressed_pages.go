package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// Compressing each append for each backup takes a tenth of a saturated event loop. A node with many cores therefore compresses
// each full page of a large append once, on another core while the loop accepts further writes. The loop never waits: it
// compresses a page that is not ready itself, with the same result (journal/decisions/saturated-overlap.md).
//
// Invariant: a full page never changes, and its memory is not reused while compressedPages refers to it.

const (
	// minPagedAppendBytes is the append from which most bytes are in full pages.
	minPagedAppendBytes = 6 * pageSize
	// pagesPerTask take 50 µs to compress, and starting a task a tenth of that.
	pagesPerTask = 4
	// maxCompressedPageCount covers the lag of a secondary backup at saturation. compressedPageLifetime empties an idle cache.
	maxCompressedPageCount = 768
	compressedPageLifetime = 100 * time.Millisecond
)

// compressedPages caches the compressed form of the latest pages of a node's owned logs.
type compressedPages struct {
	byContent map[*[pageSize]byte]*compressedPage
	// order holds the keys of byContent, oldest first.
	order       fifo.Queue[*[pageSize]byte]
	expiryTimer timer.Timer
}

type compressedPage struct {
	content *[pageSize]byte
	// segment is nil until some goroutine has compressed content.
	segment atomic.Pointer[link.Segment]
}

// getSegment is safe for any goroutine.
func (p *compressedPage) getSegment() link.Segment {
	if segment := p.segment.Load(); segment != nil {
		return *segment
	}
	segment := link.CompressSegment(p.content[:])
	p.segment.Store(&segment)
	return segment
}

func (h *Host) compressesPages() bool { return h.CoreCount >= minPipelinedCoreCount }

// getCompressedPage returns the cache's entry for the full page that begins at offset.
func (h *Host) getCompressedPage(log *pagedLog, offset uint64) *compressedPage {
	c, content := &h.compressedPages, log.pages[log.getPageIndex(offset)]
	if c.byContent == nil {
		c.byContent = map[*[pageSize]byte]*compressedPage{}
		h.Clock.Init(&c.expiryTimer, func() { c.byContent, c.order = nil, fifo.Queue[*[pageSize]byte]{} })
	}
	page := c.byContent[content]
	if page == nil {
		if c.order.Len() == maxCompressedPageCount {
			delete(c.byContent, c.order.Pop())
		}
		page = &compressedPage{content: content}
		c.byContent[content] = page
		c.order.Push(content)
		c.expiryTimer.SetAfter(compressedPageLifetime)
	}
	return page
}

func roundUpToPage(offset uint64) uint64 { return (offset + pageSize - 1) / pageSize * pageSize }

// startPageCompression follows each record. It starts a task once the records since the last Flush have filled pagesPerTask further pages.
func (o *Owner) startPageCompression() {
	h, log := o.host, &o.log.log
	start := roundUpToPage(max(o.compressedEnd, o.queuedEnd))
	if log.end < start+pagesPerTask*pageSize || h.RunInParallel == nil || !h.compressesPages() {
		return
	}
	var pages []*compressedPage
	for o.compressedEnd = start; o.compressedEnd+pageSize <= log.end; o.compressedEnd += pageSize {
		pages = append(pages, h.getCompressedPage(log, o.compressedEnd))
	}
	h.RunInParallel(func() {
		for _, page := range pages {
			page.getSegment()
		}
	})
}

// compressAppend returns the compressed form of a message that consists of prefix and the bytes [from, to) of log, which include a full page.
func (h *Host) compressAppend(prefix []byte, log *pagedLog, from, to uint64) []byte {
	pagesStart, pagesEnd := roundUpToPage(from), to/pageSize*pageSize
	h.data = log.read(append(h.data[:0], prefix...), from, pagesStart)
	first := link.CompressSegment(h.data)
	h.data = log.read(h.data[:0], pagesEnd, to)
	segments := append(make([]link.Segment, 0, 2+(pagesEnd-pagesStart)/pageSize), link.CompressSegment(h.data))
	// A task that is still running works in the opposite direction.
	for end := pagesEnd; end > pagesStart; end -= pageSize {
		segments = append(segments, h.getCompressedPage(log, end-pageSize).getSegment())
	}
	segments = append(segments, first)
	slices.Reverse(segments)
	h.message = link.AppendSegments(h.message[:0], segments)
	return h.message
}
