// Package controller decides where tiles run. It runs at the owner of the cluster state, which is replicated
// like a tile, and acts only by committing revisions of that state. Each tile's owner then follows its placement
// with the ordinary changes of voters and handovers, so no write, read, failover or restart waits for the controller.
//
// To replace the silent replica X of a tile that A owns:
//
//	A -> controller   Report(X is silent)             repeated only when something changes
//	controller        commits placement [A B D]       after the repair delay; Added is D
//	all nodes         pull the revision               A copies the log to D, and makes it a voter
//	A -> controller   Report(D is ready, MinEpoch n)  epoch n does not need X
//	controller        commits Added 0, MinEpoch n     which frees the slot for another copy, and releases X
//
// Invariants:
//
//  1. The replicas of a placement change only on a report of its present revision, and keep two of the voters that this names.
//  2. A replica that a revision adds shares no machine with the others of its tile, and no site unless it is temporary.
//  3. At most one revision is uncommitted.
package controller

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// The plan delay gathers the reports that lead to one revision. A plan, and the installation of its revision
	// on every node, take about 2 µs for each tile, so a large cluster waits longer (journal/decisions/controller.md).
	minPlanDelay     = 250 * time.Millisecond
	planDelayPerTile = 50 * time.Microsecond
	// idlePlanInterval is how often delays are checked and load is compared when no report has changed.
	idlePlanInterval = time.Second
	// rewriteGrowthFactor is the length of the log, in whole states, at which the next revision is written whole.
	rewriteGrowthFactor = 3
	// rewriteRetryDelay is how long revisions are written as deltas after a whole one was aborted. Its megabytes may be the cause.
	rewriteRetryDelay = time.Minute
	// maxNotifiedOwnerCount bounds the nodes that NotifyOwners makes fetch one revision from the controller's node.
	maxNotifiedOwnerCount = 16
)

// Host is the node as the controller sees it.
type Host interface {
	Topology() *topology.Local
	// ClusterState returns the installed state, and HasCurrentState that field of the node's Reporter.
	ClusterState() *clusterstate.State
	HasCurrentState() bool
	// OfferState passes a committed state.
	OfferState(*clusterstate.State)
	// RunTask is that of definitions.Node.
	RunTask(task func() (finish func()))
}

// Options holds what a Controller works with; node.Config documents the settings.
type Options struct {
	Host             Host
	Link             *link.Link
	Clock            *timer.Clock
	Logger           *slog.Logger
	Random           *rand.Rand
	RepairDelay      time.Duration
	DisableBalancing bool
	// TrustsInstalledState waives checkRestore.
	TrustsInstalledState bool
	Finalization         *version.Latch
}

// Controller manages the cluster state during one owner epoch.
type Controller struct {
	Options
	owner *replication.Owner
	// state is the committed one, and proposed the revision that waits for its commit, or nil.
	state, proposed *clusterstate.State
	// rewriteStart is the offset of proposed if that is written whole, and stateBytes the size of the last whole state.
	rewriteStart, stateBytes uint64
	isRewrite                bool
	nextRewriteAt            time.Duration
	// isFirstSinceStart reports that the cluster has had a controller, but none that this process knows of, and no gap since.
	isFirstSinceStart bool

	// A command last needed the state's retiring nodes at retiringNeededAt, and its departure at departureNeededAt.
	startedAt, departureBeganAt, retiringNeededAt, departureNeededAt time.Duration

	nodes    map[topology.NodeID]*nodeRecord
	tiles    map[cell.TileID]*tileRecord
	balancer balancer
	// activities is from the latest plan.
	activities []Activity
	moveCount  uint64
	planTimer  timer.Timer
	planner    stepper
	// attemptsBeganAt holds the time of the first plan that saw each present Placement.AttemptRevision.
	attemptsBeganAt map[uint64]time.Duration
	// creationsBeganAt holds that of each new tile's first attempt.
	creationsBeganAt map[cell.TileID]time.Duration
	searchIndex      int
	// drainRevisions holds, for each drained machine, the first revision of this owner epoch that lists it.
	drainRevisions map[string]uint64
	// sitesSilentAt holds the time of the latest plan in which no node of each site was alive.
	sitesSilentAt map[string]time.Duration

	// copiesSeenAt holds the time of the latest plan in which each replica was being built, until its node has reported since.
	copiesSeenAt map[replicaKey]time.Duration

	finalizationProbe finalizationProbe
	// recreationRequests wait for the next plan.
	recreationRequests map[cell.TileID]wire.RecreationRequest
	// gracePeriodEnd is topology.RemovalGracePeriod after this controller's latest generation, or 0.
	gracePeriodEnd time.Duration
	livenessChecks map[livenessKey]livenessCheck
}

// nodeRecord is the latest report of a node.
type nodeRecord struct {
	wire.Report
	// revision is the one that the node had installed.
	nonce, revision uint64
	receivedAt      time.Duration
	// addedAt is when this controller added the node to the topology.
	addedAt time.Duration
	// reportedSilentAt is when an owner last found the node silent.
	reportedSilentAt time.Duration
	// changedAt is when it last gained or lost a tile, for any reason.
	changedAt time.Duration
	// unhealthySince is when it began to report a verdict other than wire.Healthy.
	unhealthySince time.Duration
	// declaredLostAt is when the operator last declared its machine lost to this controller.
	declaredLostAt time.Duration
	// yieldedAt is when it last lost a temporary replica for lack of capacity.
	yieldedAt time.Duration
	distances wire.Distances
}

// tileRecord is the latest report of a tile's latest owner.
type tileRecord struct {
	wire.TileReport
	owner topology.NodeID
	// sequence is that of the owner's report, which no longer lists the tile if it differs.
	sequence    uint64
	silentSince time.Duration
}

// New returns a controller that waits for its log.
func New(options Options) *Controller {
	c := &Controller{Options: options, nodes: map[topology.NodeID]*nodeRecord{}, tiles: map[cell.TileID]*tileRecord{}}
	c.creationsBeganAt, c.sitesSilentAt = map[cell.TileID]time.Duration{}, map[string]time.Duration{}
	c.recreationRequests = map[cell.TileID]wire.RecreationRequest{}
	c.copiesSeenAt = map[replicaKey]time.Duration{}
	c.livenessChecks = map[livenessKey]livenessCheck{}
	c.balancer = balancer{histories: map[string]*machineHistory{}, movedAt: map[cell.TileID]time.Duration{}, leftAt: map[residence]time.Duration{}}
	c.Clock.Init(&c.planTimer, c.plan)
	c.planner.init(c.Clock)
	return c
}

// Load implements part of replication.StateMachine. The log begins with a whole state.
func (c *Controller) Load(records []byte) error {
	return codec.VisitFrames(records, func(delta []byte) (err error) {
		c.stateBytes = max(c.stateBytes, uint64(len(delta)))
		c.state, err = c.state.ApplyDelta(delta)
		return err
	})
}

// Activate begins to plan. Its first revision names the controller, which makes every node report.
func (c *Controller) Activate(owner *replication.Owner) {
	c.owner, c.startedAt = owner, c.Clock.Now
	c.isFirstSinceStart = c.state.ControllerEpoch != 0 && !c.Host.HasCurrentState()
	c.recordDrains()
	c.Host.OfferState(c.state)
	c.planTimer.SetAfter(0)
}

// Deactivate ends the owner epoch.
func (c *Controller) Deactivate() {
	c.planTimer.Stop()
	c.planner.cancel()
}

// HandleReport records a report, and answers once the controller is confirmed.
func (c *Controller) HandleReport(message link.Message) error {
	var report wire.Report
	if err := report.Decode(message.Body); err != nil {
		return err
	}
	peer := message.Peer
	if !c.recordReport(peer.ID, message.Nonce, report) {
		return nil
	}
	c.nodes[peer.ID].revision = message.Revision
	c.owner.Confirm(func(isConfirmed bool) {
		if isConfirmed && c.Link.Revision == c.state.Revision && !c.needsGap() {
			c.Link.Send(peer, wire.ClassCommit, (&wire.Report{Sequence: report.Sequence}).Append(nil, wire.TypeReportAck))
		}
	})
	return nil
}

// ReadMinEpoch passes done the minimum epoch of tile as of some time after this call, unless the controller cannot be confirmed.
func (c *Controller) ReadMinEpoch(tile cell.TileID, done func(minEpoch uint64)) {
	c.owner.Confirm(func(isConfirmed bool) {
		if placement := c.state.Find(tile); isConfirmed && placement != nil {
			done(placement.MinEpoch)
		}
	})
}

// recordReport returns false for a report that is older than the node's latest.
func (c *Controller) recordReport(node topology.NodeID, nonce uint64, report wire.Report) bool {
	now, record := c.Clock.Now, c.getNodeRecord(node)
	if record.nonce == nonce && report.Sequence <= record.Sequence {
		return false
	}
	if record.Health == wire.Healthy {
		record.unhealthySince = now
	}
	record.Report, record.nonce, record.receivedAt = report, nonce, now
	for _, tile := range report.Tiles {
		known := c.tiles[tile.Tile]
		if known != nil && tile.OwnerEpoch < known.OwnerEpoch {
			continue
		}
		if known != nil && known.owner != node {
			record.changedAt, c.nodes[known.owner].changedAt = now, now
		}
		c.tiles[tile.Tile] = &tileRecord{tile, node, report.Sequence, now - tile.SilentFor}
	}
	record.Tiles = nil
	c.planSoon()
	return true
}

func (c *Controller) planSoon() {
	c.planTimer.SetNoLaterThan(c.Clock.Now + c.getPlanDelay())
}

func (c *Controller) getPlanDelay() time.Duration {
	return max(minPlanDelay, planDelayPerTile*time.Duration(c.state.Placements.Len()))
}

func (c *Controller) getNodeRecord(node topology.NodeID) *nodeRecord {
	if c.nodes[node] == nil {
		c.nodes[node] = new(nodeRecord)
	}
	return c.nodes[node]
}

// canPropose also requires that the node has installed the committed state, whose topology planning uses.
func (c *Controller) canPropose() bool {
	isIdle := c.proposed == nil && !c.planner.isRunning()
	return isIdle && c.owner.CheckWritable() == nil && c.Host.Topology().Revision == c.state.Revision && !c.needsGap()
}

func (c *Controller) propose(next *clusterstate.State) {
	next.Controller, next.ControllerEpoch = c.Host.Topology().Self.ID, c.owner.OwnerEpoch()
	c.recordFinalRevision(next)
	from := c.state.Revision
	c.proposed, c.rewriteStart = next, c.owner.CommitEnd()
	c.isRewrite = c.rewriteStart-c.owner.GetRetention().Start > rewriteGrowthFactor*c.stateBytes && c.Clock.Now >= c.nextRewriteAt
	if c.isRewrite {
		from = 0
	}
	c.owner.Append(next.AppendDelta(nil, from), c)
}

// Finish implements replication.Pending.
func (c *Controller) Finish(err error) {
	next := c.proposed
	c.proposed = nil
	if err != nil && c.isRewrite {
		c.nextRewriteAt = c.Clock.Now + rewriteRetryDelay
	}
	if err != nil {
		return
	}
	if c.isRewrite {
		c.stateBytes = c.owner.CommitEnd() - c.rewriteStart
		c.owner.CompleteRewrite(c.rewriteStart)
	}
	if next.DepartureRevision != c.state.DepartureRevision {
		c.departureBeganAt = c.Clock.Now
	}
	if next.Document != c.state.Document {
		maps.DeleteFunc(c.tiles, func(tile cell.TileID, _ *tileRecord) bool { return next.Find(tile) == nil })
		c.gracePeriodEnd = c.Clock.Now + topology.RemovalGracePeriod
	}
	c.state, c.isFirstSinceStart = next, false
	c.recordDrains()
	c.Host.OfferState(next)
}

// NotifyOwners shows the installed revision to the owners of the tiles that changed after previousRevision. If a
// failed node separates an owner from the tree that spreads revisions, each step would otherwise take a reportInterval.
func (c *Controller) NotifyOwners(previousRevision uint64) {
	isNotified := map[topology.NodeID]bool{c.Host.Topology().Self.ID: true}
	for _, placement := range c.state.Placements.ListChangedAfter(max(previousRevision, c.state.Document.Revision)) {
		if len(isNotified) > maxNotifiedOwnerCount {
			return
		}
		if report := c.getCurrentReport(placement.Tile); report != nil && !isNotified[report.owner] {
			isNotified[report.owner] = true
			c.Link.SendPong(c.Link.GetPeer(report.owner))
		}
	}
}
