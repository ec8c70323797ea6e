package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// ReadSnapshotState makes one attempt of that method of SnapshotService, at any node that answers. It serves 'sheaf snapshot save'.
// A node that has missed the finalization of an upgrade refuses the call, so only the refusal of all nodes that answer counts.
func (c *Client) ReadSnapshotState(ctx context.Context) (*sheafv1.ReadSnapshotStateResponse, error) {
	var refusal error
	candidates := slices.Concat(sampleAddresses(slices.Clone(c.config.Seeds)), c.router.listCandidates())
	for len(candidates) > 0 {
		address, err := c.router.fetchTopology(ctx, candidates)
		if err != nil {
			return nil, cmp.Or(refusal, err)
		}
		service := c.newSnapshotService(addedServiceClient{endpointClient{c.transport, endpoint{address, true}}}, address)
		call := func(ctx context.Context) (*sheafv1.ReadSnapshotStateResponse, error) {
			return service.ReadSnapshotState(ctx, &sheafv1.ReadSnapshotStateRequest{})
		}
		response, err := callWithTimeout(ctx, c.config.ResponseTimeout, call)
		if code := connect.CodeOf(err); code != connect.CodeUnimplemented && code != connect.CodeFailedPrecondition {
			return response, err
		}
		refusal, candidates = err, slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == address })
	}
	return nil, refusal
}

// ReadLog calls that method of SnapshotService at the tile's owner. It serves 'sheaf snapshot save'.
func (c *Client) ReadLog(ctx context.Context, request *sheafv1.ReadLogRequest) (*sheafv1.ReadLogResponse, error) {
	route, err := resolveWithRetries(ctx, c, request.Tile)
	if err != nil {
		return nil, err
	}
	call := func(ctx context.Context, destination endpoint, _ string) (*sheafv1.ReadLogResponse, error) {
		// The upgrade is finalized, so a node that lacks the service counts as unreachable.
		return c.newSnapshotService(endpointClient{c.transport, destination}, destination.address).ReadLog(ctx, request)
	}
	return callWithRetries(ctx, c, route, func(called *target) (*sheafv1.ReadLogResponse, error) {
		return callTarget(ctx, route, called, c.config.ResponseTimeout, "", call)
	})
}

func (c *Client) newSnapshotService(httpClient connect.HTTPClient, address string) sheafv1connect.SnapshotServiceClient {
	withoutCompression := connect.WithAcceptCompression("gzip", nil, nil)
	return sheafv1connect.NewSnapshotServiceClient(httpClient, c.transport.formatBaseURL(address), withoutCompression)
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
