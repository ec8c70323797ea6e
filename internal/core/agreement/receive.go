package agreement

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// HandleExchange makes the cells of a neighbour's message durable and then applies the message.
func (g *Engine) HandleExchange(received link.Message) error {
	var message wire.Exchange
	if err := message.Decode(received.Body); err != nil {
		return err
	}
	e := g.bySide[message.Receiver]
	if e == nil || e.neighbour.peer != received.Peer {
		g.Link.Send(received.Peer, wire.ClassCommit, (&wire.Mismatch{Receiver: message.Receiver.Opposite()}).Append(nil))
		return nil
	}
	if message.ID <= e.received.ID {
		return nil
	}
	if len(message.Cells) > 0 {
		return e.learnCells(message)
	}
	// Most messages are heartbeats and acknowledgements, which need no disk and no allocation.
	message.Cells = nil
	e.MessageCount++
	e.touch()
	e.apply(&message, nil)
	return nil
}

// learnCells applies a message once its cells are durable.
func (e *Edge) learnCells(message wire.Exchange) error {
	g := e.engine
	updates, err := wire.DecodeCells(nil, g.Store.Local, e.tile, message.Cells)
	if err != nil {
		return err
	}
	message.Cells = nil
	e.MessageCount++
	resetCount := e.resetCount
	g.Intake.Learn(e.tile, updates, func() {
		source := e
		if resetCount != e.resetCount {
			source = nil
		}
		for update := range section.PrefetchUpdates(updates) {
			g.join(update, source, false)
		}
		e.touch()
		if source != nil && message.ID > e.received.ID {
			e.apply(&message, updates)
		}
	})
	return nil
}

func (e *Edge) setReceived(message wire.Exchange) {
	if e.received.IsPartial {
		e.engine.backloggedCount--
	}
	if message.IsPartial {
		e.engine.backloggedCount++
	}
	e.received, e.receivedAt = message, e.engine.Clock.Now
}

// apply handles a message whose cells the section has just joined.
func (e *Edge) apply(message *wire.Exchange, updates []section.Update) {
	e.setReceived(*message)
	e.isReplyOwed = e.isReplyOwed || message.RequestsReply
	e.versions.observe(message.Version, message.Digest)

	sent := &e.snapshots[message.Echo%snapshotCount]
	if sent.id != message.Echo || sent.id == 0 {
		sent = nil
	}
	isFirstEcho := sent != nil && !sent.isEchoed
	if isFirstEcho {
		e.acknowledge(sent)
		// In a repair, a reply with cells may have waited for the neighbour's congestion window.
		if sent.requestsReply && (!e.repair.isActive || len(updates) == 0) {
			e.neighbour.recordReply(sent.sentAt, e.engine.Clock.Now)
		}
	}
	switch view, isVerified := e.verify(message, sent, updates); {
	case isVerified:
		e.isVerified, e.wasEverVerified, e.isProbeDue, e.search = true, true, false, nil
		e.repair.isActive = false
		if sent != nil && e.holdCount == 0 && e.versions.accept(sent.version, message.Version, message.Digest) {
			e.reportAgreed(Outcome{Version: message.Version, View: view, BeganAt: sent.sentAt}, sent.id)
		}
	case message.Ranges != nil:
		e.search, e.searchID, e.isVerified = e.backlog.ContinueSearch(message.Ranges, e.engine.Clock.Now), 0, false
	case isFirstEcho:
		e.isProbeDue = true
		if !sent.isInconclusive && !message.IsPartial && e.search == nil && sent.view.IsReadable() {
			// Each side sent all that it knew the other to lack, so one of them has lost that knowledge.
			e.search, e.searchID, e.isVerified = e.backlog.BeginSearch(), 0, false
		}
	}
}

// acknowledge records that the neighbour durably holds the cells of a message.
func (e *Edge) acknowledge(sent *snapshot) {
	sent.isEchoed, e.missCount = true, 0
	for index := range sent.cells {
		e.backlog.Acknowledge(section.GetPrefetched(sent.cells, index), &sent.view)
	}
	if e.searchID != 0 && sent.id >= e.searchID {
		e.search, e.searchID = nil, 0
	}
	if sent.id == e.nextID-1 {
		e.stopWaiting()
		e.transfer.Cancel()
	}
}

// verify returns the neighbour's snapshot as a view of this section, if the digests prove that the
// section holds it and that it includes the echoed snapshot.
func (e *Edge) verify(message *wire.Exchange, sent *snapshot, updates []section.Update) (section.View, bool) {
	view := e.TakeView()
	if view.Digest == message.Digest {
		e.backlog.AcknowledgeAll(&view)
		return view, true
	}
	if sent == nil || !sent.view.IsReadable() {
		return view, false
	}
	view = sent.view.Join(updates)
	return view, view.Digest == message.Digest
}
