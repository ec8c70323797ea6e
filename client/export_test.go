package client

import (
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

// SetClockSource must precede the first watch.
func (c *Client) SetClockSource(source bootclock.Source) { c.clock = bootclock.New(source) }

// IsConnected reports whether the client has an owner watch on the node at address.
func (c *Client) IsConnected(address string) bool { return c.router.isConnected(address) }
