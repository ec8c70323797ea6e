package health

import (
	"math/bits"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// dropLifetime is how long DropsLargeDatagrams reports the result for a path that is not checked again. Only the latest
	// padded check is repeated.
	dropLifetime = maxCooldown
	// minUnpaddedAnswerCount answers without one to a padded query rule out random loss and a cut.
	minUnpaddedAnswerCount = 24
)

func isPaddedRound(round uint64) bool { return round%paddedRoundInterval == 1 }

func (p *partner) hasMissedOnlyPaddedQueries() bool {
	for round := range uint64(maxRoundCount) {
		if isPaddedRound(round) && p.answeredRounds&(1<<round) != 0 {
			return false
		}
	}
	return bits.OnesCount64(p.answeredRounds) >= minUnpaddedAnswerCount
}

// recordDrops keeps the result of a padded check for each path. There is no verdict if the partners' paths are no better.
func (m *Monitor) recordDrops() {
	hasDrops := false
	for _, p := range m.partners {
		p.peer.SmallDatagramsUntil = 0
		if delete(m.dropsExpireAt, p.peer.ID); p.hasMissedOnlyPaddedQueries() {
			p.peer.SmallDatagramsUntil = m.Clock.Now + dropLifetime
			m.dropsExpireAt[p.peer.ID], hasDrops = p.peer.SmallDatagramsUntil, true
		}
	}
	if !hasDrops {
		clear(m.dropsExpireAt)
	} else if !m.HasFault {
		m.OnChange()
	}
}

// DropsLargeDatagrams reports that a recent check has found the path to node to carry only small datagrams.
func (m *Monitor) DropsLargeDatagrams(node topology.NodeID) bool {
	return m.Clock.Now < m.dropsExpireAt[node]
}
