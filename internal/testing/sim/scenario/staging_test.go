package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

func useScarceBudgetsWithStages(config *node.Config) {
	defaultBytes := config.MaxStagedBytes
	useScarceBudgets(config)
	config.MaxStagedBytes = defaultBytes
}

func hasStagedCells(m *wire.Exchange) bool { return m.HasStagedCells }

// checkEachCutOff runs a scenario once for each exchange of the tile on a, b and c, and isolates that tile when the exchange has
// arrived. t2 and t3 must agree then, and on expectedCount cells after the heal. The promise.Checker judges the cells of each read.
func checkEachCutOff(t *testing.T, expectedCount int, start func() junction) {
	hasStaged := false
	for exchangeCount, isComplete := 1, false; !isComplete; exchangeCount++ {
		s := start()
		var exchanges []*rule
		for _, n := range s.listNodes("abc") {
			exchanges = append(exchanges, observe[wire.Exchange](s.scenario, n, s.GetOwner("t2")))
		}
		staged := observe(s.scenario, s.GetOwner("t2"), nil, hasStagedCells)
		s.waitUntil("the next exchange", func() bool {
			isComplete = s.countCells("t2") == expectedCount
			return isComplete || len(exchanges[0].packets)+len(exchanges[1].packets)+len(exchanges[2].packets) >= exchangeCount
		})
		s.isolate(s.listNodes("abc")...)
		s.RunFor(settleTime)
		for _, tile := range []string{"t2", "t3"} {
			read := s.read(tile, "t2-t3")
			s.require(read.Status == node.StatusAgreed, fmt.Sprintf("%s to agree after exchange %d, but the reason is %v", tile, exchangeCount, read.Reason))
		}
		hasStaged = hasStaged || staged.hasMatched()
		s.healAndRequireAgreedCount(expectedCount)
	}
	if !hasStaged {
		t.Fatal("t2 has staged no cell, expected that in some run")
	}
}

// K207: t2-t3 was unsettled until t1 returned.
func TestWriterThatIsCutOffInATransferLeavesTheOtherOverlapAgreed(t *testing.T) {
	checkEachCutOff(t, partedKeyCount, func() junction {
		s := startJunction(t, makeThreeTileFile(1), version.Highest, useScarceBudgetsWithStages)
		s.commitKeys("t1", "line", "part", partedKeyCount)
		return s
	})
}

// Both t1 and t2 have two overlaps on the strip and cells that the other lacks, so both stage. Only the search finds the old cells.
func TestNewOwnerThatIsCutOffLeavesTheOtherOverlapAgreed(t *testing.T) {
	const commonCount, oldCount = 100, 30
	checkEachCutOff(t, commonCount+2*oldCount+2, func() junction {
		s := startJunction(t, makeOverlapsFile(1, "t4-t1", "t1-t2", "t2-t3"), version.Highest, func(config *node.Config) {
			config.DisableShortcuts = true
		})
		s.commitKeys("t2", "line", "common", commonCount)
		s.RunFor(settleTime)
		gossip := s.cutGossip("ad")
		s.commitKeys("t1", "line", "old-first", oldCount)
		s.commitKeys("t2", "line", "old-second", oldCount)
		s.RunFor(settleTime)
		s.commitKeys("t1", "line", "recent-first", 1)
		s.commitKeys("t2", "line", "recent-second", 1)
		s.GetNode("a").Crash()
		s.remove(gossip)
		return s
	})
}

// t1 has dropped the acknowledged cells from its backlog, and the stage ends with its owner.
func TestStagedCellsAreFetchedAgainByTheNextOwner(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, useScarceBudgetsWithStages)
	staged := observe(s.scenario, s.GetOwner("t2"), nil, hasStagedCells)
	s.commitKeys("t1", "line", "part", partedKeyCount)
	s.waitUntil("t2 to acknowledge several staged parts", func() bool { return len(staged.packets) >= 3 })
	s.failOver()
	s.RunFor(5 * time.Second)
	s.requireAgreedCount(partedKeyCount)
}
