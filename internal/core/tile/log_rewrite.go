package tile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/purge"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// rewriteGrowthFactor is the length of the log, in its last log rewrite or the live state if that is less, at
	// which the next one begins. It bounds the log's memory and a recovery's fetch; log rewrites then add half to the bytes written.
	rewriteGrowthFactor = 3
	// minRewriteStep and maxRewriteStep bound the bytes of one step. Between them a step is twice
	// what clients wrote since the previous one, so a log rewrite delays a commit only in proportion
	// to the load. What exceeds maxRewriteStep is added to the next steps.
	minRewriteStep = 640
	maxRewriteStep = 1 << 20
	// maxRewritePause is how long a step waits for the clients to write half of minRewriteStep. Steps
	// without a pause would fill a slow link in the class of the commits.
	maxRewritePause = 50 * time.Millisecond
	// A log with no other record for rewriteIdleDuration takes steps of idleRewriteStep without a pause.
	rewriteIdleDuration = time.Second
	idleRewriteStep     = 2 << 10
	// After a mass deletion the log rewrite takes shrinkStepCount steps, which is 10 s with pauses, of up to maxShrinkStep.
	shrinkStepCount = 200
	maxShrinkStep   = 12 << 10
	// Writes are refused while a log rewrite is behind, once they have added half the live state and maxRewriteLagBytes to the log.
	maxRewriteLagBytes = 4 << 20
	// A new owner cannot continue its predecessor's log rewrite, whose records stay. If the log is already long, it takes
	// restartStepCount steps, or half as many for each further multiple of the live state, of up to maxRestartStep.
	restartStepCount = 40
	maxRestartStep   = 128 << 10
	// stripRewriteBytes bounds the records of a strip other than its cells.
	stripRewriteBytes = 64
)

// estimateRewriteBytes returns about the length that a log rewrite would have now.
func (c *tileContent) estimateRewriteBytes() uint64 {
	return uint64(c.section.LiveBytes+stripRewriteBytes*len(c.strips)) + c.producers.EstimateRewriteBytes() + c.sequences.EstimateRewriteBytes()
}

// logRewriter rewrites a tile's live state into its log, a step at a time between the writes,
// so that the log before the first step can be trimmed. The state may change meanwhile: cells and
// receipts are joined, so the order and repetition of records do not matter.
//
// It copies every cell that is not removed, and each strip's cutoff and watermark, which keep timestamps rising and old writes dead.
type logRewriter struct {
	tile                     *ownedTile
	isRunning, isStepPending bool
	// startOffset was the end of the log when the log rewrite began, and stepOffset its end after the last step.
	startOffset, stepOffset uint64
	lastSize                uint64
	// deferredBytes is what the clients' writes have earned beyond maxRewriteStep.
	deferredBytes uint64
	// isRestart reports that the log rewrite was due when the owner epoch began.
	isRestart bool
	// windowBytes is the part of the pending step that link.MaintenanceWindow has permitted.
	windowBytes uint64
	// stepBeganAt belongs to the pending step. minStepDuration is 0 until a step of this log rewrite has committed.
	stepBeganAt, minStepDuration time.Duration
	// producers lists those that the tile had at startOffset.
	producers []*producer.Producer
	rewriteProgress
	beforeStep rewriteProgress
	// writtenAt is when the log rewrite last found other records in the log.
	writtenAt  time.Duration
	pauseTimer timer.Timer
}

type rewriteProgress struct {
	cursor rewriteCursor
	size   uint64
}

type rewriteCursor struct {
	producer, strip int
	// serial is that of the strip's next cell.
	serial uint32
	// sequence is that of the producer's next receipt. An index would move as old receipts are dropped.
	sequence uint64
}

func (s *logRewriter) start(t *ownedTile) {
	retention := t.GetRetention()
	s.tile, s.lastSize = t, retention.RewriteEnd-retention.Start
	s.isRestart = s.isDue()
	t.host.Clock.Init(&s.pauseTimer, s.advance)
}

func (s *logRewriter) stop() {
	s.pauseTimer.Stop()
	s.releaseWindow(0)
}

func (s *logRewriter) releaseWindow(queueDelay time.Duration) {
	h := s.tile.host
	h.Link.Maintenance.ReleaseBytes(s.windowBytes, queueDelay, h.Clock.Now)
	s.windowBytes = 0
}

// isOutrun reports that clients must not add to the log until the log rewrite has caught up.
func (s *logRewriter) isOutrun() bool {
	if !s.isRunning {
		return false
	}
	end := s.tile.getLogEnd()
	return s.deferredBytes+2*(end-min(s.stepOffset, end)) > maxRewriteStep && end > s.startOffset+s.size+s.tile.estimateRewriteBytes()/2+maxRewriteLagBytes
}

// advance runs whenever the log or its replicas have changed, and after each step.
func (s *logRewriter) advance() {
	switch {
	case s.isStepPending || !s.isRunning && !s.isDue() || s.tile.CheckWritable() != nil || s.tile.changes.notices.IsBehind():
	case s.isRunning:
		s.takeStep()
	case !s.tile.hasUnjoinedParts():
		s.begin()
	}
}

// isDue also lets what a topology has removed leave the log at once.
func (s *logRewriter) isDue() bool {
	t := s.tile
	length := t.CommitEnd() - t.GetRetention().Start
	return t.section.HasDroppedCells || length > uint64(t.host.MinRewriteBytes) &&
		(length > rewriteGrowthFactor*min(s.lastSize, t.estimateRewriteBytes()) || t.needsRewriteForMemory(length))
}

// takeStep appends the next part of the log rewrite, unless it must pause.
func (s *logRewriter) takeStep() {
	t := s.tile
	// An abort may have moved the end of the log below stepOffset.
	end := t.getLogEnd()
	earnedBytes := s.deferredBytes + 2*(end-min(s.stepOffset, end))
	if earnedBytes < minRewriteStep && s.pauseTimer.IsArmed() {
		return
	}
	if now := t.host.Clock.Now; earnedBytes > 0 {
		s.writtenAt = now
	} else if now-s.writtenAt >= rewriteIdleDuration {
		earnedBytes = idleRewriteStep
	}
	s.stepBeganAt = t.host.Clock.Now
	// The first step only measures the commit latency.
	if urgentBytes := s.getUrgentStepBytes(); urgentBytes > earnedBytes && s.minStepDuration > 0 {
		s.windowBytes = t.host.Link.Maintenance.AcquireBytes(urgentBytes-earnedBytes, s.stepBeganAt)
		earnedBytes += s.windowBytes
	}
	s.deferredBytes = earnedBytes - min(earnedBytes, maxRewriteStep)
	budget := int(min(max(earnedBytes, minRewriteStep), maxRewriteStep))
	s.beforeStep = s.rewriteProgress
	if s.size == 0 {
		t.restateChangeLease()
		if record, isRestored := t.restoreSummary.MakeRewriteRecord(); isRestored {
			s.logMarker(record)
		}
		if t.lost.loggedTimestamp != 0 {
			s.logMarker(stored.Record{Type: stored.RecordLossAccepted, Time: t.lost.loggedTimestamp})
		}
		for _, record := range t.authority.ListRewriteRecords() {
			s.logMarker(record)
		}
		if t.producers.IsInLossWindow(t.host.Clock.Now) {
			s.logMarker(stored.Record{Type: stored.RecordLossWindowStart})
		}
		for _, record := range t.producers.ListExpiryRecords() {
			t.host.record = record.Append(t.host.record[:0])
			s.logRecord()
		}
	}
	for remaining := budget; remaining > 0 && !s.isComplete(); remaining = budget - int(t.getLogEnd()-end) {
		// A record is limited before its compression, so a step takes several.
		if maxBytes := max(remaining, minRewriteStep); s.cursor.producer < len(s.producers) {
			s.appendReceipts(s.producers[s.cursor.producer], maxBytes)
		} else {
			firstStrip := s.cursor.strip
			s.appendCells(maxBytes)
			// A proof must follow the last cells of its strip.
			for _, strip := range t.section.Strips[firstStrip:s.cursor.strip] {
				t.logWholeView(strip)
			}
		}
	}
	s.stepOffset, s.isStepPending = t.getLogEnd(), true
	s.size += s.stepOffset - end
	t.AfterCommit(s)
}

// getUrgentStepBytes returns the size of a step that an overlong log needs whatever the clients write, or 0.
func (s *logRewriter) getUrgentStepBytes() (byteCount uint64) {
	liveBytes, length := s.tile.estimateRewriteBytes(), s.startOffset-s.tile.GetRetention().Start
	if length > 2*rewriteGrowthFactor*liveBytes {
		byteCount = min(liveBytes/shrinkStepCount, maxShrinkStep)
	}
	if multiple := length / max(liveBytes, 1); s.isRestart && multiple >= 2 {
		byteCount = max(byteCount, min(liveBytes<<min(multiple-2, 6)/restartStepCount, maxRestartStep))
	}
	if s.tile.needsRewriteForMemory(s.tile.CommitEnd() - s.tile.GetRetention().Start) {
		byteCount = max(byteCount, min(liveBytes/restartStepCount, maxRestartStep))
	}
	return byteCount
}

// begin starts a log rewrite at the end of the log, which is the only offset from which the compression can be reset. Its
// first step waits until the tile's state includes all records before that offset.
func (s *logRewriter) begin() {
	t := s.tile
	t.resetCompression()
	s.minStepDuration = 0
	s.isStepPending, s.startOffset, s.stepOffset, s.rewriteProgress = true, t.getLogEnd(), t.getLogEnd(), rewriteProgress{}
	t.AfterCommit(finishFunc(func(err error) {
		if s.isStepPending = false; err == nil {
			s.isRunning, s.writtenAt, s.producers = true, t.host.Clock.Now, t.producers.ListProducers()
			s.advance()
		}
	}))
}

// isComplete ignores the producers that have appeared since, whose records follow startOffset.
func (s *logRewriter) isComplete() bool {
	return s.cursor.producer == len(s.producers) && s.cursor.strip == len(s.tile.section.Strips)
}

// appendReceipts splits a producer over several steps if need be. As one record, the results of its large
// requests could miss the commit timeout in every attempt.
func (s *logRewriter) appendReceipts(p *producer.Producer, maxBytes int) {
	h, cursor := s.tile.host, &s.cursor
	record, isComplete := p.MakeRewriteRecord(cursor.sequence, maxBytes)
	if isComplete {
		cursor.producer, cursor.sequence = cursor.producer+1, 0
	} else {
		cursor.sequence = record.Receipts[len(record.Receipts)-1].Sequence + 1
	}
	if h.record = record.Append(h.record[:0]); len(record.Receipts) > 0 {
		s.logRecord()
	}
}

// appendCells also restates which strips are open, and their watermarks.
func (s *logRewriter) appendCells(maxBytes int) {
	t, h, cursor := s.tile, s.tile.host, &s.cursor
	h.record = append(h.record[:0], byte(stored.RecordCells))
	for !s.isComplete() && len(h.record) <= maxBytes {
		strip := t.section.Strips[cursor.strip]
		for cells, index := strip.ListCellsFrom(cursor.serial), 0; index < len(cells); index++ {
			if len(h.record) > maxBytes {
				s.logRecord()
				return
			}
			c := section.GetPrefetched(cells, index)
			if cursor.serial = c.Serial + 1; c.Register() != "" && !c.IsRemoved() {
				h.record = section.AppendStoredCell(h.record, c, c.Register())
				t.expiry.RestateAges(c)
			}
		}
		if t.strips[cursor.strip].state != stripSealed {
			t.restateMarkers(strip)
		}
		if strip.IsRecreated && t.purger.IsJoining(strip) {
			s.logMarker(purge.MakeRecreationRecord(strip.LocalStrip))
		}
		if record, exists := t.purger.MakeRewriteRecord(strip); exists {
			s.logMarker(record)
		}
		t.sequences.RestateMarks(strip)
		cursor.strip, cursor.serial = cursor.strip+1, 0
	}
	if len(h.record) > 1 {
		s.logRecord()
	}
}

func (s *logRewriter) logMarker(record stored.Record) {
	s.tile.Append(record.Append(nil), ignoredOutcome{})
}

func (s *logRewriter) logRecord() {
	s.tile.Append(s.tile.host.record, ignoredOutcome{})
	s.tile.expiry.LogRestatedAges()
}

// Finish ends a step. A step that an abort has removed is repeated.
func (s *logRewriter) Finish(err error) {
	s.isStepPending = false
	duration := s.tile.host.Clock.Now - s.stepBeganAt
	if err == nil && (s.minStepDuration == 0 || duration < s.minStepDuration) {
		s.minStepDuration = max(duration, 1)
	}
	s.releaseWindow(duration - s.minStepDuration)
	switch {
	case err != nil:
		// The link may be too slow for large steps.
		s.rewriteProgress, s.deferredBytes, s.isRestart = s.beforeStep, 0, false
	case s.isComplete():
		s.isRunning, s.lastSize, s.producers, s.deferredBytes, s.isRestart = false, s.size, nil, 0, false
		s.tile.section.HasDroppedCells = false
		s.tile.CompleteInterleavedRewrite(s.startOffset, s.size)
	case s.tile.isActive:
		if s.pauseTimer.Stop(); s.tile.host.Clock.Now-s.writtenAt < rewriteIdleDuration {
			s.pauseTimer.SetAfter(maxRewritePause)
		}
		s.advance()
	}
}
