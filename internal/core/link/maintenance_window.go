package link

import "time"

const (
	minMaintenanceBytes = 2 << 10
	maxMaintenanceBytes = 256 << 10
	// maxMaintenanceDelay is the queueing delay above which the window is halved.
	maxMaintenanceDelay = 25 * time.Millisecond
	// After maintenanceIdleTimeout without use, the window no longer describes the link and returns to its minimum.
	maintenanceIdleTimeout = time.Second
)

// MaintenanceWindow bounds the uncommitted bytes that all tiles of a node together add to the commit class beyond
// the share that their clients' writes have earned. It adapts to the link, so that commits are not delayed much.
type MaintenanceWindow struct {
	limitBytes, pendingBytes uint64
	releasedAt               time.Duration
}

// AcquireBytes returns the part of byteCount that the window permits now, which may be 0.
func (w *MaintenanceWindow) AcquireBytes(byteCount uint64, now time.Duration) uint64 {
	if w.limitBytes == 0 || w.pendingBytes == 0 && now-w.releasedAt > maintenanceIdleTimeout {
		w.limitBytes = minMaintenanceBytes
	}
	byteCount = min(byteCount, w.limitBytes-min(w.pendingBytes, w.limitBytes))
	w.pendingBytes += byteCount
	return byteCount
}

// CancelBytes returns a result of AcquireBytes that nothing has used.
func (w *MaintenanceWindow) CancelBytes(byteCount uint64) { w.pendingBytes -= byteCount }

// ReleaseBytes returns a result of AcquireBytes, whose commit took queueDelay longer than the fastest comparable one.
func (w *MaintenanceWindow) ReleaseBytes(byteCount uint64, queueDelay, now time.Duration) {
	if byteCount == 0 {
		return
	}
	if queueDelay > maxMaintenanceDelay {
		w.limitBytes = max(w.limitBytes/2, minMaintenanceBytes)
	} else if 2*w.pendingBytes > w.limitBytes {
		w.limitBytes = min(w.limitBytes+byteCount/2, maxMaintenanceBytes)
	}
	w.pendingBytes, w.releasedAt = w.pendingBytes-byteCount, now
}
