package client

import (
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// ReadSnapshotState makes one attempt of that method of SnapshotService, at any node that answers. It serves 'sheaf snapshot save'.
func (c *Client) ReadSnapshotState(ctx context.Context) (*sheafv1.ReadSnapshotStateResponse, error) {
	address, err := c.router.fetchTopology(ctx, slices.Concat(sampleAddresses(slices.Clone(c.config.Seeds)), c.router.listCandidates()))
	if err != nil {
		return nil, err
	}
	return callWithTimeout(ctx, c.config.ResponseTimeout, func(ctx context.Context) (*sheafv1.ReadSnapshotStateResponse, error) {
		return c.newSnapshotService(endpoint{address, true}).ReadSnapshotState(ctx, &sheafv1.ReadSnapshotStateRequest{})
	})
}

// ReadLog calls that method of SnapshotService at the tile's owner. It serves 'sheaf snapshot save'.
func (c *Client) ReadLog(ctx context.Context, request *sheafv1.ReadLogRequest) (*sheafv1.ReadLogResponse, error) {
	route, err := resolveWithRetries(ctx, c, request.Tile)
	if err != nil {
		return nil, err
	}
	call := func(ctx context.Context, destination endpoint, _ string) (*sheafv1.ReadLogResponse, error) {
		return c.newSnapshotService(destination).ReadLog(ctx, request)
	}
	return callWithRetries(ctx, c, route, func(called *target) (*sheafv1.ReadLogResponse, error) {
		return callTarget(ctx, route, called, c.config.ResponseTimeout, "", call)
	})
}

func (c *Client) newSnapshotService(destination endpoint) sheafv1connect.SnapshotServiceClient {
	httpClient, url := addedServiceClient{endpointClient{c.transport, destination}}, c.transport.formatBaseURL(destination.address)
	return sheafv1connect.NewSnapshotServiceClient(httpClient, url, connect.WithAcceptCompression("gzip", nil, nil))
}

// addedServiceClient calls a service that the previous release lacks. Its dashboard answers the call with HTTP status 405, which
// Connect would report as unknown.
type addedServiceClient struct{ endpointClient }

func (c addedServiceClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.endpointClient.Do(request)
	if err != nil || response.StatusCode != http.StatusMethodNotAllowed {
		return response, err
	}
	_ = response.Body.Close()
	return nil, newCodedError(connect.CodeUnimplemented, "the node at %s does not implement %s", c.destination.address, request.URL.Path)
}
