package quota

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// While a Memory is contended, it evicts each holder whose client has taken nothing during
	// maxStalledScanCount scans in a row.
	scanInterval        = 100 * time.Millisecond
	maxStalledScanCount = 5
	// MinEvictedBytes spares the holders whose eviction would free little.
	MinEvictedBytes = 16 << 10
	// progressBytes is the part of a response whose transfer counts as progress.
	progressBytes = 64 << 10
	// pollInterval is the delay between two attempts of a holder that waits for memory.
	pollInterval = 5 * time.Millisecond
)

// Memory is a quota on what clients have not received yet. Clients that stop reading cannot keep it from others.
type Memory struct {
	*Limit
	// encoded is the part of the usage that BeginEncoding has admitted.
	encoded *Limit
	// remainingScanCount is above 0 while the goroutine of evictStalledHolders runs.
	remainingScanCount atomic.Int32

	mutex   sync.Mutex
	holders map[*Holder]struct{}
}

// NewMemory returns an unused Memory.
func NewMemory(name string, capacity int64) *Memory {
	return &Memory{Limit: NewLimit(name, capacity), encoded: NewLimit(name, capacity), holders: map[*Holder]struct{}{}}
}

// Holder is the share of a Memory that one call, watch or connection holds.
type Holder struct {
	// Weight is what each held byte costs. It is 1 unless it is set before the first use.
	Weight int
	memory *Memory
	// getProgress returns a number that changes while the client reads. evict makes the holder close soon.
	getProgress func() uint64
	evict       func()
	ownProgress atomic.Uint64
	// Only evictStalledHolders uses these.
	lastProgress     uint64
	stalledScanCount int

	mutex     sync.Mutex
	heldBytes int
	isClosed  bool
}

// NewHolder returns a holder that the caller must close.
func (m *Memory) NewHolder(getProgress func() uint64, evict func()) *Holder {
	holder := &Holder{Weight: 1, memory: m, getProgress: getProgress, evict: evict}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders[holder] = struct{}{}
	return holder
}

// Reserve takes size bytes, or returns a refusal.
func (h *Holder) Reserve(size int) error {
	if err := h.memory.Extend(h.Weight*h.HeldBytes(), h.Weight*size); err != nil {
		h.memory.reportContention()
		return err
	}
	h.Add(size)
	h.memory.Release(h.Weight * size)
	return nil
}

// Add takes size bytes even beyond the capacity, or returns them if size is negative.
func (h *Holder) Add(size int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isClosed {
		h.heldBytes += size
		h.memory.Usage.Add(int64(h.Weight * size))
	}
}

// RecordProgress postpones an eviction, as the client's reading does.
func (h *Holder) RecordProgress() { h.ownProgress.Add(1) }

// WaitAndAdd is Add, once CheckExhausted no longer holds.
func (h *Holder) WaitAndAdd(ctx context.Context, size int) error {
	return h.waitUntil(ctx, func() bool {
		h.memory.mutex.Lock()
		defer h.memory.mutex.Unlock()
		if h.CheckExhausted() {
			return false
		}
		h.Add(size)
		return true
	})
}

// BeginEncoding waits until size of the held bytes may be encoded. Add can exceed the capacity many times over, since many
// holders get one shared snapshot at once; their encodings are not shared. EndEncoding must follow, unless ctx ends first.
func (h *Holder) BeginEncoding(ctx context.Context, size int) error {
	return h.waitUntil(ctx, func() bool { return h.memory.encoded.Reserve(h.Weight*size) == nil })
}

// EndEncoding follows the write of what was encoded.
func (h *Holder) EndEncoding(size int) { h.memory.encoded.Release(h.Weight * size) }

// waitUntil keeps the holder from being evicted meanwhile, since its client is not at fault.
func (h *Holder) waitUntil(ctx context.Context, isAdmitted func() bool) (err error) {
	for err == nil && !isAdmitted() {
		h.RecordProgress()
		h.memory.reportContention()
		err = wait.Sleep(ctx, pollInterval)
	}
	return err
}

// HeldBytes returns the size of the share.
func (h *Holder) HeldBytes() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.heldBytes
}

// Close returns all that the holder has. h may be nil.
func (h *Holder) Close() {
	if h == nil {
		return
	}
	h.mutex.Lock()
	h.memory.Release(h.Weight * h.heldBytes)
	h.heldBytes, h.isClosed = 0, true
	h.mutex.Unlock()
	h.memory.mutex.Lock()
	defer h.memory.mutex.Unlock()
	delete(h.memory.holders, h)
}

// CheckExhausted reports whether the memory is used up, which counts as contention.
func (h *Holder) CheckExhausted() bool {
	m := h.memory
	isExhausted := m.Usage.Load() > m.Capacity
	if isExhausted {
		m.reportContention()
	}
	return isExhausted
}

// reportContention does not block, so the event loop may call it.
func (m *Memory) reportContention() {
	if m.remainingScanCount.Swap(maxStalledScanCount+1) == 0 {
		go m.evictStalledHolders()
	}
}

func (m *Memory) evictStalledHolders() {
	for isLast := false; !isLast; isLast = m.remainingScanCount.Add(-1) == 0 {
		time.Sleep(scanInterval)
		m.mutex.Lock()
		holders := slices.Collect(maps.Keys(m.holders))
		m.mutex.Unlock()
		for _, holder := range holders {
			if progress := holder.getProgress() + holder.ownProgress.Load(); progress != holder.lastProgress || holder.HeldBytes() < MinEvictedBytes {
				holder.lastProgress, holder.stalledScanCount = progress, 0
			} else if holder.stalledScanCount++; holder.stalledScanCount == maxStalledScanCount {
				m.RefusalCount.Add(1)
				// Unless contention is reported again, the holder that takes the freed memory must not be evicted too.
				m.remainingScanCount.Store(1)
				holder.evict()
			}
		}
	}
}

// WriteInParts writes data, and raises progress after each part.
func WriteInParts(writer io.Writer, data []byte, progress *atomic.Uint64) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var size int
		size, err = writer.Write(data[writtenCount:min(writtenCount+progressBytes, len(data))])
		writtenCount += size
		progress.Add(1)
	}
	return writtenCount, err
}
