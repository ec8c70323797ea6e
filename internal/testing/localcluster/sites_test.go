package localcluster

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// siteNetwork has the node "a" in the site "sa", and so on, with a socket in place of each process.
type siteNetwork struct {
	*Network
	t             *testing.T
	peerAddresses map[string]netip.AddrPort
	listeners     map[string]*net.UDPConn
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startSiteNetwork(t *testing.T, roundTrips ...time.Duration) *siteNetwork {
	network, err := newNetwork(nil)
	requireNoError(t, err)
	n := &siteNetwork{Network: network, t: t, peerAddresses: map[string]netip.AddrPort{}, listeners: map[string]*net.UDPConn{}}
	t.Cleanup(n.close)
	var entries []topology.NodeSpec
	for _, name := range []string{"c", "b", "a"} {
		address, err := n.ports.allocateAddress()
		requireNoError(t, err)
		n.peerAddresses[name] = netip.MustParseAddrPort(address)
		entries = append(entries, topology.NodeSpec{Name: name, Site: "s" + name, PeerAddress: address})
	}
	requireNoError(t, n.addNodes(entries))
	requireNoError(t, n.addSiteDelays(listSiteNames(entries), roundTrips))
	for name, listenAddress := range n.listenAddresses {
		listener, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(listenAddress))
		requireNoError(t, err)
		requireNoError(t, listener.SetReadDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { listener.Close() })
		n.listeners[name] = listener
	}
	return n
}

// sendText returns once the relay has accepted or dropped the datagram.
func (n *siteNetwork) sendText(source, destination, text string) {
	n.relay.(*relay).forwardDatagram([]byte(text), n.listenAddresses[source], n.peerAddresses[destination])
}

func (n *siteNetwork) requireText(source, destination, expected string) {
	n.t.Helper()
	buffer := make([]byte, 100)
	length, address, err := n.listeners[destination].ReadFromUDPAddrPort(buffer)
	requireNoError(n.t, err)
	if actual := string(buffer[:length]); actual != expected || address != n.peerAddresses[source] {
		n.t.Fatalf("%s received %q from %v, expected %q from %s", destination, actual, address, expected, source)
	}
}

func TestSiteLinksDelayDatagramsInOrder(t *testing.T) {
	t.Parallel()
	network := startSiteNetwork(t, 20*time.Millisecond, 40*time.Millisecond, 60*time.Millisecond)
	for pair, milliseconds := range map[string]time.Duration{"ab": 20, "ba": 20, "ac": 40, "ca": 40, "bc": 60, "cb": 60, "aa": 0} {
		source, destination, expected := pair[:1], pair[1:], milliseconds*time.Millisecond
		if actual := network.GetRoundTrip(source, destination); actual != expected {
			t.Errorf("the round trip of %s is %v, expected %v", pair, actual, expected)
		}
		start := time.Now()
		for length := range 50 {
			network.sendText(source, destination, strings.Repeat("x", length))
		}
		for length := range 50 {
			network.requireText(source, destination, strings.Repeat("x", length))
			if elapsed := time.Since(start); elapsed < expected/2 {
				t.Fatalf("a datagram of %s took %v, expected at least %v", pair, elapsed, expected/2)
			}
		}
	}
}

func TestSiteCutsDropOnlyTheirLinks(t *testing.T) {
	t.Parallel()
	network := startSiteNetwork(t, time.Millisecond)
	for droppedPairs, beginCut := range map[string]func() func(){
		"ab ba ac ca": func() func() { return network.IsolateSite("sa") },
		"ab ba":       func() func() { return network.CutSiteLink("sa", "sb") },
		"cb":          func() func() { return network.CutSiteLinkOneWay("sc", "sb") },
	} {
		for _, pair := range strings.Fields("aa ab ac ba bc ca cb") {
			source, destination := pair[:1], pair[1:]
			undo := beginCut()
			network.sendText(source, destination, "during")
			undo()
			network.sendText(source, destination, "after")
			if !strings.Contains(droppedPairs, pair) {
				network.requireText(source, destination, "during")
			}
			network.requireText(source, destination, "after")
		}
	}
}

func TestInvalidRoundTripsAreRefused(t *testing.T) {
	t.Parallel()
	sites := []string{"a", "b", "c"}
	for expected, test := range map[string]struct {
		siteNames  []string
		roundTrips []time.Duration
	}{
		"needs several sites":          {nil, []time.Duration{1}},
		"has 2 values, expected 1":     {sites, []time.Duration{1, 2}},
		"is -1ns between a and c":      {sites, []time.Duration{1, -1, 1}},
		"is 1m0s between a and b, exp": {sites, []time.Duration{time.Minute}},
	} {
		if _, err := assignRoundTrips(test.siteNames, test.roundTrips); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}
