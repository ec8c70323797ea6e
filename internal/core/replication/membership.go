package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// exclusionTimeout is how long a voter may be silent before an epoch leaves it out. A shorter time lets the
	// other two restart sooner without it, and makes each of them indispensable sooner.
	exclusionTimeout = 2 * time.Second
	// reviewInterval is how often an owner reconsiders voters and ownership that are not as the topology prefers.
	reviewInterval = 250 * time.Millisecond
)

func (o *Owner) reviewSoon() {
	o.isReviewDue = true
	o.log.markDirty()
}

// review takes the next step that the owner's phase, its voters or its node's preference call for.
func (o *Owner) review() {
	l, now := o.log, o.host.Clock.Now
	o.isReviewDue = false
	o.reviewTimer.Stop()
	switch {
	case o.phase == ownerHandingOver:
		o.continueHandover()
		return
	case o.phase == ownerStarting && o.epoch == epochCommitted && now < l.leaseEnd:
		o.reviewTimer.Set(l.leaseEnd)
	case o.phase == ownerStarting && o.epoch == epochCommitted:
		o.beginServing()
	}
	if o.phase == ownerServing && o.epoch == epochCommitted {
		l.noteCommitted(l.header.Epoch)
	}
	switch {
	case o.phase == ownerStopped:
		return
	case o.epoch == epochWriting && o.host.Disk.IsStalled():
		// No follower can hold this epoch, so none can be named as successor.
		l.stepDown()
		return
	case o.epoch == epochWriting:
		o.reviewTimer.SetNoLaterThan(now + reviewInterval)
		return
	}
	o.updateMayLeave()
	if _, isDue := o.chooseChange(); l.election == nil && isDue {
		l.beginElection()
	} else if l.election == nil && o.beginHandoverIfDue() {
		return
	}
	if !o.isAsPreferred() {
		o.reviewTimer.SetNoLaterThan(now + reviewInterval)
	}
}

// isAsPreferred reports that the preferred node owns the tile, and that the placed nodes are its verified voters.
func (o *Owner) isAsPreferred() bool {
	return o.log.route.Node == o.host.Topology.Self && !o.host.isLeaving && !o.host.Topology.IsDrained(o.host.Topology.Self) && !o.needsReload && !o.host.Disk.IsStalled() && o.epoch == epochCommitted && !o.isFenced() && !o.isOutranked &&
		!slices.ContainsFunc(o.followers, func(f *follower) bool { return !f.isPlaced || !f.isVerified() || !f.isCurrent() || f.isLeaving() })
}

// chooseChange returns the next change of voters, and whether the tile needs a new epoch with or without one.
func (o *Owner) chooseChange() (change voterChange, isDue bool) {
	l := o.log
	isDue = o.isOutranked || o.isFenced() || l.lost != 0 && !o.canCommit()
	for _, f := range o.followers {
		isDue = isDue || f.member.IsVoter && f.isResponsive() && f.nonce != f.member.Nonce
	}
	// The file of a node that has no cluster state may name nodes which that state lacks.
	if l.header.IsChanging() || l.tile == topology.StateTile && o.host.Topology.Revision == 0 {
		return change, isDue
	}
	for _, f := range o.followers {
		if l.header.CountVoters() == 2 && !f.member.IsVoter && f.isPlaced && f.isResponsive() && !f.isLeaving() {
			return voterChange{added: f.node.ID}, true
		}
	}
	// A voter that the topology no longer has gets no follower, and so is removed once the others suffice.
	for _, member := range l.header.Members {
		if l.header.CountVoters() == 3 && member.Node != o.host.self.Node && o.shouldExclude(member.Node) {
			return voterChange{removed: member.Node}, true
		}
	}
	return change, isDue
}

func (o *Owner) shouldExclude(node topology.NodeID) bool {
	f := o.findFollower(node)
	hasPartner := slices.ContainsFunc(o.followers, func(other *follower) bool {
		return other != f && other.isVerified() && other.isCurrent() && !other.isLeaving()
	})
	switch {
	case !hasPartner || o.host.isLeaving || o.host.Topology.Revision == 0 && (f == nil || !f.isPlaced):
		return false
	case f == nil || f.isLeaving() || f.isSilent() && o.host.Clock.Now-f.changedAt >= exclusionTimeout:
		return true
	}
	// A replica that moves leaves only once its replacement has the log.
	return !f.isPlaced && !slices.ContainsFunc(o.followers, func(other *follower) bool { return other.isPlaced && !other.isCurrent() })
}

// recordChangeHeld notes that an awaited voter holds the change. The proof need not be durable: it is a
// fact about that voter's disk, whose own copy of the header says the same.
func (o *Owner) recordChangeHeld(f *follower) {
	l, header := o.log, o.log.header
	header.RemoveAwaited(f.node.ID)
	o.queueTail()
	l.install(header, splice{Retention: l.getRetention(), offset: l.log.end})
	if !header.IsChanging() {
		o.host.Logger.Info("changed the voters of a tile", "tile", l.getName(), "epoch", header.Epoch.Number, "voter_count", header.CountVoters())
	}
	o.updateFollowers()
}

// handleQuery reacts to a replica that looks for the owner: it has restarted, or is no longer needed.
func (o *Owner) handleQuery(from sender) {
	if f := o.findFollower(from.node.ID); f != nil {
		f.beginProbing()
		f.askAgain()
	} else if o.epoch == epochCommitted {
		from.send((&wire.Release{Tile: o.log.tile, Floor: o.log.header.Epoch.Number}).Append(nil))
	}
}
