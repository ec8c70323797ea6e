package agreement

import (
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// suspicionDelayDivisor gives the share of the failure timeout for which a neighbour must be quiet before the
	// first suspicion of its owner. Suspicions have the highest traffic class, so on a busy link each
	// needless one delays more rounds, which then cause more suspicions.
	suspicionDelayDivisor = 6
	// maxSuspicionDelay applies to a long failure timeout, since a suspicion also finds an owner that has changed.
	maxSuspicionDelay = 50 * time.Millisecond
	// maxLocateInterval bounds the backoff of the suspicions.
	maxLocateInterval = 500 * time.Millisecond
	// neighboursPerPhase bounds the tiles of one node that are probed at once.
	neighboursPerPhase = 512
)

// neighbour groups the endpoints that lead to one tile.
type neighbour struct {
	engine *Engine
	entry  *directory.Entry
	// peer is the node of entry.
	peer *link.Peer
	// nonce is that of the process which has sent exchanges in the owner epoch of entry, or 0.
	nonce     uint64
	endpoints []*Endpoint

	locateCount             int
	locateTimer, probeTimer timer.Timer
}

func (g *Engine) getNeighbour(tile cell.TileID) *neighbour {
	n := g.neighboursByTile[tile]
	if n == nil {
		n = &neighbour{engine: g, entry: g.Directory.GetOrDetach(tile)}
		n.peer = g.Link.GetPeer(n.entry.Node.ID)
		g.neighbours, g.neighboursByTile[tile] = append(g.neighbours, n), n
		g.Clock.Init(&n.probeTimer, n.probeEndpoints)
		g.Clock.Init(&n.locateTimer, n.locate)
	}
	return n
}

// forgetRemovedNeighbours frees the neighbours that the topology no longer has, once no endpoint leads to them.
func (g *Engine) forgetRemovedNeighbours() {
	g.neighbours = slices.DeleteFunc(g.neighbours, func(n *neighbour) bool {
		isRemoved := len(n.endpoints) == 0 && g.Directory.Get(n.entry.Route.ID) == nil
		if isRemoved {
			delete(g.neighboursByTile, n.entry.Route.ID)
		}
		return isRemoved
	})
}

func (n *neighbour) addEndpoint(e *Endpoint) {
	if n.endpoints = append(n.endpoints, e); len(n.endpoints) == 1 {
		n.setProbeTimer()
	}
}

func (n *neighbour) removeEndpoint(e *Endpoint) {
	if n.endpoints = slices.DeleteFunc(n.endpoints, func(other *Endpoint) bool { return other == e }); len(n.endpoints) == 0 {
		n.probeTimer.Stop()
		n.locateTimer.Stop()
	}
}

// setProbeTimer gives all tiles of one node the same phase, so that their probes share datagrams. The tiles of this
// node need none, and probing thousands of its overlaps at once would stall it for 20 ms. So would a node's thousands of tiles.
func (n *neighbour) setProbeTimer() {
	g, group := n.engine, uint64(n.peer.ID)
	if n.peer.IsSelf() {
		group = uint64(n.entry.Route.ID)
	} else if phaseCount := uint64(len(g.neighbours)/neighboursPerPhase + 1); phaseCount > 1 {
		group ^= uint64(n.entry.Route.ID) % phaseCount * uint64(g.ProbeInterval) / phaseCount
	}
	phase := time.Duration((group ^ g.probeOffset) % uint64(g.ProbeInterval))
	n.probeTimer.SetAfter(g.ProbeInterval - (g.Clock.Now+phase)%g.ProbeInterval)
}

func (n *neighbour) probeEndpoints() {
	for _, e := range n.endpoints {
		// The coordinator's probe serves both sides, so the participant probes only if that is overdue.
		if e.Overlap.IsCoordinator || e.backlog.CountCells() > 0 && n.engine.Clock.Now-e.receivedAt > n.engine.ProbeInterval {
			e.probe()
		}
	}
	n.setProbeTimer()
}

// checkProcess reports false for a second process that uses the owner epoch, and makes it take a higher one. Its log
// was created again after the loss of all replicas, so its message IDs and versions would repeat earlier ones.
func (n *neighbour) checkProcess(nonce uint64) bool {
	if n.nonce == 0 {
		n.nonce = nonce
	} else if n.nonce != nonce {
		n.engine.Directory.Retire(n.peer, n.entry)
	}
	return n.nonce == nonce
}

// isReachable reports that the tile's owner is known and believed to answer.
func (n *neighbour) isReachable() bool { return n.entry.Epoch != 0 && !n.peer.IsSilent() }

// beginLocating reports a suspicion if an endpoint still fails after one more round trip, so that one lost packet does not.
func (n *neighbour) beginLocating() {
	if !n.locateTimer.IsArmed() {
		n.locateCount = 0
		n.locateTimer.SetAfter(min(n.peer.RoundTrip.GetTimeout(0), maxLocateInterval))
	}
}

func (n *neighbour) locate() {
	g, failingSince, class := n.engine, time.Duration(math.MaxInt64), wire.ClassGossip
	for _, e := range n.endpoints {
		if e.contact != contactAnswering {
			failingSince, class = min(failingSince, e.failingSince), min(class, e.sentClass)
		}
	}
	if failingSince == math.MaxInt64 {
		return
	}
	// A node that still sends is alive, but it may not hear this one, or may no longer own the tile.
	delay := min(g.FailureTimeout/suspicionDelayDivisor, maxSuspicionDelay)
	if dueAt := min(max(failingSince, n.peer.LastHeardAt), failingSince+2*delay) + delay; dueAt > g.Clock.Now && n.entry.Epoch != 0 {
		n.locateTimer.Set(dueAt)
		return
	}
	// While the node's link queues, every endpoint is late, and a repeat before the last answer could only lengthen the queue.
	interval := min(max(delay, 2*n.peer.RoundTrip.GetExpected()), maxLocateInterval)
	priority := directory.PriorityRoutine
	if silence := g.Clock.Now - max(failingSince, n.peer.LastHeardAt); n.entry.Epoch == 0 || silence >= delay && silence < maxLocateInterval {
		priority = directory.PriorityUrgent
	}
	g.Directory.Locate(n.entry, class, priority, interval)
	n.locateTimer.SetAfter(min(interval<<min(n.locateCount, 8), maxLocateInterval))
	n.locateCount++
}

// HandleOwnerChange forgets what was known about the previous owner of a tile.
func (g *Engine) HandleOwnerChange(entry *directory.Entry) {
	n := g.neighboursByTile[entry.Route.ID]
	if n == nil {
		return
	}
	n.peer, n.nonce = g.Link.GetPeer(entry.Node.ID), 0
	n.locateTimer.Stop()
	for _, e := range n.endpoints {
		e.reset()
		e.backlog.AddRecentWrites(g.Clock)
	}
}

// HandleReturn resumes the endpoints that lead to a node which was silent.
func (g *Engine) HandleReturn(peer *link.Peer) {
	for _, n := range g.neighbours {
		for index := 0; n.peer == peer && index < len(n.endpoints); index++ {
			n.endpoints[index].resume()
		}
	}
}
