package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// watchRoute chooses the node that serves a watch.
type watchRoute interface {
	// getTarget returns the target of the next stream.
	getTarget(ctx context.Context) *target
	reportFailure(called *target, err error)
	// reportSilence follows two missed heartbeats, and reports whether to give up the stream.
	reportSilence() (shouldMove bool)
	// observeEvents takes each response, and reports whether the watch should move to another node.
	observeEvents(called *target, events []*sheafv1.WatchEvent) (shouldMove bool)
}

var errNoOwner = errors.New("the node reaches no confirmed owner of the tile")

func lacksOwner(event *sheafv1.WatchEvent) bool {
	return event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE ||
		event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED
}

// tileWatchRoute follows the owner of one tile.
type tileWatchRoute struct{ *route }

func (r *tileWatchRoute) getTarget(context.Context) *target { return r.target.Load() }

func (r *tileWatchRoute) reportSilence() bool {
	r.suspectOwner()
	return false
}

// observeEvents looks for another path while a node that is cut off from the cluster keeps sending events.
func (r *tileWatchRoute) observeEvents(called *target, events []*sheafv1.WatchEvent) bool {
	if slices.ContainsFunc(events, lacksOwner) {
		r.reportFailure(called, connect.NewWireError(connect.CodeUnavailable, errNoOwner))
	} else {
		r.recordSuccess(called)
	}
	return false
}

// maxDistrictMoveDelay bounds the time for which a district stays at a node that reaches few of its tiles.
const maxDistrictMoveDelay = 30 * time.Second

// districtRoute stays at one node whatever becomes of single tiles, since every move concerns all overlaps. It leaves a node that
// fails, or that reaches no owner for most of the district. Other nodes may do no better, so each such move takes twice as long.
type districtRoute struct {
	router *router
	// address is "" after a failure.
	address string
	// lacksOwner holds what the last event of each subject has shown. lackingCount counts the true ones.
	lacksOwner   map[subject]bool
	lackingCount int
	// lackingSince is zero unless that is most of them.
	lackingSince time.Time
	moveDelay    time.Duration
	// lastAddress is that of the last stream.
	lastAddress string
}

func (r *districtRoute) getTarget(ctx context.Context) *target {
	if r.address == "" && r.router.refresh(ctx) == nil {
		r.address = r.router.latestReply.Load().address
	}
	if r.address != "" {
		r.lastAddress = r.address
	}
	r.lacksOwner, r.lackingCount, r.lackingSince = map[subject]bool{}, 0, time.Time{}
	return &target{endpoint: endpoint{r.lastAddress, true}, ctx: r.router.ctx}
}

func (r *districtRoute) reportFailure(called *target, _ error) {
	r.router.recordFailure(called.address)
	r.address = ""
}

func (*districtRoute) reportSilence() bool { return true }

func (r *districtRoute) observeEvents(called *target, events []*sheafv1.WatchEvent) bool {
	for _, event := range events {
		r.setLacksOwner(getSubject(event), lacksOwner(event))
		if unanswered := (subject{tile: event.Tile}); getSubject(event) != unanswered && r.lacksOwner[unanswered] {
			r.setLacksOwner(unanswered, false)
		}
	}
	if 2*r.lackingCount <= len(r.lacksOwner) {
		r.lackingSince = time.Time{}
		return false
	}
	if r.lackingSince.IsZero() {
		r.lackingSince = time.Now()
	}
	if time.Since(r.lackingSince) < max(r.moveDelay, rerouteDelay) {
		return false
	}
	r.moveDelay = min(2*max(r.moveDelay, rerouteDelay), maxDistrictMoveDelay)
	r.reportFailure(called, errNoOwner)
	return true
}

func (r *districtRoute) setLacksOwner(key subject, lacksOwner bool) {
	if r.lacksOwner[key] {
		r.lackingCount--
	}
	r.lacksOwner[key] = lacksOwner
	if lacksOwner {
		r.lackingCount++
	}
}

// newWatchRoute starts a district where the calls of its first tile go.
func (c *Client) newWatchRoute(ctx context.Context, request *sheafv1.WatchRequest) (watchRoute, error) {
	tile := request.Tile
	if tile == "" && len(request.Tiles) > 0 {
		tile = request.Tiles[0]
	}
	if tile == "" {
		return nil, newCodedError(connect.CodeInvalidArgument, "the request has neither Tile nor Tiles")
	}
	route, err := resolveWithRetries(ctx, c, tile)
	if err != nil || !isDistrict(request) {
		return &tileWatchRoute{route: route}, err
	}
	return &districtRoute{router: c.router, address: route.target.Load().address}, nil
}

func isDistrict(request *sheafv1.WatchRequest) bool {
	return len(request.Tiles)+len(request.Strips) > 0
}
