package forward

// The readings of watch_relay.go would be most of the messages of a district, which has a call for each tile. A pairing holds for
// any call between the same two processes. One call to each node therefore sends them, and that node applies them to all.

import (
	"sync"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ClockSenders chooses, for each node, the call of one district that sends the readings. The zero value is ready for use.
type ClockSenders struct{ turnsByNode sync.Map }

// getTurn returns a channel of capacity 1, which the sender fills. Without a district, every call is a sender.
func (s *ClockSenders) getTurn(target *topology.Peer) chan struct{} {
	if s == nil {
		return make(chan struct{}, 1)
	}
	turn, _ := s.turnsByNode.LoadOrStore(target.ID, make(chan struct{}, 1))
	return turn.(chan struct{})
}

// SharedClocks holds the latest pairing of each district that has calls at this node. The zero value is ready for use.
type SharedClocks struct {
	mutex sync.Mutex
	byID  map[uint64]*sharedClock
}

type sharedClock struct {
	pairing   atomic.Pointer[ClockPairing]
	callCount int
}

// Join returns the pairing of the calls with a DistrictPart.clock_id, or for 0 a new one. leave must follow.
func (c *SharedClocks) Join(id uint64) (pairing *atomic.Pointer[ClockPairing], leave func()) {
	if id == 0 {
		return new(atomic.Pointer[ClockPairing]), func() {}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byID == nil {
		c.byID = map[uint64]*sharedClock{}
	}
	if c.byID[id] == nil {
		c.byID[id] = new(sharedClock)
	}
	clock := c.byID[id]
	clock.callCount++
	return &clock.pairing, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		clock.callCount--
		if clock.callCount == 0 {
			delete(c.byID, id)
		}
	}
}
