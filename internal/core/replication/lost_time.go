package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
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
// shows. It ignores B's part in elections, and returns that time in its replies, which stops B at once.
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
	// witnessTimeout allows several probes and a handshake on the slowest supported path.
	witnessTimeout       = 2 * time.Second
	witnessProbeInterval = witnessTimeout / 8
)

// baseline states that the process with nonce showed peerTime after this node's requestTime. Its nonce is 0 if there is none.
type baseline struct {
	nonce                 uint64
	peerTime, requestTime time.Duration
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
}

func (h *Host) initClockCheck() {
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
	reply.SenderTime = s.host.getSenderTime()
	if reply.SenderTime != 0 && s.baseline.nonce == s.nonce {
		reply.ReceiverTime = s.baseline.peerTime
	}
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
func (s sender) checkClock(peerTime time.Duration) bool {
	h := s.host
	if peerTime == 0 || s.baseline.nonce != s.nonce {
		return h.accuser == nil
	}
	lostTime := s.baseline.computeLostTime(peerTime, h.Clock.Now)
	tolerance := lostTimeMargin + (h.Clock.Now-s.baseline.requestTime)/rateErrorDivisor
	if lostTime > tolerance && h.accuser == nil {
		h.accuser, h.accusedAt, h.lostTime = s.contact, h.Clock.Now, lostTime
		h.probeWitnesses()
	}
	return h.accuser == nil && peerTime+lostTimeMargin >= s.baseline.peerTime
}

// observeClock takes the times in the reply to a probe of this process.
func (s sender) observeClock(reply *wire.ProbeReply) {
	h, peerTime, requestTime := s.host, reply.SenderTime, time.Duration(reply.RequestTime)
	if reply.ReceiverTime > h.Clock.Now {
		h.failWithLostTime(reply.ReceiverTime-h.Clock.Now, s.contact)
		return
	}
	if h.accuser != nil && s.vouchesForClock(peerTime, requestTime) {
		h.dismissAccuser()
	}
	if s.checkClock(peerTime) && peerTime != 0 && requestTime > s.baseline.requestTime {
		s.baseline = baseline{nonce: s.nonce, peerTime: peerTime, requestTime: requestTime}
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
	h.Application.Fail(fmt.Errorf("node %q shows that the monotonic clock has lost at least %v: %w",
		accuser.node.Name, lostTime.Round(time.Second), ErrLostTime))
}
