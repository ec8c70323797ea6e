package check

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

func TestOrdered(t *testing.T) {
	const nextLineKey = "line/count/k2"
	ordered := []Rule{RuleOrdered}
	writeTwice := func(s *scenario) (earlier, later *testWrite) {
		return s.write(east, lineKey, 1), s.write(east, nextLineKey, 2)
	}
	readDuringUpgrade := func(s *scenario, version5NodeLists ...[]string) {
		s.header.IsUnfinalized = true
		for _, nodes := range version5NodeLists {
			s.addEvent(history.Event{Releases: &history.Releases{Version5Nodes: nodes}})
		}
		_, later := writeTwice(s)
		s.readOverlap(west, 1, newCell(later))
	}
	runCases(t, []ruleCase{
		{"a version has only the earlier write of a third tile", nil, func(s *scenario) {
			earlier, _ := writeTwice(s)
			s.readOverlap(west, 1, newCell(earlier))
		}},
		{"a version has only the later write of a third tile", ordered, func(s *scenario) {
			_, later := writeTwice(s)
			s.readOverlap(west, 1, newCell(later))
		}},
		{"an unsettled read has only the later write", nil, func(s *scenario) {
			_, later := writeTwice(s)
			s.readOverlap(west, 0, newCell(later))
		}},
		{"the two requests overlap in time", nil, func(s *scenario) {
			earlier, later := writeTwice(s)
			later.record.Start = earlier.record.Start
			s.readOverlap(west, 1, newCell(later))
		}},
		{"another tile has superseded the earlier write", nil, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.readOverlap(west, 1, newCell(s.write(central, lineKey, 3, earlier)), newCell(later))
		}},
		{"a version has a part of a request", ordered, func(s *scenario) {
			first, second := writeTwice(s)
			s.mergeLastRequests(first, second)
			s.readOverlap(west, 1, newCell(first))
		}},
		{"a historical version has only the later write", ordered, func(s *scenario) {
			_, later := writeTwice(s)
			s.readAtVersion(west, 1, newCell(later))
		}},
		{"a watch event has only the later write", ordered, func(s *scenario) {
			s.openWatch(1)
			_, later := writeTwice(s)
			s.addWatchEvent(3, newCell(later))
		}},
		{"a tile read has only the later write, as settled", ordered, func(s *scenario) {
			_, later := writeTwice(s)
			settled := newCell(later)
			settled.Settled = true
			s.readTile(west, []*sheafv1.OverlapState{newState("wc", 1)}, settled)
		}},
		{"the upgrade is not finalized", ordered, func(s *scenario) { readDuringUpgrade(s) }},
		{"another node runs 6f7d712", ordered, func(s *scenario) { readDuringUpgrade(s, []string{central}) }},
		{"the owner has been upgraded", ordered, func(s *scenario) { readDuringUpgrade(s, []string{west, central}, []string{central}) }},
		{"the owner has gone back to 6f7d712", nil, func(s *scenario) { readDuringUpgrade(s, nil, []string{west}) }},
	})
}
