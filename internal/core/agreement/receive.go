package agreement

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// incomingMessage is an exchange with its cells decoded, until its endpoint has applied it.
type incomingMessage struct {
	wire.Exchange
	endpoint *Endpoint
	updates  []section.Update
	groups   order.Groups
	// resetCount was that of endpoint at receivedAt.
	resetCount uint32
	receivedAt time.Duration
	// applyFunc is the method value of apply, which is allocated once for all uses.
	applyFunc func()
}

// HandleExchange applies a neighbour's message, once the tile may join its cells.
func (g *Engine) HandleExchange(received link.Message) (err error) {
	var message wire.Exchange
	if err = message.Decode(received.Body); err != nil {
		return err
	}
	g.observeSenderTime(received, message.SenderTime)
	e := g.findEndpoint(received.Peer, message.Envelope)
	if e == nil || !e.neighbour.checkProcess(received.Nonce) || message.ID <= max(e.received.ID, e.stagedID) {
		return nil
	}
	if g.spareMessage == nil {
		g.spareMessage = new(incomingMessage)
		g.spareMessage.applyFunc = g.spareMessage.apply
	}
	m := g.spareMessage
	g.spareMessage = nil
	if err = m.decodeMarks(e, message.Marks); err != nil {
		return err
	}
	if m.updates, err = section.DecodeCells(m.updates[:0], e.tile.section, message.Cells); err != nil {
		return err
	}
	e.ExpectsDeletes = message.OmitsMostlyDeletes
	m.stageCells(e, &message)
	m.Exchange, m.endpoint, m.resetCount, m.receivedAt = message, e, e.resetCount, g.Clock.Now
	m.Cells, m.Marks = nil, nil
	e.MessageCount++
	if len(m.updates) == 0 {
		m.apply()
	} else {
		e.lastCellsID = max(e.lastCellsID, m.ID)
		e.tile.owner.Learn(e, m.updates, m.groups, m.applyFunc)
	}
	isApplied := m.endpoint == nil
	// The log may get cells of a message that waits, and keep a part of one that is dropped.
	e.holdsWholeView = e.holdsWholeView && isApplied
	if isApplied && cap(m.updates) <= maxRetainedCells {
		clear(m.updates)
		m.groups.ClearStrips()
		g.spareMessage = m
	}
	return nil
}

// apply joins the cells. It applies the rest unless a later message or another owner has overtaken it.
func (m *incomingMessage) apply() {
	e, source := m.endpoint, m.endpoint
	m.endpoint, e.isReplyDelayed = nil, e.isReplyDelayed || e.engine.Clock.Now > m.receivedAt
	if m.resetCount != e.resetCount {
		source = nil
	}
	hasWideChange, isLate := false, e.mayGetUnlistedLateValues()
	for update := range section.PrefetchUpdates(m.updates) {
		isChanged := e.tile.join(update, m.groups, source, DeliveryByOverlap)
		e.holdsWholeView = e.holdsWholeView && !isChanged
		hasWideChange = hasWideChange || isChanged && order.IsWide(update.Cell.Strip)
		if isChanged {
			e.markLateValues(update, m.LateValues, isLate)
		}
	}
	m.LateValues = nil
	e.applyMarks(m.groups, hasWideChange)
	e.dropJoinedCells()
	e.markDirty()
	if source != nil && m.ID > e.received.ID {
		e.apply(&m.Exchange, m.updates, m.groups)
	}
}

func (e *Endpoint) setReceived(message wire.Exchange) {
	if g := e.engine; message.IsPartial && !e.received.IsPartial {
		g.backlogged = append(g.backlogged, e)
	} else if !message.IsPartial && e.received.IsPartial {
		g.backlogged = slices.DeleteFunc(g.backlogged, func(other *Endpoint) bool { return other == e })
	}
	e.received, e.receivedAt = message, e.engine.Clock.Now
}

// apply handles a message whose cells the section has just joined.
func (e *Endpoint) apply(message *wire.Exchange, updates []section.Update, groups order.Groups) {
	e.setReceived(*message)
	e.incoming = max(e.incoming, getRequestState(message))
	e.contact = contactAnswering
	e.confirmFor(message, len(updates) > 0)
	e.versions.observe(message.Version, message.Digest)

	sent := e.findSentMessage(message.Echo)
	isFirstEcho := sent != nil && !sent.isEchoed
	if isFirstEcho {
		e.acknowledge(sent)
		// In a repair, a reply with cells may have waited for the neighbour's congestion window.
		if sent.timesLink && !message.IsDelayed && (!e.repair.isActive || len(updates) == 0) {
			if e.neighbour.peer.RecordReply(sent.sentAt); e.sentClass == wire.ClassGossip {
				e.engine.Link.GossipRoundTrip.AddSample(e.engine.Clock.Now - sent.sentAt)
			}
		}
	}
	view, holdsView := e.verify(message, sent, updates)
	e.followMarks(groups, holdsView)
	isVerified := holdsView && !message.HasStagedCells
	defer e.applyBounds(message.Bounds, isVerified)
	switch {
	case isVerified:
		wasSynchronized, hadMatched := e.IsSynchronized(), e.digests == digestsMatched
		e.holdsWholeView = message.ID >= e.lastCellsID
		e.digests, e.isProbeDue, e.search, e.step = digestsMatched, len(e.dueLinks) > 0, nil, nil
		// The late reply of a paused neighbour says nothing about the backlog that has gathered since.
		e.repair.isActive = e.repair.isActive && e.backlog.CountCells() > 0 && isFirstEcho && sent.sentAt < e.repair.beganAt
		if e.backlog.CountCells() == 0 {
			e.lazyTimer.Stop()
		}
		if sent != nil && e.versions.accept(sent.version, message.Version, message.Digest) && sent.mayAgree {
			e.observeAgreedView(message.Version, &view, groups)
			e.reportAgreed(Outcome{Version: message.Version, View: view, BeganAt: sent.sentAt}, sent.id, message)
		}
		if !hadMatched {
			e.checkUnsettledSubscriptions()
		}
		if !wasSynchronized {
			e.tile.owner.HandleSynchronized(e.Overlap)
		}
	case holdsView:
		// The next message proves the neighbour's staged cells.
		e.isProbeDue = true
	case message.Ranges != nil:
		e.beginStep(e.backlog.ContinueSearch(message.Ranges))
	case isFirstEcho:
		e.isProbeDue = true
		if !sent.isInconclusive && !message.IsPartial && e.search == nil && e.step == nil && sent.view.IsReadable() {
			// Each side sent all that it knew the other to lack, so one of them has lost that knowledge.
			e.beginStep(e.backlog.BeginSearch())
		}
	}
}

// findSentMessage returns nil if the endpoint no longer remembers the message with id.
func (e *Endpoint) findSentMessage(id uint64) *sentMessage {
	if sent := &e.sentMessages[id%sentMessageCount]; sent.id == id && id != 0 {
		return sent
	}
	return nil
}

// checkUnsettledSubscriptions starts a round for the watches that have timed out during a change of owner or a search, or are
// about to. They would otherwise wait for their next heartbeat.
func (e *Endpoint) checkUnsettledSubscriptions() {
	e.rematchedAt = e.engine.Clock.Now
	for _, s := range e.subscriptions {
		if s.lastVersion == 0 || s.state == subscriptionAwaitsRenewal {
			s.Check(false)
		}
	}
}

func (e *Endpoint) beginStep(step *reconcile.Step) {
	e.step, e.search, e.searchID = step, nil, 0
	e.forgetDigestMatch()
	e.continueStep()
}

func (e *Endpoint) continueStep() {
	if e.step == nil {
		return
	}
	if next, isDone := e.step.Continue(e.engine.Store.ScanCellCount, e.engine.Clock.Now); isDone {
		e.step, e.search = nil, next
		e.markDirty()
	} else {
		e.stepTimer.SetAfter(time.Microsecond)
	}
}

// acknowledge records that the neighbour holds the cells of a message.
func (e *Endpoint) acknowledge(sent *sentMessage) {
	if sent.isEchoed, e.missCount = true, 0; len(sent.cells) > 0 {
		e.busyAt = e.engine.Clock.Now
	}
	e.backlog.AcknowledgeCells(sent.cells, &sent.view)
	acknowledgeFloors(sent.floorBatches)
	for _, batch := range sent.markBatches {
		batch.cursor.Acknowledge(batch.changeNumber)
	}
	if e.searchID != 0 && sent.id >= e.searchID {
		e.search, e.searchID = nil, 0
	}
	if sent.id == e.nextID-1 {
		e.stopWaiting()
		e.transfer.Cancel()
	}
}

// verify returns the neighbour's view, rebuilt from this section, if the digests prove that the
// section holds it and that it includes the echoed view.
func (e *Endpoint) verify(message *wire.Exchange, sent *sentMessage, updates []section.Update) (section.View, bool) {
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
