package node

import (
	"errors"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// eventHandler routes the events of the link, the directory and replication to the state machines.
type eventHandler Node

func (n *eventHandler) HandleMessage(message link.Message) error {
	if n.err != nil {
		return nil
	}
	if message.Type == wire.TypeFence {
		// Its sender is of another history, so no other rule admits it.
		(*Node)(n).HandleFence(message.Revision)
		return nil
	}
	if !n.syncer.AdmitsMessage(message) {
		n.abandonment.NoteRemovedPeer(message.Peer.ID)
		if message.Type == wire.TypeReport && n.controller != nil {
			n.controller.HandleFinalReport(message)
		}
		n.syncer.NotifyRemovedPeer(message.Peer)
		return nil
	}
	if (*Node)(n).hasRemovalNotice() && !isAdmittedAfterNotice(message.Type) {
		return nil
	}
	if n.abandonment.RefusesPeer(message.Peer.ID, message.Revision) && !isAdmittedAfterNotice(message.Type) {
		n.link.SendPong(message.Peer)
		return nil
	}
	if n.creator != nil {
		return (*Node)(n).handleMessageWhileEmpty(message)
	}
	switch message.Type {
	case wire.TypeCreationQuery:
		n.link.SendPong(message.Peer)
		return nil
	case wire.TypeCreationAnswer:
		return nil
	case wire.TypeExchange:
		return (*Node)(n).skipUndefined(message, n.engine.HandleExchange(message))
	case wire.TypeRenewal:
		return n.engine.HandleRenewal(message)
	case wire.TypeWriteNotice:
		return n.engine.HandleWriteNotice(message)
	case wire.TypeConfirmationRequest:
		return n.engine.HandleConfirmationRequest(message)
	case wire.TypeConfirmationReply:
		return n.engine.HandleConfirmationReply(message)
	case wire.TypeRenewalReply:
		return n.engine.HandleRenewalReply(message)
	case wire.TypeMismatch:
		return n.engine.HandleMismatch(message)
	case wire.TypeBroadcast:
		return (*Node)(n).skipUndefined(message, n.broadcaster.HandleBroadcast(message))
	case wire.TypeBroadcastAck:
		return n.broadcaster.HandleAck(message)
	case wire.TypeStateRequest:
		if n.judge.WithholdsState((*Node)(n).getStateView(), message.Revision) {
			return nil
		}
		return n.syncer.HandleRequest(message)
	case wire.TypeStateDelta:
		return n.syncer.HandleDelta(message)
	case wire.TypeStateConflict:
		return n.syncer.HandleConflict(message)
	case wire.TypeReport:
		return (*Node)(n).handleReport(message)
	case wire.TypeDistances:
		return (*Node)(n).handleDistances(message)
	case wire.TypeReportAck:
		defer (*Node)(n).dropRefutedNotice()
		return n.reporter.HandleAck(message)
	case wire.TypeRecreationRequest:
		return (*Node)(n).handleRecreationRequest(message)
	case wire.TypeOwner, wire.TypeLocate:
		return n.directory.HandleMessage(message)
	case wire.TypeHealthQuery:
		return n.health.HandleQuery(message)
	case wire.TypeHealthAnswer:
		return n.health.HandleAnswer(message)
	case wire.TypeMigration:
		return nil
	default:
		return n.host.HandleMessage(message)
	}
}

// skipUndefined drops one message instead of the rest of its datagram. While a generation spreads, a tile may
// send cells of a field that the receiver's node lacks, even if that is its own node.
func (n *Node) skipUndefined(message link.Message, err error) error {
	if !errors.Is(err, section.ErrUndefined) {
		return err
	}
	n.warnOfDrop(message.Peer.ID, err)
	return nil
}

func (n *eventHandler) PrefetchMessages(frames []byte) { n.host.PrefetchMessages(frames) }

func (n *eventHandler) HandleRestart(peer *link.Peer) { n.host.HandleRestart(peer.ID) }

func (n *eventHandler) HandleReturn(peer *link.Peer) { n.engine.HandleReturn(peer) }

func (n *eventHandler) HandleRevision(peer *link.Peer) { n.syncer.HandleRevision(peer) }

func (n *eventHandler) OfferState(state *clusterstate.State) {
	if n.installed.State == nil && n.config.OnFirstState != nil {
		n.config.OnFirstState(state.Origin)
	}
	n.installed.Offer(state)
}

func (n *eventHandler) HasCurrentState() bool { return n.reporter.HasCurrentState }

func (n *eventHandler) ConfirmState(done func()) { n.reporter.ConfirmState(done) }

func (n *eventHandler) HandleOwnerChange(entry *directory.Entry) {
	tile := entry.Route.ID
	if n.installed.Local.IsPlaced(tile) {
		n.host.GetLog(tile).HandleOwnerEpoch(entry.Epoch)
	}
	if tile == topology.StateTile {
		n.reporter.CheckSoon()
	}
	n.engine.HandleOwnerChange(entry)
	(*Node)(n).reportOwner(tile)
}

func (n *eventHandler) HandleSuspicion(tile cell.TileID) {
	if n.tiles.Owns(tile) {
		n.health.NoteSuspicion()
	}
	if !n.config.IgnoresSuspicions {
		n.host.SuspectOwner(tile)
	}
}

func (n *eventHandler) CanLoad(tile cell.TileID) bool {
	return tile == topology.StateTile || n.installed.HasDefinition(tile)
}

func (n *eventHandler) NewStateMachine(tile cell.TileID) replication.StateMachine {
	if tile == topology.StateTile {
		return (*Node)(n).newController()
	}
	return n.tiles.NewStateMachine(n.installed.Local.TilesByID[tile])
}

func (n *eventHandler) ReportSuspicion(tile cell.TileID) {
	n.directory.Locate(n.directory.Get(tile), wire.ClassCommit, directory.PriorityUrgent, 0)
}

func (n *eventHandler) ReportDelayedElection(tile cell.TileID) {
	if definition := n.installed.Local.TilesByID[tile]; definition != nil {
		n.tiles.RecoverBroadcasts(definition)
	}
}

func (n *eventHandler) ObserveOwner(tile cell.TileID, node topology.NodeID, ownerEpoch uint64) {
	n.directory.Observe(tile, node, ownerEpoch)
}

func (n *eventHandler) ReadMinEpoch(tile cell.TileID, done func(minEpoch uint64)) {
	if n.controller != nil {
		n.controller.ReadMinEpoch(tile, done)
	}
}

func (n *eventHandler) IsNewNode(node topology.NodeID) bool {
	return slices.Contains(n.installed.State.NewNodes, node)
}

func (n *eventHandler) Fail(err error) { (*Node)(n).Stop(err) }

func (n *eventHandler) IsStopped() bool { return n.err != nil }

func (n *eventHandler) ClaimOwnerEpoch(tile cell.TileID, ownerEpoch uint64) bool {
	return (*Node)(n).claimOwnerEpoch(tile, ownerEpoch)
}

func (n *eventHandler) HandleDeactivation(tile cell.TileID) { (*Node)(n).reportOwner(tile) }

func (n *eventHandler) HandleDepartureCompletion() { n.reporter.CheckSoon() }
