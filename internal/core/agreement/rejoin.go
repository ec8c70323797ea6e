package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
//
// A new deciding tile collects the views of the strip's claim holders in the same way, with NeedsHolderCells and HasHolderCells.
// Those travel only on the paths to the holders, so no other member delays it.

// viewScope selects the members whose views a tile collects.
type viewScope uint8

const (
	scopeAllMembers viewScope = iota
	// scopeClaimHolders is topology.Strip.ClaimHolders.
	scopeClaimHolders
	scopeCount
)

// subtreeState is a treeLink's part of those collections, by viewScope.
type subtreeState struct {
	// hasViews reports that the tile holds a view of each member of the scope behind the link.
	hasViews [scopeCount]bool
	// isRequested reports that the neighbour has asked for those of the members on this side.
	isRequested [scopeCount]bool
}

func (l *treeLink) lacksViews(scope viewScope) bool {
	return !l.isJoinLink && !l.hasViews[scopeAllMembers] && !l.hasViews[scope]
}

func (l *treeLink) needsViews(scope viewScope) bool {
	isOtherRequest := func(other *treeLink) bool { return other != l && other.isRequested[scope] }
	isJoinCollecting := scope == scopeAllMembers && (l.tree.isRejoin || l.tree.lacksFounder && l.tree.isJoining())
	return l.lacksViews(scope) && (isJoinCollecting || l.tree.isCollecting[scope] || slices.ContainsFunc(l.tree.links, isOtherRequest))
}

func (l *treeLink) needsSubtreeCells() bool {
	return l.needsViews(scopeAllMembers) || l.needsViews(scopeClaimHolders)
}

func (tree *StripTree) collectViews(scope viewScope) {
	tree.isCollecting[scope] = true
	tree.Poll()
}

// CollectAllViews asks for a view of each member.
func (tree *StripTree) CollectAllViews() { tree.collectViews(scopeAllMembers) }

// HasAllViews reports that the tile holds a view that each member has taken under the strip's present definition.
func (tree *StripTree) HasAllViews() bool { return tree.findLackingLink(scopeAllMembers, nil) == nil }

// getClaimScope selects the members that together hold all claims of the strip's earlier deciding tiles.
func (tree *StripTree) getClaimScope() viewScope {
	if len(tree.strip.ClaimHolders) == 0 {
		return scopeAllMembers
	}
	return scopeClaimHolders
}

// CollectClaims asks for the views that have all claims of the strip's earlier deciding tiles.
func (tree *StripTree) CollectClaims() { tree.collectViews(tree.getClaimScope()) }

// FindOverlapWithMissingClaims returns an overlap through which such a view has yet to arrive, or nil.
func (tree *StripTree) FindOverlapWithMissingClaims() *topology.LocalOverlap {
	if link := tree.findLackingLink(tree.getClaimScope(), nil); link != nil {
		return link.endpoint.Overlap
	}
	return nil
}

func (tree *StripTree) needsSubtreeCells() bool {
	return slices.ContainsFunc(tree.links, (*treeLink).needsSubtreeCells)
}

// findLackingLink returns a link other than excluded behind which the tile lacks a view of scope, or nil.
func (tree *StripTree) findLackingLink(scope viewScope, excluded *treeLink) *treeLink {
	for _, link := range tree.links {
		if link != excluded && link.lacksViews(scope) {
			return link
		}
	}
	return nil
}

func (tree *StripTree) mayLackFormerCells() bool { return tree.isRejoin && !tree.HasAllViews() }

// isRejoining reports that the tile may lack its own earlier writes although the digests match, so that the neighbour must not agree either.
func (e *Endpoint) isRejoining() bool {
	return e.joinCount > 0 && slices.ContainsFunc(e.links, func(link *treeLink) bool { return link.tree.isRejoin && link.tree.lacksCells })
}

func (l *treeLink) hasViewsToSend(scope viewScope) bool {
	if l.tree.NeedsCutoff && l.tree.inherited != 0 {
		// Until the inherited cutoff has committed, the bound would imply that no member on this side has one.
		return false
	}
	if scope == scopeClaimHolders && l.tree.lacksCells {
		// A holder whose log was recreated first gets the claims back that other members have.
		return false
	}
	return l.isRequested[scope] && l.tree.findLackingLink(scope, l) == nil
}

func (l *treeLink) hasSubtreeCellsToSend() bool {
	return l.hasViewsToSend(scopeAllMembers) || l.hasViewsToSend(scopeClaimHolders)
}

// applySubtreeFlags handles those of bound. isVerified reports that the tile holds its view.
func (l *treeLink) applySubtreeFlags(bound wire.Bound, isVerified bool) {
	previous := l.subtreeState
	requests := [scopeCount]bool{bound.NeedsSubtreeCells, bound.NeedsHolderCells}
	answers := [scopeCount]bool{bound.HasSubtreeCells, bound.HasHolderCells}
	for scope := range scopeCount {
		l.isRequested[scope] = l.isRequested[scope] || requests[scope]
		switch {
		case !answers[scope] || l.hasViews[scope]:
		case isVerified:
			l.hasViews[scope] = l.adoptWatermark(bound.Watermark)
		case l.needsViews(scope):
			l.send()
		}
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
