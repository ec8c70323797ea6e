package topology

import "slices"

// A leaving tile passes its cells along the strip's spanning tree, through other leaving tiles, and each remaining tile that they
// reach commits them before the generation is applied; see package agreement. One of those tiles then stands for the one that left.
// A deciding tile may leave before it has received the claims of its predecessors, so their holders stay listed beside its own.

// deriveClaimHolders returns Strip.ClaimHolders for a step in which a member leaves, and after which the strip has decider.
func (s stripStep) deriveClaimHolders(decider DeciderSuccession, succession Succession) []string {
	strip := s.previous.GetStrip(s.name)
	areUnknown := strip.TakeoverCount > 0 && len(strip.ClaimHolders) == 0
	if areUnknown || succession.MayLoseClaims || !succession.KeepsClaimHolders {
		return nil
	}
	holders := slices.Clone(strip.ClaimHolders)
	if decider.TakeoverCount > strip.TakeoverCount {
		holders = append(holders, strip.FindDecider().Name)
	}
	for index, holder := range holders {
		if !s.isRemaining(holder) {
			holders[index] = s.findRecipient(strip, holder)
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// findRecipient returns a remaining member that commits the cells of the leaving one with name. It prefers the next deciding tile.
func (s stripStep) findRecipient(strip *Strip, name string) string {
	treeNeighbours := map[string][]*Member{}
	for index := range strip.Members {
		if member := &strip.Members[index]; member.Parent >= 0 {
			parent := &strip.Members[member.Parent]
			treeNeighbours[member.Name] = append(treeNeighbours[member.Name], parent)
			treeNeighbours[parent.Name] = append(treeNeighbours[parent.Name], member)
		}
	}
	var recipients []*Member
	isVisited := map[string]bool{}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		isVisited[queue[0]] = true
		for _, neighbour := range treeNeighbours[queue[0]] {
			if s.isRemaining(neighbour.Name) {
				recipients = append(recipients, neighbour)
			} else if !isVisited[neighbour.Name] {
				queue = append(queue, neighbour.Name)
			}
		}
	}
	return slices.MinFunc(recipients, compareDeciderOrder).Name
}

// LeadsToClaimHolder reports that the path from the tile to one of ClaimHolders begins with overlap, which is in the spanning tree.
func (s *LocalStrip) LeadsToClaimHolder(overlap *LocalOverlap) bool {
	return slices.ContainsFunc(s.ClaimHolders, func(holder string) bool {
		next := s.findNextHop(s.MemberIndexes[s.FindMember(holder).Tile])
		return next >= 0 && s.Members[next].Tile == overlap.NeighbourID
	})
}

// findNextHop returns the index of the tile's neighbour towards the member at target in the spanning tree, or -1 if that is the tile.
func (s *LocalStrip) findNextHop(target int) int {
	child := -1
	for index := target; index >= 0; child, index = index, s.Members[index].Parent {
		if index == s.MemberIndex {
			return child
		}
	}
	return s.GetMember().Parent
}
