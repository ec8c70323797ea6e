package daemon

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// clientPortTimeout covers three hedged attempts, of which 2% loss fails all once in 16,000 tests.
const clientPortTimeout = 300 * time.Millisecond

// dialClientPort implements node.Config.DialClientPort.
func (d *daemon) dialClientPort(target *topology.Peer, done func(node.DialResult)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), clientPortTimeout)
		defer cancel()
		connection, err := peer.DialFunction(d.resolver.Dial).DialHedged(ctx, "tcp", target.ClientAddress)
		result := node.DialFailed
		if err == nil {
			_ = connection.Close() // Nothing was sent on it.
			result = node.DialAccepted
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			result = node.DialRefused
		}
		d.loop.Submit(d.loop.skipIfStopped(func(*node.Node) { done(result) }))
	}()
}
