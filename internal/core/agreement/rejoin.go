package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A tile that joins a strip again must get back the cells that it held when it left (P4). Some member has committed them, but
// they may not have reached its present neighbours. It therefore collects a view of every member along the strip's spanning
// tree before it accepts a neighbour's HasCells. For the line A - B - C, which C joins again:
//
//	C -> B, B -> A   Bound(NeedsSubtreeCells)
//	A -> B           Bound(HasSubtreeCells)             counts once the digests match
//	B -> C           Bound(HasSubtreeCells, HasCells)   likewise; C logs the end of its join
//
// A purged delete is in no view, so each receiver also adopts the sender's watermark.

// subtreeState is a treeLink's part of that collection.
type subtreeState struct {
	// hasSubtreeCells reports that the tile holds a view of each member behind the link.
	hasSubtreeCells bool
	// isSubtreeRequested reports that the neighbour has asked for those of the members on this side.
	isSubtreeRequested bool
}

func (l *treeLink) needsSubtreeCells() bool {
	isOtherRequest := func(other *treeLink) bool { return other != l && other.isSubtreeRequested }
	isCollecting := l.tree.isRejoin || l.tree.needsAllViews || l.tree.lacksFounder && l.tree.isJoining()
	return !l.isJoinLink && !l.hasSubtreeCells && (isCollecting || slices.ContainsFunc(l.tree.links, isOtherRequest))
}

// CollectAllViews asks for a view of each member.
func (tree *StripTree) CollectAllViews() {
	tree.needsAllViews = true
	tree.Poll()
}

// HasAllViews reports that the tile holds a view that each member has taken under the strip's present definition.
func (tree *StripTree) HasAllViews() bool { return tree.hasAllSubtreeCells() }

func (tree *StripTree) needsSubtreeCells() bool {
	return slices.ContainsFunc(tree.links, (*treeLink).needsSubtreeCells)
}

func (tree *StripTree) hasAllSubtreeCells() bool {
	return !slices.ContainsFunc(tree.links, func(link *treeLink) bool { return !link.hasSubtreeCells })
}

func (tree *StripTree) mayLackFormerCells() bool { return tree.isRejoin && tree.needsSubtreeCells() }

// isRejoining reports that the tile may lack its own earlier writes although the digests match, so that the neighbour must not agree either.
func (e *Endpoint) isRejoining() bool {
	return e.joinCount > 0 && slices.ContainsFunc(e.links, func(link *treeLink) bool { return link.tree.isRejoin && link.tree.lacksCells })
}

func (l *treeLink) hasSubtreeCellsToSend() bool {
	if l.tree.NeedsCutoff && l.tree.inherited != 0 {
		// Until the inherited cutoff has committed, the bound would imply that no member on this side has one.
		return false
	}
	return l.isSubtreeRequested && !slices.ContainsFunc(l.tree.links, func(other *treeLink) bool { return other != l && !other.hasSubtreeCells })
}

// applySubtreeFlags handles those of bound. isVerified reports that the tile holds its view.
func (l *treeLink) applySubtreeFlags(bound wire.Bound, isVerified bool) {
	previous := l.subtreeState
	l.isSubtreeRequested = l.isSubtreeRequested || bound.NeedsSubtreeCells
	switch {
	case !bound.HasSubtreeCells || l.hasSubtreeCells:
	case isVerified:
		l.hasSubtreeCells = l.adoptWatermark(bound.Watermark)
	case l.needsSubtreeCells():
		l.send()
	}
	if l.subtreeState == previous {
		return
	}
	for _, link := range slices.Concat(l.tree.links, l.tree.joinLinks) {
		if link.isLacking() || link.hasSubtreeCellsToSend() {
			link.send()
		}
	}
}
