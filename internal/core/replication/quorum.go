package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// vote is the answer of one process in an election.
type vote struct {
	stored.Process
	*wire.Answer
	receivedAt time.Duration
}

// ballot holds the answers of one round, the candidate's own first. Its methods are the rules of an election.
type ballot struct {
	votes []vote
	// trustsCandidate waives any one missing voter; see node.Config.TrustLocalDisk.
	trustsCandidate bool
}

func (b *ballot) findVote(node topology.NodeID) *vote {
	for index := range b.votes {
		if b.votes[index].Node == node {
			return &b.votes[index]
		}
	}
	return nil
}

func (b *ballot) setVote(v vote) {
	if existing := b.findVote(v.Node); existing != nil {
		*existing = v
	} else {
		b.votes = append(b.votes, v)
	}
}

// findGreatest returns the vote with the greatest log by (epoch, length), and that log's header with every
// proof that its change of voters is complete.
func (b *ballot) findGreatest() (greatest *vote, header stored.Header) {
	greatest = &b.votes[0]
	for index := range b.votes {
		v := &b.votes[index]
		order := cmp.Or(v.Log.Header.Epoch.Compare(greatest.Log.Header.Epoch), cmp.Compare(v.Log.End, greatest.Log.End))
		// Of two other nodes with equal logs, one that cannot own may be unhealthy, and so is the worse source of a fetch.
		if order > 0 || order == 0 && greatest != &b.votes[0] && !greatest.CanOwn && v.CanOwn {
			greatest = v
		}
	}
	header = greatest.Log.Header
	for _, v := range b.votes {
		header.MergeHolders(&v.Log.Header)
	}
	return greatest, header
}

// getWaived returns the member that every answering member knows to be lost, or 0. The controller may have placed
// another replica since the declaration.
func (b *ballot) getWaived(header *stored.Header) topology.NodeID {
	missing := slices.DeleteFunc(slices.Clone(header.Members), func(member stored.Member) bool { return b.findVote(member.Node) != nil })
	if b.trustsCandidate && len(missing) == 1 {
		return missing[0].Node
	}
	lost := b.votes[0].Lost
	if b.findVote(lost) != nil || slices.ContainsFunc(b.votes, func(v vote) bool { return v.Lost != lost && header.GetMember(v.Node).Node != 0 }) {
		return 0
	}
	return lost
}

// listRequired returns the members of each set of voters that lacks two verified answers. Such a set is a quorum
// only as a whole, because at most one of its members has lost its disk. A change of voters has two sets.
func (b *ballot) listRequired(header *stored.Header) []stored.Member {
	voterCount, previousCount := 0, 0
	for _, v := range b.votes {
		member := header.GetMember(v.Node)
		if v.Nonce != member.Nonce {
			continue
		}
		if member.IsVoter {
			voterCount++
		}
		if member.WasVoter {
			previousCount++
		}
	}
	return slices.DeleteFunc(slices.Clone(header.Members), func(member stored.Member) bool {
		return (!member.IsVoter || voterCount >= 2) && (!member.WasVoter || previousCount >= 2)
	})
}

// listMissing returns the nodes whose answers would complete a quorum of header, or nothing if there is one.
func (b *ballot) listMissing(header *stored.Header) (missing []topology.NodeID) {
	waived := b.getWaived(header)
	for _, member := range b.listRequired(header) {
		if member.Node != waived && b.findVote(member.Node) == nil {
			missing = append(missing, member.Node)
		}
	}
	return missing
}

// listWiped returns the required members that answer from another disk than header lists. They count only after a
// minimum epoch check. All directories of format 2 have DiskID 0, so there an empty log is the only sign of a wipe.
func (b *ballot) listWiped(header *stored.Header) (wiped []topology.NodeID) {
	for _, member := range b.listRequired(header) {
		if v := b.findVote(member.Node); v != nil && (v.DiskID != member.DiskID || v.DiskID == 0 && v.Log.Header.Epoch.Number == 0) {
			wiped = append(wiped, member.Node)
		}
	}
	return wiped
}

// hasMemberWithLeader reports that a member other than the candidate still follows a leader. A former member does
// not count, since no owner tells it when an owner epoch ends.
func (b *ballot) hasMemberWithLeader() bool {
	_, header := b.findGreatest()
	return slices.ContainsFunc(b.votes[1:], func(v vote) bool {
		return v.HasLeader && (header.GetMember(v.Node).Node != 0 || header.Epoch.Number == 0)
	})
}

// isBelowMinEpoch reports that a replica knows of a committed epoch above header, so that its voters have moved on.
func (b *ballot) isBelowMinEpoch(header *stored.Header) bool {
	return slices.ContainsFunc(b.votes, func(v vote) bool { return v.MinEpoch > header.Epoch.Number })
}

// restartEpochGap is the number of epochs that an election skips if every voter has restarted. They may all have been
// restored from copies, and a later copy must not hold an epoch with the same or a higher number.
const restartEpochGap = 1 << 8

// haveAllRestarted reports that header describes a log, and that no answer is from one of its verified members.
func (b *ballot) haveAllRestarted(header *stored.Header) bool {
	return header.Epoch.Number != 0 && !slices.ContainsFunc(b.votes, func(v vote) bool { return header.GetMember(v.Node).Process == v.Process })
}

// getNextNumber returns a number above every fence and minimum epoch.
func (b *ballot) getNextNumber() (number uint64) {
	_, header := b.findGreatest()
	if b.haveAllRestarted(&header) {
		number = header.Epoch.Number + restartEpochGap
	}
	for _, v := range b.votes {
		number = max(number, v.Fence.Number+1, v.MinEpoch+1)
	}
	return number
}

// voterChange adds one voter to two, removes one of three, or replaces one of three. The zero value changes nothing.
type voterChange struct{ added, removed topology.NodeID }

// planMembers returns the members of the epoch that follows header, which has a quorum. It makes change
// only if the rules permit it. It returns nil if the epoch could never commit, or if the candidate is not among its voters.
func (b *ballot) planMembers(header *stored.Header, change voterChange, placement []topology.NodeID) []stored.Member {
	candidate, waived, next := b.votes[0].Node, b.getWaived(header), stored.Header{Members: slices.Clone(header.Members)}
	lacksPartner := header.GetMember(waived).IsVoter && header.CountVoters() == 2
	switch {
	case header.IsChanging():
		for index := range next.Members {
			// The holders of different epochs do not add up. A waiver leads only towards three voters.
			next.Members[index].IsHolder, next.Members[index].IsVoter = false, next.Members[index].IsVoter || lacksPartner
		}
	case lacksPartner:
		index := slices.IndexFunc(b.votes, func(v vote) bool { return !header.GetMember(v.Node).IsVoter && slices.Contains(placement, v.Node) })
		if index < 0 {
			return nil
		}
		next.Members = beginChange(next.Members, voterChange{added: b.votes[index].Node})
	case b.permitsChange(header, change):
		next.Members = beginChange(next.Members, change)
	}
	if !next.GetMember(candidate).IsVoter {
		return nil
	}
	for index := range next.Members {
		if v := b.findVote(next.Members[index].Node); v != nil {
			next.Members[index].Nonce, next.Members[index].DiskID = v.Nonce, v.DiskID
		}
	}
	// The candidate fsyncs the header before it sends it.
	next.AddHolder(candidate)
	// Of two voters, the one that is not lost is in every quorum. The two sets of a replacement have no such member.
	if len(next.Members) <= 3 {
		next.AddHolder(waived)
	}
	return next.Members
}

// permitsChange reports that change leads to another set of two or three voters, all of which have answered.
func (b *ballot) permitsChange(header *stored.Header, change voterChange) bool {
	next := stored.Header{Members: beginChange(slices.Clone(header.Members), change)}
	isValid := header.CountVoters() == 3 && next.CountVoters() == 2
	if change.added != 0 {
		isValid = next.CountVoters() == 3 && !header.GetMember(change.added).IsVoter
	}
	return isValid && !slices.ContainsFunc(next.Members, func(member stored.Member) bool { return member.IsVoter && b.findVote(member.Node) == nil })
}

// beginChange turns the voters of a complete header into the members of an incomplete change.
func beginChange(members []stored.Member, change voterChange) []stored.Member {
	for index := range members {
		members[index].WasVoter, members[index].IsVoter = true, members[index].Node != change.removed
	}
	if change.added != 0 {
		members = append(members, stored.Member{Process: stored.Process{Node: change.added}, IsVoter: true})
	}
	return members
}

// maxCandidateLag is the part of the greatest log that a candidate may lack and still be as good as any. It
// is about one fetch.
const maxCandidateLag = 128 << 10

// rankCandidate returns the number of answering voters that are better candidates. The order avoids concurrent elections:
// a nearly complete log, the named successor, the preferred node, and then that of scoreCandidate.
func (b *ballot) rankCandidate(scoreCandidate func(topology.NodeID, ...bool) uint64, successor, preferred topology.NodeID) (rank int) {
	greatest, header := b.findGreatest()
	getScore := func(v *vote) uint64 {
		isNear := getCommonLength(&header, &v.Log.Header, v.Log.End)+maxCandidateLag >= greatest.Log.End
		return scoreCandidate(v.Node, v.Node == preferred, v.Node == successor, isNear)
	}
	isEligible := func(v *vote) bool { return v.CanOwn && header.GetMember(v.Node).IsVoter }
	for index := range b.votes {
		if v := &b.votes[index]; isEligible(v) && (!isEligible(&b.votes[0]) || getScore(v) > getScore(&b.votes[0])) {
			rank++
		}
	}
	return rank
}
