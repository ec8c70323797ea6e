package check

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// In strip "tunnel", position p at west is 52000 - p at central. Every other map is the identity.
const testTopology = `{
  "nodes": [{"name": "west", "backups": ["central", "east"]}, {"name": "central", "backups": ["west", "east"]},
            {"name": "east", "backups": ["west", "central"]}],
  "fields": [{"name": "count", "type": "integer"}, {"name": "position", "type": "integer"},
             {"name": "peak", "type": "integer", "merge": "max"}, {"name": "limit", "type": "integer", "merge": "min"}],
  "tiles": [{"name": "west", "node": "west", "private_strips": ["depot"]},
            {"name": "central", "node": "central"}, {"name": "east", "node": "east"}],
  "overlaps": [
    {"name": "wc", "tiles": ["west", "central"], "strips": [
      {"name": "tunnel", "maps": {"position": [{}, {"scale": -1, "offset": 52000}]}}, {"name": "line"}]},
    {"name": "ce", "tiles": ["central", "east"], "strips": [{"name": "line"}]}]}`

const (
	testPurgeDelay      = 20 * time.Second
	west, central, east = "west", "central", "east"
	agreedStatus        = sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	unsettledStatus     = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED
)

// scenario builds a history by hand. Each call takes 1 ms and follows the previous one.
type scenario struct {
	header    history.Header
	records   []*history.Record
	now       time.Duration
	timestamp uint64
	// owners and epochs hold the tiles whose first epoch, 1 at the node of the same name, has ended.
	owners map[string]string
	epochs map[string]uint64
}

// testWrite is a write to one key, as the scenario's imaginary cluster stored it.
type testWrite struct {
	*sheafv1.Write
	version *sheafv1.Version
	record  *history.Record
}

func newInteger(integer int64) *sheafv1.Value {
	return &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: integer}}
}

func listVersions(writes []*testWrite) []*sheafv1.Version {
	var versions []*sheafv1.Version
	for _, w := range writes {
		versions = append(versions, w.version)
	}
	return versions
}

func (s *scenario) add(record *history.Record) *history.Record {
	record.Start, record.End = s.now+time.Millisecond, s.now+2*time.Millisecond
	s.now = record.End
	if request, hasTile := record.Request.(interface{ GetTile() string }); hasTile {
		record.Node = cmp.Or(s.owners[request.GetTile()], request.GetTile())
		record.Owner, record.Epoch = record.Node, s.epochs[request.GetTile()]+1
	}
	record.NeverForward = true
	s.records = append(s.records, record)
	return record
}

// write adds an acknowledged write. path is strip/field/key.
func (s *scenario) write(tile, path string, integer int64, supersedes ...*testWrite) *testWrite {
	s.timestamp++
	parts := strings.Split(path, "/")
	w := &testWrite{
		Write:   &sheafv1.Write{Strip: parts[0], Field: parts[1], Key: parts[2], Value: newInteger(integer)},
		version: &sheafv1.Version{Timestamp: s.timestamp, Origin: tile},
	}
	w.record = s.add(&history.Record{
		Kind: history.KindWrite, Node: tile, Request: &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{w.Write}},
		Response: &sheafv1.WriteResponse{Results: []*sheafv1.WriteResult{{Version: w.version, Supersedes: listVersions(supersedes)}}},
	})
	return w
}

func (w *testWrite) request() *sheafv1.WriteRequest { return w.record.Request.(*sheafv1.WriteRequest) }

func (w *testWrite) setSequence(sequence uint64) *testWrite {
	w.request().ProducerId, w.request().Sequence = "producer", &sequence
	return w
}

func (w *testWrite) setPrecondition(expected ...*testWrite) *testWrite {
	w.Precondition = &sheafv1.Precondition{Versions: listVersions(expected)}
	return w
}

func (w *testWrite) fail(failure history.Failure) *testWrite {
	w.record.Failure, w.record.Response = &failure, &sheafv1.WriteResponse{}
	return w
}

func (w *testWrite) refuse(code connect.Code) *testWrite {
	return w.fail(history.Failure{Code: code, FromNode: true, Refused: true})
}

func (w *testWrite) loseResponse() *testWrite {
	return w.fail(history.Failure{Code: connect.CodeUnavailable})
}

func (w *testWrite) timeOut() *testWrite {
	return w.fail(history.Failure{Code: connect.CodeUnavailable, FromNode: true, Message: commitTimeoutText})
}

// mergeLastRequests makes the last two writes one request.
func (s *scenario) mergeLastRequests(first, second *testWrite) {
	s.records = s.records[:len(s.records)-1]
	first.request().Writes = append(first.request().Writes, second.Write)
	response := first.record.Response.(*sheafv1.WriteResponse)
	response.Results = append(response.Results, second.record.Response.(*sheafv1.WriteResponse).GetResults()...)
}

// newCell lists shown and its conflicts, with their values as written.
func newCell(shown *testWrite, conflicts ...*testWrite) *sheafv1.Cell {
	cell := &sheafv1.Cell{
		Strip: shown.Strip, Field: shown.Field, Key: shown.Key, Version: shown.version,
		Value: shown.Value, OverlapValue: shown.Value, Deleted: shown.Delete,
	}
	for _, w := range conflicts {
		cell.Conflicts = append(cell.Conflicts, &sheafv1.Conflict{Version: w.version, Value: w.Value, OverlapValue: w.Value, Deleted: w.Delete})
	}
	return cell
}

// newState is agreed at number, or unsettled if number is 0.
func newState(overlap string, number uint64) *sheafv1.OverlapState {
	if number == 0 {
		return &sheafv1.OverlapState{Overlap: overlap, Status: unsettledStatus, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT}
	}
	return &sheafv1.OverlapState{Overlap: overlap, Status: agreedStatus, Version: number}
}

// readOverlap reads overlap "wc".
func (s *scenario) readOverlap(tile string, number uint64, cells ...*sheafv1.Cell) *history.Record {
	const overlap = "wc"
	state := newState(overlap, number)
	response := &sheafv1.ReadOverlapResponse{Status: state.Status, Version: number, Reason: state.Reason, Cells: cells}
	for _, cell := range cells {
		response.ConflictCount += uint32(min(1, len(cell.Conflicts)))
	}
	return s.add(&history.Record{Kind: history.KindReadOverlap, Node: tile, Request: &sheafv1.ReadOverlapRequest{Tile: tile, Overlap: overlap}, Response: response})
}

func (s *scenario) readAtVersion(tile string, number uint64, cells ...*sheafv1.Cell) *history.Record {
	record := s.readOverlap(tile, number, cells...)
	record.Request.(*sheafv1.ReadOverlapRequest).AtVersion = number
	record.Response.(*sheafv1.ReadOverlapResponse).Status = sheafv1.OverlapStatus_OVERLAP_STATUS_HISTORICAL
	return record
}

// readTile adds a read of the whole tile, which is local if states is empty.
func (s *scenario) readTile(tile string, states []*sheafv1.OverlapState, cells ...*sheafv1.Cell) *history.Record {
	return s.add(&history.Record{
		Kind: history.KindReadTile, Node: tile, Request: &sheafv1.ReadTileRequest{Tile: tile, Local: len(states) == 0},
		Response: &sheafv1.ReadTileResponse{Cells: cells, Overlaps: states},
	})
}

func (s *scenario) readLocal(tile string, cells ...*sheafv1.Cell) *history.Record {
	return s.readTile(tile, nil, cells...)
}

// openWatch watches overlap "wc" at west, and adds its snapshot.
func (s *scenario) openWatch(number uint64, cells ...*sheafv1.Cell) *sheafv1.WatchEvent {
	s.add(&history.Record{Kind: history.KindWatchOpen, Node: west, Stream: 1, Request: &sheafv1.WatchRequest{Tile: west}})
	event := s.addWatchEvent(number, cells...)
	event.Snapshot = true
	return event
}

func (s *scenario) addWatchEvent(number uint64, cells ...*sheafv1.Cell) *sheafv1.WatchEvent {
	state := newState("wc", number)
	event := &sheafv1.WatchEvent{Overlap: "wc", Status: state.Status, Version: number, Reason: state.Reason, Cells: cells}
	s.add(&history.Record{Kind: history.KindWatchEvents, Node: west, Stream: 1, Response: &sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event}}})
	return event
}

// addHeartbeats adds an agreed event every 200 ms for one second.
func (s *scenario) addHeartbeats(number uint64) {
	for range 5 {
		s.now += 200 * time.Millisecond
		s.addWatchEvent(number)
	}
}

func (s *scenario) surveyCluster(status *sheafv1.GetClusterStatusResponse) {
	s.add(&history.Record{Kind: history.KindClusterStatus, Node: west, Request: &sheafv1.GetClusterStatusRequest{}, Response: status})
}

func (s *scenario) addEvent(event history.Event) *history.Record {
	return s.add(&history.Record{Kind: history.KindEvent, Event: &event})
}

// injectFault keeps fault in effect while during runs.
func (s *scenario) injectFault(fault history.Fault, during func()) {
	fault.From = s.now + time.Millisecond
	s.now += 2 * faultDelay
	during()
	fault.Until = s.now + time.Millisecond
	s.addEvent(history.Event{Fault: &fault}).Start = fault.From
}

// delayMessages calls during after 1 s of a fault that loses and delays messages.
func (s *scenario) delayMessages(during func()) {
	s.injectFault(history.Fault{Lossy: true}, func() {
		s.now += time.Second
		during()
	})
}

func (s *scenario) isolateWest(during func()) {
	s.injectFault(history.Fault{Cuts: []history.Cut{{Senders: []string{central, east}, Receivers: []string{west}}}}, during)
}

func (s *scenario) wipe(node string) {
	s.changeOwner(node, node, func() { s.injectFault(history.Fault{Down: []string{node}, DiskLost: []string{node}}, func() {}) })
}

// newConfirmation returns an empty write, which shows the tile's epoch and nothing else.
func newConfirmation(tile string) *history.Record {
	return &history.Record{Kind: history.KindWrite, Request: &sheafv1.WriteRequest{Tile: tile}, Response: &sheafv1.WriteResponse{}}
}

func (s *scenario) confirmOwners() {
	for _, tile := range []string{west, central, east} {
		s.add(newConfirmation(tile))
	}
}

// changeOwner gives tile a new epoch at owner, at some time while during runs.
func (s *scenario) changeOwner(tile, owner string, during func()) {
	s.add(newConfirmation(tile))
	during()
	s.owners[tile] = owner
	s.epochs[tile]++
	s.add(newConfirmation(tile))
}

// proveRunning adds liveness probes for the first 20 s. Call it first.
func (s *scenario) proveRunning(nodes ...string) {
	for at := time.Duration(0); at < 20*time.Second; at += 40 * time.Millisecond {
		for _, node := range nodes {
			s.records = append(s.records, &history.Record{Kind: history.KindProbe, Node: node, Stream: 1, Start: at, End: at + time.Microsecond})
		}
	}
	s.now = time.Second
}

// finish adds the final reads of a history that wrote strip "tunnel" only.
func (s *scenario) finish(atWest, atCentral []*sheafv1.Cell) {
	s.addEvent(history.Event{Phase: history.PhaseConverging})
	s.readLocal(west, atWest...)
	s.readLocal(central, atCentral...)
	s.addEvent(history.Event{Phase: history.PhaseFinal})
	if slices.Equal(atWest, atCentral) {
		s.readOverlap(west, 100, atWest...)
		s.readOverlap(central, 100, atWest...)
	}
	s.header.Strips = []string{"tunnel"}
	s.addEvent(history.Event{Phase: history.PhaseComplete})
}

func (s *scenario) finishEqual(cells ...*sheafv1.Cell) { s.finish(cells, cells) }

func checkScenario(t *testing.T, build func(*scenario)) *Report {
	t.Helper()
	s := &scenario{header: history.Header{KeyPrefix: "k", Strips: []string{"tunnel", "line"}, Topology: &model.File{}}}
	s.header.PurgeDelay, s.header.StartTime = testPurgeDelay, time.UnixMicro(0)
	if err := json.Unmarshal([]byte(testTopology), s.header.Topology); err != nil {
		t.Fatal(err)
	}
	s.owners, s.epochs = map[string]string{}, map[string]uint64{}
	s.confirmOwners()
	build(s)
	s.confirmOwners()
	slices.SortStableFunc(s.records, func(a, b *history.Record) int { return cmp.Compare(a.End, b.End) })
	report, err := Run(&s.header, func(visit func(*history.Record), kinds ...history.Kind) error {
		for _, record := range s.records {
			if len(kinds) == 0 || slices.Contains(kinds, record.Kind) {
				visit(record)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// ruleCase is a history that must break exactly the expected rules. RuleSufficientHistory is ignored.
type ruleCase struct {
	name     string
	expected []Rule
	build    func(*scenario)
}

func runCases(t *testing.T, cases []ruleCase) {
	t.Helper()
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			for rule, result := range checkScenario(t, testCase.build).Rules {
				if expected := slices.Contains(testCase.expected, rule); rule != RuleSufficientHistory && expected != (result.Violations > 0) {
					t.Errorf("rule %q: violated is %t, expected %t: %v", rule, !expected, expected, result.Examples)
				}
			}
		})
	}
}
