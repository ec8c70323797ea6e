package transport

import (
	"net/netip"
	"testing"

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

	n.advanceClock(removalGracePeriod)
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
