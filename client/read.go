package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// ReadOverlap runs an agreement round on one overlap. An unsettled result is not an error.
// Concurrent reads of one overlap may share a call, which is always sent after each of them began.
func (c *Client) ReadOverlap(ctx context.Context, request *sheafv1.ReadOverlapRequest) (*sheafv1.ReadOverlapResponse, error) {
	if request.GetAtVersion() != 0 {
		return c.callReadOverlap(ctx, request)
	}
	return c.readShared(ctx, readKey{request.GetTile(), request.GetOverlap(), request.GetTimeoutMs()})
}

func (c *Client) callReadOverlap(ctx context.Context, request *sheafv1.ReadOverlapRequest) (*sheafv1.ReadOverlapResponse, error) {
	return callTile(ctx, c, request, func(ctx context.Context, address string) (*sheafv1.ReadOverlapResponse, error) {
		return readNode(ctx, c, address, multiplex.KindReadOverlap, request, sheafv1connect.SheafServiceClient.ReadOverlap)
	})
}

// ReadTilePage returns the page that request.PageToken selects.
func (c *Client) ReadTilePage(ctx context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
	return callTile(ctx, c, request, func(ctx context.Context, address string) (*sheafv1.ReadTileResponse, error) {
		return readNode(ctx, c, address, multiplex.KindReadTile, request, sheafv1connect.SheafServiceClient.ReadTile)
	})
}

// ReadTile returns the cells of all pages. Each page is a read of its own, so the result reports an
// overlap as agreed only if every page that lists it does, and with a version only if they name the same.
func (c *Client) ReadTile(ctx context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
	result, err := c.ReadTilePage(ctx, request)
	for err == nil && result.NextPageToken != "" {
		request = proto.CloneOf(request)
		request.PageToken = result.NextPageToken
		var page *sheafv1.ReadTileResponse
		if page, err = c.ReadTilePage(ctx, request); err == nil {
			appendPage(result, page)
		}
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

func appendPage(result, page *sheafv1.ReadTileResponse) {
	result.Cells = append(result.Cells, page.Cells...)
	result.NextPageToken = page.NextPageToken
	for _, state := range page.Overlaps {
		index := slices.IndexFunc(result.Overlaps, func(other *sheafv1.OverlapState) bool { return other.Overlap == state.Overlap })
		if index < 0 {
			result.Overlaps = append(result.Overlaps, state)
			continue
		}
		previous := result.Overlaps[index]
		state.ConflictCount += previous.ConflictCount
		if previous.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
			state.Status, state.Reason = previous.Status, previous.Reason
		}
		if state.Version != previous.Version {
			state.Version = 0
		}
		result.Overlaps[index] = state
	}
}

// tileRequest is a read of one tile.
type tileRequest interface {
	GetTile() string
	GetTimeoutMs() uint32
}

// callTile calls the node that owns the request's tile, and retries transient failures.
func callTile[R any](ctx context.Context, c *Client, request tileRequest, call func(context.Context, string) (R, error)) (R, error) {
	return callWithRetries(ctx, c, func() (result R, err error) {
		address, err := c.router.resolveTile(ctx, request.GetTile())
		if err != nil {
			return result, err
		}
		if result, err = callNode(ctx, c, address, toDuration(request.GetTimeoutMs()), call); suggestsStaleRoute(err) {
			c.router.reportFailure(request.GetTile())
		}
		return result, err
	})
}

func callWithRetries[R any](ctx context.Context, c *Client, attempt func() (R, error)) (result R, err error) {
	deadline := time.Now().Add(c.config.RetryTimeout)
	var backoff backoff
	for {
		if err := c.checkContext(ctx); err != nil {
			return result, err
		}
		if result, err = attempt(); err == nil {
			return result, nil
		}
		if suggestsStaleRoute(err) {
			c.router.requestRefresh()
		}
		// For a read, aborted is an expired page token, which no retry repairs.
		if c.config.DisableRetries || !isTransient(err) || connect.CodeOf(err) == connect.CodeAborted || time.Now().After(deadline) {
			return result, err
		}
		if sleep(ctx, backoff.takeDelay()); ctx.Err() != nil {
			return result, err
		}
	}
}

// callNode makes one attempt, which the node may spend requestTimeout on.
func callNode[R any](ctx context.Context, c *Client, address string, requestTimeout time.Duration, call func(context.Context, string) (R, error)) (R, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+c.config.ResponseTimeout)
	defer cancel()
	result, err := call(ctx, address)
	return result, normalizeError(ctx, err)
}

func toDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
