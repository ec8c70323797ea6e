package health

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// maxCheckDuration allows for rounds that begin late.
	maxCheckDuration = maxRoundCount * slowRoundInterval * 2
	// maxQueryGap is how long a query shows that its check still runs.
	maxQueryGap = minLossRound * roundInterval
	// maxProcessCount bounds the remote checks of one node. A query of a process beyond that may cause one needless check.
	maxProcessCount = 16
)

// remoteCheck is what this node does for one check of another. It runs each test once.
type remoteCheck struct {
	// nonce is that of its process. After expiresAt, its queries can only be delayed ones.
	nonce     uint64
	expiresAt time.Duration

	// nextRound exceeds each round received. The check counts as running until nextRoundDeadline.
	nextRound         uint64
	nextRoundDeadline time.Duration

	hasTestedDisk bool
	// portTest is nil until a query asks for it.
	portTest *portTest
	answer   wire.HealthAnswer
}

// HandleQuery handles a wire.TypeHealthQuery.
func (m *Monitor) HandleQuery(message link.Message) error {
	var query wire.HealthQuery
	if err := query.Decode(message.Body); err != nil {
		return err
	}
	a := m.recordRemoteCheck(message.Peer.ID, message.Nonce, query.Check)
	if query.Check < a.answer.Check || m.Clock.Now > a.expiresAt {
		return nil
	}
	if query.TestsDisk && !a.hasTestedDisk {
		a.hasTestedDisk = true
		m.testDisk()
	}
	if query.TestsClientPort && a.portTest == nil {
		a.portTest = m.beginPortTest(message.Peer.ID, &a.answer)
	} else if query.TestsClientPort {
		a.portTest.advance()
	}
	// A query that a later one has overtaken, or that does not closely follow an earlier one, may arrive after its check has ended.
	if query.Round >= a.nextRound {
		if query.TestsLinks && m.Clock.Now < a.nextRoundDeadline {
			m.testLinks(&a.answer)
		}
		a.nextRound, a.nextRoundDeadline = query.Round+1, m.Clock.Now+maxQueryGap
	}
	a.answer.Round, a.answer.DiskLatency, a.answer.StallScore = query.Round, m.getDiskLatency(), uint64(m.getStallScore()+m.slowTickCount)
	if m.hasDiskJustRecovered() {
		// When all disks recover at once, the checking node may still wait for its last slow write.
		a.answer.DiskLatency = maxComparedLatency
	}
	m.Link.Send(message.Peer, wire.ClassCommit, a.answer.Append(nil))
	return nil
}

// recordRemoteCheck returns the latest check of the process of node that has nonce. Nonces have no order, so each
// process has its own entry: a delayed query of an ended process must neither look new nor replace a running check.
func (m *Monitor) recordRemoteCheck(node topology.NodeID, nonce, checkID uint64) *remoteCheck {
	checks := m.remoteChecks[node]
	if index := slices.IndexFunc(checks, func(c *remoteCheck) bool { return c.nonce == nonce }); index >= 0 {
		if checks[index].answer.Check >= checkID {
			return checks[index]
		}
		checks = slices.Delete(checks, index, index+1)
	} else if len(checks) == maxProcessCount {
		checks = slices.Delete(checks, 0, 1)
	}
	added := &remoteCheck{nonce: nonce, expiresAt: m.Clock.Now + maxCheckDuration, answer: wire.HealthAnswer{Check: checkID, LossPercent: 100}}
	m.remoteChecks[node] = append(checks, added)
	return added
}

// testLinks keeps a check of this node running, and reports its loss from half of the rounds on.
func (m *Monitor) testLinks(answer *wire.HealthAnswer) {
	if m.measuresUntil = m.Clock.Now + maxQueryGap; !m.isChecking {
		m.beginCheck()
	} else if m.query.Round >= maxRoundCount/2 {
		answer.LossPercent, _ = m.measureLoss()
	}
}
