package agreement

import (
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// maxRoundBytes bounds the cells of a round, as does the burst of the agreement budget.
	// It holds the changes of 200 ms at saturation, so one stall does not leave the overlap to gossip.
	maxRoundBytes = 4 << 20
)

// Intake makes learned cells durable.
type Intake interface {
	// Learn calls done once the updates may be joined into tile, which can be at once. It may drop
	// them, and reports whether it has not done so yet.
	Learn(tile *section.Tile, updates []section.Update, done func()) bool
	// AppendDeferredRecords starts the commits that the held edges wait for.
	AppendDeferredRecords()
}

// Options holds what an Engine works with.
type Options struct {
	Store         *section.Store
	Link          *link.Link
	Clock         *timer.Clock
	Scheduler     *gossip.Scheduler
	Intake        Intake
	Random        *rand.Rand
	ProbeInterval time.Duration
}

// Engine holds the node's side of each overlap of its tiles.
type Engine struct {
	Options
	// Edges is indexed by tile and overlap, like the topology.
	Edges [][]*Edge

	bySide     map[wire.Side]*Edge
	neighbours map[*link.Peer]*neighbour
	// touched lists the edges that the next Flush examines, and rounds those that wait for the agreement budget.
	touched, rounds []*Edge
	roundTimer      timer.Timer
	// backloggedCount is the number of edges whose neighbour's last message was partial.
	backloggedCount int

	cells, message []byte
}

// neighbour groups the edges that lead to one node, so that their probes share datagrams.
type neighbour struct {
	peer       *link.Peer
	edges      []*Edge
	probeTimer timer.Timer
	// lateReplyAt is the time of the last reply that took longer than the timeout.
	lateReplyAt time.Duration
}

// NewEngine returns the edges of a node that has recovered as incarnation, and starts to connect them.
func NewEngine(options Options, incarnation uint64) *Engine {
	g := &Engine{Options: options, bySide: map[wire.Side]*Edge{}, neighbours: map[*link.Peer]*neighbour{}}
	g.Clock.Init(&g.roundTimer, func() {})
	for _, tile := range g.Store.Tiles {
		edges := make([]*Edge, len(tile.Overlaps))
		for index, overlap := range tile.Overlaps {
			edges[index] = g.newEdge(tile, overlap, incarnation)
		}
		g.Edges = append(g.Edges, edges)
	}
	return g
}

func (g *Engine) newEdge(tile *section.Tile, overlap *topology.LocalOverlap, incarnation uint64) *Edge {
	var strips []*section.Strip
	for _, strip := range overlap.Strips {
		strips = append(strips, g.Store.GetStrip(strip))
	}
	e := &Edge{
		Overlap: overlap, engine: g, tile: tile, neighbour: g.getNeighbour(overlap.NeighbourNode.ID),
		side:    wire.Side{Overlap: uint64(overlap.ID) ^ overlap.Definition, IsCoordinator: overlap.IsCoordinator},
		backlog: reconcile.NewBacklog(strips), nextID: 1, versions: newVersions(overlap.IsCoordinator, incarnation),
	}
	e.ticket.Flow = e
	g.Clock.Init(&e.retryTimer, e.handleTimeout)
	g.bySide[e.side] = e
	if e.opposite = g.bySide[e.side.Opposite()]; e.opposite != nil {
		e.opposite.opposite = e
	}
	e.neighbour.edges = append(e.neighbour.edges, e)
	e.reset()
	return e
}

func (g *Engine) getNeighbour(id topology.NodeID) *neighbour {
	peer := g.Link.GetPeer(id)
	n := g.neighbours[peer]
	if n == nil {
		n = &neighbour{peer: peer}
		g.neighbours[peer] = n
		g.Clock.Init(&n.probeTimer, func() {
			for _, e := range n.edges {
				// The coordinator's probe serves both sides, so the follower probes only if that is overdue.
				if e.Overlap.IsCoordinator || e.backlog.CountCells() > 0 && g.Clock.Now-e.receivedAt > g.ProbeInterval {
					e.isProbeDue = true
					e.touch()
				}
			}
			n.probeTimer.SetAfter(g.ProbeInterval)
		})
		n.probeTimer.SetAfter(time.Duration(g.Random.Int64N(int64(g.ProbeInterval))) + 1)
		peer.Connect()
	}
	return n
}

// GetEdge returns the node's state of one side of an overlap.
func (g *Engine) GetEdge(overlap *topology.LocalOverlap) *Edge {
	return g.Edges[overlap.Tile.Index][overlap.Index]
}

// Join joins a durable update into its cell, and adds a change to the backlog of each overlap that
// carries the cell. isLazy says that a broadcast is delivering it, so that it waits for the overlap's
// next message or probe. An earlier comparison would double the cost of a write (journal/mixing.md).
func (g *Engine) Join(update section.Update, isLazy bool) { g.join(update, nil, isLazy) }

func (g *Engine) join(update section.Update, source *Edge, isLazy bool) {
	c := update.Cell
	previous, isChanged := g.Store.Join(update)
	for _, overlap := range c.Strip.Overlaps {
		switch e := g.GetEdge(overlap); {
		case e == source && c.Current().Register == update.Register:
			e.backlog.Remove(c)
		case e == source:
			e.backlog.Add(c, update.Register, false, g.Clock.Now)
		case isChanged:
			e.backlog.Add(c, previous, isLazy, g.Clock.Now)
			e.touch()
		}
	}
}

// Promote makes the overlaps deliver a cell that a broadcast could not.
func (g *Engine) Promote(c *section.Cell) {
	for _, overlap := range c.Strip.Overlaps {
		e := g.GetEdge(overlap)
		e.backlog.Promote(c)
		e.touch()
	}
}

// HandleRestart forgets what was known about the previous incarnation of peer.
func (g *Engine) HandleRestart(peer *link.Peer) { g.visitEdges(peer, (*Edge).reset) }

// HandleReady resumes the edges that lead to peer.
func (g *Engine) HandleReady(peer *link.Peer) { g.visitEdges(peer, (*Edge).resume) }

func (g *Engine) visitEdges(peer *link.Peer, visit func(*Edge)) {
	if n := g.neighbours[peer]; n != nil {
		for _, e := range n.edges {
			visit(e)
		}
	}
}

// HandleMismatch marks an overlap that the neighbour defines differently or not at all.
func (g *Engine) HandleMismatch(message link.Message) error {
	var mismatch wire.Mismatch
	if err := mismatch.Decode(message.Body); err != nil {
		return err
	}
	if e := g.bySide[mismatch.Receiver]; e != nil && e.neighbour.peer == message.Peer {
		e.isMismatched = true
		e.stopWaiting()
		e.failReads()
	}
	return nil
}

// Flush sends what the edges have to say, rounds first, as far as the budgets allow.
func (g *Engine) Flush() {
	// Examining an edge may touch it again.
	for index := 0; index < len(g.touched); index++ {
		g.touched[index].plan()
	}
	g.touched = g.touched[:0]
	budget, sentCount := &g.Link.Budgets[wire.ClassAgreement], 0
	for ; sentCount < len(g.rounds) && budget.IsAvailable(); sentCount++ {
		g.rounds[sentCount].sendRound()
	}
	if g.rounds = append(g.rounds[:0], g.rounds[sentCount:]...); len(g.rounds) > 0 {
		g.roundTimer.Set(budget.ReadyAt())
	}
	g.Scheduler.Run()
}

func (g *Engine) getRoundBytes() int {
	return min(max(g.Link.Budgets[wire.ClassAgreement].GetBurstBytes(), gossip.MinCellBytes), maxRoundBytes)
}
