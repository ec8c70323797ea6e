package check

import (
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// streamChanges adds a call of a consumer that catches up with one change for each element of requests, at the positions from first on.
func (s *scenario) streamChanges(first uint64, requests ...[]*testWrite) *sheafv1.TileChanges {
	part := &sheafv1.TileChanges{Tile: east, CaughtUp: true}
	for index, writes := range requests {
		change := &sheafv1.Change{Position: first + uint64(index)}
		for _, w := range writes {
			change.Writes = append(change.Writes,
				&sheafv1.ChangedCell{Strip: w.Strip, Field: w.Field, Key: w.Key, Value: w.Value, Timestamp: w.version.Timestamp})
		}
		part.Changes = append(part.Changes, change)
	}
	s.add(&history.Record{Kind: history.KindChanges, Stream: 1, Response: &sheafv1.StreamChangesResponse{Tiles: []*sheafv1.TileChanges{part}}})
	return part
}

func TestChanges(t *testing.T) {
	changes := []Rule{RuleChanges}
	writeTwice := func(s *scenario) (earlier, later []*testWrite) {
		s.streamChanges(0)
		return []*testWrite{s.write(east, lineKey, 1)}, []*testWrite{s.write(east, "line/count/k2", 2)}
	}
	runCases(t, []ruleCase{
		{"both requests in order", nil, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.streamChanges(1, earlier, later)
		}},
		{"a request from before the stream is missing", nil, func(s *scenario) {
			s.write(east, lineKey, 1)
			s.streamChanges(0)
		}},
		{"a request is missing", changes, func(s *scenario) {
			_, later := writeTwice(s)
			s.streamChanges(1, later)
		}},
		{"the order is reversed", changes, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.streamChanges(1, later, earlier)
		}},
		{"a request is repeated at another position", changes, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.streamChanges(1, earlier, later, later)
		}},
		{"a position goes back", changes, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.streamChanges(1, earlier, later).Changes[1].Position = 1
		}},
		{"a request is split", changes, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.mergeLastRequests(earlier[0], later[0])
			s.streamChanges(1, earlier, later)
		}},
		{"two requests are merged", changes, func(s *scenario) {
			earlier, later := writeTwice(s)
			s.streamChanges(1, append(earlier, later...))
		}},
		{"the first part is trimmed without a cause", changes, func(s *scenario) {
			s.streamChanges(0).Gap = sheafv1.Gap_GAP_TRIMMED
		}},
		{"a cursor is trimmed without a cause", changes, func(s *scenario) {
			_, later := writeTwice(s)
			s.streamChanges(1, later).Gap = sheafv1.Gap_GAP_TRIMMED
		}},
		{"a refused request appears", []Rule{RuleNoEffect}, func(s *scenario) {
			earlier, later := writeTwice(s)
			later[0].refuse(connect.CodeUnavailable)
			s.streamChanges(1, earlier, later)
		}},
	})
}
