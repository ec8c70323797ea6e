package migration

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// absenceLifetime is how long the result "no replica anywhere" is reused. A witness may have started on
// the wrong directory, and the operator may correct that.
const absenceLifetime = time.Second

// refusalLifetime is the time after which a recovery that has refused the replicas begins again, for the same reason.
const refusalLifetime = 2 * time.Second

// comparedBytes is the length of the end of two replicas' common range that is compared. It exceeds the longest value, and
// so includes a timestamp.
const comparedBytes = 96 << 10

// Seed is what a tile takes over from format 1.
type Seed struct {
	// Log holds records of format 2. The caller must not modify it.
	Log []byte
	// MinEpochNumber puts the tile's versions above all of format 1. It is 0 unless this node owned the tile in
	// format 1, and some node still has its log.
	MinEpochNumber uint64
}

type recoveryPhase uint8

const (
	// phaseQuery waits for the summary of every witness.
	phaseQuery recoveryPhase = iota
	// phaseFetch copies the greatest replica, and the compared bytes of the others.
	phaseFetch
	// phaseSplit holds the result.
	phaseSplit
	// phaseRefused lasts for refusalLifetime.
	phaseRefused
)

// witness is a node that may hold committed records: this one, a backup, or one that a header names.
type witness struct {
	node *topology.Peer
	// reply is nil until the witness has answered.
	reply *summary
	// data grows until it holds the bytes [fetchStart, fetchEnd) of the replica.
	fetchStart, fetchEnd uint64
	data                 []byte
}

func (w *witness) getFetchOffset() uint64 { return w.fetchStart + uint64(len(w.data)) }

// recovery finds the greatest replica of the node's own format 1 log.
type recovery struct {
	migrator   *Migrator
	phase      recoveryPhase
	witnesses  []*witness
	retryTimer timer.Timer
	missCount  int

	// holders lists the nodes that have asked for the release of a replica, whatever the topology says of them.
	holders []topology.NodeID

	// greatest holds the greatest replica, and source is the witness that phaseFetch is asking.
	greatest, source *witness
	// refusal is the error of the latest attempt.
	refusal error

	// tileLogs is freed once every tile holds its part. tiles holds those of which the adopted log has records.
	tileLogs map[cell.TileID][]byte
	tiles    map[cell.TileID]bool
	// absenceExpiresAt is when GetSeed stops returning that there is no log.
	absenceExpiresAt time.Duration
}

// GetSeed returns the content of the first epoch of a tile. Until waitReason is
// empty, the caller must create no epoch. Host.HandleSeeds tells it when to ask again.
func (m *Migrator) GetSeed(tile cell.TileID) (seed Seed, waitReason string) {
	r, route := m.startRecovery(), m.Topology.RoutesByID[tile]
	if r.phase == phaseSplit && (r.tileLogs == nil && r.mayBeFormerOwner(route) || m.Clock.Now >= r.absenceExpiresAt) {
		r.beginQuery()
	}
	hasLog := r.phase == phaseSplit && r.greatest.reply.incarnation != 0
	switch owner := m.findFrozenOwner(tile); {
	case hasLog && r.isFormerOwner(route) && (r.tiles[tile] || owner == nil || owner == m.Topology.Self):
		return Seed{slices.Clip(r.tileLogs[tile]), computeFirstEpochNumber(r.greatest.reply.incarnation)}, ""
	case owner != nil && owner != m.Topology.Self:
		return Seed{}, fmt.Sprintf("waiting for node %q to convert its log of format 1", owner.Name)
	case r.phase != phaseSplit:
		return Seed{}, r.describeWait()
	case !hasLog:
		r.absenceExpiresAt = min(r.absenceExpiresAt, m.Clock.Now+absenceLifetime)
	}
	return Seed{}, ""
}

func (r *recovery) describeWait() string {
	if r.refusal != nil {
		return r.refusal.Error()
	}
	if w := r.source; r.phase == phaseFetch {
		return fmt.Sprintf("fetching the format 1 log from node %q: %d of %d bytes", w.node.Name, len(w.data), w.fetchEnd-w.fetchStart)
	}
	var names []string
	for _, w := range r.listUnanswered() {
		names = append(names, fmt.Sprintf("node %q on machine %q", w.node.Name, w.node.Machine))
	}
	return fmt.Sprintf("waiting for %s, which may hold data of format 1; start it, on an empty disk if its own is lost", strings.Join(names, " and "))
}

func (m *Migrator) startRecovery() *recovery {
	if m.recovery == nil {
		m.recovery = &recovery{migrator: m}
		m.Clock.Init(&m.recovery.retryTimer, m.recovery.retry)
		m.recovery.beginQuery()
	}
	return m.recovery
}

func (r *recovery) beginQuery() {
	m := r.migrator
	self, own := m.Topology.Self, m.getReplica(m.Topology.Self.ID).summary
	r.phase, r.witnesses, r.missCount, r.tileLogs = phaseQuery, []*witness{{node: self, reply: &own}}, 0, nil
	// A generation may have changed the node's backups since the upgrade, but not the replicas of a tile without an epoch.
	backups := slices.Clone(self.Backups)
	for index := range m.Topology.Routes {
		if route := &m.Topology.Routes[index]; route.Node == self {
			backups = append(backups, route.Replicas...)
		}
	}
	for _, backup := range backups {
		r.addWitnesses([]topology.NodeID{backup.ID})
	}
	r.addWitnesses(own.backups)
	r.addWitnesses(r.holders)
	r.advance()
}

// includeHolder reports whether the recovery has compared the replica of holder. If it has overlooked that, it begins again.
func (r *recovery) includeHolder(holder topology.NodeID) bool {
	if !slices.Contains(r.holders, holder) {
		r.holders = append(r.holders, holder)
	}
	if w := r.findWitness(holder); w == nil || w.reply != nil && w.reply.incarnation == 0 {
		r.beginQuery()
		return false
	}
	return r.phase == phaseSplit
}

// addWitnesses adds the backups of an earlier topology generation.
func (r *recovery) addWitnesses(ids []topology.NodeID) {
	for _, id := range ids {
		if node := r.migrator.Topology.NodesByID[id]; node != nil && r.findWitness(id) == nil {
			r.witnesses = append(r.witnesses, &witness{node: node})
		}
	}
}

func (r *recovery) findWitness(id topology.NodeID) *witness {
	if index := slices.IndexFunc(r.witnesses, func(w *witness) bool { return w.node.ID == id }); index >= 0 {
		return r.witnesses[index]
	}
	return nil
}

func (r *recovery) listUnanswered() []*witness {
	return slices.DeleteFunc(slices.Clone(r.witnesses), func(w *witness) bool { return w.reply != nil })
}

func (r *recovery) retry() {
	isRemoved := func(w *witness) bool { return r.migrator.Topology.NodesByID[w.node.ID] == nil }
	if r.phase == phaseRefused || slices.ContainsFunc(r.witnesses, isRemoved) {
		r.beginQuery()
		return
	}
	r.missCount++
	r.advance()
}

func (r *recovery) handleReply(sender topology.NodeID, reported *summary, offset uint64, data []byte) {
	switch w := r.findWitness(sender); {
	case w == nil:
	case r.phase == phaseQuery && w.reply == nil:
		w.reply = reported
		r.addWitnesses(reported.backups)
		r.advance()
	case r.phase != phaseFetch || w != r.source:
	case reported.compare(w.reply) != 0 || reported.start != w.reply.start:
		// The source has restarted on another directory.
		r.beginQuery()
	case offset == w.getFetchOffset() && len(data) > 0:
		w.data, r.missCount = append(w.data, data[:min(uint64(len(data)), w.fetchEnd-offset)]...), 0
		r.advance()
	}
}

// advance sends the requests of the present phase, or ends it.
func (r *recovery) advance() {
	m := r.migrator
	if r.phase == phaseQuery {
		if unanswered := r.listUnanswered(); len(unanswered) > 0 {
			for _, w := range unanswered {
				r.sendRequest(w.node, newMessage(kindQuery))
			}
			return
		}
		r.beginFetch()
	}
	for _, w := range r.witnesses {
		if w.getFetchOffset() < w.fetchEnd {
			r.source = w
			r.sendRequest(w.node, codec.AppendVarints(newMessage(kindFetch), w.getFetchOffset()))
			return
		}
	}
	r.retryTimer.Stop()
	r.tileLogs, r.refusal = r.adoptGreatest()
	for _, w := range r.witnesses {
		w.data = nil
	}
	if r.refusal != nil {
		m.Logger.Error("refusing the log of format 1", "error", r.refusal)
		r.phase = phaseRefused
		r.retryTimer.SetAfter(refusalLifetime)
		return
	}
	if adopted := r.greatest.reply; adopted.incarnation != 0 {
		m.Logger.Info("adopted the log of format 1", "incarnation", adopted.incarnation, "log_bytes", adopted.end-adopted.start, "is_fetched", r.greatest != r.witnesses[0])
	}
	r.phase, r.absenceExpiresAt = phaseSplit, timer.Never
	m.Host.HandleSeeds()
}

func (r *recovery) sendRequest(node *topology.Peer, message []byte) {
	r.migrator.send(node.ID, message)
	r.retryTimer.SetAfter(r.migrator.Link.GetPeer(node.ID).RoundTrip.GetTimeout(r.missCount))
}

func (r *recovery) beginFetch() {
	r.phase, r.missCount = phaseFetch, 0
	r.greatest = slices.MaxFunc(r.witnesses, func(a, b *witness) int { return a.reply.compare(b.reply) })
	for _, w := range r.witnesses {
		w.fetchStart, w.fetchEnd = max(w.reply.start, r.greatest.reply.start), min(w.reply.end, r.greatest.reply.end)
		if w != r.greatest && w.fetchStart+comparedBytes < w.fetchEnd {
			w.fetchStart = w.fetchEnd - comparedBytes
		}
	}
	if w := r.witnesses[0]; w.fetchStart < w.fetchEnd {
		w.data = r.migrator.getReplica(w.node.ID).log[w.fetchStart-w.reply.start : w.fetchEnd-w.reply.start]
	}
}

// adoptGreatest converts the greatest replica and the node's learned cells into a log for each tile.
func (r *recovery) adoptGreatest() (map[cell.TileID][]byte, error) {
	m, adopted := r.migrator, &replica{summary: *r.greatest.reply, log: r.greatest.data}
	adopted.tiles = adopted.collectTiles()
	r.tiles = adopted.tiles
	if err := r.checkHistory(); err != nil {
		return nil, err
	}
	// A later generation may have removed a tile.
	if m.Topology.Generation <= adopted.generation {
		if err := m.checkTiles(m.Topology.Self.ID, adopted); err != nil {
			return nil, fmt.Errorf("the cluster state would drop stored data: %w", err)
		}
	}
	if !r.witnesses[0].isAncestorOf(r.greatest) {
		// The directory may be another cluster's. The neighbours have the learned cells, as after a lost disk.
		return splitLogs(adopted)
	}
	return splitLogs(adopted, m.getReplica(learnedCellsOwner))
}

// splitLogs converts the records of sources into a log for each tile.
func splitLogs(sources ...*replica) (map[cell.TileID][]byte, error) {
	tileLogs := map[cell.TileID][]byte{}
	for _, source := range sources {
		for frame := range source.listRecords() {
			if err := convertRecord(tileLogs, frame); err != nil {
				return nil, fmt.Errorf("a record of the format 1 log: %w", err)
			}
		}
	}
	return tileLogs, nil
}
