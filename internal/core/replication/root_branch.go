package replication

import (
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// A restore under stored formats 2 to 4 added no branch, so two logs without branches may use one epoch number for different
// records. The election of a log's first branch therefore lists the epoch that it adopts too, as the root branch. Only a
// replica of that very epoch is known to share a prefix with the log.

// getRootBranch returns the oldest branch of header, or the root branch that its epoch would become.
func getRootBranch(header *stored.Header) stored.Branch {
	if len(header.Branches) > 0 {
		return header.Branches[0]
	}
	// No log exceeds this BaseLength, since later records do not prove that the adopted epoch has committed.
	root := stored.Branch{Number: header.Epoch.Number, BaseLength: math.MaxUint64}
	for _, member := range header.Members {
		// The other members leave the header when its change of voters completes.
		if member.IsVoter {
			root.Nonce += member.Nonce
		}
	}
	return root
}

// findParent is FindGreatest, with the root branch in the header if the next epoch is the log's first branch.
func findParent(b *quorum.Ballot) (source *quorum.Vote, parent stored.Header) {
	source, parent = b.FindGreatest()
	if len(parent.Branches) == 0 && b.HaveAllRestarted(&parent) {
		parent.Branches = []stored.Branch{getRootBranch(&source.Log.Header)}
	}
	return source, parent
}

// sharesBranch reports that the epoch number of other means the same epoch in header.
func sharesBranch(header, other *stored.Header) bool {
	branch := findBranch(header, other.Epoch.Number)
	if len(header.Branches) > 0 && len(other.Branches) == 0 {
		return branch == getRootBranch(other)
	}
	return branch == findBranch(other, other.Epoch.Number)
}

// contradictsRoot reports that v is a voter without branches whose epoch would have been adopted in place of the root branch of
// greatest. If a serving owner or a second replica confirms the branches of greatest, v is merely one wrong disk.
func contradictsRoot(b *quorum.Ballot, v, greatest *quorum.Vote) bool {
	header, other := &greatest.Log.Header, &v.Log.Header
	if len(other.Branches) > 0 || other.Epoch.Number == 0 || !header.GetMember(v.Node).IsVoter {
		return false
	}
	if slices.ContainsFunc(b.Votes, func(witness quorum.Vote) bool {
		return len(witness.Log.Header.Branches) > 0 && (witness.HasHadOwner || witness.Node != greatest.Node)
	}) {
		return false
	}
	root := getRootBranch(header)
	if hasDroppedBranches(header) {
		return !getAnsweredHistory(v.Node, v.Answer).awaitsLogOf(header)
	}
	return other.Epoch.Number >= root.Number && getRootBranch(other) != root
}
