package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// runOnSealedBorder calls run once t2 has sealed its border, which holds two writes of t1.
func runOnSealedBorder(t *testing.T, run func(junction)) {
	for name, minRewriteBytes := range map[string]int{"no rewrite": noLogRewrites, "rewrites": 1} {
		t.Run(name, func(t *testing.T) {
			s := startJunction(t, makeOverlapsFile(1, "t1-t2"), version.Highest, func(config *node.Config) {
				useScarceBudgets(config)
				config.MinRewriteBytes = minRewriteBytes
			})
			s.commitKeys("t1", "line", "whole", 2)
			s.RunFor(35 * time.Second)
			run(s)
		})
	}
}

// widenBorderAfterFailover adds t3 once t2 has a new owner.
func (s junction) widenBorderAfterFailover() {
	for range 200 {
		s.commitKeys("t2", "t2", "filler", 1)
	}
	s.RunFor(settleTime)
	s.GetNode("d").Crash()
	s.electFor("t2", s.GetNode("e"))
	s.GetNode("d").Start()
	s.beginApply(makeThreeTileFile(2))
	s.RunFor(3 * settleTime)
}

// K239: only the previous owner knew that the tile held whole requests.
func TestBorderThatBecomesWideAfterAFailoverIsAgreed(t *testing.T) {
	runOnSealedBorder(t, func(s junction) {
		s.isolate(s.listNodes("abc")...)
		s.widenBorderAfterFailover()
		s.requireAgreedCount(2)
	})
}

func TestLoggedViewDoesNotProveAPartOfALaterRequest(t *testing.T) {
	runOnSealedBorder(t, func(s junction) {
		s.cutOffFirstTile()
		s.widenBorderAfterFailover()
		s.requireGap()
		s.healAndRequireAgreedCount(partedKeyCount + 2)
	})
}
