package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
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
	records := hold(s.scenario, s.b, s.a, hasData)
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
	hold[wire.Query](s.scenario, s.b, nil)
	s.requireNoOwner(s.a, s.b)

	declareLost(s.c, s.a, s.b)
	s.waitUntil("a to begin an epoch", func() bool { return s.disks[s.a].Epoch.Number > number })
	s.require(s.disks[s.a].GetMember(s.b.ID).IsVoter, "the waiver to restore b as a voter")
	s.awaitOwner(s.a, soleTile)
	s.requireKept(committed)
}
