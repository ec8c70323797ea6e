package transport

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// newTestConfig returns the settings of node self, where node i has ID i+1 and addresses[i].
func newTestConfig(t testing.TB, self int, addresses ...string) Config {
	t.Helper()
	local := &topology.Local{NodesByID: map[topology.NodeID]*topology.Peer{}}
	for index, address := range addresses {
		node := &topology.Peer{ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), PeerAddress: address}
		local.Nodes, local.NodesByID[node.ID] = append(local.Nodes, node), node
	}
	local.Self = local.Nodes[self]
	return Config{Topology: local, Identity: deriveIdentity(t, "test", local.Self.Name), Logger: slog.New(slog.DiscardHandler)}
}

func deriveIdentity(t testing.TB, clusterID, nodeName string) *credentials.PeerIdentity {
	t.Helper()
	node, err := credentials.DeriveLoopbackNode(clusterID, nodeName)
	if err != nil {
		t.Fatal(err)
	}
	return &node.Peer
}

type testPacket struct {
	source      int
	destination netip.AddrPort
	class       wire.Class
	content     []byte
}

// testNetwork connects two endpoints in memory, under a simulated clock.
type testNetwork struct {
	t         testing.TB
	now       time.Time
	addresses [2]netip.AddrPort
	// aliases holds a second address at which each endpoint receives, or the zero value.
	aliases   [2]netip.AddrPort
	endpoints [2]*endpoint
	inFlight  []testPacket
	// history holds every packet that was ever sent, and received the payloads of each endpoint.
	history     []testPacket
	received    [2][]string
	lookupCount int
}

func newTestNetwork(t testing.TB) *testNetwork {
	n := &testNetwork{t: t, now: time.Unix(1000, 0)}
	n.addresses = [2]netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")}
	n.restart(0)
	n.restart(1)
	return n
}

func (n *testNetwork) restart(index int) {
	config := newTestConfig(n.t, index, n.addresses[0].String(), n.addresses[1].String())
	n.endpoints[index] = newEndpoint(config.Topology, config.Identity, config.Logger, func(topology.NodeID, string) { n.lookupCount++ })
	n.endpoints[index].now = n.now
	n.endpoints[index].recordOwnAddress()
}

func (n *testNetwork) collectPackets(source int) {
	o := &n.endpoints[source].outbox
	for _, packet := range o.packets {
		sent := testPacket{source, packet.address, packet.class, bytes.Clone(o.buffer[packet.start:packet.end])}
		n.inFlight, n.history = append(n.inFlight, sent), append(n.history, sent)
	}
	o.reset()
}

func (n *testNetwork) send(source int, payload string) {
	n.endpoints[source].send(wire.Datagram{Peer: topology.NodeID(2 - source), Class: wire.ClassGossip, Payload: []byte(payload)})
	n.collectPackets(source)
}

func (n *testNetwork) deliver(packet testPacket) {
	if index := max(slices.Index(n.addresses[:], packet.destination), slices.Index(n.aliases[:], packet.destination)); index >= 0 {
		if _, payload := n.endpoints[index].receive(bytes.Clone(packet.content), n.addresses[packet.source]); len(payload) > 0 {
			n.received[index] = append(n.received[index], string(payload))
		}
		n.collectPackets(index)
	}
}

// deliverAll delivers packets until none is in flight, and returns the number of one-way delays.
func (n *testNetwork) deliverAll() (hopCount int) {
	for ; len(n.inFlight) > 0; hopCount++ {
		n.deliverOneHop()
	}
	return hopCount
}

func (n *testNetwork) deliverOneHop() {
	packets := n.inFlight
	n.inFlight = nil
	for _, packet := range packets {
		n.deliver(packet)
	}
}

func (n *testNetwork) advanceClock(duration time.Duration) {
	n.now = n.now.Add(duration)
	for index, e := range n.endpoints {
		e.now = n.now
		e.runTimers()
		n.collectPackets(index)
	}
}

func (n *testNetwork) expectReceived(index int, expected ...string) {
	n.t.Helper()
	n.deliverAll()
	if !slices.Equal(n.received[index], expected) {
		n.t.Fatalf("endpoint %d received %q, expected %q", index, n.received[index], expected)
	}
	n.received[index] = nil
}

// expectConnected checks that a datagram takes one hop in each direction, so it needs no handshake.
func (n *testNetwork) expectConnected() {
	n.t.Helper()
	for source := range 2 {
		n.send(source, "probe")
		if hopCount := n.deliverAll(); hopCount != 1 {
			n.t.Fatalf("a datagram from endpoint %d took %d hops, expected 1", source, hopCount)
		}
		n.expectReceived(1-source, "probe")
	}
}

func newConnectedNetwork(t testing.TB) *testNetwork {
	n := newTestNetwork(t)
	n.send(0, "first")
	n.expectReceived(1, "first")
	n.expectConnected()
	return n
}

func TestPacketsAreEncryptedBoundedAndClassified(t *testing.T) {
	n := newTestNetwork(t)
	payload := string(bytes.Repeat([]byte("s"), wire.MaxPayloadSize))
	n.send(0, payload)
	n.expectReceived(1, payload)
	var classes []wire.Class
	for _, packet := range n.history {
		classes = append(classes, packet.class)
		if len(packet.content) > wire.MaxDatagramSize || bytes.Contains(packet.content, []byte(payload[:16])) {
			t.Errorf("a packet of %d bytes is oversized or shows its payload", len(packet.content))
		}
	}
	if expected := []wire.Class{wire.ClassCommit, wire.ClassCommit, wire.ClassGossip}; !slices.Equal(classes, expected) {
		t.Errorf("classes are %v, expected %v", classes, expected)
	}
	if deadline := n.endpoints[0].runTimers(); !deadline.IsZero() {
		t.Errorf("an idle endpoint has a timer at %s", deadline)
	}
}

// Under a repeated key and nonce, equal payloads have equal ciphertexts. Only the tags would differ.
func TestEqualPayloadsHaveDifferentCiphertexts(t *testing.T) {
	const repeatCount, payload = 3, "the same payload in both directions"
	n := newTestNetwork(t)
	for sender := range 2 {
		for range repeatCount {
			n.send(sender, payload)
			n.expectReceived(1-sender, payload)
		}
	}
	ciphertexts := map[string]bool{}
	for _, packet := range n.history {
		if packet.class == wire.ClassGossip {
			ciphertexts[string(packet.content[headerSize:][:len(payload)])] = true
		}
	}
	if len(ciphertexts) != 2*repeatCount {
		t.Errorf("%d packets have %d different ciphertexts", 2*repeatCount, len(ciphertexts))
	}
}

func TestHandshakeSurvivesLoss(t *testing.T) {
	for hopCount := range 2 {
		n := newTestNetwork(t)
		n.send(0, "queued")
		for range hopCount {
			n.deliverOneHop()
		}
		n.inFlight = nil
		n.advanceClock(minRetransmitInterval)
		n.expectReceived(1, "queued")
	}
}

func TestSimultaneousOpen(t *testing.T) {
	n := newTestNetwork(t)
	n.send(0, "from 0")
	n.send(1, "from 1")
	n.expectReceived(1, "from 0")
	n.expectReceived(0, "from 1")
	n.expectConnected()
}

func TestRestartedPeerReconnects(t *testing.T) {
	for _, losesConfirmation := range []bool{false, true} {
		n := newConnectedNetwork(t)
		n.restart(1)
		n.send(0, "lost")
		for range 3 { // the stale packet, the initiation and the response
			n.deliverOneHop()
		}
		if losesConfirmation {
			n.inFlight = nil
			n.advanceClock(reconnectInterval)
			n.send(0, "lost")
			n.deliverOneHop()
		}
		n.deliverOneHop()
		n.expectConnected()
	}
}

func TestReplayDeliversNothingAndKeepsTheSession(t *testing.T) {
	n := newConnectedNetwork(t)
	for range 2 * maxSessionCount {
		n.advanceClock(time.Second)
		n.restart(0)
		n.send(0, "again")
		n.expectReceived(1, "again")
	}
	n.expectConnected()
	for _, packet := range slices.Clone(n.history) {
		n.deliver(packet)
	}
	n.expectReceived(0)
	n.expectReceived(1)
	n.expectConnected()
}

func TestStalePacketsCauseBoundedReplies(t *testing.T) {
	n := newConnectedNetwork(t)
	n.restart(1)
	n.send(0, "stale")
	stale := n.inFlight[0]
	n.inFlight = nil
	for range 1000 {
		n.deliver(stale)
	}
	if len(n.inFlight) != 1 {
		t.Errorf("1000 stale packets caused %d replies, expected 1", len(n.inFlight))
	}
}

func TestWrongCredentialsAreRejected(t *testing.T) {
	for name, identity := range map[string]*credentials.PeerIdentity{
		"other cluster": deriveIdentity(t, "other", "n0"),
		"other node":    deriveIdentity(t, "test", "n2"),
	} {
		for source := range 2 {
			t.Run(fmt.Sprint(name, " from ", source), func(t *testing.T) {
				n := newTestNetwork(t)
				n.endpoints[0].identity = identity
				n.send(source, "secret")
				n.expectReceived(1 - source)
				if n.endpoints[1].counters.droppedPackets[dropUnauthenticated].Load()+n.endpoints[0].counters.droppedPackets[dropUnauthenticated].Load() == 0 {
					t.Error("no packet was counted as unauthenticated")
				}
			})
		}
	}
}

func TestOtherProtocolVersionIsRefusedAndLoggedOnce(t *testing.T) {
	for source := range 2 {
		n := newTestNetwork(t)
		var log strings.Builder
		n.endpoints[0].logger, n.endpoints[1].protocolVersion = slog.New(slog.NewTextHandler(&log, nil)), protocolVersion-1
		for range 3 * queueTimeout / minRetransmitInterval {
			n.send(source, "secret")
			n.expectReceived(1 - source)
			n.advanceClock(minRetransmitInterval)
		}
		for index, e := range n.endpoints {
			if p := e.peers[topology.NodeID(2-index)]; len(p.sessions)+len(p.unconfirmedSessions) > 0 {
				t.Errorf("sender %d: endpoint %d has a session", source, index)
			}
		}
		if actual := log.String(); strings.Count(actual, "stop of the whole cluster") != 1 || !strings.Contains(actual, "peer=n1") {
			t.Errorf("sender %d: log is %q, expected one record that names n1 and the stop of the whole cluster", source, actual)
		}
	}
}

func TestQueueIsBoundedAndExpires(t *testing.T) {
	n := newTestNetwork(t)
	var expected []string
	for index := range 3 * maxQueueLength {
		expected = append(expected, fmt.Sprint(index))
		n.send(0, fmt.Sprint(index))
	}
	n.expectReceived(1, expected[2*maxQueueLength:]...)

	n.restart(0)
	n.send(0, "expired")
	n.inFlight = nil
	n.advanceClock(queueTimeout)
	if e := n.endpoints[0]; e.queuedBytes != 0 || !e.runTimers().IsZero() {
		t.Errorf("after queueTimeout %d bytes are queued or a timer runs", e.queuedBytes)
	}
	n.send(0, "fresh")
	n.expectReceived(1, "fresh")
}

func TestSessionIsRekeyedWithoutLoss(t *testing.T) {
	n := newConnectedNetwork(t)
	old := n.endpoints[0].peers[2].getSendingSession()
	old.sentCount = rekeyPacketCount - 1
	n.send(0, "a")
	n.send(0, "b")
	n.expectReceived(1, "a", "b")
	if n.endpoints[0].peers[2].getSendingSession() == old {
		t.Error("the session is still in use after rekeyPacketCount packets")
	}
	n.expectConnected()
}

func TestHostNameIsResolvedAgainAfterSilence(t *testing.T) {
	n := newTestNetwork(t)
	n.endpoints[0].topology.Nodes[1].PeerAddress = "moving.example:2"
	completeLookup := func(expectedLookupCount int, result lookupResult) {
		t.Helper()
		if n.lookupCount != expectedLookupCount {
			t.Fatalf("lookup count is %d, expected %d", n.lookupCount, expectedLookupCount)
		}
		n.endpoints[0].completeLookup(result)
		n.advanceClock(0)
	}
	n.send(0, "before")
	completeLookup(1, lookupResult{peer: 2, addresses: addressPair{n.addresses[1]}})
	n.expectReceived(1, "before")

	n.send(0, "unanswered")
	n.advanceClock(silenceTimeout)
	n.send(0, "during an outage")
	completeLookup(2, lookupResult{peer: 2, err: errors.New("server failure")})
	n.expectReceived(1, "unanswered", "during an outage")

	n.addresses[1] = netip.MustParseAddrPort("127.0.0.2:2")
	n.restart(1)
	n.advanceClock(silenceTimeout)
	n.send(0, "lost")
	completeLookup(3, lookupResult{peer: 2, addresses: addressPair{n.addresses[1]}})
	n.expectReceived(1)
	n.expectConnected()
}

// TestRandomFaults checks that no datagram is delivered twice, and that the link works once faults end.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(100) {
		random, n := rand.New(rand.NewPCG(seed, 0)), newTestNetwork(t)
		for step := range 200 {
			switch action := random.IntN(100); {
			case action < 25:
				n.send(random.IntN(2), fmt.Sprint(step))
			case action < 75 && len(n.inFlight) > 0:
				index := random.IntN(len(n.inFlight))
				packet := n.inFlight[index]
				if n.inFlight = slices.Delete(n.inFlight, index, index+1); action >= 30 {
					n.deliver(packet)
				}
			case action < 85 && len(n.history) > 0:
				n.deliver(n.history[random.IntN(len(n.history))])
			case action < 98:
				n.advanceClock(time.Duration(random.IntN(50)) * time.Millisecond)
			default:
				n.restart(random.IntN(2))
			}
		}
		for round := range 6 {
			n.deliverAll()
			n.advanceClock(maxRetransmitInterval)
			n.send(round%2, fmt.Sprint("round ", round))
		}
		n.deliverAll()
		all := slices.Sorted(slices.Values(slices.Concat(n.received[:]...)))
		if distinctCount := len(slices.Compact(slices.Clone(all))); distinctCount != len(all) {
			t.Fatalf("seed %d: %d deliveries of %d datagrams", seed, len(all), distinctCount)
		}
		if !slices.Contains(all, "round 4") || !slices.Contains(all, "round 5") {
			t.Fatalf("seed %d: the link has not recovered; received %q", seed, all)
		}
	}
}

func TestReplayWindowMatchesSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		seen, highest := map[int]bool{}, 0
		for _, step := range rapid.SliceOf(rapid.OneOf(rapid.IntRange(-70, 70), rapid.IntRange(-2*replayWindowSize, 2*replayWindowSize))).Draw(t, "steps") {
			counter := max(0, highest+step)
			expected := !seen[counter] && highest-counter < replayWindowSize
			if actual := window.accept(uint32(counter)); actual != expected {
				t.Fatalf("accept(%d) with highest %d is %t, expected %t", counter, highest, actual, expected)
			}
			seen[counter], highest = true, max(highest, counter)
		}
	})
}

// FuzzReceive alters one packet of a handshake or a session by XOR and truncation. No altered packet
// may be delivered, and the link must still come up.
func FuzzReceive(f *testing.F) {
	for hopCount := range uint8(3) {
		f.Add(hopCount, uint16(wire.MaxDatagramSize), append(make([]byte, headerSize+1), 1))
		f.Add(hopCount, uint16(headerSize+tagSize), []byte{})
		f.Add(hopCount, uint16(wire.MaxDatagramSize), []byte{2})
	}
	f.Fuzz(func(t *testing.T, hopCount uint8, maxLength uint16, mask []byte) {
		n := newTestNetwork(t)
		n.send(0, "genuine")
		for range hopCount % 3 {
			n.deliverOneHop()
		}
		altered := n.inFlight[0]
		altered.content = make([]byte, max(len(altered.content), len(mask)))
		copy(altered.content, n.inFlight[0].content)
		for index, value := range mask {
			altered.content[index] ^= value
		}
		altered.content = altered.content[:min(len(altered.content), int(maxLength))]
		if bytes.Equal(altered.content, n.inFlight[0].content) {
			t.Skip()
		}
		n.deliver(altered)
		if len(n.received[0])+len(n.received[1]) > 0 {
			t.Fatalf("an altered packet delivered %q", n.received)
		}
		n.deliverAll()
		n.advanceClock(maxRetransmitInterval)
		n.expectReceived(1, "genuine")
	})
}

func TestSilentPeerIsThrottledOnlyWhileTheSendBufferIsHalfFull(t *testing.T) {
	n, usage := newTestNetwork(t), 0.6
	n.endpoints[0].getBufferUsage = func() float64 { return usage }
	n.send(0, "first")
	n.expectReceived(1, "first")
	sendPair := func(expected ...string) {
		t.Helper()
		n.send(0, "a")
		n.send(0, "b")
		n.expectReceived(1, expected...)
	}
	for range throttlePacketCount {
		sendPair("a", "b")
	}
	n.advanceClock(throttleTimeout)
	sendPair("a")
	sendPair()
	n.advanceClock(throttleInterval)
	usage = 0.8
	sendPair()
	usage = 0.6
	sendPair("a")
	usage = 0.4
	sendPair("a", "b")
	usage = 0.8
	n.send(1, "answer")
	n.expectReceived(0, "answer")
	sendPair("a", "b")
}

func TestHandshakeWithASilentPeerLeavesAFullSendBufferAlone(t *testing.T) {
	n := newTestNetwork(t)
	n.endpoints[0].getBufferUsage = func() float64 { return 0.8 }
	for range 100 {
		n.send(0, "lost")
		n.advanceClock(maxRetransmitInterval)
	}
	if len(n.history) != throttlePacketCount {
		t.Errorf("%d packets were sent, expected %d", len(n.history), throttlePacketCount)
	}
}
