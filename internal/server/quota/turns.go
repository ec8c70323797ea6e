package quota

import "sync"

// Hundreds of stalled watchers of one overlap take many rounds of evictions, since only those that the memory admits can be seen
// to stall. An account whose group holds nothing may therefore exceed the capacity. The watcher of another overlap then waits
// for none of them. At most maxTurnCount accounts do so at once, each until it has sent what it holds.
const maxTurnCount = 4

type turns struct {
	mutex sync.Mutex
	// holderCounts counts, by group, the accounts that hold at least MinEvictedBytes.
	holderCounts map[uint64]int
	byGroup      map[uint64]*Account
}

func newTurns() *turns { return &turns{holderCounts: map[uint64]int{}, byGroup: map[uint64]*Account{}} }

// takeTurn reports whether the account may exceed the capacity.
func (a *Account) takeTurn() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t := a.memory.turns
	t.mutex.Lock()
	defer t.mutex.Unlock()
	otherCount := t.holderCounts[a.Group] + t.holderCounts[0]
	if a.reservedBytes >= MinEvictedBytes {
		otherCount--
	}
	if a.Group != 0 && !a.isClosed && otherCount == 0 && t.byGroup[a.Group] == nil && len(t.byGroup) < maxTurnCount {
		t.byGroup[a.Group], a.hasTurn = a, true
	}
	return a.hasTurn
}

// setReservedBytes needs the account's mutex.
func (a *Account) setReservedBytes(size int) {
	wasHolder, isHolder := a.reservedBytes >= MinEvictedBytes, size >= MinEvictedBytes
	a.reservedBytes = size
	endsTurn := a.hasTurn && size == 0
	if wasHolder == isHolder && !endsTurn {
		return
	}
	t := a.memory.turns
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case wasHolder == isHolder:
	case isHolder:
		t.holderCounts[a.Group]++
	case t.holderCounts[a.Group] > 1:
		t.holderCounts[a.Group]--
	default:
		delete(t.holderCounts, a.Group)
	}
	if endsTurn {
		a.hasTurn = false
		delete(t.byGroup, a.Group)
	}
}

// MustWait is CheckExhausted, except that it is false during the account's turn. The caller must then Add something.
func (a *Account) MustWait() bool { return a.CheckExhausted() && !a.takeTurn() }
