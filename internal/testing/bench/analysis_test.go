package bench

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// createPairPlan returns a plan with one strip of one key, whose values are mirrored between two tiles.
// Route 0 writes at a and route 1 at b, and both are timed at watcher 0.
func createPairPlan(t *testing.T) *plan {
	t.Helper()
	file, err := topology.Parse([]byte(`{"format_version": 1, "cluster_id": "pair", "generation": 1,
		"nodes": [
			{"name": "n0", "machine": "m0", "peer_address": "127.0.0.1:1", "client_address": "127.0.0.1:2", "backups": ["n1"]},
			{"name": "n1", "machine": "m1", "peer_address": "127.0.0.1:3", "client_address": "127.0.0.1:4", "backups": ["n0"]}],
		"fields": [{"name": "position", "type": "integer"}],
		"tiles": [{"name": "a", "node": "n0"}, {"name": "b", "node": "n1"}],
		"overlaps": [{"name": "ab", "tiles": ["a", "b"], "strips": [{"name": "s", "maps": {"position": [{}, {"scale": -1, "offset": 100}]}}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	workload := NewWorkload(2)
	workload.KeysPerStrip, workload.Warmup, workload.Duration = 1, 0, time.Second
	return createPlan(t, newModel(compiled), workload, Shard{Count: 1})
}

// The versions of the histories below. The value of each is its timestamp.
var a1, b2, a3, b4 = version{1, 0}, version{2, 1}, version{3, 0}, version{4, 1}

func commitWrite(v, predecessor version) writeRecord {
	return writeRecord{routeIndex: v.origin, value: v.timestamp, timestamp: v.timestamp, predecessor: predecessor, outcome: outcomeCommitted, completedAt: time.Millisecond}
}

func failWrite(v version, result outcome) writeRecord {
	return writeRecord{routeIndex: v.origin, value: v.timestamp, outcome: result}
}

func listSiblings(milliseconds time.Duration, versions ...version) (siblings []observation) {
	for _, v := range versions {
		siblings = append(siblings, observation{version: v, value: v.timestamp, agreedAt: milliseconds * time.Millisecond})
	}
	return siblings
}

func TestAnalysisTimesAndChecksWrites(t *testing.T) {
	infinite := math.Inf(1)
	for name, c := range map[string]struct {
		initial, events, final []observation
		writes                 []writeRecord
		predecessors           []predecessorRecord
		// expectedLatencies is in milliseconds, ascending.
		expectedLatencies []float64
		expectedViolation string
	}{
		"a coalesced write is agreed with its indirect successor": {
			writes: []writeRecord{commitWrite(a3, b2), commitWrite(a1, version{}), commitWrite(b2, a1)},
			events: listSiblings(7, a3), final: listSiblings(0, a3), expectedLatencies: []float64{7, 7, 7},
		},
		"a concurrent write with a higher timestamp does not stand for it": {
			writes: []writeRecord{commitWrite(a1, version{}), commitWrite(b2, version{})},
			events: slices.Concat(listSiblings(3, b2), listSiblings(9, b2, a1)), final: listSiblings(0, b2, a1), expectedLatencies: []float64{3, 9},
		},
		"one write supersedes two siblings": {
			initial: listSiblings(0, a1), writes: []writeRecord{commitWrite(b2, version{}), commitWrite(a3, a1)},
			predecessors: []predecessorRecord{{successor: a3, predecessor: b2}},
			events:       listSiblings(5, a3), final: listSiblings(0, a3), expectedLatencies: []float64{5, 5},
		},
		"refused and unobserved writes are infinite": {
			writes: []writeRecord{commitWrite(a1, version{}), failWrite(b2, outcomeRefused)},
			final:  listSiblings(0, a1), expectedLatencies: []float64{infinite, infinite},
		},
		"a write of unknown outcome may take effect": {
			writes: []writeRecord{commitWrite(a1, version{}), failWrite(b2, outcomeUnknown)},
			events: listSiblings(4, b2), final: listSiblings(0, b2), expectedLatencies: []float64{4, infinite},
		},
		"a write of unknown outcome may surface only as a predecessor": {
			writes: []writeRecord{commitWrite(a1, version{}), failWrite(b2, outcomeUnknown), commitWrite(a3, b2)},
			events: listSiblings(4, a3), final: listSiblings(0, a3), expectedLatencies: []float64{4, 4, infinite},
		},
		"a lost conflict": {
			writes: []writeRecord{commitWrite(a1, version{}), commitWrite(b2, version{})},
			final:  listSiblings(0, b2), expectedViolation: `lacks version 1 from "a"`,
		},
		"a lost write beside one of unknown outcome": {
			writes: []writeRecord{failWrite(b2, outcomeUnknown), commitWrite(a3, version{})},
			final:  listSiblings(0, b2), expectedViolation: `lacks version 3 from "a"`,
		},
		"a lost initial value": {initial: listSiblings(0, a1), expectedViolation: "lacks version 1"},
		"a superseded write that remains": {
			writes: []writeRecord{commitWrite(a1, version{}), commitWrite(b2, a1)},
			final:  listSiblings(0, b2, a1), expectedViolation: "which a later write superseded",
		},
		"a refused write that took effect": {
			writes: []writeRecord{failWrite(b4, outcomeRefused)}, final: listSiblings(0, b4), expectedViolation: "no write matches",
		},
		"a wrong value in an agreed event": {
			writes: []writeRecord{commitWrite(a1, version{})}, events: []observation{{version: a1, value: 99}},
			final: listSiblings(0, a1), expectedViolation: "an agreed event lists version 1 from \"a\" with a value that differs",
		},
		"an invented predecessor": {writes: []writeRecord{commitWrite(a3, b2)}, final: listSiblings(0, a3), expectedViolation: "not an earlier write"},
		"a reused version": {
			writes: []writeRecord{commitWrite(a1, version{}), commitWrite(a1, version{})}, final: listSiblings(0, a1), expectedViolation: "two writes have",
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := createPairPlan(t)
			result := newResult(p.Workload)
			analyzeHistory(p, &history{initial: c.initial, final: c.final, writes: wrapSlice(c.writes), predecessors: c.predecessors, events: wrapSlice(c.events)}, nil, result)
			if err := result.Err(); (err == nil) != (c.expectedViolation == "") || err != nil && !strings.Contains(err.Error(), c.expectedViolation) {
				t.Fatalf("violation is %v, expected %q", err, c.expectedViolation)
			}
			for index, expected := range c.expectedLatencies {
				actual := float64(result.Latencies[Agreed].computePercentile(100 * float64(index+1) / float64(len(c.expectedLatencies))))
				if actual < expected || actual > 1.01*expected {
					t.Errorf("latency %d is %g ms, expected %g", index, actual, expected)
				}
			}
		})
	}
}

func newCell(overlapValue int64, timestamp uint64, origin string) *sheafv1.Cell {
	return &sheafv1.Cell{
		Strip: "s", Field: "position", Key: "bench-0", Value: client.Integer(30), OverlapValue: client.Integer(overlapValue),
		Version: &sheafv1.Version{Timestamp: timestamp, Origin: origin},
	}
}

// deliverEvents returns what a watcher at tile b makes of events.
func deliverEvents(t *testing.T, events ...*sheafv1.WatchEvent) (timestamps []uint64, violations Findings) {
	t.Helper()
	r := &run{plan: createPairPlan(t)}
	r.watchers[0].index = 1
	watch := &tileWatch{run: r, tile: r.model.tiles[1], watchers: map[string]*watcher{"": r.newWatcher(0)}}
	for _, event := range events {
		if err := watch.handleEvent(event); err != nil {
			t.Fatal(err)
		}
	}
	for sibling := range iterateLists([]*chunkList[observation]{&watch.events}) {
		timestamps = append(timestamps, sibling.version.timestamp)
	}
	return timestamps, r.violations.findings
}

func TestOnlyAgreedEventsConfirmCells(t *testing.T) {
	agreed := &sheafv1.WatchEvent{Status: sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED}
	newUnsettled := func(timestamp uint64) *sheafv1.WatchEvent {
		return &sheafv1.WatchEvent{Status: sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, Cells: []*sheafv1.Cell{newCell(70, timestamp, "a")}}
	}
	timestamps, violations := deliverEvents(t, newUnsettled(1), newUnsettled(2), agreed, agreed, newUnsettled(3))
	if !slices.Equal(timestamps, []uint64{2}) || violations.Count != 0 {
		t.Errorf("agreed timestamps are %v with violations %v, expected [2] and none", timestamps, violations)
	}
}

func TestInconsistentCellsAreViolations(t *testing.T) {
	wrongWinner := newCell(70, 1, "a")
	wrongWinner.Conflicts = []*sheafv1.Conflict{{Value: client.Integer(1), OverlapValue: client.Integer(99), Version: &sheafv1.Version{Timestamp: 2, Origin: "b"}}}
	for expected, listed := range map[string]*sheafv1.Cell{
		"expected the restriction": newCell(30, 1, "a"), "expected a timestamp and a tile": newCell(70, 1, "c"), "merge rule": wrongWinner,
	} {
		_, violations := deliverEvents(t, &sheafv1.WatchEvent{Cells: []*sheafv1.Cell{listed}})
		if violations.Count != 1 || !strings.Contains(violations.Examples[0], expected) {
			t.Errorf("violations are %v, expected one with %q", violations, expected)
		}
	}
}

func TestPausesExcuseOnlyWritesNearThem(t *testing.T) {
	schedule, paused := PauseSchedule{Seed: 7}, createPairPlan(t).model.tiles[0]
	start := schedule.getStart(paused.node.name, 3)
	for _, c := range []struct {
		offset, latency time.Duration
		isRunning       bool
	}{
		{-50 * time.Millisecond, time.Millisecond, true},
		{-50 * time.Millisecond, 550 * time.Millisecond, false},
		{-200 * time.Millisecond, never, true},
		{490 * time.Millisecond, time.Millisecond, false},
		{520 * time.Millisecond, 50 * time.Millisecond, true},
	} {
		if actual := schedule.areRunning(start+c.offset, c.latency, paused); actual != c.isRunning {
			t.Errorf("areRunning is %t at %v from the pause with latency %v, expected %t", actual, c.offset, c.latency, c.isRunning)
		}
	}
}

// cancellingPauser cancels its context at the first pause.
type cancellingPauser struct {
	cancel context.CancelFunc
	mutex  sync.Mutex
	calls  []string
}

func (p *cancellingPauser) recordCall(call string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.calls = append(p.calls, call)
	p.cancel()
	return nil
}

func (p *cancellingPauser) Pause(name string) error  { return p.recordCall("pause " + name) }
func (p *cancellingPauser) Resume(name string) error { return p.recordCall("resume " + name) }

func TestCancelledPauseResumesTheNode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pauser, schedule := &cancellingPauser{cancel: cancel}, PauseSchedule{Seed: 1}
	if err := schedule.Apply(ctx, pauser, []string{"n0"}, time.Now().Add(-schedule.getStart("n0", 0)), pausePeriod); err != nil {
		t.Fatal(err)
	}
	if expected := []string{"pause n0", "resume n0"}; !slices.Equal(pauser.calls, expected) {
		t.Errorf("calls are %v, expected %v", pauser.calls, expected)
	}
}
