package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A candidate of 6f7d712 lacks the wait of data_loss.go. A replica that may have lost its disk therefore makes that check for it, and
// grants no fence until then:
//
//	C -> A      Query           C is outdated, and A's header does not list A's disk
//	A -> B, C   Query           with diskCheckRound
//	B, C -> A   Answer          the quorum does not need A as a wiped voter, or has no second lost disk
//	C -> A      Query(n)        A grants this fence and every later one
//
// A keeps that result. If B loses its disk later, B makes the same check, and finds that of A if no epoch has verified A since.
//
// If B and C are both outdated and wiped, only A can refuse. A replica with its own disk therefore checks C in the same way. It does
// so for each fence, since B makes no check, but not for a verified candidate, so a failover needs no further query.

// diskCheckRound is the round of those queries. No election draws it.
const diskCheckRound = 4

// diskCheck is the state of that check in one replica.
type diskCheck struct {
	ballot quorum.Ballot
	// fence is the request for which a replica with its own disk collects ballot.
	fence              stored.Fence
	isPassed, isLogged bool
}

// checkDisksFor reports whether the replica may grant candidate the fence with number, which is 0 in its first round. It asks the other
// replicas again while it lacks their answers.
func (l *Log) checkDisksFor(candidate sender, number uint64) (mayGrant bool) {
	h, check, checkedNode := l.host, &l.diskCheck, l.host.self.Node
	// An outdated candidate may have won the election of an acceptance, which then covers no later epoch.
	isAccepted := l.dataLoss.isAccepted && l.header.Epoch.Number <= l.dataLoss.epochNumber
	if isAccepted || h.Link.IsPeerOutdated == nil || !h.Link.IsPeerOutdated(candidate.node.ID) {
		return true
	}
	isListed := !l.isEmpty() && !quorum.ListsOtherDisk(&l.header, h.self.Node, h.diskID)
	if isListed {
		if number <= l.fence.Number || l.header.GetMember(candidate.node.ID).Process == candidate.getProcess() {
			return true
		}
		if fence := (stored.Fence{Number: number, Candidate: candidate.getProcess()}); check.fence != fence {
			*check = diskCheck{fence: fence, isLogged: check.isLogged}
		}
		checkedNode = candidate.node.ID
	}
	if check.isPassed {
		return true
	}
	own := quorum.Vote{Process: h.self, Answer: l.describe(&wire.Query{})}
	check.ballot.Votes = slices.Insert(slices.DeleteFunc(check.ballot.Votes, func(v quorum.Vote) bool { return v.Node == own.Node }), 0, own)
	greatest, header := check.ballot.FindGreatest()
	if check.ballot.FindVote(candidate.node.ID) != nil {
		lostNodes := check.ballot.ListLostDisks(&header)
		isNeeded := slices.Contains(check.ballot.ListWiped(&header), checkedNode)
		if check.isPassed = !isNeeded || len(lostNodes) == 0 && len(check.ballot.ListMissing(&header)) == 0; check.isPassed {
			check.ballot = quorum.Ballot{}
			return true
		}
		if len(lostNodes) > 0 && isListed {
			// The candidate has made the minimum epoch check, and its attempts may keep this replica from an election of its own.
			l.dataLoss = dataLoss{nodes: lostNodes, epochNumber: header.Epoch.Number, isConfirmed: true}
		}
		if len(lostNodes) > 0 && !check.isLogged {
			check.isLogged = true
			h.Logger.Error("two replicas have lost their disks, and a node of an earlier release would go on without their writes; start them on their "+
				"own disks, or upgrade that node and run "+acceptanceAdvice, "tile", l.getName(), "peer", candidate.node.Name)
		}
	}
	nodes := append(l.listPlacement(), candidate.node.ID)
	for _, member := range greatest.Log.Header.Members {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if c := h.getContact(node); c != nil {
			c.send((&wire.Query{Tile: l.tile, IsOwner: l.owner != nil, Round: diskCheckRound}).Append(nil))
		}
	}
	return false
}
