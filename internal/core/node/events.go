package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// eventHandler routes the events of the link, the directory and replication to the state machines.
type eventHandler Node

func (n *eventHandler) HandleMessage(message link.Message) error {
	if n.err != nil {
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
	case wire.TypeOwner, wire.TypeLocate:
		return n.directory.HandleMessage(message)
	case wire.TypeMigration:
		return n.migrator.HandleMessage(message)
	default:
		return n.host.HandleMessage(message)
	}
}

func (n *eventHandler) HandleRestart(peer *link.Peer) { n.host.HandleRestart(peer.ID) }

func (n *eventHandler) HandleReturn(peer *link.Peer) { n.engine.HandleReturn(peer) }

func (n *eventHandler) HandleOwnerChange(entry *directory.Entry) {
	if tile := n.config.Topology.TilesByID[entry.Route.ID]; tile != nil {
		if t := n.tiles[tile.Index]; t == nil || t.Tenure() < entry.Epoch {
			n.host.GetLog(tile.ID).Outrank(entry.Epoch)
		}
	}
	n.engine.HandleOwnerChange(entry)
	(*Node)(n).reportOwner(entry.Route)
}

func (n *eventHandler) HandleComplaint(tile cell.TileID) {
	if n.config.Topology.TilesByID[tile] != nil && !n.config.IgnoresComplaints {
		n.host.GetLog(tile).Suspect()
	}
}

func (n *eventHandler) NewStateMachine(tile *topology.LocalTile) replication.StateMachine {
	return &ownedTile{tileContent: (*Node)(n).newContent(tile)}
}

func (n *eventHandler) Complain(tile cell.TileID) {
	n.directory.Locate(n.directory.Get(tile), 0)
}

func (n *eventHandler) ObserveOwner(tile cell.TileID, node topology.NodeID, tenure uint64) {
	n.directory.Observe(tile, node, tenure)
	(*Node)(n).markInitializedIfReady()
}

func (n *eventHandler) Fail(err error) { (*Node)(n).Stop(err) }
