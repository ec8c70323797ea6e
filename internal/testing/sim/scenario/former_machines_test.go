package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
