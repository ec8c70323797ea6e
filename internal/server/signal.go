package server

import (
	"context"
)

// signal wakes one goroutine. Notifications that it has not consumed yet merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait consumes a notification, or returns the cause of the end of ctx.
func (s signal) wait(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
