// Package quota holds the node-wide limits on what clients may use: counts, memory and connections.
package quota

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// Limit is a limit that refuses instead of waiting. It takes no lock, so the event loop may Release.
type Limit struct {
	Name     string
	Capacity int64
	Overload *node.Error
	// MaxSoleAmount limits what the only user may take beyond Capacity.
	MaxSoleAmount int64
	Usage         atomic.Int64
	RefusalCount  atomic.Uint64
	// shared is nil unless ShareCapacity has set it.
	shared *sharedLimit
}

// NewLimit returns an unused limit. Its name appears in refusals and metrics.
func NewLimit(name string, capacity int64) *Limit {
	return &Limit{Name: name, Capacity: capacity, MaxSoleAmount: math.MaxInt64, Overload: newOverload(name, capacity)}
}

func newOverload(name string, capacity int64) *node.Error {
	return &node.Error{
		Code:      node.CodeResourceExhausted,
		IsRefused: true,
		Message:   fmt.Sprintf("the node is overloaded: %s would exceed the limit of %d; retry later", name, capacity),
	}
}

// Reserve takes amount, or returns a refusal. An unused Limit admits up to MaxSoleAmount, so that a response
// larger than the capacity can still be read.
func (q *Limit) Reserve(amount int) error { return q.Extend(0, amount) }

// Extend is Reserve for a caller that holds reservedAmount already, which does not count as use by others.
func (q *Limit) Extend(reservedAmount, amount int) error {
	return q.extendWithin(q.Capacity, reservedAmount, amount)
}

func (q *Limit) extendWithin(capacity int64, reservedAmount, amount int) error {
	var refusal error
	if usage := q.Usage.Add(int64(amount)); usage > capacity && usage > min(int64(reservedAmount+amount), q.MaxSoleAmount) {
		refusal = q.Overload
	} else if q.shared.checkExceeded() {
		refusal = q.shared.overload
	}
	if refusal != nil {
		q.Release(amount)
		q.RefusalCount.Add(1)
	}
	return refusal
}

// Release returns what Reserve has taken.
func (q *Limit) Release(amount int) { q.Usage.Add(-int64(amount)) }
