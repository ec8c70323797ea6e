package replication

import "time"

// slowPeriodFactor is the time for which commits must be slow, in units of SlowCommitDuration. One stall is shorter.
const slowPeriodFactor = 20

// commitSpeed describes the consecutive slow commits that the node has made last, of any tiles.
type commitSpeed struct{ firstCommittedAt, lastAppendedAt time.Duration }

func (h *Host) recordCommit(appendedAt time.Duration) {
	s := &h.commitSpeed
	if h.Clock.Now-appendedAt < h.SlowCommitDuration {
		*s = commitSpeed{}
		return
	}
	if s.lastAppendedAt = appendedAt; s.firstCommittedAt == 0 {
		s.firstCommittedAt = h.Clock.Now
	}
}

// HasSlowCommits reports that every recent commit of the node has taken at least SlowCommitDuration.
func (h *Host) HasSlowCommits() bool {
	return h.commitSpeed.lastAppendedAt-h.commitSpeed.firstCommittedAt >= slowPeriodFactor*h.SlowCommitDuration
}
