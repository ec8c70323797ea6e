package tile

import (
	"errors"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/expiry"
	"github.com/sarnhold-transit/sheafstore/internal/core/pairing"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ownedTile is a tile during one owner epoch at this node. It implements replication.StateMachine and agreement.Owner.
type ownedTile struct {
	tileContent
	// Owner and endpoints are nil until Activate.
	*replication.Owner
	endpoints *agreement.Tile
	isActive  bool
	// exceedsEpochLimit suspends the overlaps that the tile coordinates, until a controller has recorded its owner epoch.
	exceedsEpochLimit bool
	// frozenBytes is the memory of the cells when the tile ran out of memory, or 0 while it has some; see learning_limit.go.
	frozenBytes int64

	learnedLog
	// recordsSentAt is when records last left for the backups, and sentExtraWriteCount was extraWriteCount then.
	recordsSentAt       time.Duration
	sentExtraWriteCount uint64
	staleStrips
	shown     shownCells
	deferred  deferredBroadcasts
	departure departure
	takeover  claimTakeover
	// pendingRouteCount counts the uncommitted claim routes, and the claims that wait for them.
	pendingRouteCount int
	// pendingCells holds the cells of wide strips that wait for their commit.
	pendingCells map[*section.Cell]pendingCell
	logRewriter  logRewriter
	sampler      *pairing.Sampler
	watches      []*Watch
	// privateStrips holds those that are watched.
	privateStrips map[*section.Strip]*privateStrip
	resignTimer   timer.Timer
	// resumptionTimer ends the time in which watches resume with their changes.
	resumptionTimer timer.Timer
	// requestCount counts the requests of clients, and extraWriteCount their writes other than the first.
	requestCount, extraWriteCount uint64
	logWriter
}

func (h *Host) newOwnedTile(definition *topology.LocalTile) *ownedTile {
	t := &ownedTile{tileContent: h.newContent(definition), privateStrips: map[*section.Strip]*privateStrip{}}
	t.section.RecordChanges(h.LargeCellCount)
	t.expiry = expiry.NewTracker(t.section)
	t.changes.notices.Follow(t.section)
	return t
}

// Activate implements replication.StateMachine.
func (t *ownedTile) Activate(owner *replication.Owner) {
	h, tile := t.host, t.section.LocalTile
	t.Owner, t.isActive, h.tiles[tile.ID] = owner, true, t
	h.Clock.Init(&t.resignTimer, t.Resign)
	h.Clock.Init(&t.resumptionTimer, t.section.ForgetChanges)
	t.resumptionTimer.SetAfter(resumptionDuration)
	t.section.RecordAllChanges()
	t.sampler = pairing.NewSampler(t.section, h.Clock)
	t.shown.barriers = make([]uint64, len(tile.Overlaps))
	t.endpoints = h.Engine.AddTile(t.section, t.sequences, t)
	t.startChanges()
	t.startSequences()
	t.startLostWrites()
	h.Clock.Init(&t.deferred.timer, t.commitDeferredBroadcasts)
	h.RecoverBroadcasts(tile)
	t.logRewriter.start(t)
	t.startLearnedLog()
	t.markStaleStrips()
	t.updateSuspensions()
	t.purger.IgnoresCommonWatermark = h.IgnoresCommonWatermark
	t.purger.Start(purgeOwner{t}, h.Clock, h.PurgeDelay)
	t.expiry.Start(expiryOwner{t}, h.Clock)
	h.Clock.Init(&t.departure.timer, t.advanceDeparture)
	t.followDeparture()
	t.startTakeover()
	if !h.Node.ClaimOwnerEpoch(tile.ID, owner.OwnerEpoch()) {
		return
	}
	if owner.IsBranchEmpty() && owner.CheckWritable() == nil {
		t.Append([]byte{byte(stored.RecordCells)}, ignoredOutcome{})
	}
	h.Directory.Announce(tile, owner.OwnerEpoch())
	if t.needsReload() {
		owner.Reload()
	}
}

// needsReload reports that the tile must give way to another state machine.
func (t *ownedTile) needsReload() bool { return t.isOutdated() || t.host.Installed.State.IsRestoring() }

// PrepareSend implements replication.StateMachine.
func (t *ownedTile) PrepareSend(hasRecords bool) {
	if hasRecords {
		t.commitDeferredBroadcasts()
		if !t.postponesLearnedCells() {
			t.addLearnedCells()
		}
	}
	t.changes.notices.Flush()
	t.logRewriter.advance()
}

// PrepareHandover implements replication.StateMachine.
func (t *ownedTile) PrepareHandover() {
	t.isHandingOver = true
	t.commitDeferredBroadcasts()
	t.prepareWideStrips()
	t.sealStrips()
	t.expiry.PrepareHandover()
	t.sequences.LogMarks()
}

// Deactivate implements replication.StateMachine.
func (t *ownedTile) Deactivate() {
	h, tile := t.host, t.section.LocalTile
	t.isActive = false
	delete(h.tiles, tile.ID)
	h.Node.HandleDeactivation(tile.ID)
	err := h.Node.NewNotOwnerError(tile)
	for len(t.watches) > 0 {
		watch := t.watches[len(t.watches)-1]
		h.StopWatch(watch)
		watch.request.Sink.End(err)
	}
	for _, request := range t.deferredWrites {
		request.Done("", err)
	}
	t.deferredWrites = nil
	t.endpoints.Remove()
	t.resignTimer.Stop()
	t.resumptionTimer.Stop()
	t.logTimer.Stop()
	t.probeTimer.Stop()
	t.logRewriter.stop()
	t.deferTimer.Stop()
	t.deferred.timer.Stop()
	t.purger.Stop()
	t.expiry.Stop()
	t.stopChanges()
	t.sequences.Stop()
	t.departure.timer.Stop()
	t.takeover.timer.Stop()
	t.lost.timer.Stop()
}

// HandleExhaustion implements agreement.Owner.
func (t *ownedTile) HandleExhaustion() { t.resignTimer.SetAfter(0) }

// refuseIfConfirmed passes done a refusal that is true only of the tile's present owner: at a successor, the
// precondition may hold or the version exist.
func (t *ownedTile) refuseIfConfirmed(refusal *Error, done func(error)) {
	// A tile without a backup refuses writes at once (P5).
	if err := t.CheckWritable(); errors.Is(err, replication.ErrNoBackup) || isDiskError(err) {
		done(t.newUnconfirmedError())
		return
	}
	t.Confirm(func(isConfirmed bool) {
		if !isConfirmed {
			refusal = t.newUnconfirmedError()
		}
		done(refusal)
	})
}

// newUnconfirmedError refuses an answer that only the tile's present owner may give.
func (t *ownedTile) newUnconfirmedError() *Error {
	if !t.isActive {
		return t.host.Node.NewNotOwnerError(t.section.LocalTile)
	}
	cause := "no backup answers"
	if err := t.CheckWritable(); isDiskError(err) {
		cause = err.Error()
	}
	return NewRefusal(CodeUnavailable, "node %q cannot confirm that it still owns tile %q, because %s; a read with session or allowStale is answered unsettled",
		t.host.Installed.Local.Self.Name, t.section.Name, cause)
}

func isDiskError(err error) bool {
	return errors.Is(err, replication.ErrDiskStalled) || errors.Is(err, replication.ErrAborting)
}
