package sheaf

// ListBroadcastEdges returns the edges of the broadcast trees of all roots on memberCount members.
// An edge can appear twice, once in each direction.
func ListBroadcastEdges(memberCount int) []Edge {
	var edges []Edge
	// The root's children are at every distance that any edge of any tree spans.
	for _, span := range AppendBroadcastChildren(nil, memberCount, 0, 0) {
		for member := range memberCount {
			edges = append(edges, Edge{Tail: member, Head: (member + span) % memberCount})
		}
	}
	return edges
}

// SelectShortcuts returns the candidates that join two vertices that no edge, and no earlier
// candidate, joins.
func SelectShortcuts(edges, candidates []Edge) []Edge {
	isJoined := make(map[Edge]bool, len(candidates))
	for _, edge := range edges {
		isJoined[edge.SortEnds()] = true
	}
	var shortcuts []Edge
	for _, candidate := range candidates {
		if !isJoined[candidate.SortEnds()] {
			isJoined[candidate.SortEnds()] = true
			shortcuts = append(shortcuts, candidate)
		}
	}
	return shortcuts
}

// ComputeBroadcastDepth returns the number of hops in which a write reaches all memberCount members.
func ComputeBroadcastDepth(memberCount int) int {
	for depth, level := 0, []int{0}; ; depth++ {
		var children []int
		for _, member := range level {
			children = AppendBroadcastChildren(children, memberCount, 0, member)
		}
		if level = children; len(level) == 0 {
			return depth
		}
	}
}
