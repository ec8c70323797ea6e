package check

// A watch through the Go client has one record for each call of its handler, whose Start is the return of the previous
// call. The client chooses the node, reconnects, and adds unsettled events of its own.

import (
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// listCalledNodes returns the nodes that may have answered record.
func (c *checker) listCalledNodes(record *history.Record) (names []string) {
	if !record.IsLibraryCall() {
		return []string{record.Node}
	}
	for _, node := range c.model.File.Nodes {
		names = append(names, node.Name)
	}
	return names
}

// isLibraryNotice reports that the client may have made event, which can then precede the snapshot.
func isLibraryNotice(record *history.Record, event *sheafv1.WatchEvent) bool {
	return record.IsLibraryCall() && !event.GetSnapshot() && len(event.GetCells()) == 0 &&
		event.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED && event.GetReason() == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
}

// findLibrarySendTime is findReportedSendTime for an agreed event of the Go client, which judged the event's age by its
// elapsed_ms after record.Start. A node that was down throughout cannot have sent it.
func (c *checker) findLibrarySendTime(record *history.Record, w *watch, drift float64) time.Duration {
	e := c.environment
	sentAt := record.Start - max(w.heartbeat, w.timeout) - time.Duration(drift*float64(record.End-w.openedAt))
	from := sentAt - timingTolerance
	if !e.wereResponsive(e.tiles[w.tile].listOwners(from, sentAt), from, sentAt) || !all(c.listCalledNodes(record), func(name string) bool {
		return e.wasResponsive(name, from, record.End) || e.findNode(name).certainlyDown.contains(from, record.End)
	}) {
		return 0
	}
	return from
}

// checkLibrarySilence requires the client to end an agreement that has missed two heartbeats, while its handler is idle.
// The answered probes of any node prove that its process ran.
func (c *checker) checkLibrarySilence(record *history.Record, w *watch) {
	for overlap, watched := range w.overlaps {
		dueAt := max(record.Start, watched.receivedAt+w.heartbeat+max(w.heartbeat, w.timeout))
		deadline := dueAt + silenceDeadline + timingTolerance
		if watched.agreed && deadline < record.End &&
			slices.ContainsFunc(c.listCalledNodes(record), func(name string) bool { return c.environment.wasResponsive(name, dueAt, deadline) }) {
			c.addViolation(RuleWatchSilence, record, "the Go client left overlap %q agreed until %v, although its last event came at %v", overlap.Name, deadline, watched.receivedAt)
		}
	}
}
