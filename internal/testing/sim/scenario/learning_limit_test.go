package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startTwoRegions returns a line whose first tile, "depot", is on the nodes a to c. The others are on x to z.
func startTwoRegions(t *testing.T, isWide bool) uncheckedScenario {
	tiles, overlaps := []string{"depot@a", "yard@x"}, []string{"depot-yard"}
	if isWide {
		tiles, overlaps = append(tiles, "port@y", "mill@z"), append(overlaps, "yard-port", "port-mill")
	}
	file := addOverlaps(makeGroupFile(1, "abc xyz", tiles...), "line", overlaps...)
	return startUncheckedWithConfig(t, file, 1, func(config *node.Config) {
		config.MemoryLimitBytes, config.PurgeDelay = ampleMemoryBytes, time.Second
	})
}

func runOnBothStripWidths(t *testing.T, test func(uncheckedScenario)) {
	for name, isWide := range map[string]bool{"two tiles": false, "wide": true} {
		t.Run(name, func(t *testing.T) { test(startTwoRegions(t, isWide)) })
	}
}

// fillRegion gives the nodes equal limits, of which the first uses 86%.
func (s uncheckedScenario) fillRegion(letters string) {
	limitBytes := s.listNodes(letters)[0].StateMachine().CountMemory() * 100 / 86
	for _, n := range s.listNodes(letters) {
		n.SetMemoryLimit(limitBytes)
	}
}

// addShortKeys writes keyCount keys from firstKey at the depot.
func (s uncheckedScenario) addShortKeys(firstKey, keyCount int) {
	for key := firstKey; key < firstKey+keyCount; key += 100 {
		s.commitTexts(textBatch{"depot", "line", key, 100, 8})
		s.RunFor(20 * time.Millisecond)
	}
	s.RunFor(settleTime)
}

// deleteKeys deletes keyCount keys from firstKey at the depot, in one request.
func (s uncheckedScenario) deleteKeys(firstKey, keyCount int) {
	owner, isDone := s.GetOwner("depot"), false
	request := &node.WriteRequest{Tile: owner.Local.TilesByName["depot"], Done: func(_ node.WriteResults, err error) {
		s.require(err == nil, fmt.Sprint("the deletes to commit, but they returned ", err))
		isDone = true
	}}
	for index := range keyCount {
		key := node.Key{Strip: request.Tile.StripsByName["line"], Field: owner.Local.FieldsByName["note"], Name: fmt.Sprint(firstKey + index)}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.Deleted})
	}
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
	s.waitUntil("the deletes to end", func() bool { return isDone })
	s.RunFor(50 * time.Millisecond)
}

func (s uncheckedScenario) isDepotAgreed() bool {
	return s.readOverlap("depot", "depot-yard").Status == node.StatusAgreed
}

func TestDeletesFreeATileThatLacksTheNewestKeys(t *testing.T) {
	runOnBothStripWidths(t, func(s uncheckedScenario) {
		const keyCount, lackingCount = 5000, 500
		s.addShortKeys(0, keyCount)
		s.RunFor(stepTimeout)
		s.fillRegion("xyz")
		s.RunFor(settleTime)
		s.addShortKeys(keyCount, lackingCount)
		s.require(!s.isDepotAgreed(), "the yard to lack keys")
		for key := range keyCount * 7 / 10 {
			s.writeValue(fmt.Sprint("depot/line/note/", key), cell.Deleted)
		}
		s.RunFor(time.Minute)
		s.require(s.isDepotAgreed(), "the overlap to be agreed")
		s.writeValue("yard/line/note/new", cell.NewText("written"))
	})
}

// K298. The keys that the yard lacks fill several messages, which precede those with the deletes.
func TestDeletesBehindABacklogOfNewKeysFreeAFullTile(t *testing.T) {
	s := startTwoRegions(t, false)
	const keyCount, lackingCount, batchSize = 60_000, 7000, 1000
	s.addShortKeys(0, keyCount)
	s.RunFor(stepTimeout)
	s.fillRegion("xyz")
	s.RunFor(settleTime)
	s.addShortKeys(keyCount, lackingCount)
	s.require(!s.isDepotAgreed(), "the yard to lack keys")
	for key := 0; key < keyCount*7/10; key += batchSize {
		s.deleteKeys(key, batchSize)
	}
	s.RunFor(time.Minute)
	s.require(s.isDepotAgreed(), "the overlap to be agreed")
	s.writeValue("yard/line/note/new", cell.NewText("written"))
}

// K298.
func TestDeletesOfKeysThatATileLacksStayNearItsLimit(t *testing.T) {
	const keyCount, lackingCount = 2000, 20_000
	s := startTwoRegions(t, false)
	s.addShortKeys(0, keyCount)
	s.RunFor(stepTimeout)
	owner := s.GetNode("x").StateMachine()
	limitBytes := owner.CountMemory() * 100 / 86
	s.fillRegion("xyz")
	s.RunFor(settleTime)
	s.addShortKeys(keyCount, lackingCount)
	for key := keyCount; key < keyCount+lackingCount; key++ {
		s.writeValue(fmt.Sprint("depot/line/note/", key), cell.Deleted)
	}
	for range 3 {
		s.RunFor(settleTime)
		percent := owner.CountMemory() * 100 / limitBytes
		s.require(percent <= 125, fmt.Sprintf("the yard to use at most 125%% of its limit, but it uses %d%%", percent))
	}
	s.setMemoryExhausted("xyz", false)
	s.RunFor(stepTimeout)
	s.require(s.isDepotAgreed(), "the overlap to be agreed")
}

func TestNewOwnerWithoutMemoryAcceptsDeletes(t *testing.T) {
	for name, regions := range map[string][]string{"the neighbour has memory": {"xyz"}, "the neighbour has none": {"abc", "xyz"}} {
		t.Run(name, func(t *testing.T) {
			s := startTwoRegions(t, false)
			s.addShortKeys(0, 2000)
			// Neither tile has logged or received all of the other's last request.
			s.commitTexts(textBatch{"depot", "line", 2000, 200, 8})
			s.RunFor(5 * time.Millisecond)
			s.Network.Block(s.listNodes("a"), s.listNodes("x"))
			s.Network.Block(s.listNodes("x"), s.listNodes("a"))
			s.commitTexts(textBatch{"depot", "line", 3000, 200, 8})
			s.commitTexts(textBatch{"yard", "line", 4000, 200, 8})
			for _, letters := range regions {
				s.fillRegion(letters)
			}
			s.GetNode("x").Crash()
			s.RunFor(stepTimeout)
			s.writeValue("yard/line/note/0", cell.Deleted)
		})
	}
}

func TestTileWithoutMemoryLearnsNoLargerValues(t *testing.T) {
	runOnBothStripWidths(t, func(s uncheckedScenario) {
		const limitBytes = 2 << 20
		for _, n := range s.listNodes("xyz") {
			n.SetMemoryLimit(limitBytes)
		}
		s.addShortKeys(0, 500)
		for batch := range 50 {
			s.commitTexts(textBatch{"depot", "line", 10 * batch, 10, 10_000})
			s.RunFor(300 * time.Millisecond)
			s.require(!slices.ContainsFunc(s.listNodes("xyz"), func(n *sim.Node) bool { return n.StateMachine().EstimateMemory() > limitBytes }),
				"every node to stay within its limit")
		}
		s.require(!s.isDepotAgreed(), "the overlap to be unsettled")
		s.setMemoryExhausted("xyz", false)
		s.RunFor(stepTimeout)
		s.require(s.isDepotAgreed(), "the overlap to be agreed")
	})
}

func TestTileWithoutMemoryLearnsOverwrites(t *testing.T) {
	runOnBothStripWidths(t, func(s uncheckedScenario) {
		s.addShortKeys(0, 2000)
		s.RunFor(stepTimeout)
		s.fillRegion("xyz")
		s.RunFor(settleTime)
		s.commitTexts(textBatch{"depot", "line", 0, 100, 12})
		s.RunFor(settleTime)
		s.require(s.isDepotAgreed(), "the overlap to be agreed")
	})
}
