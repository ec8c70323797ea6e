package controller

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// reportInterval is the longest time between two reports, and so shows the controller that a spare node runs.
	reportInterval = 10 * time.Second
	// A node looks for a reason to report each checkInterval, and each busyCheckInterval while a tile is changing.
	checkInterval     = time.Second
	busyCheckInterval = 200 * time.Millisecond
	// tilesPerBusyCheck take about 5 ms to check.
	tilesPerBusyCheck = 1000
	// maxReportRetryInterval bounds the backoff while the controller does not answer.
	maxReportRetryInterval = 4 * time.Second
	// A load is reported when it has changed by loadChangeFraction and by minLoadChange millionths of a core.
	loadChangeFraction = 0.1
	minLoadChange      = 10_000
	// The average of the node's load goes on moving after such a change, and the balancer acts on where it settles. For
	// reportInterval, a change of settlingChangeFraction therefore suffices.
	settlingChangeFraction = 0.03
	// A site's outage and return change some tile of every node all the time. Reports of only such changes have a budget of
	// routineReportCount, which gains one in routineIntervalPerTile for each tile of the cluster. The controller then receives about
	// 250 datagrams of them a second, whatever the size of the cluster (journal/decisions/takeover-cost.md).
	routineReportCount     = 3
	routineIntervalPerTile = 200 * time.Microsecond
	// smoothingWeight is the share of one usage sample in the moving averages.
	smoothingWeight = 0.3
)

// Usage is a sample of what a node's process has used.
type Usage struct {
	CPUTime time.Duration
	// CoreCount is that of the machine. Speed is that of one core, in a unit that all nodes share, or 0.
	CoreCount int
	Speed     float64
}

// Source is the node as its reporter sees it.
type Source interface {
	// ListOwnedTiles describes each tile that the node serves. Its Load is a count of the tile's requests and messages.
	ListOwnedTiles() []wire.TileReport
	// CountBackupMessages returns a like count for the node's other replicas.
	CountBackupMessages() uint64
	// ListDistances is that of replication.Host.
	ListDistances() wire.Distances
	// ListRelayedPaths and DescribeDisk return those fields of wire.Report.
	ListRelayedPaths() []wire.RelayedPath
	DescribeDisk() wire.NodeDisk
	// HasClosedWrites returns that field of wire.Report.
	HasClosedWrites() bool
	// HasProvedWrites returns that field of wire.Report.
	HasProvedWrites() bool
	// SearchState asks a few more nodes for their revision.
	SearchState()
	// AfterDurable calls done once the installed cluster state is on disk.
	AfterDurable(done func())
	// ConfirmDisk reports that the controller has confirmed the installed cluster state.
	ConfirmDisk()
	// TakePairedVoters is that of replication.Host.
	TakePairedVoters() map[string][]topology.NodeID
}

// Reporter tells the controller when the node's tiles or its load have changed, so that the controller's work
// follows the changes and not the heartbeats.
type Reporter struct {
	// HasCurrentState reports that a confirmed controller has answered this process, and that the node has
	// stored the revision which it showed then.
	HasCurrentState bool
	// Memory is the node's ledger.
	Memory *memory.Ledger
	// MaxVersion is the value of wire.Report.MaxVersion.
	MaxVersion version.Cluster
	// stateMinEpoch and durableRevision are the values of wire.Report.StateMinEpoch and DurableRevision.
	stateMinEpoch, durableRevision uint64
	health                         wire.Health
	// pairedVoters is the value of wire.Report.PairedVoters. handledRevision is that of the last call of HandleState, or 0.
	pairedVoters    []topology.NodeID
	handledRevision uint64

	link      *link.Link
	clock     *timer.Clock
	directory *directory.Directory
	source    Source
	random    *rand.Rand

	usage       Usage
	sampledAt   time.Duration
	busyShare   average
	backupUsage activity
	tileUsage   map[cell.TileID]*activity

	// sent is the latest report, to the controller with controllerEpoch. firstSequence is that of the process's first.
	sent                            wire.Report
	controllerEpoch, firstSequence  uint64
	isAcknowledged, isRequested     bool
	missCount                       int
	sentAt, busyUntil, settlesUntil time.Duration
	timer                           timer.Timer
	sentDistanceCount               int
	// clusterTileCount and hasDrainedMachine are from the installed state.
	clusterTileCount  int
	hasDrainedMachine bool
	routineBudget     timer.TokenBucket
	// followedRevision is the latest that has changed a reported tile. The controller may wait for that tile until awaitedUntil.
	followedRevision uint64
	awaitedUntil     time.Duration
	// acknowledgedAt is the time of the last answer to the latest report.
	acknowledgedAt time.Duration
	// confirmations holds the calls of ConfirmState, oldest first.
	confirmations []stateConfirmation
}

// stateConfirmation waits for the answer to a report whose sequence is at least minSequence.
type stateConfirmation struct {
	minSequence uint64
	done        func()
}

// average is an exponential moving average that begins at its first sample.
type average struct {
	value     float64
	hasSample bool
}

func (a *average) add(sample float64) {
	if a.value += smoothingWeight * (sample - a.value); !a.hasSample {
		a.value, a.hasSample = sample, true
	}
}

// activity is the load of one owner epoch, or of the node's backups, with its count of requests and messages at the last sample.
type activity struct {
	load              average
	ownerEpoch, count uint64
}

// NewReporter returns a reporter that waits for CheckSoon.
func NewReporter(l *link.Link, clock *timer.Clock, owners *directory.Directory, source Source, random *rand.Rand) *Reporter {
	// Sequences begin at random, so that an answer to an earlier process does not pass for one to this.
	r := &Reporter{link: l, clock: clock, directory: owners, source: source, random: random, firstSequence: random.Uint64N(1<<48) + 1}
	r.sent.Sequence, r.Memory = r.firstSequence-1, new(memory.Ledger)
	clock.Init(&r.timer, r.check)
	return r
}

// HasController reports that HasCurrentState holds, and that a controller has answered within maxReportAge.
func (r *Reporter) HasController() bool {
	return r.HasCurrentState && r.clock.Now-r.acknowledgedAt <= maxReportAge
}

// CheckSoon reacts to a change. The random delay spreads the reports of many nodes.
func (r *Reporter) CheckSoon() {
	r.busyUntil = r.clock.Now + checkInterval
	r.timer.SetNoLaterThan(r.clock.Now + time.Duration(r.random.Int64N(int64(busyCheckInterval))) + r.getMinCheckInterval())
}

// getMinCheckInterval keeps the checks of thousands of tiles to a few percent of the event loop. It is 0 for fewer.
func (r *Reporter) getMinCheckInterval() time.Duration {
	return busyCheckInterval * time.Duration(len(r.sent.Tiles)/tilesPerBusyCheck)
}

// HandleState reacts to a revision that the node has installed.
func (r *Reporter) HandleState(state *clusterstate.State, self topology.NodeID) {
	if r.clusterTileCount = state.Placements.Len(); r.handledRevision == 0 {
		r.followedRevision = state.Revision
	}
	r.hasDrainedMachine = len(state.Drained) > 0
	r.updatePairedVoters(state, self)
	r.source.AfterDurable(func() {
		r.stateMinEpoch, r.durableRevision = state.Find(topology.StateTile).MinEpoch, state.Revision
		if state.HoldsRemovedTile(self) {
			r.RequestReport()
			r.CheckSoon()
		}
	})
}

// updatePairedVoters keeps the nodes with which self still shares a removed tile. All holders count
// if the process did not know the tile's voters when it learned of the removal.
func (r *Reporter) updatePairedVoters(state *clusterstate.State, self topology.NodeID) {
	previousVoters, votersByTile := r.pairedVoters, r.source.TakePairedVoters()
	r.pairedVoters = nil
	for _, tile := range state.RemovedTiles {
		if !slices.Contains(tile.Holders, self) {
			continue
		}
		voters, isKnown := votersByTile[tile.Name]
		if !isKnown && tile.Revision > r.handledRevision {
			voters = tile.Holders
		}
		candidates := slices.Concat(previousVoters, voters)
		for _, node := range tile.Holders {
			if node != self && slices.Contains(candidates, node) && !slices.Contains(r.pairedVoters, node) {
				r.pairedVoters = append(r.pairedVoters, node)
			}
		}
	}
	r.handledRevision = state.Revision
}

// MakeFinalReport returns the message for Controller.HandleFinalReport. state lacks the node self.
func (r *Reporter) MakeFinalReport(state *clusterstate.State, self topology.NodeID) []byte {
	r.updatePairedVoters(state, self)
	return (&wire.Report{DurableRevision: state.Revision, PairedVoters: r.pairedVoters}).Append(nil, wire.TypeReport)
}

// RequestReport makes the next check send a report even if nothing has changed.
func (r *Reporter) RequestReport() { r.isRequested = true }

// ConfirmState calls done once the controller has answered a later report at a revision that the node has installed.
func (r *Reporter) ConfirmState(done func()) {
	r.confirmations = append(r.confirmations, stateConfirmation{r.sent.Sequence + 1, done})
	r.RequestReport()
	r.CheckSoon()
}

// SetHealth reports the node's verdict on itself.
func (r *Reporter) SetHealth(health wire.Health) {
	r.health = health
	r.CheckSoon()
}

// SetBusyShare takes a sample of the share of time in which the machine's cores are busy.
func (r *Reporter) SetBusyShare(share float64) { r.busyShare.add(1e6 * share) }

// SetUsage divides the CPU time since the previous sample among the tiles, by their requests and messages. Each has
// its own average and the node's load is their sum, so that a tile which moves takes its load along at once.
func (r *Reporter) SetUsage(usage Usage) {
	elapsed, previous := r.clock.Now-r.sampledAt, r.usage
	if elapsed <= 0 {
		return
	}
	r.usage, r.sampledAt = usage, r.clock.Now
	// The backups get the load of an idle node.
	backupCount := r.source.CountBackupMessages()
	total := backupCount - r.backupUsage.count + 1
	r.backupUsage.count = backupCount
	tiles, increments := map[cell.TileID]*activity{}, map[*activity]uint64{&r.backupUsage: total}
	for _, tile := range r.source.ListOwnedTiles() {
		a := r.tileUsage[tile.Tile]
		if a == nil || a.ownerEpoch != tile.OwnerEpoch {
			// The first interval holds the cost of the takeover, and is no sample.
			a = &activity{ownerEpoch: tile.OwnerEpoch}
		} else {
			increments[a] = tile.Load - a.count
		}
		total += tile.Load - a.count
		tiles[tile.Tile], a.count = a, tile.Load
	}
	// So does the first of the process.
	if r.tileUsage = tiles; previous.CoreCount == 0 {
		return
	}
	load := 1e6 * (usage.CPUTime - previous.CPUTime).Seconds() / elapsed.Seconds()
	for a, increment := range increments {
		a.load.add(load * float64(increment) / float64(total))
	}
}

func (r *Reporter) makeReport() wire.Report {
	report := wire.Report{
		Load: uint64(r.backupUsage.load.value), CoreCount: uint64(r.usage.CoreCount), Speed: uint64(r.usage.Speed),
		BusyShare: uint64(r.busyShare.value), StateMinEpoch: r.stateMinEpoch, Health: r.health, Tiles: r.source.ListOwnedTiles(),
		HasCurrentState: r.HasCurrentState, IsOwnerMemoryExhausted: r.Memory.IsExhausted(), DurableRevision: r.durableRevision, PairedVoters: r.pairedVoters,
		MaxVersion: r.MaxVersion, Memory: describeMemory(r.Memory), HasClosedWrites: r.source.HasClosedWrites(),
		HasProvedWrites: r.source.HasProvedWrites(), Disk: r.source.DescribeDisk(), RelayedPaths: r.source.ListRelayedPaths(),
	}
	for index := range report.Tiles {
		tile := &report.Tiles[index]
		if tile.Load = 0; r.tileUsage[tile.Tile] != nil {
			tile.Load = uint64(r.tileUsage[tile.Tile].load.value)
		}
		report.Load += tile.Load
	}
	return report
}

func hasLoadChanged(previous, current uint64) bool {
	return differsBy(previous, current, loadChangeFraction)
}

func differsBy(previous, current uint64, fraction float64) bool {
	return math.Abs(float64(current)-float64(previous)) > max(fraction*float64(previous), minLoadChange)
}

func hasChanged(previous, current *wire.Report) bool {
	return hasLoadChanged(previous.Load, current.Load) || hasLoadChanged(previous.BusyShare, current.BusyShare) || hasMemoryChanged(previous, current) ||
		hasNodeStateChanged(previous, current) || !slices.EqualFunc(previous.Tiles, current.Tiles, func(a, b wire.TileReport) bool {
		return hasSameVoters(a, b) && a.Revision == b.Revision && a.Silent == b.Silent && a.MinEpoch == b.MinEpoch &&
			a.DepartureRevision == b.DepartureRevision && !hasLogGrown(a.LogBytes, b.LogBytes) && !hasLoadChanged(a.Load, b.Load)
	})
}

func hasNodeStateChanged(previous, current *wire.Report) bool {
	return previous.HasCurrentState != current.HasCurrentState || previous.HasClosedWrites != current.HasClosedWrites ||
		previous.HasProvedWrites != current.HasProvedWrites || hasDiskChanged(previous.Disk, current.Disk) ||
		!slices.Equal(previous.RelayedPaths, current.RelayedPaths) || previous.StateMinEpoch != current.StateMinEpoch ||
		previous.Health != current.Health || previous.IsOwnerMemoryExhausted != current.IsOwnerMemoryExhausted
}

// admitChange reports whether a report that differs from the acknowledged one may leave now.
func (r *Reporter) admitChange(report *wire.Report) bool {
	now := r.clock.Now
	for _, tile := range report.Tiles {
		if revision := max(tile.Revision, tile.DepartureRevision); revision > r.followedRevision {
			r.followedRevision, r.awaitedUntil = revision, now+reportInterval
		}
	}
	r.routineBudget.Capacity, r.routineBudget.Interval = routineReportCount, routineIntervalPerTile*time.Duration(r.clusterTileCount)
	// The controller approves the stop of a drained machine by the owners and voters in these reports.
	affectsDrain := r.hasDrainedMachine && !slices.EqualFunc(r.sent.Tiles, report.Tiles, hasSameVoters)
	return now < r.awaitedUntil || affectsDrain || hasNodeStateChanged(&r.sent, report) || r.routineBudget.TakeToken(now, 0)
}

func hasSameVoters(a, b wire.TileReport) bool {
	return a.Tile == b.Tile && a.OwnerEpoch == b.OwnerEpoch && slices.Equal(a.Voters, b.Voters) && slices.Equal(a.Groups, b.Groups)
}

// getRetryInterval returns the wait for an answer after missCount unanswered reports. A controller of many tiles answers later.
func (r *Reporter) getRetryInterval() time.Duration {
	firstInterval := max(busyCheckInterval, planDelayPerTile*time.Duration(r.clusterTileCount))
	return min(firstInterval<<min(r.missCount-1, 8), maxReportRetryInterval)
}

func (r *Reporter) check() {
	now, controller, report := r.clock.Now, r.directory.Get(topology.StateTile), r.makeReport()
	interval := checkInterval
	if isChanging := func(tile wire.TileReport) bool {
		return tile.Silent == 0 && slices.ContainsFunc(tile.Voters, func(voter wire.VoterReport) bool { return !voter.IsReady })
	}; now < r.busyUntil || slices.ContainsFunc(report.Tiles, isChanging) {
		interval = busyCheckInterval
	}
	r.timer.SetAfter(max(interval, r.getMinCheckInterval()))
	if controller.Epoch != r.controllerEpoch || r.isRequested || r.hasNewDistances() {
		r.missCount, r.isAcknowledged, r.isRequested = 0, false, false
	}
	if hasLoadChanged(r.sent.Load, report.Load) || len(r.sent.Tiles) != len(report.Tiles) {
		r.settlesUntil = now + reportInterval
	}
	isSettling := now < r.settlesUntil && differsBy(r.sent.Load, report.Load, settlingChangeFraction)
	switch age := now - r.sentAt; {
	case r.isAcknowledged && age < reportInterval && (!isSettling && !hasChanged(&r.sent, &report) || !r.admitChange(&report)):
		return
	case !r.isAcknowledged && r.missCount > 0 && age < r.getRetryInterval():
		return
	case r.missCount > 0:
		r.directory.Locate(controller, wire.ClassCommit, directory.PriorityUrgent, checkInterval)
		// Once an owner has had the present state, its backups show it the later ones.
		if len(report.Tiles) == 0 || !r.HasCurrentState {
			r.source.SearchState()
		}
	}
	report.Sequence = r.sent.Sequence + 1
	r.sent, r.sentAt, r.controllerEpoch, r.isAcknowledged = report, now, controller.Epoch, false
	r.missCount++
	r.sendDistances(r.link.GetPeer(controller.Node.ID))
	r.link.Send(r.link.GetPeer(controller.Node.ID), wire.ClassCommit, report.Append(nil, wire.TypeReport))
}

// HandleAck ends the repeats of a report. An answer from a later revision than the installed one does not count.
func (r *Reporter) HandleAck(message link.Message) error {
	var ack wire.Report
	if err := ack.Decode(message.Body); err != nil || message.Revision > r.link.Revision {
		return err
	}
	if !r.HasCurrentState && r.firstSequence <= ack.Sequence && ack.Sequence <= r.sent.Sequence {
		r.source.ConfirmDisk()
		r.source.AfterDurable(func() {
			r.HasCurrentState = true
			r.CheckSoon()
		})
	}
	for len(r.confirmations) > 0 && r.confirmations[0].minSequence <= ack.Sequence && ack.Sequence <= r.sent.Sequence {
		done := r.confirmations[0].done
		r.confirmations = r.confirmations[1:]
		done()
	}
	if ack.Sequence == r.sent.Sequence {
		r.isAcknowledged, r.missCount, r.acknowledgedAt = true, 0, r.clock.Now
	}
	return nil
}
