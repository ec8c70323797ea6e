package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// peerHandler routes the link's events to the state machines.
type peerHandler Node

func (n *peerHandler) HandleMessage(message link.Message) error {
	if n.err != nil {
		return nil
	}
	switch message.Type {
	case wire.TypeQuery:
		return n.backup.HandleQuery(message)
	case wire.TypeFetch:
		return n.backup.HandleFetch(message)
	case wire.TypeAppend:
		return n.backup.HandleAppend(message)
	case wire.TypeQueryReply:
		return n.owner.HandleQueryReply(message)
	case wire.TypeFetchReply:
		return n.owner.HandleFetchReply(message)
	case wire.TypeAppendAck:
		return n.owner.HandleAppendAck(message)
	default:
		return n.handleTileMessage(message)
	}
}

func (n *peerHandler) handleTileMessage(message link.Message) error {
	// A broadcast states only committed facts, so it is valid whatever has restarted since.
	needsBinding := message.Type == wire.TypeExchange || message.Type == wire.TypeMismatch
	if n.engine == nil || needsBinding && !message.IsBound {
		n.link.SendPong(message.Peer)
		return nil
	}
	switch message.Type {
	case wire.TypeExchange:
		return n.engine.HandleExchange(message)
	case wire.TypeMismatch:
		return n.engine.HandleMismatch(message)
	case wire.TypeBroadcast:
		return n.broadcaster.HandleBroadcast(message)
	case wire.TypeBroadcastAck:
		return n.broadcaster.HandleAck(message)
	default:
		return wire.ErrMalformed
	}
}

func (n *peerHandler) HandleRestart(peer *link.Peer) {
	if n.engine != nil {
		n.engine.HandleRestart(peer)
	}
}

func (n *peerHandler) HandleReady(peer *link.Peer) {
	if n.engine != nil {
		n.engine.HandleReady(peer)
	}
}
