package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// MaxPrefetchCount is the number of writes whose cells stay in a core's own cache until they are used.
const MaxPrefetchCount = 256

// pendingWrite is a request that is in the log and has not committed.
type pendingWrite struct {
	node     *Node
	request  *WriteRequest
	producer *producer
	updates  []section.Update
	results  WriteResults
	// retries wait for this request's outcome: its duplicates, and lower sequences that it overtook.
	retries []*WriteRequest
	// firstUpdate backs updates for a request of one write.
	firstUpdate [1]section.Update
	queueEntry  queueEntry
}

// PrefetchWrites loads the cells of requests into the processor's cache, which makes the calls of
// Write that follow faster. It has no other effect.
func (n *Node) PrefetchWrites(requests []*WriteRequest) {
	for _, request := range requests {
		for index := range request.Writes[:min(len(request.Writes), MaxPrefetchCount)] {
			write := &request.Writes[index]
			n.key = section.AppendKey(n.key[:0], write.Field, write.Name)
			n.prefetcher.AddKey(n.store.GetStrip(write.Strip), n.key)
		}
	}
	n.prefetcher.LoadCells()
}

// Write submits a write request.
func (n *Node) Write(request *WriteRequest) {
	err := n.checkServing()
	if err == nil {
		if p := n.producers[request.Tile.Index].byName[request.Producer]; p != nil && p.answerRetry(request) {
			return
		}
		err = n.checkAcceptable(request)
	}
	if err != nil {
		n.counters.RefusedRequestCount++
		request.Done("", err)
		return
	}
	n.appendWrite(request)
}

func (n *Node) checkAcceptable(request *WriteRequest) error {
	if err := n.owner.CheckWritable(); errors.Is(err, replication.ErrOverloaded) {
		return newRefusal(CodeResourceExhausted, "node %q is overloaded: %v", n.config.Topology.Self.Name, err)
	} else if err != nil {
		return newRefusal(CodeUnavailable, "node %q refuses writes: %v", n.config.Topology.Self.Name, err)
	}
	if n.pendingWrites.isOverloaded(n.clock.Now) {
		return newRefusal(CodeResourceExhausted, "node %q is overloaded: %d bytes of writes wait, which would take more than %v to commit; retry later",
			n.config.Topology.Self.Name, n.owner.CountPendingBytes(), maxDrainTime)
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; write.HasPrecondition {
			if register := getAcceptedRegister(n.findCell(write.Key)); !hasSiblings(register, write.Precondition) {
				return newRefusal(CodeFailedPrecondition, "writes[%d]: key %q has the versions %v, which the precondition does not name exactly",
					index, write.Name, describeSiblings(write.Key, register))
			}
		}
	}
	return nil
}

// findCell returns the cell of key or nil, and leaves its encoding in n.key.
func (n *Node) findCell(key Key) *section.Cell {
	n.key = section.AppendKey(n.key[:0], key.Field, key.Name)
	return n.store.GetStrip(key.Strip).FindCell(n.key)
}

// getAcceptedRegister returns what a new write to c supersedes: its committed and pending writes.
func getAcceptedRegister(c *section.Cell) cell.Register {
	switch {
	case c == nil:
		return ""
	case c.PendingCount == 0:
		return c.Current().Register
	}
	return cell.Join(c.Pending, c.Current().Register)
}

func hasSiblings(register cell.Register, versions []cell.Version) bool {
	for entry := range register.Entries() {
		if entry.IsLive() && !slices.Contains(versions, entry.Version) {
			return false
		}
	}
	return countSiblings(register) == len(versions)
}

func describeSiblings(key Key, register cell.Register) (descriptions []string) {
	for _, sibling := range key.Strip.AppendSiblings(nil, key.Field, register) {
		descriptions = append(descriptions, fmt.Sprintf("%d@%s", sibling.Timestamp, sibling.Origin))
	}
	return descriptions
}

func (n *Node) appendWrite(request *WriteRequest) {
	w := &pendingWrite{node: n, request: request}
	w.updates = slices.Grow(w.firstUpdate[:0], len(request.Writes))
	n.out = beginResults(n.out[:0], request.Tile.ID)
	for index := range request.Writes {
		write := &request.Writes[index]
		c := n.findCell(write.Key)
		if c == nil {
			c = n.store.GetStrip(write.Strip).CreateCell(write.Field, n.key)
		}
		previous := getAcceptedRegister(c)
		delta, version := previous.Write(request.Tile.ID, n.wallClock, write.Value)
		c.Pending = cell.Join(c.Pending, delta)
		c.PendingCount++
		w.updates, n.out = append(w.updates, section.Update{Cell: c, Register: delta}), appendResult(n.out, version, previous)
	}
	if request.Producer != "" {
		n.out = appendDigest(n.out, request.Writes)
	}
	w.results = WriteResults(n.out)

	record := wire.Record{Tile: request.Tile.ID, Producer: request.Producer}
	if request.Producer != "" {
		record.Receipts = []wire.Receipt{w.getReceipt()}
		w.producer = n.producers[request.Tile.Index].getOrCreate(request.Producer)
		w.producer.pending = append(w.producer.pending, w)
	}
	n.record = record.Append(n.record[:0])
	for _, update := range w.updates {
		n.record = wire.AppendCell(n.record, update.Cell, update.Register)
	}
	n.pendingWrites.push(&w.queueEntry, len(n.record), n.clock.Now)
	n.owner.Append(n.record, w)
}

func (w *pendingWrite) getReceipt() wire.Receipt {
	return wire.Receipt{Sequence: w.request.Sequence, Results: string(w.results)}
}

// Finish makes a committed request visible, and answers it and its retries.
func (w *pendingWrite) Finish(err error) {
	n := w.node
	n.pendingWrites.pop()
	for _, update := range w.updates {
		if update.Cell.PendingCount--; update.Cell.PendingCount == 0 {
			update.Cell.Pending = ""
		}
	}
	if w.producer != nil {
		w.producer.pending[0], w.producer.pending = nil, w.producer.pending[1:]
	}
	if err != nil {
		failure := &Error{Code: CodeUnavailable, Message: fmt.Sprintf("node %q: the outcome is unknown: %v", n.config.Topology.Self.Name, err)}
		for _, request := range append(w.retries, w.request) {
			request.Done("", failure)
		}
		return
	}
	for update := range section.PrefetchUpdates(w.updates) {
		isBroadcast := len(update.Cell.Strip.Members) >= gossip.MinWideStripSize && !n.config.DisableShortcuts
		n.engine.Join(update, isBroadcast)
		if isBroadcast {
			n.broadcaster.Add(update)
		}
	}
	n.counters.CommittedWriteCount += uint64(len(w.updates))
	if w.producer != nil {
		w.producer.addReceipt(w.getReceipt())
	}
	w.request.Done(w.results, nil)
	for _, retry := range w.retries {
		w.producer.answerRetry(retry)
	}
}
