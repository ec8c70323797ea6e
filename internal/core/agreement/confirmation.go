package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// pairingState tells whether this owner has been confirmed since it learned of the neighbour's owner epoch.
type pairingState uint8

const (
	pairingNone pairingState = iota
	pairingConfirming
	pairingComplete
)

// confirmation is an endpoint's part in proving that both of its tiles still have the owners that exchange messages.
type confirmation struct {
	pairing pairingState
	// confirmedID is the neighbour's last message after which this owner has been confirmed, and
	// requestedID the last for which a confirmation has begun.
	confirmedID, requestedID uint64
	// mayDelayReply reports that the neighbour's last message waits for nothing but the confirmation.
	mayDelayReply bool
	// isReplyDelayed reports that the next message has waited for a confirmation or a commit.
	isReplyDelayed bool

	separateConfirmation
}

// pair reports whether the endpoint may send to the neighbour's present owner. If not, it marks the endpoint dirty once it may.
func (e *Endpoint) pair() bool {
	switch owner, resetCount := e.tile.owner, e.resetCount; {
	case e.pairing == pairingComplete:
	case owner.IsConfirmedSince(e.neighbour.entry.LearnedTime):
		e.pairing = pairingComplete
	case e.pairing == pairingNone:
		e.pairing, e.isReplyDelayed = pairingConfirming, true
		owner.Confirm(func(bool) {
			if e.pairing == pairingConfirming && e.resetCount == resetCount {
				e.pairing = pairingNone
			}
			e.markDirty()
		})
	}
	return e.pairing == pairingComplete
}

// confirmFor starts the confirmation that a read or a watch of the neighbour needs.
func (e *Endpoint) confirmFor(message *wire.Exchange, hasCells bool) {
	e.mayDelayReply = message.IsRound && !hasCells && message.Ranges == nil
	if message.ConfirmID <= e.requestedID && (!message.IsRound || e.tile.isLeased()) {
		return
	}
	id, resetCount := message.ID, e.resetCount
	e.requestedID = id
	e.tile.owner.Confirm(func(isConfirmed bool) {
		switch {
		case resetCount != e.resetCount:
			return
		case isConfirmed:
			e.confirmedID = max(e.confirmedID, id)
		case e.requestedID == id:
			e.requestedID = e.confirmedID
		}
		e.isReplyDelayed = e.isReplyDelayed || e.isReplyPending()
		e.markDirty()
	})
}

// isReplyDue reports that the neighbour waits for a message that would be of use to it now.
func (e *Endpoint) isReplyDue() bool {
	return e.isReplyPending() && (!e.mayDelayReply || e.confirmedID >= e.requestedID)
}

// getConfirmID returns the message after which the neighbour must confirm its ownership for the open reads.
func (e *Endpoint) getConfirmID() uint64 {
	for _, r := range slices.Backward(e.reads) {
		if r.state == readUnconfirmed && e.engine.Clock.Now >= r.separateUntil {
			return r.minID
		}
	}
	return 0
}
