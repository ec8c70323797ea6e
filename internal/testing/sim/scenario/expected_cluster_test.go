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
		{false, false, false, false}, {false, false, true, false}, {false, true, false, false}, {false, true, true, false},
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

func (s uncheckedScenario) requireEmptyNodes(reason string) {
	s.t.Helper()
	s.RunFor(5 * settleTime)
	for _, n := range s.Nodes {
		s.require(n.StateMachine().ClusterState() == nil, fmt.Sprintf("%s to stay empty %s", n.Name, reason))
	}
}

// Every node has --bootstrap, and one expects another cluster. c is the one that would create the cluster.
func TestBootstrapCreatesNoClusterIfOneNodeExpectsAnother(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		for _, name := range []string{"a", "c"} {
			s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc", "first@a"), 1, func(config *node.Config) {
				if config.Topology.Self.Name == name {
					config.Expectation = identity.Expectation{Origin: otherOrigin, IsPinned: isPinned}
				}
			})}
			s.StartAll()
			s.requireEmptyNodes("with the expectation on " + name)
			_, detail := s.GetNode("b").StateMachine().State()
			advice := "--abandon " + topology.FormatIdentity(otherOrigin)
			s.require(strings.Contains(detail, advice) != isPinned, fmt.Sprintf("b to advise %s: %t, but it reports %q", advice, !isPinned, detail))
		}
	}
}

func TestInitMustNameEveryRecordedCluster(t *testing.T) {
	const secondOrigin = otherOrigin + 2
	records := map[string]uint64{"a": otherOrigin, "c": secondOrigin}
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc", "first@a"), 1, func(config *node.Config) {
		config.Expectation = identity.Expectation{Origin: records[config.Topology.Self.Name]}
	})}
	s.StartAll()
	advice := fmt.Sprintf("--abandon %s,%s", topology.FormatIdentity(otherOrigin), topology.FormatIdentity(secondOrigin))
	for _, abandonedOrigins := range [][]uint64{nil, {otherOrigin}, {secondOrigin}, {secondOrigin + 2}} {
		err := s.initCluster("c", abandonedOrigins...)
		s.require(err != nil && strings.Contains(err.Error(), advice), fmt.Sprintf("a refusal with %q, but the error is %v", advice, err))
		s.requireEmptyNodes(fmt.Sprintf("after an init that abandons %x", abandonedOrigins))
	}
	err := s.initCluster("c", otherOrigin, secondOrigin)
	s.require(err == nil, fmt.Sprintf("the creation to succeed, but the error is %v", err))
	s.RunFor(5 * settleTime)
	for _, n := range s.Nodes {
		s.require(n.StateMachine().ClusterState() != nil, n.Name+" to join the new cluster")
	}
}
