package changefeed

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// With from_now, each owner chooses its tile's first cursor when the subscription arrives. A consumer relies on getting whatever is
// written after its first response, so the responses wait for those cursors. A tile that is late, because its owner is out of reach,
// begins with its oldest retained change instead. A timestamp could not replace that, since clocks may be wrong.

// The responses wait for at most heartbeatInterval, and until they have maxHeldBytes.
const maxHeldBytes = 8 << 20

type pendingStart struct {
	deadline time.Time
	// tileCount is the number of tiles with isFromNow.
	tileCount int
	responses [][]byte
	heldBytes int
}

func (s *Stream) beginStart() {
	start := &pendingStart{deadline: time.Now().Add(heartbeatInterval)}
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

// advanceStart holds the output back, or sends what it has held and ends the start.
func (s *Stream) advanceStart() error {
	start := s.start
	if start.tileCount > 0 && start.heldBytes < maxHeldBytes && time.Now().Before(start.deadline) {
		if len(s.output) < responseBytes {
			return nil
		}
		response := codec.AppendTileCounts(s.output, len(s.tiles), s.behindCount, s.unreachableCount)
		start.responses, start.heldBytes, s.output = append(start.responses, response), start.heldBytes+len(response), nil
		return s.Reserve(cap(response))
	}
	for _, t := range s.tiles {
		if t.isFromNow {
			s.endFromNow(t)
			s.unsubscribe(t)
		}
	}
	s.start = nil
	for _, response := range start.responses {
		if err := s.Send(response); err != nil {
			return err
		}
	}
	return nil
}
