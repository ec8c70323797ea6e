package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (s uncheckedScenario) cutLink(first, second string) {
	s.Network.Block(s.listNodes(first), s.listNodes(second))
	s.Network.Block(s.listNodes(second), s.listNodes(first))
}

func TestTileIsCreatedBesideAFullDiskOrACutLink(t *testing.T) {
	for _, groups := range []string{"abc", "abc xyz"} {
		for name, injectFault := range map[string]func(uncheckedScenario){
			"full disk":            func(s uncheckedScenario) { s.GetNode("b").Disk.SetFull(true) },
			"first backup's link":  func(s uncheckedScenario) { s.cutLink("a", "b") },
			"second backup's link": func(s uncheckedScenario) { s.cutLink("a", "c") },
		} {
			t.Run(groups+"/"+name, func(t *testing.T) {
				s := startUnchecked(t, makeGroupFile(1, groups, "depot@a"), 1)
				injectFault(s)
				s.beginApply(makeGroupFile(2, groups, "depot@a", "added@a"))
				s.waitUntil("an owner", func() bool { return s.Topology.File.Generation == 2 && s.hasOwner("added") })
			})
		}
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
