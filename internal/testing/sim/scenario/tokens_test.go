package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Nodes without tiles have no traffic that would show them a revision, and the tree that spreads it passes only two failed nodes.
func TestRevocationReachesIdleNodesBehindFailedOnes(t *testing.T) {
	const nodeCount, failedCount = 90, 21
	var nodes []topology.NodeSpec
	for index := range nodeCount {
		nodes = append(nodes, makeNode(fmt.Sprintf("n%02d", index), fmt.Sprint("m", index), "n87", "n88"))
	}
	nodes[87].Backups, nodes[88].Backups = []string{"n88", "n89"}, []string{"n87", "n89"}
	file := makeFile(nodes)
	file.Tiles = file.Tiles[nodeCount-1:]
	s := newScenario(t, file, 1, nil)
	s.startAll()
	hasToken := func(n *sim.Node) bool { return n.Local.Tokens.FindByName("gateway") != nil }
	s.awaitOperation(s.CreateToken("gateway"))
	s.waitUntil("every node to have the token", func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return !hasToken(n) })
	})

	// The reports that follow a start would show the revision too.
	s.RunUntil(13*time.Second, func() bool { return false })
	// These are the first three levels of the tree.
	for _, n := range s.Nodes[:failedCount] {
		n.Crash()
	}
	revocation := s.RevokeToken("gateway")
	s.awaitOperation(revocation)
	spread := s.Control(controller.Command{SpreadRevision: revocation.Progress.Revision})
	isRevoked := func() bool { return !slices.ContainsFunc(s.Nodes[failedCount:], hasToken) }
	s.require(s.RunUntil(time.Second, isRevoked), "every running node to lose the token within a second")
	s.require(!spread.IsDone, "the command to report the failed nodes")
	spread.Cancel()
}
