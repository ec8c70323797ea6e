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
// Each tile commits a cutoff, and writes only above that timestamp. Along each edge of the strip's spanning tree, a tile sends
// the minimum of its own cutoff and of what it has received on its other edges. The receiver accepts that bound only
// from a message whose digest proves that it holds the sender's view. For the line A - B - C:
//
//	A -> B   Bound(0, Target T, request)      A has a delete to purge
//	B -> C   Bound(0, Target T, request)      each tile commits the cutoff T
//	A -> B   Bound(T)                         B holds A's writes up to T
//	C -> B   Bound(T)                         B's watermark is T
//	B -> A   Bound(T)                         A's watermark is T, and likewise C's
//
// A watermark thus costs a few bytes on each edge, however many tiles the strip has. Nothing is acknowledged: a tile
// that lacks a bound asks again.
//
// common_watermark.go describes the second pass, for which a purge waits.
// join.go, rejoin.go and departure.go describe how a tile joins and leaves a strip.

// StripTree is a tile's part of a strip's spanning tree in one owner epoch, with the progress of watermarks, joins and departures along it.
type StripTree struct {
	// Target is the highest watermark that any tile is known to want.
	Target uint64
	// NeedsCutoff is set while the tile has joined the strip and has no cutoff.
	NeedsCutoff bool

	strip *section.Strip
	// cutoff is the committed one, and inherited the highest that a neighbour has shown.
	cutoff, inherited uint64
	// adoptedWatermark is the highest argument of adoptWatermark. The tile holds every write that it covers.
	adoptedWatermark uint64
	links            []*treeLink
	// joinLinks are on the strip's other overlaps. They serve only joins, and carry no watermark or departure.
	joinLinks  []*treeLink
	departure  departure
	lacksCells bool
	// isRejoin reports that the tree began without the cells, and that the tile has been a member before.
	isRejoin bool
	// lacksFounder reports that the tree began without the cells, and that no member is a topology.Member.IsFounder.
	// A recreated tile assumes that, since every founder may have lost its log too.
	lacksFounder bool
	// isCollecting is set by collectViews.
	isCollecting [scopeCount]bool
}

// treeLink is one edge of a strip's tree.
type treeLink struct {
	subtreeState
	tree     *StripTree
	endpoint *Endpoint
	// stripIndex is the strip's position in the overlap.
	stripIndex     uint64
	received, sent uint64
	// receivedCommon and sentCommon are values of wire.Bound.CommonWatermark.
	receivedCommon, sentCommon uint64
	// finalRevision is the highest wire.Bound.DepartureRevision of a view that the tile holds.
	finalRevision uint64
	// joinWatermark is that of the bound with which the link entered Endpoint.arrivingLinks.
	joinWatermark uint64
	// nextFloorIndex is the first index of section.Strip.ListUncoveredFloors that the neighbour's owner has not acknowledged.
	nextFloorIndex int
	// The messages from minEchoID on have views that the committed watermark has filtered.
	watermark, minEchoID uint64
	isDue                bool
	// isJoinLink is set for one of StripTree.joinLinks.
	isJoinLink bool
}

// NewTree returns the tree of a strip, which must not have one. lacksCells reports that the tile is joining it.
func (t *Tile) NewTree(strip *section.Strip, cutoff uint64, lacksCells bool) *StripTree {
	tree := &StripTree{strip: strip, cutoff: cutoff, lacksCells: lacksCells, isRejoin: lacksCells && strip.HasFormerCells()}
	tree.lacksFounder = lacksCells && (strip.IsRecreated || !slices.ContainsFunc(strip.Members, func(member topology.Member) bool { return member.IsFounder }))
	if tree.lacksFounder && len(strip.Members) == 1 {
		tree.lacksCells, tree.inherited = false, minCutoff
	} else if lacksCells {
		t.addJoinCount(strip, 1)
	}
	treeOverlaps := strip.ListTreeOverlaps()
	for _, overlap := range strip.LocalStrip.Overlaps {
		link := &treeLink{tree: tree, endpoint: t.Endpoints[overlap.Index], stripIndex: uint64(slices.Index(overlap.Strips, strip.LocalStrip))}
		link.followWatermark()
		link.endpoint.links, link.isJoinLink = append(link.endpoint.links, link), !slices.Contains(treeOverlaps, overlap)
		if link.isJoinLink {
			tree.joinLinks = append(tree.joinLinks, link)
		} else {
			link.hasViews[scopeClaimHolders] = !strip.LeadsToClaimHolder(overlap)
			tree.links = append(tree.links, link)
		}
	}
	return tree
}

// HasSynchronizedLinks reports that the tile has received, in this owner epoch, a view of each neighbour in the tree.
func (tree *StripTree) HasSynchronizedLinks() bool {
	return !slices.ContainsFunc(tree.links, func(link *treeLink) bool { return !link.endpoint.IsSynchronized() })
}

// getBound returns the timestamp up to which the tile holds the writes of all tiles that are not behind excluded.
func (tree *StripTree) getBound(excluded *treeLink) uint64 {
	bound := tree.cutoff
	for _, link := range tree.links {
		if link != excluded {
			bound = min(bound, link.received)
		}
	}
	return max(bound, tree.strip.Watermark, min(tree.adoptedWatermark, tree.cutoff))
}

// GetWatermark returns the watermark that the tile may log, after all cells that it now holds.
func (tree *StripTree) GetWatermark() uint64 { return tree.getBound(nil) }

// GetInherited returns the first cutoff of a tile that has joined the strip, or 0 while that is unknown.
func (tree *StripTree) GetInherited() uint64 { return tree.inherited }

// IsPending reports whether the tile wants a bound, a cutoff or the final cells of a neighbour.
func (tree *StripTree) IsPending() bool {
	return tree.isJoining() || tree.GetWatermark() < tree.Target || tree.GetCommonWatermark() < tree.getCommonTarget() || !tree.HasFinalCells() || tree.needsSubtreeCells()
}

// SetCutoff passes on a cutoff that has committed, possibly with a watermark for which a join waits.
func (tree *StripTree) SetCutoff(cutoff uint64) {
	if tree.isJoining() || tree.needsSubtreeCells() {
		tree.Poll()
	}
	tree.cutoff, tree.NeedsCutoff = max(tree.cutoff, cutoff), false
	tree.sendBounds()
}

// RaiseTarget asks all tiles of the strip for a cutoff of at least target.
func (tree *StripTree) RaiseTarget(target uint64) {
	if target > tree.Target {
		tree.Target = target
		tree.Poll()
	}
}

// Poll asks for the bounds that are below the target, and for what a join lacks.
func (tree *StripTree) Poll() {
	if tree.isJoining() {
		tree.sendToAllNeighbours()
		return
	}
	for _, link := range tree.links {
		if link.isLacking() {
			link.send()
		}
	}
}

func (tree *StripTree) sendBounds() {
	for _, link := range tree.links {
		if tree.getBound(link) > link.sent || tree.computeCommonWatermark(link) > link.sentCommon {
			link.send()
		}
	}
}

func (l *treeLink) isLacking() bool {
	return l.tree.isJoining() || l.needsSubtreeCells() || !l.isJoinLink && (l.lacksFinalCells() || l.lacksBound())
}

func (l *treeLink) lacksBound() bool {
	return max(l.received, l.tree.strip.Watermark) < l.tree.Target || l.receivedCommon < l.tree.getCommonTarget()
}

func (l *treeLink) followWatermark() {
	if watermark := l.tree.strip.Watermark; watermark > l.watermark {
		l.watermark, l.minEchoID = watermark, l.endpoint.nextID
	}
}

// adoptWatermark takes the watermark of a neighbour whose view the tile holds. It reports that the tile has committed it, and so rejects
// the dead writes, and that the digests have matched since, so that it holds none of them.
func (l *treeLink) adoptWatermark(watermark uint64) bool {
	switch l.followWatermark(); {
	case watermark <= minCutoff:
	case l.watermark < watermark:
		l.tree.adoptedWatermark = max(l.tree.adoptedWatermark, watermark)
		l.tree.RaiseTarget(watermark)
		return false
	case l.endpoint.received.Echo < l.minEchoID:
		l.send()
		return false
	}
	return true
}

func (l *treeLink) send() {
	l.attach()
	l.endpoint.probe()
}

// attach adds the bound to the endpoint's next message.
func (l *treeLink) attach() {
	if !l.isDue {
		l.isDue, l.endpoint.dueLinks = true, append(l.endpoint.dueLinks, l)
	}
}

// takeBounds returns the bounds for a message whose view is taken now, and which carries floorBatches.
func (e *Endpoint) takeBounds(floorBatches []floorBatch) (bounds []wire.Bound) {
	for _, link := range e.dueLinks {
		tree := link.tree
		link.isDue, link.sent, link.sentCommon = false, tree.getBound(link), tree.computeCommonWatermark(link)
		bound := wire.Bound{Strip: link.stripIndex, Timestamp: link.sent, Target: tree.Target, Cutoff: max(tree.cutoff, minCutoff), IsRequest: link.isLacking(), HasCells: !tree.lacksCells}
		bound.Watermark = tree.strip.Watermark
		bound.NeedsSubtreeCells, bound.HasSubtreeCells = link.needsViews(scopeAllMembers), link.hasViewsToSend(scopeAllMembers)
		bound.NeedsHolderCells, bound.HasHolderCells = link.needsViews(scopeClaimHolders), link.hasViewsToSend(scopeClaimHolders)
		if tree.NeedsCutoff {
			bound.Cutoff = 0
		}
		if bound.CommonWatermark = link.sentCommon; link.isJoinLink {
			bound.Timestamp, bound.CommonWatermark = 0, 0
		} else if link.hasFinalCellsToSend() {
			bound.DepartureRevision = tree.departure.revision
		}
		if slices.ContainsFunc(floorBatches, func(batch floorBatch) bool { return batch.link == link && batch.isPartial }) {
			bound.HasSubtreeCells, bound.HasHolderCells, bound.DepartureRevision = false, false, 0
		}
		bounds = append(bounds, bound)
	}
	e.dueLinks = nil
	return bounds
}

// applyBounds handles those of a message. isVerified reports that the tile holds its view.
func (e *Endpoint) applyBounds(bounds []wire.Bound, isVerified bool) {
	for _, bound := range bounds {
		if bound.Strip >= uint64(len(e.backlog.Strips)) {
			continue
		}
		strip := e.backlog.Strips[bound.Strip]
		tree := e.tile.owner.GetTree(strip)
		link := e.links[slices.IndexFunc(e.links, func(link *treeLink) bool { return link.tree == tree })]
		tree.inherited = max(tree.inherited, bound.Cutoff)
		if link.applySubtreeFlags(bound, isVerified); tree.lacksFounder && tree.HasAllViews() {
			bound.HasCells, tree.inherited = true, max(tree.inherited, minCutoff)
		}
		if bound.HasCells && tree.lacksCells && !tree.mayLackFormerCells() && !slices.Contains(e.arrivingLinks, link) {
			e.arrivingLinks, link.joinWatermark = append(e.arrivingLinks, link), bound.Watermark
		}
		if link.followWatermark(); bound.DepartureRevision > link.finalRevision {
			link.applyFinalBound(bound, isVerified)
		}
		if isVerified && bound.Timestamp > link.received {
			link.received = bound.Timestamp
			tree.sendBounds()
		}
		if isVerified && bound.CommonWatermark > link.receivedCommon {
			link.receivedCommon = bound.CommonWatermark
			tree.sendBounds()
		}
		// The reply to a request does not itself ask for a reply, so two tiles that both wait do not loop.
		if tree.RaiseTarget(bound.Target); bound.IsRequest && e.isReplyPending() {
			link.attach()
		}
		e.tile.owner.HandleTree(strip)
	}
	if len(e.arrivingLinks) > 0 {
		e.advanceJoins(isVerified)
	}
}

// CountDueCells is reconcile.Backlog.CountDueCells.
func (e *Endpoint) CountDueCells() int { return e.backlog.CountDueCells() }

// IsInBacklog reports whether some neighbour may lack the cell's state.
func (t *Tile) IsInBacklog(c *section.Cell) bool {
	return slices.ContainsFunc(c.Strip.Overlaps, func(overlap *topology.LocalOverlap) bool { return t.Endpoints[overlap.Index].backlog.Has(c) })
}
