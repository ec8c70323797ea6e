package client

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

// refusalLifetime is short beside the start of a node, and delays the first connection to it by at most that.
const refusalLifetime = 50 * time.Millisecond

// refusedDials remembers the addresses that have just refused a connection. Each retry of each tile would otherwise dial a killed
// node again, a thousand times in one failover (journal/decisions/failover-load.md).
type refusedDials struct {
	refusals sync.Map // address to dialRefusal
}

type dialRefusal struct {
	err       error
	expiresAt time.Time
}

// findRefusal returns the error of a dial that address has refused within refusalLifetime, or nil.
func (d *refusedDials) findRefusal(address string) error {
	value, exists := d.refusals.Load(address)
	if !exists {
		return nil
	}
	if refusal := value.(dialRefusal); time.Now().Before(refusal.expiresAt) {
		return refusal.err
	}
	d.refusals.Delete(address)
	return nil
}

// recordResult takes the error of a request to address, which may be nil.
func (d *refusedDials) recordResult(address string, err error) {
	if errors.Is(err, syscall.ECONNREFUSED) {
		d.refusals.Store(address, dialRefusal{err, time.Now().Add(refusalLifetime)})
	}
}
