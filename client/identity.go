package client

import (
	"context"

	"connectrpc.com/connect"
)

// GetClusterIdentity returns the identity of the client's cluster, which differs after a restore or a new creation.
// It fails with unavailable while no node in reach has had it confirmed by a peer.
func (c *Client) GetClusterIdentity(ctx context.Context) (string, error) {
	return callWithRetries(ctx, c, nil, func(*target) (string, error) {
		if c.transport.clusterOrigin.Load() == nil {
			if err := c.router.refresh(ctx); err != nil {
				return "", err
			}
		}
		if identity := c.transport.clusterOrigin.Load(); identity != nil {
			return *identity, nil
		}
		return "", newCodedError(connect.CodeUnavailable, "no node in reach has a confirmed cluster identity")
	})
}
