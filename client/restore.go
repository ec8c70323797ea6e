package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// FindRestoreService returns the API behind 'sheaf snapshot restore' at a node that has just answered. Like Service, it does not retry.
func (c *Client) FindRestoreService(ctx context.Context) (sheafv1connect.RestoreServiceClient, error) {
	address, err := c.router.fetchTopology(ctx, slices.Concat(sampleAddresses(slices.Clone(c.config.Seeds)), c.router.listCandidates()))
	if err != nil {
		return nil, err
	}
	httpClient := addedServiceClient{endpointClient{c.transport, endpoint{address, true}}}
	return sheafv1connect.NewRestoreServiceClient(httpClient, c.transport.formatBaseURL(address),
		connect.WithAcceptCompression("gzip", nil, nil)), nil
}
