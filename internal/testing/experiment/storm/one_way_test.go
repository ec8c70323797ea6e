package storm

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// The hub hears the unreachable leaves, so it takes them for ready and keeps their overlaps in repair.
func TestOneWayPartitionDelaysNoOtherRepair(t *testing.T) {
	t.Parallel()
	const unreachableLeafCount, smallKeyCount, largeKeyCount = 30, 50, 25_000
	s := startPartition(t, unreachableLeafCount+1, smallKeyCount, nil)
	s.writeKeys(s.hub, s.leaves[unreachableLeafCount], generate.FieldPosition, largeKeyCount, s.drawPosition)
	hub, reachable := []*sim.Node{s.hub.Node}, []*sim.Node{s.leaves[unreachableLeafCount].Node}
	blockOutboundTraffic := func() {
		s.Network.Heal()
		for _, leaf := range s.leaves[:unreachableLeafCount] {
			s.Network.Block(hub, []*sim.Node{leaf.Node})
			s.writeKeys(leaf, leaf, generate.FieldPosition, 1, s.drawPosition)
		}
	}
	blockOutboundTraffic()
	s.Network.Block(hub, reachable)
	s.Network.Block(reachable, hub)
	s.RunFor(5 * time.Second)
	blockOutboundTraffic()
	healedAt := s.Now()
	isRepaired := s.PollUntil(30*time.Second, 20*time.Millisecond, func() bool {
		return s.hub.Node.StateMachine().Summarize().BacklogCellCount <= unreachableLeafCount*smallKeyCount
	})
	if elapsed := s.Now() - healedAt; !isRepaired || elapsed > 5*time.Second {
		t.Errorf("the reachable leaf's repair is complete: %t after %v, expected it within 5s; simulator error: %v", isRepaired, elapsed, s.Err())
	}
}
