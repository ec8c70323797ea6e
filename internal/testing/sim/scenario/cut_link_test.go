package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s uncheckedScenario) cutLink(first, second string) {
	s.Network.Block(s.listNodes(first), s.listNodes(second))
	s.Network.Block(s.listNodes(second), s.listNodes(first))
}

// creationFaults obstruct a tile whose replicas are a, b and c.
var creationFaults = map[string]func(uncheckedScenario){
	"full disk":            func(s uncheckedScenario) { s.GetNode("b").Disk.SetFull(true) },
	"first backup's link":  func(s uncheckedScenario) { s.cutLink("a", "b") },
	"second backup's link": func(s uncheckedScenario) { s.cutLink("a", "c") },
}

func TestTileIsCreatedOnTheReplicasOfAnotherBesideAFullDiskOrACutLink(t *testing.T) {
	for _, groups := range []string{"abc", "abc xyz"} {
		for name, injectFault := range creationFaults {
			t.Run(groups+"/"+name, func(t *testing.T) {
				s := startUnchecked(t, makeGroupFile(1, groups, "depot@a"), 1)
				injectFault(s)
				s.beginApply(makeGroupFile(2, groups, "depot@a", "added@a"))
				s.waitUntil("an owner", func() bool { return s.Topology.File.Generation == 2 && s.hasOwner("added") })
			})
		}
	}
}

// The replicas of the added tile share no other tile, whose owner would report one of them as silent.
func TestTileIsCreatedBesideAFullDiskOrACutLink(t *testing.T) {
	for name, injectFault := range creationFaults {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeGroupFile(1, "abc xyz", "depot@x"), 1)
			injectFault(s)
			// This write to each disk lets a full one find its fault.
			s.applyFile(makeGroupFile(2, "abc xyz", "depot@x", "other@x"))
			s.RunFor(stepTimeout)
			s.beginApply(makeGroupFile(3, "abc xyz", "depot@x", "other@x", "added@a"))
			s.waitUntil("an owner", func() bool { return s.Topology.File.Generation == 3 && s.hasOwner("added") })
		})
	}
}

func TestReplicaIsRebuiltWhileItsOwnerCannotReachTheController(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "depot@a"), 1)
	s.cutLink("a", s.GetController().Name)
	failed := s.GetNode("b")
	failed.Crash()
	isRepaired := s.PollUntil(150*time.Second, time.Second, func() bool { return !slices.Contains(s.ListReplicas("depot"), failed) })
	s.require(isRepaired, fmt.Sprint("a repair, but the replicas are ", s.ListReplicas("depot")))
}

func TestLateReportOfAnAbandonedAttemptDoesNotHideTheNext(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "first@a"), 1)
	reports := intercept(s.scenario, nil, nil, func(report *wire.Report) bool {
		return slices.ContainsFunc(report.Tiles, func(tile wire.TileReport) bool { return tile.OwnerEpoch > 1 })
	})
	firstReports := intercept[wire.Report](s.scenario, s.GetNode("d"), nil)
	s.applyFile(makeGroupFile(2, "abc def xyz", "first@a", "added@d"))
	s.GetNode("d").Crash()
	s.waitUntil("a report of a second owner", reports.hasMatched)
	s.GetNode("e").Crash()
	s.GetNode("f").Crash()
	s.remove(reports, firstReports)
	s.waitUntil("an attempt on running nodes", func() bool {
		return !slices.ContainsFunc(s.ListReplicas("added"), func(n *sim.Node) bool { return !n.IsRunning() })
	})
	s.deliver(reports)
	s.require(s.RunUntil(12*time.Second, func() bool { return s.hasOwner("added") }), "an owner once the nodes have reported again")
}
