package client

import (
	"context"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// CreateToken creates a named token, and returns its text, which the cluster does not store. Like the following methods, it needs
// a controller, and fails with failed_precondition until the upgrade is finalized.
func (c *Client) CreateToken(ctx context.Context, token *sheafv1.Token) (bearer string, _ *sheafv1.CreateTokenResponse, _ error) {
	secret := access.GenerateSecret()
	hash := access.HashSecret(secret)
	request := &sheafv1.CreateTokenRequest{Token: token, SecretSha256: hash[:]}
	response, err := runAccessCommand(ctx, c, sheafv1connect.AccessServiceClient.CreateToken, request)
	if err != nil {
		return "", nil, err
	}
	return response.BearerPrefix + secret, response, nil
}

// RevokeToken makes the nodes refuse a named token, and end its streams.
func (c *Client) RevokeToken(ctx context.Context, name string) (*sheafv1.RevokeTokenResponse, error) {
	return runAccessCommand(ctx, c, sheafv1connect.AccessServiceClient.RevokeToken, &sheafv1.RevokeTokenRequest{Name: name})
}

// ListTokens returns the named tokens.
func (c *Client) ListTokens(ctx context.Context) (*sheafv1.ListTokensResponse, error) {
	return runAccessCommand(ctx, c, sheafv1connect.AccessServiceClient.ListTokens, new(sheafv1.ListTokensRequest))
}

// GetHistory returns the latest changes that operators have made to the cluster.
func (c *Client) GetHistory(ctx context.Context) (*sheafv1.GetHistoryResponse, error) {
	return runAccessCommand(ctx, c, sheafv1connect.AccessServiceClient.GetHistory, new(sheafv1.GetHistoryRequest))
}

// GetEarlierTopologyFile is GetTopologyFile for one of the last 100 generations. It fails with not_found if the cluster lacks it.
func (c *Client) GetEarlierTopologyFile(ctx context.Context, generation uint64) (*sheafv1.GetTopologyFileResponse, error) {
	return callWithRetries(ctx, c, nil, func(*target) (*sheafv1.GetTopologyFileResponse, error) {
		address, err := c.findCommandAddress(ctx, map[string]bool{})
		if err != nil {
			return nil, err
		}
		response, err := c.Service(address).GetTopologyFile(ctx, &sheafv1.GetTopologyFileRequest{Generation: generation})
		if err == nil && response.Generation != generation {
			return nil, errPreviousRelease
		}
		return response, normalizeError(ctx, err)
	})
}

var errPreviousRelease = newCodedError(connect.CodeFailedPrecondition,
	"the called node runs the previous release; upgrade every machine, then run 'sheaf cluster finalize-upgrade'")

// RecordAcceptedLoss adds the result of RecoveryService.AcceptDataLoss to the history.
func (c *Client) RecordAcceptedLoss(ctx context.Context, tiles []string) error {
	request := &sheafv1.RecordAcceptedLossRequest{Tiles: tiles}
	_, err := runAccessCommand(ctx, c, sheafv1connect.AccessServiceClient.RecordAcceptedLoss, request)
	return err
}

// runAccessCommand returns the command's last response.
func runAccessCommand[Request, Response any](
	ctx context.Context, c *Client,
	method func(sheafv1connect.AccessServiceClient, context.Context, *Request) (*connect.ServerStreamForClient[Response], error), request *Request,
) (last *Response, _ error) {
	start := func(address string) (*connect.ServerStreamForClient[Response], error) {
		httpClient := addedServiceClient{endpointClient{c.transport, endpoint{address, true}}}
		return method(sheafv1connect.NewAccessServiceClient(httpClient, c.transport.formatBaseURL(address)), ctx, request)
	}
	err := repeatCommand(ctx, c, start, func(response *Response) { last = response })
	return last, explainPreviousRelease(err)
}

// explainPreviousRelease replaces the error of a node that lacks the called service.
func explainPreviousRelease(err error) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return errPreviousRelease
	}
	return err
}
