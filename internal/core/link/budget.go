package link

import (
	"bytes"
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// BurstDuration is the amount of unused budget that a bucket saves. In any interval T a class sends
// at most its rate times (T + BurstDuration), plus one datagram.
const BurstDuration = 50 * time.Millisecond

// Bucket is a token bucket that may go into debt by one charge. It stores the time at which its
// debt is paid instead of a token count, so it needs no refill. A rate of 0 is unlimited.
type Bucket struct {
	Rate   int64
	paidAt time.Duration
}

// Charge takes amount tokens.
func (b *Bucket) Charge(now time.Duration, amount int) {
	if b.Rate > 0 {
		b.paidAt = max(b.paidAt, now-BurstDuration) + time.Duration(math.Ceil(float64(amount)*float64(time.Second)/float64(b.Rate)))
	}
}

// ReadyAt returns the time at which the debt is paid.
func (b *Bucket) ReadyAt() time.Duration { return b.paidAt }

// GetTokens returns the tokens available, which are negative during a debt.
func (b *Bucket) GetTokens(now time.Duration) int {
	if b.Rate == 0 {
		return math.MaxInt32
	}
	return int(min(now-b.paidAt, BurstDuration).Seconds() * float64(b.Rate))
}

// Budget limits and counts the traffic of one class.
type Budget struct {
	Bytes, Packets         Bucket
	SentBytes, SentPackets uint64
	// HasWaiters reports that overlaps wait for the budget.
	HasWaiters bool
	clock      *timer.Clock
}

// ReadyAt returns the time from which the class may send.
func (b *Budget) ReadyAt() time.Duration { return max(b.Bytes.paidAt, b.Packets.paidAt) }

// IsAvailable reports whether the class may send one more message now.
func (b *Budget) IsAvailable() bool { return b.ReadyAt() <= b.clock.Now }

// GetAvailableBytes returns the message bytes that the class can send now without a debt.
func (b *Budget) GetAvailableBytes() int {
	return min(b.Bytes.GetTokens(b.clock.Now), b.Packets.GetTokens(b.clock.Now)*wire.FragmentSize)
}

// GetBurstBytes returns what GetAvailableBytes returns after an idle period.
func (b *Budget) GetBurstBytes() int {
	return min(b.Bytes.GetTokens(timer.Never), b.Packets.GetTokens(timer.Never)*wire.FragmentSize)
}

// ChargePacket charges a datagram whose payload has payloadSize bytes.
func (b *Budget) ChargePacket(payloadSize int) { b.charge(wire.PacketOverhead+payloadSize, 1) }

func (b *Budget) charge(byteCount, packetCount int) {
	b.Bytes.Charge(b.clock.Now, byteCount)
	b.Packets.Charge(b.clock.Now, packetCount)
	b.SentBytes += uint64(byteCount)
	b.SentPackets += uint64(packetCount)
}

// IsBudgeted reports whether gossip has a budget. Without one, nothing paces a repair either.
func (l *Link) IsBudgeted() bool { return l.Budgets[wire.ClassGossip].Bytes.Rate > 0 }

// catchUpShare is the part of the gossip budget that log catch-up may use. The rest keeps the
// overlaps at their minimum rate while a backup is rebuilt.
const catchUpShare = 0.9

// pacedCatchUpShare applies instead while overlaps wait for the budget and no commit waits for the catch-up.
const pacedCatchUpShare = 0.1

// retainedLogShare applies to the copy of a retained log while overlaps wait. No commit waits for that, but moves and redundancy do.
const retainedLogShare = 0.5

// SendCatchUp sends a message of bulk log bytes within the gossip budget. It leaves after the
// catch-up messages before it have had their share of that budget.
func (l *Link) SendCatchUp(peer *Peer, message []byte, isPaced bool) *Transfer {
	return l.SendOwnedCatchUp(peer, bytes.Clone(l.compress(peer, message)), isPaced)
}

// SendOwnedCatchUp is SendCatchUp in constant time. It retains message, and does not compress it.
func (l *Link) SendOwnedCatchUp(peer *Peer, message []byte, isPaced bool) *Transfer {
	if isPaced {
		return l.sendWithinShare(peer, message, pacedCatchUpShare)
	}
	return l.sendWithinShare(peer, message, catchUpShare)
}

// SendRetainedLog is SendCatchUp for the segments of a retained log.
func (l *Link) SendRetainedLog(peer *Peer, message []byte) *Transfer {
	return l.sendWithinShare(peer, bytes.Clone(l.compress(peer, message)), retainedLogShare)
}

// sendWithinShare uses contendedShare of the gossip budget while overlaps wait for it, and otherwise catchUpShare.
func (l *Link) sendWithinShare(peer *Peer, message []byte, contendedShare float64) *Transfer {
	gossip, share := &l.Budgets[wire.ClassGossip], catchUpShare
	if gossip.HasWaiters {
		share = contendedShare
	}
	transfer := l.startTransfer(peer, wire.ClassGossip, message)
	transfer.notBefore = max(l.catchUp.ReadyAt(), l.clock.Now)
	l.catchUp.Bytes.Rate = int64(math.Ceil(share * float64(gossip.Bytes.Rate)))
	l.catchUp.Packets.Rate = int64(math.Ceil(share * float64(gossip.Packets.Rate)))
	l.catchUp.charge(len(message)+int(transfer.count)*(wire.PacketOverhead+wire.MaxPayloadSize-wire.FragmentSize), int(transfer.count))
	return transfer
}

// GetCatchUpSize returns the number of log bytes to put in one catch-up message.
func (l *Link) GetCatchUpSize() int {
	return min(max(l.Budgets[wire.ClassGossip].GetBurstBytes()/2, wire.FragmentSize), 256<<10)
}
