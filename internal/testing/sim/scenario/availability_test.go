package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// maxOutage is the target for the failure of one machine.
const maxOutage = 250 * time.Millisecond

// requireWrite acts as a client that cannot reach failed, and requires an acknowledgement within timeout.
func (s replicaSet) requireWrite(timeout time.Duration, failed *sim.Node) {
	s.t.Helper()
	var attempts []*promise.Attempt
	s.require(s.PollUntil(timeout, 5*time.Millisecond, func() bool {
		for _, n := range s.Nodes {
			if n != failed {
				n.Submit(func(machine *node.Node) { machine.SuspectOwner(n.Local.GetRouteByName(soleTile)) })
			}
			if n != failed && isOwner(n, soleTile) {
				attempts = append(attempts, s.submitAt(n))
			}
		}
		return slices.ContainsFunc(attempts, func(attempt *promise.Attempt) bool { return attempt.Outcome == promise.OutcomeAcknowledged })
	}), fmt.Sprint("an acknowledged write within ", timeout))
}

func (s replicaSet) blockInbound(n *sim.Node) { s.Network.Block(s.Nodes, []*sim.Node{n}) }

// A node fails at each step of the handover from b back to a. The handover has already cost some time, and
// the election may have to start again, so the limit is twice the target.
func TestFailureDuringHandoverKeepsTileAvailable(t *testing.T) {
	const step, stepCount = 700 * time.Microsecond, 16
	for name, fault := range map[string]struct {
		inject  func(replicaSet, *sim.Node)
		timeout time.Duration
	}{
		"crash":       {func(_ replicaSet, n *sim.Node) { n.Crash() }, 2 * maxOutage},
		"inbound cut": {replicaSet.blockInbound, 2 * maxOutage},
		"leave":       {func(_ replicaSet, n *sim.Node) { n.Leave(nil) }, 100 * time.Millisecond},
		"stall":       {func(_ replicaSet, n *sim.Node) { n.StallDisk(time.Hour) }, 1500 * time.Millisecond},
	} {
		for index := range 3 * stepCount {
			t.Run(fmt.Sprintf("%s of node %d at step %d", name, index%3, index/3), func(t *testing.T) {
				s := startReplicaSet(t)
				s.a.Crash()
				s.elect(s.b)
				s.a.Start()
				s.waitUntil("b to resign", func() bool { return !isOwner(s.b, soleTile) })
				s.RunFor(time.Duration(index/3) * step)
				fault.inject(s, s.Nodes[index%3])
				if name == "stall" {
					// A client can still reach the node, and its write is what reveals the stall.
					s.requireWrite(fault.timeout, nil)
				} else {
					s.requireWrite(fault.timeout, s.Nodes[index%3])
				}
			})
		}
	}
}

// A backup has failed unnoticed when the owner chooses its successor. The handover times out after 100 ms.
func TestHandoverToFailedSuccessorIsNotAwaited(t *testing.T) {
	for _, name := range []string{"b", "c"} {
		s := startReplicaSet(t)
		s.GetNode(name).Crash()
		s.submitAt(s.a)
		s.a.Leave(nil)
		s.requireWrite(160*time.Millisecond, s.a)
	}
}

// The preferred node fails at ten times in the last 500 ms before it would get its tile back.
func TestReturnToFailedPreferredNodeIsNotAwaited(t *testing.T) {
	startReturn := func() replicaSet {
		s := startReplicaSet(t)
		s.a.Crash()
		s.elect(s.b)
		s.a.Start()
		return s
	}
	undisturbed := startReturn()
	undisturbed.waitUntil("b to resign", func() bool { return !isOwner(undisturbed.b, soleTile) })
	returnDelay := undisturbed.Now() - undisturbed.a.RunningSince
	for lead := 50 * time.Millisecond; lead <= 500*time.Millisecond; lead += 50 * time.Millisecond {
		s := startReturn()
		s.RunFor(returnDelay - lead)
		s.require(isOwner(s.b, soleTile), "b to own the tile still")
		s.a.Crash()
		for range 300 {
			s.requireWrite(maxOutage/2, s.a)
		}
	}
}

// The owner still sends appends, and hears nothing.
func TestInboundCutOfBusyOwnerFailsOverInTime(t *testing.T) {
	s := startReplicaSet(t)
	appends := observe(s.scenario, s.a, nil, hasData)
	s.blockInbound(s.a)
	s.submitAt(s.a)
	for delay := time.Millisecond; delay < maxOutage; delay += time.Millisecond {
		s.Schedule(delay, func() { s.deliver(appends) })
	}
	s.RunFor(time.Millisecond / 2)
	s.requireWrite(maxOutage, s.a)
}

// The append arrives after the backups have found its sender silent, or after that node has restarted.
func TestDelayedAppendOfDeadProcessDoesNotPreventElection(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := startReplicaSet(t)
		appends := intercept(s.scenario, s.a, nil, hasData)
		s.submitAt(s.a)
		s.RunFor(50 * time.Millisecond)
		s.a.Crash()
		queries := intercept[wire.Query](s.scenario, nil, nil)
		if restarts {
			s.a.Start()
		}
		s.RunFor(time.Second)
		s.deliver(appends)
		s.remove(appends, queries)
		intercept[wire.Query](s.scenario, s.a, nil)
		s.requireWrite(2*time.Second, s.a)
	}
}

// b misses its release, and still follows a when another node has taken the tile over.
func TestUnplacedReplicaIsReleasedUnderLaterOwner(t *testing.T) {
	s, d, _ := startMovableSet(t)
	withheld := s.withholdState(s.b)
	s.replaceBackup(s.b, d)
	s.RunFor(settleTime)

	s.a.StallDisk(time.Hour)
	s.requireWrite(2*time.Second, nil)
	s.a.StallDisk(0)
	s.remove(withheld)
	s.require(s.RunUntil(1500*time.Millisecond, func() bool { return s.disks[s.b].Epoch.Number == 0 }), "b to drop its replica")
}

// A slow network stretches the probes that find a backup silent, which must not delay the refusals.
func TestCutOffOwnerRefusesAtOnceAfterSlowRoundTrips(t *testing.T) {
	s := startReplicaSet(t)
	committed := makeRequest(s.a, privateKey)
	committed.Producer, committed.Sequence = "gateway", 2
	s.requireOutcome(s.checker.SubmitWrite(committed, nil), promise.OutcomeAcknowledged)
	for range 30 {
		s.b.StallDisk(400 * time.Millisecond)
		s.c.StallDisk(400 * time.Millisecond)
		s.commit(s.a, privateKey)
	}
	s.isolate(s.a)
	s.RunFor(time.Second + 10*time.Millisecond)

	skipped := makeRequest(s.a, privateKey)
	skipped.Node, skipped.Producer, skipped.Sequence = s.a, "gateway", 1
	attempts := []*promise.Attempt{s.checker.SubmitWrite(skipped, nil), s.submitAt(s.a)}
	s.RunFor(100 * time.Millisecond)
	for _, attempt := range attempts {
		s.require(attempt.Outcome == promise.OutcomeRefused, fmt.Sprint("a refusal, but the write is ", attempt.Outcome))
	}
}

// A write may have been held for 700 ms before its failed precondition waits for the confirmation.
func TestFailedPreconditionEndsInTimeWithoutConfirmation(t *testing.T) {
	s := startReplicaSet(t)
	for range 30 {
		s.b.StallDisk(400 * time.Millisecond)
		s.c.StallDisk(400 * time.Millisecond)
		s.commit(s.a, privateKey)
	}
	s.isolate(s.a)
	request := makeRequest(s.a, privateKey)
	request.Node, request.Writes[0].HasPrecondition = s.a, true
	attempt := s.checker.SubmitWrite(request, nil)
	s.RunFor(950 * time.Millisecond)
	s.require(attempt.Outcome == promise.OutcomeRefused && attempt.Err.Code == node.CodeUnavailable, fmt.Sprint("unavailable, but the write is ", attempt.Outcome))
}

// The candidate has fenced itself, and fails before its answers stop saying that it has a leader.
func TestCandidateThatFailsAfterItsFenceDoesNotBlockElection(t *testing.T) {
	s := startReplicaSet(t)
	s.a.Crash()
	s.elect(s.b)
	s.a.Start()
	s.waitUntil("b to resign", func() bool { return !isOwner(s.b, soleTile) })
	s.a.StallDisk(time.Hour)
	s.RunFor(800 * time.Millisecond)
	s.a.Crash()
	s.requireWrite(maxOutage, s.a)
}

// The successor needs records that only the previous owner has, and that fails during the fetch.
func TestElectionRestartsWhenItsSourceFails(t *testing.T) {
	s := startReplicaSet(t)
	appends := intercept(s.scenario, s.a, nil, hasData)
	s.submitAt(s.a)
	s.RunFor(10 * time.Millisecond)
	fetches := intercept[wire.Fetch](s.scenario, nil, s.a)
	// The answers of b and c alone would be a quorum.
	fromB, fromC := intercept(s.scenario, s.b, s.c, isFenced), intercept(s.scenario, s.c, s.b, isFenced)
	s.a.Leave(nil)
	s.waitUntil("a fetch from a", fetches.hasMatched)
	s.a.Crash()
	s.remove(appends, fromB, fromC)
	s.requireWrite(maxOutage, s.a)
}

// The failure timeout is below the round trip of 30 ms.
func TestShortFailureTimeoutOnSlowLinkStaysQuietAndReturnsTheTile(t *testing.T) {
	s := newReplicaSet(t, "abc", 1, func(config *node.Config) { config.FailureTimeout = 20 * time.Millisecond })
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 15 * time.Millisecond, Max: 15 * time.Millisecond}
	s.startAll()
	s.a.Leave(nil)
	s.RunFor(settleTime)
	s.a.Start()
	ownerEpoch := s.checker.GetLatestOwnerEpoch(soleTile)
	hasRivalCandidate := false
	s.waitUntil("b or c to resign", func() bool { return s.GetOwner(soleTile).GetOwnerEpoch(soleTile) == 0 })
	resignedNumber := s.disks[s.a].Epoch.Number
	s.waitUntil("a handover", func() bool {
		hasRivalCandidate = hasRivalCandidate || slices.ContainsFunc([]*sim.Node{s.b, s.c}, func(n *sim.Node) bool {
			return s.disks[n].fence.Number > resignedNumber && s.disks[n].fence.Candidate.Node == n.ID
		})
		return s.checker.GetLatestOwnerEpoch(soleTile) > ownerEpoch
	})
	s.require(isOwner(s.a, soleTile), "the first handover to return the tile")
	s.require(!hasRivalCandidate, "no other node to fence itself")

	s.RunFor(settleTime)
	// a is also a backup of the cluster state, and answers the heartbeats of its owner.
	before, controllerProbeCount := s.a.Sent[wire.ClassCommit].Packets, uint64(0)
	s.OnReceive = func(packet *sim.Packet) {
		if packet.From == s.GetController() && packet.To == s.a && packet.MessageType() == wire.TypeProbe {
			controllerProbeCount++
		}
	}
	s.RunFor(10 * s.a.Config.HeartbeatInterval)
	count := s.a.Sent[wire.ClassCommit].Packets - before - min(controllerProbeCount, 10)
	s.require(count <= 24, fmt.Sprintf("about one probe to each backup in each of 10 heartbeats, but a sent %d packets", count))
}

func TestReplicaWithOldDiskCatchesUpWithinItsOutage(t *testing.T) {
	const outage = 3 * time.Second
	s := startReplicaSet(t)
	image := s.c.Machine.TakeImage()
	request := makeRequest(s.a, privateKey)
	request.Writes[0].TextSize = 64 << 10
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.startAll()
	s.c.Machine.RollBack(image)
	s.RunFor(outage)
	s.c.Start()
	s.RunFor(outage + time.Second)
	s.require(s.isRedundant(s.a), "redundancy")
}
