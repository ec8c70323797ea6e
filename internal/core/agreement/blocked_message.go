package agreement

import (
	"bytes"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// blockedMessage is an encoded message that waits for the commit of its cells from other neighbours. Taking the view
// after that commit instead would never send one on a strip that is written more often than once per commit.
type blockedMessage struct {
	encoding    []byte
	class       wire.Class
	isCommitted bool
}

// blockMessage stops the endpoint until the message has left. If the commit fails, the message counts as lost.
func (e *Endpoint) blockMessage(class wire.Class, encoding []byte) {
	blocked := &blockedMessage{encoding: bytes.Clone(encoding), class: class}
	e.blocked, e.sentMessages[(e.nextID-1)%sentMessageCount].timesLink = blocked, false
	e.retryTimer.Stop()
	e.tile.owner.CommitShownCells(func(isCommitted bool) {
		switch {
		case e.blocked != blocked:
		case isCommitted:
			blocked.isCommitted = true
			e.markDirty()
		default:
			e.blocked = nil
			e.setRetryTimer()
		}
	})
}

// sendBlockedMessage sends the message once its cells have committed and its budget allows.
func (e *Endpoint) sendBlockedMessage() {
	switch blocked, budget := e.blocked, &e.engine.Link.Budgets[e.blocked.class]; {
	case !blocked.isCommitted:
	case !budget.IsAvailable() && !e.neighbour.peer.IsSelf():
		e.retryTimer.Set(budget.ReadyAt())
	default:
		e.blocked, e.transfer = nil, e.engine.Sender.Send(e.neighbour.peer, blocked.class, blocked.encoding)
		e.setRetryTimer()
		e.markDirty()
	}
}
