package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// While one of three sites is down, a log gets a second voter in each of the other two, so that one more machine may fail.
// The two voters of a site are a group, which the header records, so no rule depends on the node's view of the sites.
//
//	voters          commit, holders of a change     election by verified voters
//	A B             A B                             A B
//	A A' B          A B, A' B                       A B, A' B
//	A A' B B'       A B, A B', A' B                 A B, or any three
//	A B C           any two                         any two
//
// Two voters that are not of one group are a pair. A pair has a member outside any one site, so a commit and a completed
// change both survive the loss of a site's disks (P12). An election needs a majority, which intersects every pair and every
// other majority, and it needs a pair too, or the lost voter that still runs could elect with the other of its group.
//
// Of four voters, the permanent A and B elect too, so that temporary replicas never cost a tile its availability (P8). They must
// then intersect every commit, so A' and B' are no pair there. The header marks those two, as it does the groups.
//
// Three voters do not suffice. If B fails, A and A' must replace it alone, and after their site returns on old disks,
// B cannot know that they have (journal/decisions/temporary-replicas.md).
//
// A declaration names the one site with a disk fault, so it waives the whole group. The other voters are then all required.

func isVoter(member stored.Member) bool  { return member.IsVoter }
func wasVoter(member stored.Member) bool { return member.WasVoter }

// hasMajority reports that isCounted holds for a majority of the set that isInSet selects, and for a pair of it. Of
// four voters, the two permanent ones count as a majority.
func hasMajority(members []stored.Member, isInSet, isCounted func(stored.Member) bool) bool {
	setSize, count, lacksPermanent := 0, 0, false
	for _, member := range members {
		if !isInSet(member) {
			continue
		}
		setSize++
		if isCounted(member) {
			count++
		} else if !member.IsTemporary {
			lacksPermanent = true
		}
	}
	isMajority := 2*count > setSize || setSize == stored.GroupedVoterCount && !lacksPermanent
	return isMajority && stored.HasCommitPair(members, isInSet, isCounted)
}

func isWaived(header *stored.Header, member stored.Member, waived topology.NodeID) bool {
	return member.Node == waived || member.IsGroupedWith(header.GetMember(waived))
}

// planGroupedMembers is the part of PlanMembers for a header with groups, or for a change that adds one.
func (b *Ballot) planGroupedMembers(header *stored.Header, change VoterChange, placement []topology.NodeID) []stored.Member {
	waived, members := b.GetWaived(header), slices.Clone(header.Members)
	isLost := func(member stored.Member) bool {
		return isWaived(header, member, waived) && b.FindVote(member.Node) == nil
	}
	switch {
	case header.IsChanging():
	case slices.ContainsFunc(members, isLost) && !stored.HasPair(members, func(member stored.Member) bool { return !isLost(member) }):
		// The lost site is replaced by the third.
		index := slices.IndexFunc(b.Votes, func(v Vote) bool { return !header.GetMember(v.Node).IsVoter && slices.Contains(placement, v.Node) })
		if index < 0 {
			return nil
		}
		members = beginChange(members, VoterChange{Added: b.Votes[index].Node})
		for index, member := range header.Members {
			members[index].IsVoter = !isLost(member)
		}
	case b.permitsGroupedChange(header, change):
		members = beginChange(members, change)
	}
	for index := range members {
		// The holders of different epochs do not add up.
		members[index].IsHolder = false
		members[index].IsWaived = slices.ContainsFunc(members, wasVoter) && isLost(members[index])
	}
	return members
}

// permitsGroupedChange reports that change leads to another set with a pair, all of whose voters have answered.
func (b *Ballot) permitsGroupedChange(header *stored.Header, change VoterChange) bool {
	if change == (VoterChange{}) || header.GetMember(change.Added).IsVoter || header.GetMember(change.GroupedWith).Group != 0 {
		return false
	}
	next := stored.Header{Members: beginChange(slices.Clone(header.Members), change)}
	maxCount := 3
	// The marks of temporary voters describe one set of two groups, so no change leads from four voters to four.
	isUngrouped := func(member stored.Member) bool { return member.Group == 0 }
	if header.GetMember(change.GroupedWith).IsVoter && !slices.ContainsFunc(next.Members, isUngrouped) {
		maxCount = stored.GroupedVoterCount
	}
	return next.CountVoters() <= maxCount && stored.HasPair(next.Members, isVoter) &&
		(change.Added != 0 || next.CountVoters() < header.CountVoters()) &&
		!slices.ContainsFunc(next.Members, func(member stored.Member) bool { return member.IsVoter && b.FindVote(member.Node) == nil })
}

// joinGroup gives the last of members and the one of node a group that no other has.
func joinGroup(members []stored.Member, node topology.NodeID) {
	group := uint8(1)
	if slices.ContainsFunc(members, func(member stored.Member) bool { return member.Group == group }) {
		group++
	}
	for index := range members {
		if members[index].Node == node || index == len(members)-1 {
			members[index].Group = group
		}
	}
}

// markTemporary marks one member of each of two groups: the one that isTemporary selects, or else the later one.
func markTemporary(members []stored.Member, isTemporary func(topology.NodeID) bool) {
	for index, member := range members {
		earlier := slices.IndexFunc(members[:index], member.IsGroupedWith)
		if earlier < 0 {
			continue
		}
		members[earlier].IsTemporary = isTemporary(members[earlier].Node) && !isTemporary(member.Node)
		members[index].IsTemporary = !members[earlier].IsTemporary
	}
}
