package replication

import "time"

// A busy machine pays more for each disk write and datagram than for their bytes. If its backups are remote, it has two kinds
// of slack (journal/decisions/peer-traffic.md):
//
//   - A record commits only after a round trip, so the owner's own disk write may wait for one that another node needs at once.
//   - No commit waits for the secondary, whose batches can be rarer and fuller.

const (
	// diskDelayMargin is by how much the owner's disk write should precede the earliest acknowledgement.
	diskDelayMargin = time.Millisecond
	// maxDiskDelay bounds the added time until a stalled disk is noticed.
	maxDiskDelay = 20 * time.Millisecond
	// These replace busyLazyDelay and maxLazyBytes. The delay divides minBusyLazyAge, so that no tile's secondary lags more.
	remoteLazyDelay    = minBusyLazyAge / 2
	maxRemoteLazyBytes = 8 << 10
)

func (c *contact) isRemoteFromBusyNode() bool { return c.host.IsBusy && c.isRemote() }

// getMaxDiskDelay returns the time within which a new record must be durable on this node, so as not to delay its commit.
func (o *Owner) getMaxDiskDelay() time.Duration {
	if !o.primary.isRemoteFromBusyNode() {
		return 0
	}
	return min(o.primary.roundTrip.Minimum()-diskDelayMargin, maxDiskDelay)
}

func (c *contact) getBusyLazyDelay() time.Duration {
	if c.isRemoteFromBusyNode() {
		return remoteLazyDelay
	}
	return busyLazyDelay
}

func (c *contact) getMaxLazyBytes() uint64 {
	if c.isRemoteFromBusyNode() {
		return maxRemoteLazyBytes
	}
	return maxLazyBytes
}
