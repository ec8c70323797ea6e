package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// SendWriteNotice tells the neighbour on a strip of two tiles that a cell will follow, if a reader may wait for that.
// The notice is never repeated, since its loss only costs the time that it would save.
func (t *Tile) SendWriteNotice(strip *section.Strip) {
	g := t.engine
	for _, index := range strip.OverlapIndexes {
		e := t.Endpoints[index]
		if !e.IsInUse() || e.contact != contactAnswering || !e.isReachable() || !g.canSendRenewal(e.neighbour.peer) {
			continue
		}
		notice := wire.WriteNotice{Envelope: e.getEnvelope(), Strip: uint64(slices.Index(e.backlog.Strips, strip))}
		g.message = notice.Append(g.message[:0])
		g.Sender.Send(e.neighbour.peer, wire.ClassAgreement, g.message)
		return
	}
}

// HandleWriteNotice ignores a notice for other owners, which the exchange that follows will correct.
func (g *Engine) HandleWriteNotice(received link.Message) error {
	var notice wire.WriteNotice
	if err := notice.Decode(received.Body); err != nil {
		return err
	}
	e := g.bySide[notice.Receiver]
	if e != nil && e.neighbour.peer == received.Peer && e.getEnvelope() == notice.Reverse() && notice.Strip < uint64(len(e.backlog.Strips)) {
		e.tile.owner.PrepareLearning(e.backlog.Strips[notice.Strip])
	}
	return nil
}
