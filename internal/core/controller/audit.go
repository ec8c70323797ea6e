package controller

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// AuditRecord holds the parts of a clusterstate.AuditEntry that the command's caller knows.
type AuditRecord struct {
	clusterstate.Author
	Action, Detail string
	// AfterRevision precedes a command that consists only of the record. An equal entry up to it is that of an earlier command.
	AfterRevision uint64
}

func (r *AuditRecord) isRecordedBy(entry *clusterstate.AuditEntry) bool {
	return entry.Author == r.Author && entry.Action == r.Action && entry.Detail == r.Detail
}

func (c *Controller) getWallTime() time.Time { return time.UnixMilli(int64(c.Clock.Wall / 1000)).UTC() }

// recordInAuditTrail adds the command's entry to next, so that the change and its record commit together. The revisions
// that only prepare a topology get none.
func (c *Controller) recordInAuditTrail(next *clusterstate.State, command Command) {
	record := command.Record
	isPreparation := command.Change != nil && next.Document == c.state.Document
	if record == nil || isPreparation || !next.ClusterVersion.Supports(version.AuditTrail) {
		return
	}
	entry := clusterstate.AuditEntry{
		Revision: next.Revision, Generation: next.Document.Generation, Time: c.getWallTime(),
		Author: record.Author, Action: record.Action, Detail: record.Detail,
	}
	if command.Change != nil {
		entry.Undo, entry.PreviousGeneration = command.Change.ReversePatch, c.state.Document.Generation
	}
	next.AuditTrail = next.AuditTrail.Append(entry)
	c.Logger.Info("changing the cluster", "action", record.Action, "detail", next.AuditTrail[len(next.AuditTrail)-1].Detail,
		"token", record.Token, "address", record.Address, "revision", next.Revision)
}

// examineRecord returns the revision for a change that the nodes make without the controller, or nil once it is recorded.
func (c *Controller) examineRecord(record *AuditRecord) *clusterstate.State {
	isRecorded := slices.ContainsFunc(c.state.AuditTrail.ListAfter(record.AfterRevision), record.isRecordedBy)
	if isRecorded || !c.state.ClusterVersion.Supports(version.AuditTrail) {
		return nil
	}
	return c.state.BeginRevision()
}
