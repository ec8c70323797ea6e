package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// founderDelay is how long two replicas wait for the third, which may still be fetching the first cluster state.
const founderDelay = 5 * time.Second

const creationWaitReason = "no replica has its log, and the preferred node creates it once all replicas answer with the same placement"

// planFirstMembers returns the members of a log's first epoch, or nil unless the answers prove that it has none.
// That takes every placed node, or two founders: they have forgotten nothing, and one of them would hold any commit.
// So have the two other replicas of a node that is declared lost, since that is the one disk fault.
// The absent node is a voter too. Otherwise one founder and the other's wiped disk would be all voters of an epoch
// that never committed, and would overlook a later one.
func (b *ballot) planFirstMembers(placement []topology.NodeID) (members []stored.Member) {
	isComplete := true
	for _, node := range placement {
		v := b.findVote(node)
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
	if !isComplete && b.countFounders() < 2 && b.countDeclarations(placement) < 2 {
		return nil
	}
	return members
}

// countDeclarations returns the number of placed nodes that know an absent placed node to be lost.
func (b *ballot) countDeclarations(placement []topology.NodeID) (count int) {
	for _, v := range b.votes {
		if slices.Contains(placement, v.Node) && slices.Contains(placement, v.Lost) && b.findVote(v.Lost) == nil {
			count++
		}
	}
	return count
}

func (b *ballot) countFounders() (count int) {
	for _, v := range b.votes {
		if v.IsFounder && slices.Contains(v.Placement, v.Node) {
			count++
		}
	}
	return count
}

func (e *election) planCreation() []stored.Member {
	l, h := e.log, e.log.host
	members := e.planFirstMembers(l.listPlacement())
	isEarly := h.Clock.Now-h.startedAt < founderDelay && slices.ContainsFunc(members, func(member stored.Member) bool { return member.Nonce == 0 })
	if members == nil || isEarly || !l.canOwn() {
		e.waitReason = creationWaitReason
		return nil
	}
	defersToPreferred := l.route.Node != h.Topology.Self && e.findVote(l.route.Node.ID) != nil
	if e.seed = (Seed{}); !defersToPreferred || !l.route.IsNew {
		if e.seed, e.waitReason = h.Application.GetSeed(l.tile); e.waitReason != "" {
			return nil
		}
	}
	// Only one node has a seed that permits the creation, and the controller may prefer another by now.
	if defersToPreferred && !e.seed.IsPermitted {
		e.waitReason = creationWaitReason
		return nil
	}
	if !h.RecreateLostLogs && !l.route.IsNew && !e.seed.IsPermitted {
		e.waitReason = "neither this node nor its backups have a record of its log; check --data-dir here and on its backups, and if all three copies are lost, start this node with --recreate-lost-logs"
		return nil
	}
	return members
}

// awaitsController reports that the controller may still give up this log and create another.
func (l *Log) awaitsController() bool {
	return l.route != nil && l.route.IsNew && l.route.AttemptRevision != 0
}

// DescribeCreatedLogs returns the reports of the logs that have an epoch at this owner, and await the controller.
func (h *Host) DescribeCreatedLogs() (reports []wire.TileReport) {
	for _, l := range h.logs {
		if l.owner != nil && l.owner.epoch == epochCommitted && l.awaitsController() {
			reports = append(reports, l.owner.Describe())
		}
	}
	return reports
}
