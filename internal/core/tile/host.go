// Package tile serves the tiles that a node owns: writes, reads, watches, the cells that a tile learns from others, and log rewrites.
//
// A node stores only the logs of its replicas. It builds a tile's content from the log when it becomes the tile's owner, and drops
// it when it stops being that. A new kind of record needs an entry in recordHandlers and a step in logRewriter, and a new reason
// to refuse a write an entry in writeChecks.
package tile

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/admission"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/definitions"
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Node is what the tiles need from the node that runs them.
type Node interface {
	// NewNotOwnerError refuses a request for a tile that the node does not serve, with the reason.
	NewNotOwnerError(tile *topology.LocalTile) *Error
	// ClaimOwnerEpoch reports whether an owner epoch that begins is above all that the node knows of. If not, it ends it.
	ClaimOwnerEpoch(tile cell.TileID, ownerEpoch uint64) bool
	// HandleDeactivation follows the end of an owner epoch.
	HandleDeactivation(tile cell.TileID)
	// HandleDepartureCompletion follows a change of a tile's wire.TileReport.DepartureRevision.
	HandleDepartureCompletion()
	// IsDirectoryDisputed reports that the replicas may hold cells which are not the cluster's.
	IsDirectoryDisputed() bool
	// IsLatched reports that the process's version.Latch is set.
	IsLatched() bool
	IsStopped() bool
	// Fail stops the node.
	Fail(err error)
}

// Options holds what a Host shares with the rest of its node.
type Options struct {
	Settings
	Node      Node
	Clock     *timer.Clock
	Random    *rand.Rand
	Installed *definitions.Installer
	Store     *section.Store
	Link      *link.Link
	Logs      *replication.Host
	Directory *directory.Directory
	Engine    *agreement.Engine
	Memory    *memory.Ledger
	// HeartbeatInterval is that of replication.Options.
	HeartbeatInterval time.Duration
	// CheckOffset shifts the watches' checks. It is random, so that nodes do not check together.
	CheckOffset time.Duration
}

// Host holds the tiles that one node serves, and the queues that they share.
type Host struct {
	Options
	Broadcaster *gossip.Broadcaster

	tiles map[cell.TileID]*ownedTile
	// closedTiles takes the place of tiles during a restore.
	closedTiles map[cell.TileID]*restore.ClosedTile
	// replicaViews holds the cells of tiles that were recently read from their replicas.
	replicaViews []*replicaView
	// definitionTimes holds the node time since which the node has had a definition of each tile with a reused name.
	definitionTimes map[cell.TileID]time.Duration
	// finalizedAt is the node time at which this process first had a cluster version with version.ClaimRoutes.
	// hasSeenFinalization reports that it had one with version.Claims before, and so did not start after the finalization.
	finalizedAt         time.Duration
	hasSeenFinalization bool
	// acceptedLosses holds lostWrites.acceptedTimestamp for the later owner epochs of this process.
	acceptedLosses map[cell.TileID]uint64
	// lostTimestamps holds the lossEvidence.timestamp of each tile's last Host.AcceptDataLoss, for MakeLossRecords.
	lostTimestamps map[cell.TileID]uint64
	// ttlStarts maps a topology.Field.TTLStartMs to the wall clock's time at which it reached a tile of this process, if that was lower.
	ttlStarts map[uint64]uint64
	// isLatched follows the version.Latch.
	isLatched bool
	isLeaving bool

	pendingWrites admission.Queue
	prefetcher    writePrefetcher
	auditor       auditor
	pages         pageQueue
	listings      []*listing
	snapshotPacer snapshotPacer
	// sharedCells holds the long results of listCells and listChanges, until DropSharedCells.
	sharedCells map[overlapContent][]Cell
	// phaseOverlapCounts holds the number of watched overlaps in each phase.
	phaseOverlapCounts []int

	// counters holds the fields of Statistics that count events.
	counters Statistics
	// The rest are scratch buffers.
	record, markedRecord, compressed, key, out []byte
	changedUpdates                             []section.Update
}

// NewHost returns a host with no tiles.
func NewHost(options Options) *Host {
	h := &Host{Options: options, tiles: map[cell.TileID]*ownedTile{}, sharedCells: map[overlapContent][]Cell{}}
	h.closedTiles = map[cell.TileID]*restore.ClosedTile{}
	h.acceptedLosses, h.lostTimestamps = map[cell.TileID]uint64{}, map[cell.TileID]uint64{}
	h.ttlStarts = map[uint64]uint64{}
	h.Broadcaster = gossip.NewBroadcaster(h.Directory, h.Link, h.Clock, (*relay)(h), h.Random.Uint64())
	h.Broadcaster.UsesHints = h.DisableShortcuts
	h.snapshotPacer.queues = map[snapshotQueueKey][]waitingSnapshot{}
	h.Clock.Init(&h.snapshotPacer.timer, h.admitNextSnapshot)
	h.auditor.host = h
	return h
}

// Start begins the periodic audit of the digests.
func (h *Host) Start() { h.auditor.start() }

// NewStateMachine returns an empty tile, for an owner epoch that loads its log.
func (h *Host) NewStateMachine(definition *topology.LocalTile) replication.StateMachine {
	if h.Installed.State.IsRestoring() {
		return restore.NewClosedTile(definition.ID, (*closedTileHost)(h))
	}
	return h.newOwnedTile(definition)
}

// Owns reports whether the node serves tile, with any definition.
func (h *Host) Owns(tile cell.TileID) bool { return h.tiles[tile] != nil }

// OwnsAny reports whether the node serves a tile.
func (h *Host) OwnsAny() bool { return len(h.tiles) > 0 }

// IsServing reports whether the node believes that it owns tile, which may be nil. A deposed owner may believe so too.
func (h *Host) IsServing(tile *topology.LocalTile) bool { return tile != nil && h.getTile(tile) != nil }

// getTile returns nil unless the node serves the tile with this definition.
func (h *Host) getTile(definition *topology.LocalTile) *ownedTile {
	if t := h.tiles[definition.ID]; t != nil && t.section.LocalTile == definition && !h.Installed.State.IsRestoring() {
		return t
	}
	return nil
}

func (h *Host) listOwnedTiles() iter.Seq[*ownedTile] {
	return func(yield func(*ownedTile) bool) {
		for _, tile := range h.Installed.Local.Tiles {
			if t := h.tiles[tile.ID]; t != nil && !yield(t) {
				return
			}
		}
	}
}

// FollowTopology makes the owned tiles follow the installed topology, and reloads those whose definition it replaces.
func (h *Host) FollowTopology() {
	h.recordTTLStarts()
	for t := range h.listOwnedTiles() {
		t.followClusterVersion()
		t.followDeparture()
		if t.needsReload() {
			t.Reload()
		}
	}
	h.openClosedTiles()
}

// Advance takes one step of the reads that build long results.
func (h *Host) Advance() {
	h.Engine.EndOverdueReads()
	h.pages.advance(maxFlushPageCells)
	h.advanceListings()
}

// HasWork reports that Advance has more to do.
func (h *Host) HasWork() bool { return len(h.pages.reads)+len(h.listings) > 0 }

// BeginLeave seals the tiles' strips for a shutdown, and keeps them sealed.
func (h *Host) BeginLeave() {
	h.isLeaving = true
	for t := range h.listOwnedTiles() {
		t.sealStrips()
	}
}

// Stop ends the open reads of a node that has stopped its logs.
func (h *Host) Stop() {
	for _, view := range h.replicaViews {
		view.finishReads(h.Node.NewNotOwnerError(view.section.LocalTile))
	}
	h.pages.advance(math.MaxInt)
	for len(h.listings) > 0 {
		h.advanceListings()
	}
}
