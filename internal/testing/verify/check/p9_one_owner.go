package check

import (
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// P9 is mostly the other rules: they hold at whichever node a call is sent to. This file adds those that concern
// epochs, and the reads that need no confirmed owner.

const reasonUnconfirmed = sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED

// readRequest is a ReadOverlapRequest or a ReadTileRequest.
type readRequest interface {
	GetSession() string
	GetAllowStale() bool
}

func acceptsUnconfirmed(request readRequest) bool {
	return request.GetSession() != "" || request.GetAllowStale()
}

type tileEpoch struct {
	tile  *model.Tile
	epoch uint64
}

type tileSession struct {
	tile    *model.Tile
	session string
}

// findConfirmedTile returns the tile of a unary call that only a confirmed owner can have answered, or nil. A
// request with a producer may be a retry, whose result any node that has it may repeat.
func (c *checker) findConfirmedTile(record *history.Record) *model.Tile {
	if record.Failure != nil || record.Stream != 0 || record.IsLibraryCall() {
		return nil
	}
	switch request := record.Request.(type) {
	case *sheafv1.WriteRequest:
		if request.GetProducerId() == "" {
			return c.model.Tiles[request.GetTile()]
		}
	case *sheafv1.ReadOverlapRequest:
		if !acceptsUnconfirmed(request) && request.GetAtVersion() == 0 {
			return c.model.Tiles[request.GetTile()]
		}
	case *sheafv1.ReadTileRequest:
		if !acceptsUnconfirmed(request) {
			return c.model.Tiles[request.GetTile()]
		}
	}
	return nil
}

// indexOwner requires a confirmed response to name an owner, and the called node if that may not forward.
func (c *checker) indexOwner(record *history.Record) {
	tile := c.findConfirmedTile(record)
	if tile == nil {
		return
	}
	c.countCase(RuleOneOwner)
	if record.Epoch == 0 || record.NeverForward && record.Owner != record.Node {
		c.addViolation(RuleOneOwner, record, "the response for tile %q names the owner %q with epoch %d, expected the node that answered",
			tile.Name, record.Owner, record.Epoch)
		return
	}
	c.checkEpochOwner(record, tileEpoch{tile, record.Epoch}, record.Owner)
	c.environment.tiles[tile].addConfirmation(record)
}

// indexOwnedTiles holds what a node says in its status to checkEpochOwner.
func (c *checker) indexOwnedTiles(record *history.Record) {
	for _, status := range record.Response.(*sheafv1.GetNodeStatusResponse).GetTiles() {
		if tile := c.model.Tiles[status.GetTile()]; tile != nil && status.GetOwned() && status.GetWritable() {
			c.checkEpochOwner(record, tileEpoch{tile, status.GetEpoch()}, record.Node)
		}
	}
}

// checkEpochOwner forbids two owners of one epoch.
func (c *checker) checkEpochOwner(record *history.Record, owned tileEpoch, owner string) {
	if first, known := c.ownersByEpoch[owned]; !known {
		c.ownersByEpoch[owned] = owner
	} else if first != owner {
		c.addViolation(RuleOneOwner, record, "epoch %d of tile %q has the owners %q and %q", owned.epoch, owned.tile.Name, first, owner)
	}
}

// checkEpochOrder forbids a confirmed response to a call that was sent after one from a higher epoch had arrived.
func (c *checker) checkEpochOrder() {
	for tile, facts := range c.environment.tiles {
		// Of the higher epochs, the first that answered.
		var successor *ownerEpoch
		for index, ownerEpoch := range slices.Backward(facts.ownerEpochs) {
			if successor != nil && successor.firstEnd < ownerEpoch.last.Start {
				c.addViolation(RuleOneOwner, ownerEpoch.last, "node %q served tile %q in epoch %d, although node %q had served it in epoch %d at %v",
					ownerEpoch.owner, tile.Name, ownerEpoch.epoch, successor.owner, successor.epoch, successor.firstEnd)
			}
			if successor == nil || ownerEpoch.firstEnd < successor.firstEnd {
				successor = ownerEpoch
			}
			if index > 0 && facts.ownerEpochs[index-1].owner != ownerEpoch.owner {
				c.report.OwnerChanges++
			}
		}
	}
}

// isTileReadConfirmed reports whether the response could only come from a confirmed owner.
func isTileReadConfirmed(request *sheafv1.ReadTileRequest, response *sheafv1.ReadTileResponse) bool {
	return !acceptsUnconfirmed(request) || slices.ContainsFunc(response.GetCells(), (*sheafv1.Cell).GetSettled) ||
		!request.GetLocal() && len(response.GetOverlaps()) > 0 && !slices.ContainsFunc(response.GetOverlaps(), isUnconfirmedState)
}

func isUnconfirmedState(state *sheafv1.OverlapState) bool {
	return state.GetReason() == reasonUnconfirmed
}

// checkPlainRead forbids an unconfirmed answer to a read that did not accept one.
func (c *checker) checkPlainRead(record *history.Record, reason sheafv1.UnsettledReason) {
	if reason == reasonUnconfirmed && !acceptsUnconfirmed(record.Request.(readRequest)) {
		c.addViolation(RuleOneOwner, record, "an unconfirmed owner answered a read with neither session nor allowStale, expected unavailable")
	}
}

// checkUnconfirmedRead judges a read that a deposed owner or a backup may have answered. With a session, it must
// include the request that returned the session, and all that the tile had acknowledged before that was sent.
func (c *checker) checkUnconfirmedRead(r *read) {
	c.report.UnconfirmedReads++
	c.checkAtomicity(r)
	request := c.requestsBySession[tileSession{r.tile, r.record.Request.(readRequest).GetSession()}]
	if request == nil {
		return
	}
	c.countCase(RuleSession)
	earlier := *r
	earlier.start = request.start
	missing := earlier.findUnseenAcknowledged(r.tile)
	for _, w := range request.writes {
		if slices.Contains(r.keys, w.key) && r.view[w.key].findMissing(siblings{w}, r.record.End) != nil {
			missing = w
		}
	}
	if missing != nil {
		c.addViolation(RuleSession, r.record, "tile %q has %v for %s, which lacks %s, although the read's session covers it",
			r.tile.Name, r.view[missing.key], missing.key, missing)
	}
}
