package check

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const spare = "spare"

// replaceWest reports a revision in which spare has replaced node west in every tile.
func (s *scenario) replaceWest() {
	response := &sheafv1.GetTopologyResponse{Revision: 2}
	for _, tile := range []string{west, central, east} {
		response.Tiles = append(response.Tiles, &sheafv1.TileRoute{Name: tile, Replicas: []string{central, east, spare}, Revision: 2})
	}
	s.add(&history.Record{Kind: history.KindTopology, Node: central, Response: response})
}

func TestPlacements(t *testing.T) {
	restored := &sheafv1.GetClusterStatusResponse{RedundancyRestored: true, LowestRevision: 2, UnreachableNodes: []string{west}, VacantNodes: []string{west}}
	failWithoutCentral := func(isRebuilt bool) func(*scenario) {
		return whileWestIsDown(func(s *scenario) {
			s.now += placementDelay
			if s.replaceWest(); isRebuilt {
				s.surveyCluster(restored)
			}
			s.now += 2 * verificationTime
			stopNodes(s, func() { failReads(s, 3*time.Second, false) }, central)
		})
	}
	refuseAddedField := func(delay time.Duration, stream uint64) func(*scenario) {
		return func(s *scenario) {
			s.proveRunning(west, central, east)
			next := *s.header.Topology
			next.Fields = append(slices.Clone(next.Fields), model.Field{Name: "added", Type: model.TypeInteger})
			s.injectFault(history.Fault{Topology: &next}, func() {})
			stopNodes(s, func() {}, west)
			s.now += delay
			s.write(west, "depot/added/k1", 1).setSequence(1).refuse(connect.CodeNotFound).record.Stream = stream
		}
	}
	runCases(t, []ruleCase{
		{"the replicas that stay do not serve during a repair", []Rule{RuleAvailable}, whileWestIsDown(func(s *scenario) {
			s.now += placementDelay
			s.replaceWest()
			failReads(s, 3*time.Second, false)
		})},
		{"a second replica fails during the repair", nil, failWithoutCentral(false)},
		{"a second replica fails after the repair", []Rule{RuleAvailable}, failWithoutCentral(true)},
		{"a node with replicas is reported as vacant", []Rule{RuleClusterStatus}, whileWestIsDown(func(s *scenario) { s.surveyCluster(restored) })},
		{"an owner that has just started lacks the new field of a streamed write", nil, refuseAddedField(0, 1)},
		{"a node that has just started lacks the new field of a unary write", []Rule{RuleErrors}, refuseAddedField(0, 0)},
		{"a node never gets a new field", []Rule{RuleErrors}, refuseAddedField(2*catchUpTime, 1)},
	})
}
