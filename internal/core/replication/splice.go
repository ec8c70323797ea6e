package replication

import "github.com/sarnhold-transit/sheafstore/internal/format/stored"

// A replica takes a log in one atomic entry (invariant 1). If that entry held a long log, its disk write would delay every
// commit of the node. The bytes are therefore stored as they arrive, in the replica's staging area, and the entry refers
// to them. Nothing else reads the staging area, and a start discards it.
//
// Only a checkpoint frees the bytes of an abandoned copy, so a copy that could take the space of that checkpoint is not staged.

// splice turns a replica into a copy of another: it keeps the bytes [Start, offset), and adds the first stagedLength
// bytes of the staging area and then data.
type splice struct {
	stored.Retention
	offset, stagedLength uint64
	data                 []byte
	// expectedEnd is the end of the source's log at the last call of stageData.
	expectedEnd uint64
	// isKeptInMemory is set by StopStaging.
	isKeptInMemory bool
}

func (s *splice) getStagedEnd() uint64 { return s.offset + s.stagedLength }

func (s *splice) getEnd() uint64 { return s.getStagedEnd() + uint64(len(s.data)) }

// truncate drops the bytes from end on.
func (s *splice) truncate(end uint64) {
	s.offset = min(s.offset, end)
	s.stagedLength = min(s.stagedLength, end-s.offset)
	s.data = s.data[:end-s.getStagedEnd()]
}

// planSplice finds the longest prefix of r that the log described by header and retention shares.
func (r *replica) planSplice(header *stored.Header, retention stored.Retention) splice {
	// The prefix is useful only if it includes its own log rewrite and the other log continues it.
	if common := getCommonLength(header, &r.header, r.log.end); common >= max(r.rewriteEnd, retention.Start) {
		return splice{Retention: r.getRetention(), offset: common}
	}
	return splice{Retention: retention, offset: retention.Start}
}

// readSpliced appends to buffer the bytes [from, to) of the log as plan would change it.
func (r *replica) readSpliced(buffer []byte, plan *splice, from, to uint64) []byte {
	stagedEnd := plan.getStagedEnd()
	if from < plan.offset {
		buffer = r.log.read(buffer, from, min(to, plan.offset))
	}
	if from < stagedEnd && to > plan.offset {
		buffer = r.stagingArea.read(buffer, max(from, plan.offset), min(to, stagedEnd))
	}
	if to > stagedEnd {
		buffer = append(buffer, plan.data[max(from, stagedEnd)-stagedEnd:to-stagedEnd]...)
	}
	return buffer
}

// stageData moves plan.data to the staging area once it would fill a catch-up message, and reports whether it did.
// That invalidates every other plan for this replica.
func (l *Log) stageData(plan *splice, expectedEnd uint64) bool {
	if plan.expectedEnd = expectedEnd; plan.isKeptInMemory || len(plan.data) < l.host.Link.GetCatchUpSize() {
		return false
	}
	l.write(stored.Entry{Type: stored.EntryStage, Offset: plan.offset, StagedLength: plan.stagedLength, Data: plan.data})
	plan.stagedLength, plan.data = plan.stagedLength+uint64(len(plan.data)), plan.data[:0]
	l.host.hasStagedData = true
	return true
}

// listCopies returns the plans of the logs that the node is copying to its disk.
func (h *Host) listCopies() (plans []*splice) {
	for _, l := range h.logs {
		if l.staged != nil && !l.staged.isKeptInMemory {
			plans = append(plans, &l.staged.splice)
		}
		if e := l.election; e != nil && e.phase == phaseFetch && !e.plan.isKeptInMemory {
			plans = append(plans, &e.plan)
		}
	}
	return plans
}

// TakeRequiredFreeBytes returns the disk space for the rest of the running copies and for a checkpoint after them, or 0 if
// nothing has been staged since the last call.
func (h *Host) TakeRequiredFreeBytes() (byteCount uint64) {
	if !h.hasStagedData {
		return 0
	}
	h.hasStagedData = false
	for _, plan := range h.listCopies() {
		byteCount += 2 * (max(plan.expectedEnd, plan.getEnd()) - plan.getStagedEnd())
	}
	return byteCount + h.CountCapturedBytes()
}

// StopStaging keeps the rest of each running copy in memory until it is complete.
func (h *Host) StopStaging() {
	for _, plan := range h.listCopies() {
		plan.isKeptInMemory = true
	}
}

// truncateStagingArea keeps the bytes that entry refers to, and reports whether they exist.
func (r *replica) truncateStagingArea(entry *stored.Entry) bool {
	area := &r.stagingArea
	if entry.StagedLength == 0 {
		*area = newPagedLog(entry.Offset)
	}
	if area.start != entry.Offset || area.getLength() < entry.StagedLength {
		return false
	}
	area.truncate(entry.Offset + entry.StagedLength)
	return true
}
