package replication

// A node that is short of CPU time still answers its probes, so its tiles do not fail over, although their clients wait. It
// therefore hands them to its backups. That must not overload those in turn:
//
//   - It sheds only once it lags almost all the time, and a backup has room only if it has hardly lagged at all. A node that is
//     merely busy keeps its tiles, since neighbours on different nodes cost more than they do on one.
//   - It does not shed in a surge that its backups share; see cpu_shortage.go.
//   - A tile leaves only if both backups have room. With one, its commits would still wait for this node.
//   - The first round has one tile for each backup. Later ones grow only while the lag is continuous, and a backup's notices
//     stop them. At most, a backup gets what a failover would give it.
//   - A backup that is overloaded all the same gives the tiles back, whatever the room of their node, which then backs off.
//   - Otherwise the tiles return once the node has room, after a delay that doubles whenever it has to shed again.
//
// The node stays healthy for the controller, which would otherwise replace its replicas (journal/bugs/overload/k293-slow-owner.md).

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// The lag score gains the time in which the node lags, and loses lagScoreLossFactor times the rest. It thus rises only while
	// the node lags for over 80% of the time. Shedding begins at minSheddingScore, with a lag of minSheddingLag.
	lagScoreLossFactor            = 4
	minSheddingScore, maxLagScore = 750 * time.Millisecond, time.Second
	minSheddingLag                = 100 * time.Millisecond
	// One stall counts as at most maxCountedLag, so a pause of the process causes no shedding.
	maxCountedLag = 400 * time.Millisecond

	sheddingInterval = 200 * time.Millisecond
	// From minResignationLag an owner resigns as if it had failed. A handover would take one more of its iterations.
	minResignationLag = 2 * sheddingInterval
	// A round has from minSheddingCount tiles to 1/maxSheddingDivisor of the node's replicas.
	minSheddingCount, maxSheddingDivisor = topology.BackupCount, 8
	// Another round follows if the node has lagged for minLastingLagPercent of the time since. From minContinuousLagPercent it is twice as large.
	minLastingLagPercent, minContinuousLagPercent = 40, 80

	// A node lacks room for minRoomDuration after it has sent more lag notices than this budget allows, or an unbroken series of them.
	maxNoticeCount, noticeInterval = 3, 500 * time.Millisecond
	minRoomDuration                = time.Second

	// These are the limits of a sheddingBackoff.
	minSheddingDelay, maxSheddingDelay = 4 * time.Second, 64 * time.Second
	// An owner that is overloaded itself waits at most maxShedReceiverDelay for a node that has shed tiles.
	maxShedReceiverDelay = 8 * time.Second
)

// sheddingBackoff is a delay from the latest of a series of events. An event after its end doubles it, unless twice maxSheddingDelay has passed.
type sheddingBackoff struct{ beganAt, delay time.Duration }

func (b *sheddingBackoff) restart(now time.Duration) {
	switch elapsed := now - b.beganAt; {
	case b.delay == 0 || elapsed > 2*maxSheddingDelay:
		b.delay = minSheddingDelay
	case elapsed >= b.delay:
		b.delay = min(2*b.delay, maxSheddingDelay)
	}
	b.beganAt = now
}

func (b *sheddingBackoff) getEndTime() time.Duration { return b.beganAt + b.delay }

// shedder is the part of a Host that measures its lag and sheds its tiles.
type shedder struct {
	// lagScore is as of laggedUntil. roundLag is the time in which the node has lagged since roundBeganAt.
	lagScore, laggedUntil  time.Duration
	roundLag, roundBeganAt time.Duration
	// roundSize is the limit of the latest round, or 0 if that has shed no tile.
	roundSize     int
	hasShed       bool
	sheddingTimer timer.Timer
	// giveBackBackoff follows the tiles that have come back during the overload.
	giveBackBackoff sheddingBackoff
	cpuShortage
}

// room is what a contact's notices show of its spare CPU time.
type room struct {
	noticeBudget                         timer.TokenBucket
	lacksRoomUntil, hasSpareCPUTimeUntil time.Duration
	// shedReturnBackoff follows the tiles that this node has taken from it for its lag.
	shedReturnBackoff sheddingBackoff
}

func (h *Host) getLagScoreAt(now time.Duration) time.Duration {
	return max(h.lagScore-lagScoreLossFactor*(now-h.laggedUntil), 0)
}

// recordLag takes a lag that is long enough for a notice.
func (h *Host) recordLag(lag time.Duration) {
	now := h.Clock.Now
	lagged := min(lag, now-h.laggedUntil)
	h.lagScore = min(h.getLagScoreAt(now-lagged)+min(lagged, maxCountedLag), maxLagScore)
	h.laggedUntil, h.roundLag = now, h.roundLag+lagged
	if h.lagScore >= minSheddingScore && lag >= minSheddingLag && !h.sheddingTimer.IsArmed() {
		h.sheddingTimer.Set(max(now, h.roundBeganAt+sheddingInterval))
	}
}

// computeRoundSize returns the most tiles that the next round may shed.
func (h *Host) computeRoundSize() (total int) {
	elapsed := h.Clock.Now - h.roundBeganAt
	switch {
	case h.roundSize == 0:
	case 100*h.roundLag < minLastingLagPercent*elapsed:
		return 0
	case 100*h.roundLag >= minContinuousLagPercent*elapsed:
		// A node whose iterations outlast several rounds serves nothing meanwhile, so it makes up for those.
		for size := h.roundSize; elapsed >= sheddingInterval; elapsed -= sheddingInterval {
			size = min(2*size, len(h.logs)/maxSheddingDivisor)
			total += size
		}
	}
	return max(total, minSheddingCount)
}

func (h *Host) runSheddingRound() {
	size := h.computeRoundSize()
	h.roundSize, h.roundLag, h.roundBeganAt = 0, 0, h.Clock.Now
	// The tiles of other nodes leave first. Consecutive tiles are often neighbours, and have the same successor.
	tileCount, countsBySuccessor := 0, map[*contact]int{}
	for _, isPreferred := range []bool{false, true} {
		for index := 0; index < len(h.logs) && tileCount < size; index++ {
			l := h.logs[index]
			if l.owner == nil || l.route == nil || (l.route.Node == h.Topology.Self) != isPreferred {
				continue
			}
			if successor := l.owner.chooseSheddingSuccessor(); successor != nil && countsBySuccessor[successor.contact] < size/topology.BackupCount {
				countsBySuccessor[successor.contact]++
				tileCount++
				if !l.owner.isGiveBackTo(successor) {
					h.wasSlowUntil = h.Clock.Now + sheddingMemory
				}
				l.owner.shed(successor)
			}
		}
	}
	if tileCount > 0 {
		h.Logger.Warn("hands tiles over, because it lacks CPU time", "tile_count", tileCount)
		h.roundSize, h.hasShed = size, true
		h.sheddingTimer.SetAfter(sheddingInterval)
	}
}

// chooseSheddingSuccessor returns nil if the tile must stay.
func (o *Owner) chooseSheddingSuccessor() *backup {
	l := o.log
	if o.phase != ownerServing || o.epoch != epochCommitted || o.isFenced() || l.tile == topology.StateTile || l.header.IsChanging() {
		return nil
	}
	// The lag of this node keeps its backups from looking current.
	o.isShedding = true
	successor := o.chooseSuccessor()
	o.isShedding = false
	switch {
	case successor == nil || successor.lacksMemoryToOwn() || successor.isUnhealthy():
		return nil
	case o.isGiveBackTo(successor):
		return successor
	case !successor.hasRoom() || o.host.Clock.Now < o.host.giveBackBackoff.getEndTime():
		return nil
	}
	for _, b := range o.backups {
		isApart := b.node.Machine != successor.node.Machine && (b.node.Site == "" || b.node.Site != successor.node.Site)
		if !isApart || !b.isVerifiedVoter() || !b.hasRoom() {
			continue
		}
		if o.host.isSlowerThan(successor.contact, b.contact) {
			return successor
		}
		if o.host.usedCores < minFullCores {
			o.host.announceOverload() // A later round has the replies.
		}
	}
	return nil
}

func (o *Owner) isGiveBackTo(successor *backup) bool {
	return o.wasShed && successor.node == o.log.route.Node
}

func (o *Owner) shed(successor *backup) {
	if o.isShedding = true; o.host.Link.GetLag() < minResignationLag {
		o.handOverAtOnce(successor)
	} else {
		o.resign(successor.node)
	}
}

// recordLagNotice follows each notice of the node.
func (c *contact) recordLagNotice() {
	now := c.host.Clock.Now
	if c.noticeBudget.Capacity, c.noticeBudget.Interval = maxNoticeCount, noticeInterval; !c.noticeBudget.TakeToken(now, 0) || c.receivedLag.timeoutCount == maxLagTimeouts {
		c.lacksRoomUntil = now + minRoomDuration
	}
}

// isShortOfCPUTime reports that the node has lagged much within minRoomDuration.
func (c *contact) isShortOfCPUTime() bool {
	return c.host.Clock.Now < c.lacksRoomUntil || c.peer.IsOverloaded()
}

// hasRoom reports that the node may get tiles that this one sheds.
func (c *contact) hasRoom() bool {
	return !c.isShortOfCPUTime() && c.host.Clock.Now >= c.shedReturnBackoff.beganAt+min(c.shedReturnBackoff.delay, maxShedReceiverDelay) &&
		!c.isSilent() && !c.isUnhealthy() && !c.isLeaving()
}

// recordTakeover backs off if the tile's preferred node has lost it for its lag, or has got it back during that lag.
func (o *Owner) recordTakeover() {
	h, now := o.host, o.host.Clock.Now
	c := h.contactsByNode[o.firstPreferred]
	if o.wasShed = c != nil && c.isShortOfCPUTime(); o.wasShed {
		c.shedReturnBackoff.restart(now)
		h.holdsShedTilesUntil = now + sheddingMemory
	}
	isGiveBack := o.takeoverCount != &h.FailoverCount && slices.ContainsFunc(o.backups, (*backup).isShortOfCPUTime)
	if o.firstPreferred == h.self.Node && isGiveBack && h.hasShed && h.getLagScoreAt(now) >= minSheddingScore {
		h.giveBackBackoff.restart(now)
	}
}

// getShedReturnTime returns when b, the preferred node, may get the tile as far as its lag is concerned.
func (o *Owner) getShedReturnTime(b *backup) time.Duration {
	switch {
	case !o.wasShed:
		return 0
	case b.isShortOfCPUTime():
		return timer.Never
	}
	return b.shedReturnBackoff.getEndTime()
}
