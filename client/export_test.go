package client

import (
	"context"
	"net"
	"net/http"

	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

// SetClockSource must precede the first watch.
func (c *Client) SetClockSource(source bootclock.Source) { c.clock = bootclock.New(source) }

// DisableMerging must precede the first write.
func (c *Client) DisableMerging() { c.maxMemberBytes = 0 }

// IsConnected reports whether the client has an owner watch on the node at address.
func (c *Client) IsConnected(address string) bool { return c.router.isConnected(address) }

// DelayConnections makes every ordinary call open a connection, whose set-up calls delay. It must precede the first call.
func (c *Client) DelayConnections(delay func()) {
	for _, pool := range []*http.Transport{c.transport.pool, c.transport.http1Pool} {
		dial := pool.DialContext
		pool.DisableKeepAlives = true
		pool.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			delay()
			return dial(ctx, network, address)
		}
	}
}

// RefreshTopology fetches the topology, as a failed call does.
func (c *Client) RefreshTopology(ctx context.Context) error { return c.router.refresh(ctx) }
