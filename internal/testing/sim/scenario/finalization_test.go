package scenario

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startAtVersion starts three nodes. A clusterVersion of 0 is the default.
func startAtVersion(t *testing.T, clusterVersion version.Cluster) *scenario {
	nodes := []topology.NodeSpec{makeNode("a", "ma", "b", "c"), makeNode("b", "mb", "c", "a"), makeNode("c", "mc", "a", "b")}
	s := newScenario(t, makeFile(nodes), 1, nil)
	s.Options.ClusterVersion = clusterVersion
	s.startAll()
	return s
}

func (s *scenario) awaitVersion(expected version.Cluster) {
	s.t.Helper()
	s.waitUntil(fmt.Sprint("every node to have cluster version ", expected), func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Local.ClusterVersion != expected })
	})
}

// finalizeUpgrade returns once every node has installed the finalization.
func (s *scenario) finalizeUpgrade() {
	s.t.Helper()
	s.awaitOperation(s.FinalizeUpgrade())
	s.awaitVersion(version.Highest)
}

func TestNewClusterStartsAtTheHighestVersion(t *testing.T) {
	startAtVersion(t, 0).awaitVersion(version.Highest)
}

func TestFinalizationReachesEveryNodeAndSurvivesRestarts(t *testing.T) {
	s := startAtVersion(t, version.Lowest)
	s.awaitVersion(version.Lowest)
	s.finalizeUpgrade()
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.startAll()
	s.awaitVersion(version.Highest)
}
