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
	if request.GetAtVersion() != 0 || request.GetSession() != "" || request.GetPassive() {
		return c.callReadOverlap(ctx, request)
	}
	return c.readShared(ctx, readKey{request.GetTile(), request.GetOverlap(), request.GetTimeoutMs(), request.GetAllowStale()})
}

func (c *Client) callReadOverlap(ctx context.Context, request *sheafv1.ReadOverlapRequest) (*sheafv1.ReadOverlapResponse, error) {
	return callTile(ctx, c, request, func(ctx context.Context, destination endpoint, session string) (*sheafv1.ReadOverlapResponse, error) {
		request := request
		if session != "" {
			request = proto.CloneOf(request)
			request.Session = session
		}
		return readNode(ctx, c, destination, multiplex.KindReadOverlap, request, sheafv1connect.SheafServiceClient.ReadOverlap)
	})
}

// ReadTilePage returns the page that request.PageToken selects.
func (c *Client) ReadTilePage(ctx context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
	return callTile(ctx, c, request, func(ctx context.Context, destination endpoint, session string) (*sheafv1.ReadTileResponse, error) {
		request := request
		if session != "" {
			request = proto.CloneOf(request)
			request.Session = session
		}
		return readNode(ctx, c, destination, multiplex.KindReadTile, request, sheafv1connect.SheafServiceClient.ReadTile)
	})
}

// ReadTile returns the cells of all pages. Each page is a read of its own, so the result reports an
// overlap as agreed only if every page that lists it does, and with a version only if they name the same.
// It starts again if a change of the tile's owner makes a page token expire.
func (c *Client) ReadTile(ctx context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
	deadline := time.Now().Add(c.config.RetryTimeout)
	for {
		result, err := c.readPages(ctx, request)
		if connect.CodeOf(err) != connect.CodeAborted || request.GetPageToken() != "" || c.config.DisableRetries || time.Now().After(deadline) {
			return result, err
		}
	}
}

func (c *Client) readPages(ctx context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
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
	result.NextPageToken, result.OwnerUnconfirmed = page.NextPageToken, result.OwnerUnconfirmed || page.OwnerUnconfirmed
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

func toDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
