package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

func TestCells(t *testing.T) {
	readMapped := func(tileValue, overlapValue int64) func(*scenario) {
		return func(s *scenario) {
			cell := newCell(s.write(west, "tunnel/position/k1", 2000))
			cell.Value, cell.OverlapValue = newInteger(tileValue), newInteger(overlapValue)
			s.readOverlap(central, 1, cell)
		}
	}
	showNewer := func(field string, older, newer int64) func(*scenario) {
		return func(s *scenario) {
			conflict := s.write(west, "tunnel/"+field+"/k1", older)
			s.readLocal(west, newCell(s.write(central, "tunnel/"+field+"/k1", newer), conflict))
		}
	}
	violated := []Rule{RuleCells}
	runCases(t, []ruleCase{
		{"a mapped value", nil, readMapped(50000, 2000)},
		{"a value that was not mapped", violated, readMapped(2000, 50000)},
		{"a wrong overlapValue", violated, readMapped(50000, 50000)},
		{"max shows the higher value", nil, showNewer("peak", 1, 2)},
		{"max shows the lower value", violated, showNewer("peak", 2, 1)},
		{"min shows the lower value", nil, showNewer("limit", 2, 1)},
		{"min shows the higher value", violated, showNewer("limit", 1, 2)},
		{"max prefers a delete", violated, func(s *scenario) {
			conflict, shown := s.write(west, "tunnel/peak/k1", -1), s.write(central, "tunnel/peak/k1", 0)
			shown.Value, shown.Delete = nil, true
			s.readLocal(west, newCell(shown, conflict))
		}},
		{"latest shows the older write", violated, func(s *scenario) {
			s.readLocal(west, newCell(s.write(west, firstKey, 1), s.write(central, firstKey, 2)))
		}},
		{"a superseded write is a conflict", violated, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.readLocal(west, newCell(s.write(central, firstKey, 2, first), first))
		}},
		{"a write is a conflict until the write that superseded it arrives", nil, func(s *scenario) {
			first := s.write(west, lineKey, 1)
			s.readLocal(west, newCell(s.write(east, lineKey, 3, s.write(central, lineKey, 2, first)), first))
		}},
		{"a cell of another tile's strip", violated, func(s *scenario) { s.readLocal(east, newCell(s.write(west, firstKey, 1))) }},
		{"a requested key has no cell", violated, func(s *scenario) {
			s.readLocal(west).Request.(*sheafv1.ReadTileRequest).Keys = []*sheafv1.CellKey{{Strip: "line", Field: "count", Key: "k9"}}
		}},
		{"an unsettled read has a version", []Rule{RuleStatus}, func(s *scenario) {
			s.readOverlap(west, 0).Response.(*sheafv1.ReadOverlapResponse).Version = 1
		}},
	})
}

func TestSettledFlag(t *testing.T) {
	newSettledCell := func(w *testWrite) *sheafv1.Cell {
		cell := newCell(w)
		cell.Settled = true
		return cell
	}
	newStates := func(westVersion, eastVersion uint64) []*sheafv1.OverlapState {
		return []*sheafv1.OverlapState{newState("wc", westVersion), newState("ce", eastVersion)}
	}
	runCases(t, []ruleCase{
		{"only the carrying overlap is agreed", nil, func(s *scenario) {
			s.readTile(central, newStates(1, 0), newSettledCell(s.write(west, firstKey, 1)))
		}},
		{"one of two carrying overlaps is agreed", []Rule{RuleSettledFlag}, func(s *scenario) {
			s.readTile(central, newStates(1, 0), newSettledCell(s.write(west, lineKey, 1)))
		}},
		{"a local read settles a shared cell", []Rule{RuleSettledFlag}, func(s *scenario) {
			s.readLocal(west, newSettledCell(s.write(west, firstKey, 1)))
		}},
		{"a settled cell is not in the version that is read later", []Rule{RuleIdentical}, func(s *scenario) {
			s.readTile(central, newStates(1, 1), newSettledCell(s.write(west, firstKey, 1)))
			s.readAtVersion(west, 1)
		}},
		{"a settled absence hides the neighbour's write", []Rule{RuleFresh}, func(s *scenario) {
			s.write(west, firstKey, 1)
			s.readTile(central, newStates(1, 1), &sheafv1.Cell{Strip: "tunnel", Field: "count", Key: "k1", Settled: true})
		}},
	})
}

func TestAtVersion(t *testing.T) {
	failAfter := func(delay time.Duration) func(*scenario) {
		return func(s *scenario) {
			s.proveRunning(central)
			s.readOverlap(west, 1)
			s.now += delay
			s.readAtVersion(central, 1).Failure = &history.Failure{Code: connect.CodeNotFound, FromNode: true}
		}
	}
	runCases(t, []ruleCase{
		{"an old version is returned as it was", nil, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.readOverlap(west, 7, newCell(first))
			s.readOverlap(west, 8, newCell(s.write(central, firstKey, 2, first)))
			s.readAtVersion(central, 7, newCell(first))
		}},
		{"the other side has other values", []Rule{RuleIdentical}, func(s *scenario) {
			s.readOverlap(west, 1, newCell(s.write(west, firstKey, 1)))
			s.readAtVersion(central, 1)
		}},
		{"a recent version is not found", []Rule{RuleAtVersion}, failAfter(time.Second)},
		{"an expired version is not found", nil, failAfter(6 * time.Second)},
	})
}

func TestWatch(t *testing.T) {
	repeatStaleVersion := func(s *scenario) {
		s.openWatch(1)
		s.write(central, firstKey, 1)
		s.addHeartbeats(1)
	}
	runCases(t, []ruleCase{
		{"changes accumulate", nil, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.openWatch(1, newCell(first))
			second := s.write(central, secondKey, 2)
			s.addWatchEvent(2, newCell(second))
			s.readOverlap(central, 2, newCell(first), newCell(second))
		}},
		{"a change is omitted", []Rule{RuleIdentical}, func(s *scenario) {
			s.openWatch(1)
			s.readOverlap(central, 2, newCell(s.write(central, firstKey, 1)))
			s.addWatchEvent(2)
		}},
		{"a change to a large overlap is omitted", []Rule{RuleIdentical}, func(s *scenario) {
			var cells []*sheafv1.Cell
			for index := range 3 * keysPerWatchEvent {
				cells = append(cells, newCell(s.write(west, fmt.Sprintf("line/count/k%d", index), 1)))
			}
			s.openWatch(1, cells...)
			s.readOverlap(central, 2, append(cells, newCell(s.write(central, firstKey, 1)))...)
			s.addHeartbeats(2)
		}},
		{"the first event is not a snapshot", []Rule{RuleWatch}, func(s *scenario) { s.openWatch(1).Snapshot = false }},
		{"the version decreases", []Rule{RuleChain}, func(s *scenario) {
			s.openWatch(2)
			s.addWatchEvent(1)
		}},
		{"heartbeats repeat a stale version", []Rule{RuleFresh}, func(s *scenario) {
			repeatStaleVersion(s)
			for _, record := range s.records {
				record.WrittenAfter = record.Start
			}
		}},
		{"heartbeats may have waited in the client, although probes were answered", nil, func(s *scenario) {
			s.proveRunning(west)
			repeatStaleVersion(s)
		}},
		{"a running node reports that it sent a stale event late", []Rule{RuleFresh}, func(s *scenario) {
			s.proveRunning(west)
			delayStaleEvent(s, 600)
		}},
		{"a stale event waited in transit", nil, func(s *scenario) {
			s.proveRunning(west)
			delayStaleEvent(s, 2)
		}},
		{"a stale event may have waited in a paused node", nil, func(s *scenario) { delayStaleEvent(s, 600) }},
		{"an event follows one that proves it stale", []Rule{RuleFresh}, func(s *scenario) {
			s.openWatch(1)
			s.write(central, firstKey, 1)
			s.addWatchEvent(0, newCell(s.write(west, secondKey, 2)))
			s.addWatchEvent(2)
		}},
		{"heartbeats stop", []Rule{RuleWatch}, func(s *scenario) {
			s.proveRunning(west)
			s.openWatch(1)
			s.now += 2 * time.Second
			s.addWatchEvent(1)
		}},
		{"heartbeats do not resume after a pause", []Rule{RuleWatch}, func(s *scenario) {
			s.openWatch(1)
			s.proveRunning(west)
			s.records = slices.DeleteFunc(s.records, func(r *history.Record) bool { return r.Kind == history.KindProbe && r.End < time.Second })
			s.now += 2 * time.Second
			s.addWatchEvent(1)
		}},
		{"agreed while the neighbour is silent", []Rule{RuleWatchSilence}, func(s *scenario) {
			s.proveRunning(west)
			s.openWatch(1)
			s.isolateWest(func() { s.addHeartbeats(1) })
		}},
		{"unsettled soon after the neighbour is silent", nil, func(s *scenario) {
			s.proveRunning(west)
			s.openWatch(1)
			s.isolateWest(func() {
				s.now += 300 * time.Millisecond
				s.addWatchEvent(0)
				s.now += 2 * time.Second
			})
			s.addWatchEvent(1)
		}},
	})
}

func TestSequences(t *testing.T) {
	violated := []Rule{RuleSequence}
	runCases(t, []ruleCase{
		{"a retry returns the first result", nil, func(s *scenario) {
			retry := *s.write(west, firstKey, 1).setSequence(1).record
			s.write(west, secondKey, 2).setSequence(2)
			s.add(&retry)
		}},
		{"a retry is applied again", violated, func(s *scenario) {
			s.write(west, firstKey, 1, s.write(west, firstKey, 1).setSequence(1)).setSequence(1)
		}},
		{"a late request is applied", violated, func(s *scenario) {
			s.write(west, firstKey, 1, s.write(west, firstKey, 2).setSequence(2)).setSequence(1)
		}},
		{"a committed request is reported as aborted", violated, func(s *scenario) {
			s.write(west, firstKey, 1).setSequence(1)
			s.write(west, secondKey, 2).setSequence(2)
			s.write(west, firstKey, 1).setSequence(1).refuse(connect.CodeAborted)
		}},
		{"an aborted request appears", []Rule{RuleNoEffect}, func(s *scenario) {
			w := s.write(west, firstKey, 1).setSequence(1).loseResponse()
			other := s.write(west, secondKey, 2).setSequence(2)
			s.write(west, firstKey, 1).setSequence(1).refuse(connect.CodeAborted)
			s.readLocal(west, newCell(w), newCell(other))
		}},
		{"aborted with no higher sequence", violated, func(s *scenario) { s.write(west, firstKey, 1).setSequence(1).refuse(connect.CodeAborted) }},
		{"out of range too early", violated, func(s *scenario) {
			s.write(west, secondKey, 2).setSequence(500)
			s.write(west, firstKey, 1).setSequence(1).refuse(connect.CodeOutOfRange)
		}},
	})
}

func TestReusedSequences(t *testing.T) {
	violated := []Rule{RuleReusedSequence}
	refuseReuse := func(integer int64, message string) func(*scenario) {
		return func(s *scenario) {
			s.write(west, firstKey, 0).setSequence(1)
			s.write(west, secondKey, 2).setSequence(17)
			s.write(west, firstKey, integer).setSequence(1).refuse(connect.CodeAlreadyExists).record.Failure.Message = message
		}
	}
	runCases(t, []ruleCase{
		{"other writes are refused", nil, refuseReuse(1, "sequence 1 is used; the highest is 17")},
		{"the error lacks the highest sequence", violated, refuseReuse(1, "sequence 1 is used")},
		{"a retry is refused", violated, refuseReuse(0, "sequence 1 is used; the highest is 17")},
		{"other writes get the first result", violated, func(s *scenario) {
			first := s.write(west, firstKey, 0).setSequence(1)
			s.write(west, firstKey, 1).setSequence(1).record.Response = first.record.Response
		}},
		{"an unused sequence is refused", violated, func(s *scenario) { s.write(west, firstKey, 1).setSequence(1).refuse(connect.CodeAlreadyExists) }},
		{"the sequence of a refused request is used again", nil, func(s *scenario) {
			s.write(west, firstKey, 0).setSequence(1).refuse(connect.CodeUnavailable)
			s.write(west, firstKey, 1).setSequence(1)
		}},
	})
}

func TestPreconditions(t *testing.T) {
	runCases(t, []ruleCase{
		{"a write succeeds over other siblings", []Rule{RulePrecondition}, func(s *scenario) {
			s.write(west, firstKey, 2, s.write(west, firstKey, 1)).setPrecondition()
		}},
		{"a write fails over the expected siblings", []Rule{RulePrecondition}, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.write(west, firstKey, 2).setPrecondition(first).refuse(connect.CodeFailedPrecondition)
		}},
		{"a write fails after a concurrent write elsewhere", nil, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.write(central, firstKey, 3)
			s.write(west, firstKey, 2).setPrecondition(first).refuse(connect.CodeFailedPrecondition)
		}},
	})
}

func TestAtomicity(t *testing.T) {
	writeTwoKeys := func(s *scenario) *testWrite {
		first := s.write(west, firstKey, 1)
		s.mergeLastRequests(first, s.write(west, secondKey, 2))
		return first
	}
	runCases(t, []ruleCase{
		{"the tile shows half a request", []Rule{RuleAtomicity}, func(s *scenario) {
			first := writeTwoKeys(s)
			s.readLocal(west, newCell(first)).Start = first.record.Start
		}},
		{"another tile shows half a request", nil, func(s *scenario) { s.readLocal(central, newCell(writeTwoKeys(s))) }},
		{"half of a request with an unknown outcome remains", []Rule{RuleAtomicity}, func(s *scenario) {
			s.finishEqual(newCell(writeTwoKeys(s).loseResponse()))
		}},
	})
}

func TestErrors(t *testing.T) {
	violated := []Rule{RuleErrors}
	runCases(t, []ruleCase{
		{"an integer past the limit is refused", nil, func(s *scenario) { s.write(west, firstKey, 1<<53+1).refuse(connect.CodeInvalidArgument) }},
		{"an integer past the limit is accepted", violated, func(s *scenario) { s.write(west, firstKey, 1<<53+1) }},
		{"an unknown field has the wrong code", violated, func(s *scenario) { s.write(west, "line/unknown/k1", 1).refuse(connect.CodeInvalidArgument) }},
		{"a valid write is called invalid", violated, func(s *scenario) { s.write(west, firstKey, 1).refuse(connect.CodeInvalidArgument) }},
	})
}

func TestClusterStatus(t *testing.T) {
	runCases(t, []ruleCase{
		{"settled while a node is down", []Rule{RuleClusterStatus}, func(s *scenario) {
			s.injectFault(history.Fault{Down: []string{east}}, func() { s.surveyCluster(&sheafv1.GetClusterStatusResponse{Settled: true}) })
		}},
		{"redundant with an unreachable node", []Rule{RuleClusterStatus}, func(s *scenario) {
			s.surveyCluster(&sheafv1.GetClusterStatusResponse{RedundancyRestored: true, UnreachableNodes: []string{east}})
		}},
		{"settled at a version that lacks a distant write", []Rule{RuleClusterStatus}, func(s *scenario) {
			s.write(east, lineKey, 1)
			s.readOverlap(west, 1)
			s.surveyCluster(&sheafv1.GetClusterStatusResponse{Settled: true, Overlaps: []*sheafv1.OverlapState{newState("wc", 1)}})
		}},
		{"settled while a distant tile lacks a write", []Rule{RuleHeld}, func(s *scenario) {
			s.write(east, lineKey, 1)
			s.surveyCluster(&sheafv1.GetClusterStatusResponse{Settled: true})
			s.readLocal(west)
		}},
	})
}

// delayStaleEvent adds an agreed event with elapsedMs that arrives 600 ms after a write that it lacks.
func delayStaleEvent(s *scenario, elapsedMs uint64) {
	s.openWatch(1)
	s.write(central, firstKey, 1)
	s.now += 600 * time.Millisecond
	s.addWatchEvent(1)
	s.records[len(s.records)-1].Response.(*sheafv1.WatchResponse).ElapsedMs = elapsedMs
}
