package link

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// maxUnacknowledgedFragments is the size of a message that is sent once, with no acknowledgement.
	// At 2% loss it arrives whole 85% of the time, and its protocol retries otherwise.
	maxUnacknowledgedFragments = 8
	// maxTransferMissCount is the number of consecutive timeouts that ends a transfer.
	maxTransferMissCount = 6
)

// Transfer sends one large message in windows of fragments, and repeats only those that were lost.
//
// For a message of 300 fragments, of which number 7 is lost:
//
//	A -> B   Fragment 0 to 255        the last one has RequestsAck, and only it is repeated after a timeout
//	B -> A   FragmentAck(Base 7)      its bits list 8 to 255
//	A -> B   Fragment 7, 256 to 262   the window has moved to Base
//	B -> A   FragmentAck(Base 263)
//	A -> B   Fragment 263 to 299      B delivers the message
//	B -> A   FragmentAck(Base 300)    the transfer ends
type Transfer struct {
	link    *Link
	peer    *Peer
	class   wire.Class
	id      uint32
	message []byte
	count   uint32
	// received is the peer's last report, and next is the first fragment of this window not yet sent.
	received  wire.FragmentWindow
	next      uint32
	notBefore time.Duration
	missCount int
	ackTimer  timer.Timer
	// progressAt is when received last grew.
	progressAt time.Duration
}

// IsActive reports that fragments are still to be sent or acknowledged. It is false for nil.
func (t *Transfer) IsActive() bool { return t != nil && t.message != nil }

// GetProgress returns about the number of bytes that the peer lacks, and when that last fell. t must be active.
func (t *Transfer) GetProgress() (missingBytes uint64, progressAt time.Duration) {
	return uint64(int(t.count)-t.received.Count()) * wire.FragmentSize, t.progressAt
}

// Cancel abandons the transfer. It does nothing for nil.
func (t *Transfer) Cancel() {
	if t != nil {
		t.message = nil
		t.ackTimer.Stop()
	}
}

// startTransfer retains message.
func (l *Link) startTransfer(peer *Peer, class wire.Class, message []byte) *Transfer {
	l.nextTransferID++
	t := &Transfer{link: l, peer: peer, class: class, id: l.nextTransferID, message: message, count: countFragments(uint32(len(message)))}
	l.clock.Init(&t.ackTimer, t.handleTimeout)
	l.transfers = append(l.transfers, t)
	return t
}

func countFragments(size uint32) uint32 { return (size + wire.FragmentSize - 1) / wire.FragmentSize }

// SendFragments continues the transfers, oldest first, as far as the budgets allow. It then sends the
// probes of the congestion window, so it must be the last call before TakeDatagrams.
func (l *Link) SendFragments() {
	for _, t := range l.transfers {
		t.sendFragments()
	}
	l.transfers = slices.DeleteFunc(l.transfers, func(t *Transfer) bool { return !t.IsActive() })
	l.Window.sendProbes()
}

// findLastMissing returns the last fragment of the window that the peer lacks.
func (t *Transfer) findLastMissing() uint32 {
	last := min(t.received.Base+wire.WindowSize, t.count) - 1
	for last > t.received.Base && t.received.Contains(last) {
		last--
	}
	return last
}

func (t *Transfer) sendFragments() {
	if !t.IsActive() || t.ackTimer.IsArmed() {
		return
	}
	l, last := t.link, t.findLastMissing()
	isAcknowledged := t.count > maxUnacknowledgedFragments
	for ; t.next <= last; t.next++ {
		if t.next < last && t.received.Contains(t.next) {
			continue
		}
		if readyAt := max(l.Budgets[t.class].ReadyAt(), t.notBefore); readyAt > l.clock.Now {
			l.transferTimer.SetNoLaterThan(readyAt)
			return
		}
		offset := int(t.next) * wire.FragmentSize
		fragment := wire.Fragment{
			Transfer: t.id, TotalSize: uint32(len(t.message)), Index: t.next, RequestsAck: isAcknowledged && t.next == last,
			Data: t.message[offset:min(offset+wire.FragmentSize, len(t.message))],
		}
		l.scratch = fragment.Append(l.scratch[:0])
		l.pack(t.peer, t.class, l.scratch)
	}
	if isAcknowledged {
		t.ackTimer.SetAfter(t.peer.RoundTrip.GetTimeout(t.missCount))
	} else {
		t.Cancel()
	}
}

// handleTimeout repeats only the fragment that asks for the acknowledgement.
func (t *Transfer) handleTimeout() {
	t.next = t.findLastMissing()
	if t.missCount++; t.missCount >= maxTransferMissCount {
		t.Cancel()
	}
}

func (l *Link) receiveFragmentAck(message Message) error {
	var ack wire.FragmentAck
	if err := ack.Decode(message.Body); err != nil {
		return err
	}
	for _, t := range l.transfers {
		if t.id != ack.Transfer || t.peer != message.Peer || !t.IsActive() {
			continue
		}
		// Only progress opens the next window, so a duplicated acknowledgement does not duplicate it.
		hasProgress := ack.Count() > t.received.Count()
		switch {
		case ack.Base >= t.count:
			t.Cancel()
		case hasProgress:
			t.received, t.next, t.missCount = ack.FragmentWindow, ack.Base, 0
			t.progressAt = l.clock.Now
			t.ackTimer.Stop()
		case t.missCount > 0 && ack.FragmentWindow == t.received:
			t.next = ack.Base
			t.ackTimer.Stop()
		}
	}
	return nil
}
