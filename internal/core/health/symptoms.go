package health

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// A disk write earns one tick for each diskTickInterval that it lasts, and a write that earns none resets the count.
	// Counting timely ticks instead of time keeps a paused or saturated process from blaming its disk.
	diskTickInterval = 50 * time.Millisecond
	// suspectTickCount starts a check, and faultTickCount permits a verdict.
	suspectTickCount = 3
	faultTickCount   = 10

	// An unanswered request adds timeoutWeight to the loss score and an answer takes 1 from it, so the score reaches
	// maxLossScore if more than a seventh of the round trips fail. At 2% loss each way, 4% do.
	timeoutWeight = 6
	maxLossScore  = 5 * timeoutWeight

	// Suspicions at most maxSuspicionGap apart that last for minSuspicionDuration start a test of the client port.
	maxSuspicionGap      = 120 * time.Millisecond
	minSuspicionDuration = 200 * time.Millisecond
)

// symptoms holds what the node notices in its ordinary work.
type symptoms struct {
	slowTickCount int
	diskTimer     timer.Timer
	// writeBeganAt belongs to the disk write in progress, and lastWriteDuration to the previous one.
	writeBeganAt, lastWriteDuration time.Duration
	isDiskFull                      bool

	lossScore                         int
	firstSuspicionAt, lastSuspicionAt time.Duration
}

// BeginDiskWrite reports that the node has issued a write.
func (m *Monitor) BeginDiskWrite() {
	m.writeBeganAt = m.Clock.Now
	m.diskTimer.SetAfter(diskTickInterval)
}

// NoteFullDisk reports that the write in progress waits for free space.
func (m *Monitor) NoteFullDisk() { m.isDiskFull = true }

// EndDiskWrite reports that the write is durable.
func (m *Monitor) EndDiskWrite() {
	m.diskTimer.Stop()
	if m.lastWriteDuration = m.Clock.Now - m.writeBeganAt; m.lastWriteDuration < diskTickInterval || m.isDiskFull {
		m.slowTickCount, m.isDiskFull = 0, false
	}
	if suspectTickCount <= m.slowTickCount && m.slowTickCount < faultTickCount {
		m.testDisk()
	}
}

func (m *Monitor) countSlowTick() {
	isTimely := m.diskTimer.Lateness() < diskTickInterval/2
	if m.diskTimer.SetAfter(diskTickInterval); !isTimely {
		return
	}
	if m.slowTickCount++; m.slowTickCount == suspectTickCount {
		m.beginCheck()
	} else if m.slowTickCount > suspectTickCount {
		m.requestCheck()
	}
}

// HasSlowDisk reports that the disk is slow, whatever those of other machines are.
func (m *Monitor) HasSlowDisk() bool { return m.slowTickCount >= faultTickCount }

// testDisk causes a write unless one is in progress.
func (m *Monitor) testDisk() {
	if !m.diskTimer.IsArmed() {
		m.Disk.Append(&stored.Entry{Type: stored.EntryEmpty})
	}
}

func (m *Monitor) getDiskLatency() time.Duration {
	if m.diskTimer.IsArmed() {
		return max(m.lastWriteDuration, m.Clock.Now-m.writeBeganAt)
	}
	return m.lastWriteDuration
}

// NoteAnswer reports that a peer has answered a request.
func (m *Monitor) NoteAnswer() { m.lossScore = max(m.lossScore-1, 0) }

// NoteTimeout reports that a peer which had been answering has missed a request.
func (m *Monitor) NoteTimeout() {
	if m.lossScore = min(m.lossScore+timeoutWeight, maxLossScore); m.lossScore == maxLossScore {
		m.requestCheck()
	}
}

// NoteSuspicion reports that someone waits for a tile that this node serves.
func (m *Monitor) NoteSuspicion() {
	if m.Clock.Now-m.lastSuspicionAt > maxSuspicionGap {
		m.firstSuspicionAt = m.Clock.Now
	}
	if m.lastSuspicionAt = m.Clock.Now; m.isSuspected() {
		m.requestCheck()
	}
}

func (m *Monitor) isSuspected() bool {
	return m.Clock.Now-m.lastSuspicionAt <= maxSuspicionGap && m.lastSuspicionAt-m.firstSuspicionAt >= minSuspicionDuration
}
