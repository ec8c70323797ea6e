package node

import (
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// maxDeferredBytes bounds what the first read of a held overlap waits for, at a few datagrams. Further
	// cells are committed before they are joined, as on an overlap in use.
	maxDeferredBytes = 8 << 10
	// maxUnwritableDeferredBytes applies while the log refuses records. It holds about 10,000 writes.
	// Further cells are refused, and their senders repeat them.
	maxUnwritableDeferredBytes = 1 << 20
	// maxDeferredStepBytes is the size from which a record ends, and from which further records wait for a
	// commit. An aborted record is repeated until it commits, so if they all missed the commit timeout
	// together on a slow link, every later write would be aborted with them.
	maxDeferredStepBytes = 2 * maxDeferredBytes
)

// deferredLog postpones the replication of broadcast cells on overlaps that nobody reads or watches,
// and of all learned cells while no backup is in reach, so that the tile's other overlaps go on agreeing.
// Such a cell is joined after the local fsync alone, and the overlaps that need a backup of it are held.
// Its record leaves with the next append or heartbeat, so it costs no message, or at once if a held
// overlap has something to send. After a crash, PrepareLog finds the cells that were still deferred.
type deferredLog struct {
	records []*deferredRecord
	// byteCount includes appendedBytes, the records that are in the log and have not committed.
	byteCount, appendedBytes int
	// hasNextStep is set while records wait only for the commit of earlier ones.
	hasNextStep bool
}

type deferredRecord struct {
	intake  *intake
	data    []byte
	updates []section.Update
}

// listReplicatedEdges yields, for each update, the edges that need a backup of it.
func (n *Node) listReplicatedEdges(updates []section.Update) iter.Seq[*agreement.Edge] {
	return func(yield func(*agreement.Edge) bool) {
		for _, update := range updates {
			for _, overlap := range update.Cell.Strip.Overlaps {
				if n.isCoordinatedWithinMachine(overlap) && !yield(n.engine.GetEdge(overlap)) {
					return
				}
			}
		}
	}
}

// canDefer reports whether a record of updates fits, and a hold would delay no reader that a commit could serve.
func (i *intake) canDefer(recordBytes int, updates []section.Update, isBroadcast bool) bool {
	byteCount := i.deferred.byteCount + recordBytes
	if i.node.owner.CheckWritable() != nil {
		return byteCount <= maxUnwritableDeferredBytes
	}
	if !isBroadcast || byteCount > maxDeferredBytes {
		return false
	}
	for edge := range i.node.listReplicatedEdges(updates) {
		if edge.IsInUse() {
			return false
		}
	}
	return true
}

// deferUpdates holds the edges that need a backup of updates, and queues the records of their changes.
func (i *intake) deferUpdates(tile *section.Tile, updates []section.Update) {
	for edge := range i.node.listReplicatedEdges(updates) {
		edge.Hold()
	}
	for len(updates) > 0 {
		data, count := (&wire.Record{Tile: tile.ID}).Append(nil), 0
		for ; count < len(updates) && len(data) < maxDeferredStepBytes; count++ {
			if update := updates[count]; changesCell(update) {
				data = wire.AppendCell(data, update.Cell, update.Register)
			}
		}
		i.deferred.records = append(i.deferred.records, &deferredRecord{i, data, updates[:count]})
		i.deferred.byteCount, updates = i.deferred.byteCount+len(data), updates[count:]
	}
}

// AppendDeferredRecords implements agreement.Intake. If the log refuses records, the next heartbeat tries again.
func (i *intake) AppendDeferredRecords() {
	d := &i.deferred
	if len(d.records) == 0 || i.node.owner.CheckWritable() != nil {
		return
	}
	for len(d.records) > 0 && d.appendedBytes < maxDeferredStepBytes {
		r := d.records[0]
		d.records[0], d.records, d.appendedBytes = nil, d.records[1:], d.appendedBytes+len(r.data)
		i.appendToLog(r.data, r.updates, r)
	}
	d.hasNextStep = len(d.records) > 0
}

// AppendDeferredRecords implements replication.Application.
func (n *logApplication) AppendDeferredRecords() { n.intake.AppendDeferredRecords() }

// Finish implements replication.Pending. An aborted record is deferred again, since its cells are joined.
func (r *deferredRecord) Finish(err error) {
	deferred := &r.intake.deferred
	if deferred.appendedBytes -= len(r.data); err != nil {
		deferred.records = append(deferred.records, r)
		return
	}
	deferred.byteCount -= len(r.data)
	for edge := range r.intake.node.listReplicatedEdges(r.updates) {
		edge.Release()
	}
	if deferred.hasNextStep {
		r.intake.AppendDeferredRecords()
	}
}
