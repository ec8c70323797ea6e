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

// Seed is what a tile takes over from format 1.
type Seed struct {
	// Log holds records of format 2. The caller must not modify it.
	Log []byte
	// MinEpochNumber puts the tile's versions above all of format 1. It is 0 if no node has a format 1 log
	// of this node, as in a new cluster.
	MinEpochNumber uint64
}

type recoveryPhase uint8

const (
	// phaseQuery waits for the summary of every witness.
	phaseQuery recoveryPhase = iota
	// phaseFetch copies the greatest replica.
	phaseFetch
	// phaseSplit holds the result.
	phaseSplit
	// phaseFailed follows an error that has stopped the node.
	phaseFailed
)

// witness is a node that may hold committed records: a configured backup, or one that a header names.
type witness struct {
	node *topology.Peer
	// reply is nil until the witness has answered.
	reply *summary
}

// recovery finds the greatest replica of the node's own format 1 log.
type recovery struct {
	migrator   *Migrator
	phase      recoveryPhase
	witnesses  []*witness
	retryTimer timer.Timer
	missCount  int

	// source holds the greatest replica, or is nil if this node does. adopted grows until it is a copy.
	source  *topology.Peer
	adopted replica

	tileLogs map[cell.TileID][]byte
	// absenceExpiresAt is when GetSeed stops returning that there is no log.
	absenceExpiresAt time.Duration
}

// GetSeed returns the content of the first epoch of a tile that prefers this node. Until waitReason is
// empty, the caller must create no epoch. Host.HandleSeeds tells it when to ask again.
func (m *Migrator) GetSeed(tile cell.TileID) (seed Seed, waitReason string) {
	r := m.startRecovery()
	if r.phase == phaseSplit && (r.tileLogs == nil || m.Clock.Now >= r.absenceExpiresAt) {
		r.beginQuery()
	}
	switch {
	case r.phase != phaseSplit:
		return Seed{}, r.describeWait()
	case r.adopted.incarnation == 0:
		r.absenceExpiresAt = min(r.absenceExpiresAt, m.Clock.Now+absenceLifetime)
		return Seed{}, ""
	}
	return Seed{slices.Clip(r.tileLogs[tile]), computeFirstEpochNumber(r.adopted.incarnation)}, ""
}

func (r *recovery) describeWait() string {
	if r.phase == phaseFetch {
		return fmt.Sprintf("fetching the format 1 log from node %q: %d of %d bytes", r.source.Name, len(r.adopted.log), r.adopted.end-r.adopted.start)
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

// finish frees the logs, which every tile now holds, and reports whether the recovery has ended.
func (r *recovery) finish() bool {
	r.tileLogs = nil
	return r.phase == phaseSplit
}

func (r *recovery) beginQuery() {
	m := r.migrator
	r.phase, r.witnesses, r.missCount, r.adopted, r.tileLogs = phaseQuery, nil, 0, replica{}, nil
	for _, backup := range m.Topology.Self.Backups {
		r.witnesses = append(r.witnesses, &witness{node: backup})
	}
	r.addWitnesses(m.getReplica(m.Topology.Self.ID).backups)
	r.advance()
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

func (r *recovery) getFetchOffset() uint64 { return r.adopted.start + uint64(len(r.adopted.log)) }

func (r *recovery) retry() {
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
	case r.phase != phaseFetch || w.node != r.source:
	case reported.compare(&r.adopted.summary) != 0 || reported.start != r.adopted.start:
		// The source has restarted on another directory.
		r.beginQuery()
	case offset == r.getFetchOffset() && len(data) > 0:
		r.adopted.log, r.missCount = append(r.adopted.log, data...), 0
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
		r.chooseSource()
	}
	if r.getFetchOffset() < r.adopted.end {
		r.sendRequest(r.source, codec.AppendVarints(newMessage(kindFetch), r.getFetchOffset()))
		return
	}
	r.retryTimer.Stop()
	tileLogs, err := m.splitLog(&r.adopted)
	if err != nil {
		r.phase = phaseFailed
		m.Host.Fail(err)
		return
	}
	if r.adopted.incarnation != 0 {
		m.Logger.Info("adopted the log of format 1", "incarnation", r.adopted.incarnation, "log_bytes", len(r.adopted.log), "is_fetched", r.source != nil)
	}
	r.phase, r.tileLogs, r.absenceExpiresAt, r.adopted.log = phaseSplit, tileLogs, timer.Never, nil
	m.Host.HandleSeeds()
}

func (r *recovery) sendRequest(node *topology.Peer, message []byte) {
	r.migrator.send(node.ID, message)
	r.retryTimer.SetAfter(r.migrator.Link.GetPeer(node.ID).RoundTrip.GetTimeout(r.missCount))
}

func (r *recovery) chooseSource() {
	m := r.migrator
	r.phase, r.missCount, r.source, r.adopted = phaseFetch, 0, nil, *m.getReplica(m.Topology.Self.ID)
	for _, w := range r.witnesses {
		if w.reply != nil && w.reply.compare(&r.adopted.summary) > 0 {
			r.source, r.adopted = w.node, replica{summary: *w.reply}
		}
	}
}

// splitLog converts log and the node's learned cells into a log for each tile.
func (m *Migrator) splitLog(log *replica) (map[cell.TileID][]byte, error) {
	if err := m.checkTopology(m.Topology.Self.ID, log); err != nil {
		return nil, err
	}
	tileLogs := map[cell.TileID][]byte{}
	for _, source := range []*replica{log, m.getReplica(learnedCellsOwner)} {
		for frame := range source.listRecords() {
			if err := convertRecord(tileLogs, frame); err != nil {
				return nil, fmt.Errorf("a record of the format 1 log: %w", err)
			}
		}
	}
	return tileLogs, nil
}
