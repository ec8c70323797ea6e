package server

import (
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While a responseMemory is contended, it evicts each holder whose client has taken nothing during
	// maxStalledScanCount scans in a row.
	scanInterval        = 100 * time.Millisecond
	maxStalledScanCount = 5
	// minEvictedBytes spares the holders whose eviction would free little.
	minEvictedBytes = 16 << 10
	// progressBytes is the part of a response whose transfer counts as progress.
	progressBytes = 64 << 10
)

// responseMemory is a quota on what clients have not received yet. Clients that stop reading cannot keep it from others.
type responseMemory struct {
	*quota
	// remainingScanCount is above 0 while the goroutine of evictStalledHolders runs.
	remainingScanCount atomic.Int32

	mutex   sync.Mutex
	holders map[*memoryHolder]struct{}
}

func newResponseMemory(name string, capacity int64) *responseMemory {
	return &responseMemory{quota: newQuota(name, capacity), holders: map[*memoryHolder]struct{}{}}
}

// memoryHolder is the share of a responseMemory that one call, watch or connection holds.
type memoryHolder struct {
	memory *responseMemory
	// getProgress returns a number that changes while the client reads. evict makes the holder close soon.
	getProgress func() uint64
	evict       func()
	// Only evictStalledHolders uses these.
	lastProgress     uint64
	stalledScanCount int

	mutex     sync.Mutex
	heldBytes int
	isClosed  bool
}

// newHolder returns a holder that the caller must close.
func (m *responseMemory) newHolder(getProgress func() uint64, evict func()) *memoryHolder {
	holder := &memoryHolder{memory: m, getProgress: getProgress, evict: evict}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders[holder] = struct{}{}
	return holder
}

// reserve takes size bytes, or returns a refusal.
func (h *memoryHolder) reserve(size int) error {
	if err := h.memory.reserve(size); err != nil {
		h.memory.reportContention()
		return err
	}
	h.add(size)
	h.memory.release(size)
	return nil
}

// add takes size bytes even beyond the capacity, or returns them if size is negative.
func (h *memoryHolder) add(size int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isClosed {
		h.heldBytes += size
		h.memory.usage.Add(int64(size))
	}
}

// addUnlessExhausted is add, and reports so, unless checkExhausted holds.
func (h *memoryHolder) addUnlessExhausted(size int) bool {
	h.memory.mutex.Lock()
	defer h.memory.mutex.Unlock()
	if h.memory.checkExhausted() {
		return false
	}
	h.add(size)
	return true
}

func (h *memoryHolder) getHeldBytes() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.heldBytes
}

// close returns all that the holder has. h may be nil.
func (h *memoryHolder) close() {
	if h == nil {
		return
	}
	h.mutex.Lock()
	h.memory.release(h.heldBytes)
	h.heldBytes, h.isClosed = 0, true
	h.mutex.Unlock()
	h.memory.mutex.Lock()
	defer h.memory.mutex.Unlock()
	delete(h.memory.holders, h)
}

// checkExhausted reports whether the memory is used up, which counts as contention.
func (m *responseMemory) checkExhausted() bool {
	isExhausted := m.usage.Load() > m.capacity
	if isExhausted {
		m.reportContention()
	}
	return isExhausted
}

// reportContention does not block, so the event loop may call it.
func (m *responseMemory) reportContention() {
	if m.remainingScanCount.Swap(maxStalledScanCount+1) == 0 {
		go m.evictStalledHolders()
	}
}

func (m *responseMemory) evictStalledHolders() {
	for isLast := false; !isLast; isLast = m.remainingScanCount.Add(-1) == 0 {
		time.Sleep(scanInterval)
		m.mutex.Lock()
		holders := slices.Collect(maps.Keys(m.holders))
		m.mutex.Unlock()
		for _, holder := range holders {
			if progress := holder.getProgress(); progress != holder.lastProgress || holder.getHeldBytes() < minEvictedBytes {
				holder.lastProgress, holder.stalledScanCount = progress, 0
			} else if holder.stalledScanCount++; holder.stalledScanCount == maxStalledScanCount {
				m.refusalCount.Add(1)
				// Unless contention is reported again, the holder that takes the freed memory must not be evicted too.
				m.remainingScanCount.Store(1)
				holder.evict()
			}
		}
	}
}

// writeInParts writes data, and raises progress after each part.
func writeInParts(writer io.Writer, data []byte, progress *atomic.Uint64) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var size int
		size, err = writer.Write(data[writtenCount:min(writtenCount+progressBytes, len(data))])
		writtenCount += size
		progress.Add(1)
	}
	return writtenCount, err
}
