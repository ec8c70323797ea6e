package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Nobody waits for a broadcast at a tile that nobody reads, so its record leaves with the tile's next one, or in place of the
// next heartbeat. A line then pays for each write only the broadcast and its acknowledgement (journal/decisions/mixing.md).
//
// A client does not notice the delay: its first read waits for the commit, and its write supersedes the deferred cells.

const (
	// unreadDuration is the time after its last read from which a tile defers broadcasts.
	unreadDuration = 10 * time.Second
	// maxDeferredBytes bounds what the deferred cells add to a client's commit.
	maxDeferredBytes = 4 << 10
)

type deferredBroadcasts struct {
	broadcasts []order.Broadcast
	byteCount  int
	// unreadAt is the time from which the tile counts as unread.
	unreadAt time.Duration
	// timer bounds the delay if other tiles' appends make the heartbeats unnecessary.
	timer timer.Timer
	// pendingCount counts the batches of them that have been appended, and have not committed.
	pendingCount int
}

// RecoverBroadcasts makes the overlaps deliver the broadcasts that the previous owner of tile had not committed or forwarded.
func (h *Host) RecoverBroadcasts(tile *topology.LocalTile) {
	for _, strip := range tile.Strips {
		h.Broadcaster.SuspectLoss(strip)
	}
}

// deferBroadcast reports whether it has taken broadcast.
func (t *ownedTile) deferBroadcast(broadcast order.Broadcast) bool {
	d, h, strip := &t.deferred, t.host, broadcast.Strip
	if len(t.watches) > 0 || h.Clock.Now < d.unreadAt || t.CheckWritable() != nil ||
		slices.ContainsFunc(strip.OverlapIndexes, func(index int32) bool { return t.endpoints.Endpoints[index].IsInUse() }) {
		return false
	}
	for _, update := range broadcast.Updates {
		d.byteCount += len(update.Cell.Key) + update.EstimateUnknownBytes()
	}
	d.broadcasts = append(d.broadcasts, broadcast)
	if d.timer.SetNoLaterThan(h.Clock.Now + h.HeartbeatInterval); d.byteCount > maxDeferredBytes {
		t.commitDeferredBroadcasts()
	}
	return true
}

func (t *ownedTile) commitDeferredBroadcasts() {
	d := &t.deferred
	if len(d.broadcasts) == 0 {
		return
	}
	broadcasts := d.broadcasts
	d.broadcasts, d.byteCount = nil, 0
	d.timer.Stop()
	for _, broadcast := range broadcasts {
		t.learnBroadcast(broadcast, func() {})
	}
	d.pendingCount++
	t.AfterCommit(finishFunc(func(error) { d.pendingCount-- }))
}

// PrepareHeartbeat implements replication.StateMachine.
func (t *ownedTile) PrepareHeartbeat() { t.commitDeferredBroadcasts() }

// markRead ends the deferral for a client that reads or watches the tile.
func (t *ownedTile) markRead() {
	t.deferred.unreadAt = t.host.Clock.Now + unreadDuration
	t.commitDeferredBroadcasts()
}
