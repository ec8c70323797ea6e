package check

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	firstKey  = "tunnel/count/k1"
	secondKey = "tunnel/count/k2"
	lineKey   = "line/count/k1"
)

func TestDurable(t *testing.T) {
	runCases(t, []ruleCase{
		{"a write ends as a conflict", nil, func(s *scenario) {
			older, newer := s.write(west, firstKey, 1), s.write(central, firstKey, 2)
			s.finishEqual(newCell(newer, older))
		}},
		{"a concurrent write is dropped", []Rule{RuleNeverLost, RuleReadYourWrites, RuleFresh}, func(s *scenario) {
			s.write(west, firstKey, 1)
			s.finishEqual(newCell(s.write(central, firstKey, 2)))
		}},
		{"a write is lost and overwritten unread", []Rule{RuleNeverLost}, func(s *scenario) {
			s.write(west, firstKey, 1)
			s.wipe(west)
			s.write(west, firstKey, 2)
		}},
		{"a write with a lost response links two others", nil, func(s *scenario) {
			s.write(west, firstKey, 1)
			opaque := s.write(west, firstKey, 2).loseResponse()
			s.finishEqual(newCell(s.write(west, firstKey, 3, opaque)))
		}},
		{"a write does not supersede what its tile showed", []Rule{RuleSupersedes, RuleSupersedesReturned}, func(s *scenario) {
			s.readLocal(west, newCell(s.write(central, firstKey, 1)))
			s.write(west, firstKey, 2)
		}},
		{"a wiped tile no longer holds what only its neighbour returned", nil, func(s *scenario) {
			s.readOverlap(central, 1, newCell(s.write(central, firstKey, 1)))
			s.wipe(west)
			s.write(west, firstKey, 2)
		}},
		{"supersedes lists an indirect predecessor", []Rule{RuleSupersedes}, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.write(west, firstKey, 3, first, s.write(west, firstKey, 2, first))
		}},
		{"acknowledged with no backup", []Rule{RuleSecondMachine}, func(s *scenario) {
			s.isolateWest(func() { s.write(west, firstKey, 1) })
		}},
		{"acknowledged with one backup", nil, func(s *scenario) {
			s.injectFault(history.Fault{Down: []string{east}}, func() { s.write(west, firstKey, 1) })
		}},
	})
}

func TestConvergent(t *testing.T) {
	runCases(t, []ruleCase{
		{"a write never reaches the other tile", []Rule{RuleConvergent, RuleNeverLost}, func(s *scenario) {
			s.finish([]*sheafv1.Cell{newCell(s.write(west, firstKey, 1))}, nil)
		}},
		{"a write with an unknown outcome reaches one tile only", []Rule{RuleConvergent}, func(s *scenario) {
			s.finish([]*sheafv1.Cell{newCell(s.write(west, firstKey, 1).loseResponse())}, nil)
		}},
		{"a write with an unknown outcome counts nowhere", nil, func(s *scenario) {
			s.write(west, firstKey, 1).loseResponse()
			s.finishEqual()
		}},
		{"an indirectly superseded write ends as a conflict", []Rule{RuleConvergent, RuleStaysDeleted}, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.finishEqual(newCell(s.write(central, firstKey, 3, s.write(central, firstKey, 2, first)), first))
		}},
		{"a version that nobody wrote", []Rule{RuleKnownWrite}, func(s *scenario) {
			invented := s.write(west, firstKey, 1)
			s.records = nil
			s.readLocal(west, newCell(invented))
		}},
		{"a foreign key needs no explanation", nil, func(s *scenario) {
			existing := s.write(west, "tunnel/count/existing", 1)
			s.records = nil
			s.readLocal(west, newCell(existing))
		}},
		{"one request takes effect twice", []Rule{RuleKnownWrite}, func(s *scenario) {
			w := s.write(west, firstKey, 1).loseResponse()
			s.readLocal(west, newCell(w))
			w.version = &sheafv1.Version{Timestamp: 9, Origin: west}
			s.readLocal(west, newCell(w))
		}},
		{"the cluster does not recover", []Rule{RuleRecovery}, func(s *scenario) { s.addEvent(history.Event{RecoveryFailure: "not ready"}) }},
	})
}

func TestAgreed(t *testing.T) {
	runCases(t, []ruleCase{
		{"one version has two contents", []Rule{RuleIdentical}, func(s *scenario) {
			s.readOverlap(west, 1)
			s.readOverlap(central, 1, newCell(s.write(west, firstKey, 1)))
		}},
		{"the neighbour's write is missing", []Rule{RuleFresh}, func(s *scenario) {
			s.write(central, firstKey, 1)
			s.readOverlap(west, 1)
		}},
		{"a write acknowledged during the read may be missing", nil, func(s *scenario) {
			w := s.write(central, firstKey, 1)
			s.readOverlap(west, 1).Start = w.record.Start
		}},
		{"a third tile's write may be missing", nil, func(s *scenario) {
			s.write(east, lineKey, 1)
			s.readOverlap(west, 1)
		}},
		{"a third tile's write that the neighbour showed is missing", []Rule{RuleHeld}, func(s *scenario) {
			s.readLocal(central, newCell(s.write(east, lineKey, 1)))
			s.readOverlap(west, 1)
		}},
		{"the neighbour does not hold the agreed version", []Rule{RuleHeld}, func(s *scenario) {
			s.readOverlap(west, 1, newCell(s.write(west, firstKey, 1)))
			s.readLocal(central)
		}},
		{"a new epoch may lack a learned cell in an unsettled read", nil, func(s *scenario) {
			s.readOverlap(west, 1, newCell(s.write(west, firstKey, 1)))
			s.changeOwner(central, east, func() {})
			s.readLocal(central)
		}},
		{"a new epoch lacks a cell of a wide strip in an unsettled read", []Rule{RuleHeld}, func(s *scenario) {
			s.readLocal(central, newCell(s.write(east, lineKey, 1)))
			s.changeOwner(central, east, func() {})
			s.readLocal(central)
		}},
		{"a new epoch may lack a cell of a wide strip that arrived while commits were slow", nil, func(s *scenario) {
			s.delayMessages(func() { s.readLocal(central, newCell(s.write(east, lineKey, 1))) })
			s.changeOwner(central, east, func() {})
			s.readLocal(central)
		}},
		{"a new epoch lacks a cell of a wide strip that arrived in the first 400 ms of a loss", []Rule{RuleHeld}, func(s *scenario) {
			s.injectFault(history.Fault{Lossy: true}, func() { s.readLocal(central, newCell(s.write(east, lineKey, 1))) })
			s.changeOwner(central, east, func() {})
			s.readLocal(central)
		}},
		{"a new epoch lacks a cell of a wide strip although its owner had a fast round trip during the loss", []Rule{RuleHeld}, func(s *scenario) {
			s.delayMessages(func() {
				own := s.write(central, firstKey, 1)
				s.readLocal(central, newCell(own), newCell(s.write(east, lineKey, 1)))
				s.changeOwner(central, east, func() {})
				s.readLocal(central, newCell(own))
			})
		}},
		{"a new epoch lacks a cell of a wide strip that was shown over 30 s before the failover", []Rule{RuleHeld}, func(s *scenario) {
			s.delayMessages(func() { s.readLocal(central, newCell(s.write(east, lineKey, 1))) })
			s.now += 40 * time.Second
			s.changeOwner(central, east, func() {})
			s.readLocal(central)
		}},
		{"a new epoch lacks a cell of a wide strip that no neighbour wrote", []Rule{RuleHeld}, func(s *scenario) {
			s.delayMessages(func() { s.readLocal(west, newCell(s.write(east, lineKey, 1))) })
			s.changeOwner(west, central, func() {})
			s.readLocal(west)
		}},
		{"a new epoch lacks a cell of a wide strip whose conflict no neighbour wrote", []Rule{RuleHeld}, func(s *scenario) {
			s.delayMessages(func() {
				first := s.write(central, lineKey, 1)
				s.readLocal(west, newCell(first))
				s.readLocal(west, newCell(s.write(east, lineKey, 2), first))
			})
			s.changeOwner(west, central, func() {})
			s.readLocal(west)
		}},
		{"a new epoch lacks a cell of a wide strip that arrived before commits were slow", []Rule{RuleHeld}, func(s *scenario) {
			first := s.write(east, lineKey, 1)
			s.readLocal(central, newCell(first))
			s.delayMessages(func() { s.readLocal(central, newCell(s.write(east, lineKey, 2, first))) })
			s.changeOwner(central, east, func() {})
			s.readLocal(central)
		}},
		{"a new epoch agrees without a cell that the tile showed", []Rule{RuleHeld}, func(s *scenario) {
			s.readLocal(central, newCell(s.write(east, lineKey, 1)))
			s.changeOwner(central, east, func() {})
			s.readOverlap(west, 1)
		}},
		{"with external faults, a restart may have been a wipe", nil, func(s *scenario) {
			s.header.ExternalFaults = true
			s.readLocal(central, newCell(s.write(east, lineKey, 1)))
			s.changeOwner(central, east, func() {})
			s.readOverlap(west, 1)
		}},
		{"with external faults, one epoch keeps what it held", []Rule{RuleHeld}, func(s *scenario) {
			s.header.ExternalFaults = true
			s.readOverlap(west, 1, newCell(s.write(west, firstKey, 1)))
			s.readLocal(central)
		}},
		{"the version decreases", []Rule{RuleChain}, func(s *scenario) {
			s.readOverlap(west, 2)
			s.readOverlap(central, 1)
		}},
		{"concurrent reads end out of order", nil, func(s *scenario) {
			first := s.readOverlap(west, 2)
			s.readOverlap(central, 1).Start = first.Start
		}},
		{"a higher version lacks part of a lower one, even after wipes", []Rule{RuleChain}, func(s *scenario) {
			s.readOverlap(west, 1, newCell(s.write(east, lineKey, 1)))
			s.wipe(west)
			s.wipe(central)
			s.readOverlap(west, 2)
		}},
	})
}

func TestReadYourWrites(t *testing.T) {
	runCases(t, []ruleCase{
		{"an unsettled read is stale, even after a wipe", []Rule{RuleReadYourWrites, RuleStaysDeleted}, func(s *scenario) {
			first := s.write(west, firstKey, 1)
			s.write(west, firstKey, 2, first)
			s.wipe(west)
			s.readOverlap(west, 0, newCell(first))
		}},
		{"another tile superseded the write, indirectly", nil, func(s *scenario) {
			second := s.write(central, lineKey, 2, s.write(west, lineKey, 1))
			s.readLocal(west, newCell(s.write(east, lineKey, 3, second)))
		}},
		{"a write after a wipe does not supersede what its tile returned", []Rule{RuleSupersedesReturned}, func(s *scenario) {
			s.readLocal(west, newCell(s.write(central, firstKey, 3)))
			s.wipe(west)
			s.write(west, firstKey, 1)
		}},
		{"a write does not supersede what an unsettled watch event listed", []Rule{RuleSupersedesReturned}, func(s *scenario) {
			s.openWatch(0, newCell(s.write(central, firstKey, 3)))
			s.write(west, firstKey, 1)
		}},
		{"a write was sent before its tile returned the other", nil, func(s *scenario) {
			read := s.readLocal(west, newCell(s.write(central, firstKey, 3)))
			s.write(west, firstKey, 1).record.Start = read.Start
		}},
		{"a returned value is shown over a write with a lost response", []Rule{RuleOlderValue}, func(s *scenario) {
			older := s.write(central, "tunnel/peak/k1", 3)
			s.readLocal(west, newCell(older))
			s.wipe(west)
			s.readLocal(west, newCell(older, s.write(west, "tunnel/peak/k1", 1).loseResponse()))
		}},
		{"a value is shown over its indirect successor", []Rule{RuleOlderValue}, func(s *scenario) {
			const peakKey = "line/peak/k1"
			first := s.write(west, peakKey, 3)
			s.readLocal(west, newCell(first, s.write(east, peakKey, 1, s.write(central, peakKey, 2, first))))
		}},
		{"a newer timestamp does not supersede", []Rule{RuleReadYourWrites}, func(s *scenario) {
			s.write(west, firstKey, 1)
			s.readLocal(west, newCell(s.write(central, firstKey, 2)))
		}},
	})
}

func TestRefusal(t *testing.T) {
	delayFailure := func(s *scenario, w *testWrite, latency time.Duration) {
		w.record.End += latency
		s.now += latency
	}
	writeWhileIsolated := func(send func(*scenario)) func(*scenario) {
		return func(s *scenario) {
			s.proveRunning(west)
			s.isolateWest(func() {
				s.now += 2 * time.Second
				send(s)
			})
		}
	}
	refuseWithDelay := func(lateCount int) func(*scenario) {
		return writeWhileIsolated(func(s *scenario) {
			for index := range 20 {
				if w := s.write(west, firstKey, 1).refuse(connect.CodeUnavailable); index < lateCount {
					delayFailure(s, w, 110*time.Millisecond)
				}
			}
		})
	}
	runCases(t, []ruleCase{
		{"a refused write appears", []Rule{RuleNoEffect}, func(s *scenario) {
			s.readLocal(west, newCell(s.write(west, firstKey, 1).refuse(connect.CodeUnavailable)))
		}},
		{"a refused write is superseded", []Rule{RuleKnownWrite}, func(s *scenario) {
			s.write(west, firstKey, 2, s.write(west, firstKey, 1).refuse(connect.CodeUnavailable))
		}},
		{"a write appears after its commit timeout", []Rule{RuleNoEffect}, func(s *scenario) {
			s.readLocal(west, newCell(s.write(west, firstKey, 1).timeOut()))
		}},
		{"a new owner revives a write after its commit timeout", nil, func(s *scenario) {
			w := s.write(west, firstKey, 1).timeOut()
			s.changeOwner(west, east, func() {})
			s.readLocal(west, newCell(w))
		}},
		{"a restarted owner revives a write after its commit timeout", []Rule{RuleNoEffect}, func(s *scenario) {
			w := s.write(west, firstKey, 1).timeOut()
			s.changeOwner(west, west, func() {})
			s.readLocal(west, newCell(w))
		}},
		{"a wiped owner revives a write after its commit timeout", nil, func(s *scenario) {
			w := s.write(west, firstKey, 1).timeOut()
			s.wipe(west)
			s.readLocal(west, newCell(w))
		}},
		{"a running node fails a write late", []Rule{RuleFailureDeadline}, func(s *scenario) {
			s.proveRunning(west)
			delayFailure(s, s.write(west, firstKey, 1).timeOut(), 3*time.Second)
		}},
		{"a node that may have stalled fails a write late", nil, func(s *scenario) {
			delayFailure(s, s.write(west, firstKey, 1).timeOut(), 3*time.Second)
		}},
		{"an isolated node refuses at once", nil, writeWhileIsolated(func(s *scenario) {
			s.write(west, firstKey, 1).refuse(connect.CodeUnavailable)
		})},
		{"an isolated node refuses late", []Rule{RuleRefusalDeadline}, writeWhileIsolated(func(s *scenario) {
			delayFailure(s, s.write(west, firstKey, 1).refuse(connect.CodeUnavailable), time.Second)
		})},
		{"an isolated node refuses half of its writes after 110 ms", nil, refuseWithDelay(10)},
		{"an isolated node refuses most of its writes after 110 ms", []Rule{RuleRefusalDeadline}, refuseWithDelay(11)},
		{"an isolated node leaves the outcome unknown", []Rule{RuleRefusalDeadline}, writeWhileIsolated(func(s *scenario) {
			s.write(west, firstKey, 1).timeOut()
		})},
	})
}

func TestEmptyRunProvesTooLittle(t *testing.T) {
	if actual := checkScenario(t, func(*scenario) {}).CountViolations(); actual != 3 {
		t.Errorf("an empty history has %d violations, expected 3: no write, no agreed read, no final reads", actual)
	}
	complete := checkScenario(t, func(s *scenario) { s.finishEqual(newCell(s.write(west, firstKey, 1))) })
	if actual := complete.CountViolations(); actual != 0 {
		t.Errorf("a complete history has %d violations, expected 0", actual)
	}
}

func TestNaivePolicyCountsStaleZeroResiduals(t *testing.T) {
	report := checkScenario(t, func(s *scenario) {
		readWithResidual := func(residual *float64) {
			state := newState("wc", 0)
			state.Residual = residual
			s.readLocal(west).Response.(*sheafv1.ReadTileResponse).Overlaps = []*sheafv1.OverlapState{state}
		}
		readWithResidual(new(0.0))
		s.write(central, firstKey, 1)
		readWithResidual(new(0.0))
		readWithResidual(new(1.0))
		readWithResidual(nil)
	})
	if report.NaiveClaims != 2 || report.NaiveErrors != 1 {
		t.Errorf("the naive policy has %d errors in %d claims, expected 1 in 2", report.NaiveErrors, report.NaiveClaims)
	}
}
