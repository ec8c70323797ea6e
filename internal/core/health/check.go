package health

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A check queries up to maxPartnerCount nodes each roundInterval, until no suspicion is left or for maxRoundCount
	// rounds, one for each bit of partner.answeredRounds.
	maxPartnerCount = 3
	roundInterval   = 15 * time.Millisecond
	maxRoundCount   = 64
	// If the answers lag by more than maxRoundLag rounds, the partners' own measurements of loss would arrive after the
	// last round. The rounds then take slowRoundInterval, which suffices for a round trip of about 400 ms.
	maxRoundLag       = 6
	slowRoundInterval = 2 * roundInterval

	// A partner's disk is better if it is diskFactor times as fast as this one, or as maxComparedLatency. Its latency
	// counts from minDiskRound on, by when its own test write has lasted longer than that.
	diskFactor         = 8
	maxComparedLatency = 800 * time.Millisecond
	minDiskRound       = 14

	// Links are lossy if each loses minLossPercent more of its round trips than a partner's best, and lossFactor times as many.
	// Half of that keeps the verdict, so that the noise of a measurement does not end it.
	minLossPercent = 15
	lossFactor     = 4
	// A loss below certainLossPercent may be the noise of a loss that all machines have, so a second check must find it too.
	certainLossPercent = 25
	// With fewer than minLinkCount lossy links, the fault may be the partner's.
	minLinkCount = 2
	// A link's loss is known from minAnswerCount answers on, and can end the suspicion from minLossRound on.
	minAnswerCount = 8
	minLossRound   = 16
	// A run of missing answers counts as at most maxGapRoundCount, so that one pause or partition stays below minLossPercent.
	maxGapRoundCount = 8
	// A check of large datagrams pads the queries of each paddedRoundInterval-th round, so their loss exceeds certainLossPercent.
	paddedRoundInterval = 3
)

// check is the comparison in progress, or the latest.
type check struct {
	isChecking bool
	// isDiskCheckDue makes the next check follow this one at once. isRepeated reports that the previous one found a mild loss.
	isDiskCheckDue, isRepeated bool
	// isPaddingDue lasts from NoteAbort until a check that has padded its queries from the start finds no fault and no drops.
	isPaddingDue, padsQueries bool
	// paddedPartners, unless nil, replaces ListPartners meanwhile, since the path to other nodes may be intact.
	paddedPartners []topology.NodeID
	// areAllDisksStalled reports that the partners' disks were all stalled when they last answered.
	areAllDisksStalled bool
	// query is the next one. Its flags are the suspicions that remain.
	query      wire.HealthQuery
	partners   []partner
	roundTimer timer.Timer
	// nextCheckAt delays the next check. Until measuresUntil a partner needs to know this node's loss.
	nextCheckAt, measuresUntil time.Duration
	// hasTestedLinks reports that the check has had a suspicion of loss. Only such a check ends that suspicion, until nextLinkCheckAt.
	hasTestedLinks  bool
	nextLinkCheckAt time.Duration
	// portTestBeganAt belongs to the latest test of the client port, which delays the next until nextPortCheckAt.
	portTestBeganAt, nextPortCheckAt time.Duration
}

type partner struct {
	peer *link.Peer
	// answeredRounds has one bit for each round. latest is the answer to the highest.
	answeredRounds uint64
	latest         wire.HealthAnswer
}

func (m *Monitor) requestCheck() {
	if !m.isChecking && m.Clock.Now >= m.nextCheckAt {
		m.beginCheck()
	}
}

// requestClientPortCheck is limited only by the previous test of the port, whatever else the previous check has tested.
// An overload explains the suspicions, and such frequent tests would add to it.
func (m *Monitor) requestClientPortCheck() {
	if !m.HasFault && !m.isChecking && m.Clock.Now >= m.nextPortCheckAt && m.Link.GetLag() == 0 {
		m.beginCheck()
	} else {
		m.requestCheck()
	}
}

// timePortTest follows TestsClientPort. The port may fail just after a test, so a short one is soon repeated. A long one
// has crossed slow links, on which its repetition would delay the tiles' own messages.
func (m *Monitor) timePortTest(wasTesting bool) {
	switch now := m.Clock.Now; {
	case !m.query.TestsClientPort:
	case !wasTesting || m.query.Round == 0:
		m.portTestBeganAt, m.nextPortCheckAt = now, now+minSuspicionDuration
	case now-m.portTestBeganAt < maxRoundLag*roundInterval:
		m.nextPortCheckAt = now + minSuspicionDuration
	default:
		m.nextPortCheckAt = now + checkInterval
	}
}

func (m *Monitor) requestLinkCheck() {
	if !m.isChecking && m.Clock.Now >= m.nextLinkCheckAt {
		m.beginCheck()
	}
}

// beginDiskCheck restarts a check in progress, unless that is measuring loss. An erratic disk would keep such a check from ending.
func (m *Monitor) beginDiskCheck() {
	if m.isDiskCheckDue = true; !m.isChecking || !m.query.TestsLinks && m.Clock.Now >= m.measuresUntil {
		m.beginCheck()
	}
}

func (m *Monitor) beginCheck() {
	m.isChecking, m.isDiskCheckDue, m.isRepeated, m.partners = true, false, false, nil
	nodes := m.paddedPartners
	if m.padsQueries = m.isPaddingDue; nodes == nil {
		nodes = m.ListPartners(maxPartnerCount)
	}
	for _, node := range nodes {
		m.partners = append(m.partners, partner{peer: m.Link.GetPeer(node)})
	}
	m.query = wire.HealthQuery{
		Check: uint64(m.Clock.Now), TestsLinks: m.Verdict == wire.HealthPacketLoss || m.padsQueries, TestsClientPort: m.Verdict == wire.HealthUnreachableClientPort,
	}
	if m.slowTickCount >= suspectTickCount {
		m.testDisk()
	}
	m.roundTimer.SetAfter(0)
}

func (m *Monitor) runRound() {
	if !m.isChecking {
		m.beginCheck()
		return
	}
	m.updateSuspicions()
	lossPercent, _ := m.measureLoss()
	switch verdict, detail := m.findFault(); {
	case verdict == wire.HealthPacketLoss && verdict != m.Verdict && lossPercent < certainLossPercent && !m.isRepeated:
		m.beginCheck()
		m.isRepeated, m.query.TestsLinks = true, true
	case verdict != wire.Healthy:
		m.endCheck()
		m.roundTimer.Set(m.nextCheckAt)
		m.recordFault(verdict, detail)
	case m.query.Round == maxRoundCount || !m.query.TestsDisk && !m.query.TestsLinks && !m.query.TestsClientPort && m.Clock.Now >= m.measuresUntil:
		m.endCheck()
		if m.padsQueries && len(m.dropsExpireAt) == 0 {
			m.isPaddingDue, m.paddedPartners = false, nil
		}
		if m.recordNoFault(); m.isDiskCheckDue || m.isPaddingDue && !m.padsQueries {
			m.beginCheck()
		} else if m.isPaddingDue {
			m.roundTimer.Set(m.nextCheckAt)
		}
	default:
		m.sendQueries()
	}
}

func (m *Monitor) endCheck() {
	m.isChecking, m.nextCheckAt, m.hasRepeatedStalls = false, m.Clock.Now+checkInterval, m.hasRepeatedStalls && m.isDiskCheckDue
	if m.hasTestedLinks {
		m.hasTestedLinks, m.nextLinkCheckAt, m.lossScore = false, m.nextCheckAt, 0
	}
	if m.padsQueries {
		m.recordDrops()
	}
}

func (m *Monitor) sendQueries() {
	query := m.query
	// Most suspicions of loss end before the partners need to measure theirs.
	query.TestsLinks = query.TestsLinks && query.Round >= minLossRound
	message := query.Append(nil)
	if m.padsQueries && isPaddedRound(query.Round) {
		message = append(message, make([]byte, wire.MaxMessageSize-len(message))...)
	}
	for _, p := range m.partners {
		m.Link.Send(p.peer, wire.ClassCommit, message)
	}
	m.query.Round++
	if query.Round < minLossRound || slices.ContainsFunc(m.partners, func(p partner) bool { return p.latest.Round+maxRoundLag >= query.Round }) {
		m.roundTimer.SetAfter(roundInterval)
	} else {
		m.roundTimer.SetAfter(slowRoundInterval)
	}
}

// HandleAnswer handles a wire.TypeHealthAnswer.
func (m *Monitor) HandleAnswer(message link.Message) error {
	var answer wire.HealthAnswer
	if err := answer.Decode(message.Body); err != nil || answer.Check != m.query.Check || answer.Round >= m.query.Round {
		return err
	}
	for index := range m.partners {
		if p := &m.partners[index]; p.peer == message.Peer {
			if p.answeredRounds |= 1 << answer.Round; answer.Round >= p.latest.Round {
				p.latest = answer
			}
		}
	}
	m.areAllDisksStalled = !slices.ContainsFunc(m.partners, func(p partner) bool {
		return p.answeredRounds != 0 && p.latest.DiskLatency < groupcommit.StallTimeout
	})
	return nil
}

func (m *Monitor) updateSuspicions() {
	q := &m.query
	lossPercent, linkCount := m.measureLoss()
	q.TestsDisk = m.slowTickCount >= suspectTickCount || m.hasRepeatedStalls && q.Round <= minDiskRound
	// The first rounds may fall between two bursts of loss, so only a whole check ends that fault.
	isLossy := lossPercent > 0 || m.HasFault && m.Verdict == wire.HealthPacketLoss
	// A check that began for another reason may be the first to see the loss.
	hasSeenLoss := linkCount >= minLinkCount && lossPercent >= certainLossPercent && m.Clock.Now >= m.nextLinkCheckAt
	q.TestsLinks = q.TestsLinks || hasSeenLoss || m.lossScore > maxLossScore-timeoutWeight
	m.hasTestedLinks = m.hasTestedLinks || q.TestsLinks
	q.TestsLinks = q.TestsLinks && (q.Round < minLossRound || isLossy)
	wasTestingPort := q.TestsClientPort
	q.TestsClientPort = (q.TestsClientPort || m.isSuspected()) &&
		!m.isMajority(func(a *wire.HealthAnswer) bool { return a.HasDialed && !a.IsPortUnreachable })
	m.timePortTest(wasTestingPort)
}

func (m *Monitor) findFault() (verdict wire.Health, detail string) {
	latency := m.getDiskLatency()
	switch lossPercent, linkCount := m.measureLoss(); {
	case m.isDiskFull:
		return wire.HealthFullDisk, "its local disk is full"
	case m.HasSlowDisk() &&
		m.isMajority(func(a *wire.HealthAnswer) bool {
			return a.Round >= minDiskRound && a.DiskLatency < min(latency, maxComparedLatency)/diskFactor
		}):
		return wire.HealthSlowDisk, fmt.Sprintf("a write to its local disk takes %v, over %d times as long as on other machines", latency.Round(time.Millisecond), diskFactor)
	case m.hasRepeatedStalls && m.query.Round >= minDiskRound && m.isMajority(func(a *wire.HealthAnswer) bool { return a.StallScore < suspectTickCount }):
		return wire.HealthSlowDisk, "its local disk stalls repeatedly, and those of other machines do not"
	case m.query.Round == maxRoundCount && linkCount >= minLinkCount && m.isMajority(func(a *wire.HealthAnswer) bool { return m.isMuchLossier(lossPercent, a.LossPercent) }):
		return wire.HealthPacketLoss, fmt.Sprintf("it loses %d%% of its round trips, over %d times as many as other machines", lossPercent, lossFactor)
	case m.isMajority(func(a *wire.HealthAnswer) bool { return a.IsPortUnreachable }):
		return wire.HealthUnreachableClientPort, "other machines cannot connect to its client port"
	}
	return wire.Healthy, ""
}

func (m *Monitor) isMuchLossier(ownPercent, partnerPercent uint64) bool {
	margin := uint64(minLossPercent)
	if m.Verdict == wire.HealthPacketLoss {
		margin /= 2
	}
	return ownPercent >= max(partnerPercent+margin, partnerPercent*lossFactor)
}

// isMajority reports whether more than half of the partners that have answered meet a condition.
func (m *Monitor) isMajority(isMet func(*wire.HealthAnswer) bool) bool {
	margin := 0
	for index := range m.partners {
		switch p := &m.partners[index]; {
		case p.answeredRounds == 0:
		case isMet(&p.latest):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// measureLoss returns the loss of the best link, or 100, and the number of links that it has compared. It counts the
// missing answers before the latest one.
func (m *Monitor) measureLoss() (percent uint64, linkCount int) {
	percent = 100
	for _, p := range m.partners {
		if bits.OnesCount64(p.answeredRounds) < minAnswerCount {
			continue
		}
		lostCount := 0
		for rounds := p.answeredRounds; rounds != 0; rounds >>= bits.TrailingZeros64(rounds) + 1 {
			lostCount += min(bits.TrailingZeros64(rounds), maxGapRoundCount)
		}
		percent, linkCount = min(percent, uint64(100*lostCount/bits.Len64(p.answeredRounds))), linkCount+1
	}
	return percent, linkCount
}
