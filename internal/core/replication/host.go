package replication

import (
	"cmp"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/health"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// StateMachine is the state of a tile that this node is about to own, or owns.
type StateMachine interface {
	// Load applies the next adopted records, and does not retain them. After an error the node leaves the tile to
	// others until the cluster state changes.
	Load(records []byte) error
	// Activate reports that the loaded records have committed, and that the tile may be served.
	Activate(*Owner)
	// PrepareSend may call Append. It runs after each change of the log or its replicas. hasRecords reports
	// that records are about to leave anyway.
	PrepareSend(hasRecords bool)
	// PrepareHeartbeat may call Append. The records then leave in place of a heartbeat.
	PrepareHeartbeat()
	// PrepareHandover may call Append for the last time.
	PrepareHandover()
	// Deactivate follows Activate. Every pending record and confirmation then fails.
	Deactivate()
}

// Seed is the beginning of a log that does not exist yet.
type Seed struct {
	Records []byte
	// MinNumber is a lower bound for the number of the first epoch.
	MinNumber uint64
}

// Application is the node as replication sees it.
type Application interface {
	// CanLoad reports whether the node has the present definition of a tile that is placed on it.
	CanLoad(cell.TileID) bool
	NewStateMachine(cell.TileID) StateMachine
	// GetSeed runs at a tile's preferred node while no replica has a log. It is repeated until
	// waitReason, which says what it waits for, is empty.
	GetSeed(cell.TileID) (seed Seed, waitReason string)
	// ObserveOwner reports another node that serves a tile.
	ObserveOwner(tile cell.TileID, node topology.NodeID, ownerEpoch uint64)
	// ReportSuspicion makes the other replicas of a tile check its owner.
	ReportSuspicion(cell.TileID)
	// ReportDelayedElection reports that the first round of an election has given a tile no owner.
	ReportDelayedElection(cell.TileID)
	// ReadMinEpoch passes done the minimum epoch of a tile, if this node is the controller and can confirm that after the call.
	ReadMinEpoch(tile cell.TileID, done func(minEpoch uint64))
	// IsNewNode reports that, by the cluster state, no controller has confirmed the state of node since it was added.
	IsNewNode(node topology.NodeID) bool
	// HandleFork reports that a replica on peer is of another history. If mustYield, the node must serve its directory no longer.
	HandleFork(peer *topology.Peer, mustYield bool)
	// Fail reports that the node cannot go on.
	Fail(err error)
}

// Options holds what a Host works with; node.Config documents the settings.
type Options struct {
	Topology    *topology.Local
	Logger      *slog.Logger
	Application Application
	Clock       *timer.Clock
	Link        *link.Link
	Disk        *groupcommit.Writer
	Health      *health.Monitor
	Memory      *memory.Ledger
	Random      *rand.Rand
	Nonce       uint64
	// TestRefusal, unless nil, dials the client port of a node. It calls done later, as an input.
	TestRefusal   func(node *topology.Peer, done func(isRefused bool))
	RunInParallel func(task func())

	ChangeRetention                                     time.Duration
	ChangeRetentionBytes                                int64
	CoreCount                                           int
	MinPreloadBytes, MinStandbyBytes                    uint64
	FailureTimeout, HeartbeatInterval                   time.Duration
	RecreateLostLogs, TrustLocalDisk, SendToBothBackups bool
	// HasLostState, unless nil, reports that the cluster state has been restored, or has lost its log, since the process started.
	HasLostState func() bool
	// HasCurrentState, unless nil, reports that a controller has confirmed the node's cluster state since the process started.
	HasCurrentState func() bool
}

// Counters counts events since the node started.
type Counters struct {
	// FailoverCount counts the tiles taken from another node without a handover, and HandoverCount those with one.
	AbortCount, FailoverCount, HandoverCount uint64
	// ChangeCounts is by ChangeCause.
	ChangeCounts [ChangeCauseCount]uint64
	// BackupAppendCount counts the appends that the node has received.
	BackupAppendCount uint64
}

// Host holds the replicas of one node.
type Host struct {
	Options
	compressedPages compressedPages
	// unfinishedStandbyStepAt is the time of the standbys' last step if that has left records to load, and otherwise 0.
	unfinishedStandbyStepAt time.Duration
	Counters
	Retained *retention.Store
	// IsBusy reports that the machine is short of CPU time; see busy_node.go.
	IsBusy bool

	self stored.Process
	// diskID identifies the data directory. hasReplayed reports that this held an entry of a replica, or its ID.
	diskID      uint64
	hasReplayed bool
	// isDiskUnconfirmed follows stored.EntryDiskUnconfirmed.
	isDiskUnconfirmed bool
	// isStateRestored is nil unless MarkAsCopy has run.
	isStateRestored func() bool
	hasRaisedFence  bool
	// pairedVoters is the next result of TakePairedVoters.
	pairedVoters map[string][]topology.NodeID
	// isFrozen holds the tiles between Freeze and Thaw.
	isFrozen map[cell.TileID]bool
	// logs and contacts are in order of creation, which keeps the node deterministic.
	logs           []*Log
	logsByTile     map[cell.TileID]*Log
	contacts       []*contact
	contactsByNode map[topology.NodeID]*contact
	// firstChangeCount exceeds the ownChangeCount of every removed contact. If its node is added again, a count that began at 0
	// could match an earlier acknowledgement, and so confirm a deposed owner.
	firstChangeCount uint64

	// designatedBackups caches the results of designateBackups for the present topology.
	designatedBackups map[cell.TileID]designation
	busyShares        busyShares

	// dirtyLogs and dirtyContacts have something to do in the next Flush.
	dirtyLogs     []*Log
	dirtyContacts []*contact
	loading       []*election
	preloadTimer  timer.Timer
	// standbyTimer is armed while a backup has a large log.
	standbyTimer timer.Timer
	// flushedAt is the time of the latest Flush.
	flushedAt time.Duration
	handoverSlots
	returnShare returnShare
	shedder
	electionWindow
	flushCount uint64
	startedAt  time.Duration
	// pendingBytes is the length of the uncommitted records of all owned tiles.
	pendingBytes                    uint64
	isStarted, isLeaving, isFounder bool
	hasStagedData                   bool
	// loadingBytes is MemoryCount.LoadingBytes, with the reservations since the count.
	loadingBytes int64

	clockCheck

	ownerWrites *groupcommit.Waiters[ownerWrite]
	pendingAcks *groupcommit.Waiters[pendingAck]

	nextLagNoticeAt time.Duration

	// data and message are scratch buffers.
	data, message []byte
}

// NewHost returns a host without replicas, which waits for Replay and Start.
func NewHost(options Options) *Host {
	options.Memory = cmp.Or(options.Memory, new(memory.Ledger))
	h := &Host{
		Options: options, self: stored.Process{Node: options.Topology.Self.ID, Nonce: options.Nonce},
		logsByTile: map[cell.TileID]*Log{}, contactsByNode: map[topology.NodeID]*contact{}, designatedBackups: map[cell.TileID]designation{},
	}
	h.ownerWrites, h.pendingAcks = groupcommit.NewWaiters(h.Disk, ownerWrite.complete), groupcommit.NewWaiters(h.Disk, pendingAck.send)
	h.Clock.Init(&h.preloadTimer, h.advancePreloads)
	h.Clock.Init(&h.standbyTimer, h.advanceStandbys)
	h.Clock.Init(&h.sheddingTimer, h.runSheddingRound)
	h.Retained = retention.NewStore(retention.Options{
		Replicas: (*retainedReplicas)(h), Clock: h.Clock, Link: h.Link, Disk: h.Disk, Memory: h.Memory, Logger: h.Logger,
		Duration: h.ChangeRetention, MaxBytes: h.ChangeRetentionBytes,
	})
	h.Clock.Init(&h.slotTimer, func() {})
	h.initClockCheck()
	return h
}

// GetLog returns the node's replica of a tile, and creates an empty one on first use.
func (h *Host) GetLog(tile cell.TileID) *Log {
	l := h.logsByTile[tile]
	if l == nil {
		l = newLog(h, tile)
		h.logs, h.logsByTile[tile] = append(h.logs, l), l
	}
	return l
}

// Replay performs a stored entry.
func (h *Host) Replay(entry *stored.Entry) error {
	switch h.hasReplayed = true; entry.Type {
	case stored.EntryDisk:
		h.diskID = entry.DiskID
	case stored.EntryDiskUnconfirmed, stored.EntryDiskConfirmed:
		h.isDiskUnconfirmed = entry.Type == stored.EntryDiskUnconfirmed
	case stored.EntryRetainTrimmed, stored.EntryRetainData, stored.EntryRetainOnly:
		log := &h.GetLog(entry.Tile).log
		return h.Retained.Replay(entry, stored.Span{Start: log.start, End: log.end})
	default:
		return h.GetLog(entry.Tile).apply(entry)
	}
	return nil
}

// Start looks for the owner of each tile. isFounder reports that the process ran before the cluster was created.
func (h *Host) Start(isFounder bool) {
	h.startedAt, h.isStarted, h.isFounder = h.Clock.Now, true, isFounder
	// A directory of format 2 keeps the ID 0, under which the headers of that format list it.
	if !h.hasReplayed {
		h.RenewDiskID()
		if h.isDiskUnconfirmed = !isFounder; h.isDiskUnconfirmed {
			h.Disk.Append(&stored.Entry{Type: stored.EntryDiskUnconfirmed})
		}
	}
	h.Retained.Start()
	h.addPlacedLogs()
	h.renewBaselinesSoon()
	for _, l := range h.logs {
		// The previous process may have granted a lease just before it ended.
		l.mayHaveGranted = true
		l.stagingArea = pagedLog{}
		l.followTopology()
	}
}

// HandleMessage handles a message of this package.
func (h *Host) HandleMessage(message link.Message) error {
	if message.Type == wire.TypeMinEpochQuery || message.Type == wire.TypeMinEpochAnswer {
		return h.handleMinEpochMessage(message)
	}
	from := h.getContact(message.Peer.ID)
	if from == nil {
		return nil
	}
	switch sender := (sender{from, message.Nonce}); message.Type {
	case wire.TypeProbe:
		return sender.handleProbe(message.Body)
	case wire.TypeProbeReply:
		return sender.handleProbeReply(message.Body)
	case wire.TypeLagNotice:
		from.receivedLag.renew(h)
		from.recordLagNotice()
		return nil
	case wire.TypeOverloadNotice:
		return from.handleOverloadNotice(message.Body)
	case wire.TypeSpareCPUTime:
		from.hasSpareCPUTimeUntil = h.Clock.Now + minRoomDuration
		return nil
	case wire.TypeBusyShare:
		return from.handleBusyShare(message.Body)
	case wire.TypeAppend:
		return h.handleAppend(sender, message.Body)
	case wire.TypeAppendAck:
		return h.handleAppendAck(sender, message.Body)
	case wire.TypeQuery:
		return h.handleQuery(sender, message.Body)
	case wire.TypeAnswer:
		return h.handleAnswer(sender, message.Body)
	case wire.TypeFetch:
		return h.handleFetch(sender, message.Body)
	case wire.TypeFetchReply:
		return h.handleFetchReply(sender, message.Body)
	case wire.TypeRetainedFetch:
		return h.Retained.HandleFetch(message)
	case wire.TypeRetainedReply:
		return h.Retained.HandleReply(message)
	default:
		return codec.ErrMalformed
	}
}

// HandleRestart checks a node whose datagrams carry a new nonce.
func (h *Host) HandleRestart(node topology.NodeID) {
	if c := h.contactsByNode[node]; c != nil {
		c.beginProbing()
		h.renewBaselinesSoon()
	}
}

// Flush queues new records for the disk, and sends what the other replicas should get now.
func (h *Host) Flush() {
	h.flushCount++
	h.admitElections()
	h.advanceLoads()
	// Flushing a log may mark another.
	for index := 0; index < len(h.dirtyLogs); index++ {
		l := h.dirtyLogs[index]
		if l.owner != nil {
			l.owner.flush()
		}
		l.isDirty = false
	}
	for _, c := range h.dirtyContacts {
		c.flush()
	}
	h.dirtyLogs, h.dirtyContacts = h.dirtyLogs[:0], h.dirtyContacts[:0]
}

// IsLoading reports that Flush must run again at once.
func (h *Host) IsLoading() bool { return len(h.loading) > 0 }

// Stop ends every ownership, and fails the uncommitted records with cause.
func (h *Host) Stop(cause error) {
	for _, l := range h.logs {
		l.becomeBackup(cause)
	}
}

// RenewDiskID makes the node's voters count as wiped after a restart. An election that needs one then needs the controller.
func (h *Host) RenewDiskID() { h.SetDiskID(h.Random.Uint64() | 1) }

// SetDiskID is RenewDiskID with a given ID.
func (h *Host) SetDiskID(diskID uint64) {
	h.diskID = diskID
	h.Disk.Append(&stored.Entry{Type: stored.EntryDisk, DiskID: h.diskID})
}

// CountBytes returns the memory that the logs hold.
func (h *Host) CountBytes() (total uint64) {
	for _, l := range h.logs {
		total += l.log.getLength()
	}
	return total
}

// CountCapturedBytes is CountBytes with the staging areas and the retained logs, which a checkpoint holds too.
func (h *Host) CountCapturedBytes() uint64 {
	total := h.CountBytes() + uint64(h.Retained.CountBytes())
	for _, l := range h.logs {
		total += l.stagingArea.getLength()
	}
	return total
}

// ListStoredTiles returns the tiles whose replica is not empty.
func (h *Host) ListStoredTiles() (tiles []cell.TileID) {
	for _, l := range h.logs {
		if !l.holdsNothing() {
			tiles = append(tiles, l.tile)
		}
	}
	return tiles
}

// CountPendingBytes returns the length of the uncommitted records of all owned tiles.
func (h *Host) CountPendingBytes() uint64 { return h.pendingBytes }

// Capture returns entries that recreate the present replicas. Any goroutine may iterate over them later.
// Flush must have run since the last Owner.Append.
func (h *Host) Capture() iter.Seq[*stored.Entry] {
	// An empty disk has no ID before Start, and a stored 0 would be that of a format 2 disk.
	hasDiskID, diskID, isDiskUnconfirmed := h.isStarted || h.hasReplayed, h.diskID, h.isDiskUnconfirmed
	logs := h.logs
	if !hasDiskID {
		// GetLog creates empty logs, as for a refused read. The replay of their entries would also leave the ID 0.
		logs = slices.DeleteFunc(slices.Clone(logs), func(l *Log) bool { return l.holdsNothing() && l.fence.Number == 0 })
	}
	tiles, clones, byteCount := make([]cell.TileID, len(logs)), make([]replica, len(logs)), h.CountBytes()
	for index, l := range logs {
		tiles[index], clones[index] = l.tile, l.replica
		clones[index].log, clones[index].stagingArea = l.log.clone(), l.stagingArea.clone()
	}
	return func(yield func(*stored.Entry) bool) {
		if hasDiskID && !yield(&stored.Entry{Type: stored.EntryDisk, DiskID: diskID}) ||
			isDiskUnconfirmed && !yield(&stored.Entry{Type: stored.EntryDiskUnconfirmed}) {
			return
		}
		buffer := make([]byte, 0, min(checkpointChunkSize, byteCount))
		for index := range clones {
			if !clones[index].visitEntries(tiles[index], buffer, yield) {
				return
			}
		}
	}
}
