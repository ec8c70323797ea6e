package client

import (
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

// offerToken does nothing once the node has accepted token. A node that refuses it keeps the connection's present one.
func (c *connection) offerToken(token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil && c.token != "" && c.token != token && len(token) <= multiplex.MaxRequestBytes {
		c.queueFrame(multiplex.Frame{Kind: multiplex.KindToken, Payload: []byte(token)})
	}
}

func (c *connection) setToken(token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.token = token
}
