package client

import "github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"

// SetClockSource must precede the first watch.
func (c *Client) SetClockSource(source bootclock.Source) { c.clock = bootclock.New(source) }
