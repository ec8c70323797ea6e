package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The first cell of a sealed strip waits for a commit at its receiver, after that at its writer. Across sites each takes a round
// trip, and one write in 50 finds its strip sealed. A writer whose backups are remote therefore announces such a write, and the
// two commits overlap. For a write at A, with A' and B' a backup of each tile:
//
//	A -> A'   Append(write)        A -> B    WriteNotice
//	A' -> A   AppendAck            B -> B'   Append(RecordOpen)
//	A -> B    Exchange(cell)       B' -> B   AppendAck            B shows the cell once it has both
//
// The notice carries no cell, so a write that is then aborted only leaves the strip open until it is idle again.

// noticeIdleDuration is the time since a tile's last write to a strip from which the neighbour may have sealed it.
const noticeIdleDuration = sealIdleDuration - time.Second

// earlyOpening is a strip's part in that.
type earlyOpening struct {
	// writtenAt is the node time of the tile's last write, or 0. It is kept only while the backups are remote.
	writtenAt time.Duration
	// writeOffset is the offset in the log of that write's record.
	writeOffset uint64
	// opening is set while the marker that a notice has caused waits for its commit.
	opening *cellCommit
}

// announceWrites runs for the updates of an accepted request.
func (t *ownedTile) announceWrites(updates []section.Update) {
	if !t.HasRemotePrimary() || !t.host.Installed.Local.ClusterVersion.Supports(version.WriteNotices) {
		return
	}
	now := t.host.Clock.Now
	for _, update := range updates {
		strip := update.Cell.Strip
		logging := &t.strips[strip.Index]
		if !isWide(strip) && (logging.writtenAt == 0 || now-logging.writtenAt >= noticeIdleDuration) {
			t.endpoints.SendWriteNotice(strip)
		}
		logging.writtenAt, logging.writeOffset = now, t.CommitEnd()+t.CountPendingBytes()
	}
}

// HasPendingWrites implements agreement.Owner.
func (t *ownedTile) HasPendingWrites(overlap *topology.LocalOverlap) bool {
	return t.CountPendingBytes() > 0 && slices.ContainsFunc(overlap.Strips, func(strip *topology.LocalStrip) bool {
		return t.strips[strip.Index].writeOffset >= t.CommitEnd()
	})
}

// PrepareLearning implements agreement.Owner.
func (t *ownedTile) PrepareLearning(strip *section.Strip) {
	logging := &t.strips[strip.Index]
	if isWide(strip) || logging.state != stripSealed || !t.mayOpen(strip) || t.CheckWritable() != nil {
		return
	}
	opening := &cellCommit{tile: t}
	logging.learnedAt, logging.opening = t.host.Clock.Now, opening
	t.appendMarker(strip, stored.Record{Type: stored.RecordOpen}, stripOpening)
	t.AfterCommit(finishFunc(func(err error) {
		if logging.opening == opening {
			logging.opening = nil
		}
		opening.Finish(err)
	}))
}

// findOpening returns the commit after which the tile may show the first of updates, or nil if any needs a commit of its own.
func (t *ownedTile) findOpening(updates []section.Update) *cellCommit {
	if len(updates) == 0 || t.strips[updates[0].Cell.Strip.Index].opening == nil {
		return nil
	}
	strip := updates[0].Cell.Strip
	if slices.ContainsFunc(updates, func(update section.Update) bool { return update.Cell.Strip != strip }) {
		return nil
	}
	return t.strips[strip.Index].opening
}
