package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestDeclarationCountsOnlyForProcessesThatReceivedIt(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	for _, machine := range s.Machines {
		machine.LosePower()
	}
	s.requireNoOwner(s.b, s.c)
	s.requireDetail(s.b, "declare-lost")
	declareLost(s.a, s.b)
	s.requireNoOwner(s.b, s.c)

	s.b.Crash()
	s.b.Start()
	declareLost(s.a, s.c)
	s.requireNoOwner(s.b, s.c)

	declareLost(s.a, s.b)
	s.elect(s.b)
	s.requireLive(s.a, privateKey, committed)
	s.a.Machine.Wipe()
	s.requireKept(s.commit(s.a, privateKey))
}

// replaceLostVoter takes an image of b while a and b are the voters, and then declares a lost.
func (s replicaSet) replaceLostVoter() sim.DiskImage {
	s.t.Helper()
	s.excludeC()
	image := s.b.Machine.TakeImage()
	s.a.Crash()
	s.requireNoOwner(s.b, s.c)
	declareLost(s.a, s.b, s.c)
	s.elect(s.b)
	s.awaitVoters(s.b, s.c)
	return image
}

// With the declaration still in force, the old disk of b would be a quorum by itself.
func TestDeclarationDoesNotOutlastTheRepair(t *testing.T) {
	s := startReplicaSet(t)
	image := s.replaceLostVoter()
	committed := s.commit(s.a, privateKey)
	s.b.Machine.RollBack(image)
	s.isolate(s.b)
	s.requireNoOwner(s.b)

	s.Network.Heal()
	s.elect(s.b)
	s.requireKept(committed)
}

// The lost machine returns empty. Until it holds the log, it and the old disk of b are all voters of that disk's header.
func TestLostMachineIsAFaultUntilItHoldsTheLog(t *testing.T) {
	s := startReplicaSet(t)
	image := s.replaceLostVoter()
	committed := s.commit(s.a, privateKey)
	s.a.Machine.Wipe()
	records := intercept(s.scenario, s.b, s.a, hasData)
	s.a.Start()
	s.RunFor(settleTime)
	s.require(records.hasMatched() && !s.isRedundant(s.a) && !s.isRedundant(s.b), "no redundancy while a is empty")
	s.requireConvergence()

	s.b.Machine.RollBack(image)
	s.a.Crash()
	s.isolate(s.c)
	s.requireNoOwner(s.a, s.b)
	s.requireKept(committed)
}

// c never received the exclusion of b, so c and b are still a quorum. If the waiver of c completed the
// exclusion, a would be a quorum too.
func TestDeclarationDoesNotCompleteExclusion(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.beginExclusionOfB()
	number := s.disks[s.a].Epoch.Number
	s.isolate(s.c)
	s.a.Crash()
	intercept[wire.Query](s.scenario, s.b, nil)
	s.requireNoOwner(s.a, s.b)

	declareLost(s.c, s.a, s.b)
	s.waitUntil("a to begin an epoch", func() bool { return s.disks[s.a].Epoch.Number > number })
	s.require(s.disks[s.a].GetMember(s.b.ID).IsVoter, "the waiver to restore b as a voter")
	s.awaitOwner(s.a, soleTile)
	s.requireKept(committed)
}

// The tile moves from b to b2 on the same machine while c is excluded. Those two can never commit together.
func TestDeclarationFindsAPartnerOnAnotherMachine(t *testing.T) {
	for _, isB2Voter := range []bool{false, true} {
		s := startWithSecondNodeOnB(t)
		a, b, b2, c := s.GetNode("a"), s.GetNode("b"), s.GetNode("b2"), s.GetNode("c")
		committed, copying := s.commit(a, privateKey), intercept[wire.Append](s, a, b2)
		s.Control(controller.Command{MoveTile: s.GetTileID(soleTile), ToNode: b2.ID})
		s.RunFor(time.Second)
		c.Leave(nil)
		if s.RunFor(200 * time.Millisecond); isB2Voter {
			s.checker.ExpectColocatedVoters(soleTile)
			s.addVoterAsEarlierRelease(a, b2, copying)
			s.waitUntil("b2 to be a voter", observe(s, a, b2, func(m *wire.Append) bool { return m.Header.GetMember(b2.ID).IsVoter && !m.Header.IsChanging() }).hasMatched)
		}
		a.Machine.Wipe()
		c.Start()
		s.RunFor(settleTime)
		declareLost(a, b, b2, c)
		s.RunFor(settleTime)
		s.requireLive(a, privateKey, committed)
		s.commit(a, privateKey)
	}
}

// b learns after the declaration that an epoch has committed, but a and c began that before it.
func TestDeclarationOutlastsAnEpochThatStillNeedsTheLostVoter(t *testing.T) {
	s := newReplicaSet(t, "abcxyz", 1, nil)
	s.startAll()
	s.b.Crash()
	s.awaitOperation(s.beginMove(s.c))
	committed := s.commit(s.a, privateKey)
	s.a.Machine.Wipe()
	s.isolate(s.b)
	s.b.Start()
	s.RunFor(100 * time.Millisecond)
	declareLost(s.a, s.b)
	s.Network.Heal()
	s.RunFor(settleTime)
	declareLost(s.a, s.c)
	s.RunFor(settleTime)
	s.requireLive(s.a, privateKey, committed)
	s.commit(s.a, privateKey)
}

// The header of c has b where that of a has b2.
func TestDeclarationCoversAMoveWithinTheLostMachine(t *testing.T) {
	s := startWithSecondNodeOnB(t)
	a, b, b2, c := s.GetNode("a"), s.GetNode("b"), s.GetNode("b2"), s.GetNode("c")
	committed := s.commit(a, privateKey)
	intercept(s, nil, c, func(m *wire.Append) bool { return m.Header.GetMember(b2.ID).IsVoter })
	s.Control(controller.Command{MoveTile: s.GetTileID(soleTile), ToNode: b2.ID})
	s.waitUntil("b2 to replace b", observe(s, nil, nil, func(m *wire.Append) bool { return m.HasHeader && m.Header.GetMember(b.ID).Node == 0 }).hasMatched)
	s.RunFor(10 * time.Millisecond)
	b.Machine.Wipe()
	for _, n := range []*sim.Node{a, c} {
		n.Crash()
		n.Start()
	}
	s.rules = nil
	s.RunFor(settleTime)
	declareLost(b, a, c)
	s.RunFor(settleTime)
	s.requireLive(a, privateKey, committed)
	s.commit(a, privateKey)
}

func startWithSecondNodeOnB(t *testing.T) *scenario {
	t.Helper()
	file := makePlacementFile(1, "abcxyz")
	file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "b2", Machine: "b", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2"})
	s := newScenario(t, file, 1, nil)
	s.startAll()
	return s
}
