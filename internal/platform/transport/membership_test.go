package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// setAddresses gives endpoint 0 a topology with these peer addresses.
func (n *testNetwork) setAddresses(addresses ...string) {
	n.endpoints[0].setTopology(newTestConfig(n.t, 0, addresses...).Topology)
	n.collectPackets(0)
}

func TestRemovedPeerExpiresAndCanBeAddedAgain(t *testing.T) {
	n := newConnectedNetwork(t)
	n.setAddresses(n.addresses[0].String())
	n.expectConnected()

	n.advanceClock(topology.RemovalGracePeriod)
	n.send(0, "lost")
	n.send(1, "rejected")
	n.expectReceived(0)
	n.expectReceived(1)

	n.setAddresses(n.addresses[0].String(), n.addresses[1].String())
	n.send(0, "added")
	n.expectReceived(1, "added")
	n.expectConnected()
}

func TestPeerKeepsItsSessionUntilItAnswersAtItsNewAddress(t *testing.T) {
	n := newConnectedNetwork(t)
	n.setAddresses(n.addresses[0].String(), "127.0.0.2:2")
	n.expectConnected()

	n.addresses[1] = netip.MustParseAddrPort("127.0.0.2:2")
	n.advanceClock(maxRetransmitInterval)
	n.deliverAll()
	n.expectConnected()
}

func TestLookupOfAFormerAddressIsDiscarded(t *testing.T) {
	n := newTestNetwork(t)
	n.setAddresses(n.addresses[0].String(), "former.example:2")
	n.send(0, "queued")
	n.setAddresses(n.addresses[0].String(), "present.example:2")
	const peer = topology.NodeID(2)
	n.endpoints[0].completeLookup(lookupResult{peer: peer, addresses: addressPair{netip.MustParseAddrPort("127.0.0.9:9")}})
	if addresses := n.endpoints[0].peers[peer].addresses; n.lookupCount != 2 || !addresses.isEmpty() {
		t.Fatalf("after %d lookups the addresses are %v, expected 2 lookups and no address", n.lookupCount, addresses)
	}
	n.endpoints[0].completeLookup(lookupResult{peer: peer, addresses: addressPair{n.addresses[1]}})
	n.advanceClock(0)
	n.expectReceived(1, "queued")
}

func TestSilentPeerIsTriedAtTheAddressOfTheFile(t *testing.T) {
	n := newConnectedNetwork(t)
	stateAddress, fileAddress := n.addresses[1], netip.MustParseAddrPort("127.0.0.2:2")
	n.endpoints[0].fileNodes = topology.FileNodes{NodesByID: newTestConfig(t, 0, n.addresses[0].String(), fileAddress.String()).Topology.NodesByID}
	for _, address := range []netip.AddrPort{fileAddress, stateAddress} {
		n.addresses[1] = address
		n.send(0, "lost")
		n.advanceClock(silenceTimeout)
		n.send(0, "lost")
		n.advanceClock(addressTimeout)
		n.expectReceived(1)
		n.expectConnected()
	}
}

func (n *testNetwork) setVersion(index int, origin, generation uint64) {
	local := *n.endpoints[index].topology
	local.Origin, local.Generation = origin, generation
	n.endpoints[index].setTopology(&local)
}

func (n *testNetwork) expectDisconnected() {
	n.t.Helper()
	for index := range n.endpoints {
		n.send(index, "refused")
		n.expectReceived(1 - index)
	}
	n.advanceClock(queueTimeout)
}

func TestNodesOfDifferentClustersGetNoSession(t *testing.T) {
	n := newTestNetwork(t)
	n.setVersion(0, 7, 1)
	n.send(0, "to an empty node")
	n.expectReceived(1, "to an empty node")
	n.setVersion(1, 9, 1)
	n.expectDisconnected()
	if n.endpoints[0].counters.droppedPackets[dropOtherCluster].Load() == 0 {
		t.Error("no packet was counted as one of another cluster")
	}

	n.restart(1)
	n.setVersion(1, 7, 1)
	n.send(1, "same cluster")
	n.expectReceived(0, "same cluster")
}

func TestUnknownPeerIsAdmittedOnlyWithALaterGeneration(t *testing.T) {
	n := newTestNetwork(t)
	n.endpoints[1].topology.Self.ID = topology.NewNodeID("n1")
	n.setVersion(0, 7, 2)
	for _, version := range []topology.OriginGeneration{{}, {Origin: 7, Generation: 2}, {Origin: 9, Generation: 3}} {
		n.setVersion(1, version.Origin, version.Generation)
		n.expectDisconnected()
	}
	n.setVersion(1, 7, 3)
	n.send(1, "added")
	n.expectReceived(0, "added")
}

// Endpoint 1 belongs to a cluster that lists the address of endpoint 0, whose file has that peer elsewhere.
func TestEmptyNodeJoinsOnlyTheClusterAtTheAddressesOfItsFile(t *testing.T) {
	n := newTestNetwork(t)
	n.setAddresses(n.addresses[0].String(), "127.0.0.2:2")
	n.setVersion(0, 0, 2)
	n.setVersion(1, 7, 3)
	n.expectDisconnected()
	n.advanceClock(time.Hour)
	n.expectDisconnected()

	n.setAddresses(n.addresses[0].String(), n.addresses[1].String())
	n.send(1, "listed")
	n.expectReceived(0, "listed")
}

type conflictRecorder struct {
	hasCurrentState, hasController bool
	state                          *clusterstate.State
	// refusals holds isPeerConfirmed of each call.
	refusals                         []bool
	removalGeneration, fenceRevision uint64
	fencesPeers                      bool
}

func (r *conflictRecorder) HandleRemovalNotice(generation uint64, _ *clusterstate.State) {
	r.removalGeneration = generation
}

func (r *conflictRecorder) HasController() bool { return r.hasController }

func (r *conflictRecorder) ClusterState() *clusterstate.State { return r.state }

func (r *conflictRecorder) HasCurrentState() bool { return r.hasCurrentState }

func (r *conflictRecorder) HandleRolledBackPeers() {}

func (r *conflictRecorder) HandleForeignPeer(_ string, isPeerConfirmed bool) {
	r.refusals = append(r.refusals, isPeerConfirmed)
}

func TestForeignPeerIsToldOnlyAtItsListedAddress(t *testing.T) {
	for _, test := range []struct {
		isListed, isConfirmed bool
		expected              []bool
	}{{true, true, []bool{true}}, {true, false, []bool{false}}, {false, true, nil}} {
		n, initiator := newTestNetwork(t), new(conflictRecorder)
		if !test.isListed {
			n.setAddresses(n.addresses[0].String(), "127.0.0.2:2")
		}
		n.setVersion(0, 7, 1)
		n.setVersion(1, 9, 1)
		n.endpoints[0].conflicts, n.endpoints[1].conflicts = &conflictRecorder{hasCurrentState: test.isConfirmed}, initiator
		n.send(1, "refused")
		if n.expectReceived(0); !slices.Equal(initiator.refusals, test.expected) {
			t.Errorf("%+v: the initiator got the refusals %v", test, initiator.refusals)
		}
	}
}

func TestRemovedPeerIsToldByAConfirmedNodeOfALaterGeneration(t *testing.T) {
	for _, test := range []struct {
		origin, generation uint64
		isConfirmed        bool
		expected           uint64
	}{{7, 1, true, 2}, {7, 1, false, 0}, {7, 2, true, 0}, {9, 1, true, 0}, {0, 1, true, 0}} {
		n, initiator := newTestNetwork(t), new(conflictRecorder)
		n.endpoints[1].topology.Self.ID = topology.NewNodeID("n1")
		n.setVersion(0, 7, 2)
		n.setVersion(1, test.origin, test.generation)
		n.endpoints[0].conflicts, n.endpoints[1].conflicts = &conflictRecorder{hasCurrentState: test.isConfirmed}, initiator
		n.send(1, "refused")
		if n.expectReceived(0); initiator.removalGeneration != test.expected || initiator.refusals != nil {
			t.Errorf("%+v: the initiator got %+v", test, initiator)
		}
	}
}

func TestConfirmedNodeIgnoresTheRemovalNoticeOfAnotherHistory(t *testing.T) {
	// The states share 200 gaps with large revisions, so that the notice has its greatest size.
	const forkRevision = 1 << 41
	createState := func(gapSize uint64) *clusterstate.State {
		state := &clusterstate.State{Revision: forkRevision + gapSize}
		for index := range uint64(200) {
			state.Gaps = append(state.Gaps, clusterstate.Gap{From: forkRevision/2 + 10*index, To: forkRevision/2 + 10*index + 5})
		}
		if gapSize != 0 {
			state.Gaps = append(state.Gaps, clusterstate.Gap{From: forkRevision, To: state.Revision})
		}
		return state
	}
	for _, test := range []struct {
		gapSize     uint64
		isConfirmed bool
		expected    uint64
	}{{0, true, 2}, {2000, true, 2}, {1000, true, 0}, {3000, true, 0}, {1000, false, 2}} {
		n, initiator := newTestNetwork(t), &conflictRecorder{hasCurrentState: test.isConfirmed, state: createState(test.gapSize)}
		n.endpoints[1].topology.Self.ID = topology.NewNodeID("n1")
		n.setVersion(0, 7, 2)
		n.setVersion(1, 7, 1)
		n.endpoints[0].conflicts, n.endpoints[1].conflicts = &conflictRecorder{hasCurrentState: true, state: createState(2000)}, initiator
		n.send(1, "refused")
		if n.expectReceived(0); initiator.removalGeneration != test.expected {
			t.Errorf("%+v: the initiator got a notice of generation %d", test, initiator.removalGeneration)
		}
	}
}

func TestNodeWithoutAControllerObeysTheRemovalNoticeOfAHistoryWithOne(t *testing.T) {
	createRecorder := func(revision uint64, hasController bool) *conflictRecorder {
		state := &clusterstate.State{Revision: revision, Gaps: []clusterstate.Gap{{From: 1, To: revision}}}
		return &conflictRecorder{hasCurrentState: true, hasController: hasController, state: state}
	}
	for _, test := range []struct {
		generation                       uint64
		hasController, peerHasController bool
		expected                         uint64
	}{{1, false, true, 2}, {2, false, true, 2}, {3, false, true, 2}, {3, true, true, 0}, {1, true, true, 0}, {1, false, false, 0}} {
		n, initiator := newTestNetwork(t), createRecorder(2000, test.hasController)
		n.endpoints[1].topology.Self.ID = topology.NewNodeID("n1")
		n.setVersion(0, 7, 2)
		n.setVersion(1, 7, test.generation)
		n.endpoints[0].conflicts, n.endpoints[1].conflicts = createRecorder(3000, test.peerHasController), initiator
		n.send(1, "refused")
		if n.expectReceived(0); initiator.removalGeneration != test.expected {
			t.Errorf("%+v: the initiator got a notice of generation %d", test, initiator.removalGeneration)
		}
	}
}

func TestRemovedPeerOfADiscardedHistoryHasNoGracePeriod(t *testing.T) {
	for _, test := range []struct {
		initiator               int
		revision                uint64
		isConfirmed, isAdmitted bool
	}{{0, 5, true, false}, {1, 5, true, false}, {1, 5, false, true}, {1, 1, true, true}} {
		n := newTestNetwork(t)
		restored := &clusterstate.State{Revision: 3000, Gaps: []clusterstate.Gap{{From: 1, To: 3000}}}
		n.endpoints[0].conflicts = &conflictRecorder{hasCurrentState: true, hasController: true, state: restored}
		n.endpoints[1].conflicts = &conflictRecorder{hasCurrentState: test.isConfirmed, state: &clusterstate.State{Revision: test.revision}}
		n.send(test.initiator, "first")
		n.expectReceived(1-test.initiator, "first")
		n.setAddresses(n.addresses[0].String())
		if isAdmitted := n.endpoints[0].getPeer(n.endpoints[1].topology.Self.ID) != nil; isAdmitted != test.isAdmitted {
			t.Errorf("%+v: the removed peer is admitted: %t", test, isAdmitted)
		}
	}
}

func TestRemovedPeerHasAGracePeriodWithoutAConflictHandler(t *testing.T) {
	n := newTestNetwork(t)
	n.endpoints[1].conflicts = &conflictRecorder{hasCurrentState: true}
	n.send(1, "first")
	n.expectReceived(0, "first")
	n.setAddresses(n.addresses[0].String())
	if n.endpoints[0].getPeer(n.endpoints[1].topology.Self.ID) == nil {
		t.Error("the removed peer is not admitted during RemovalGracePeriod")
	}
}

func TestFirstStateEndsThePeersThatOnlyTheFileListed(t *testing.T) {
	n := newConnectedNetwork(t)
	local := newTestConfig(t, 0, n.addresses[0].String()).Topology
	local.Origin = 7
	n.endpoints[0].setTopology(local)
	n.setVersion(1, 7, local.Generation)
	n.expectDisconnected()
}
