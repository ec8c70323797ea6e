package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// A new owner's neighbour repeats the writes of the last 2 s, so the cell must be logged more often than that.
func TestBusyTileLogsABusyKeyOfItsNeighbourAboutOnceASecond(t *testing.T) {
	const duration, textSize = 8 * time.Second, 700
	s := startLine(t, "m-f", noLogRewrites)
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.RunFor(10 * time.Millisecond)
	var logEnd uint64
	loggedCount := 0
	observe(s.scenario, s.c, nil, hasData, func(m *wire.Append) bool {
		if end := m.Offset + uint64(len(m.Data)); end > logEnd {
			if end-max(logEnd, m.Offset) >= textSize {
				loggedCount++
			}
			logEnd = end
		}
		return false
	})
	for end := s.Now() + duration; s.Now() < end; s.RunFor(20 * time.Millisecond) {
		write := &promise.Write{Key: promise.Key{Strip: "border", Field: "note", Name: "busy"}, TextSize: textSize}
		s.requireOutcome(s.checker.SubmitWrite(&promise.Request{Tile: "f", Writes: []*promise.Write{write}}, nil), promise.OutcomeAcknowledged)
		s.commit(s.c, borderKey)
	}
	if loggedCount < 5 || loggedCount > 8 {
		t.Errorf("c has logged the key %d times in %v, expected 5 to 8", loggedCount, duration)
	}
	s.requireConvergence()
}
