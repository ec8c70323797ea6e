package client

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// followCredentials reloads the credentials until the client is closed, and offers a new token to each open connection.
func (c *Client) followCredentials() {
	for wait.Sleep(c.ctx, credentialsCheckInterval) == nil {
		token := c.transport.credentials.renew().Token
		c.connectionsMutex.Lock()
		for _, current := range c.connections {
			current.offerToken(token)
		}
		c.connectionsMutex.Unlock()
	}
}

// offerToken does nothing once the node has accepted token.
func (c *connection) offerToken(token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil && c.token != "" && c.token != token && len(token) <= multiplex.MaxRequestBytes {
		c.offeredToken = token
		c.queueFrame(multiplex.Frame{Kind: multiplex.KindToken, Payload: []byte(token)})
	}
}

var errTokenReplaced = errors.New("the client's token has been replaced with one that needs a new connection")

// checkTokenRefusal takes the node's error for offeredToken. It returns nil if the connection may keep its token until the next offer.
func (c *connection) checkTokenRefusal(payload []byte) error {
	var refusal sheafv1.WriteError
	if err := proto.Unmarshal(payload, &refusal); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasOtherPermissions := refusal.Code == connect.CodeFailedPrecondition.String()
	if hasOtherPermissions || refusal.Code == connect.CodeUnauthenticated.String() && !mayFallBack(c.offeredToken, c.token) {
		return errTokenReplaced
	}
	return nil
}

func (c *connection) setToken(token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.token = token
}
