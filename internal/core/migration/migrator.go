package migration

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// releaseInterval is how often the holder of a frozen replica asks whether it is still needed.
const releaseInterval = time.Second

// The second byte of a wire.TypeMigration message.
//
//	| kindQuery: 1 |
//	| kindFetch: 1 | offset: v |
//	| kindReply: 1 | summary | nonces | offset: v | log bytes ...
//	| kindReleaseRequest: 1 |
//	| kindRelease: 1 |
const (
	kindQuery = iota + 1
	kindFetch
	kindReply
	kindReleaseRequest
	kindRelease
)

// Host is the node as its migration sees it.
type Host interface {
	// ListRedundantTiles returns the tiles whose replica on this node has a committed epoch, with all replicas as voters.
	ListRedundantTiles() map[cell.TileID]bool
	// LoadOutline returns the topology of the cluster state with the placement of its file.
	LoadOutline() (*topology.Local, error)
	// RequestCheckpoint makes the next disk write begin a checkpoint, which deletes the dropped replicas.
	RequestCheckpoint()
	// HandleSeeds reports that GetSeed has a result.
	HandleSeeds()
	// CheckRecords fails if the node's definition of tile lacks a cell of records.
	CheckRecords(tile cell.TileID, records []byte) error
}

// Options holds what a Migrator works with.
type Options struct {
	Host     Host
	Topology *topology.Local
	Link     *link.Link
	Clock    *timer.Clock
	Disk     *groupcommit.Writer
	Logger   *slog.Logger
}

// Migrator holds a node's frozen replicas, serves them to their owners, and recovers the node's own log.
type Migrator struct {
	Options

	replicas     map[topology.NodeID]*replica
	transfers    map[topology.NodeID]*link.Transfer
	releaseTimer timer.Timer
	// recovery is nil until the node needs its own log.
	recovery *recovery
	// outline caches Host.LoadOutline.
	outline *topology.Local
	holderSearch
}

// New returns a migrator without replicas.
func New(options Options) *Migrator {
	m := &Migrator{Options: options, replicas: map[topology.NodeID]*replica{}, transfers: map[topology.NodeID]*link.Transfer{}}
	m.Clock.Init(&m.releaseTimer, m.requestReleases)
	m.Clock.Init(&m.searchTimer, m.searchHolders)
	return m
}

// Replay loads a stored.EntryFormat1. It does not retain entry.
func (m *Migrator) Replay(entry *stored.Entry) error {
	d := &codec.Decoder{Input: entry.Data}
	r := &replica{summary: readSummary(d)}
	logSize := min(r.end-r.start, uint64(len(d.Input)))
	if r.log, d.Input = bytes.Clone(d.Input[:logSize]), d.Input[logSize:]; len(d.Input) > 0 {
		r.readNonces(d)
	}
	switch owner := topology.NodeID(entry.Tile); {
	case d.Err != nil || r.start+uint64(len(r.log)) != r.end:
		return codec.ErrMalformed
	case r.incarnation != 0 || r.end != 0:
		m.replicas[owner], r.tiles = r, r.collectTiles()
	default:
		m.forgetReplica(owner)
	}
	return nil
}

// Start begins to ask whether the frozen replicas are still needed.
func (m *Migrator) Start() {
	if m.HasReplicas() {
		m.releaseTimer.SetAfter(releaseInterval)
	}
}

// SetTopology follows the cluster state.
func (m *Migrator) SetTopology(local *topology.Local) { m.Topology = local }

// HasReplicas reports whether the node holds data of format 1.
func (m *Migrator) HasReplicas() bool { return len(m.replicas) > 0 }

// DescribeRefusal says why the node has refused the replicas of its own log, or returns "".
func (m *Migrator) DescribeRefusal() string {
	if m.recovery == nil || m.recovery.refusal == nil {
		return ""
	}
	return m.recovery.refusal.Error()
}

// CheckFile fails unless the node's file fits its frozen replicas, and so may become the first cluster state.
func (m *Migrator) CheckFile() error {
	file := m.Topology
	for _, owner := range slices.Sorted(maps.Keys(m.replicas)) {
		if r := m.replicas[owner]; r.generation <= file.Generation {
			if err := cmp.Or(m.checkTiles(cmp.Or(owner, file.Self.ID), r), m.checkCells(r)); err != nil {
				return fmt.Errorf("the topology would drop stored data: %w; upgrade with the unchanged file", err)
			}
		}
	}
	// A log does not name its unwritten tiles, so only the generation shows that the file has given the node another tile.
	if r := m.replicas[file.Self.ID]; r != nil && r.generation != file.Generation {
		return fmt.Errorf("the topology's generation is %d, but the format 1 log was written under generation %d; start with that file "+
			"or, if only this directory is an old copy, with an empty directory", file.Generation, r.generation)
	}
	return nil
}

// checkTiles requires that each tile in a replica of owner's log still prefers owner, unless the controller has moved it.
func (m *Migrator) checkTiles(owner topology.NodeID, r *replica) error {
	for _, tile := range slices.Sorted(maps.Keys(r.tiles)) {
		if route := m.Topology.RoutesByID[tile]; route == nil || route.Node.ID != owner && route.Revision <= 1 {
			return fmt.Errorf("node %q holds format 1 records of a tile (ID %x) that is removed, renamed or moved to another node", m.Topology.Self.Name, tile)
		}
	}
	return nil
}

// checkCells requires a definition of each cell that r holds for a tile of this node.
func (m *Migrator) checkCells(r *replica) error {
	tileLogs, err := splitLogs(r)
	for _, tile := range m.Topology.Tiles {
		if records := tileLogs[tile.ID]; err == nil && records != nil {
			err = m.Host.CheckRecords(tile.ID, records)
		}
	}
	return err
}

// Capture returns the entries that a checkpoint must repeat. Any goroutine may iterate over them later.
func (m *Migrator) Capture() iter.Seq[*stored.Entry] {
	replicas := maps.Clone(m.replicas)
	return func(yield func(*stored.Entry) bool) {
		for _, owner := range slices.Sorted(maps.Keys(replicas)) {
			if !yield(replicas[owner].makeEntry(owner)) {
				return
			}
		}
	}
}

func (m *Migrator) getReplica(owner topology.NodeID) *replica {
	if r := m.replicas[owner]; r != nil {
		return r
	}
	return &replica{}
}

func newMessage(kind byte) []byte { return []byte{byte(wire.TypeMigration), kind} }

func (s *summary) newReply(offset uint64) []byte {
	return codec.AppendVarints(s.appendNonces(s.appendSummary(newMessage(kindReply))), offset)
}

func (m *Migrator) send(node topology.NodeID, message []byte) {
	m.Link.Send(m.Link.GetPeer(node), wire.ClassCommit, message)
}

// HandleMessage handles a wire.TypeMigration. Every answer is a fact that no restart changes, so a
// message counts whichever processes it was composed for.
func (m *Migrator) HandleMessage(message link.Message) error {
	d, sender := &codec.Decoder{Input: message.Body}, message.Peer.ID
	switch d.ReadUint8() {
	case kindQuery:
		m.send(sender, m.getReplica(sender).newReply(0))
	case kindFetch:
		if offset := d.ReadVarint(); d.Err == nil {
			m.sendLogPart(message.Peer, offset)
		}
	case kindReply:
		reported := readSummary(d)
		reported.readNonces(d)
		if offset, data := d.ReadVarint(), d.ReadRest(); d.Err == nil && m.recovery != nil {
			m.recovery.handleReply(sender, &reported, offset, data)
		}
	case kindReleaseRequest:
		if m.startRecovery().includeHolder(sender) && m.isComplete() {
			m.send(sender, newMessage(kindRelease))
		}
	case kindRelease:
		// Until the replicas of this node's own log match, sender may run on another cluster's directory.
		if m.startRecovery().phase == phaseSplit {
			m.dropReplica(sender)
		}
	default:
		return codec.ErrMalformed
	}
	return d.Err
}

// sendLogPart ignores a request while the previous part is under way, since the owner asks again.
func (m *Migrator) sendLogPart(owner *link.Peer, offset uint64) {
	if m.transfers[owner.ID].IsActive() {
		return
	}
	r := m.getReplica(owner.ID)
	reply := r.newReply(offset)
	if r.start <= offset && offset < r.end {
		data := r.log[offset-r.start:]
		reply = append(reply, data[:min(len(data), m.Link.GetCatchUpSize())]...)
	}
	m.transfers[owner.ID] = m.Link.SendCatchUp(owner, reply, false)
}

// isComplete reports that no replica of this node's format 1 log is needed. The recovery runs even if
// no tile asked for it, because a cluster state that has taken a tile away from the log must not delete it.
func (m *Migrator) isComplete() bool {
	r := m.startRecovery()
	if r.phase != phaseSplit {
		return false
	}
	isRedundant := m.Host.ListRedundantTiles()
	for index := range m.Topology.Routes {
		route := &m.Topology.Routes[index]
		// The release of a replica records an epoch that has committed without it.
		hasMoved := !m.Topology.IsPlaced(route.ID) && route.MinEpoch >= computeFirstEpochNumber(r.greatest.reply.incarnation)
		if !isRedundant[route.ID] && !hasMoved && r.mayBeFormerOwner(route) {
			return false
		}
	}
	r.tileLogs = nil
	return true
}

func (m *Migrator) requestReleases() {
	for _, owner := range slices.Sorted(maps.Keys(m.replicas)) {
		switch local := m.Topology; {
		case local.Revision == 0:
		case owner == learnedCellsOwner || owner == local.Self.ID:
			if m.isComplete() {
				m.dropReplica(owner)
			}
		case local.NodesByID[owner] != nil:
			m.send(owner, newMessage(kindReleaseRequest))
		case local.Generation > m.replicas[owner].generation:
			// A generation removes a node only after its tiles have moved.
			m.dropReplica(owner)
		}
	}
	if len(m.replicas) > 0 {
		m.releaseTimer.SetAfter(releaseInterval)
	}
}

func (m *Migrator) dropReplica(owner topology.NodeID) {
	if m.replicas[owner] == nil {
		return
	}
	m.Disk.Append(new(replica).makeEntry(owner))
	if m.forgetReplica(owner); len(m.replicas) == 0 {
		m.Logger.Info("migration complete; deleting the data of format 1")
	}
}

func (m *Migrator) forgetReplica(owner topology.NodeID) {
	if delete(m.replicas, owner); len(m.replicas) == 0 {
		m.Host.RequestCheckpoint()
	}
}
