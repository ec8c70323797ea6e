package district

// An agreed event waits until the source has delivered its version. If that takes too long, an event with cells is sent as
// unsettled. A heartbeat is omitted instead: the client's last agreed event is valid for two intervals, and the owner repeats
// the heartbeat from a later read. Unless one of those is covered in time, the agreement is withdrawn.

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// minWaitLimit replaces 0.6 heartbeat intervals as the limit of a wait, if that is shorter.
	minWaitLimit = 50 * time.Millisecond
	noDeadline   = time.Duration(math.MaxInt64)
)

// computeWaitDeadline ends a wait shortly before an agreed event would expire. The feed's other subjects wait too, so a long
// timeout must not delay their heartbeats.
func (w *watch) computeWaitDeadline(events []codec.WatchEvent) time.Duration {
	now := w.Now()
	deadline := now + max(w.heartbeatInterval*3/5, minWaitLimit)
	for index := range events {
		if event := &events[index]; event.Status == node.StatusAgreed && event.Expiry > now {
			deadline = min(deadline, event.Expiry-w.timeout/10)
		}
	}
	return deadline
}

// getWithdrawalDeadline leaves a withdrawal a fifth of an interval to reach the client before its second heartbeat is due.
func (w *watch) getWithdrawalDeadline(overlap *watchedOverlap) time.Duration {
	return overlap.sentAt + w.heartbeatInterval*9/5
}

// omitHeartbeat reports whether event, which checkCoverage has seen, is left out of the response.
func (w *watch) omitHeartbeat(overlap *watchedOverlap, event *codec.WatchEvent) bool {
	if !overlap.isWithheld || !overlap.isAgreed || event.ChangesCopy() || w.Now() >= w.getWithdrawalDeadline(overlap) {
		delete(w.omitted, overlap)
		return false
	}
	w.omitted[overlap] = struct{}{}
	return true
}

// sendDueWithdrawals unsettles the overlaps whose omitted heartbeats no covered one has followed in time.
func (w *watch) sendDueWithdrawals() error {
	var events []codec.WatchEvent
	now := w.Now()
	for overlap := range w.omitted {
		if now < w.getWithdrawalDeadline(overlap) {
			continue
		}
		if delete(w.omitted, overlap); overlap.isAgreed {
			events = append(events, overlap.withdrawAgreement())
		}
	}
	if len(events) == 0 {
		return nil
	}
	w.sentAt = now
	return w.Send(events, 0)
}

// withdrawAgreement returns the unsettled event without cells that the caller must send.
func (o *watchedOverlap) withdrawAgreement() codec.WatchEvent {
	o.isAgreed = false
	withdrawal := codec.NewUnreachableEvent(o.name, o.digest, false)
	withdrawal.Reason, withdrawal.District = agreement.ReasonBacklog, &codec.DistrictEvent{Tile: o.tile}
	return withdrawal
}

// findNextDeadline returns the node time at which a wait ends or a withdrawal is due, or noDeadline.
func (w *watch) findNextDeadline() time.Duration {
	deadline := noDeadline
	for _, waiting := range w.pending {
		deadline = min(deadline, waiting.deadline)
	}
	for overlap := range w.omitted {
		deadline = min(deadline, w.getWithdrawalDeadline(overlap))
	}
	return deadline
}
