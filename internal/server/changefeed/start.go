package changefeed

import (
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// With from_now, each owner chooses its tile's first cursor when the subscription arrives. A consumer relies on getting whatever is
// written after its first response, so the responses wait for those cursors. A tile that has not answered may not retain its changes
// yet, and a timestamp could not show whether any is missing, since clocks may be wrong.

const (
	// startTimeout outlasts a failover, and is below the time after which the clients take a node for silent. A request with
	// allow_gaps waits only for heartbeatInterval.
	startTimeout = 3 * time.Second
	// Once the waiting responses have maxHeldBytes, the tiles with a cursor pause.
	maxHeldBytes = 8 << 20
)

type pendingStart struct {
	deadline time.Time
	// tileCount is the number of tiles with isFromNow.
	tileCount int
	responses [][]byte
	heldBytes int
}

func (s *Stream) beginStart() {
	start := &pendingStart{deadline: time.Now().Add(startTimeout)}
	if s.Request.AllowGaps {
		start.deadline = time.Now().Add(heartbeatInterval)
	}
	for _, t := range s.tiles {
		if t.isFromNow {
			start.tileCount++
		}
	}
	if start.tileCount > 0 {
		s.start = start
	}
}

func (s *Stream) endFromNow(t *streamTile) {
	if t.isFromNow {
		t.isFromNow = false
		s.start.tileCount--
	}
}

// isPausedByStart reports that t must have no subscription until the start has ended.
func (s *Stream) isPausedByStart(t *streamTile) bool {
	return s.start != nil && s.start.heldBytes >= maxHeldBytes && !t.isFromNow
}

// holdResponse turns the output into a response that waits for the end of the start.
func (s *Stream) holdResponse() error {
	start := s.start
	response := codec.AppendTileCounts(s.output, len(s.tiles), s.behindCount, s.unreachableCount)
	start.responses, start.heldBytes, s.output = append(start.responses, response), start.heldBytes+len(response), nil
	return s.Reserve(cap(response))
}

// advanceStart holds the output back, or sends what it has held and ends the start.
func (s *Stream) advanceStart() error {
	start := s.start
	if start.tileCount > 0 && time.Now().Before(start.deadline) {
		if len(s.output) < responseBytes {
			return nil
		}
		return s.holdResponse()
	}
	for _, t := range s.tiles {
		if !t.isFromNow {
			continue
		}
		if !s.Request.AllowGaps {
			return newError(connect.CodeUnavailable, "fromNow needs the owner of every tile, and %d have not answered within %v, such as that "+
				"of %.80q; see 'sheaf status', leave those tiles out, or set allowGaps", start.tileCount, startTimeout, t.entry.Name)
		}
		t.needsBeginning = true
		s.endFromNow(t)
		s.unsubscribe(t)
	}
	s.start = nil
	for _, response := range start.responses {
		if err := s.Send(response); err != nil {
			return err
		}
	}
	return nil
}
