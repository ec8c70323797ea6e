package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// publishPlacement installs a generation on the machines of nodes, and restarts those one after the other.
func (s replicaSet) publishPlacement(generation uint64, placement string, nodes ...*sim.Node) {
	s.t.Helper()
	s.PublishTopology(s.compile(makePlacementFile(generation, placement)))
	for _, n := range nodes {
		n.Machine.InstallTopology()
		n.Stop()
		n.Start()
		s.RunFor(settleTime)
	}
}

// rollOutPlacement restarts every node on a generation, and waits for redundancy.
func (s replicaSet) rollOutPlacement(generation uint64, placement string) {
	s.t.Helper()
	s.publishPlacement(generation, placement, s.Nodes...)
	s.startAll()
}

func TestOnlyPartnerCanBeReplaced(t *testing.T) {
	s := startPlacement(t, "abcd")
	s.excludeC()
	committed := s.commit(s.a, privateKey)

	release := observe[wire.Release](s.scenario, s.a, s.b)
	s.rollOutPlacement(2, "adcb")
	s.require(release.hasMatched() && s.disks[s.b].Epoch.Number == 0, "b to be released")
	s.a.Machine.Wipe()
	s.requireKept(committed)
}

// On its old disk, a has a header whose voters are a and b, and b no longer has a log that refutes it.
func TestOldDiskAndReleasedReplicaDoNotElect(t *testing.T) {
	for name, isWiped := range map[string]bool{"the floor forbids it": false, "the topology of a wiped replica forbids it": true} {
		t.Run(name, func(t *testing.T) {
			s := startPlacement(t, "abcd")
			d := s.GetNode("d")
			s.excludeC()
			image := s.a.Machine.TakeImage()
			s.publishPlacement(2, "adcb", s.c, d, s.a)
			s.awaitVoters(s.a, s.c, d)
			committed := s.commit(s.a, privateKey)
			// b keeps the topology that places it, so only its floor shows that the replicas have moved.
			s.b.Stop()
			s.b.Start()
			s.waitUntil("b to drop its replica", func() bool { return s.disks[s.b].floor > 0 && s.disks[s.b].Epoch.Number == 0 })
			if s.b.Stop(); isWiped {
				s.b.Machine.InstallTopology()
				s.b.Machine.Wipe()
			}

			s.a.Machine.RollBack(image)
			s.isolate(s.a, s.b)
			s.requireNoOwner(s.a, s.b)
			s.Network.Heal()
			s.rollOutPlacement(2, "adcb")
			s.requireKept(committed)
		})
	}
}

// c has never restarted, so the header of the paused a still verifies it after its release.
func TestReleasedReplicaRefusesDeposedOwner(t *testing.T) {
	s := startPlacement(t, "abcde")
	d, e := s.GetNode("d"), s.GetNode("e")
	s.deposeUnnoticed()
	s.awaitVoters(s.b, s.c)
	rival := hold[wire.Query](s.scenario, s.c, nil)
	s.publishPlacement(2, "bdeac", d, e, s.b)
	s.awaitVoters(s.b, d, e)
	committed := s.commit(s.a, privateKey)
	s.remove(rival)
	s.isolate(s.a, s.c)
	s.RunFor(settleTime)
	s.isolate(s.a)
	s.waitUntil("c to drop its replica", func() bool { return s.disks[s.c].floor > 0 && s.disks[s.c].Epoch.Number == 0 })

	s.isolate(s.a, s.c)
	s.a.Resume()
	rejection := observe(s.scenario, s.c, s.a, func(m *wire.Answer) bool { return m.Round == 0 && m.Floor > 0 })
	s.requireFailure(s.submitAt(s.a))
	s.require(rejection.hasMatched(), "c to reject the append")
	s.Network.Heal()
	s.rollOutPlacement(2, "bdeac")
	s.requireKept(committed)
}

// Until b stores the floor, an old disk of a could elect with b's old replica. A later generation places b again.
func TestRedundancyNeedsTheFloor(t *testing.T) {
	s := startPlacement(t, "abcd")
	s.excludeC()
	release := hold[wire.Release](s.scenario, nil, s.b)
	s.publishPlacement(2, "adcb", s.Nodes...)
	s.awaitVoters(s.a, s.c, s.GetNode("d"))
	committed := s.commit(s.a, privateKey)
	s.require(release.hasMatched() && s.isRedundant(s.a) && !s.isRedundant(s.b), "no redundancy at b before its release")
	s.remove(release)
	s.startAll()

	s.SetTopology(s.compile(makePlacementFile(3, "abcd")))
	s.a.Machine.Wipe()
	s.b.Stop()
	s.isolate(s.a, s.b)
	s.requireNoOwner(s.a, s.b)
	s.Network.Heal()
	s.rollOutPlacement(3, "abcd")
	s.requireKept(committed)
}

// The owner's machine returns from an image with the topology file of that time, whose backups have both been replaced.
func TestOldImageWithOldTopologyServesNoOldLog(t *testing.T) {
	s := startPlacement(t, "abcde")
	image := s.a.Machine.TakeImage()
	s.rollOutPlacement(2, "adcbe")
	s.rollOutPlacement(3, "adebc")
	committed := s.commit(s.a, privateKey)
	s.startAll()
	s.a.Machine.RollBack(image)
	s.isolate(s.a, s.b, s.c)
	s.requireNoOwner(s.a, s.b, s.c)
	s.requireDetail(s.a, "topology")

	s.Network.Heal()
	s.RunFor(settleTime)
	s.requireLive(s.a, privateKey, committed)
	s.publishPlacement(3, "adebc", s.a)
	s.requireKept(committed)
}
