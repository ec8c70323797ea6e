package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// HandleHealthChange makes each owned tile reconsider its owner. A node that has just found a fault also withdraws from
// the takeovers in progress, for which the other replicas would wait.
func (h *Host) HandleHealthChange() {
	for _, l := range h.logs {
		switch o, withdraws := l.owner, h.Health.HasFault && l.hasHadOwner; {
		case o != nil && o.phase == ownerStarting && withdraws:
			l.stepDown()
		case o != nil:
			o.reviewSoon()
		case l.election != nil && l.election.phase >= phasePersistFence && withdraws:
			l.election.beginRound()
		}
	}
}

// hasWorstDisk reports that the disk is stalled, and that the backups would elect an owner sooner than it recovers.
func (o *Owner) hasWorstDisk() bool {
	h := o.host
	return h.Disk.IsStalled() && (h.Health.HasFault || h.Health.IsDiskHung() ||
		!slices.ContainsFunc(o.backups, func(b *backup) bool { return b.grant.IsDiskSuspected && !b.isSilent() }))
}

func (c *contact) dropsLargeDatagrams() bool { return c.host.Health.DropsLargeDatagrams(c.node.ID) }

// reachesNoBackupWithLargeDatagrams reports that only the path between the backups may carry a large record.
func (o *Owner) reachesNoBackupWithLargeDatagrams() bool {
	return o.log.header.CountVoters() == 3 && !slices.ContainsFunc(o.backups, func(b *backup) bool { return b.member.IsVoter && !b.dropsLargeDatagrams() })
}

// A node hands one tile over for its paths at most maxPathHandoverBurst times in a row, and then once per pathHandoverInterval.
const (
	maxPathHandoverBurst = 3
	pathHandoverInterval = time.Minute
)

// isPathHandoverDue reports that the tile should try the path between the backups. That path may be no better, so each
// handover needs an abort in this owner epoch, and their rate is limited (journal/bugs/health/large-datagrams-on-every-path.md).
func (o *Owner) isPathHandoverDue() bool {
	return o.truncationCount > 0 && o.reachesNoBackupWithLargeDatagrams() &&
		o.log.pathHandoversExpireAt <= o.host.Clock.Now+(maxPathHandoverBurst-1)*pathHandoverInterval
}

// hasFault reports a fault of the node, or of its paths to this tile's backups.
func (o *Owner) hasFault() bool {
	return o.host.Health.HasFault || o.isPathHandoverDue()
}

// handOverIfUnhealthy reports whether it has begun a handover or resigned. It waits neither for a handover slot nor
// for a new epoch, which would take two of the owner's fsyncs and three of its round trips.
func (o *Owner) handOverIfUnhealthy() bool {
	if o.phase != ownerServing || !o.hasFault() && !o.hasWorstDisk() {
		return false
	}
	switch successor := o.chooseSuccessor(); {
	case successor == nil || successor.grant.HasFault && !o.hasWorstDisk() && !o.isPathHandoverDue():
		return false
	case o.hasWorstDisk() || o.isFenced() || o.epoch != epochCommitted:
		// Nothing would commit within handoverTimeout.
		o.resign(successor.node)
	default:
		o.handOverAtOnce(successor)
	}
	return true
}

// handOverAtOnce waits neither for a handover slot nor for a preload.
func (o *Owner) handOverAtOnce(successor *backup) {
	o.log.endElection()
	o.log.handoverBeganAt = o.host.Clock.Now
	successor.markDue()
	o.beginHandover(successor)
}

// canReplaceUnhealthyOwner accepts a voter that the owner's own fault has kept from the latest epoch or records. It
// fetches those in its election.
func (b *backup) canReplaceUnhealthyOwner() bool {
	l := b.owner.log
	isWorking := !b.isSilent() && (b.progress != backupSilent || !b.grant.IsDiskSuspected)
	return (b.owner.hasFault() || b.owner.isShedding) && isWorking && b.received+maxCandidateLag >= l.commitEnd && (b.member.WasVoter || !l.header.IsChanging())
}

// hasPathForSuccession rejects a backup behind a path that drops large datagrams, unless the other backup is behind
// one too, and it needs to fetch no committed record over that path.
func (b *backup) hasPathForSuccession() bool {
	return !b.dropsLargeDatagrams() || b.owner.reachesNoBackupWithLargeDatagrams() && b.received >= b.owner.commitEnd
}

// minLossDelay is the wait for an acknowledgement from which a repeated timeout starts a check of the links.
const minLossDelay = 250 * time.Millisecond

// reportLoss takes a request that has had no answer in time. An overload explains that without a fault of the links.
func (c *contact) reportLoss() {
	if !c.peer.IsPathOverloaded() {
		c.host.Health.NoteTimeout()
	}
}

func (b *backup) reportTimeout() {
	if h := b.host; b.timeoutCount == 1 {
		b.reportLoss()
	} else if b.timeoutCount == 2 && h.Clock.Now-b.unansweredSince >= minLossDelay && !b.peer.IsPathOverloaded() {
		h.Health.NoteRepeatedTimeout()
	}
}

// isHealthyEnough reports that the node's health lets it be a candidate. One that has recovered and only holds its
// verdict may follow an owner that has resigned, because that owner may be worse. So may a named successor whose path
// to the replicas drops large datagrams, since that owner has the same fault towards both backups.
func (l *Log) isHealthyEnough() bool {
	health := l.host.Health
	return !health.IsUnhealthy() || l.resignation.Number >= l.header.Epoch.Number &&
		(!health.HasFault || l.resignation.Successor == l.host.self.Node && slices.ContainsFunc(l.listReplicas(), (*contact).dropsLargeDatagrams))
}

// listHealthPartners returns one backup that answers on each other machine.
func (o *Owner) listHealthPartners() (partners []topology.NodeID) {
	machines := []string{o.host.Topology.Self.Machine}
	for _, b := range o.backups {
		if !b.isSilent() && !b.isLost && !slices.Contains(machines, b.node.Machine) {
			partners, machines = append(partners, b.node.ID), append(machines, b.node.Machine)
		}
	}
	return partners
}

// ListPartners implements health.Options.ListPartners. It prefers the nodes that share, or have shared, a tile with this one.
func (h *Host) ListPartners(count int) (partners []topology.NodeID) {
	contacts := slices.DeleteFunc(slices.Clone(h.contacts), (*contact).isSilent)
	slices.SortStableFunc(contacts, func(a, b *contact) int { return cmp.Compare(b.peer.LastHeardAt, a.peer.LastHeardAt) })
	self := h.Topology.Self
	domains := []string{self.Machine}
	addPartner := func(node *topology.Peer) {
		// Two partners behind one failing link between sites would be a majority.
		domain := node.Machine
		if node.Site != self.Site {
			domain = node.Site
		}
		if len(partners) < count && !slices.Contains(domains, domain) && !h.Link.GetPeer(node.ID).IsOverloaded() {
			partners, domains = append(partners, node.ID), append(domains, domain)
		}
	}
	for _, c := range contacts {
		addPartner(c.node)
	}
	nodes := h.Topology.Nodes
	for index, selfIndex := 1, slices.Index(nodes, h.Topology.Self); index < len(nodes) && len(partners) < count; index++ {
		addPartner(nodes[(selfIndex+index)%len(nodes)])
	}
	return partners
}
