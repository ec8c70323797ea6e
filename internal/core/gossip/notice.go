package gossip

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Each tile assumes that a broadcast has reached its neighbours too, so a healthy strip compares no digests. Whoever has a
// reason to doubt that sends a notice, after which every tile compares digests for the broadcasts that it has received.
// The reasons are a bypassed member, an exhausted budget, a failed commit, and the loss of an owner, which may have
// acknowledged a broadcast without forwarding or committing it. On the line A - B - C - D, whose shortcut A - D is cut:
//
//	A -> B, C, D   Broadcast                 D acknowledges none of three attempts, and is bypassed
//	A -> B -> C    Broadcast(notice)         each hop is repeated until it is acknowledged
//	C -> D         Exchange(cell)
//
// A notice needs no shortcut: it follows the spanning tree of the strip's overlaps, and so ends without duplicate detection.

// noticeInterval is the least time between two notices to one neighbour. A notice is in effect for much longer, so one
// that arrives meanwhile is dropped. Delaying it instead would add an interval at each hop.
const noticeInterval = 250 * time.Millisecond

// maxBackupAttemptCount bounds the repeats of a node that does not own the sending tile. It has no exchange that would find the receiver silent.
const maxBackupAttemptCount = 16

// notice is the state of one direction of an edge of the spanning tree.
type notice struct {
	receiver       cell.TileID
	id             wire.BroadcastID
	isAcknowledged bool
	attemptCount   int
	sentAt         time.Duration
	timer          timer.Timer
}

// noticeKey is a notice's id without its serial.
type noticeKey struct {
	sender   stripAddress
	receiver uint32
}

func getNoticeKey(id wire.BroadcastID) noticeKey {
	return noticeKey{stripAddress{id.Strip, id.Root}, id.Member}
}

// SuspectLoss makes all tiles of a wide strip compare digests, because one of them may have missed a broadcast.
func (b *Broadcaster) SuspectLoss(strip *topology.LocalStrip) {
	if len(strip.Members) >= MinWideStripSize {
		b.spreadNotice(strip, uint32(strip.MemberIndex))
	}
}

// spreadNotice applies a notice from the member source, and passes it to the tile's other neighbours in the spanning tree.
func (b *Broadcaster) spreadNotice(strip *topology.LocalStrip, source uint32) {
	b.relay.CompareDigests(strip)
	for _, overlap := range strip.ListTreeOverlaps() {
		id := wire.BroadcastID{Strip: strip.Definition, Root: uint32(strip.MemberIndex), Member: uint32(strip.MemberIndexes[overlap.NeighbourID])}
		if id.Member != source && b.notices[getNoticeKey(id)] == nil {
			b.serial++
			id.Serial = b.serial
			n := &notice{receiver: overlap.NeighbourID, id: id}
			b.notices[getNoticeKey(id)] = n
			b.clock.Init(&n.timer, func() { b.sendNotice(n) })
			n.timer.SetAfter(0)
		}
	}
}

func (b *Broadcaster) sendNotice(n *notice) {
	// After a change of the strip's definition or a move, the tile's next owner epoch sends its own notice.
	key, entry := getNoticeKey(n.id), b.directory.Get(n.receiver)
	strip := b.strips[key.sender]
	if n.isAcknowledged || entry == nil || strip == nil || n.attemptCount >= maxBackupAttemptCount && b.relay.GetStrip(strip) == nil {
		delete(b.notices, key)
		return
	}
	peer := b.link.GetPeer(entry.Node.ID)
	if n.attemptCount >= maxAttemptCount {
		b.directory.Locate(entry, wire.ClassGossip, directory.PriorityRoutine, locateInterval)
	}
	// The link pings a silent peer.
	if !peer.IsSilent() && (n.attemptCount == 0 || b.acquireRetry(peer)) {
		n.sentAt = b.clock.Now
		b.scratch = (&wire.Broadcast{BroadcastID: n.id, Kind: wire.BroadcastNotice}).Append(b.scratch[:0], wire.TypeBroadcast)
		b.sendMessage(peer, b.scratch, false)
	}
	n.timer.SetAfter(max(min(peer.RoundTrip.GetTimeout(n.attemptCount), noticeInterval), peer.RoundTrip.GetTimeout(0)))
	n.attemptCount++
}

// endNotice stops the repeats of the notice that id acknowledges, if there is one.
func (b *Broadcaster) endNotice(peer *link.Peer, id wire.BroadcastID) {
	if n := b.notices[getNoticeKey(id)]; n != nil && n.id == id && !n.isAcknowledged {
		if b.clock.Now-n.sentAt < min(peer.RoundTrip.GetTimeout(0), noticeInterval) {
			b.refillRetryBudget(peer)
		}
		n.isAcknowledged, n.attemptCount = true, 0
		n.timer.SetAfter(noticeInterval)
	}
}
