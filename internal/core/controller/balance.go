package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The balancer moves tiles from the machines with the highest CPU utilization to those with the lowest. Five
// rules keep it from oscillating: it starts after some time above one threshold and stops at a lower one; a move must
// lower the greater utilization of its two machines; a machine that has gained or lost a tile rests until its
// reports show the effect; one whose moves had no effect backs off; and a tile that has moved stays for a while
// (journal/decisions/balancing.md). A one-core machine has other thresholds; see balance_paced.go.

const (
	// warmUpDuration lets a new controller collect reports whose averages have settled.
	warmUpDuration = 10 * time.Second
	// A machine sheds tiles from startRatio times the mean utilization, down to stopRatio times it.
	startRatio = 1.18
	stopRatio  = 1.05
	// A machine below fillRatio times the mean gets tiles even if no other is above startRatio.
	fillRatio = 0.7
	// A deviation from the mean of largeDeviation or more must last largeDeviationDuration, so that the average of a
	// changing load settles. A smaller one must last longer, since it may be noise.
	largeDeviation         = 0.35
	largeDeviationDuration = 6 * time.Second
	smallDeviationDuration = 20 * time.Second
	// The moves for a large deviation rest on estimates. For refinementDuration after them, deviations of their
	// machines from refinedDeviation on are corrected at once, so that none is left so near a threshold that noise crosses it.
	refinementDuration = 20 * time.Second
	refinedDeviation   = 0.08
	// A deficit delays no write, so it is refined only below refinedFillRatio times the mean.
	refinedFillRatio = 0.8
	// A machine whose moves removed less than minProgress of its deviation starts none for minBackoff, which doubles up to
	// maxBackoff, unless that deviation grows by largeDeviation.
	minProgress = 0.25
	minBackoff  = time.Minute
	maxBackoff  = 16 * time.Minute
	// maxBackupCost bounds balancer.backupCost, which includes the load that no tile causes.
	maxBackupCost = 0.6
	// A machine sheds nothing below minDonorLoad cores, and one within minDeviation cores of the mean starts no move,
	// since no write waits for so little.
	minDonorLoad = 0.12
	minDeviation = 0.04
	// machineCooldown outlasts the smoothing of the reported loads.
	machineCooldown = 6 * time.Second
	tileCooldown    = time.Minute
	maxRoundDelay   = 2 * time.Second
	// minReturnDelay is how long load does not move a tile back to a machine that it has left.
	minReturnDelay = 10 * time.Minute
	// minRefillDelay is how long a machine that has shed load gets no tile or replica for its count. It outlasts a night.
	minRefillDelay = 24 * time.Hour
	// minShedLoad is the least load of a donor's tiles, or of its backups. Below, something else keeps it busy.
	minShedLoad = 0.02
	// maxPreparedDonorCount bounds the machines whose tiles' neighbours are loaded before they are needed.
	maxPreparedDonorCount = 8
	// maxMachineMoveCount and maxRoundMoveCount bound the moves that one plan starts.
	maxMachineMoveCount = 256
	maxRoundMoveCount   = 1024
)

// machineHistory is what the balancer remembers of a machine between plans.
type machineHistory struct {
	// changedAt is when a tile last moved to or from it, and normalAt when it was last between the thresholds.
	changedAt, normalAt time.Duration
	// refinesUntil ends the refinement that follows a large deviation.
	refinesUntil time.Duration
	// relievedAt is when it last shed load, or 0.
	relievedAt time.Duration
	// overloadDuration and shedTiles are for a machine with a measured capacity. The latter has the machine that took each tile.
	overloadDuration time.Duration
	shedTiles        []residence
	// initialOwnedCount is its number of tiles before the present overload's rounds, and peakBusyShare its highest
	// busy share during them, until half of those tiles had left.
	initialOwnedCount int
	peakBusyShare     float64
	// startDeviation is its deviation when it last started moves. isEvaluated reports that backoff reflects their effect.
	startDeviation        float64
	isEvaluated           bool
	backoff, backoffUntil time.Duration
}

// evaluateMoves takes the deviation after the machine's rest.
func (h *machineHistory) evaluateMoves(deviation float64, now time.Duration) {
	switch {
	case h.isEvaluated:
	case deviation/h.startDeviation > 1-minProgress:
		h.backoff = min(max(2*h.backoff, minBackoff), maxBackoff)
		h.backoffUntil = now + h.backoff
	default:
		h.backoff, h.backoffUntil = 0, 0
	}
	h.isEvaluated = true
}

// isDue reports that a rested machine may start moves for deviation.
func (h *machineHistory) isDue(deviation float64, now time.Duration) bool {
	minDuration := smallDeviationDuration
	if math.Abs(deviation) >= largeDeviation || now < h.refinesUntil {
		minDuration = largeDeviationDuration
	}
	return now-h.normalAt >= minDuration && (now >= h.backoffUntil || math.Abs(deviation-h.startDeviation) >= largeDeviation)
}

type residence struct {
	tile    cell.TileID
	machine string
}

type balancer struct {
	histories map[string]*machineHistory
	// movedAt holds when each tile was last moved, and leftAt when it was moved from each machine.
	movedAt   map[cell.TileID]time.Duration
	leftAt    map[residence]time.Duration
	adjacency adjacency
	// siteNormalAt holds when each site was last between the thresholds.
	siteNormalAt map[string]time.Duration
	// updatedAt is the time of the previous plan, and massRecoveryUntil the end of massRecoveryDuration.
	updatedAt, massRecoveryUntil time.Duration

	// The rest belongs to one plan. mean is the mean utilization, and ownedShare the part of it that owners cause.
	mean, ownedShare float64
	// backupCost is the load of a first backup over that of its tile's owner.
	backupCost float64
	sites      map[string]*siteLoad
	moveCounts map[*machineModel]int
	moveCount  int
	// pacedRoundSize bounds the moves of a machine with a measured capacity.
	pacedRoundSize int
	// isRefining makes the machines of the next moves refine their loads afterwards.
	isRefining bool
	// movable holds the results of listMovable, until a move changes one.
	movable map[*machineModel][]tileModel
	// links holds the machines of each tile's owner and first backup. It is nil until hasLink needs it.
	links map[[2]*machineModel]bool
	// partners holds the results of getPartners.
	partners map[*nodeModel]map[*nodeModel]bool
}

func (b *balancer) getHistory(machine *machineModel) *machineHistory {
	if b.histories[machine.name] == nil {
		b.histories[machine.name] = &machineHistory{isEvaluated: true}
	}
	return b.histories[machine.name]
}

func (b *balancer) balance(p *plan) {
	now := p.Clock.Now
	maps.DeleteFunc(b.movedAt, func(_ cell.TileID, movedAt time.Duration) bool { return now-movedAt > tileCooldown })
	maps.DeleteFunc(b.leftAt, func(_ residence, leftAt time.Duration) bool { return now-leftAt > minReturnDelay })
	usable := slices.DeleteFunc(slices.Clone(p.machines), func(m *machineModel) bool {
		return !slices.ContainsFunc(m.nodes, func(node *nodeModel) bool { return node.acceptsTiles() })
	})
	b.measureLoads(usable)
	b.measureSites(usable, now)
	b.updateHistories(p, usable)
	if p.isMassFailure() {
		// A new controller takes every machine for silent until it has reported.
		if now-p.startedAt >= warmUpDuration {
			b.massRecoveryUntil = now + massRecoveryDuration
		}
		return
	}
	b.prepareDonors(p, usable)
	if now-p.startedAt < warmUpDuration {
		return
	}
	b.moveCounts, b.moveCount, b.isRefining, b.movable, b.links = map[*machineModel]int{}, 0, false, map[*machineModel][]tileModel{}, nil
	b.partners = map[*nodeModel]map[*nodeModel]bool{}
	b.pacedRoundSize = maxMachineMoveCount
	b.evenReplicas(p, usable)
	b.pacedRoundSize = max(p.local.Routes.Len()/len(p.machines)/roundDivisor, minRoundSize)
	getRemainingCooldown := func(m *machineModel) time.Duration { return b.getHistory(m).changedAt + machineCooldown - now }
	eligible := slices.DeleteFunc(slices.Clone(usable), func(m *machineModel) bool { return getRemainingCooldown(m) > 0 && !b.isOverdue(p, m) })
	if len(eligible) < 2 {
		return
	}
	// A round waits for the busiest machine if its rest is about to end, since the round would make its targets rest.
	if cooldown := getRemainingCooldown(slices.MaxFunc(usable, compareUtilization)); 0 < cooldown && cooldown <= maxRoundDelay {
		return
	}
	// It also waits for the machine with the busiest tiles, whose first backup can become due a report earlier.
	owner := slices.MaxFunc(usable, compareOwnedLoad)
	if delay := b.getHistory(owner).normalAt + largeDeviationDuration - now; 0 < delay && delay <= maxRoundDelay && owner.getUtilization() >= (1+largeDeviation)*b.mean {
		return
	}
	b.evenLoads(p, eligible)
	for _, machine := range eligible {
		b.returnShedTiles(p, machine, eligible)
	}
	if !slices.ContainsFunc(usable, func(m *machineModel) bool { return m.load >= minDonorLoad }) {
		b.pacedRoundSize = maxMachineMoveCount
		b.evenCounts(p, eligible, usable)
	}
}

func (b *balancer) measureLoads(usable []*machineModel) {
	var work, ownedWork, capacity float64
	for _, m := range usable {
		work, ownedWork, capacity = work+m.load*m.speed, ownedWork+m.sumOwnedLoad()*m.speed, capacity+m.capacity*m.speed
	}
	b.mean, b.ownedShare, b.backupCost = work/capacity, ownedWork/work, min((work-ownedWork)/max(ownedWork, 1e-6), maxBackupCost)
}

// lacksTiles reports that machine has a large deficit, and under three quarters of the mean number of tiles.
func (b *balancer) lacksTiles(p *plan, machine *machineModel) bool {
	return machine.getUtilization() <= (1-largeDeviation)*b.mean && 4*machine.ownedCount*len(p.machines) < 3*p.local.Routes.Len()
}

func (b *balancer) wasRelievedWithin(p *plan, machine *machineModel, duration time.Duration) bool {
	relievedAt := b.getHistory(machine).relievedAt
	return relievedAt != 0 && p.Clock.Now-relievedAt < duration
}

func (b *balancer) hasLastingDeviation(p *plan, machine *machineModel) bool {
	return p.Clock.Now-b.getHistory(machine).normalAt >= smallDeviationDuration
}

func (b *balancer) isAboveGoal(donor *machineModel) bool {
	return donor.getUtilization() > stopRatio*b.mean
}

func (b *balancer) updateHistories(p *plan, usable []*machineModel) {
	now := p.Clock.Now
	for _, machine := range p.machines {
		history := b.getHistory(machine)
		if machine.isChanging || machine.isSilent {
			history.changedAt = now
		}
		for _, node := range machine.nodes {
			history.changedAt = max(history.changedAt, p.nodes[node.ID].changedAt)
		}
	}
	elapsed := min(now-b.updatedAt, maxRoundDelay)
	b.updatedAt = now
	for _, machine := range usable {
		if machine.hasMeasuredCapacity() {
			b.updatePacedHistory(p, machine, elapsed)
			continue
		}
		history, share := b.getHistory(machine), b.mean*machine.capacity
		low, high := min(fillRatio*share, share-minDeviation), max(startRatio*share, share+minDeviation)
		if now < history.refinesUntil {
			low, high = refinedFillRatio*share, (1+refinedDeviation)*share
		}
		if low <= machine.load && machine.load <= high {
			history.normalAt = now
		}
	}
}

// prepareDonors loads the neighbours of the tiles that may move, while a deviation is too recent for moves. One-core machines
// deviate briefly all the time, so theirs are loaded on demand.
func (b *balancer) prepareDonors(p *plan, usable []*machineModel) {
	if !slices.ContainsFunc(usable, func(m *machineModel) bool { return b.getHistory(m).normalAt < p.Clock.Now }) {
		return
	}
	donors := slices.DeleteFunc(slices.Clone(usable), func(m *machineModel) bool { return m.load < minDonorLoad || m.hasMeasuredCapacity() })
	slices.SortStableFunc(donors, func(a, b *machineModel) int { return compareUtilization(b, a) })
	b.adjacency.load(p, donors[:min(len(donors), maxPreparedDonorCount)]...)
}

// evenLoads starts the moves of each machine that has been outside the thresholds for long enough.
func (b *balancer) evenLoads(p *plan, eligible []*machineModel) {
	slices.SortStableFunc(eligible, func(a, b *machineModel) int { return compareUtilization(b, a) })
	// Tiles are the largest loads, so their machines choose targets before backups have filled those.
	byOwnedLoad := slices.Clone(eligible)
	slices.SortStableFunc(byOwnedLoad, func(a, b *machineModel) int { return compareOwnedLoad(b, a) })
	for _, machine := range byOwnedLoad {
		if b.moveCounts[machine] > 0 {
			continue
		}
		history, deviation := b.getHistory(machine), machine.getUtilization()/b.mean-1
		history.evaluateMoves(deviation, p.Clock.Now)
		isDue := history.isDue(deviation, p.Clock.Now)
		if machine.hasMeasuredCapacity() {
			isDue = isDue && b.lacksTiles(p, machine) && b.mayRefill(p, machine) || b.isPacedMachineDue(p, machine)
		}
		switch b.isRefining = math.Abs(deviation) >= largeDeviation; {
		case !isDue:
		case deviation < 0:
			b.fillLoad(p, machine, eligible)
		case machine.load >= minDonorLoad && b.adjacency.load(p, machine):
			if b.relieveMachine(p, machine, eligible); b.moveCounts[machine] > 0 {
				history.relievedAt = p.Clock.Now
			}
		}
		if b.moveCounts[machine] > 0 {
			history.startDeviation, history.isEvaluated = deviation, false
		}
	}
}

func (b *balancer) relieveMachine(p *plan, donor *machineModel, targets []*machineModel) {
	targets = slices.DeleteFunc(slices.Clone(targets), func(m *machineModel) bool { return !b.hasRoom(p, m) })
	hasOwnedLoad := donor.sumOwnedLoad() >= minShedLoad
	if hasOwnedLoad && b.moveBusyTiles(p, donor, targets) {
		return
	}
	// A former owner stays a backup, so moving tiles does little for a machine whose backups
	// are a larger part of its load than elsewhere.
	if donor.sumOwnedLoad()/donor.load < b.ownedShare {
		b.shedBackups(p, donor, targets)
	}
	if hasOwnedLoad {
		b.shedLoad(p, donor, targets)
	}
	b.shedBackups(p, donor, targets)
}

func compareUtilization(a, b *machineModel) int {
	return cmp.Compare(a.getUtilization(), b.getUtilization())
}

func compareOwnedLoad(a, b *machineModel) int {
	return cmp.Compare(a.sumOwnedLoad()/a.capacity, b.sumOwnedLoad()/b.capacity)
}
