package scenario

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	// stepTimeout is the simulated time that any one step may take.
	stepTimeout = 20 * time.Second
	// settleTime exceeds every timeout of an election, a commit and an exclusion.
	settleTime = 3 * time.Second
)

// scenario is a cluster whose messages a test can observe, hold and release one by one.
type scenario struct {
	*sim.Cluster
	t       testing.TB
	checker *promise.Checker
	rules   []*rule
	// allowsEarlyPurges is the result of node.Config.IgnoresCommonWatermark after startWithEarlyPurges.
	allowsEarlyPurges bool
	// hopDelay is the time that a message takes unless a rule intercepts it.
	hopDelay time.Duration
}

func makeNode(name, machine string, backups ...string) topology.NodeSpec {
	return topology.NodeSpec{Name: name, Machine: machine, Backups: backups}
}

// makeFile gives each node one tile of the same name, with a private strip of that name.
func makeFile(nodes []topology.NodeSpec, overlaps ...topology.OverlapSpec) *topology.File {
	file := &topology.File{
		FormatVersion: topology.FormatVersion, ClusterID: "scenario", Generation: 1, Nodes: nodes, Overlaps: overlaps,
		Fields: []topology.FieldSpec{{Name: "note", Type: "text"}, {Name: "peak", Type: "integer", Merge: "max"}},
	}
	for index := range nodes {
		spec := &nodes[index]
		spec.PeerAddress, spec.ClientAddress = fmt.Sprint("127.0.0.1:", 7000+index), fmt.Sprint("127.0.0.1:", 8000+index)
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: spec.Name, Node: spec.Name, PrivateStrips: []string{spec.Name}})
	}
	return file
}

// withoutBalancing keeps each tile on the nodes that a test names. configure may be nil.
func withoutBalancing(configure func(*node.Config)) func(*node.Config) {
	return func(config *node.Config) {
		if config.DisableBalancing = true; configure != nil {
			configure(config)
		}
	}
}

// newScenario returns a cluster whose nodes have not started. configure may be nil.
func newScenario(t *testing.T, file *topology.File, seed uint64, configure func(*node.Config)) *scenario {
	t.Helper()
	var trace strings.Builder
	options := sim.NewOptions(seed)
	options.Trace, options.Configure = &trace, withoutBalancing(configure)
	s := &scenario{t: t, hopDelay: time.Millisecond}
	s.Cluster = sim.NewCluster(s.compile(file), options)
	s.checker = promise.NewChecker(s.Cluster)
	s.Network.Intercept = s.applyRules
	t.Cleanup(func() {
		if s.Err() != nil {
			t.Error(s.Err())
		}
		if t.Failed() && testing.Verbose() {
			t.Log("trace:\n" + trace.String())
		}
	})
	return s
}

func (s *scenario) compile(file *topology.File) *topology.Topology {
	s.t.Helper()
	compiled, err := topology.Compile(file)
	if err != nil {
		s.t.Fatal(err)
	}
	return compiled
}

func (s *scenario) require(condition bool, expectation string) {
	s.t.Helper()
	if !condition {
		s.t.Fatalf("at %v: expected %s", s.Now(), expectation)
	}
}

func (s *scenario) waitUntil(expectation string, isDone func() bool) {
	s.t.Helper()
	s.require(s.RunUntil(stepTimeout, isDone), expectation)
}

// awaitOperation requires that a command completes.
func (s *scenario) awaitOperation(operation *sim.Operation) {
	s.t.Helper()
	s.RunUntil(stepTimeout, func() bool { return operation.IsDone })
	s.require(operation.IsDone && operation.Err == nil, fmt.Sprintf("the command to complete, but it is %+v", *operation))
}

// beginApply starts the nodes that file adds, and submits it.
func (s *scenario) beginApply(file *topology.File) *sim.Operation {
	s.t.Helper()
	compiled := s.compile(file)
	for _, n := range s.AddNodes(compiled) {
		n.Start()
	}
	operation, err := s.Apply(compiled, true)
	s.require(err == nil, fmt.Sprint("the file to be accepted, but: ", err))
	return operation
}

// withholdState keeps every revision from n, until the rule is removed.
func (s *scenario) withholdState(n *sim.Node) *rule { return intercept[wire.StateRequest](s, n, nil) }

// isOwner reports whether n believes that it serves tile.
func isOwner(n *sim.Node, tile string) bool {
	return n.GetOwnerEpoch(tile) != 0
}

// startAll starts the nodes that are down, and waits until each tile is at its preferred node and all report redundancy.
func (s *scenario) startAll() {
	s.t.Helper()
	s.StartAll()
	for _, route := range s.Topology.Routes {
		s.awaitOwner(s.ListReplicas(route.Tile)[0], route.Tile)
	}
	for _, n := range s.Nodes {
		s.require(s.PollUntil(stepTimeout, 50*time.Millisecond, func() bool { return n.IsRemoved || s.isRedundant(n) }), n.Name+" to report redundancy")
	}
}

func (s *scenario) awaitOwner(n *sim.Node, tile string) {
	s.t.Helper()
	s.waitUntil(n.Name+" to own tile "+tile, func() bool { return isOwner(n, tile) })
}

// start starts n, and waits until it owns the tile of its name.
func (s *scenario) start(n *sim.Node) {
	s.t.Helper()
	n.Start()
	s.awaitOwner(n, n.Name)
}

// reserveElection keeps all nodes but candidate from campaigning for tile, until the rule is removed.
func (s *scenario) reserveElection(tile string, candidate *sim.Node) *rule {
	r := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		query, isQuery := packet.DecodeMessage().(*wire.Query)
		return isQuery && query.Tile == topology.NewTileID(tile) && packet.From != candidate
	}}
	s.rules = append(s.rules, r)
	return r
}

// electFor waits until winner has won the election of tile.
func (s *scenario) electFor(tile string, winner *sim.Node) {
	s.t.Helper()
	rivals := s.reserveElection(tile, winner)
	s.awaitOwner(winner, tile)
	s.remove(rivals)
}

// restart starts n before the tile of its name has failed over, and makes it win that tile's election.
func (s *scenario) restart(n *sim.Node) {
	s.t.Helper()
	n.Start()
	s.electFor(n.Name, n)
}

// isolate replaces every partition with one between nodes and all others.
func (s *scenario) isolate(nodes ...*sim.Node) {
	s.Network.Heal()
	s.Network.Isolate(nodes...)
}

func (s *scenario) isRedundant(n *sim.Node) bool {
	s.t.Helper()
	var isDone, isRedundant bool
	s.checker.CheckRedundancy(n, 200*time.Millisecond, func(verdict bool) { isDone, isRedundant = true, verdict })
	s.waitUntil("the survey to end", func() bool { return isDone })
	return isRedundant
}

// rule matches single messages as they are sent.
type rule struct {
	matches func(*sim.Packet) bool
	// isIntercepting keeps the matching messages out of the network.
	isIntercepting bool
	packets        []*sim.Packet
}

// observe records the messages of type M from one node to another that satisfy the conditions. A
// nil node matches every node. It ignores the messages of the cluster state's log.
func observe[M any](s *scenario, from, to *sim.Node, conditions ...func(*M) bool) *rule {
	r := &rule{matches: func(packet *sim.Packet) bool {
		message, ok := packet.DecodeMessage().(*M)
		return ok && !isOfStateLog(message) && (from == nil || packet.From == from) && (to == nil || packet.To == to) &&
			!slices.ContainsFunc(conditions, func(holds func(*M) bool) bool { return !holds(message) })
	}}
	s.rules = append(s.rules, r)
	return r
}

func isOfStateLog(message any) bool {
	tile := reflect.ValueOf(message).Elem().FieldByName("Tile")
	return tile.IsValid() && tile.Uint() == uint64(topology.StateTile)
}

// intercept is observe, but the messages arrive only if the test calls deliver.
func intercept[M any](s *scenario, from, to *sim.Node, conditions ...func(*M) bool) *rule {
	r := observe(s, from, to, conditions...)
	r.isIntercepting = true
	return r
}

func (r *rule) hasMatched() bool { return len(r.packets) > 0 }

// resumeRules ends the network's conditions, and passes every message through the rules again.
func (s *scenario) resumeRules() {
	s.Network.Conditions, s.Network.Intercept = s.Options.Network, s.applyRules
}

// applyRules delivers messages itself, so it fails a test that has set conditions which only the network applies.
func (s *scenario) applyRules(packet *sim.Packet) bool {
	if s.Network.Conditions != s.Options.Network || s.Network.GetPathDelay != nil || packet.From.LossProbability+packet.To.LossProbability > 0 {
		s.t.Fatalf("at %v: rules ignore Network.Conditions, GetPathDelay and LossProbability; set hopDelay, or set Network.Intercept to nil", s.Now())
	}
	for _, part := range packet.Split() {
		isIntercepted := false
		for _, r := range s.rules {
			if r.matches(part) {
				r.packets, isIntercepted = append(r.packets, part), isIntercepted || r.isIntercepting
			}
		}
		if !isIntercepted {
			s.Schedule(s.hopDelay, func() { s.Network.Deliver(part) })
		} else {
			s.Tracef("network", "holds from %s to %s: %s", part.From, part.To, part)
		}
	}
	return true
}

// remove ends rules. They keep the messages that they have matched.
func (s *scenario) remove(rules ...*rule) {
	s.rules = slices.DeleteFunc(s.rules, func(r *rule) bool { return slices.Contains(rules, r) })
}

// deliver passes the matched messages to their destinations now.
func (s *scenario) deliver(r *rule) {
	s.t.Helper()
	s.require(r.hasMatched(), "a message to deliver")
	for _, packet := range r.packets {
		s.Network.Deliver(packet)
	}
}

// makeRequest returns a write of key at the tile that has the name of n, for its latest owner.
func makeRequest(n *sim.Node, key promise.Key) *promise.Request {
	return &promise.Request{Tile: n.Name, Writes: []*promise.Write{{Key: key}}}
}

func (s *scenario) requireOutcome(attempt *promise.Attempt, expected ...promise.Outcome) {
	s.t.Helper()
	s.waitUntil("the write to end", func() bool { return attempt.Outcome != promise.OutcomePending })
	s.require(slices.Contains(expected, attempt.Outcome), fmt.Sprintf("the write to be %v, but it is %v", expected, attempt.Outcome))
}

// commit writes key at the tile that has the name of n, and requires an acknowledgement.
func (s *scenario) commit(n *sim.Node, key promise.Key) *promise.Write {
	s.t.Helper()
	request := makeRequest(n, key)
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	return request.Writes[0]
}

// requireFailure requires that a write is not acknowledged.
func (s *scenario) requireFailure(attempt *promise.Attempt) {
	s.t.Helper()
	s.requireOutcome(attempt, promise.OutcomeRefused, promise.OutcomeAborted, promise.OutcomeUnknown)
}

func listLiveVersions(register cell.Register) (versions []cell.Version) {
	for entry := range register.Entries() {
		if entry.IsLive() {
			versions = append(versions, entry.Version)
		}
	}
	return versions
}

func (s *scenario) awaitRead(read *promise.Read) *promise.Read {
	s.t.Helper()
	s.waitUntil("the read to end", func() bool { return read.IsDone })
	return read
}

func (s *scenario) readCell(n *sim.Node, key promise.Key) cell.Register {
	s.t.Helper()
	read := s.awaitRead(s.checker.ReadTile(promise.TileQuery{Tile: n.Name, Keys: []promise.Key{key}, IsLocal: true}, nil))
	s.require(read.Err == nil, fmt.Sprint("the read to succeed, but it returned ", read.Err))
	return read.Cells[s.checker.QualifyKey(key)]
}

// requireLive requires that the tile of n lists exactly writes for key.
func (s *scenario) requireLive(n *sim.Node, key promise.Key, writes ...*promise.Write) {
	s.t.Helper()
	actual := listLiveVersions(s.readCell(n, key))
	isMissing := func(write *promise.Write) bool { return !slices.Contains(actual, write.Version) }
	s.require(len(actual) == len(writes) && !slices.ContainsFunc(writes, isMissing), fmt.Sprintf("%s to list %v, but it lists %v", n, writes, actual))
}

// requireConvergence ends every rule and partition, and checks the final state against all writes.
func (s *scenario) requireConvergence() {
	s.t.Helper()
	s.rules = nil
	s.Network.Heal()
	for _, n := range s.Nodes {
		n.Resume()
	}
	s.startAll()
	s.require(s.PollUntil(stepTimeout, 50*time.Millisecond, func() bool { return s.checker.FindDivergence() == "" }), "convergence")
	s.checker.CheckConvergedState()
}
