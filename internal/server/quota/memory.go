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
	// While a Memory is contended, it evicts each account whose client has taken nothing during
	// maxStalledScanCount scans in a row.
	scanInterval        = 100 * time.Millisecond
	maxStalledScanCount = 5
	// MinEvictedBytes spares the accounts whose eviction would free little.
	MinEvictedBytes = 8 << 10
	// An account of up to maxSmallBytes may exceed the capacity by 1/headroomDivisor, so that large messages do not refuse small ones.
	maxSmallBytes, headroomDivisor = 64 << 10, 4
	// WaitAndHold admits up to maxHeadroomHoldBytes to such a headroom, which larger holds cannot take.
	maxHeadroomHoldBytes = 2 << 20
	// Backlogs take at most 1/backlogDivisor of the capacity from Reserve. They may still grow until the memory is used up, because a
	// stream that stopped earlier would start the requests late that have arrived.
	backlogDivisor = 2
	// progressBytes is the part of a response whose transfer counts as progress.
	progressBytes = 64 << 10
	// pollInterval is the delay between two attempts of an account that waits for memory.
	pollInterval = 5 * time.Millisecond
)

// Memory is a quota on messages in transit. Clients that stop reading or sending cannot keep it from others.
type Memory struct {
	*Limit
	// encoded is the part of the usage that BeginEncoding has admitted.
	encoded *Limit
	// headroom is the part that WaitAndHold has admitted beyond the capacity.
	headroom *Limit
	// backlogUsage is the part of the usage that accounts with IsBacklog hold.
	backlogUsage atomic.Int64
	// remainingScanCount is above 0 while the goroutine of evictStalledAccounts runs.
	remainingScanCount atomic.Int32

	mutex    sync.Mutex
	accounts map[*Account]struct{}
	turns    *turns
}

// NewMemory returns an unused Memory.
func NewMemory(name string, capacity int64) *Memory {
	return &Memory{
		Limit: NewLimit(name, capacity), encoded: NewLimit(name, capacity), headroom: NewLimit(name, capacity/headroomDivisor),
		accounts: map[*Account]struct{}{}, turns: newTurns(),
	}
}

// Account is the share of a Memory that one call, watch or connection holds.
type Account struct {
	// Weight is what each held byte costs. It is 1 unless it is set before the first use.
	Weight int
	// IsBacklog marks an account that grows by Add for as long as the memory is not used up. It is set like Weight.
	IsBacklog bool
	// Group is equal for the accounts that hold the same content, or 0 if that may be any; see turns.go. It is set like Weight.
	Group  uint64
	memory *Memory
	// getProgress returns a number that changes while the client reads. evict makes the account close soon.
	getProgress func() uint64
	evict       func()
	ownProgress atomic.Uint64
	// IsEvictedWhenSmall lifts MinEvictedBytes, for accounts that are numerous enough to use up the memory below it.
	IsEvictedWhenSmall atomic.Bool
	// Only evictStalledAccounts uses these.
	lastProgress     uint64
	stalledScanCount int

	mutex             sync.Mutex
	reservedBytes     int
	isClosed, hasTurn bool
}

// NewAccount returns an account that the caller must close.
func (m *Memory) NewAccount(getProgress func() uint64, evict func()) *Account {
	account := &Account{Weight: 1, memory: m, getProgress: getProgress, evict: evict}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.accounts[account] = struct{}{}
	return account
}

// Reserve takes size bytes, or returns a refusal.
func (a *Account) Reserve(size int) error {
	reservedBytes, capacity := a.ReservedBytes(), a.memory.Capacity
	if reservedBytes+size <= maxSmallBytes {
		capacity += capacity / headroomDivisor
	}
	capacity += max(a.memory.backlogUsage.Load()-a.memory.Capacity/backlogDivisor, 0)
	if err := a.memory.extendWithin(capacity, a.Weight*reservedBytes, a.Weight*size); err != nil {
		a.memory.reportContention()
		return err
	}
	a.Add(size)
	a.memory.Release(a.Weight * size)
	a.CheckExhausted()
	return nil
}

// Add takes size bytes even beyond the capacity, or returns them if size is negative.
func (a *Account) Add(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.addBytes(size)
	}
}

// addBytes needs the account's mutex.
func (a *Account) addBytes(size int) {
	a.setReservedBytes(a.reservedBytes + size)
	a.memory.Usage.Add(int64(a.Weight * size))
	if a.IsBacklog {
		a.memory.backlogUsage.Add(int64(a.Weight * size))
	}
}

// RecordProgress postpones an eviction, as the client's reading does.
func (a *Account) RecordProgress() { a.ownProgress.Add(1) }

// WaitAndAdd is Add, once MustWait no longer holds.
func (a *Account) WaitAndAdd(ctx context.Context, size int) error {
	return a.waitUntil(ctx, func() bool { return a.tryAdd(size) })
}

// WaitAndHold is WaitAndAdd until release, except that a small size need not wait for the slow readers of large ones.
func (a *Account) WaitAndHold(ctx context.Context, size int) (release func(), err error) {
	headroomBytes := 0
	err = a.waitUntil(ctx, func() bool {
		if a.tryAdd(size) {
			return true
		}
		if size > maxHeadroomHoldBytes || a.memory.shared.checkExceeded() || a.memory.headroom.Reserve(size) != nil {
			return false
		}
		headroomBytes = size
		a.Add(size)
		return true
	})
	if err != nil {
		return nil, err
	}
	return func() {
		a.Add(-size)
		a.memory.headroom.Release(headroomBytes)
	}, nil
}

func (a *Account) tryAdd(size int) bool {
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	if a.MustWait() {
		return false
	}
	a.Add(size)
	return true
}

// BeginEncoding waits until size of the held bytes may be encoded. Add can exceed the capacity many times over, since many
// accounts get one shared snapshot at once; their encodings are not shared. EndEncoding must follow, unless ctx ends first.
func (a *Account) BeginEncoding(ctx context.Context, size int) error {
	return a.waitUntil(ctx, func() bool {
		if a.memory.encoded.Reserve(a.Weight*size) == nil {
			return true
		}
		if !a.takeTurn() {
			return false
		}
		a.memory.encoded.Usage.Add(int64(a.Weight * size))
		return true
	})
}

// EndEncoding follows the write of what was encoded.
func (a *Account) EndEncoding(size int) { a.memory.encoded.Release(a.Weight * size) }

// waitUntil keeps the account from being evicted meanwhile, since its client is not at fault.
func (a *Account) waitUntil(ctx context.Context, isAdmitted func() bool) (err error) {
	for err == nil && !isAdmitted() {
		a.RecordProgress()
		a.memory.reportContention()
		err = wait.Sleep(ctx, pollInterval)
	}
	return err
}

// ReservedBytes returns the size of the share.
func (a *Account) ReservedBytes() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reservedBytes
}

// Close returns all that the account has. It does nothing for nil.
func (a *Account) Close() {
	if a == nil {
		return
	}
	a.mutex.Lock()
	a.addBytes(-a.reservedBytes)
	a.isClosed = true
	a.mutex.Unlock()
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	delete(a.memory.accounts, a)
}

// CheckExhausted reports whether the memory is used up, which counts as contention.
func (a *Account) CheckExhausted() bool {
	m := a.memory
	usage := m.Usage.Load()
	isExhausted := usage > m.Capacity || usage > 0 && m.shared.checkExceeded()
	if isExhausted {
		m.reportContention()
	}
	return isExhausted
}

// reportContention does not block, so the event loop may call it.
func (m *Memory) reportContention() {
	if m.remainingScanCount.Swap(maxStalledScanCount+1) == 0 {
		go m.evictStalledAccounts()
	}
}

func (a *Account) isWorthEvicting() bool {
	size := a.ReservedBytes()
	return size >= MinEvictedBytes || size > 0 && a.IsEvictedWhenSmall.Load()
}

func (m *Memory) evictStalledAccounts() {
	for isLast := false; !isLast; isLast = m.remainingScanCount.Add(-1) == 0 {
		time.Sleep(scanInterval)
		m.mutex.Lock()
		accounts := slices.Collect(maps.Keys(m.accounts))
		m.mutex.Unlock()
		for _, account := range accounts {
			if progress := account.getProgress() + account.ownProgress.Load(); progress != account.lastProgress || !account.isWorthEvicting() {
				account.lastProgress, account.stalledScanCount = progress, 0
			} else if account.stalledScanCount++; account.stalledScanCount == maxStalledScanCount {
				m.RefusalCount.Add(1)
				// Unless contention is reported again, the account that takes the freed memory must not be evicted too.
				m.remainingScanCount.Store(1)
				account.evict()
			}
		}
	}
}

// Progress shows whether a client holds up a transfer.
type Progress struct {
	transferCount atomic.Int32
	stepCount     atomic.Uint64
}

// Load returns a number that stays the same only while a transfer is blocked.
func (p *Progress) Load() uint64 {
	if p.transferCount.Load() == 0 {
		return p.stepCount.Add(1)
	}
	return p.stepCount.Load()
}

// BeginTransfer precedes a read or write that may wait for the client.
func (p *Progress) BeginTransfer() { p.transferCount.Add(1) }

// EndTransfer follows it.
func (p *Progress) EndTransfer() {
	p.stepCount.Add(1)
	p.transferCount.Add(-1)
}

// WriteInParts writes data, and raises progress after each part.
func WriteInParts(writer io.Writer, data []byte, progress *Progress) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var size int
		progress.BeginTransfer()
		size, err = writer.Write(data[writtenCount:min(writtenCount+progressBytes, len(data))])
		progress.EndTransfer()
		writtenCount += size
	}
	return writtenCount, err
}
