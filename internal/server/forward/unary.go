package forward

import (
	"context"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RelayUnary makes an idempotent call at the tile's owner, and again at the next one. runLocally takes the place of the call
// while this node is the owner.
func RelayUnary[Request, Response any](
	ctx context.Context, c Call, client *connect.Client[Request, Response], request *Request, runLocally func() (*Response, error),
) (response *Response, err error) {
	callNode := func(target *topology.Peer) (err error) {
		if c.Owners.IsSelfNode(target) {
			response, err = runLocally()
			return err
		}
		return c.newAttempt(target).run(ctx, func(ctx context.Context) error {
			received, err := client.CallUnary(ctx, connect.NewRequest(request))
			if err == nil {
				response = received.Msg
			}
			return err
		})
	}
	err = c.callOwner(ctx, c.OwnerTimeout, func(target *topology.Peer) (retryKind, error) {
		err := callNode(target)
		return classifyRetry(err), err
	})
	return response, err
}
