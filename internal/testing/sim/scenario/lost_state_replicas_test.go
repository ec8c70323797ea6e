package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestStatusAdvisesRecreationOfTheClusterState(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	s.writeValue(restoredPath, cell.NewText("kept"))
	preferred := s.GetNode(s.GetNode("a").Local.StateRoute.Node.Name)
	s.cutAllPower()
	for _, n := range s.listNodes("xyz") {
		n.Machine.Wipe()
	}
	s.startAndSettle("abcxyz")
	s.RunFor(2 * settleTime)
	for _, n := range s.Nodes {
		_, detail := n.StateMachine().State()
		s.require(strings.Contains(detail, "--recreate-lost-logs") == (n == preferred), fmt.Sprintf("only %s to advise the flag, but %s reports %q", preferred, n, detail))
	}
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.RecreateLostLogs = true })
	s.restartInTurn(preferred.Name)
	s.requireRedundancy()
	s.requireShownValue(restoredPath, "kept")
}

func TestTrustedDiskIsTheOnlyWitnessOfThreeMachines(t *testing.T) {
	for _, order := range []string{"abc", "bca", "cab"} {
		t.Run(order, func(t *testing.T) {
			intact, wiped := order[:1], order[1:]
			s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
			s.writeValue(restoredPath, cell.NewText("kept"))
			s.RunFor(settleTime)
			s.cutAllPower()
			for _, n := range s.listNodes(wiped) {
				n.Machine.Wipe()
			}
			s.startAndSettle(intact)
			s.Options.Configure = withoutBalancing(func(config *node.Config) { config.TrustLocalDisk = true })
			s.startAndSettle(wiped)
			s.RunFor(2 * settleTime)
			s.require(!s.hasOwner("first"), "TrustLocalDisk to have no effect on an empty disk")
			s.restartInTurn(intact)
			s.requireRedundancy()
			s.requireShownValue(restoredPath, "kept")
		})
	}
}
