// Package wait holds the waits that the end of a context interrupts. Each then returns the context's cause.
package wait

import (
	"context"
	"time"
)

// Receive returns the next value of channel.
func Receive[Value any](ctx context.Context, channel <-chan Value) (value Value, _ error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// Sleep returns after duration.
func Sleep(ctx context.Context, duration time.Duration) error {
	_, err := Receive(ctx, time.After(duration))
	return err
}

// Signal wakes one goroutine. Notifications that it has not consumed yet merge into one.
type Signal chan struct{}

// NewSignal returns a Signal without a notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify does not block.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait consumes a notification.
func (s Signal) Wait(ctx context.Context) error {
	_, err := Receive(ctx, s)
	return err
}

// SignalBatch postpones the notifications of one goroutine. The zero value is empty.
type SignalBatch struct{ signals []Signal }

// Add makes the next NotifyAll notify signal.
func (b *SignalBatch) Add(signal Signal) {
	if len(b.signals) == 0 || b.signals[len(b.signals)-1] != signal {
		b.signals = append(b.signals, signal)
	}
}

// NotifyAll empties the batch.
func (b *SignalBatch) NotifyAll() {
	for _, signal := range b.signals {
		signal.Notify()
	}
	clear(b.signals)
	b.signals = b.signals[:0]
}
