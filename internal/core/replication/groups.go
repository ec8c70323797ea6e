package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// While site C is down, the controller places temporary replicas A' and B' beside A and B. Package quorum has the rules
// for their groups. The owner takes these steps, each once the new voter holds the log:
//
//	A B        ->  A A' B  ->  A A' B B'     a failed voter is excluded and included as in any set
//	A A' B B'  ->  A B C                     one epoch, as soon as C has caught up; the controller then removes A' and B'

func (b *backup) isGroupedWithOwner() bool {
	return b.member.Group != 0 && b.member.IsGroupedWith(b.owner.log.header.GetMember(b.host.self.Node))
}

// isPairedWithOwner is false for the other voter of the owner's site, and for the other temporary one of four voters.
func (b *backup) isPairedWithOwner() bool {
	return !b.isGroupedWithOwner() && (!b.member.IsTemporary || !b.owner.isTemporaryOfFour())
}

func (o *Owner) isTemporaryOfFour() bool {
	header := &o.log.header
	return header.GetMember(o.host.self.Node).IsTemporary && header.CountVoters() == stored.GroupedVoterCount
}

// isOnlyPartnerOfFour reports that nothing commits without b, until a change leaves three voters. Its exclusion then waits
// neither for a timeout nor for a witness.
func (b *backup) isOnlyPartnerOfFour() bool {
	return b.member.IsVoter && b.isPairedWithOwner() && b.owner.isTemporaryOfFour()
}

// findPermanentSuccessor returns the permanent voter of a temporary owner's site once that should get the tile, or nil. It can
// commit with either voter of the other site.
func (o *Owner) findPermanentSuccessor() *backup {
	if !o.isTemporaryOfFour() {
		return nil
	}
	for _, b := range o.backups {
		isDue := o.host.Clock.Now >= max(b.changedAt, o.servingSince)+b.getReturnDelay()
		if b.isGroupedWithOwner() && isDue && b.canSucceed() && b.missCount == 0 && !b.isUnhealthy() && !b.lacksMemoryToOwn() {
			return b
		}
	}
	return nil
}

// isVerifiedVoter and isReadyVoter also hold for a voter that is not paired with the owner, and so commits nothing.
func (b *backup) isVerifiedVoter() bool {
	return quorum.CountsAcknowledgement(b.host.Topology.Self, b.node, b.member, b.nonce)
}

func (b *backup) isReadyVoter() bool { return b.isVerifiedVoter() && b.isCurrent() && !b.isLeaving() }

// chooseGroupChange returns the change that adds the placed replica b to a group, or to a log that has one, or the zero value.
func (o *Owner) chooseGroupChange(b *backup) quorum.VoterChange {
	l := o.log
	if len(l.route.Replicas) == len(l.route.ListPermanentReplicas()) && !l.header.HasGroups() || !b.isCurrent() {
		return quorum.VoterChange{}
	}
	colocated := l.header.GetMember(l.findColocatedVoter(&l.header, b.node))
	if colocated.Node == 0 && l.header.HasGroups() {
		return o.dissolveGroups(b)
	}
	isWanted := l.header.HasGroups() || l.route.IsTemporary(b.node.ID) || l.route.IsTemporary(colocated.Node)
	hasTwoDomains := l.header.CountVoters() == 2 || l.header.HasGroups()
	if colocated.Node == 0 || colocated.Group != 0 || !isWanted || !hasTwoDomains || !o.hasPartnerBesides(nil) ||
		!quorum.CanCommitTogether(b.node, o.host.Topology.NodesByID[colocated.Node]) || !o.areAllVotersReady() {
		return quorum.VoterChange{}
	}
	change := quorum.VoterChange{Added: b.node.ID, GroupedWith: colocated.Node}
	copy(change.Permanent[:], l.listPlacement()[:len(l.route.ListPermanentReplicas())])
	return change
}

// areAllVotersReady is false while an exclusion should come first.
func (o *Owner) areAllVotersReady() bool {
	return !slices.ContainsFunc(o.log.header.Members, func(member stored.Member) bool { return o.rankForStaying(member) == 0 })
}

// dissolveGroups adds b, which is of a third site, in place of one voter of each group.
func (o *Owner) dissolveGroups(b *backup) quorum.VoterChange {
	members, change := o.log.header.Members, quorum.VoterChange{Added: b.node.ID}
	for index, member := range members {
		rank := o.rankForStaying(member)
		other := slices.IndexFunc(members, func(other stored.Member) bool { return other.Node != member.Node && other.IsGroupedWith(member) })
		switch {
		case other >= 0 && (rank < o.rankForStaying(members[other]) || rank == o.rankForStaying(members[other]) && index > other):
			change.Removed, change.AlsoRemoved = member.Node, change.Removed
		case rank == 0:
			return quorum.VoterChange{}
		}
	}
	return change
}

// rankForStaying is 0 for a voter that is not ready, and highest for the owner.
func (o *Owner) rankForStaying(member stored.Member) int {
	switch b := o.findBackup(member.Node); {
	case member.Node == o.host.self.Node:
		return 3
	case b == nil || !b.isReadyVoter():
		return 0
	case !b.isPlaced || o.log.route.IsTemporary(member.Node):
		return 1
	}
	return 2
}

// blocksPlacedReplica reports that the group of b keeps a placed replica from becoming a voter.
func (o *Owner) blocksPlacedReplica(b *backup) bool {
	return b.member.Group != 0 && slices.ContainsFunc(o.backups, func(other *backup) bool {
		return other.isPlaced && !other.member.IsVoter && other.isCurrent() && other.node.Domain().FailsWith(b.node.Domain())
	})
}

// blocksTemporaryReplicas reports that a move has made the other voter of the group of b permanent, and left the tile no temporary
// replica. The controller adds none while two voters share a site.
func (o *Owner) blocksTemporaryReplicas(b *backup) bool {
	l := o.log
	return l.route.TemporaryCount == 0 && slices.ContainsFunc(l.listPlacement(), func(placed topology.NodeID) bool {
		return l.header.GetMember(placed).IsGroupedWith(b.member)
	})
}

// isInPermanentGroup reports that b and the other voter of its group are both permanent replicas, as after a change of the sites.
// The two would never commit together, so b is excluded, and then added without a group.
func (o *Owner) isInPermanentGroup(b *backup) bool {
	l := o.log
	isPermanent := func(node topology.NodeID) bool {
		return slices.ContainsFunc(l.route.ListPermanentReplicas(), func(replica *topology.Peer) bool { return replica.ID == node })
	}
	return b.member.Group != 0 && isPermanent(b.node.ID) && slices.ContainsFunc(l.header.Members, func(other stored.Member) bool {
		return other.Node != b.node.ID && other.IsGroupedWith(b.member) && isPermanent(other.Node)
	})
}
