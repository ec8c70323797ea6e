package version

import (
	"context"
	"sync/atomic"
)

// Latch records that a process knows of the finalization. It is never reset, and any goroutine may use it.
//
// A node stores and relays logs without parsing them, so it may hold data of version Highest before it has installed
// the revision that raises the version. The latch therefore travels ahead of that data:
//
//	controller       sets its latch, and later appends the revision to the cluster state's log
//	latched node     marks each datagram, and exchanges none with an executable of the previous release
//	receiver         sets its latch before it handles a marked datagram
//	latched store    renames a manifest of stored format 6 into place before it writes a block
//	restarted node   sets its latch if the manifest has that format
//
// Invariant: data of version Highest is only in latched processes and in directories of stored format 6, so the previous
// release never reads it. To the protocol, a node that still runs that release is partitioned until it is upgraded.
//
// The revision follows once the latched tiles have exchanged their first marks, and may fail to commit. A latched controller
// then proposes it again.
type Latch struct {
	// isSet spares each datagram the lock of done.
	isSet  atomic.Bool
	done   context.Context
	cancel context.CancelFunc
}

// NewLatch returns a latch that is not set.
func NewLatch() *Latch {
	latch := new(Latch)
	latch.done, latch.cancel = context.WithCancel(context.Background())
	return latch
}

// Set sets the latch.
func (l *Latch) Set() {
	if !l.IsSet() {
		l.isSet.Store(true)
		l.cancel()
	}
}

// IsSet reports whether Set has been called.
func (l *Latch) IsSet() bool { return l.isSet.Load() }

// AfterSet is context.AfterFunc for the latch.
func (l *Latch) AfterSet(function func()) (stop func() bool) {
	return context.AfterFunc(l.done, function)
}
