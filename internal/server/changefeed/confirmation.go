package changefeed

// All feeds of a call may be cut off together with its node, so none reports that a later topology has added a tile. A call without
// named tiles therefore does not count as caught up until the cluster state's replicas have confirmed the node's topology.
// It sends its tiles' changes meanwhile, since those need no controller.

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// confirmTopology starts the confirmation. checkTopologyIsCurrent has that of a call without tiles.
func (s *Stream) confirmTopology(ctx context.Context) {
	if len(s.namedTiles) > 0 || len(s.tiles) == 0 {
		return
	}
	confirmation := make(chan struct{})
	s.confirmation, s.unconfirmedSince = confirmation, time.Now()
	s.goroutines.Go(func() {
		notFound := newError(connect.CodeNotFound, "the call covers no further tile")
		for delay := reviewInterval; s.ConfirmNotFound(ctx, s.Owners.Topology(), noTileName, notFound) != nil; delay = min(2*delay, maxRetryDelay) {
			if wait.Sleep(ctx, delay) != nil {
				return
			}
		}
		close(confirmation)
	})
}

// endConfirmation follows the confirmed topology, and makes a response due if only the confirmation has kept the call behind.
func (s *Stream) endConfirmation(ctx context.Context) error {
	s.confirmation = nil
	if err := s.followTopology(ctx); err != nil {
		return err
	}
	if s.behindCount == 0 {
		s.sentAt = time.Time{}
	}
	return nil
}
