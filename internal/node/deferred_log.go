package node

import (
	"bytes"
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/section"
)

const (
	// maxDeferredBytes bounds what the first read of a held overlap waits for, at a few datagrams. Further
	// cells are committed before they are joined, as on an overlap in use.
	maxDeferredBytes = 8 << 10
	// maxUnwritableDeferredBytes applies while the log refuses records. It holds about 10,000 writes and
	// commits well within the timeout. Further cells are refused, and their senders repeat them.
	maxUnwritableDeferredBytes = 1 << 20
)

// deferredLog postpones the replication of broadcast cells on overlaps that nobody reads or watches,
// and of all learned cells while no backup is in reach, so that the tile's other overlaps go on agreeing.
// Such a cell is joined after the local fsync alone, and the overlaps that need a backup of it are held.
// Its record leaves with the next append or heartbeat, so it costs no message, or at once if a held
// overlap has something to send. After a crash, PrepareLog finds the cells that were still deferred.
type deferredLog struct {
	records []*deferredRecord
	// byteCount includes the records that are in the log and have not committed.
	byteCount int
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

func (i *intake) deferRecord(record []byte, updates []section.Update) {
	for edge := range i.node.listReplicatedEdges(updates) {
		edge.Hold()
	}
	i.deferred.records = append(i.deferred.records, &deferredRecord{i, bytes.Clone(record), updates})
	i.deferred.byteCount += len(record)
}

// AppendDeferredRecords implements agreement.Intake. If the log refuses records, the next heartbeat tries again.
func (i *intake) AppendDeferredRecords() {
	if len(i.deferred.records) == 0 || i.node.owner.CheckWritable() != nil {
		return
	}
	for _, r := range i.deferred.records {
		i.appendToLog(r.data, r.updates, r)
	}
	i.deferred.records = nil
}

// AppendDeferredRecords implements replication.Application.
func (n *logApplication) AppendDeferredRecords() { n.intake.AppendDeferredRecords() }

// Finish implements replication.Pending. An aborted record is deferred again, since its cells are joined.
func (r *deferredRecord) Finish(err error) {
	deferred := &r.intake.deferred
	if err != nil {
		deferred.records = append(deferred.records, r)
		return
	}
	deferred.byteCount -= len(r.data)
	for edge := range r.intake.node.listReplicatedEdges(r.updates) {
		edge.Release()
	}
}
