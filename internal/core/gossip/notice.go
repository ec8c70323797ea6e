package gossip

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A bypassed member may be alive: the sender knew only its previous owner, or the link was cut briefly. Its neighbours
// assume that the broadcast has reached it, so it would lack the write until a probe. The sender therefore tells it:
//
//	A -> old owner of C   Broadcast, three times   A bypasses C, and asks C's replicas for the owner
//	A -> C                Broadcast(notice)        repeated until C acknowledges it
//	C -> B                Exchange                 the digests differ, and C's neighbour B replies with the cell

const (
	// noticeInterval outlasts the delay with which an unread neighbour commits the broadcast.
	noticeInterval = 500 * time.Millisecond
	// maxNoticeCount keeps a sender that is cut off from causing lasting traffic. The probes repair what is left.
	maxNoticeCount = 8
)

// notice stands for all broadcasts that have bypassed one member.
type notice struct {
	tile cell.TileID
	// id has a new serial after each bypass, so that an earlier notice's acknowledgement does not count.
	id        wire.BroadcastID
	sentCount int
	timer     timer.Timer
}

func (b *Broadcaster) scheduleNotice(d *delivery) {
	address := stripAddress{d.message.Strip, d.message.Member}
	n := b.notices[address]
	if n == nil {
		n = &notice{tile: d.strip.Members[address.member].Tile}
		b.notices[address] = n
		b.clock.Init(&n.timer, func() { b.sendNotice(address) })
	}
	b.serial++
	n.id, n.sentCount = wire.BroadcastID{Strip: address.definition, Serial: b.serial, Root: uint32(d.strip.MemberIndex), Member: address.member}, 0
	n.timer.SetAfter(noticeInterval)
}

func (b *Broadcaster) sendNotice(address stripAddress) {
	n := b.notices[address]
	entry := b.directory.Get(n.tile)
	if n.sentCount++; entry == nil || n.sentCount > maxNoticeCount {
		delete(b.notices, address)
		return
	}
	if n.sentCount > 1 {
		b.directory.Locate(entry, wire.ClassGossip, locateInterval)
	}
	b.scratch = (&wire.Broadcast{BroadcastID: n.id, Kind: wire.BroadcastNotice}).Append(b.scratch[:0], wire.TypeBroadcast)
	b.sendMessage(b.link.GetPeer(entry.Node.ID), b.scratch, false)
	n.timer.SetAfter(noticeInterval)
}

// advanceNotice ends the notice that id acknowledges. Any other acknowledgement shows that the member is reachable again.
func (b *Broadcaster) advanceNotice(id wire.BroadcastID) {
	address := stripAddress{id.Strip, id.Member}
	switch n := b.notices[address]; {
	case n == nil:
	case n.id == id:
		n.timer.Stop()
		delete(b.notices, address)
	default:
		n.sentCount = 0
		b.sendNotice(address)
	}
}

// handleNotice compares twice, since an unread neighbour may not have committed the broadcast yet.
func (b *Broadcaster) handleNotice(strip *section.Strip) {
	b.relay.CompareDigests(strip)
	repeatTimer := new(timer.Timer)
	b.clock.Init(repeatTimer, func() { b.relay.CompareDigests(strip) })
	repeatTimer.SetAfter(noticeInterval)
}
