package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// c is wiped after its release, and b as the one disk fault. Their logs are not empty when all three voters answer a.
func TestDeposedOwnerDoesNotElectWithTheVotersThatItRefills(t *testing.T) {
	for name, reachesController := range map[string]bool{"the controller is out of reach": false, "the controller has a higher minimum epoch": true} {
		t.Run(name, func(t *testing.T) {
			s, d, e := startMovableSet(t)
			committed := s.replaceDeposedOwnerAndC(d, e)
			s.b.Machine.Wipe()
			s.c.Machine.Wipe()
			s.isolate(s.a, s.b, s.c)
			s.RunFor(10 * time.Millisecond)
			minEpochAnswers, fences := observe[wire.MinEpoch](s.scenario, nil, s.a), observe(s.scenario, s.a, nil, isFence)
			s.StartAll()
			s.a.Resume()
			s.RunFor(settleTime)
			if reachesController {
				s.withholdState(nil)
				s.isolate(d, e)
				s.RunFor(settleTime)
			}
			s.require(s.disks[s.b].Epoch == s.disks[s.a].Epoch && s.disks[s.c].Epoch == s.disks[s.a].Epoch, "a to refill b and c")
			s.require(minEpochAnswers.hasMatched() == reachesController && !fences.hasMatched(), "a to stop at the minimum epoch check")
			s.requireFailure(s.submitAt(s.a))
			s.requireKept(committed)
		})
	}
}

// The old disk of a lists a and b as the voters, and a is offered a minimum epoch from before b was replaced.
func TestMinEpochCheckNeedsACurrentRead(t *testing.T) {
	for name, isReplayed := range map[string]bool{"answer to an earlier election": true, "deposed controller": false} {
		t.Run(name, func(t *testing.T) {
			s, d, _ := startMovableSet(t)
			z := s.GetNode("z")
			s.excludeC()
			earlierAnswer := observe[wire.MinEpoch](s.scenario, z, s.a)
			s.b.Machine.Wipe()
			s.b.Start()
			s.RunFor(settleTime)
			s.remove(earlierAnswer)
			image := s.a.Machine.TakeImage()
			s.startAll()
			s.isolate(z)
			s.RunFor(settleTime)
			s.replaceBackup(s.b, d)
			committed := s.commit(s.a, privateKey)
			s.awaitRelease(s.b)

			s.b.Machine.Wipe()
			s.a.Machine.RollBack(image)
			s.isolate(s.a, s.b, z)
			s.RunFor(10 * time.Millisecond)
			query := observe[wire.MinEpoch](s.scenario, s.a, z)
			query.isIntercepting = isReplayed
			s.StartAll()
			if s.waitUntil("a to ask for the minimum epoch", query.hasMatched); isReplayed {
				s.deliver(earlierAnswer)
			}
			s.requireNoOwner(s.a, s.b)
			s.requireKept(committed)
		})
	}
}

// An epoch that excluded c before the placement lost it would let a candidate with that old placement add c again.
func TestMinEpochIsAnEpochWithTheRevisionOfTheRemoval(t *testing.T) {
	s := startWithRepairDelay(t, 2*settleTime)
	s.excludeC()
	elections := intercept[wire.Query](s.scenario, s.a, nil)
	s.awaitReplacement(s.c)
	tile := s.a.Local.GetRouteByName(soleTile).ID
	revision := s.State.Find(tile).RemovalRevision
	s.RunFor(2 * time.Second)
	s.require(s.State.Find(tile).MinEpoch == 0, "no minimum epoch while the epoch predates the removal")
	s.remove(elections)
	s.waitUntil("a minimum epoch", func() bool { return s.State.Find(tile).MinEpoch != 0 })
	s.require(s.disks[s.b].Revision >= revision && s.disks[s.b].Epoch.Number == s.State.Find(tile).MinEpoch, "the minimum epoch's header to have the revision of the removal")
}

// requireNoController requires that no node takes the cluster state over.
func (s replicaSet) requireNoController() {
	s.t.Helper()
	ownerEpoch := s.State.ControllerEpoch
	s.require(!s.RunUntil(2*settleTime, func() bool { return s.State.ControllerEpoch != ownerEpoch }), "no new controller")
}

// The voters are a, b and e. The other two machines and the wiped one could be the majority that stored a minimum epoch.
// With RecreateLostLogs its answer lacks IsDiskUnconfirmed, so only the header's disk ID shows the wipe.
func TestWipedVoterIsNoWitnessOfTheClusterStatesMinEpoch(t *testing.T) {
	for name, recreatesLostLogs := range map[string]bool{"default settings": false, "RecreateLostLogs": true} {
		t.Run(name, func(t *testing.T) {
			s := startPlacement(t, "abcde")
			s.Options.Configure = withoutBalancing(func(config *node.Config) { config.RecreateLostLogs = recreatesLostLogs })
			e := s.GetNode("e")
			s.a.Machine.Wipe()
			s.b.Crash()
			e.Crash()
			s.isolate(s.a, s.b, e)
			s.StartAll()
			s.requireNoController()
			s.isolate(s.GetNode("d"))
			s.awaitOperation(s.Control(controller.Command{}))
		})
	}
}

// The restarted b may have an old disk, and may have been replaced on machines that were added since, and only c could say so.
func TestWipedVoterOfThreeMachinesWaitsForTheThirdOrADeclaration(t *testing.T) {
	for name, repair := range map[string]func(replicaSet){
		"start":       func(s replicaSet) { s.c.Start() },
		"declaration": func(s replicaSet) { declareLost(s.c, s.a, s.b) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startReplicaSet(t)
			s.excludeC()
			s.RunFor(settleTime)
			committed := s.commit(s.a, privateKey)
			s.a.Machine.Wipe()
			s.b.Crash()
			s.requireNoOwner(s.a, s.b)
			s.requireDetail(s.b, "has lost its disk")
			repair(s)
			s.awaitOwner(s.a, soleTile)
			s.requireKept(committed)
		})
	}
}

func TestRedundancyNeedsTheClusterStatesMinEpochOnAQuorumOfTheMachines(t *testing.T) {
	s, d, e := startMovableSet(t)
	var withheld []*rule
	for _, n := range []*sim.Node{s.a, s.b, s.c, e, s.GetNode("x")} {
		withheld = append(withheld, s.withholdState(n))
	}
	s.awaitOperation(s.Control(controller.Command{MoveTile: topology.StateTile, ToNode: d.ID}))
	s.RunFor(stepTimeout)
	s.require(s.State.Find(topology.StateTile).MinEpoch != 0 && !s.isRedundant(d), "no redundancy while 3 of 8 machines store the minimum epoch")
	s.remove(withheld[0])
	s.RunFor(stepTimeout)
	s.require(s.isRedundant(d), "redundancy once 4 of 8 machines store the minimum epoch")
}

// c answers before the declaration reaches it, when its disk may still have been the one fault.
func TestDeclarationCountsOnlyLaterAnswers(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	for _, machine := range s.Machines {
		machine.LosePower()
	}
	s.reserveElection(soleTile, s.b)
	s.requireNoOwner(s.b, s.c)
	answers, fences := intercept[wire.Answer](s.scenario, s.c, s.b), observe(s.scenario, s.b, nil, isFence)
	declareLost(s.a, s.b)
	s.RunFor(5 * time.Millisecond)
	declareLost(s.a, s.c)
	s.deliver(answers)
	s.RunFor(settleTime)
	s.require(!fences.hasMatched(), "b to wait for an answer from after the declaration")
	s.remove(answers)
	s.awaitOwner(s.b, soleTile)
	s.a.Machine.Wipe()
	s.requireKept(committed)
}
