package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/admission"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// MaxPrefetchCount is the number of writes whose cells stay in a core's own cache until they are used.
const MaxPrefetchCount = 256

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
}

// PrefetchWrites loads the cells of requests into the processor's cache, which makes the calls of
// Write that follow faster. It has no other effect.
func (n *Node) PrefetchWrites(requests []*WriteRequest) {
	for _, request := range requests {
		t := n.getTile(request.Tile)
		for index := 0; t != nil && request.Refusal == nil && index < min(len(request.Writes), MaxPrefetchCount); index++ {
			write := &request.Writes[index]
			n.key = section.AppendKey(n.key[:0], write.Field, write.Name)
			n.prefetcher.AddKey(t.section.Strips[write.Strip.Index], n.key)
		}
	}
	n.prefetcher.LoadCells()
}

// Write submits a write request.
func (n *Node) Write(request *WriteRequest) {
	switch t := n.getTile(request.Tile); {
	case t == nil:
		request.Done("", n.newNotOwnerError(request.Tile))
	case request.Refusal == nil:
		t.admitWrite(request)
	case !t.answerRetry(request):
		t.refuseWriteIfConfirmed(request, request.Refusal)
	}
}

func (t *ownedTile) write(request *WriteRequest) {
	t.requestCount++
	t.commitDeferredBroadcasts()
	if t.answerRetry(request) {
		return
	}
	err := t.checkAcceptable(request)
	if err == nil {
		t.appendWrite(request)
		return
	}
	if t.node.counters.RefusedRequestCount++; err.Code != CodeFailedPrecondition {
		request.Done("", err)
		return
	}
	t.refuseWriteIfConfirmed(request, err)
}

func (t *ownedTile) refuseWriteIfConfirmed(request *WriteRequest, refusal *Error) {
	t.refuseIfConfirmed(refusal, func(err error) { request.Done("", err) })
}

func (t *ownedTile) checkAcceptable(request *WriteRequest) *Error {
	n, name := t.node, t.node.local.Self.Name
	switch err := t.CheckWritable(); {
	case errors.Is(err, replication.ErrNotOwner):
		return n.newNotOwnerError(request.Tile)
	case errors.Is(err, replication.ErrOverloaded):
		return newRefusal(CodeResourceExhausted, "node %q is overloaded: %v", name, err)
	case err != nil:
		return newRefusal(CodeUnavailable, "node %q refuses writes: %v", name, err)
	case n.pendingWrites.IsOverloaded(n.clock.Now):
		return newRefusal(CodeResourceExhausted, "node %q is overloaded: %d bytes of writes wait, which would take more than %v to commit; retry later",
			name, n.host.CountPendingBytes(), admission.MaxDrainTime)
	case t.logRewriter.isOutrun():
		return newRefusal(CodeResourceExhausted, "node %q is overloaded: writes extend the log of tile %q faster than it is rewritten; retry later", name, request.Tile.Name)
	}
	if err := t.checkDefined(request); err != nil {
		return err
	}
	if err := t.checkMemory(request); err != nil {
		return err
	}
	if strip := t.findStaleStrip(request); strip != nil {
		return newRefusal(CodeUnavailable, "tile %q refuses writes to strip %q until it has heard from its neighbour, since the strip may have writes that node %q must know first",
			request.Tile.Name, strip.Name, name)
	}
	if err := t.checkProducer(request); err != nil {
		return err
	}
	if err := checkRepeatedKeys(request.Writes); err != nil {
		return err
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; write.HasPrecondition {
			if register := t.getAcceptedRegister(t.findCell(write.Key)); !hasSiblings(write.Strip, register, write.Precondition) {
				return newRefusal(CodeFailedPrecondition, "writes[%d]: key %q has the versions %v, which the precondition does not name exactly",
					index, write.Name, describeSiblings(write.Key, register))
			}
		}
	}
	return nil
}

// checkRepeatedKeys refuses a precondition on a key that an earlier write of the request gives a version which it cannot name.
func checkRepeatedKeys(writes []Write) *Error {
	if len(writes) < 2 || !slices.ContainsFunc(writes[1:], func(write Write) bool { return write.HasPrecondition }) {
		return nil
	}
	indexes := make(map[Key]int, len(writes))
	for index := range writes {
		write := &writes[index]
		if earlierIndex, isRepeated := indexes[write.Key]; isRepeated && write.HasPrecondition {
			return newRefusal(CodeInvalidArgument, "writes[%d]: the precondition on key %q can never hold, because writes[%d] changes that key first", index, write.Name, earlierIndex)
		}
		indexes[write.Key] = index
	}
	return nil
}

// checkDefined refuses the writes that a change of the topology has overtaken. The owner may never have seen the departure.
func (t *ownedTile) checkDefined(request *WriteRequest) *Error {
	if t.isOutdated() {
		return t.node.newNotOwnerError(request.Tile)
	}
	for index := range request.Writes {
		switch write := &request.Writes[index]; {
		case t.strips[write.Strip.Index].isLeaving || t.node.endedStrips[write.Strip]:
			return newRefusal(CodeUnavailable, "tile %q refuses writes to strip %q, which a running 'sheaf topology apply' takes from it", request.Tile.Name, write.Strip.Name)
		case t.findField(write.Key) == nil || t.node.local.FieldsByID[write.Field.ID] == nil:
			return t.newUndefinedFieldError(write.Key)
		}
	}
	return nil
}

// getAcceptedRegister returns what a new write to c supersedes: its committed and pending writes, and the broadcasts
// that it would show if they had not been deferred. Their records precede that of the write.
func (t *ownedTile) getAcceptedRegister(c *section.Cell) cell.Register {
	switch {
	case c == nil:
		return ""
	case t.deferred.pendingCount > 0:
		return cell.Join(cell.Join(c.Pending, t.pendingCells[c].register), c.Register())
	case c.PendingCount == 0:
		return c.Register()
	}
	return cell.Join(c.Pending, c.Register())
}

// hasSiblings compares the names of the origins, as a client sees them.
func hasSiblings(strip *topology.LocalStrip, register cell.Register, versions []cell.Version) bool {
	siblings := make([]cell.Version, 0, 2)
	for entry := range register.Entries() {
		if entry.IsLive() {
			siblings = append(siblings, cell.Version{Origin: topology.NewTileID(strip.FindOrigin(entry.Origin).Name), Timestamp: entry.Timestamp})
		}
	}
	return isSubset(siblings, versions) && isSubset(versions, siblings)
}

func isSubset(subset, set []cell.Version) bool {
	return !slices.ContainsFunc(subset, func(version cell.Version) bool { return !slices.Contains(set, version) })
}

func describeSiblings(key Key, register cell.Register) (descriptions []string) {
	for _, sibling := range key.Strip.AppendSiblings(nil, key.Field, register) {
		descriptions = append(descriptions, fmt.Sprintf("%d@%s", sibling.Timestamp, sibling.Origin))
	}
	return descriptions
}

func (t *ownedTile) appendWrite(request *WriteRequest) {
	n, w := t.node, &pendingWrite{tile: t, request: request}
	w.updates = slices.Grow(w.firstUpdate[:0], len(request.Writes))
	n.out = stored.BeginResults(n.out[:0], request.Tile.ID)
	for index := range request.Writes {
		write := &request.Writes[index]
		c := t.findCell(write.Key)
		if c == nil {
			c = t.section.Strips[write.Strip.Index].CreateCell(t.findField(write.Key), n.key)
		}
		previous := t.getAcceptedRegister(c)
		delta, version := previous.Write(c.Strip.Origin, max(n.clock.Wall, t.purger.GetMinTimestamp(c.Strip)), write.Value)
		if c.IsUnlogged && c.Strip.CountOrigins() > 2 {
			// The log may list a third origin's write as live, which only the unlogged write has superseded.
			delta = cell.Join(c.Register(), delta)
		}
		delta = t.purger.AddFloor(c.Strip, previous, delta)
		c.Pending = cell.Join(c.Pending, delta)
		c.PendingCount++
		w.updates, n.out = append(w.updates, section.Update{Cell: c, Register: delta}), stored.AppendResult(n.out, version.Timestamp, previous)
	}
	w.outcome.Results = WriteResults(n.out)

	record := stored.Record{Type: stored.RecordWrite, Time: n.clock.Wall, Producer: request.Producer}
	if request.Producer != "" {
		w.outcome.Sequence, w.outcome.Digest = request.Sequence, computeRequestDigest(request)
		record.Receipts = []stored.Receipt{w.outcome.Receipt}
		t.producers.Begin(request.Producer, &w.outcome, n.clock.Now, n.clock.Wall)
	}
	n.record = record.Append(n.record[:0])
	for _, update := range w.updates {
		n.record = section.AppendStoredCell(n.record, update.Cell, update.Register)
	}
	n.pendingWrites.Push(&w.queueEntry, len(n.record), n.clock.Now)
	t.Append(n.record, w)
	if t.producers.IsOverLimit() {
		t.forgetProducers()
	}
}

// Finish makes a committed request visible, and answers it and its retries.
func (w *pendingWrite) Finish(err error) {
	t, n := w.tile, w.tile.node
	n.pendingWrites.Remove(&w.queueEntry)
	for _, update := range w.updates {
		if update.Cell.PendingCount--; update.Cell.PendingCount == 0 {
			update.Cell.Pending = ""
		}
		if err != nil {
			update.Cell.QueueIfGarbage()
		}
	}
	if w.request.Producer != "" {
		t.producers.Finish(&w.outcome, err == nil)
	}
	if err != nil {
		failure := &Error{Code: CodeUnavailable, Message: fmt.Sprintf("node %q: the outcome is unknown: %v", n.local.Self.Name, err)}
		w.notifyWaiters(failure)
		w.request.Done("", failure)
		return
	}
	for update := range section.PrefetchUpdates(w.updates) {
		t.publish(update)
	}
	n.counters.CommittedWriteCount += uint64(len(w.updates))
	w.request.Position = t.CommitEnd()
	w.request.Done(w.outcome.Results, nil)
	w.notifyWaiters(nil)
}

func (w *pendingWrite) notifyWaiters(failure error) {
	for _, notify := range w.outcome.Waiters {
		notify(failure)
	}
}

// publish joins a committed change of this tile, and sends it to the other tiles of its strip.
func (t *ownedTile) publish(update section.Update) {
	update.Resolve()
	if !isWide(update.Cell.Strip) || t.node.config.DisableShortcuts {
		t.endpoints.Join(update, agreement.DeliveryByOverlap)
		return
	}
	t.endpoints.Join(update, agreement.DeliveryByOwnBroadcast)
	t.node.broadcaster.Add(update)
}
