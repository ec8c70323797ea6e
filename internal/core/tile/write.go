package tile

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/admission"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// maxRefusalDelay is within the 2 s of P5, and precedes the deadline at which the server reports an unknown outcome.
const maxRefusalDelay = 1800 * time.Millisecond

// pendingWrite is a request that is in the log and has not committed.
type pendingWrite struct {
	tile    *ownedTile
	request *WriteRequest
	updates []section.Update
	// outcome is in the tile's producers only if the request has one.
	outcome producer.Pending
	// firstUpdate backs updates for a request of one write.
	firstUpdate [1]section.Update
	queueEntry  admission.Entry
	// refusal is nil except in commitRefusal.
	refusal *Error
}

// pendingWrites holds zeroed requests. Nothing refers to one after its commit.
var pendingWrites = sync.Pool{New: func() any { return new(pendingWrite) }}

// Write submits a write request.
func (h *Host) Write(request *WriteRequest) {
	request.arrivedAt = h.Clock.Now
	switch t := h.getTile(request.Tile); {
	case t == nil:
		request.Done("", h.Node.NewNotOwnerError(request.Tile))
	case request.Refusal == nil:
		t.routeWrite(request)
	case request.Source != "":
		// The tile's producers of that name are not those of the called tile, and its caller may have no access to them.
		request.Done("", request.Refusal)
	case !t.refuseFormerClaim(request) && !t.refuseUnknownClaim(request) && !t.answerRetry(request):
		t.refuseWriteIfConfirmed(request, request.Refusal)
	}
}

func (t *ownedTile) write(request *WriteRequest) {
	t.requestCount++
	t.extraWriteCount += uint64(max(len(request.Writes)-1, 0))
	t.commitDeferredBroadcasts()
	if t.answerRetry(request) {
		return
	}
	err := t.checkAcceptable(request)
	if err == nil {
		t.appendWrite(request)
		return
	}
	t.host.counters.RefusedRequestCount++
	if t.needsLoggedRefusal(request, err) {
		t.logAndRefuseSequence(request, err)
		return
	}
	if err.Code != CodeFailedPrecondition {
		request.Done("", err)
		return
	}
	if request.Source != "" && request.Producer != "" {
		t.commitRefusal(request, err)
		return
	}
	t.refuseWriteIfConfirmed(request, err)
}

// refuseWriteIfConfirmed ends by the request's own deadline. The request may have waited for a strip or for a commit
// already, and on a slow link a confirmation takes more than its timeout.
func (t *ownedTile) refuseWriteIfConfirmed(request *WriteRequest, refusal *Error) {
	deadline, done := new(timer.Timer), request.Done
	finish := func(err error) {
		if pending := done; pending != nil {
			done = nil
			deadline.Stop()
			pending("", err)
		}
	}
	t.host.Clock.Init(deadline, func() { finish(t.newUnconfirmedError()) })
	deadline.Set(request.arrivedAt + maxRefusalDelay)
	t.refuseIfConfirmed(refusal, finish)
}

// getAcceptedRegister returns what a new write to c supersedes: its committed and pending writes, and the broadcasts
// and parts of large messages that it would show if they had not been deferred. Their records precede that of the write.
func (t *ownedTile) getAcceptedRegister(c *section.Cell) cell.Register {
	switch {
	case c == nil:
		return ""
	case t.hidden.getRegister(c) != "":
		hidden := section.Update{Cell: c, Register: t.hidden.getRegister(c)}
		return cell.Join(c.Pending, hidden.GetJoined())
	case t.deferred.pendingCount > 0:
		return cell.Join(cell.Join(c.Pending, t.pendingCells[c].register), c.Register())
	case c.PendingCount == 0:
		return c.Register()
	}
	return cell.Join(c.Pending, c.Register())
}

// makeDelta returns the change of c by write, its timestamp, and a register whose live entries it supersedes.
func (t *ownedTile) makeDelta(c *section.Cell, write *Write, request *WriteRequest) (delta cell.Register, timestamp uint64, superseded cell.Register) {
	h, previous := t.host, t.getAcceptedRegister(c)
	// A lost write up to the accepted timestamp may still return from a neighbour.
	timestamp = previous.ComputeNextTimestamp(max(h.Clock.Wall, t.lost.acceptedTimestamp+1, t.purger.GetMinTimestamp(c.Strip), t.computeMinClaimTimestamp(request, c)))
	written := cell.Entry{Version: cell.Version{Origin: c.Strip.Origin, Timestamp: timestamp}, Value: write.Value}
	written.ObservedAtMs = write.ObservedAtMs
	if source := request.Source; source != "" {
		written.Value = c.Strip.ImportValue(c.Strip.FindMember(source), c.Field, write.Value)
	}
	if c.Field.SupersedesOwn && !write.HasPrecondition {
		// A floor would end the other tiles' readings at a tile that lacks their successors.
		superseded = c.Strip.SelectSuperseded(c.Field, previous)
		return superseded.Supersede(written), timestamp, superseded
	}
	delta = previous.Supersede(written)
	if c.IsUnlogged && c.Strip.CountOrigins() > 2 {
		// The log may list a third origin's write as live, which only the unlogged write has superseded.
		delta = cell.Join(c.Register(), delta)
	}
	return t.purger.AddFloor(c.Strip, previous, delta), timestamp, previous
}

func (t *ownedTile) appendWrite(request *WriteRequest) {
	h, w := t.host, pendingWrites.Get().(*pendingWrite)
	w.tile, w.request = t, request
	w.updates = slices.Grow(w.firstUpdate[:0], len(request.Writes))
	h.out = stored.BeginResults(h.out[:0], request.Tile.ID)
	for index := range request.Writes {
		write := &request.Writes[index]
		if write.IsCheck {
			h.out = stored.AppendResult(h.out, 0, "")
			continue
		}
		c := t.findCell(write.Key)
		if c == nil {
			c = t.section.Strips[write.Strip.Index].CreateCell(t.findField(write.Key), h.key)
		}
		delta, timestamp, superseded := t.makeDelta(c, write, request)
		c.Pending = cell.Join(c.Pending, delta)
		c.PendingCount++
		w.updates, h.out = append(w.updates, section.Update{Cell: c, Register: delta}), stored.AppendResult(h.out, timestamp, superseded)
	}
	w.outcome.Results = WriteResults(h.out)
	t.appendRequest(w)
}

// appendRequest logs the updates and the results of w.
func (t *ownedTile) appendRequest(w *pendingWrite) {
	h, request := t.host, w.request
	record := stored.Record{Type: stored.RecordWrite, Time: h.Clock.Wall, Writer: h.getWriter(request), Producer: request.Producer}
	if request.Producer != "" {
		w.outcome.Sequence, w.outcome.Digest = request.Sequence, computeRequestDigest(request)
		record.Receipts = []stored.Receipt{w.outcome.Receipt}
		t.producers.Begin(request.Producer, &w.outcome, h.Clock.Now, h.Clock.Wall)
	}
	h.record = record.Append(h.record[:0])
	for _, update := range w.updates {
		h.record = section.AppendStoredCell(h.record, update.Cell, update.Register)
	}
	h.pendingWrites.Push(&w.queueEntry, len(h.record), h.Clock.Now)
	t.announceWrites(w.updates)
	t.sequences.AcceptOwnWrite(w.updates)
	t.Append(h.record, w)
	h.chargeWrite(len(h.record), len(w.updates))
	if t.producers.IsOverLimit() {
		t.forgetProducers()
	}
}

// Finish makes a committed request visible, and answers it and its retries.
func (w *pendingWrite) Finish(err error) {
	t, h := w.tile, w.tile.host
	h.pendingWrites.Remove(&w.queueEntry)
	if w.request.Producer != "" {
		t.producers.Finish(&w.outcome, err == nil)
	}
	if err != nil {
		for _, update := range w.updates {
			endPendingWrite(update.Cell)
			update.Cell.QueueIfGarbage()
		}
		failure := &Error{Code: CodeUnavailable, Message: fmt.Sprintf("node %q: the outcome is unknown: %v", h.Installed.Local.Self.Name, err)}
		w.notifyWaiters(failure)
		w.request.Done("", failure)
		return
	}
	for update := range section.PrefetchUpdates(w.updates) {
		endPendingWrite(update.Cell)
		t.sequences.Find(update.Cell.Strip).RecordOwnWrite()
		t.publish(update)
	}
	t.restoreSummary.RecordWrite(len(w.updates) > 0)
	h.counters.CommittedWriteCount += uint64(len(w.updates))
	w.request.Position = t.CommitEnd()
	if w.refusal != nil {
		w.request.Done("", w.refusal)
	} else {
		w.request.Done(w.outcome.Results, nil)
	}
	w.notifyWaiters(nil)
	*w = pendingWrite{}
	pendingWrites.Put(w)
}

func endPendingWrite(c *section.Cell) {
	if c.PendingCount--; c.PendingCount == 0 {
		c.Pending = ""
	}
}

func (w *pendingWrite) notifyWaiters(failure error) {
	for _, notify := range w.outcome.Waiters {
		notify(failure)
	}
}

// publish joins a committed change of this tile, and sends it to the other tiles of its strip.
func (t *ownedTile) publish(update section.Update) {
	update.Resolve()
	delivery := agreement.DeliveryByOwnBroadcast
	if !isWide(update.Cell.Strip) || t.host.DisableShortcuts {
		delivery = agreement.DeliveryByOverlap
	}
	t.endpoints.Join(update, delivery)
	var commitDelay time.Duration
	if update.Cell.Field.TTL != 0 && t.expiry != nil {
		commitDelay = t.expiry.HandleOwnWrite(update.Cell)
	}
	if isWide(update.Cell.Strip) {
		t.host.Broadcaster.Add(update, t.sequences.Find(update.Cell.Strip))
		t.host.Broadcaster.RecordCommitDelay(update.Cell.Strip, commitDelay)
	}
}
