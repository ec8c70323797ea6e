package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// makeSiteFile has a site for each group of letters, and the tile "first". The first letter of each group holds that and the
// cluster state, if the file's last letter by name begins the first group.
func makeSiteFile(sites string) *topology.File {
	groups := strings.Fields(sites)
	file := makeGroupFile(1, strings.Join(groups, ""), "first@"+sites[:1])
	for index := range file.Nodes {
		spec := &file.Nodes[index]
		spec.Backups = nil
		for _, group := range groups {
			if strings.Contains(group, spec.Name) {
				spec.Site = "site-" + group
			}
		}
	}
	file.Nodes[0].Backups = []string{groups[1][:1], groups[2][:1]}
	return file
}

// The old disks of one site, with one machine that was down meanwhile, are a majority of the machines.
func TestSiteOfOldDisksDoesNotElectAController(t *testing.T) {
	s := startUnchecked(t, makeSiteFile("zabcd xef ygh"), 1)
	s.GetNode("y").Crash()
	s.RunFor(2 * settleTime)
	s.GetNode("h").Crash()
	images := map[*sim.Node]sim.DiskImage{}
	for _, n := range s.listNodes("zabcd") {
		images[n] = n.Machine.TakeImage()
	}
	s.startAndSettle("y")
	s.GetNode("x").Machine.Wipe()
	s.RunFor(2 * time.Minute)
	s.require(s.State.QuorumMinEpoch != 0, "the repair of the cluster state to be complete")

	for _, n := range s.listNodes("zabcd") {
		n.Machine.RollBack(images[n])
	}
	s.isolate(s.listNodes("zabcdxh")...)
	s.startAndSettle("zabcdxh")
	s.RunFor(settleTime)
	refusal := s.describeCommandRefusal("z")
	s.require(strings.Contains(refusal, "disk"), fmt.Sprintf("z to wait for witnesses, but it reports %q", refusal))
	s.Network.Heal()
	s.requireRedundancy()
}

// The wiped site has most of the machines.
func TestClusterRestartsWithOneSiteOfEmptyDisks(t *testing.T) {
	s := startUnchecked(t, makeSiteFile("zabcd x y"), 1)
	s.writeValue(lossPath, cell.NewText("kept"))
	s.cutAllPower()
	for _, n := range s.listNodes("zabcd") {
		n.Machine.Wipe()
	}
	s.startAndSettle("zabcdxy")
	s.requireRedundancy()
	s.requireShownValue(lossPath, "kept")
}

func TestDeclaredSiteIsWaivedDuringAMoveWithinIt(t *testing.T) {
	for _, order := range []string{"xe", "ex"} {
		s := startUnchecked(t, makeSiteFile("za xe yg"), 1)
		s.writeValue(lossPath, cell.NewText("kept"))
		withheld := intercept[wire.Append](s.scenario, nil, s.GetNode("e"))
		s.beginTileMove("first", "e")
		s.waitUntil("the copy to begin", withheld.hasMatched)
		s.RunFor(100 * time.Millisecond)
		s.cutAllPower()
		s.startAndSettle("zayg")
		s.require(!s.hasOwner("first"), "the tile to wait for x")
		for _, machine := range order {
			s.declareLost(string(machine))
			s.RunFor(time.Microsecond)
		}
		s.RunFor(settleTime)
		s.requireShownValue(lossPath, "kept")
	}
}

// With y excluded, the voters z and x have room for a third, but e must wait until it can replace x.
func TestIncomingReplicaDoesNotStandInForAnotherSite(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeSiteFile("za xe yg"), 1, nil)}
	s.startAll()
	withheld := intercept[wire.Append](s.scenario, nil, s.GetNode("e"))
	s.beginTileMove("first", "e")
	s.waitUntil("the copy to begin", withheld.hasMatched)
	s.GetNode("y").Crash()
	s.RunFor(settleTime - 500*time.Millisecond)
	s.remove(withheld)
	s.RunFor(settleTime)
	s.requireConvergence()
}

// x has answered no election, so it looks wiped. Its site needs it as a witness, because the one disk fault is in another.
func TestVoterThatOnlyLooksWipedWitnessesForItsSite(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeSiteFile("za xe yg"), 1, nil)}
	withheld := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		return packet.From.Name == "x" && (packet.MessageType() == wire.TypeAnswer || packet.MessageType() == wire.TypeAppendAck)
	}}
	s.rules = append(s.rules, withheld)
	s.StartAll()
	s.waitUntil("a controller", func() bool { return s.GetController() != nil })
	s.RunFor(100 * time.Millisecond)
	s.cutAllPower()
	s.GetNode("g").Machine.Wipe()
	s.remove(withheld)
	s.startAndSettle("zaxeyg")
	s.requireRedundancy()
}

// The voters are z and the outgoing replica when the sites are declared. Both other placed replicas are in the outgoing one's site.
func TestMoveEndsIfNewSitesColocateItWithAnExcludedReplica(t *testing.T) {
	file := makeGroupFile(1, "zxyef", "first@z")
	s := startUnchecked(t, file, 1)
	s.writeValue(lossPath, cell.NewText("kept"))
	incoming := s.GetNode("e")
	withheld := intercept[wire.Append](s.scenario, nil, incoming)
	s.beginTileMove("first", "e")
	s.waitUntil("the copy to begin", withheld.hasMatched)
	excluded := s.GetNode("x")
	if !slices.Contains(s.ListReplicas("first"), excluded) {
		excluded = s.GetNode("y")
	}
	excluded.Crash()
	s.RunFor(settleTime)

	next := makeSiteFile("z xye f")
	next.Generation = 2
	s.beginApply(next)
	s.waitUntil("z to install the sites", func() bool { return s.GetNode("z").Local.Generation == 2 })
	s.require(slices.Contains(s.ListReplicas("first"), incoming) && slices.Contains(s.ListReplicas("first"), excluded), "the placement of the move")
	s.remove(withheld)
	excluded.Start()
	s.requireRedundancy()
	s.requireShownValue(lossPath, "kept")
}
