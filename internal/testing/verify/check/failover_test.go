package check

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// deposeWest moves tile west to node east, between two writes to one key with the sessions 1 and 2. It returns the first.
func deposeWest(s *scenario) *testWrite {
	earlier := s.write(west, firstKey, 1)
	earlier.record.Response.(*sheafv1.WriteResponse).Session = "1"
	s.changeOwner(west, east, func() {})
	later := s.write(west, firstKey, 2, earlier)
	later.record.Response.(*sheafv1.WriteResponse).Session = "2"
	return earlier
}

// answerAsDeposed makes node west, in its first epoch, the sender of the response.
func answerAsDeposed(record *history.Record) *history.Record {
	record.Node, record.Owner, record.Epoch = west, west, 1
	return record
}

func TestOneOwner(t *testing.T) {
	readUnconfirmed := func(session string, allowStale bool) func(*scenario) {
		return func(s *scenario) {
			earlier := deposeWest(s)
			record := answerAsDeposed(s.readOverlap(west, 0, newCell(earlier)))
			request := record.Request.(*sheafv1.ReadOverlapRequest)
			request.Session, request.AllowStale = session, allowStale
			record.Response.(*sheafv1.ReadOverlapResponse).Reason = reasonUnconfirmed
		}
	}
	watchDeposed := func(fault history.Fault) func(*scenario) {
		return func(s *scenario) {
			s.openWatch(1)
			s.injectFault(fault, func() {
				s.write(central, firstKey, 1)
				s.addHeartbeats(1)
			})
			for _, record := range s.records {
				record.WrittenAfter = record.Start
			}
		}
	}
	runCases(t, []ruleCase{
		{"a deposed owner answers a plain read", []Rule{RuleOneOwner, RuleReadYourWrites, RuleStaysDeleted}, readUnconfirmed("", false)},
		{"a deposed owner answers with allowStale", nil, readUnconfirmed("", true)},
		{"a deposed owner holds the session's write", nil, readUnconfirmed("1", false)},
		{"a deposed owner lacks the session's write", []Rule{RuleSession}, readUnconfirmed("2", true)},
		{"a deposed owner settles a cell with allowStale", []Rule{RuleReadYourWrites, RuleSettledFlag, RuleStaysDeleted}, func(s *scenario) {
			earlier := deposeWest(s)
			cell := newCell(earlier)
			cell.Settled = true
			answerAsDeposed(s.readLocal(west, cell)).Request.(*sheafv1.ReadTileRequest).AllowStale = true
		}},
		{"a deposed owner acknowledges a write", []Rule{RuleOneOwner}, func(s *scenario) {
			deposeWest(s)
			answerAsDeposed(s.write(west, secondKey, 3).record)
		}},
		{"an epoch has two owners", []Rule{RuleOneOwner}, func(s *scenario) {
			record := s.readLocal(west)
			record.Node, record.Owner = east, east
		}},
		{"a node forwards a call that forbids it", []Rule{RuleOneOwner}, func(s *scenario) { s.readLocal(west).Node = east }},
		{"a node refuses a call that it may forward", []Rule{RuleErrors}, func(s *scenario) {
			record := s.write(west, firstKey, 1).refuse(connect.CodeFailedPrecondition).record
			record.Node, record.NeverForward, record.Failure.NotOwner = east, false, true
		}},
		{"a new owner does not supersede what its predecessor returned", []Rule{RuleSupersedesReturned}, func(s *scenario) {
			s.changeOwner(west, east, func() {})
			answerAsDeposed(s.readLocal(west, newCell(s.write(central, firstKey, 1)))).Request.(*sheafv1.ReadTileRequest).AllowStale = true
			s.write(west, firstKey, 2)
		}},
		{"a watch is stale under a frozen clock", nil, watchDeposed(history.Fault{FrozenClocks: []string{west}})},
		{"a watch is stale under a slewed clock", []Rule{RuleFresh}, watchDeposed(history.Fault{SlewedClocks: []string{west}})},
		{"a read is stale under a frozen clock", []Rule{RuleFresh}, func(s *scenario) {
			s.injectFault(history.Fault{FrozenClocks: []string{west}}, func() {
				s.write(central, firstKey, 1)
				s.readOverlap(west, 1)
			})
		}},
	})
}

func TestForeignDirectory(t *testing.T) {
	readForeignWrite := func(session string, allowStale bool) func(*scenario) {
		return func(s *scenario) {
			foreign := s.write(west, firstKey, 1)
			s.records = s.records[:len(s.records)-1]
			s.injectFault(history.Fault{Foreign: []string{west}}, func() {
				request := s.readLocal(west, newCell(foreign)).Request.(*sheafv1.ReadTileRequest)
				request.Session, request.AllowStale = session, allowStale
			})
		}
	}
	runCases(t, []ruleCase{
		{"it answers a read with allowStale", []Rule{RuleKnownWrite}, readForeignWrite("", true)},
		{"it answers a read with a session", []Rule{RuleKnownWrite}, readForeignWrite("1", true)},
		{"it answers a plain read", []Rule{RuleKnownWrite}, readForeignWrite("", false)},
	})
}

func TestResumedWatch(t *testing.T) {
	resumeWatch := func(digest uint64, addWrite bool) func(*scenario) {
		return func(s *scenario) {
			s.openWatch(1, newCell(s.write(west, firstKey, 1))).Digest = 7
			s.add(&history.Record{Kind: history.KindWatchClose, Node: west, Stream: 1})
			if addWrite {
				s.write(west, secondKey, 2)
			}
			event := s.openWatch(2)
			s.records[len(s.records)-2].Request.(*sheafv1.WatchRequest).ResumeDigests = map[string]uint64{"wc": 7}
			event.Snapshot, event.Digest = false, digest
		}
	}
	runCases(t, []ruleCase{
		{"the cells are unchanged", nil, resumeWatch(7, false)},
		{"a write is omitted", []Rule{RuleFresh}, resumeWatch(7, true)},
		{"the digest differs", []Rule{RuleWatch, RuleFresh, RuleHeld, RuleChain}, resumeWatch(8, false)},
	})
}

// failReads adds a failed read of tile west through node east every 100 ms for duration.
func failReads(s *scenario, duration time.Duration, allowStale bool) {
	for end := s.now + duration; s.now < end; s.now += 100 * time.Millisecond {
		record := s.readLocal(west)
		record.Request.(*sheafv1.ReadTileRequest).AllowStale = allowStale
		record.Node, record.NeverForward, record.Failure = east, false, &history.Failure{Code: connect.CodeUnavailable, FromNode: true}
	}
}

func stopNodes(s *scenario, during func(), nodes ...string) {
	s.injectFault(history.Fault{Down: nodes}, during)
}

func whileWestIsDown(during func(*scenario)) func(*scenario) {
	return func(s *scenario) {
		s.proveRunning(west, central, east, spare)
		s.now += verificationTime
		stopNodes(s, func() { during(s) }, west)
	}
}

func TestAvailable(t *testing.T) {
	violated := []Rule{RuleAvailable}
	restartAfter := func(delay time.Duration, declaredLost ...string) func(*scenario) {
		return whileWestIsDown(func(s *scenario) {
			s.now += delay
			stopNodes(s, func() {}, central)
			s.injectFault(history.Fault{DeclaredLost: declaredLost}, func() { failReads(s, 3*time.Second, false) })
		})
	}
	failWrites := func(path string) func(*scenario) {
		return whileWestIsDown(func(s *scenario) {
			s.injectFault(history.Fault{Cuts: []history.Cut{{Senders: []string{west}, Receivers: []string{central}}}}, func() {
				for range 30 {
					s.now += 100 * time.Millisecond
					record := s.write(west, path, 1).refuse(connect.CodeUnavailable).record
					record.Node, record.NeverForward = east, false
				}
			})
		})
	}
	timeOutRounds := func(areOthersAgreed bool) func(*scenario) {
		return whileWestIsDown(func(s *scenario) {
			for range 30 {
				if s.now += 100 * time.Millisecond; areOthersAgreed {
					s.readOverlap(central, 1)
				}
				s.readOverlap(central, 0).NeverForward = false
			}
		})
	}
	readMismatch := func(fault history.Fault) func(*scenario) {
		return whileWestIsDown(func(s *scenario) {
			s.injectFault(fault, func() {
				for range 30 {
					s.now += 100 * time.Millisecond
					record := s.readOverlap(central, 0)
					record.NeverForward = false
					record.Response.(*sheafv1.ReadOverlapResponse).Reason = sheafv1.UnsettledReason_UNSETTLED_REASON_TOPOLOGY_MISMATCH
				}
			})
		})
	}
	runCases(t, []ruleCase{
		{"a failover takes 1 s", nil, whileWestIsDown(func(s *scenario) { failReads(s, time.Second, false) })},
		{"no failover happens", violated, whileWestIsDown(func(s *scenario) { failReads(s, 3*time.Second, false) })},
		{"two replicas are down", nil, whileWestIsDown(func(s *scenario) {
			stopNodes(s, func() { failReads(s, 3*time.Second, false) }, central)
		})},
		{"the last replica refuses stale reads", violated, whileWestIsDown(func(s *scenario) {
			stopNodes(s, func() { failReads(s, 3*time.Second, true) }, central)
		})},
		{"a voter restarts before the exclusion", nil, restartAfter(time.Second)},
		{"a voter restarts after the exclusion", violated, restartAfter(exclusionTime + time.Second)},
		{"the tile waits for a machine that was declared lost", violated, restartAfter(time.Second, west)},
		{"a voter stops just after another has returned", nil, func(s *scenario) {
			s.proveRunning(west, central, east)
			stopNodes(s, func() {}, central)
			stopNodes(s, func() { failReads(s, 3*time.Second, false) }, west)
		}},
		{"the only failure in a redundant cluster stops a tile", violated, func(s *scenario) {
			s.proveRunning(west, central, east)
			stopNodes(s, func() {}, central)
			s.injectFault(history.Fault{Down: []string{west}, IsOnlyFailure: true}, func() { failReads(s, 3*time.Second, false) })
		}},
		{"writes to a private strip are refused during a cut", violated, failWrites("depot/count/k1")},
		{"writes to a shared strip are refused during a cut", nil, failWrites(firstKey)},
		{"one node never finds the new owner", violated, whileWestIsDown(func(s *scenario) {
			s.owners[west], s.epochs[west] = central, 1
			for range 30 {
				s.readLocal(west)
				failReads(s, time.Millisecond, false)
			}
		})},
		{"every round times out", violated, timeOutRounds(false)},
		{"rounds time out between agreed ones", nil, timeOutRounds(true)},
		{"an overlap is never agreed", violated, readMismatch(history.Fault{})},
		{"an overlap is not agreed during a cut and a topology change", nil, func(s *scenario) {
			readMismatch(history.Fault{Topology: s.header.Topology, Cuts: []history.Cut{{Senders: []string{spare}, Receivers: []string{east}}}})(s)
		}},
		{"an overlap is not agreed for 3 s of a topology change", violated, func(s *scenario) { readMismatch(history.Fault{Topology: s.header.Topology})(s) }},
		{"a forwarded watch never finds the new owner", violated, whileWestIsDown(func(s *scenario) {
			first := len(s.records)
			s.openWatch(0).Reason = sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
			s.now += 3 * time.Second
			s.add(&history.Record{Kind: history.KindWatchClose, Stream: 1})
			for _, record := range s.records[first:] {
				record.Node, record.NeverForward = east, false
			}
		})},
	})
}
