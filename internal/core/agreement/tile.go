package agreement

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// lazyTimeout is how long a contended or purged cell may wait for its broadcast before the overlap compares digests.
	lazyTimeout = 400 * time.Millisecond
	// lossTimeout is the same for every cell of a strip on which a broadcast may have been lost. It applies for
	// lossDuration, which covers a broadcast that is still being forwarded, deferred and committed.
	lossTimeout  = 100 * time.Millisecond
	lossDuration = 2 * time.Second
)

// Owner is a tile during one owner epoch, as its endpoints see it. replication.Owner documents the first five methods.
type Owner interface {
	OwnerEpoch() uint64
	Confirm(done func(isConfirmed bool))
	IsConfirmedSince(startTime uint64) bool
	IsLeasedAt(moment time.Duration) bool
	IsConfirmationOverdue() bool
	// Learn calls done once the updates may be joined, which can be at once. It may drop them.
	Learn(source *Endpoint, updates []section.Update, groups order.Groups, done func())
	// LearnAtOnce is Learn for updates of two-tile strips. It reports whether they may be joined now, and otherwise drops them.
	LearnAtOnce(source *Endpoint, updates []section.Update) bool
	// PrefetchStrip loads what LearnAtOnce reads for a strip.
	PrefetchStrip(*section.Strip)
	// PrepareLearning reports that the neighbour on a strip is committing a write to it.
	PrepareLearning(*section.Strip)
	// HasPendingWrites reports that a write to an overlap waits for a remote backup.
	HasPendingWrites(*topology.LocalOverlap) bool
	// HasUncommittedCells reports that an overlap has a cell which is only in the log of another neighbour.
	// CommitShownCells calls done once all such cells have committed, or have failed to.
	HasUncommittedCells(*topology.LocalOverlap) bool
	CommitShownCells(done func(isCommitted bool))
	// HandleSynchronized reports that the tile holds all that an overlap's neighbour held at some time in this owner epoch.
	HandleSynchronized(*topology.LocalOverlap)
	// GetTree returns a strip's tree, and HandleTree reports that a neighbour may have changed it.
	GetTree(*section.Strip) *StripTree
	HandleTree(*section.Strip)
	// HandleExhaustion reports that an overlap has used all versions of this owner epoch.
	HandleExhaustion()
}

// Tile holds the endpoints of one owner epoch of a tile.
type Tile struct {
	// Endpoints is parallel to the tile's overlaps.
	Endpoints []*Endpoint

	engine     *Engine
	section    *section.Tile
	tracker    *order.Tracker
	owner      Owner
	ownerEpoch uint64
	// comparesUntil holds, for each strip, the end of its lossDuration.
	comparesUntil []time.Duration
	// isRenewing is set while a confirmation runs for the lease. offering lists the endpoints that wait for it.
	isRenewing, isRemoved bool
	offering              []*Endpoint
	// renewalFailedAt is the node time at which such a confirmation last failed, or 0.
	renewalFailedAt time.Duration
}

// AddTile starts the exchanges of a tile that the node now serves.
func (g *Engine) AddTile(content *section.Tile, tracker *order.Tracker, owner Owner) *Tile {
	t := &Tile{engine: g, section: content, tracker: tracker, owner: owner, ownerEpoch: owner.OwnerEpoch()}
	t.comparesUntil = make([]time.Duration, len(content.Strips))
	for _, overlap := range content.Overlaps {
		t.Endpoints = append(t.Endpoints, t.newEndpoint(overlap))
	}
	return t
}

func (t *Tile) newEndpoint(overlap *topology.LocalOverlap) *Endpoint {
	g := t.engine
	e := &Endpoint{
		Overlap: overlap, engine: g, tile: t, neighbour: g.getNeighbour(overlap.NeighbourID), side: getSide(overlap),
		backlog: reconcile.NewBacklog(t.section.ListStrips(overlap)), nextID: 1, versions: newVersions(overlap.IsCoordinator, t.ownerEpoch+overlap.OwnerEpochOffset),
	}
	e.ticket.Flow = e
	g.Clock.Init(&e.retryTimer, e.handleTimeout)
	g.Clock.Init(&e.lazyTimer, e.probe)
	g.Clock.Init(&e.stepTimer, e.continueStep)
	if g.bySide[e.side], e.opposite = e, g.bySide[e.side.Opposite()]; e.opposite != nil {
		e.opposite.opposite = e
	}
	e.neighbour.addEndpoint(e)
	e.reset()
	e.backlog.AddRecentWrites(g.Clock)
	return e
}

// Remove ends the tile's exchanges, and its open reads as unsettled. Its subscriptions must be cancelled.
func (t *Tile) Remove() {
	t.isRemoved = true
	for _, e := range t.Endpoints {
		e.failReads()
		e.reset()
		e.lazyTimer.Stop()
		e.neighbour.removeEndpoint(e)
		if delete(t.engine.bySide, e.side); e.opposite != nil {
			e.opposite.opposite, e.opposite = nil, nil
		}
	}
}

// Delivery tells how an update reaches the other tiles of its strip.
type Delivery uint8

const (
	// DeliveryByOverlap leaves the update to the overlaps.
	DeliveryByOverlap Delivery = iota
	// DeliveryByOwnBroadcast follows a write of this tile. Unless an overlap is watched, the
	// cell then waits for its next message or probe. An earlier comparison would double the cost of a write (journal/decisions/mixing.md).
	DeliveryByOwnBroadcast
	// DeliveryByRelayedBroadcast is the same for another tile's write.
	DeliveryByRelayedBroadcast
)

// Join joins a durable update into its cell, and adds a change to the backlog of each overlap that carries the cell.
func (t *Tile) Join(update section.Update, delivery Delivery) { t.join(update, nil, nil, delivery) }

// JoinMarked is Join for the updates of a broadcast, which has groups.
func (t *Tile) JoinMarked(updates []section.Update, groups order.Groups, delivery Delivery) {
	for _, update := range updates {
		t.join(update, groups, nil, delivery)
	}
	for _, group := range groups {
		t.tracker.Find(group.Strip).RecordComplete(group.Marks)
	}
}

func (t *Tile) join(update section.Update, groups order.Groups, source *Endpoint, delivery Delivery) (isChanged bool) {
	update.Resolve()
	c, now := update.Cell, t.engine.Clock.Now
	previous, isChanged := t.engine.Store.Join(update)
	if isChanged {
		t.tracker.Find(c.Strip).RecordJoin(c, previous, groups.Find(c.Strip))
	}
	if c.Register().GetFloor() > update.Register.GetFloor() && (previous.IsEmpty() || !c.Field.SupersedesOwn) {
		// Tiles that have removed the purged cell get no floor from the broadcast, so their register differs from this one.
		// No reading's delta has a floor, and only the first after a purge needs the overlaps.
		delivery = DeliveryByOverlap
	}
	for _, index := range c.Strip.OverlapIndexes {
		switch e := t.Endpoints[index]; {
		case e == source && c.Register() == update.Register:
			e.backlog.Remove(c)
		case e == source:
			e.backlog.Add(c, update.Register, false, now)
			e.backlog.SetBaseline(c, update.Register)
			e.hasUnsentCells = true
		case isChanged:
			e.addChange(c, previous, delivery)
		}
	}
	return isChanged
}

// addChange adds c to the backlog. A broadcast reaches both sides of an overlap, so if one is watched from another node, the
// other pushes its digest. That takes one message less than the watcher's round, which follows only if the push is late.
func (e *Endpoint) addChange(c *section.Cell, previous cell.Register, delivery Delivery) {
	now, isLazy, isWatched := e.engine.Clock.Now, delivery != DeliveryByOverlap, len(e.subscriptions) > 0
	if isLazy && now < e.tile.comparesUntil[c.Strip.Index] && !c.Strip.IsContended(c, now) {
		e.scheduleComparison(lossTimeout)
	}
	switch {
	case c.Strip.IsContended(c, now) && (isLazy || !isPurge(c.Register(), previous)):
		isLazy = true
		e.scheduleComparison(lazyTimeout)
	case isLazy && c.Register().IsEmpty():
		// A purged cell is removed only once it has left the backlog.
		e.scheduleComparison(lazyTimeout)
	case !isLazy || e.opposite != nil || isWatched == e.received.HasReaders:
	case !isWatched:
		isLazy = false
	case delivery == DeliveryByRelayedBroadcast:
		e.backlog.Add(c, previous, true, now)
		e.lazyTimer.SetNoLaterThan(now + e.neighbour.peer.RoundTrip.GetTimeout(0))
		return
	}
	e.backlog.Add(c, previous, isLazy, now)
	e.hasUnsentCells = e.hasUnsentCells || !isLazy
	e.markDirty()
}

// isPurge reports that register has a higher floor than previous, and no further write. No collector broadcasts such a change.
func isPurge(register, previous cell.Register) bool {
	for range register.ListGainedOrigins(previous) {
		return false
	}
	return register.GetFloor() > previous.GetFloor()
}

// scheduleComparison lets the participant wait half as long again, so that one exchange serves both sides.
func (e *Endpoint) scheduleComparison(timeout time.Duration) {
	if !e.Overlap.IsCoordinator {
		timeout += timeout / 2
	}
	e.lazyTimer.SetNoLaterThan(e.engine.Clock.Now + timeout)
}

// Promote makes the overlaps deliver a cell that a broadcast could not.
func (t *Tile) Promote(c *section.Cell) {
	for _, overlap := range c.Strip.Overlaps {
		e := t.Endpoints[overlap.Index]
		e.backlog.Promote(c)
		e.markDirty()
	}
}

// CompareDigests ends the assumption that the neighbours on strip have received the same broadcasts as the tile.
func (t *Tile) CompareDigests(strip *topology.LocalStrip) {
	t.comparesUntil[strip.Index] = t.engine.Clock.Now + lossDuration
	for _, overlap := range strip.Overlaps {
		if e := t.Endpoints[overlap.Index]; e.backlog.HasLazyCells() {
			e.scheduleComparison(lossTimeout)
		}
	}
}

func (t *Tile) isLeased() bool { return t.owner.IsLeasedAt(t.engine.Clock.Now) }

// isUnconfirmed reports that a renewal of the lease has failed, and that no backup has granted one since.
func (t *Tile) isUnconfirmed() bool {
	return t.renewalFailedAt != 0 && !t.isRemoved && !t.owner.IsLeasedAt(t.renewalFailedAt)
}

// renewLease starts one confirmation for all watches of the tile.
func (t *Tile) renewLease() {
	if t.isRenewing {
		return
	}
	t.isRenewing = true
	t.owner.Confirm(func(isConfirmed bool) {
		if !isConfirmed {
			t.renewalFailedAt = t.engine.Clock.Now
		}
		endpoints := t.offering
		t.isRenewing, t.offering = false, nil
		for _, e := range endpoints {
			e.isOffering = false
			if e.markDirty(); isConfirmed && !t.isRemoved {
				e.offerAgreed()
			}
		}
	})
}
