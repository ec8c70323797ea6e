// Package purge frees a tile's deleted keys. It commits the cutoffs and watermarks that package agreement passes between
// tiles, purges the keys that the tile has deleted, and lets package section remove purged cells. For a delete at
// timestamp 100 by tile A, on a strip that it shares with B:
//
//	A        the delete is older than the delay, so A raises the tree's target to 120
//	A, B     each commits RecordWatermark(cutoff 120), and from then on writes only above 120
//	B -> A   Bound(120), with a view whose digest matches; A now holds every write up to 120
//	A        logs the cells that it has learned so far, and then RecordWatermark(watermark 120)
//	B -> A   Bound(CommonWatermark 120), once B has done the same; no further write can be concurrent with the delete
//	A        commits a floor in place of the register, which spreads like a write
//	A, B     each removes the cell once its own watermark covers the floor
//
// Invariants: no write gets a timestamp at or below a cutoff that is in the log, and a watermark enters the log after
// every cell that it covers.
package purge

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// ticksPerDelay is how often in the purge delay a tile with garbage acts, and repeats its requests.
	ticksPerDelay = 20
	// A delete waits for the delay, for the strip's next target, and for two passes over its spanning tree. Those take seconds on a
	// strip of more than maxShortStripSize tiles, which therefore has longStripTargetsPerDelay targets in each delay, not one.
	maxShortStripSize, longStripTargetsPerDelay = 32, 4
	// maxEntryCount is the number of superseded entries in a register above which a write replaces them with a floor.
	maxEntryCount = 3
	// maxCellSerial leaves a tile time to get a new owner epoch, which numbers its cells anew.
	maxCellSerial = 1 << 31
)

// Owner is a tile during one owner epoch, as its Purger sees it. replication.Owner documents the first three methods.
type Owner interface {
	CheckWritable() error
	GetCheckedWallClock(maxAge time.Duration) uint64
	Reload()
	// AppendRecord adds a record to the log. done receives nil if it has committed.
	AppendRecord(record []byte, done func(error))
	// NewTree is agreement.Tile.NewTree.
	NewTree(strip *section.Strip, cutoff uint64, lacksCells bool) *agreement.StripTree
	// CountLearnedCells returns how many cells the tile has shown ahead of its log, and how many of those it has appended since.
	CountLearnedCells() (shownCount, loggedCount uint64)
	// MayShowUnloggedCells reports that some of those cells may belong to a strip.
	MayShowUnloggedCells(*section.Strip) bool
	// LogLearnedCells appends some of the shown cells that the log lacks.
	LogLearnedCells()
	// InspectBacklog returns an overlap's reconcile.Backlog.CountDueCells, and whether its neighbour fails to answer.
	InspectBacklog(overlapIndex int) (cellCount int, isFailing bool)
	// IsInUse reports that a purged cell must not be removed yet.
	IsInUse(*section.Cell) bool
	// PublishPurge joins a committed purge, and sends it to the other tiles.
	PublishPurge(section.Update)
	// HandleCutoff reports that a joining strip has committed a cutoff, possibly with the end of its join.
	HandleCutoff()
}

// Purger holds the cutoffs of one tile. Between Start and Stop it also purges.
type Purger struct {
	// IgnoresCommonWatermark is that of node.Config.
	IgnoresCommonWatermark func() bool

	// strips is parallel to the tile's.
	strips []stripState
	tile   *section.Tile
	// owner is nil unless the purger runs.
	owner Owner
	clock *timer.Clock
	delay time.Duration

	timer          timer.Timer
	polledAt       time.Duration
	isSweepPending bool
}

// NewPurger returns the purger of a tile whose log is about to be loaded.
func NewPurger(tile *section.Tile) *Purger {
	return &Purger{tile: tile, strips: make([]stripState, len(tile.Strips))}
}

// Start begins to purge the keys whose delete is older than delay.
func (p *Purger) Start(owner Owner, clock *timer.Clock, delay time.Duration) {
	p.owner, p.clock, p.delay, p.tile.OnGarbage = owner, clock, delay, p.Schedule
	clock.Init(&p.timer, p.advance)
	for _, strip := range p.tile.Strips {
		if p.IsJoining(strip) {
			p.GetTree(strip).Poll()
			p.HandleTree(strip)
		}
		if strip.HasGarbage() {
			p.Schedule()
		}
	}
}

// Stop ends the purge. The outcomes of pending records are then ignored.
func (p *Purger) Stop() {
	p.owner = nil
	p.timer.Stop()
}

func (p *Purger) getTick() time.Duration { return p.delay / ticksPerDelay }

// Schedule makes the purger look at every strip within a tick.
func (p *Purger) Schedule() {
	if p.owner != nil && !p.timer.IsArmed() {
		p.timer.SetAfter(p.getTick())
	}
}

// AddFloor returns the delta of a write with a floor in place of the old entries of previous, if that has many. It
// always keeps the floor of previous, which may be learned and not yet in the log.
func (p *Purger) AddFloor(strip *section.Strip, previous, delta cell.Register) cell.Register {
	if previous.IsSingleValue() {
		return delta
	}
	floor := previous.GetFloor()
	if summary := previous.Summarize(); summary.EntryCount-summary.LiveCount > maxEntryCount {
		floor, p.strips[strip.Index].hasLongRegister = max(floor, strip.Watermark), true
		p.Schedule()
	}
	return delta.RaiseFloor(floor)
}

func (p *Purger) advance() {
	isPollDue, isBusy := p.clock.Now-p.polledAt >= p.getTick(), false
	if isPollDue {
		p.polledAt = p.clock.Now
	}
	for _, strip := range p.tile.Strips {
		s := &p.strips[strip.Index]
		if strip.NeedsWatermark() || s.hasLongRegister {
			p.raiseTarget(strip, s)
		}
		if s.tree != nil {
			if p.advanceTree(strip, s); isPollDue {
				s.tree.Poll()
			}
			if strip.RaisePurgeLimit(s.tree.GetCommonWatermark()); p.IgnoresCommonWatermark != nil && p.IgnoresCommonWatermark() {
				strip.RaisePurgeLimit(strip.Watermark)
			}
			isBusy = isBusy || s.tree.IsPending() || s.tree.GetWatermark() > strip.Watermark
		}
		isBusy = isBusy || strip.HasGarbage() || s.hasLongRegister || p.IsJoining(strip)
		if strip.NextSerial > maxCellSerial {
			p.owner.Reload()
		}
	}
	if p.sweepStrips(); isBusy {
		p.Schedule()
	}
}
