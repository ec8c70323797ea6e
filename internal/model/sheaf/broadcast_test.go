package sheaf

import (
	"testing"

	"pgregory.net/rapid"
)

func TestBroadcastReachesEachMemberOnceOverShortcuts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(1, 1100).Draw(t, "memberCount")
		root := rapid.IntRange(0, memberCount-1).Draw(t, "root")
		maxDepth := 0
		for reach := 1; reach < memberCount; reach *= BroadcastRadix {
			maxDepth++
		}
		isListed := map[Edge]bool{}
		for _, edge := range ListBroadcastEdges(memberCount) {
			isListed[edge] = true
		}
		depths, deepest := map[int]int{root: 0}, 0
		for queue := []int{root}; len(queue) > 0; queue = queue[1:] {
			for _, child := range AppendBroadcastChildren(nil, memberCount, root, queue[0]) {
				if _, isReached := depths[child]; isReached || !isListed[Edge{queue[0], child}] {
					t.Fatalf("edge %d -> %d is a repeat or is not a listed broadcast edge", queue[0], child)
				}
				depths[child], queue = depths[queue[0]]+1, append(queue, child)
				deepest = depths[child]
			}
		}
		if len(depths) != memberCount || deepest > maxDepth || deepest != ComputeBroadcastDepth(memberCount) {
			t.Fatalf("reached %d members in %d hops, expected %d in %d (at most %d)",
				len(depths), deepest, memberCount, ComputeBroadcastDepth(memberCount), maxDepth)
		}
	})
}
