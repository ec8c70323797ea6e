package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The cluster state is on a, b and e. The dead machines keep their disks, and the other former ones fetch that old state.
func TestFormerMachinesWithEmptyDisksElectNobody(t *testing.T) {
	for name, dead := range map[string]string{"one old disk": "a", "two old disks": "ae"} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeGroupFile(1, "abcde", "first@a"), 1)
			oldImages, revision := s.takeImages(), s.State.Revision
			s.applyFile(makeGroupFile(2, "abcde vwxyz", "first@a"))
			s.applyFile(makeGroupFile(3, "vwxyz", "first@v"))
			s.RunFor(topology.RemovalGracePeriod)
			former := s.listNodes("abcde")
			for _, n := range former {
				n.Machine.Wipe()
			}
			for _, n := range s.listNodes(dead) {
				n.Machine.RollBack(oldImages[n])
			}
			// The second start shows that a restart does not make the fetched state count.
			for range 2 {
				s.startAndSettle("abcde")
				s.RunFor(settleTime)
				for _, n := range former {
					s.require(n.Local.Revision == revision && !isOwner(n, "first"), n.Name+" to hold the old state, and to own nothing")
					n.Crash()
				}
			}
		})
	}
}

// restartFormerMachines replaces the machines in letters, and then starts them: those in kept on their images, and the others empty.
func (s uncheckedScenario) restartFormerMachines(letters, kept string, images map[*sim.Node]sim.DiskImage) {
	s.startAndSettle(letters)
	generation := s.State.Document.Generation
	s.applyFile(makeGroupFile(generation+1, letters+" vwxyz", "first@a"))
	s.applyFile(makeGroupFile(generation+2, "vwxyz", "first@v"))
	s.RunFor(topology.RemovalGracePeriod)
	for _, n := range s.listNodes(letters) {
		n.Machine.Wipe()
	}
	for _, n := range s.listNodes(kept) {
		n.Machine.RollBack(images[n])
	}
	s.startAndSettle(letters)
	s.RunFor(settleTime)
}

func (s uncheckedScenario) requireNoFormerOwner(letters string, generation uint64) {
	s.t.Helper()
	for _, n := range s.listNodes(letters) {
		s.require(n.Local.Generation == generation && !n.StateMachine().HasCurrentState() && !isOwner(n, "first"), n.Name+" to hold the old state, with no controller and no tile")
	}
}

// The voters of the cluster state are a and b. The image of a lists d, e, f and g as new, and they are a majority.
func TestImageFromBeforeTheFirstStartOfAddedMachinesElectsNobody(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	s.GetNode("c").Crash()
	s.RunFor(settleTime)
	s.addStoppedMachines()
	s.restartFormerMachines("abcdefg", "a", s.takeImages())
	s.requireNoFormerOwner("abcdefg", 2)
}

func (s uncheckedScenario) addStoppedMachines() {
	operation := s.beginApply(makeGroupFile(2, "abc defg", "first@a"))
	for _, n := range s.listNodes("defg") {
		n.Crash()
	}
	s.awaitOperation(operation)
	s.RunFor(settleTime)
	s.require(len(s.State.NewNodes) == 4, "4 new nodes")
}

func TestAddedMachinesAreWitnessesOnceAllOthersAre(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	s.addStoppedMachines()
	s.GetNode("b").Machine.Wipe()
	s.cutAllPower()
	s.startAndSettle("abcdefg")
	s.requireRedundancy()
}

// The replicas of the cluster state are a, b and e. The added machines count only once d has answered or is declared lost.
func TestStatusNamesTheMachineThatAddedMachinesWaitFor(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abcde", "first@a"), 1)
	addition := s.beginApply(makeGroupFile(2, "abcde fghi", "first@a"))
	for _, n := range s.listNodes("fghi") {
		n.Crash()
	}
	s.awaitOperation(addition)
	s.RunFor(settleTime)
	s.GetNode("e").Machine.Wipe()
	s.cutAllPower()
	s.startAndSettle("abcefghi")
	s.RunFor(settleTime)

	absent := s.GetNode("d").Machine.Name
	_, detail := s.GetNode("a").StateMachine().State()
	expected := fmt.Sprintf("(1 more, such as [%q]), or run 'sheaf cluster declare-lost", absent)
	s.require(strings.Contains(detail, expected), "a to name only d, but it reports: "+detail)
	// The command completes only at a controller.
	s.awaitOperation(s.DeclareLost(absent))
}

func TestAddedMachinesDoNotWaitForAWipedVoterThatMissedTheFirstEpoch(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	s.StartAll()
	s.waitUntil("the first revision", func() bool { return s.State != nil })
	s.GetNode("b").Machine.Wipe()
	s.waitUntil("the first controller", func() bool { return s.State.Controller != 0 })
	addition := s.beginApply(makeGroupFile(2, "abc defg", "first@a"))
	for _, n := range s.listNodes("defg") {
		n.Crash()
	}
	s.awaitOperation(addition)
	s.RunFor(100 * time.Millisecond)
	s.cutAllPower()
	s.startAndSettle("abcdefg")
	s.requireRedundancy()
}

// The images hold the first epoch of the cluster state, whose voters are a, b and the last machine.
func TestImagesOfTheFirstEpochElectNobody(t *testing.T) {
	for name, test := range map[string]struct{ letters, absent, kept string }{
		"two of five disks":        {"abcde", "", "ae"},
		"a voter missed the epoch": {"abc", "b", "c"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newUnchecked(t, makeGroupFile(1, test.letters, "first@a"))
			s.StartAll()
			s.waitUntil("the first revision", func() bool { return s.State != nil })
			for _, n := range s.listNodes(test.absent) {
				n.Crash()
			}
			s.waitUntil("the first controller", func() bool { return s.State.Controller != 0 })
			s.restartFormerMachines(test.letters, test.kept, s.takeImages())
			s.requireNoFormerOwner(test.letters, 1)
		})
	}
}

// The voters of the cluster state are a, b and e. A controller confirms the second disk of b, which never receives the log.
func TestWipedVoterThatMissedTheFirstEpochIsNoWitness(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abcde", "first@a"))
	b := s.GetNode("b")
	s.StartAll()
	s.waitUntil("the first revision", func() bool { return s.State != nil })
	b.Machine.Wipe()
	s.waitUntil("the first controller", func() bool { return s.State.Controller != 0 })
	images := s.takeImages()
	appends := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool { return packet.To == b && packet.MessageType() == wire.TypeAppend }}
	s.rules = append(s.rules, appends)
	b.Start()
	s.waitUntil("the confirmation of b", func() bool { return b.StateMachine().HasCurrentState() })
	images[b] = b.Machine.TakeImage()
	s.remove(appends)
	s.restartFormerMachines("abcde", "abe", images)
	s.requireNoFormerOwner("abcde", 1)
}

func TestFounderThatRestartsBeforeItHasTheStateIsAWitness(t *testing.T) {
	s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
	s.StartAll()
	s.waitUntil("the first revision", func() bool { return s.State != nil })
	s.GetNode("b").Machine.LosePower()
	s.RunFor(5 * settleTime)
	s.GetNode("c").Machine.Wipe()
	s.cutAllPower()
	s.startAndSettle("abc")
	s.requireRedundancy()
}

// The restart of a makes c abandon its first prepared state, whose query reaches b again after that of the second.
func TestDelayedCreationQueryLeavesAFounderAWitness(t *testing.T) {
	for _, restartsBeforeState := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart %t", restartsBeforeState), func(t *testing.T) {
			s := newUnchecked(t, makeGroupFile(1, "abc", "first@a"))
			a, b := s.GetNode("a"), s.GetNode("b")
			hasOrigin := func(query *wire.CreationQuery) bool { return query.Origin != 0 }
			abandonedQueries, droppedQueries := observe(s.scenario, nil, b, hasOrigin), intercept(s.scenario, nil, a, hasOrigin)
			s.StartAll()
			s.waitUntil("the first prepared state", abandonedQueries.hasMatched)
			s.remove(abandonedQueries, droppedQueries)
			a.Crash()
			a.Start()
			s.waitUntil("the first revision", func() bool { return s.State != nil })
			s.Network.Block([]*sim.Node{b}, s.listNodes("ac"))
			s.deliver(abandonedQueries)
			s.RunFor(settleTime)
			s.require(b.Local.Revision == 0, "b to lack the state")
			if restartsBeforeState {
				s.restartInTurn("b")
			}
			s.RunFor(5 * settleTime)
			s.GetNode("c").Machine.Wipe()
			a.Crash()
			s.Network.Heal()
			s.startAndSettle("ac")
			s.requireRedundancy()
		})
	}
}

// Three of five machines lose their disks at once, which the fault model excludes.
func TestTrustedDiskReplacesWitnessesWithEmptyDisks(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abcde", "first@a"), 1)
	for _, n := range s.listNodes("bcd") {
		n.Machine.Wipe()
	}
	s.cutAllPower()
	s.startAndSettle("abcde")
	s.require(!s.hasOwner("first"), "the tile to wait")
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.TrustLocalDisk = true })
	s.restartInTurn("e")
	s.require(s.takeSurvey(s.GetNode("e")).IsRedundant, "the cluster state to recover")
}
