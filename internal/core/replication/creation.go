package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// founderDelay is how long two replicas wait for the third, which may still be fetching or compiling the first cluster state.
// That takes up to founderDelayPerTile more for each tile of the cluster.
const founderDelay, founderDelayPerTile = 5 * time.Second, 2 * time.Millisecond

const creationWaitReason = "no replica has its log, and the preferred node creates it once all replicas answer with the same placement"

func (e *election) planCreation() []stored.Member {
	l, h := e.log, e.log.host
	members := e.PlanFirstMembers(l.listPlacement())
	delay := founderDelay + founderDelayPerTile*time.Duration(h.Topology.Routes.Len())
	isEarly := h.Clock.Now-h.startedAt < delay && slices.ContainsFunc(members, func(member stored.Member) bool { return member.Nonce == 0 })
	if members == nil || isEarly || !l.canOwn() {
		e.waitReason = creationWaitReason
		return nil
	}
	defersToPreferred := l.route.Node != h.Topology.Self && e.FindVote(l.route.Node.ID) != nil
	if e.seed = (Seed{}); !defersToPreferred || !l.route.IsNew {
		if e.seed, e.waitReason = h.Application.GetSeed(l.tile); e.waitReason != "" {
			return nil
		}
	}
	if defersToPreferred {
		e.waitReason = creationWaitReason
		return nil
	}
	if !h.RecreateLostLogs && !l.route.IsNew {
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
