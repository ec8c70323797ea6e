package purge

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// One step looks at 1/sweepDivisor of the garbage, within these bounds. The record of the lower is a few kilobytes, which
	// hardly delays a write. Each step waits for a commit, so millions of keys need the upper to be purged within a minute.
	minSweepCount, maxSweepCount, sweepDivisor = 256, 4096, 64
	// sweepPause follows a full step, after its commit. A strip is not swept while an overlap's backlog exceeds maxBacklogSteps steps.
	sweepPause      = time.Millisecond
	maxBacklogSteps = 4
	// blockedSweepPause follows a step that has left a strip's cells waiting, unless they wait for a failing neighbour.
	blockedSweepPause = 10 * sweepPause
)

// sweepStrips takes one step: it removes purged cells, and logs the purges of deleted keys.
func (p *Purger) sweepStrips() {
	if p.isSweepPending || p.owner.CheckWritable() != nil {
		return
	}
	garbageCount := 0
	for _, strip := range p.tile.Strips {
		garbageCount += strip.CountGarbage()
	}
	var updates []section.Update
	stepCount := min(max(garbageCount/sweepDivisor, minSweepCount), maxSweepCount)
	record, remaining := []byte{byte(stored.RecordCells)}, stepCount
	for _, strip := range p.tile.Strips {
		if !strip.HasGarbage() {
			continue
		}
		purge := func(update section.Update) {
			updates, record = append(updates, update), section.AppendStoredCell(record, update.Cell, update.Register)
		}
		// Only the watermark records a purge, and that of a leaving tile may not reach a remaining one.
		// The tile still removes the cells that other tiles purge, since those go on writing.
		if tree := p.FindTree(strip.Index); tree != nil && tree.IsLeaving() {
			purge = nil
		}
		maxBacklogCount, isFailing := p.inspectBacklogs(strip)
		isBlocked := maxBacklogCount > maxBacklogSteps*stepCount
		if !isBlocked {
			// Cells that wait for a neighbour take nothing from the step, or they would starve the following strips.
			advancedCount, blockedCount := strip.Sweep(remaining, p.owner.IsInUse, purge)
			isBlocked, remaining = blockedCount > 0 && advancedCount+blockedCount == remaining, remaining-advancedCount
		}
		if isBlocked && !isFailing {
			p.timer.SetNoLaterThan(p.clock.Now + blockedSweepPause)
		}
	}
	if len(updates) > 0 {
		p.isSweepPending = true
		p.owner.AppendRecord(record, func(err error) { p.finishSweep(updates, err) })
	} else if remaining == 0 {
		p.timer.SetNoLaterThan(p.clock.Now + sweepPause)
	}
}

// inspectBacklogs returns the longest backlog among the overlaps of strip, and whether its neighbour fails to answer.
func (p *Purger) inspectBacklogs(strip *section.Strip) (maxCellCount int, isFailing bool) {
	for _, overlap := range strip.Overlaps {
		if cellCount, fails := p.owner.InspectBacklog(overlap.Index); cellCount > maxCellCount {
			maxCellCount, isFailing = cellCount, fails
		}
	}
	return maxCellCount, isFailing
}

func (p *Purger) finishSweep(updates []section.Update, err error) {
	if p.isSweepPending = false; p.owner == nil {
		return
	}
	for _, update := range updates {
		if err == nil {
			p.owner.PublishPurge(update)
		}
		update.Cell.QueueIfGarbage()
	}
	p.timer.SetNoLaterThan(p.clock.Now + sweepPause)
}
