package health

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A disk write earns one tick for each diskTickInterval that it lasts, and a write that earns none resets the count.
	// Counting timely ticks instead of time keeps a paused or saturated process from blaming its disk.
	diskTickInterval = 50 * time.Millisecond
	// suspectTickCount starts a check, and faultTickCount permits a verdict.
	suspectTickCount = 3
	faultTickCount   = 10
	// After maxWriteDuration, even a slow disk of another machine is better.
	maxWriteDuration = 3 * time.Second

	// A stall that ends with suspectTickCount ticks or more, but too early for a verdict, adds them to the stall score. The
	// score loses a tick in each stallDecayInterval, so it reaches maxStallScore if stalls take over 1% of the time.
	stallDecayInterval = 100 * diskTickInterval
	maxStallScore      = 2 * faultTickCount

	// An unanswered request adds timeoutWeight to the loss score and an answer takes 1 from it, so the score reaches
	// maxLossScore if more than a seventh of the round trips fail. At 2% loss each way, 4% do.
	timeoutWeight = 6
	maxLossScore  = 5 * timeoutWeight

	// Suspicions at most maxSuspicionGap apart that last for minSuspicionDuration start a test of the client port.
	maxSuspicionGap      = 120 * time.Millisecond
	minSuspicionDuration = 200 * time.Millisecond
	// A node that has used its budget for suspicions sends two a second. Those start a test in each sparseSuspicionDuration.
	maxSparseSuspicionGap   = 750 * time.Millisecond
	sparseSuspicionDuration = 1500 * time.Millisecond
)

// symptoms holds what the node notices in its ordinary work.
type symptoms struct {
	slowTickCount int
	diskTimer     timer.Timer
	// writeBeganAt belongs to the disk write in progress, and lastWriteDuration to the previous one.
	writeBeganAt, lastWriteDuration time.Duration
	isDiskFull                      bool
	// writeEndedAt is when a write last became durable.
	writeEndedAt time.Duration
	// SlowDiskEndedAt is when HasSlowDisk was last true at the end of a write.
	SlowDiskEndedAt time.Duration
	// stallsExpireAt is when the stall score reaches 0. hasRepeatedStalls lasts from maxStallScore to the end of the check.
	stallsExpireAt    time.Duration
	hasRepeatedStalls bool

	lossScore                         int
	firstSuspicionAt, lastSuspicionAt time.Duration
	// sparseSuspicionsBeganAt is the start of the present sparseSuspicionDuration. The previous one asks for a test until portTestDueUntil.
	sparseSuspicionsBeganAt, portTestDueUntil time.Duration
}

// BeginDiskWrite reports that the node has issued a write.
func (m *Monitor) BeginDiskWrite() {
	m.writeBeganAt, m.areAllDisksStalled = m.Clock.Now, false
	m.diskTimer.SetAfter(diskTickInterval)
}

// NoteFullDisk reports that the write in progress waits for free space.
func (m *Monitor) NoteFullDisk() { m.isDiskFull = true }

// EndDiskWrite reports that the write is durable.
func (m *Monitor) EndDiskWrite() {
	if m.diskTimer.Stop(); m.HasSlowDisk() {
		m.SlowDiskEndedAt = m.Clock.Now
	}
	duration := m.Clock.Now - m.writeBeganAt
	m.writeEndedAt = m.Clock.Now
	if hasRecovered := m.isDiskFull || m.lastWriteDuration > groupcommit.StallTimeout && duration < diskTickInterval; hasRecovered && m.HasFault && !m.isChecking {
		// The node's replicas become voters again only once a check has ended the fault.
		m.roundTimer.SetAfter(0)
	}
	if m.lastWriteDuration = duration; duration < diskTickInterval || m.isDiskFull {
		tickCount := m.slowTickCount
		if m.slowTickCount, m.isDiskFull = 0, false; suspectTickCount <= tickCount && tickCount < faultTickCount {
			m.addStall(tickCount)
		}
	}
	if suspectTickCount <= m.slowTickCount && m.slowTickCount < faultTickCount || m.HasFault && duration > groupcommit.StallTimeout {
		m.testDisk()
	}
}

func (m *Monitor) addStall(tickCount int) {
	score := min(m.getStallScore()+tickCount, maxStallScore)
	if m.stallsExpireAt = m.Clock.Now + time.Duration(score)*stallDecayInterval; score == maxStallScore && !m.hasRepeatedStalls {
		m.hasRepeatedStalls = true
		m.beginDiskCheck()
	}
}

func (m *Monitor) getStallScore() int {
	return int(max(m.stallsExpireAt-m.Clock.Now, 0).Round(stallDecayInterval) / stallDecayInterval)
}

func (m *Monitor) countSlowTick() {
	isTimely := m.diskTimer.Lateness() < diskTickInterval/2
	if m.diskTimer.SetAfter(diskTickInterval); !isTimely {
		return
	}
	if m.slowTickCount++; m.slowTickCount == suspectTickCount {
		m.beginDiskCheck()
	} else if m.slowTickCount > suspectTickCount {
		m.requestCheck()
	}
}

// HasSlowDisk reports that the disk is slow, whatever those of other machines are.
func (m *Monitor) HasSlowDisk() bool { return m.slowTickCount >= faultTickCount }

// IsDiskSuspected reports that the disk is slow enough for a check, or has only just recovered.
func (m *Monitor) IsDiskSuspected() bool {
	return m.slowTickCount >= suspectTickCount || m.hasDiskJustRecovered()
}

func (m *Monitor) hasDiskJustRecovered() bool {
	return m.SlowDiskEndedAt > 0 && m.Clock.Now-m.SlowDiskEndedAt < maxComparedLatency
}

// IsDiskHung reports that the write in progress has lasted for maxWriteDuration, and that another machine's disk may be better.
func (m *Monitor) IsDiskHung() bool {
	return m.diskTimer.IsArmed() && m.Clock.Now-m.writeBeganAt > maxWriteDuration && !m.areAllDisksStalled
}

// HasWrittenSince reports that a write has become durable after minTime.
func (m *Monitor) HasWrittenSince(minTime time.Duration) bool { return m.writeEndedAt > minTime }

// RequestWriteSince causes a write unless HasWrittenSince(minTime). An idle node has no other symptom of a hung disk.
func (m *Monitor) RequestWriteSince(minTime time.Duration) {
	if !m.HasWrittenSince(minTime) {
		m.testDisk()
	}
}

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
		m.requestLinkCheck()
	}
}

// NoteRepeatedTimeout reports that a peer has missed a repeated request too. Where round trips are long, timeouts are
// too rare for the loss score, since the answer to a later request arrives first.
func (m *Monitor) NoteRepeatedTimeout() {
	m.lossScore = maxLossScore
	m.requestLinkCheck()
}

// NoteAbort reports that records have missed their commit timeout although the replicas answer. The path to
// backups, which are on distinct other machines, may drop only large datagrams.
func (m *Monitor) NoteAbort(backups []topology.NodeID) {
	if m.isPaddingDue = true; len(backups) >= minLinkCount {
		m.paddedPartners = backups
	}
	m.NoteRepeatedTimeout()
}

// NoteSuspicion reports that someone waits for a tile that this node serves.
func (m *Monitor) NoteSuspicion() {
	now := m.Clock.Now
	if now-m.lastSuspicionAt > maxSuspicionGap {
		m.firstSuspicionAt = now
	}
	if now-m.lastSuspicionAt > maxSparseSuspicionGap {
		m.sparseSuspicionsBeganAt = now
	} else if now-m.sparseSuspicionsBeganAt >= sparseSuspicionDuration {
		m.sparseSuspicionsBeganAt, m.portTestDueUntil = now, now+maxSuspicionGap
	}
	if m.lastSuspicionAt = now; m.isSuspected() {
		m.requestClientPortCheck()
	}
}

func (m *Monitor) isSuspected() bool {
	return m.Clock.Now < m.portTestDueUntil ||
		m.Clock.Now-m.lastSuspicionAt <= maxSuspicionGap && m.lastSuspicionAt-m.firstSuspicionAt >= minSuspicionDuration
}
