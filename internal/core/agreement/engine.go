package agreement

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxRoundBytes bounds the cells of a round, as does the burst of the agreement budget.
// It holds the changes of 200 ms at saturation, so one stall does not leave the overlap to gossip.
const maxRoundBytes = 4 << 20

// Options holds what an Engine works with.
type Options struct {
	Store         *section.Store
	Link          *link.Link
	Sender        link.Sender
	Clock         *timer.Clock
	Directory     *directory.Directory
	Scheduler     *gossip.Scheduler
	Random        *rand.Rand
	ProbeInterval time.Duration
	// FailureTimeout sets the delay of suspicions of a neighbour.
	FailureTimeout time.Duration
}

// Engine holds the node's side of each overlap of the tiles that it owns.
type Engine struct {
	Options

	bySide map[wire.Side]*Endpoint
	// hostedSides also has the sides of the tiles for which the node is only a backup.
	hostedSides map[wire.Side]*topology.LocalOverlap
	hostedTiles []*topology.LocalTile
	// neighbours is in order of creation, which keeps the node deterministic.
	neighbours       []*neighbour
	neighboursByTile map[cell.TileID]*neighbour
	peerClocks       map[*link.Peer]peerClock
	// probeOffset is random. With a node's ID it gives the phase of the probes to that node.
	probeOffset uint64
	// dirty lists the endpoints that the next Flush examines, and rounds those that wait for the agreement budget.
	dirty, rounds []*Endpoint
	roundTimer    timer.Timer
	// backlogged lists the endpoints whose neighbour's last message was partial.
	backlogged []*Endpoint
	// overdueReads waits for EndOverdueReads.
	overdueReads []*read

	// renewalBatch is nil unless the next Flush has renewals to send. renewals holds the unfinished ones by ID. The
	// first ID is random, so that a reply to an earlier process matches none.
	renewalBatch  *renewalBatch
	renewals      map[uint64]*renewal
	lastRenewalID uint64

	// The rest are scratch buffers.
	cells, message  []byte
	marks           []byte
	spareReads      []*read
	spareMessage    *incomingMessage
	receivedRenewal wire.Renewal
	renewalBuffers  renewalBufferPool
	renewedOutcome  Outcome
	local           localExchange
}

// NewEngine returns an engine without tiles.
func NewEngine(options Options) *Engine {
	g := &Engine{
		Options: options, bySide: map[wire.Side]*Endpoint{}, peerClocks: map[*link.Peer]peerClock{},
		neighboursByTile: map[cell.TileID]*neighbour{}, probeOffset: options.Random.Uint64(),
	}
	g.renewals, g.lastRenewalID = map[uint64]*renewal{}, g.probeOffset
	g.hostedSides = map[wire.Side]*topology.LocalOverlap{}
	g.Clock.Init(&g.roundTimer, func() {})
	return g
}

// SetTiles replaces the definitions of the tiles of which the node has a replica.
func (g *Engine) SetTiles(tiles []*topology.LocalTile) {
	g.forgetRemovedNeighbours()
	removed, added := topology.CompareTiles(g.hostedTiles, tiles)
	g.hostedTiles = tiles
	for _, tile := range removed {
		for _, overlap := range tile.Overlaps {
			delete(g.hostedSides, getSide(overlap))
		}
	}
	for _, tile := range added {
		for _, overlap := range tile.Overlaps {
			g.hostedSides[getSide(overlap)] = overlap
		}
	}
}

func getSide(overlap *topology.LocalOverlap) wire.Side {
	return wire.Side{Overlap: uint64(overlap.ID) ^ overlap.Definition, IsCoordinator: overlap.IsCoordinator}
}

// findEndpoint returns the endpoint for which a message was composed, or nil. It tells a sender that is out of date.
func (g *Engine) findEndpoint(from *link.Peer, envelope wire.Envelope) *Endpoint {
	e := g.bySide[envelope.Receiver]
	if e != nil && e.getEnvelope() == envelope.Reverse() && e.neighbour.peer == from {
		return e
	}
	overlap := g.hostedSides[envelope.Receiver]
	if overlap != nil {
		g.Directory.Observe(overlap.NeighbourID, from.ID, envelope.SenderEpoch)
		g.Directory.Correct(from, overlap.NeighbourID, envelope.SenderEpoch)
		g.Directory.Correct(from, overlap.Tile.ID, envelope.ReceiverEpoch)
	}
	if e = g.bySide[envelope.Receiver]; e == nil {
		g.Sender.Send(from, wire.ClassCommit, (&wire.Mismatch{Envelope: envelope.Reverse(), IsNotOwner: overlap != nil}).Append(nil))
	} else if e.getEnvelope() == envelope.Reverse() && e.neighbour.peer == from {
		return e
	}
	return nil
}

// HandleMismatch marks an overlap that the neighbour's node defines differently, or does not serve.
func (g *Engine) HandleMismatch(message link.Message) error {
	var mismatch wire.Mismatch
	if err := mismatch.Decode(message.Body); err != nil {
		return err
	}
	e := g.bySide[mismatch.Receiver]
	if e == nil || e.neighbour.peer != message.Peer || e.getEnvelope() != mismatch.Reverse() {
		return nil
	}
	e.noteFailure(e.engine.Clock.Now)
	if e.contact = contactRecovering; !mismatch.IsNotOwner {
		e.contact = contactMismatched
		e.stopWaiting()
		e.failReads()
	}
	return nil
}

// HasWork reports that Flush must run again.
func (g *Engine) HasWork() bool { return len(g.dirty)+len(g.overdueReads) > 0 }

// Flush sends what the endpoints have to say, rounds first, as far as the budgets allow.
func (g *Engine) Flush() {
	g.sendRenewals()
	// Examining an endpoint may mark it dirty again.
	for index := 0; index < len(g.dirty); index++ {
		if index%exchangeBatchSize == 0 {
			g.local.prefetchExchanges(g.dirty[index:min(index+exchangeBatchSize, len(g.dirty))])
		}
		if e := g.dirty[index]; e.isDirty && !e.agreeLocally() {
			e.plan()
		}
	}
	clear(g.dirty)
	g.dirty = g.dirty[:0]
	budget, sentCount := &g.Link.Budgets[wire.ClassAgreement], 0
	for ; sentCount < len(g.rounds) && budget.IsAvailable(); sentCount++ {
		g.rounds[sentCount].sendRound()
	}
	if g.rounds = slices.Delete(g.rounds, 0, sentCount); len(g.rounds) > 0 {
		g.roundTimer.Set(budget.ReadyAt())
	}
	g.Scheduler.Run()
}

func (g *Engine) getRoundBytes() int {
	return min(max(g.Link.Budgets[wire.ClassAgreement].GetBurstBytes(), gossip.MinCellBytes), maxRoundBytes)
}
