package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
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
		if cmp.Or(v.Log.Header.Epoch.Compare(greatest.Log.Header.Epoch), cmp.Compare(v.Log.End, greatest.Log.End)) > 0 {
			greatest = v
		}
	}
	header = greatest.Log.Header
	for _, v := range b.votes {
		for _, member := range greatest.Log.Header.Members {
			if member.IsAwaited && v.Log.Header.Epoch == header.Epoch && !v.Log.Header.GetMember(member.Node).IsAwaited {
				header.RemoveAwaited(member.Node)
			}
		}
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

// listMissing returns the nodes whose answers would complete a quorum of header, or nothing if there is one.
// During a change of voters it needs a quorum of the previous set too.
func (b *ballot) listMissing(header *stored.Header) []topology.NodeID {
	waived := b.getWaived(header)
	missing := b.listMissingOfSet(header, waived, func(member stored.Member) bool { return member.IsVoter })
	if len(missing) == 0 && header.IsChanging() {
		return b.listMissingOfSet(header, waived, func(member stored.Member) bool { return member.WasVoter })
	}
	return missing
}

// listMissingOfSet accepts two verified members, or all members, of which at most one has lost its disk.
func (b *ballot) listMissingOfSet(header *stored.Header, waived topology.NodeID, isInSet func(stored.Member) bool) (missing []topology.NodeID) {
	verifiedCount := 0
	require := func(node topology.NodeID) {
		if node != waived && b.findVote(node) == nil && !slices.Contains(missing, node) {
			missing = append(missing, node)
		}
	}
	for _, member := range header.Members {
		if !isInSet(member) {
			continue
		}
		switch v := b.findVote(member.Node); {
		case v == nil:
			require(member.Node)
		case v.Nonce == member.Nonce:
			verifiedCount++
		case v.Log.Header.Epoch.Number == 0 && (v.Revision > header.Revision || !slices.Contains(v.Placement, v.Node)):
			// It may have been released, and have lost its floor with its disk. Its cluster state names the replicas since.
			for _, node := range v.Placement {
				require(node)
			}
		}
	}
	if verifiedCount >= 2 {
		return nil
	}
	return missing
}

// isBelowFloor reports that a replica knows of a committed epoch above header, so that its voters have moved on.
func (b *ballot) isBelowFloor(header *stored.Header) bool {
	return slices.ContainsFunc(b.votes, func(v vote) bool { return v.Floor > header.Epoch.Number })
}

// getNextNumber returns a number above every fence and floor.
func (b *ballot) getNextNumber() (number uint64) {
	for _, v := range b.votes {
		number = max(number, v.Fence.Number+1, v.Floor+1)
	}
	return number
}

// voterChange adds one voter to two, or removes one of three. The zero value changes nothing.
type voterChange struct{ added, removed topology.NodeID }

// planMembers returns the members of the epoch that follows header, which has a quorum. It makes change
// only if the rules permit it. It returns nil if the epoch could never commit.
func (b *ballot) planMembers(header *stored.Header, change voterChange, placement []topology.NodeID) []stored.Member {
	waived, next := b.getWaived(header), stored.Header{Members: slices.Clone(header.Members)}
	lacksVoter := header.GetMember(waived).IsVoter
	if lacksVoter && header.CountVoters() == 2 && !header.IsChanging() {
		index := slices.IndexFunc(placement, func(node topology.NodeID) bool { return !header.GetMember(node).IsVoter && b.findVote(node) != nil })
		if index < 0 {
			return nil
		}
		change = voterChange{added: placement[index]}
	}
	canAdd := header.CountVoters() == 2 && b.findVote(change.added) != nil && !header.GetMember(change.added).IsVoter
	// A removal waits for both remaining voters, so it does not begin unless they have answered.
	canRemove := header.CountVoters() == 3 && header.GetMember(change.removed).IsVoter && change.removed != b.votes[0].Node &&
		!slices.ContainsFunc(header.Members, func(member stored.Member) bool {
			return member.Node != change.removed && b.findVote(member.Node) == nil
		})
	for index := range next.Members {
		switch member := &next.Members[index]; {
		case header.IsChanging():
			// A waiver leads only towards three voters, and never completes a removal.
			member.IsVoter = member.IsVoter || lacksVoter
		case canAdd || canRemove:
			member.WasVoter, member.IsVoter = true, !canRemove || member.Node != change.removed
			member.IsAwaited = member.IsVoter
		}
	}
	if canAdd && !header.IsChanging() {
		next.Members = append(next.Members, stored.Member{Process: stored.Process{Node: change.added}, IsVoter: true})
	}
	for index := range next.Members {
		if v := b.findVote(next.Members[index].Node); v != nil {
			next.Members[index].Nonce = v.Nonce
		}
	}
	// The candidate fsyncs the header before it sends it.
	next.RemoveAwaited(b.votes[0].Node)
	next.RemoveAwaited(waived)
	return next.Members
}

// planFirstMembers returns the members of a log's first epoch, or nil unless every placed node has answered
// and none places the tile differently. A node with an older topology may not know the tile.
func (b *ballot) planFirstMembers(placement []topology.NodeID) (members []stored.Member) {
	for _, node := range placement {
		v := b.findVote(node)
		if v == nil || len(v.Placement) > 0 && !slices.Equal(v.Placement, placement) {
			return nil
		}
		members = append(members, stored.Member{Process: v.Process, IsVoter: true})
	}
	return members
}

// getSpreadScore orders nodes differently for each tile. It is below 2^61.
func getSpreadScore(node topology.NodeID, tile cell.TileID) uint64 {
	return (uint64(node) ^ uint64(tile)) % (1 << 61)
}

// maxCandidateLag is the part of the greatest log that a candidate may lack and still be as good as any. It
// is about one fetch.
const maxCandidateLag = 128 << 10

// rankCandidate returns the number of answering voters that are better candidates. The order avoids duels:
// a nearly complete log, the named successor, the preferred node, and then one that differs by tile, which
// spreads a failed node's tiles over both of its backups.
func (b *ballot) rankCandidate(tile cell.TileID, successor, preferred topology.NodeID) (rank int) {
	greatest, header := b.findGreatest()
	getScore := func(v *vote) uint64 {
		score := getSpreadScore(v.Node, tile)
		isNear := getCommonLength(&header, v.Log.Header.Epoch, v.Log.End)+maxCandidateLag >= greatest.Log.End
		for bit, isSet := range []bool{v.Node == preferred, v.Node == successor, isNear} {
			if isSet {
				score |= 1 << (61 + bit)
			}
		}
		return score
	}
	for index := range b.votes {
		if v := &b.votes[index]; v.CanOwn && header.GetMember(v.Node).IsVoter && (!b.votes[0].CanOwn || getScore(v) > getScore(&b.votes[0])) {
			rank++
		}
	}
	return rank
}
