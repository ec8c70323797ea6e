package agreement

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// maxRetainedCells is the largest cell list that a sentMessage keeps for reuse.
const maxRetainedCells = 256

// maxLocalExchangeBytes bounds the cells of a message to a tile of the same node. No link paces it, and its receiver
// logs it as one record, which must reach a backup within the commit timeout.
const maxLocalExchangeBytes = 64 << 10

// GetExpectedEnergy returns the energy that sending the backlog is expected to remove.
func (e *Endpoint) GetExpectedEnergy() float64 { return e.backlog.GetExpectedEnergy() }

// shouldSend reports whether the endpoint has something to say and may say it now.
func (e *Endpoint) shouldSend() bool { return e.hasMessage() && e.isReachable() && e.pair() }

func (e *Endpoint) isReachable() bool {
	return e.neighbour.isReachable() && (!e.neighbour.peer.IsSelf() || e.opposite != nil)
}

// isRound reports that a reader waits for the next message. In the gossip class, a push to a watcher could starve on a
// full link, and the reply to the watcher's own round would wait for its acknowledgement.
func (e *Endpoint) isRound() bool {
	servesNeighbour := e.isReplyPending() && e.received.IsRound || e.received.HasReaders && e.backlog.HasEagerCells() && !e.repair.isActive
	return (e.hasDemand() || servesNeighbour) && !e.isBacklogged()
}

// needsPartialRound reports that the writes to a healthy overlap with readers have outrun its rounds, for example during a stall.
// The smaller gossip budget would never catch up with them, so the agreement budget goes on paying, for a part of the backlog at a time.
func (e *Endpoint) needsPartialRound() bool {
	budgets := &e.engine.Link.Budgets
	isHealthy := e.digests == digestsMatched && !e.repair.isActive && e.missCount == 0
	return e.isBacklogged() && isHealthy && e.IsInUse() && budgets[wire.ClassAgreement].Bytes.Rate > budgets[wire.ClassGossip].Bytes.Rate
}

// getSpareRoundBytes returns the size of a partial round that leaves the agreement budget without a debt, for which the rounds of
// other overlaps would wait. It is 0 unless they have left half of the burst, and the backlog then takes its turn in gossip.
func (g *Engine) getSpareRoundBytes() int {
	budget := &g.Link.Budgets[wire.ClassAgreement]
	availableBytes := budget.GetAvailableBytes()
	if availableBytes < budget.GetBurstBytes()/2 {
		return 0
	}
	// An eighth is for the headers.
	return min(availableBytes-availableBytes/8, g.getRoundBytes())
}

// plan queues the endpoint's next message under the budget that pays for it.
func (e *Endpoint) plan() {
	for _, s := range e.subscriptions {
		s.checkForChange()
	}
	e.isDirty = false
	e.checkInvariants()
	e.sendConfirmationRequest()
	switch {
	case e.blocked != nil:
		e.sendBlockedMessage()
	case !e.isReachable() && e.hasMessage():
		e.noteFailure(e.engine.Clock.Now)
	case !e.shouldSend():
		if e.transfer.IsActive() && !e.retryTimer.IsArmed() {
			e.setRetryTimer()
		}
	case e.neighbour.peer.IsSelf():
		e.send(wire.ClassAgreement, reconcile.Quota{Bytes: maxLocalExchangeBytes})
	case !e.requestGrant():
	case !e.isRound() && !e.needsPartialRound():
		e.engine.Scheduler.Add(&e.ticket)
	case !e.isInRounds:
		e.isInRounds = true
		e.engine.rounds = append(e.engine.rounds, e)
	}
}

func (e *Endpoint) sendRound() {
	e.isInRounds = false
	switch {
	case !e.shouldSend():
	case e.isRound():
		e.send(wire.ClassAgreement, reconcile.Quota{Bytes: math.MaxInt})
	case e.needsPartialRound() && e.engine.getSpareRoundBytes() > 0:
		e.send(wire.ClassAgreement, reconcile.Quota{Bytes: e.engine.getSpareRoundBytes(), IgnoresEnergy: true, RanksEnoughCells: true})
	default:
		e.engine.Scheduler.Add(&e.ticket)
	}
}

// SendGossip sends one message within the scheduler's share and the neighbour's credit.
func (e *Endpoint) SendGossip(quota reconcile.Quota) {
	switch cellBytes, readyAt := e.getAllowance(); {
	case !e.shouldSend():
	case readyAt > e.engine.Clock.Now && e.awaitedID == 0:
		e.retryTimer.Set(readyAt)
	default:
		quota.Bytes = min(quota.Bytes, cellBytes)
		e.send(wire.ClassGossip, quota)
	}
}

func (e *Endpoint) send(class wire.Class, quota reconcile.Quota) {
	g, s := e.engine, &e.sentMessages[e.nextID%sentMessageCount]
	assert(e.pairing == pairingComplete && e.blocked == nil, "a view is taken only by a paired owner whose last message has left")
	e.dropJoinedCells()
	quota.Bytes = e.consumeGrant(class, quota.Bytes)
	quota = g.Scheduler.AdjustQuota(quota, e.missCount)
	// A contended budget goes to the largest differences first, unless the overlap has readers. Its fair turn closes the gap.
	isCovered := e.received.ID != 0 && e.coverSmallStrips()
	isByEnergy := quota.MinEnergyPerByte != 0 && !e.IsInUse()
	quota.PrefersWideCells = (isCovered || e.needsAllWideCells()) && !isByEnergy
	var cells []*section.Cell
	if cap(s.cells) <= maxRetainedCells {
		clear(s.cells)
		cells = s.cells[:0]
	}
	if e.received.ID != 0 {
		cells = e.backlog.Select(cells, quota, g.Clock.Now)
	}
	isLeased := e.tile.isLeased()
	if !isLeased && e.waitingCount > 0 {
		e.tile.renewLease()
	}
	g.cells = g.cells[:0]
	for index := range cells {
		c := section.GetPrefetched(cells, index)
		g.cells = section.AppendCell(g.cells, c, c.Register())
	}
	backlogCellCount := len(cells)
	cells, floorBatches := e.appendFloors(cells, quota.Bytes)
	view := e.TakeView()
	e.observeSentView(&view)
	message := wire.Exchange{
		Envelope: e.getEnvelope(), ID: e.nextID, Echo: e.received.ID, Version: e.versions.number(view.Digest), Digest: view.Digest,
		IsRound: e.isRoundUseful(), HasReaders: e.HasReaders(), IsPartial: backlogCellCount < e.backlog.CountCells() || e.step != nil,
		IsLeased: isLeased, IsDelayed: e.isReplyDelayed, ConfirmID: e.getConfirmID(), ConfirmedID: e.confirmedID,
		Credit: e.computeCredit(), Ranges: e.search, Bounds: e.takeBounds(floorBatches), Cells: g.cells, HasShortTimeout: e.hasOwnShortTimeout(),
	}
	if g.Store.Local.ClusterVersion.Supports(version.LateValues) {
		message.LateValues = e.listLateValues(cells)
	}
	message.RequestsReply = message.IsRound || len(cells) > 0 || e.isProbeDue || e.search != nil
	e.addStagedCells(&message, &view)
	markBatches := e.addMarks(&message, cells, backlogCellCount, isByEnergy, s.markBatches[:0])
	if message.AllowsLateReply = e.allowsLateReply(&message); len(cells) > 0 {
		e.busyAt = g.Clock.Now
	}
	if message.Version == 0 && e.Overlap.IsCoordinator {
		e.tile.owner.HandleExhaustion()
	}
	if message.IsSuspended = e.isSuspended || e.isRejoining() || message.HasGap; message.IsSuspended {
		message.Version = 0
	}
	if message.IsPartial {
		// The neighbour may have dropped the last message for lack of memory.
		message.OmitsMostlyDeletes = e.missCount > 0 && g.Store.Local.ClusterVersion.Supports(version.DeleteBacklogs) && e.backlog.HasMostlyDeletes()
		message.Energy, message.IsEnergyAmbiguous = e.backlog.GetEnergyWithout(cells[:backlogCellCount]), e.isEnergyAmbiguous()
	} else if message.SenderTime = g.Clock.Now; e.received.HasReaders {
		message.TakenAfter = e.getNeighbourTime()
	}
	if e.received.HasReaders && message.Version != 0 {
		// The neighbour may report this version without another message.
		e.history.record(message.Version, view, g.Clock.Now)
	}
	*s = sentMessage{
		id: message.ID, version: message.Version, view: view, cells: cells, floorBatches: floorBatches, markBatches: markBatches, sentAt: g.Clock.Now,
		isInconclusive: message.IsPartial || e.search != nil, timesLink: message.RequestsReply, mayAgree: e.mayAgree(),
		awaitsConfirmation: len(cells) == 0 && message.ConfirmID > e.received.ConfirmedID && e.received.ID != 0,
		mayWait:            message.IsRound || e.received.ID == 0 || len(cells) > 0 && len(cells[0].Strip.Members) > 2,
	}
	if e.search != nil && e.searchID == 0 {
		e.searchID = message.ID
	}
	e.transmit(class, &message)
}

// transmit hands message to the link, and waits for its answer if it needs one.
func (e *Endpoint) transmit(class wire.Class, message *wire.Exchange) {
	g, isLate := e.engine, e.incoming == requestDeferrable && !message.RequestsReply && message.Bounds == nil
	isBlocked := e.tile.owner.HasUncommittedCells(e.Overlap)
	// A repetition may bring the first echo that arrives, and its round trip would then include this side's timeout.
	message.IsDelayed = message.IsDelayed || isLate || isBlocked || !e.isReplyPending()
	g.message, e.transfer = message.Append(g.message[:0]), nil
	e.nextID, e.sentClass = e.nextID+1, class
	e.MessageCount++
	e.incoming, e.outgoing = requestNone, getRequestState(message)
	e.isReplyDelayed, e.hasUnsentCells, e.hasUnsentDemand = false, false, false
	if message.RequestsReply {
		e.awaitedID = message.ID
		e.setRetryTimer()
	} else {
		e.stopWaiting()
	}
	switch {
	case isBlocked:
		e.blockMessage(class, g.message)
	case isLate:
		g.Sender.Defer(e.neighbour.peer, class, g.message, gossip.MaxAckDelay)
	default:
		e.transfer = g.Sender.Send(e.neighbour.peer, class, g.message)
	}
}

func (e *Endpoint) setRetryTimer() {
	e.retryTimer.SetAfter(e.engine.Scheduler.ComputeRetryInterval(e, e.getReplyTimeout()))
}

// handleTimeout repeats nothing: the next message is a new view, so it serves later reads too.
func (e *Endpoint) handleTimeout() {
	if e.transfer != nil {
		// The reply's timeout begins only when the last fragment has left.
		if !e.transfer.IsActive() {
			e.transfer = nil
		}
		e.setRetryTimer()
	} else if e.awaitedID != 0 && e.blocked == nil {
		sentAt := e.sentMessages[e.awaitedID%sentMessageCount].sentAt
		e.neighbour.peer.RecordTimeout(sentAt)
		e.noteFailure(sentAt)
		e.stopWaiting()
		e.missCount++
		e.repeatJoinRequests()
	}
	e.markDirty()
}
