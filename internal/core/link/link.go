// Package link packs a node's messages into datagrams. It fragments large messages, charges the
// budgets, limits repair to a congestion window, and tracks each peer's liveness.
// Delivery is not reliable: every protocol above it retries on its own timeout.
package link

import (
	"bytes"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxRetainedDatagrams bounds the payload buffers of one class that are kept for reuse.
const maxRetainedDatagrams = 512

// Message is a received message. Body is valid only during the call that delivers it.
type Message struct {
	Peer *Peer
	Type wire.MessageType
	Body []byte
	// Header is that of the message's last datagram.
	wire.Header
}

// Handler receives the link's events.
type Handler interface {
	HandleMessage(Message) error
	// HandleRestart reports a datagram of peer with another nonce than the previous one.
	HandleRestart(peer *Peer)
	// HandleReturn reports that peer.IsSilent became false.
	HandleReturn(peer *Peer)
	// HandleRevision reports a datagram of a peer whose Revision is above that of the link.
	HandleRevision(peer *Peer)
}

// Prefetcher is a Handler that sees the frames of each datagram before its messages, to load their state into the processor's cache.
type Prefetcher interface{ PrefetchMessages(frames []byte) }

// Link is a node's side of the network.
type Link struct {
	Budgets [wire.ClassCount]Budget
	Window  Window
	// Maintenance is shared by the log rewrites of all tiles.
	Maintenance MaintenanceWindow
	// GossipRoundTrip times the requests of the gossip class to all other nodes. On a link with priorities, that class may
	// have a queue which the round trip to each does not show.
	GossipRoundTrip RoundTrip
	// RemoteCommitTimeout is the time in which the node's latest commit was expected, or 0 if that had a nearby backup.
	RemoteCommitTimeout time.Duration
	// SlowRoundTrip is the threshold of IsSlow.
	SlowRoundTrip time.Duration
	// Revision is that of the cluster state which the node has installed. Every datagram shows it.
	Revision uint64
	// MixesClasses lets a message leave in a datagram of a class with a higher priority.
	MixesClasses bool
	// IsPeerOutdated, unless nil, reports that node has last shown a release that supports only version.Lowest.
	IsPeerOutdated func(node topology.NodeID) bool
	// IsPeerOnOldCopy, unless nil, reports that node has last shown a rolled-back directory, and a release that keeps its disk ID then.
	IsPeerOnOldCopy func(node topology.NodeID) bool
	// OnProcess, unless nil, reports a datagram with another nonce than its sender's previous one, or the first.
	OnProcess func(node topology.NodeID, nonce uint64)

	self    topology.NodeID
	nonce   uint64
	clock   *timer.Clock
	handler Handler
	peers   map[topology.NodeID]*Peer

	outbox    [wire.ClassCount][]wire.Datagram
	openPeers []*Peer
	taken     []wire.Datagram
	// loopback holds the frames that the node has sent to itself.
	loopback, spareLoopback []byte

	transfers      []*Transfer
	nextTransferID uint32
	transferTimer  timer.Timer
	catchUp        Budget
	queueDelay     queueDelay
	slowReplies    slowReplies

	lag, lagRecordedAt, lagBeganAt time.Duration

	scratch, compressed, decompressed []byte
	// skippedAppendCount is the number of further appends that compress does not try.
	skippedAppendCount int
}

// New returns a link with unlimited budgets. nonce must be random.
func New(self topology.NodeID, clock *timer.Clock, handler Handler, nonce uint64) *Link {
	l := &Link{self: self, clock: clock, handler: handler, peers: map[topology.NodeID]*Peer{}, nonce: nonce, nextTransferID: uint32(nonce)}
	for class := range l.Budgets {
		l.Budgets[class].clock = clock
	}
	l.catchUp.clock, l.GossipRoundTrip = clock, l.NewRoundTrip()
	l.Window.init(l)
	clock.Init(&l.transferTimer, func() {})
	return l
}

// GetPeer returns the state of a node, and creates it on first use.
func (l *Link) GetPeer(id topology.NodeID) *Peer {
	peer := l.peers[id]
	if peer == nil {
		peer = &Peer{ID: id, link: l, RoundTrip: l.NewRoundTrip()}
		l.clock.Init(&peer.pingTimer, peer.ping)
		l.clock.Init(&peer.deferTimer, peer.handleDeferTimeout)
		l.peers[id] = peer
	}
	return peer
}

// Send queues a message and charges it to class. Unless the class is unlimited, the caller first
// checks Budget.IsAvailable. A message that needs fragments leaves as the budget allows, and Send
// returns its transfer; otherwise it returns nil. Send does not retain message.
func (l *Link) Send(peer *Peer, class wire.Class, message []byte) *Transfer {
	if peer.IsSelf() {
		l.loopback = codec.AppendBytes(l.loopback, message)
		return nil
	}
	if message = l.compress(peer, message); len(message) <= wire.MaxMessageSize {
		l.pack(peer, class, message)
		return nil
	}
	transfer := l.startTransfer(peer, class, bytes.Clone(message))
	transfer.sendFragments()
	return transfer
}

// pack adds a message to the peer's open datagram of that class, or to a new one.
func (l *Link) pack(peer *Peer, class wire.Class, message []byte) {
	outbox, position := l.outbox[class], peer.open[class]
	if position == 0 || len(outbox[position-1].Payload)+2+len(message) > peer.getPackingLimit() {
		if len(outbox) < cap(outbox) {
			outbox = outbox[:len(outbox)+1]
		} else {
			outbox = append(outbox, wire.Datagram{})
		}
		position = len(outbox)
		datagram := &outbox[position-1]
		if datagram.Payload == nil {
			datagram.Payload = make([]byte, 0, wire.MaxPayloadSize)
		}
		header := wire.Header{Nonce: l.nonce, Revision: l.Revision}
		*datagram = wire.Datagram{Peer: peer.ID, Class: class, Payload: header.Append(datagram.Payload[:0])}
		l.Budgets[class].ChargePacket(peer.RelayOverhead + len(datagram.Payload))
		l.outbox[class], peer.open[class], l.openPeers = outbox, position, append(l.openPeers, peer)
	}
	datagram := &outbox[position-1]
	previousSize := len(datagram.Payload)
	datagram.Payload = codec.AppendBytes(datagram.Payload, message)
	l.Budgets[class].charge(len(datagram.Payload)-previousSize, 0)
}

func (l *Link) closeDatagrams() {
	for _, peer := range l.openPeers {
		peer.open, peer.mergePosition = [wire.ClassCount]int{}, 0
	}
	l.openPeers = l.openPeers[:0]
}

// TakeDatagrams returns the queued datagrams in order of priority. They are valid until the next Send.
func (l *Link) TakeDatagrams() []wire.Datagram {
	l.attachDeferred()
	clear(l.taken)
	l.taken = l.taken[:0]
	for class, outbox := range l.outbox {
		l.taken = append(l.taken, outbox...)
		if len(outbox) > maxRetainedDatagrams {
			clear(outbox[maxRetainedDatagrams:])
		}
		l.outbox[class] = outbox[:0]
	}
	if len(l.taken) > 1 && l.MixesClasses {
		l.taken = l.mergeDatagrams(l.taken)
	}
	l.closeDatagrams()
	return l.taken
}

// Receive delivers the messages of a datagram.
func (l *Link) Receive(from topology.NodeID, payload []byte) error {
	header, frames, err := wire.DecodeHeader(payload)
	if err != nil {
		return err
	}
	peer := l.GetPeer(from)
	peer.observeHeader(header)
	if prefetcher, isPrefetcher := l.handler.(Prefetcher); isPrefetcher {
		prefetcher.PrefetchMessages(frames)
	}
	return codec.VisitFrames(frames, func(frame []byte) error { return l.dispatch(peer, frame, header) })
}

// HasLoopback reports whether messages wait for DeliverLoopback.
func (l *Link) HasLoopback() bool { return len(l.loopback) > 0 }

// DeliverLoopback delivers the messages that the node has sent to itself so far.
func (l *Link) DeliverLoopback() error {
	self, frames := l.GetPeer(l.self), l.loopback
	self.LastHeardAt = l.clock.Now
	l.loopback, l.spareLoopback = l.spareLoopback[:0], frames
	return codec.VisitFrames(frames, func(frame []byte) error {
		return l.dispatch(self, frame, wire.Header{Nonce: l.nonce, Revision: l.Revision})
	})
}

// SendPong sends the smallest datagram, which needs no reply.
func (l *Link) SendPong(peer *Peer) { l.Send(peer, wire.ClassCommit, []byte{byte(wire.TypePong)}) }

func (l *Link) dispatch(peer *Peer, frame []byte, header wire.Header) (err error) {
	if len(frame) == 0 {
		return codec.ErrMalformed
	}
	message := Message{Peer: peer, Type: wire.MessageType(frame[0]), Body: frame[1:], Header: header}
	switch message.Type {
	case wire.TypePing:
		l.SendPong(peer)
	case wire.TypePong:
		l.Window.handlePong(peer)
	case wire.TypeFragment:
		err = l.receiveFragment(message)
	case wire.TypeFragmentAck:
		err = l.receiveFragmentAck(message)
	case wire.TypeCompressed:
		err = l.receiveCompressed(message)
	default:
		err = l.handler.HandleMessage(message)
	}
	if err != nil {
		return fmt.Errorf("message type %d: %w", message.Type, err)
	}
	return nil
}
