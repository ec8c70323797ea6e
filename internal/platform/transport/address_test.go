package transport

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// changeAddress gives running endpoint 1 a new address, and exchanges datagrams for silenceTimeout.
// Its own datagrams keep arriving, and those sent to its old address are lost.
func (n *testNetwork) changeAddress(address string) {
	n.t.Helper()
	n.addresses[1] = netip.MustParseAddrPort(address)
	for range 4 {
		n.send(0, "lost")
		n.send(1, "from the new address")
		n.expectReceived(0, "from the new address")
		n.advanceClock(silenceTimeout / 4)
	}
	n.send(0, "lost")
}

func TestRunningPeerIsReachedAtItsNewDNSRecord(t *testing.T) {
	n := newTestNetwork(t)
	n.endpoints[0].topology.Nodes[1].PeerAddress = "moving.example:2"
	n.send(0, "before")
	n.endpoints[0].completeLookup(lookupResult{peer: 2, addresses: addressPair{n.addresses[1]}})
	n.advanceClock(0)
	n.expectReceived(1, "before")

	n.changeAddress("127.0.0.2:2")
	if n.lookupCount != 2 {
		t.Fatalf("lookup count is %d, expected 2", n.lookupCount)
	}
	n.endpoints[0].completeLookup(lookupResult{peer: 2, addresses: addressPair{n.addresses[1]}})
	n.advanceClock(0)
	n.expectReceived(1)
	n.expectConnected()
}

func TestRunningPeerIsReachedAfterLosingAnUnlistedAddress(t *testing.T) {
	n := newTestNetwork(t)
	listedAddress := n.addresses[1].String()
	n.aliases[1], n.addresses[1] = n.addresses[1], netip.MustParseAddrPort("127.0.0.2:2")
	n.send(1, "before")
	n.expectReceived(0, "before")

	n.changeAddress(listedAddress)
	n.expectReceived(1)
	n.expectConnected()
}

func TestRestartedPeerIsReachedAlthoughItLacksThisNodesAddress(t *testing.T) {
	n := newTestNetwork(t)
	n.setVersion(0, 7, 2)
	n.endpoints[0].conflicts = &conflictRecorder{hasCurrentState: true}
	n.send(0, "first")
	n.expectReceived(1, "first")
	n.restart(1)
	n.setVersion(1, 7, 1)
	n.addresses[0] = netip.MustParseAddrPort("127.0.0.2:1")
	for _, interval := range []time.Duration{silenceTimeout, silenceTimeout, claimTimeout} {
		n.send(0, "lost")
		n.expectReceived(1)
		n.advanceClock(interval)
	}
	n.expectReceived(1)
	n.expectConnected()
}

func TestPeerWithAnotherSourceAddressKeepsItsSession(t *testing.T) {
	n := newConnectedNetwork(t)
	for range 3 {
		n.send(1, "translated")
		if _, payload := n.endpoints[0].receive(n.inFlight[0].content, netip.MustParseAddrPort("127.0.0.9:9")); string(payload) != "translated" {
			t.Fatalf("payload is %q, expected %q", payload, "translated")
		}
		n.inFlight = nil
		n.advanceClock(silenceTimeout)
		n.send(0, "reply")
		n.expectReceived(1, "reply")
	}
	if sessionCount := n.endpoints[0].counters.sessionCount.Load(); sessionCount != 1 {
		t.Errorf("session count is %d, expected 1", sessionCount)
	}
}

func TestNameWithBothFamiliesIsReachedOverEither(t *testing.T) {
	addresses := addressPair{netip.MustParseAddrPort("127.0.0.1:2"), netip.MustParseAddrPort("[::1]:2")}
	for _, reachableAddress := range addresses {
		n := newTestNetwork(t)
		n.addresses[1] = reachableAddress
		n.endpoints[0].topology.Nodes[1].PeerAddress = "dual-stack.example:2"
		n.send(0, "queued")
		n.endpoints[0].completeLookup(lookupResult{peer: 2, addresses: addresses})
		n.advanceClock(0)
		n.advanceClock(minRetransmitInterval)
		n.expectReceived(1, "queued")
		n.expectConnected()
	}
}

// enterNetworkNamespace runs the calling test again in a child process with a new network namespace. It
// returns true in the child, after it has passed each line of commands to ip.
func enterNetworkNamespace(t *testing.T, commands string) (isChild bool) {
	t.Helper()
	const childVariable = "SHEAF_TEST_IN_NAMESPACE"
	if os.Getenv(childVariable) != "" {
		runIPCommands(t, "link set lo up\n"+commands)
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip(err)
	}
	var output bytes.Buffer
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v")
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), childVariable+"=1"), &output, &output
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	if err := child.Start(); err != nil {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	if err := child.Wait(); err != nil {
		t.Fatalf("%v:\n%s", err, &output)
	}
	if strings.Contains(output.String(), "--- SKIP") {
		t.Skip(output.String())
	}
	return false
}

func runIPCommands(t *testing.T, commands string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands)
	if output, err := command.CombinedOutput(); err != nil {
		t.Skipf("cannot configure the network namespace: %v: %s", err, output)
	}
	for _, match := range addedIPv6Pattern.FindAllStringSubmatch(commands, -1) {
		waitForLocalRoute(t, match[1])
	}
}

var addedIPv6Pattern = regexp.MustCompile(`address add ([0-9a-f]+:[0-9a-f:]+)/`)

// waitForLocalRoute is needed because the kernel adds the route of an IPv6 address from a work queue, even with nodad.
func waitForLocalRoute(t *testing.T, address string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if route, _ := exec.CommandContext(t.Context(), "ip", "-6", "route", "show", "table", "local", address).Output(); len(route) > 0 {
			return
		}
	}
	t.Fatalf("%s has no local route after %v", address, testTimeout)
}

func newWildcardTransport(t *testing.T, self int, addresses ...string) *Transport {
	t.Helper()
	_, port, _ := net.SplitHostPort(addresses[self])
	transport, err := New(listenUDP(t, ":"+port), newTestConfig(t, self, addresses...))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { transport.Close() })
	return transport
}

func TestPacketsLeaveFromTheTopologyAddressWhileTheHostHasIt(t *testing.T) {
	if !enterNetworkNamespace(t, "address add 192.0.2.1/32 dev lo\naddress add 2001:db8::1/128 dev lo nodad") {
		return
	}
	// The kernel chooses the receiver's own address as the source.
	for index, hosts := range []struct{ receiver, sender, prefixLength string }{{"192.0.2.1", "192.0.2.2", "/32"}, {"2001:db8::1", "2001:db8::2", "/128"}} {
		receiver := listenUDP(t, net.JoinHostPort(hosts.receiver, "0"))
		sender, now := newWildcardTransport(t, 0, net.JoinHostPort(hosts.sender, fmt.Sprint(7000+index))), time.Now()
		couldSegment := sender.socket.canSegment
		expectSource := func(expected string) {
			t.Helper()
			// The first two packets form one segmented message.
			payloads := []string{"first", "other", "the longest"}
			for _, payload := range payloads {
				sender.endpoint.outbox.pushHandshake(receiver.LocalAddr().(*net.UDPAddr).AddrPort(), []byte(payload))
			}
			now = now.Add(sourceRetryInterval)
			sender.Send(now, nil)
			for _, payload := range payloads {
				buffer := make([]byte, 64)
				_ = receiver.SetReadDeadline(time.Now().Add(testTimeout))
				size, source, err := receiver.ReadFromUDPAddrPort(buffer)
				if err != nil || string(buffer[:size]) != payload || source.Addr().String() != expected {
					t.Fatalf("received %q from %s with error %v, expected %q from %s", buffer[:size], source, err, payload, expected)
				}
			}
		}
		expectSource(hosts.receiver) // as behind address translation
		runIPCommands(t, "address add "+hosts.sender+hosts.prefixLength+" dev lo nodad")
		expectSource(hosts.sender)
		runIPCommands(t, "address delete "+hosts.sender+hosts.prefixLength+" dev lo")
		expectSource(hosts.receiver)
		if sender.socket.canSegment != couldSegment || len(sender.socket.unsegmented) > 0 {
			t.Errorf("a refused source address %s disabled segmentation", hosts.sender)
		}
	}
}

func TestZoneSelectsTheInterface(t *testing.T) {
	// Without a zone, the kernel chooses the first link, on which no node listens.
	if !enterNetworkNamespace(t, `link add unused0 type veth peer name unused1
link add link0 type veth peer name link1
address add fe80::9/64 dev unused0 nodad metric 1
address add fe80::1/64 dev link0 nodad
address add fe80::2/64 dev link1 nodad
link set unused0 up
link set unused1 up
link set link0 up
link set link1 up`) {
		return
	}
	var pair [2]*Transport
	for index := range pair {
		pair[index] = newWildcardTransport(t, index, fmt.Sprintf("[fe80::1%%link%d]:7000", index), fmt.Sprintf("[fe80::2%%link%d]:7001", index))
	}
	// A link needs a moment to come up, which may exceed queueTimeout.
	for deadline := time.Now().Add(testTimeout); pair[1].endpoint.counters.sessionCount.Load() == 0; {
		if time.Now().After(deadline) {
			t.Fatal("no handshake completed")
		}
		pair[0].Send(time.Now(), []wire.Datagram{{Peer: 2}}) // an empty payload is not delivered
		for _, transport := range pair {
			transport.Wait(time.Now().Add(time.Millisecond))
			transport.Receive(time.Now(), distantDeadline, nil)
			transport.Send(time.Now(), nil)
		}
	}
	transferDatagrams(t, pair, makeDatagrams(20, 500))
}
