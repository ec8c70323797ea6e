package client

import "github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"

// RecoveryService is Service for the API behind 'sheaf cluster accept-data-loss'.
func (c *Client) RecoveryService(address string) sheafv1connect.RecoveryServiceClient {
	return sheafv1connect.NewRecoveryServiceClient(endpointClient{c.transport, endpoint{address, true}}, c.transport.formatBaseURL(address))
}
