package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A hypervisor can revert a process together with its disk. The process keeps its nonce, so it would count as a verified
// voter although it has forgotten what it acknowledged after the snapshot. Its monotonic clock resumes from the snapshot too,
// and that is how it differs from a paused process. When B has been reverted, and the owner A is down:
//
//	B -> C  Probe        before the snapshot, and again every baselineInterval
//	C -> B  ProbeReply   carries C's clock, which B keeps as the baseline
//	C -> B  Query        C's clock has advanced far more than B's; B ignores all elections, and probes all other nodes
//	                     no third machine vouches for B's clock within witnessTimeout, so B stops
//
// Its next process has a new nonce, and is an ordinary old copy. If a third machine does vouch, it was C's clock that jumped,
// and B takes a new baseline. One wrong clock therefore stops no other node while a third one answers.
//
// B has no baseline for a process of C that began after the snapshot. That process has seen a later time of B than B now
// shows. It ignores B's part in elections, and returns that time in its replies, which stops B at once. So does every process that has
// had a request from B since the snapshot; see request_times.go.
//
// A hidden suspend looks the same, and costs a restart (journal/decisions/memory-snapshots.md).

// ErrLostTime stops a node whose monotonic clock has fallen behind those of its peers.
var ErrLostTime = errors.New("the virtual machine may have been reverted to a snapshot, so the node must restart")

const (
	// baselineInterval is the period of the probes for baselines above half that age. With the two tolerances, a loss of 20 s is noticed.
	baselineInterval = 30 * time.Second
	// minRenewalDelay precedes the first probe for a missing baseline. The delay doubles with each round.
	minRenewalDelay = 500 * time.Millisecond
	// lostTimeMargin exceeds the hidden suspend of a live migration or a backup, and the time for which an answer waits for a healthy disk.
	lostTimeMargin = 8 * time.Second
	// rateErrorDivisor allows a quarter of the elapsed time, which covers two clocks with opposite rate errors of 10%.
	rateErrorDivisor = 4
	// maxDriftPeriod is the greatest age of a baseline whose renewal is not overdue. Beyond it, only a measured drift is allowed:
	// a quarter of a long cut would hide the loss of minutes.
	maxDriftPeriod = baselineInterval * 3 / 2
	// witnessTimeout allows several probes and a handshake on the slowest supported path.
	witnessTimeout       = 2 * time.Second
	witnessProbeInterval = witnessTimeout / 8
)

// baseline states that the process with nonce showed peerTime after this node's requestTime. Its nonce is 0 if there is none.
type baseline struct {
	nonce                 uint64
	peerTime, requestTime time.Duration
	// drift is the share of the elapsed time by which this node's clock has fallen behind since measuredFrom, an earlier baseline's
	// requestTime. measuredLoss is the time lost since then.
	drift                      float64
	measuredFrom, measuredLoss time.Duration
}

// computeTolerance returns the time that a clock may lose during elapsed, unless its rate is known to be wrong.
func computeTolerance(elapsed time.Duration) time.Duration {
	return lostTimeMargin + min(elapsed, maxDriftPeriod)/rateErrorDivisor
}

// deriveSuccessor returns the baseline that a reply of the process with nonce gives.
func (b baseline) deriveSuccessor(nonce uint64, peerTime, requestTime time.Duration) baseline {
	if b.nonce != nonce {
		return baseline{nonce: nonce, peerTime: peerTime, requestTime: requestTime, measuredFrom: requestTime}
	}
	b.measuredLoss += b.computeLostTime(peerTime, requestTime)
	b.peerTime, b.requestTime = peerTime, requestTime
	if period := requestTime - b.measuredFrom; period >= baselineInterval/2 {
		b.drift = min(max(float64(b.measuredLoss)/float64(period), 0), 1.0/rateErrorDivisor)
		b.measuredFrom, b.measuredLoss = requestTime, 0
	}
	return b
}

// computeLostTime returns the time by which this node's clock has fallen behind the peer's. No delay of a message increases it.
func (b baseline) computeLostTime(peerTime, now time.Duration) time.Duration {
	return (peerTime - b.peerTime) - (now - b.requestTime)
}

// clockCheck is a host's comparison of its monotonic clock with those of its contacts.
type clockCheck struct {
	baselineTimer, witnessTimer timer.Timer
	renewalDelay                time.Duration
	// accuser, unless nil, has shown at accusedAt that this node lost lostTime.
	accuser             *contact
	accusedAt, lostTime time.Duration
	// revertError, unless nil, stops the node once it has discarded its uncommitted records.
	revertError error
	peerClocks  map[topology.NodeID]*peerClock
}

func (h *Host) initClockCheck() {
	h.peerClocks = map[topology.NodeID]*peerClock{}
	h.Clock.Init(&h.baselineTimer, h.renewBaselines)
	h.Clock.Init(&h.witnessTimer, h.probeWitnesses)
}

// getSenderTime returns the time that messages show to other nodes, or 0.
func (h *Host) getSenderTime() time.Duration {
	if !h.Topology.ClusterVersion.Supports(version.ClockComparison) {
		return 0
	}
	return h.Clock.Now
}

// addTimes completes the reply to a probe of s.
func (s sender) addTimes(reply *wire.ProbeReply) {
	if reply.SenderTime = s.host.getSenderTime(); reply.SenderTime == 0 {
		return
	}
	clock := s.getPeerClock()
	clock.recordTime(time.Duration(reply.RequestTime), s.host.Clock.Now)
	reply.ReceiverTime = max(clock.getProvenTime(), 0)
}

// renewBaselinesSoon follows a start, a new placement or a peer's restart, which may each leave a contact without a baseline.
func (h *Host) renewBaselinesSoon() {
	h.renewalDelay = minRenewalDelay
	h.baselineTimer.SetNoLaterThan(h.Clock.Now + h.renewalDelay)
}

// renewBaselines probes the nodes of the other replicas. Heartbeats do not suffice, since two backups exchange none.
func (h *Host) renewBaselines() {
	if h.getSenderTime() == 0 {
		return
	}
	isProbed := map[*contact]bool{}
	for _, l := range h.logs {
		for _, c := range l.listReplicas() {
			isCurrent := c.baseline.nonce != 0 && c.baseline.nonce == c.peer.Nonce() && h.Clock.Now-c.baseline.requestTime < baselineInterval/2
			if !isCurrent && !isProbed[c] {
				isProbed[c] = true
				c.baselineProbeTime = c.sendUntrackedProbe()
			}
		}
	}
	h.baselineTimer.Set((h.Clock.Now/baselineInterval + 1) * baselineInterval)
	h.renewalDelay = min(2*h.renewalDelay, baselineInterval)
	if len(isProbed) > 0 {
		h.baselineTimer.SetNoLaterThan(h.Clock.Now + h.renewalDelay)
	}
}

// checkClock compares the time in a message with the baseline, and reports whether the message may count in an election.
// Later messages of its sender may have overtaken it by maxDelay.
func (s sender) checkClock(peerTime, maxDelay time.Duration) bool {
	h, clock := s.host, s.getPeerClock()
	if h.revertError != nil || clock.hasForked {
		return false
	}
	if peerTime == 0 {
		return h.accuser == nil
	}
	if clock.recordTime(peerTime, h.Clock.Now); s.baseline.nonce == s.nonce {
		s.compareWithBaseline(peerTime)
	}
	return h.accuser == nil && peerTime+maxDelay >= clock.latestTime
}

// compareWithBaseline makes s the accuser if this node's clock has fallen behind peerTime.
func (s sender) compareWithBaseline(peerTime time.Duration) {
	h := s.host
	lostTime, elapsed := s.baseline.computeLostTime(peerTime, h.Clock.Now), h.Clock.Now-s.baseline.requestTime
	tolerance := computeTolerance(elapsed) + time.Duration(s.baseline.drift*float64(max(elapsed-maxDriftPeriod, 0)))
	if lostTime > tolerance && h.accuser == nil {
		h.accuser, h.accusedAt, h.lostTime = s.contact, h.Clock.Now, lostTime
		h.probeWitnesses()
	}
}

// observeClock takes the times in the reply to a probe of this process.
func (s sender) observeClock(reply *wire.ProbeReply) {
	h, peerTime, requestTime := s.host, reply.SenderTime, time.Duration(reply.RequestTime)
	switch {
	case reply.ReceiverTime == forkedTime:
		h.failAsReverted(fmt.Errorf("node %q holds other records of this process than it has: %w", s.node.Name, ErrLostTime))
	case reply.ReceiverTime > h.Clock.Now:
		h.failWithLostTime(reply.ReceiverTime-h.Clock.Now, s.contact)
	}
	if h.revertError != nil {
		return
	}
	s.releaseHeldAppends(reply)
	if h.accuser != nil && s.vouchesForClock(peerTime, requestTime) {
		h.dismissAccuser()
	}
	if s.checkClock(peerTime, lostTimeMargin) && peerTime != 0 && requestTime > s.baseline.requestTime {
		s.baseline = s.baseline.deriveSuccessor(s.nonce, peerTime, requestTime)
	}
}

func (s sender) vouchesForClock(peerTime, requestTime time.Duration) bool {
	h := s.host
	isThirdMachine := s.node.Machine != h.accuser.node.Machine && s.node.Machine != h.Topology.Self.Machine
	return isThirdMachine && requestTime >= h.accusedAt && s.baseline.nonce == s.nonce &&
		s.baseline.computeLostTime(peerTime, h.Clock.Now) < h.lostTime/2
}

func (h *Host) dismissAccuser() {
	machine := h.accuser.node.Machine
	h.Logger.Warn("the monotonic clock of another machine has jumped ahead", "machine", machine, "jump", h.lostTime)
	for _, c := range h.contacts {
		if c.node.Machine == machine {
			c.baseline = baseline{}
		}
	}
	h.accuser = nil
	h.witnessTimer.Stop()
	h.renewBaselinesSoon()
}

func (h *Host) probeWitnesses() {
	if h.revertError != nil {
		// The disk has stalled in failAsReverted.
		h.Application.Fail(h.revertError)
		return
	}
	if h.witnessTimer.Lateness() > pauseGrace {
		// A pause of this node must not use up the witnesses' time.
		h.accusedAt = h.Clock.Now
	}
	if h.Clock.Now-h.accusedAt >= witnessTimeout {
		h.failWithLostTime(h.lostTime, h.accuser)
		return
	}
	for _, c := range h.contacts {
		if c.baseline.nonce != 0 && c != h.accuser && h.Topology.NodesByID[c.node.ID] != nil {
			c.sendUntrackedProbe()
		}
	}
	h.witnessTimer.SetAfter(witnessProbeInterval)
}

func (h *Host) failWithLostTime(lostTime time.Duration, accuser *contact) {
	h.failAsReverted(fmt.Errorf("node %q shows that the monotonic clock has lost at least %v: %w",
		accuser.node.Name, lostTime.Round(time.Second), ErrLostTime))
}

// failAsReverted stops the node with an ordinary old copy on its disk. A record or an abort that it has written since the revert
// would compete with those that it wrote before, at the same offsets of the same epoch.
func (h *Host) failAsReverted(err error) {
	if h.revertError != nil {
		return
	}
	h.revertError = err
	for _, l := range h.logs {
		if l.owner != nil {
			l.discardUncommitted(err)
		}
		l.becomeBackup(err)
	}
	h.witnessTimer.SetAfter(witnessTimeout)
	h.Disk.AfterDurable(func() { h.Application.Fail(err) })
}

// discardUncommitted ends the ownership. If the epoch is an abort that has not committed, it returns to the aborted one.
func (l *Log) discardUncommitted(cause error) {
	header, end := l.header, max(l.owner.commitEnd, l.header.BaseLength)
	if earlier := l.headerBeforeAbort; earlier != nil && earlier.Epoch == l.committedEpoch && earlier.Epoch.Number == header.Epoch.Number {
		header = *earlier
	}
	if l.becomeBackup(cause); end < l.log.end || header.Epoch != l.header.Epoch {
		l.write(stored.Entry{Type: stored.EntryInstall, Header: header, Retention: l.getRetention(), Offset: end})
	}
}
