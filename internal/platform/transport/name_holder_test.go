package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	testOrigin     = 7
	testGeneration = 5
	judgeAddress   = "192.0.2.1:1"
	holderAddress  = "192.0.2.2:2"
	otherAddress   = "198.51.100.2:2"
)

// testProcess is an endpoint that receives at address, and sends from source.
type testProcess struct {
	*endpoint
	address, source netip.AddrPort
	recorder        *conflictRecorder
	isStopped       bool
	received        []string
}

// nameContest has the judge n0, the holder of the name n1, and other processes that use that name. n2 never runs.
type nameContest struct {
	t             *testing.T
	now           time.Time
	judge, holder *testProcess
	processes     []*testProcess
}

func newNameContest(t *testing.T) *nameContest {
	c := &nameContest{t: t, now: time.Unix(1000, 0)}
	c.judge = c.startProcess(0, judgeAddress, testOrigin, testGeneration)
	c.judge.recorder.hasCurrentState, c.judge.recorder.hasController = true, true
	c.holder = c.startProcess(1, holderAddress, testOrigin, testGeneration)
	return c
}

func (c *nameContest) startProcess(self int, address string, origin, generation uint64) *testProcess {
	config := newTestConfig(c.t, self, judgeAddress, holderAddress, "192.0.2.3:3")
	config.Topology.Origin, config.Topology.Generation = origin, generation
	for _, node := range config.Topology.Nodes {
		node.Machine = node.Name
	}
	p := &testProcess{
		endpoint: newEndpoint(config.Topology, config.Identity, config.Logger, func(topology.NodeID, string) {}),
		address:  netip.MustParseAddrPort(address), source: netip.MustParseAddrPort(address), recorder: new(conflictRecorder),
	}
	if origin != 0 {
		p.recorder.state = &clusterstate.State{Revision: 3000, Gaps: []clusterstate.Gap{{From: 1, To: 2000}}}
	}
	p.conflicts, p.now = p.recorder, c.now
	p.finalization.Set()
	c.processes = append(c.processes, p)
	return p
}

// addGap gives p the state of a cluster that has elected a controller of its own.
func (p *testProcess) addGap() {
	p.recorder.state = &clusterstate.State{Revision: 9000, Gaps: append(slices.Clone(p.recorder.state.Gaps), clusterstate.Gap{From: 3000, To: 9000})}
}

// deliverAll returns the number of one-way delays until no packet is in flight.
func (c *nameContest) deliverAll() (hopCount int) {
	type packet struct {
		source, destination netip.AddrPort
		content             []byte
	}
	for ; ; hopCount++ {
		var packets []packet
		for _, p := range c.processes {
			for _, sent := range p.outbox.packets {
				packets = append(packets, packet{p.source, sent.address, bytes.Clone(p.outbox.buffer[sent.start:sent.end])})
			}
			p.outbox.reset()
		}
		if packets == nil {
			return hopCount
		}
		for _, sent := range packets {
			for _, p := range c.processes {
				if p.isStopped || sent.destination != p.address && sent.destination != p.source {
					continue
				}
				if _, payload := p.receive(sent.content, sent.source); len(payload) > 0 {
					p.received = append(p.received, string(payload))
				}
			}
		}
	}
}

// run lets the judge and each running process of n1 send to each other. A datagram holds its sender's address.
func (c *nameContest) run(duration time.Duration) {
	for _, p := range c.processes {
		p.received = nil
	}
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(minRetransmitInterval) {
		for _, p := range c.processes {
			if !p.isStopped {
				p.now = c.now
				p.send(wire.Datagram{Peer: 3 - p.topology.Self.ID, Payload: []byte(p.address.String())})
				p.runTimers()
			}
		}
		c.deliverAll()
	}
}

// expectName checks, after a transition, that the judge exchanges datagrams with expected and with no other process.
func (c *nameContest) expectName(expected *testProcess) {
	c.t.Helper()
	c.run(3 * silenceTimeout)
	c.run(silenceTimeout)
	c.checkExchanges(expected)
}

func (c *nameContest) checkExchanges(expected *testProcess) {
	c.t.Helper()
	for _, p := range c.processes[1:] {
		isHeard, hasHeard := slices.Contains(c.judge.received, p.address.String()), len(p.received) > 0
		if isHeard != (p == expected) || hasHeard != (p == expected) {
			c.t.Fatalf("process at %s: the judge has heard it: %t, it has heard the judge: %t, expected %t", p.address, isHeard, hasHeard, p == expected)
		}
	}
}

func TestCopyNeverGetsTheNameOfItsOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		origin, generation uint64
		address            string
		prepare            func(*testProcess)
	}{
		"same generation":                        {testOrigin, testGeneration, otherAddress, func(*testProcess) {}},
		"same generation on the original's host": {testOrigin, testGeneration, "192.0.2.2:9", func(*testProcess) {}},
		"earlier generation":                     {testOrigin, testGeneration - 1, otherAddress, func(*testProcess) {}},
		"later generation without a controller":  {testOrigin, testGeneration + 1, otherAddress, func(*testProcess) {}},
		"later generation with its own controller": {testOrigin, testGeneration + 1, otherAddress, func(p *testProcess) {
			p.recorder.hasCurrentState, p.recorder.hasController = true, true
			p.addGap()
		}},
		"empty, with the original's file": {0, 0, otherAddress, func(*testProcess) {}},
		"empty, and has joined the copy": {testOrigin, testGeneration, otherAddress, func(p *testProcess) {
			p.hasStartedEmpty, p.isAtOwnAddress = true, true
			p.addGap()
		}},
	} {
		for _, hasController := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				c := newNameContest(t)
				c.judge.recorder.hasCurrentState, c.judge.recorder.hasController = hasController, hasController
				copied := c.startProcess(1, test.address, test.origin, test.generation)
				test.prepare(copied)
				c.run(4 * silenceTimeout)
				c.checkExchanges(c.holder)
				c.holder.isStopped = true
				c.run(4 * silenceTimeout)
				c.checkExchanges(nil)
				c.holder.isStopped = false
				c.expectName(c.holder)
				if copied.isAccepted.Load() {
					t.Error("the copy counts as accepted")
				}
			})
		}
	}
}

func TestClaimIsGrantedOnlyWhileTheHolderIsSilent(t *testing.T) {
	for name, startClaimant := range map[string]func(*nameContest) *testProcess{
		"moved by a later generation": func(c *nameContest) *testProcess {
			p := c.startProcess(1, otherAddress, testOrigin, testGeneration+1)
			p.recorder.hasCurrentState = true
			return p
		},
		"missed a change of its port": func(c *nameContest) *testProcess {
			return c.startProcess(1, "192.0.2.2:9", testOrigin, testGeneration-1)
		},
		"replacement that the controller needs": func(c *nameContest) *testProcess {
			c.judge.recorder.hasController = false
			p := c.startProcess(1, otherAddress, 0, 0)
			p.recordOwnAddress()
			return p
		},
		"replacement of one of two machines": func(c *nameContest) *testProcess {
			c.judge.topology.Nodes[2].Machine = "n0"
			p := c.startProcess(1, otherAddress, 0, 0)
			p.recordOwnAddress()
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newNameContest(t)
			claimant := startClaimant(c)
			c.run(4 * silenceTimeout)
			c.checkExchanges(c.holder)
			c.holder.isStopped = true
			c.expectName(claimant)
			c.holder.isStopped = false
			c.expectName(c.holder)
		})
	}
}

func TestReplacementWaitsForItsAddressWhileAControllerRuns(t *testing.T) {
	c := newNameContest(t)
	c.holder.isStopped = true
	replacement := c.startProcess(1, otherAddress, 0, 0)
	replacement.recordOwnAddress()
	c.expectName(nil)

	next := newTestConfig(t, 0, judgeAddress, otherAddress).Topology
	next.Origin, next.Generation = testOrigin, testGeneration+1
	c.judge.setTopology(next)
	c.expectName(replacement)
}

func TestClaimEndsWithAGenerationThatListsAnotherAddress(t *testing.T) {
	for _, listedAddress := range []string{otherAddress, holderAddress} {
		c := newNameContest(t)
		c.holder.isStopped = true
		claimant := c.startProcess(1, otherAddress, testOrigin, testGeneration+1)
		claimant.recorder.hasCurrentState = true
		c.expectName(claimant)

		next := newTestConfig(t, 0, judgeAddress, listedAddress).Topology
		next.Origin, next.Generation = testOrigin, testGeneration+1
		c.judge.setTopology(next)
		c.run(minRetransmitInterval)
		if listedAddress == holderAddress {
			claimant = nil
		}
		c.checkExchanges(claimant)
		c.expectName(claimant)
	}
}

func TestHolderBehindAddressTranslationRestartsInOneHandshake(t *testing.T) {
	c := newNameContest(t)
	c.judge.source = netip.MustParseAddrPort("203.0.113.1:1")
	c.expectName(c.holder)
	c.holder.isStopped = true
	restarted := c.startProcess(1, holderAddress, testOrigin, testGeneration)
	restarted.source, c.judge.received = netip.MustParseAddrPort("203.0.113.2:2"), nil
	restarted.send(wire.Datagram{Peer: 1, Payload: []byte("restarted")})
	if hopCount := c.deliverAll(); hopCount != 3 || !slices.Equal(c.judge.received, []string{"restarted"}) || !restarted.isAccepted.Load() {
		t.Errorf("after %d hops the judge has received %q, expected the datagram after 3, and an accepted sender", hopCount, c.judge.received)
	}
}

func TestStaleFileIsNotDialed(t *testing.T) {
	for _, fileGeneration := range []uint64{testGeneration - 1, testGeneration + 1} {
		c := newNameContest(t)
		c.holder.isStopped, c.judge.recorder.hasController = true, false
		listed := c.startProcess(1, otherAddress, testOrigin, testGeneration)
		c.judge.fileNodes = topology.FileNodes{Generation: fileGeneration, NodesByID: newTestConfig(t, 0, judgeAddress, otherAddress).Topology.NodesByID}
		if fileGeneration < testGeneration {
			listed = nil
		}
		c.expectName(listed)
	}
}

// The previous release gives the name to any initiator, so the node must start no handshake before the finalization.
func TestNodeAtAnUnknownAddressOnlyAsksToBeDialed(t *testing.T) {
	for _, address := range []string{otherAddress, holderAddress} {
		c := newNameContest(t)
		c.holder.isStopped = true
		process := c.startProcess(1, address, testOrigin, testGeneration)
		process.finalization, process.self.nextReconnectAt = version.NewLatch(), c.now.Add(time.Hour)
		process.checkOrigins()
		for _, packet := range process.outbox.packets {
			if kind := packetKind(process.outbox.buffer[packet.start]); kind != kindData {
				t.Fatalf("the node has sent a packet of kind %d, expected only requests", kind)
			}
		}
		c.deliverAll()
		isConfirmed := slices.Equal(process.checkOrigins().ConfirmedNames, []string{"n0"})
		if isConfirmed != (address == holderAddress) {
			t.Errorf("the node at %s has a session with a confirmed peer: %t", address, isConfirmed)
		}
	}
}

func TestNodeWithoutSessionsShowsItsOriginToNoPeer(t *testing.T) {
	c := newNameContest(t)
	c.holder.isolation = WithoutSessions
	c.holder.checkOrigins()
	c.expectName(nil)
	if check := c.judge.checkOrigins(); !slices.Contains(check.PendingNames, "n1") {
		t.Errorf("the check is %+v, expected n1 to be pending", check)
	}
}

func TestRelocatedNodeIsAcceptedOnlyByAPeerThatHasNotMoved(t *testing.T) {
	for _, unmovedPeer := range []topology.NodeID{1, 3} {
		c := newNameContest(t)
		c.holder.isRelocated, c.holder.unmovedPeers = true, map[topology.NodeID]bool{unmovedPeer: true}
		c.holder.recordOwnAddress()
		c.expectName(c.holder)
		if actual := c.holder.isAccepted.Load(); actual != (unmovedPeer == c.judge.topology.Self.ID) {
			t.Errorf("with the unmoved peer %d, the node is accepted: %t", unmovedPeer, actual)
		}
	}
}

// forkHistories gives the judge and p a gap each from the same revision.
func (c *nameContest) forkHistories(p *testProcess) {
	p.addGap()
	state := c.judge.recorder.state
	c.judge.recorder.state = &clusterstate.State{Revision: 7000, Gaps: append(slices.Clone(state.Gaps), clusterstate.Gap{From: state.Revision, To: 7000})}
}

// K443 and K444.
func TestAddressOfAnUnappliedFileGivesNoCopyTheName(t *testing.T) {
	markNameUnused := func(c *nameContest) {
		c.judge.recorder.state.NodesBeforeGap = []clusterstate.NodeBeforeGap{{Node: c.holder.topology.Self.ID, GapCount: 1}}
	}
	for name, test := range map[string]struct {
		prepare    func(c *nameContest, moved *testProcess)
		isAdmitted bool
	}{
		"beside a controller":   {func(*nameContest, *testProcess) {}, false},
		"with a gap of its own": {func(_ *nameContest, moved *testProcess) { moved.addGap(); moved.recorder.hasCurrentState = true }, false},
		"of another history, without a controller": {func(c *nameContest, moved *testProcess) {
			c.forkHistories(moved)
			c.judge.recorder.hasController = false
		}, false},
		"of another history, with an unused name": {func(c *nameContest, moved *testProcess) { c.forkHistories(moved); markNameUnused(c) }, false},
		"without a controller":                    {func(c *nameContest, _ *testProcess) { c.judge.recorder.hasController = false }, true},
		"with an unused name":                     {func(c *nameContest, _ *testProcess) { markNameUnused(c) }, true},
		"confirmed in the same history":           {func(_ *nameContest, moved *testProcess) { moved.recorder.hasCurrentState = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newNameContest(t)
			c.holder.isStopped = true
			moved := c.startProcess(1, otherAddress, testOrigin, testGeneration)
			c.judge.fileNodes = topology.FileNodes{Generation: testGeneration + 1, NodesByID: newTestConfig(t, 0, judgeAddress, otherAddress).Topology.NodesByID}
			if test.prepare(c, moved); test.isAdmitted {
				c.expectName(moved)
				return
			}
			c.expectName(nil)
			c.holder.isStopped = false
			c.expectName(c.holder)
		})
	}
}

// K500.
func TestEmptyNodeAtAnUnappliedAddressIsAdmittedOnlyWithoutAController(t *testing.T) {
	for _, hasController := range []bool{true, false} {
		c := newNameContest(t)
		c.holder.isStopped, c.judge.recorder.hasController = true, hasController
		expected := c.startProcess(1, otherAddress, 0, testGeneration+1)
		c.judge.fileNodes = topology.FileNodes{Generation: testGeneration + 1, NodesByID: newTestConfig(t, 0, judgeAddress, otherAddress).Topology.NodesByID}
		if hasController {
			expected = nil
		}
		c.expectName(expected)
	}
}

// K443. A peer that is unconfirmed, or runs the previous release, gives such a node a session.
func TestRelocatedNodeIsAcceptedOnlyInTheSameHistory(t *testing.T) {
	c := newNameContest(t)
	c.holder.isRelocated, c.holder.unmovedPeers = true, map[topology.NodeID]bool{c.judge.topology.Self.ID: true}
	c.forkHistories(c.holder)
	if c.expectName(c.holder); c.holder.isAccepted.Load() {
		t.Error("a peer of another history has accepted the node")
	}
	c.judge.recorder.state = c.holder.recorder.state
	if c.run(2 * introductionLifetime); !c.holder.isAccepted.Load() {
		t.Error("the node is not accepted after its peer has taken its history")
	}
}
