package check

import (
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// useLibraryForWatches returns build with its watch made through the Go client, while all nodes run.
func useLibraryForWatches(build func(*scenario)) func(*scenario) {
	return func(s *scenario) {
		s.proveRunning(west, central, east)
		build(s)
		for _, record := range s.records {
			if history.KindWatchOpen <= record.Kind && record.Kind <= history.KindWatchClose {
				record.Node, record.NeverForward, record.Owner, record.Epoch = history.LibraryNode, false, "", 0
			}
		}
	}
}

func TestLibraryWatch(t *testing.T) {
	blockHandler := func(duration time.Duration, nextVersion uint64) func(*scenario) {
		return useLibraryForWatches(func(s *scenario) {
			s.openWatch(1)
			s.write(central, firstKey, 1)
			s.now += duration
			s.addWatchEvent(nextVersion)
		})
	}
	waitForEvent := func(duration time.Duration) func(*scenario) {
		return useLibraryForWatches(func(s *scenario) {
			s.now += time.Second
			s.openWatch(1)
			s.now += duration
			s.addWatchEvent(0)
			s.records[len(s.records)-1].Start -= duration
		})
	}
	beginWithNotice := func(hasSnapshot bool) func(*scenario) {
		return useLibraryForWatches(func(s *scenario) {
			notice := s.openWatch(0)
			notice.Snapshot, notice.Reason = false, sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
			s.addWatchEvent(1).Snapshot = hasSnapshot
		})
	}
	runCases(t, []ruleCase{
		{"a stale event behind a slow handler is agreed", []Rule{RuleFresh}, blockHandler(time.Second, 1)},
		{"a stale event behind a slow handler is unsettled", nil, blockHandler(time.Second, 0)},
		{"an event has waited for less than a heartbeat interval", nil, blockHandler(200*time.Millisecond, 1)},
		{"silence is reported late", []Rule{RuleWatchSilence}, waitForEvent(2 * time.Second)},
		{"silence is reported after two heartbeats", nil, waitForEvent(500 * time.Millisecond)},
		{"a snapshot follows the client's own event", nil, beginWithNotice(true)},
		{"no snapshot follows the client's own event", []Rule{RuleWatch}, beginWithNotice(false)},
		{"a change is lost when the client resumes", []Rule{RuleIdentical}, useLibraryForWatches(func(s *scenario) {
			s.openWatch(1)
			s.addWatchEvent(0)
			s.readOverlap(central, 2, newCell(s.write(central, firstKey, 1)))
			s.addWatchEvent(2)
		})},
	})
}
