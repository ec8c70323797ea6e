package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// The line is c - f - third, so f relays the writes of third to c.
func TestThirdTilesWriteWaitsForItsCommitOnAnOpenStrip(t *testing.T) {
	s := newLine(newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.DisableShortcuts, config.SlowRoundTrip = true, 0 }))
	s.startAll()
	for range 3 {
		s.awaitWrite(s.c, s.commit(s.f, lineKey))
		s.RunFor(200 * time.Millisecond)
	}
	appends := intercept(s.scenario, s.c, nil, hasData)
	s.require(s.isShown(s.c, s.commit(s.f, lineKey)), "c to show its neighbour's write without a commit")
	relayed := s.commit(s.third, lineKey)
	s.require(s.isShown(s.f, relayed) && !s.isShown(s.c, relayed), "c not to show the third tile's write before its commit")
	s.remove(appends)
	s.awaitWrite(s.c, relayed)
	s.requireConvergence()
}
