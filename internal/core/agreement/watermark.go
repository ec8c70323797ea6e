package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile may forget a delete only if it can still recognize the deleted write when that arrives again. Its watermark
// does that: it holds every write of the strip up to that timestamp, so any other is dead.
//
// Each tile promises to write only above some timestamp. Along each edge of the strip's spanning tree, a tile sends
// the minimum of its own promise and of what it has received on its other edges. The receiver accepts that bound only
// from a message whose digest proves that it holds the sender's snapshot. For the line A - B - C:
//
//	A -> B   Bound(0, Target T, request)      A has a delete to purge
//	B -> C   Bound(0, Target T, request)      each tile commits the promise T
//	A -> B   Bound(T)                         B holds A's writes up to T
//	C -> B   Bound(T)                         B's watermark is T
//	B -> A   Bound(T)                         A's watermark is T, and likewise C's
//
// A watermark thus costs a few bytes on each edge, however many tiles the strip has. Nothing is acknowledged: a tile
// that lacks a bound asks again.
//
// join.go and departure.go describe how a tile joins and leaves a strip.

// Wave is one strip's progress towards a watermark, in one tenure.
type Wave struct {
	// Target is the highest watermark that any tile is known to want.
	Target uint64
	// NeedsPromise is set while the tile has joined the strip and has no promise.
	NeedsPromise bool

	strip *section.Strip
	// promise is the committed one, and inherited the highest that a neighbour has shown.
	promise, inherited uint64
	links              []*treeLink
	departure          departure
	lacksCells         bool
}

// treeLink is one edge of a strip's tree.
type treeLink struct {
	wave *Wave
	edge *Edge
	// stripIndex is the strip's position in the overlap.
	stripIndex     uint64
	received, sent uint64
	// finalRevision is the highest wire.Bound.DepartureRevision of a snapshot that the tile holds.
	finalRevision uint64
	isDue         bool
}

// NewWave returns the wave of a strip, which must not have one. lacksCells reports that the tile is joining it.
func (t *Tile) NewWave(strip *section.Strip, promise uint64, lacksCells bool) *Wave {
	w := &Wave{strip: strip, promise: promise, lacksCells: lacksCells}
	if lacksCells {
		t.addJoinCount(strip, 1)
	}
	for _, overlap := range strip.ListTreeOverlaps() {
		link := &treeLink{wave: w, edge: t.Edges[overlap.Index], stripIndex: uint64(slices.Index(overlap.Strips, strip.LocalStrip))}
		w.links, link.edge.links = append(w.links, link), append(link.edge.links, link)
	}
	return w
}

// getBound returns the timestamp up to which the tile holds the writes of all tiles that are not behind excluded.
func (w *Wave) getBound(excluded *treeLink) uint64 {
	bound := w.promise
	for _, link := range w.links {
		if link != excluded {
			bound = min(bound, link.received)
		}
	}
	return max(bound, w.strip.Watermark)
}

// GetWatermark returns the watermark that the tile may log, after all cells that it now holds.
func (w *Wave) GetWatermark() uint64 { return w.getBound(nil) }

// GetInherited returns the first promise of a tile that has joined the strip, or 0 while that is unknown.
func (w *Wave) GetInherited() uint64 { return w.inherited }

// IsPending reports whether the tile wants a bound, a promise or the final cells of a neighbour.
func (w *Wave) IsPending() bool {
	return w.isJoining() || w.GetWatermark() < w.Target || !w.HasFinalCells()
}

// SetPromise passes on a promise that has committed.
func (w *Wave) SetPromise(promise uint64) {
	for index := 0; w.NeedsPromise && index < len(w.links); index++ {
		w.links[index].send()
	}
	w.promise, w.NeedsPromise = max(w.promise, promise), false
	w.sendBounds()
}

// RaiseTarget asks all tiles of the strip for a promise of at least target.
func (w *Wave) RaiseTarget(target uint64) {
	if target > w.Target {
		w.Target = target
		w.Poll()
	}
}

// Poll asks for the bounds that are below the target.
func (w *Wave) Poll() {
	for _, link := range w.links {
		if link.isLacking() {
			link.send()
		}
	}
}

func (w *Wave) sendBounds() {
	for _, link := range w.links {
		if w.getBound(link) > link.sent {
			link.send()
		}
	}
}

func (l *treeLink) isLacking() bool {
	return l.wave.isJoining() || l.lacksFinalCells() || max(l.received, l.wave.strip.Watermark) < l.wave.Target
}

func (l *treeLink) send() {
	l.attach()
	l.edge.probe()
}

// attach adds the bound to the edge's next message.
func (l *treeLink) attach() {
	if !l.isDue {
		l.isDue, l.edge.dueLinks = true, append(l.edge.dueLinks, l)
	}
}

// takeBounds returns the bounds for a message whose snapshot is taken now.
func (e *Edge) takeBounds() (bounds []wire.Bound) {
	for _, link := range e.dueLinks {
		w := link.wave
		link.isDue, link.sent = false, w.getBound(link)
		bound := wire.Bound{Strip: link.stripIndex, Timestamp: link.sent, Target: w.Target, Promise: max(w.promise, 1), IsRequest: link.isLacking(), HasCells: !w.lacksCells}
		if w.NeedsPromise {
			bound.Promise = 0
		}
		if link.hasFinalCellsToSend() {
			bound.DepartureRevision = w.departure.revision
		}
		bounds = append(bounds, bound)
	}
	e.dueLinks = nil
	return bounds
}

// applyBounds handles those of a message. isVerified reports that the tile holds its snapshot.
func (e *Edge) applyBounds(bounds []wire.Bound, isVerified bool) {
	for _, bound := range bounds {
		if bound.Strip >= uint64(len(e.backlog.Strips)) {
			continue
		}
		strip := e.backlog.Strips[bound.Strip]
		w := e.tile.owner.GetWave(strip)
		index := slices.IndexFunc(w.links, func(link *treeLink) bool { return link.edge == e })
		if index < 0 {
			continue
		}
		link := w.links[index]
		w.inherited = max(w.inherited, bound.Promise)
		if bound.HasCells && w.lacksCells && !slices.Contains(e.arrivingWaves, w) {
			e.arrivingWaves = append(e.arrivingWaves, w)
		}
		if isVerified && bound.DepartureRevision > link.finalRevision {
			link.finalRevision = bound.DepartureRevision
			w.sendFinalCells()
		}
		if isVerified && bound.Timestamp > link.received {
			link.received = bound.Timestamp
			w.sendBounds()
		}
		// The reply to a request does not itself ask for a reply, so two tiles that both wait do not loop.
		if w.RaiseTarget(bound.Target); bound.IsRequest && e.isReplyOwed() {
			link.attach()
		}
		e.tile.owner.HandleWave(strip)
	}
	if len(e.arrivingWaves) > 0 {
		e.advanceJoins(isVerified)
	}
}

// IsInBacklog reports whether some neighbour may lack the cell's state.
func (t *Tile) IsInBacklog(c *section.Cell) bool {
	return slices.ContainsFunc(c.Strip.Overlaps, func(overlap *topology.LocalOverlap) bool { return t.Edges[overlap.Index].backlog.Has(c) })
}
