package transport

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// newClusterNetwork returns two endpoints of one cluster. Endpoint 1 is of a release that supports up to maxVersion.
func newClusterNetwork(t *testing.T, maxVersion version.Cluster) *testNetwork {
	n := newTestNetwork(t)
	for _, e := range n.endpoints {
		e.topology.Origin = 7
	}
	n.endpoints[1].maxClusterVersion = maxVersion
	return n
}

func TestLatchSpreadsAheadOfTheFirstDatagramWithoutAHandshake(t *testing.T) {
	n := newClusterNetwork(t, version.Highest)
	n.send(0, "before")
	n.expectReceived(1, "before")
	if n.endpoints[1].finalization.IsSet() {
		t.Fatal("the receiver is latched before the finalization")
	}
	n.endpoints[0].finalization.Set()
	n.send(0, "after")
	if hopCount := n.deliverAll(); hopCount != 1 || !n.endpoints[1].finalization.IsSet() {
		t.Fatalf("the datagram took %d hops and the latch is %t, expected 1 and true", hopCount, n.endpoints[1].finalization.IsSet())
	}
	n.expectReceived(1, "after")
	n.expectConnected()
}

func TestNodeThatMissedTheFinalizationConnectsAndIsLatched(t *testing.T) {
	for initiator := range 2 {
		n := newClusterNetwork(t, version.Highest)
		n.endpoints[0].finalization.Set()
		n.send(initiator, "first")
		n.expectReceived(1-initiator, "first")
		if n.expectConnected(); !n.endpoints[1].finalization.IsSet() {
			t.Errorf("initiator %d: endpoint 1 is not latched", initiator)
		}
	}
}

func TestChangedPacketKindDoesNotLatch(t *testing.T) {
	n := newClusterNetwork(t, version.Highest)
	n.send(0, "first")
	n.expectReceived(1, "first")
	n.send(0, "changed")
	n.inFlight[0].content[0] = byte(kindFinalizedData)
	if n.expectReceived(1); n.endpoints[1].finalization.IsSet() {
		t.Error("a packet that fails its authentication has set the latch")
	}
}

func TestNodeWithoutAStateIsNotLatched(t *testing.T) {
	n := newTestNetwork(t)
	n.endpoints[0].topology.Origin = 7
	n.endpoints[0].finalization.Set()
	n.send(0, "first")
	if n.expectReceived(1, "first"); n.endpoints[1].finalization.IsSet() {
		t.Error("a node that may join another cluster is latched")
	}
}

func TestLatchSpreadsWithItsVersion(t *testing.T) {
	for _, maxVersion := range []version.Cluster{6, 7} {
		n := newClusterNetwork(t, maxVersion)
		for target := version.Lowest; target <= maxVersion; target++ {
			n.endpoints[0].finalization.Raise(target)
			n.send(0, "marked")
			if n.expectReceived(1, "marked"); n.endpoints[1].finalization.GetVersion() != target {
				t.Errorf("the receiver's latch is at %d, expected %d", n.endpoints[1].finalization.GetVersion(), target)
			}
			n.expectConnected()
		}
	}
}

// 0971154d has these numbers.
func TestLatchAtVersion6HasTheReleasedEncodings(t *testing.T) {
	e := newClusterNetwork(t, version.Highest).endpoints[0]
	if e.finalization.Raise(6); e.getInitiationProtocol() != 5 || e.getDataKind() != 5 {
		t.Errorf("the protocol is %d and the kind %d, expected 5 and 5", e.getInitiationProtocol(), e.getDataKind())
	}
}

func TestLatchedNodeExchangesNothingWithThePreviousRelease(t *testing.T) {
	for _, versions := range [][2]version.Cluster{{5, 6}, {5, 7}, {6, 7}} {
		t.Run(fmt.Sprint(versions), func(t *testing.T) { checkOutdatedPeerIsCutOff(t, versions[0], versions[1]) })
	}
}

func checkOutdatedPeerIsCutOff(t *testing.T, maxVersion, target version.Cluster) {
	// The latch is set with a session, or after each hop of a handshake in either direction.
	for initiator := range 2 {
		for hopCount := range 4 {
			n := newClusterNetwork(t, maxVersion)
			var log strings.Builder
			n.endpoints[0].logger = slog.New(slog.NewTextHandler(&log, nil))
			n.send(initiator, "before")
			for range hopCount {
				n.deliverOneHop()
			}
			n.endpoints[0].finalization.Raise(target)
			n.received[0] = nil
			n.deliverAll()
			n.received[1] = nil
			for range 3 * queueTimeout / minRetransmitInterval {
				for source := range 2 {
					n.send(source, "after")
					n.expectReceived(1 - source)
				}
				n.advanceClock(minRetransmitInterval)
			}
			if p := n.endpoints[0].getPeer(topology.NodeID(2)); len(p.sessions)+len(p.unconfirmedSessions) > 0 {
				t.Errorf("initiator %d, %d hops: a session remains", initiator, hopCount)
			}
			if actual := log.String(); strings.Count(actual, "runs the previous release") != 1 {
				t.Errorf("initiator %d, %d hops: log is %q, expected one record of the refusal", initiator, hopCount, actual)
			}
		}
	}
}
