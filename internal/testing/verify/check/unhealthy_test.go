package check

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

func whileDegraded(fault history.Fault, during func(*scenario)) func(*scenario) {
	return func(s *scenario) {
		s.proveRunning(west, central, east, spare)
		fault.MaxOutage = time.Second
		s.injectFault(fault, func() { during(s) })
	}
}

func moveWestAfter(delay time.Duration) func(*scenario) {
	return func(s *scenario) {
		s.now += delay
		s.changeOwner(west, central, func() {})
	}
}

func replaceWestLate(s *scenario) {
	s.now += 4 * time.Second
	s.replaceWest()
	s.now += time.Second
}

func TestUnhealthyMachine(t *testing.T) {
	violated, slowWest := []Rule{RuleUnhealthy}, history.Fault{Unhealthy: []string{west}}
	stallingWest := history.Fault{Unhealthy: []string{west}, IsIntermittent: true}
	cutWest := history.Fault{Unhealthy: []string{west}, Cuts: []history.Cut{{Senders: []string{west}, Receivers: []string{spare}}}}
	// Each outage lasts 800 ms.
	refuseWrites := func(calledNode string, outageCount int) func(*scenario) {
		return func(s *scenario) {
			s.changeOwner(west, central, func() {})
			for index := range 10 * outageCount {
				s.now += 100 * time.Millisecond
				record := s.add(newConfirmation(west))
				if index%10 > 0 {
					record = s.write(west, "depot/count/k1", 1).refuse(connect.CodeUnavailable).record
				}
				record.Node, record.NeverForward = calledNode, false
			}
		}
	}
	runCases(t, []ruleCase{
		{"the tile leaves in time", nil, whileDegraded(slowWest, moveWestAfter(800*time.Millisecond))},
		{"the tile leaves late", violated, whileDegraded(slowWest, moveWestAfter(2*time.Second))},
		{"the tile is served between two stalls", nil, whileDegraded(stallingWest, moveWestAfter(2*time.Second))},
		{"the tile leaves late while the checker may have stalled", nil, func(s *scenario) {
			s.injectFault(slowWest, func() { moveWestAfter(2 * time.Second)(s) })
		}},
		{"one short outage", nil, whileDegraded(stallingWest, refuseWrites(east, 1))},
		{"short outages exceed the limit together", violated, whileDegraded(stallingWest, refuseWrites(east, 2))},
		{"the slow node fails its own clients", nil, whileDegraded(slowWest, refuseWrites(west, 2))},
		{"a node without peers does not forward", violated, whileDegraded(cutWest, refuseWrites(west, 2))},
		{"the node is replaced", nil, whileDegraded(slowWest, replaceWestLate)},
		{"the node gets a replica", violated, whileDegraded(history.Fault{Unhealthy: []string{spare}}, replaceWestLate)},
	})
}

func TestUniformlySlowCluster(t *testing.T) {
	violated, uniform := []Rule{RuleUniformlySlow}, history.Fault{Unhealthy: []string{west, central, east, spare}, IsUniform: true}
	runCases(t, []ruleCase{
		{"nothing moves", nil, whileDegraded(uniform, (*scenario).confirmOwners)},
		{"a tile moves", violated, whileDegraded(uniform, moveWestAfter(time.Second))},
		{"a replica moves", violated, whileDegraded(uniform, replaceWestLate)},
		{"a node becomes unhealthy", violated, whileDegraded(uniform, func(s *scenario) {
			s.surveyCluster(&sheafv1.GetClusterStatusResponse{Controller: &sheafv1.ControllerStatus{Node: east, UnhealthyNodes: map[string]string{west: "slow_disk"}}})
		})},
		{"a tile returns after another fault", nil, func(s *scenario) {
			stopNodes(s, func() {}, central)
			whileDegraded(uniform, moveWestAfter(time.Second))(s)
		}},
	})
}
