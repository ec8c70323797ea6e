package version

import (
	"context"
	"sync/atomic"
)

// Latch holds the highest version whose finalization a process knows to have begun. It never falls, and any goroutine may use it.
//
// A node stores and relays logs without parsing them, so it may hold data of a version V before it has installed
// the revision that raises the version to V. The latch therefore travels ahead of that data:
//
//	controller       raises its latch to V, and later appends the revision to the cluster state's log
//	latched node     marks each datagram with V, and exchanges none with an executable that lacks V
//	receiver         raises its latch before it handles a marked datagram
//	latched store    renames a manifest of stored format V into place before it writes a block
//	restarted node   raises its latch to the format of the manifest
//
// Invariant: data of version V is only in processes whose latch, and in directories whose stored format, is at least V, so an earlier
// release never reads it. To the protocol, a node that still runs such a release is partitioned until it is upgraded.
//
// The revision follows once the latched tiles have exchanged their first marks, and may fail to commit. A latched controller
// then proposes the version of its latch again.
type Latch struct {
	// version spares each datagram the locks of exceeded.
	version atomic.Uint32
	// exceeded is indexed by version. An element is done once the latch is above that version.
	exceeded [Highest + 1]context.Context
	cancel   [Highest + 1]context.CancelFunc
}

// NewLatch returns a latch at Lowest, which is not set.
func NewLatch() *Latch {
	latch := new(Latch)
	for index := range latch.exceeded {
		latch.exceeded[index], latch.cancel[index] = context.WithCancel(context.Background())
	}
	latch.Raise(Lowest)
	return latch
}

// Raise has no effect unless target, which must not exceed Highest, is above the latch's version.
func (l *Latch) Raise(target Cluster) {
	for current := l.GetVersion(); current < target; current = l.GetVersion() {
		if l.version.CompareAndSwap(uint32(current), uint32(target)) {
			for _, cancel := range l.cancel[current:target] {
				cancel()
			}
		}
	}
}

// Set raises the latch to Highest.
func (l *Latch) Set() { l.Raise(Highest) }

// GetVersion returns a value from Lowest to Highest.
func (l *Latch) GetVersion() Cluster { return Cluster(l.version.Load()) }

// IsSet reports whether the latch is above Lowest.
func (l *Latch) IsSet() bool { return l.GetVersion() > Lowest }

// CallWhenAbove is context.AfterFunc for the time at which the latch exceeds limit, which must not exceed Highest.
func (l *Latch) CallWhenAbove(limit Cluster, function func()) (stop func() bool) {
	return context.AfterFunc(l.exceeded[limit], function)
}
