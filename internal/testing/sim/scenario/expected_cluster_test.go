package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const otherOrigin = 0xabc

func TestEmptyNodeJoinsOnlyTheExpectedCluster(t *testing.T) {
	for _, test := range []struct{ isSameCluster, isPinned, bootstraps, joins bool }{
		{true, false, false, true}, {true, true, true, true},
		{false, false, false, false}, {false, false, true, true}, {false, true, false, false}, {false, true, true, false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			var expectation identity.Expectation
			bootstraps := true
			s := startUncheckedWithConfig(t, makeGroupFile(1, "abc", "first@a"), 1, func(config *node.Config) {
				config.Expectation, config.Bootstrap = expectation, bootstraps
			})
			expectation, bootstraps = identity.Expectation{Origin: otherOrigin, IsPinned: test.isPinned}, test.bootstraps
			if test.isSameCluster {
				expectation.Origin = s.State.Origin
			}
			c := s.GetNode("c")
			c.Machine.Wipe()
			s.startAndSettle("c")
			s.RunFor(5 * settleTime)
			_, detail := c.StateMachine().State()
			s.require((c.StateMachine().ClusterState() != nil) == test.joins, fmt.Sprintf("c to join: %t, but it reports %q", test.joins, detail))
			namesBoth := strings.Contains(detail, topology.FormatIdentity(otherOrigin)) && strings.Contains(detail, topology.FormatIdentity(s.State.Origin))
			s.require(test.joins || namesBoth, fmt.Sprintf("c to name both clusters, but it reports %q", detail))
		})
	}
}

// One node expects another cluster. It has --bootstrap only if it is pinned. c is the one that would create the cluster.
func TestPinnedNodeCreatesNoClusterButARecordedOneDoes(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		for _, name := range []string{"a", "c"} {
			s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc", "first@a"), 1, func(config *node.Config) {
				if config.Topology.Self.Name == name {
					config.Expectation, config.Bootstrap = identity.Expectation{Origin: otherOrigin, IsPinned: isPinned}, isPinned
				}
			})}
			s.StartAll()
			s.RunFor(5 * settleTime)
			for _, n := range s.Nodes {
				s.require((n.StateMachine().ClusterState() == nil) == isPinned, fmt.Sprintf("%s to stay empty: %t, with the expectation on %s", n.Name, isPinned, name))
			}
		}
	}
}
