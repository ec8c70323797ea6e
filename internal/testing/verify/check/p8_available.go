package check

import (
	"fmt"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// A single call may fail, because it was in flight when an owner stopped. An outage is a series of failed calls
// with no success among them.
const (
	// outageDeadline is the longest outage that P8 allows. The promise has no figure, so this is far above the
	// failure timeout.
	outageDeadline = 2 * time.Second
	// minOutageFailures and maxOutageGap keep the failures of separate failovers from adding up to one outage.
	minOutageFailures = 4
	maxOutageGap      = time.Second
)

// service is something that a tile must do for its clients.
type service struct {
	tile *model.Tile
	// operation and subject say what, such as "agree" and an overlap's name.
	operation, subject string
	// calledNode, unless empty, limits the service to the calls that were sent to that node.
	calledNode string
}

// outage is the current series of failures of a service.
type outage struct {
	// from is when the first failed call was sent, and not before the last success.
	from, lastEnd time.Duration
	failureCount  int
}

// obligation reports whether a service was due from from to to, through calledNode unless that is empty.
type obligation func(calledNode string, from, to time.Duration) bool

// newObligation returns the obligation of a service of tile that also needs the tiles in others and a whole network.
func (c *checker) newObligation(tile *model.Tile, others []*model.Tile) obligation {
	e := c.environment
	return func(calledNode string, from, to time.Duration) bool {
		return e.hadToServe(e.tiles[tile], calledNode, from, to) && (len(others) < 2 || !e.possibleCuts.intersects(from, to) &&
			all(others, func(other *model.Tile) bool {
				return to < e.tiles[other].addedBy.from || e.hadToServe(e.tiles[other], "", from, to)
			}))
	}
}

// isOutageFailure reports whether failure may be due to an outage. The other codes are answers.
func isOutageFailure(failure *history.Failure) bool {
	return failure != nil && (!failure.FromNode || failure.NotOwner || failure.Code == connect.CodeUnavailable ||
		failure.Code == connect.CodeDeadlineExceeded || failure.Code == connect.CodeCanceled)
}

// checkService adds a call to the outages of a service, through any node and through the called one. A call that
// may not be forwarded can end an outage, but its failure proves none.
func (c *checker) checkService(record *history.Record, served service, isDue obligation, hasFailed bool) {
	if c.environment.externalFaults || record.IsLibraryCall() || hasFailed && (record.NeverForward || !isDue(record.Node, record.Start, record.Start)) {
		return
	}
	calledNodes := []string{""}
	// The called node has no part in a round, so one that timed out at the owner says nothing about it.
	response, _ := record.Response.(*sheafv1.ReadOverlapResponse)
	if !record.NeverForward && (!hasFailed || response.GetReason() != sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT) {
		calledNodes = append(calledNodes, record.Node)
	}
	for _, served.calledNode = range calledNodes {
		current := c.outages[served]
		if !hasFailed {
			c.outages[served] = outage{from: record.End}
			continue
		}
		if current.failureCount == 0 || record.Start-current.lastEnd > maxOutageGap {
			current = outage{from: max(current.from, record.Start)}
		}
		current.lastEnd, current.failureCount = record.End, current.failureCount+1
		from := record.Start - outageDeadline
		if current.failureCount >= minOutageFailures && current.from < from && isDue(served.calledNode, from, record.Start) {
			c.addViolation(RuleAvailable, record, "%s: all %d calls since %v failed, although two replicas ran and were connected",
				served, current.failureCount, current.from)
			current = outage{from: record.End}
		}
		c.outages[served] = current
	}
	if isDue(record.Node, record.Start-outageDeadline, record.Start) {
		c.countCase(RuleAvailable)
	}
}

func (s service) String() string {
	description := fmt.Sprintf("%s %s at tile %q", s.operation, s.subject, s.tile.Name)
	if s.calledNode != "" {
		description += fmt.Sprintf(" through node %q", s.calledNode)
	}
	return description
}

// checkWriteService requires each strip to be written. P4 lets a tile refuse writes to a shared strip until it has
// heard from the tiles that share it.
func (c *checker) checkWriteService(record *history.Record, tile *model.Tile, message *sheafv1.WriteRequest) {
	hasFailed := isOutageFailure(record.Failure)
	if record.Failure != nil && !hasFailed {
		return
	}
	var sharingTiles []*model.Tile
	for _, proposed := range message.GetWrites() {
		if tiles := c.model.Strips[proposed.GetStrip()].Tiles; len(tiles) > 1 {
			sharingTiles = append(sharingTiles, tiles...)
		}
	}
	for _, proposed := range message.GetWrites() {
		c.checkService(record, service{tile: tile, operation: "write", subject: proposed.GetStrip()}, c.newObligation(tile, sharingTiles), hasFailed)
	}
}

// checkReadService requires a plain read to be answered, and one with allowStale at any replica that has the log.
func (c *checker) checkReadService(record *history.Record, tile *model.Tile) {
	request, hasFailed := record.Request.(readRequest), isOutageFailure(record.Failure)
	if !acceptsUnconfirmed(request) {
		c.checkService(record, service{tile: tile, operation: "read", subject: "cells"}, c.newObligation(tile, nil), hasFailed)
	} else if e := c.environment; request.GetSession() == "" {
		c.checkService(record, service{tile: tile, operation: "read", subject: "stale cells"}, func(calledNode string, from, to time.Duration) bool {
			return e.findAvailability(e.tiles[tile]).byReplica[calledNode].contains(from, to) && e.wasResponsive(calledNode, from, to)
		}, hasFailed)
	}
}

// checkAgreementService requires an overlap to be agreed at times while both of its tiles are served.
func (c *checker) checkAgreementService(record *history.Record, tile *model.Tile, overlap *model.Overlap, isAgreed bool) {
	c.checkService(record, service{tile: tile, operation: "agree", subject: overlap.Name}, c.newObligation(tile, overlap.Tiles[:]), !isAgreed)
}

// checkWatchService requires a watch to be accepted, and a forwarded one to find the owner again. record is a
// response or the end of the stream, and isServed says whether it has an event from the owner.
func (c *checker) checkWatchService(record *history.Record, w *watch, isServed bool) {
	if record.IsLibraryCall() {
		c.checkLibrarySilence(record, w)
		return
	}
	isDue := c.newObligation(w.tile, nil)
	if isServed || isOutageFailure(record.Failure) && record.Failure.FromNode {
		c.checkService(record, service{tile: w.tile, operation: "watch", subject: "overlaps"}, isDue, !isServed)
	}
	if from := record.Start - outageDeadline; w.servedAt+w.heartbeat < from && !record.NeverForward && !c.environment.externalFaults &&
		isDue(record.Node, from, record.Start) {
		c.addViolation(RuleAvailable, record, "the watch of tile %q at node %q had no event from the owner since %v, although two replicas ran and were connected",
			w.tile.Name, record.Node, w.servedAt)
		w.servedAt = record.End
	}
	if isServed {
		w.servedAt = record.End
	}
}
