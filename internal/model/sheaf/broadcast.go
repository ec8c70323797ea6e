package sheaf

// BroadcastRadix is the branching base of the broadcast tree. A write reaches memberCount tiles in
// ceil(log4(memberCount)) hops: 5 for 1,000 tiles, with at most 15 children for one tile.
const BroadcastRadix = 4

// AppendBroadcastChildren appends the children of member in the broadcast tree rooted at root,
// largest subtree first. Members are indexes in [0, memberCount).
//
// The tree is the 4-nomial tree on ranks (member - root) mod memberCount, so each of its edges
// spans j*4^k members for j in 1..3 whatever the root. Those edges are the strip's shortcuts.
func AppendBroadcastChildren(children []int, memberCount, root, member int) []int {
	rank := (member - root + memberCount) % memberCount
	span := 1
	for span < memberCount && rank%(span*BroadcastRadix) == 0 {
		span *= BroadcastRadix
	}
	for span /= BroadcastRadix; span > 0; span /= BroadcastRadix {
		for multiple := BroadcastRadix - 1; multiple > 0; multiple-- {
			if child := rank + multiple*span; child < memberCount {
				children = append(children, (root+child)%memberCount)
			}
		}
	}
	return children
}
