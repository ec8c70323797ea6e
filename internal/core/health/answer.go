package health

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxCheckDuration allows for rounds that begin late.
const maxCheckDuration = maxRoundCount * slowRoundInterval * 2

// remoteCheck is what this node does for one check of another. It runs each test once.
type remoteCheck struct {
	// nonce is that of its process. After expiresAt, its queries can only be delayed ones.
	nonce     uint64
	expiresAt time.Duration

	highestRound                       uint64
	hasTestedDisk, hasTestedClientPort bool
	answer                             wire.HealthAnswer
}

// HandleQuery handles a wire.TypeHealthQuery.
func (m *Monitor) HandleQuery(message link.Message) error {
	var query wire.HealthQuery
	if err := query.Decode(message.Body); err != nil {
		return err
	}
	a := m.remoteChecks[message.Peer.ID]
	if a == nil || a.nonce != message.Nonce || a.answer.Check < query.Check {
		a = &remoteCheck{nonce: message.Nonce, expiresAt: m.Clock.Now + maxCheckDuration, answer: wire.HealthAnswer{Check: query.Check, LossPercent: 100}}
		m.remoteChecks[message.Peer.ID] = a
	}
	if query.Check < a.answer.Check || m.Clock.Now > a.expiresAt {
		return nil
	}
	if query.TestsDisk && !a.hasTestedDisk {
		a.hasTestedDisk = true
		m.testDisk()
	}
	if query.TestsClientPort && !a.hasTestedClientPort {
		a.hasTestedClientPort = true
		m.testClientPort(message.Peer.ID, &a.answer)
	}
	// A query that a later one has overtaken may arrive after its check has ended.
	if a.highestRound = max(a.highestRound, query.Round); query.TestsLinks && query.Round == a.highestRound {
		m.testLinks(&a.answer)
	}
	a.answer.Round, a.answer.DiskLatency, a.answer.StallScore = query.Round, m.getDiskLatency(), uint64(m.getStallScore()+m.slowTickCount)
	if m.hasDiskJustRecovered() {
		// When all disks recover at once, the checking node may still wait for its last slow write.
		a.answer.DiskLatency = maxComparedLatency
	}
	m.Link.Send(message.Peer, wire.ClassCommit, a.answer.Append(nil))
	return nil
}

// testLinks keeps a check of this node running, and reports its loss from half of the rounds on.
func (m *Monitor) testLinks(answer *wire.HealthAnswer) {
	if m.measuresUntil = m.Clock.Now + minLossRound*roundInterval; !m.isChecking {
		m.beginCheck()
	} else if m.query.Round >= maxRoundCount/2 {
		answer.LossPercent, _ = m.measureLoss()
	}
}

// testClientPort blames the port of node only if this node reaches another, which is its own for lack of a third machine.
func (m *Monitor) testClientPort(node topology.NodeID, answer *wire.HealthAnswer) {
	m.DialClientPort(node, func(isReached bool) {
		if answer.HasDialed = isReached; isReached {
			return
		}
		others := slices.DeleteFunc(append(m.ListPartners(2), m.Self), func(other topology.NodeID) bool { return other == node })
		m.DialClientPort(others[0], func(isOtherReached bool) { answer.HasDialed, answer.IsPortUnreachable = true, isOtherReached })
	})
}
