package link

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Defer queues a message of at most wire.MaxMessageSize bytes for which nobody waits. It leaves with the next datagram
// to peer, whose class pays for it. If there is none within maxDelay, it leaves in class as soon as that budget allows.
// It may arrive after a message that is sent later. Defer does not retain message.
func (l *Link) Defer(peer *Peer, class wire.Class, message []byte, maxDelay time.Duration) {
	if peer.IsSelf() {
		l.Send(peer, class, message)
		return
	}
	if len(peer.deferred) == 0 || class < peer.deferredClass {
		peer.deferredClass = class
	}
	peer.deferred = codec.AppendBytes(peer.deferred, message)
	peer.deferTimer.SetNoLaterThan(l.clock.Now + maxDelay)
}

// attachDeferred adds the deferred messages to the datagrams that are about to leave.
func (l *Link) attachDeferred() {
	for _, peer := range l.openPeers {
		for class, position := range peer.open {
			if position != 0 && len(peer.deferred) > 0 {
				peer.sendDeferred(wire.Class(class))
			}
		}
	}
}

// sendDeferred packs as many deferred messages as the budget of class allows.
func (p *Peer) sendDeferred(class wire.Class) {
	remaining := p.deferred
	for len(remaining) > 0 && p.link.Budgets[class].IsAvailable() {
		var message []byte
		message, remaining, _ = codec.SplitFrame(remaining)
		p.link.pack(p, class, message)
	}
	if p.deferred = append(p.deferred[:0], remaining...); len(p.deferred) == 0 {
		p.deferTimer.Stop()
	}
}

func (p *Peer) handleDeferTimeout() {
	if p.sendDeferred(p.deferredClass); len(p.deferred) > 0 {
		p.deferTimer.Set(p.link.Budgets[p.deferredClass].ReadyAt())
	}
}
