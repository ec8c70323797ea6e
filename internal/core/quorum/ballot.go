package quorum

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Vote is the answer of one process in an election.
type Vote struct {
	stored.Process
	*wire.Answer
	ReceivedAt time.Duration
}

// Ballot holds the answers of one round, the candidate's own first. Its methods are the rules of an election.
type Ballot struct {
	Votes []Vote
	// TrustsCandidate waives any one missing voter; see node.Config.TrustLocalDisk.
	TrustsCandidate bool
	// IsRestore reports that the voters were restored from a backup, so that a copy of a directory counts as that directory.
	IsRestore bool
}

// FindVote returns the vote of node, or nil.
func (b *Ballot) FindVote(node topology.NodeID) *Vote {
	for index := range b.Votes {
		if b.Votes[index].Node == node {
			return &b.Votes[index]
		}
	}
	return nil
}

// SetVote adds v, or replaces the earlier vote of its node.
func (b *Ballot) SetVote(v Vote) {
	if existing := b.FindVote(v.Node); existing != nil {
		*existing = v
	} else {
		b.Votes = append(b.Votes, v)
	}
}

// FindGreatest returns the vote with the greatest log by (epoch, length), and that log's header with every
// proof that its change of voters is complete.
func (b *Ballot) FindGreatest() (greatest *Vote, header stored.Header) {
	greatest = &b.Votes[0]
	for index := range b.Votes {
		v := &b.Votes[index]
		order := cmp.Or(v.Log.Header.Epoch.Compare(greatest.Log.Header.Epoch), cmp.Compare(v.Log.End, greatest.Log.End))
		// Of two other nodes with equal logs, one that cannot own may be unhealthy, and so is the worse source of a fetch.
		if order > 0 || order == 0 && greatest != &b.Votes[0] && !greatest.CanOwn && v.CanOwn {
			greatest = v
		}
	}
	header = greatest.Log.Header
	for _, v := range b.Votes {
		header.MergeHolders(&v.Log.Header)
	}
	return greatest, header
}

// GetWaived returns the member that every answering member knows to be lost, or 0. The controller may have placed
// another replica since the declaration.
func (b *Ballot) GetWaived(header *stored.Header) topology.NodeID {
	missing := slices.DeleteFunc(slices.Clone(header.Members), func(member stored.Member) bool { return b.FindVote(member.Node) != nil })
	if b.TrustsCandidate && len(missing) == 1 {
		return missing[0].Node
	}
	lost := b.Votes[0].Lost
	namesAnother := func(v Vote) bool {
		return v.Lost != lost && !header.GetMember(v.Lost).IsGroupedWith(header.GetMember(lost)) && header.GetMember(v.Node).Node != 0
	}
	if b.FindVote(lost) != nil || slices.ContainsFunc(b.Votes, namesAnother) {
		return 0
	}
	return lost
}

// listRequired returns the members of each set of voters that lacks a verified majority with a pair. Such a set is a quorum
// only as a whole, because at most one of its failure domains has lost its disks. A change of voters has two sets.
func (b *Ballot) listRequired(header *stored.Header) []stored.Member {
	isVerified := func(member stored.Member) bool {
		v := b.FindVote(member.Node)
		return v != nil && v.Nonce == member.Nonce
	}
	hasVoters, hasPrevious := hasMajority(header.Members, isVoter, isVerified), hasMajority(header.Members, wasVoter, isVerified)
	return slices.DeleteFunc(slices.Clone(header.Members), func(member stored.Member) bool {
		return (!member.IsVoter || hasVoters) && (!member.WasVoter || hasPrevious)
	})
}

// ListMissing returns the nodes whose answers would complete a quorum of header, or nothing if there is one.
func (b *Ballot) ListMissing(header *stored.Header) (missing []topology.NodeID) {
	waived := b.GetWaived(header)
	for _, member := range b.listRequired(header) {
		if !isWaived(header, member, waived) && b.FindVote(member.Node) == nil {
			missing = append(missing, member.Node)
		}
	}
	return missing
}

// ListWiped returns the required members that answer from another disk than header lists. They count only after a
// minimum epoch check. All directories of format 2 have DiskID 0, so there an empty log is the only sign of a wipe.
func (b *Ballot) ListWiped(header *stored.Header) (wiped []topology.NodeID) {
	for _, member := range b.listRequired(header) {
		v := b.FindVote(member.Node)
		if v == nil || b.IsRestore && v.Log.Header.Epoch.Number != 0 {
			continue
		}
		if v.DiskID != member.DiskID || v.DiskID == 0 && v.Log.Header.Epoch.Number == 0 {
			wiped = append(wiped, member.Node)
		}
	}
	return wiped
}

// HasMemberWithLeader reports that a member other than the candidate still follows a leader. A former member does
// not count, since no owner tells it when an owner epoch ends.
func (b *Ballot) HasMemberWithLeader() bool {
	_, header := b.FindGreatest()
	return slices.ContainsFunc(b.Votes[1:], func(v Vote) bool {
		return v.HasLeader && (header.GetMember(v.Node).Node != 0 || header.Epoch.Number == 0)
	})
}

// IsBelowMinEpoch reports that a replica knows of a committed epoch above header, so that its voters have moved on.
func (b *Ballot) IsBelowMinEpoch(header *stored.Header) bool {
	return slices.ContainsFunc(b.Votes, func(v Vote) bool { return v.MinEpoch > header.Epoch.Number })
}

// RestartEpochGap is the number of epochs that an election skips if every voter has restarted. They may all have been
// restored from copies, and a later copy must not hold an epoch with the same or a higher number.
const RestartEpochGap = 1 << 8

// HaveAllRestarted reports that header describes a log, and that no answer is from one of its verified members.
func (b *Ballot) HaveAllRestarted(header *stored.Header) bool {
	return header.Epoch.Number != 0 && !slices.ContainsFunc(b.Votes, func(v Vote) bool { return header.GetMember(v.Node).Process == v.Process })
}

// GetNextNumber returns a number above every fence and minimum epoch.
func (b *Ballot) GetNextNumber() (number uint64) {
	_, header := b.FindGreatest()
	if b.HaveAllRestarted(&header) {
		number = header.Epoch.Number + RestartEpochGap
	}
	for _, v := range b.Votes {
		number = max(number, v.Fence.Number+1, v.MinEpoch+1)
	}
	return number
}
