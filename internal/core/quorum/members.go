package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// VoterChange adds one voter to two, removes one of three, or replaces one of three. The zero value changes nothing.
type VoterChange struct {
	Added, Removed topology.NodeID
	// With groups, GroupedWith is the voter of the site that Added joins, and AlsoRemoved leaves together with Removed.
	GroupedWith, AlsoRemoved topology.NodeID
	// Permanent holds the nodes that the tile would keep without groups, if Added is its fourth voter.
	Permanent [topology.BackupCount + 1]topology.NodeID
}

// PlanMembers returns the members of the epoch that follows header, which has a quorum. It makes change
// only if the rules permit it. It returns nil if the epoch could never commit, or if the candidate is not among its voters.
func (b *Ballot) PlanMembers(header *stored.Header, change VoterChange, placement []topology.NodeID) []stored.Member {
	candidate, waived, next := b.Votes[0].Node, b.GetWaived(header), stored.Header{Members: slices.Clone(header.Members)}
	lacksPartner := header.GetMember(waived).IsVoter && header.CountVoters() == 2
	isGrouped := header.HasGroups() || change.GroupedWith != 0 && !lacksPartner && !header.IsChanging()
	switch {
	case isGrouped:
		next.Members = b.planGroupedMembers(header, change, placement)
	case header.IsChanging():
		for index := range next.Members {
			// The holders of different epochs do not add up. A waiver leads only towards three voters.
			next.Members[index].IsHolder, next.Members[index].IsVoter = false, next.Members[index].IsVoter || lacksPartner
		}
	case lacksPartner:
		index := slices.IndexFunc(b.Votes, func(v Vote) bool { return !header.GetMember(v.Node).IsVoter && slices.Contains(placement, v.Node) })
		if index < 0 {
			return nil
		}
		next.Members = beginChange(next.Members, VoterChange{Added: b.Votes[index].Node})
	case b.permitsChange(header, change):
		next.Members = beginChange(next.Members, change)
	}
	if !next.GetMember(candidate).IsVoter {
		return nil
	}
	for index := range next.Members {
		if v := b.FindVote(next.Members[index].Node); v != nil {
			next.Members[index].Nonce, next.Members[index].DiskID = v.Nonce, v.DiskID
		}
	}
	// The candidate fsyncs the header before it sends it.
	next.AddHolder(candidate)
	// Of two voters, the one that is not lost is in every quorum. The two sets of a replacement have no such member.
	if len(next.Members) <= 3 && !isGrouped {
		next.AddHolder(waived)
	}
	return next.Members
}

// permitsChange reports that change leads to another set of two or three voters, all of which have answered.
func (b *Ballot) permitsChange(header *stored.Header, change VoterChange) bool {
	next := stored.Header{Members: beginChange(slices.Clone(header.Members), change)}
	isValid := header.CountVoters() == 3 && next.CountVoters() == 2
	if change.Added != 0 {
		isValid = next.CountVoters() == 3 && !header.GetMember(change.Added).IsVoter
	}
	return isValid && !slices.ContainsFunc(next.Members, func(member stored.Member) bool { return member.IsVoter && b.FindVote(member.Node) == nil })
}

// beginChange turns the voters of a complete header into the members of an incomplete change.
func beginChange(members []stored.Member, change VoterChange) []stored.Member {
	for index := range members {
		members[index].WasVoter = true
		members[index].IsVoter = members[index].Node != change.Removed && members[index].Node != change.AlsoRemoved
	}
	if change.Added != 0 {
		members = append(members, stored.Member{Process: stored.Process{Node: change.Added}, IsVoter: true})
	}
	if change.GroupedWith != 0 {
		joinGroup(members, change.GroupedWith)
	}
	if next := (stored.Header{Members: members}); change.GroupedWith != 0 && next.CountVoters() == stored.GroupedVoterCount {
		markTemporary(members, func(node topology.NodeID) bool { return !slices.Contains(change.Permanent[:], node) })
	}
	return members
}

// PlanFirstMembers returns the members of a log's first epoch, or nil unless the answers prove that it has none.
// That takes every placed node, or two founders: they have forgotten nothing, and one of them would hold any commit.
// So have the two other replicas of a node that is declared lost, since that is the one disk fault.
// The absent node is a voter too. Otherwise one founder and the other's wiped disk would be all voters of an epoch
// that never committed, and would overlook a later one.
func (b *Ballot) PlanFirstMembers(placement []topology.NodeID) (members []stored.Member) {
	isComplete := true
	for _, node := range placement {
		v := b.FindVote(node)
		if v == nil {
			members, isComplete = append(members, stored.Member{Process: stored.Process{Node: node}, IsVoter: true}), false
			continue
		}
		// A node with an older topology may not know the tile.
		if len(v.Placement) > 0 && !slices.Equal(v.Placement, placement) {
			return nil
		}
		members = append(members, stored.Member{Process: v.Process, DiskID: v.DiskID, IsVoter: true})
	}
	if !isComplete && b.CountFounders() < 2 && b.countDeclarations(placement) < 2 {
		return nil
	}
	return members
}

// countDeclarations returns the number of placed nodes that know an absent placed node to be lost.
func (b *Ballot) countDeclarations(placement []topology.NodeID) (count int) {
	for _, v := range b.Votes {
		if slices.Contains(placement, v.Node) && slices.Contains(placement, v.Lost) && b.FindVote(v.Lost) == nil {
			count++
		}
	}
	return count
}

// CountFounders returns the number of placed nodes that have run since the cluster was created.
func (b *Ballot) CountFounders() (count int) {
	for _, v := range b.Votes {
		if v.IsFounder && slices.Contains(v.Placement, v.Node) {
			count++
		}
	}
	return count
}
