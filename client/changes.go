package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

const (
	// changesHeartbeatInterval is the longest time between two responses of a running node.
	changesHeartbeatInterval = time.Second
	// minChangesMoveDelay outlasts a failover, so that only a node which is cut off from an owner is left.
	minChangesMoveDelay = 3 * time.Second
)

var errTilesUnreachable = errors.New("the node reaches no owner of some tiles")

// StreamChanges calls handle with each response, one at a time; some are empty. It returns when ctx ends, handle returns an error,
// or a node rejects the request, and never returns nil. handle may keep the response.
//
// If the node fails, is silent, or is cut off from an owner, the stream continues at another after the responses that handle has had,
// so no change is repeated or left out. It gives up only if no node answers within RetryTimeout of the start, or with DisableRetries.
// To resume in another process, store each TileChanges.Cursor together with the effects of its changes, and pass them in Cursors.
func (c *Client) StreamChanges(
	ctx context.Context, request *sheafv1.StreamChangesRequest, handle func(*sheafv1.StreamChangesResponse) error,
) error {
	s := &changeStream{client: c, request: proto.CloneOf(request), handle: handle, moveDelay: minChangesMoveDelay}
	s.request.Tiles = slices.Compact(slices.Sorted(slices.Values(request.Tiles)))
	s.request.WholeChanges, s.isRemoved = true, map[string]bool{}
	if s.request.Cursors == nil {
		s.request.Cursors = map[string][]byte{}
	}
	deadline, calledAddresses := c.computeRetryDeadline(), map[string]bool{}
	for {
		address, err := c.findCommandAddress(ctx, calledAddresses)
		if err == nil {
			err = s.receiveResponses(ctx, address)
			c.router.recordFailure(address)
		}
		if stopError := cmp.Or(s.handlerError, c.checkContext(ctx)); stopError != nil {
			return stopError
		}
		if !isTransient(err) || c.config.DisableRetries || !s.hasResponse && time.Now().After(deadline) {
			return explainPreviousRelease(err)
		}
		s.backoff.waitForRetry(ctx, nil)
	}
}

type changeStream struct {
	client *Client
	// request is a copy, which continues after the responses so far.
	request      *sheafv1.StreamChangesRequest
	handle       func(*sheafv1.StreamChangesResponse) error
	handlerError error
	hasResponse  bool
	// isRemoved holds the named tiles whose last part was a GAP_TILE_REMOVED.
	isRemoved map[string]bool
	backoff   backoff
	// moveDelay doubles with each move for an unreachable tile, since other nodes may do no better.
	moveDelay time.Duration
}

// receiveResponses runs one call until it fails.
func (s *changeStream) receiveResponses(parent context.Context, address string) error {
	c := s.client
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	silenceTimeout := changesHeartbeatInterval + c.config.ResponseTimeout
	silenceTimer := time.AfterFunc(silenceTimeout+estimateUploadTime(proto.Size(s.request)), cancel)
	defer silenceTimer.Stop()
	convertError := func(err error) error {
		if ctx.Err() != nil {
			return newCodedError(connect.CodeUnavailable, "node at %s has been silent for %v", address, silenceTimeout)
		}
		return cmp.Or(normalizeError(ctx, err), newCodedError(connect.CodeUnavailable, "node at %s ended the stream", address))
	}

	streamContext := withProgressHandler(ctx, func() { silenceTimer.Reset(silenceTimeout) })
	stream, err := c.newChangeService(address).StreamChanges(streamContext, s.request)
	if err != nil {
		return convertError(err)
	}
	defer func() {
		cancel()
		_ = stream.Close()
	}()
	for reachedAllAt := time.Now(); stream.Receive(); {
		silenceTimer.Stop()
		response := stream.Msg()
		hasUnreachableTiles := response.UnreachableTileCount > 0
		s.advanceRequest(response)
		s.handlerError = s.handle(response)
		if s.handlerError != nil {
			return s.handlerError
		}
		if !hasUnreachableTiles {
			reachedAllAt = time.Now()
		} else if time.Since(reachedAllAt) > s.moveDelay && !c.config.DisableRetries {
			s.moveDelay = min(2*s.moveDelay, maxDistrictMoveDelay)
			return connect.NewError(connect.CodeUnavailable, errTilesUnreachable)
		}
		silenceTimer.Reset(silenceTimeout)
	}
	return convertError(stream.Err())
}

// advanceRequest makes the next call continue after response. It takes out a removal that an earlier call has reported.
func (s *changeStream) advanceRequest(response *sheafv1.StreamChangesResponse) {
	s.hasResponse, s.backoff = true, backoff{}
	// A later "now" would leave out what has been written since this response.
	request := s.request
	request.FromNow = false
	parts := response.Tiles[:0]
	for _, part := range response.Tiles {
		switch {
		case part.Gap != sheafv1.Gap_GAP_TILE_REMOVED:
			request.Cursors[part.Tile] = part.Cursor
			delete(s.isRemoved, part.Tile)
		case len(request.Tiles) == 0:
			delete(request.Cursors, part.Tile)
		case s.isRemoved[part.Tile]:
			continue
		default:
			// The name and its cursor stay, so that the next call covers a tile that is added under that name.
			s.isRemoved[part.Tile] = true
		}
		parts = append(parts, part)
	}
	response.Tiles = parts
}

func (c *Client) newChangeService(address string) sheafv1connect.ChangeServiceClient {
	t := c.transport
	return sheafv1connect.NewChangeServiceClient(
		addedServiceClient{endpointClient{t, endpoint{address, true}}}, t.formatBaseURL(address), connect.WithAcceptCompression("gzip", nil, nil),
		connect.WithCodec(t.codec), connect.WithInterceptors(renewalInterceptor{t.credentials}), connect.WithClientOptions(t.callOptions...))
}
