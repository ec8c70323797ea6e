package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// A new owner's neighbour repeats the writes of the last 2 s, so the cell must be logged more often than that.
func TestBusyTileLogsABusyKeyOfItsNeighbourAboutOnceASecond(t *testing.T) {
	if loggedCount := countLoggedCopies(t, 1); loggedCount < 5 || loggedCount > 8 {
		t.Errorf("c has logged the key %d times in 8 s, expected 5 to 8", loggedCount)
	}
}

func TestNodeWithSpareTimePostponesNoLearnedCells(t *testing.T) {
	if loggedCount := countLoggedCopies(t, 0); loggedCount < 60 {
		t.Errorf("c has logged the key %d times in 8 s, expected at least 60", loggedCount)
	}
}

// countLoggedCopies returns how often c logs a key that its neighbour writes for 8 s, while c's machine has busyShare.
func countLoggedCopies(t *testing.T, busyShare float64) (loggedCount int) {
	const duration, textSize = 8 * time.Second, 700
	s := startLine(t, "m-f", noLogRewrites)
	s.c.Submit(func(machine *node.Node) { machine.SetPressure(busyShare) })
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.RunFor(10 * time.Millisecond)
	var logEnd uint64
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
	s.requireConvergence()
	return loggedCount
}
