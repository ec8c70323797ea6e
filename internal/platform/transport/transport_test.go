package transport

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const testTimeout = 30 * time.Second

var distantDeadline = time.Now().Add(24 * time.Hour)

func listenUDP(t testing.TB, address string) *net.UDPConn {
	t.Helper()
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		t.Skipf("cannot listen on %s: %v", address, err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection.(*net.UDPConn)
}

func getPort(connection *net.UDPConn) string {
	return fmt.Sprint(connection.LocalAddr().(*net.UDPAddr).Port)
}

// newTransportPair returns two transports that listen on listenAddress and know each other as host.
func newTransportPair(t testing.TB, listenAddress, host string) (pair [2]*Transport) {
	t.Helper()
	connections := []*net.UDPConn{listenUDP(t, listenAddress), listenUDP(t, listenAddress)}
	for index, connection := range connections {
		config := newTestConfig(t, index, net.JoinHostPort(host, getPort(connections[0])), net.JoinHostPort(host, getPort(connections[1])))
		var err error
		if pair[index], err = New(connection, config); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { pair[index].Close() })
	}
	return pair
}

// transferDatagrams sends datagrams from the first transport, and checks that the second receives them.
func transferDatagrams(t testing.TB, pair [2]*Transport, datagrams []wire.Datagram) {
	t.Helper()
	pair[0].Send(time.Now(), datagrams)
	for deadline := time.Now().Add(testTimeout); len(datagrams) > 0; {
		if time.Now().After(deadline) {
			t.Fatalf("%d datagrams did not arrive", len(datagrams))
		}
		for _, transport := range pair {
			transport.Wait(time.Now().Add(time.Millisecond))
			transport.Receive(time.Now(), distantDeadline, func(peer topology.NodeID, payload []byte) {
				if peer != 1 || !bytes.Equal(payload, datagrams[0].Payload) {
					t.Fatalf("received %d bytes from node %d, expected other content of %d bytes from node 1", len(payload), peer, len(datagrams[0].Payload))
				}
				datagrams = datagrams[1:]
			})
			transport.Send(time.Now(), nil)
		}
	}
}

func makeDatagrams(count int, sizes ...int) (datagrams []wire.Datagram) {
	for index := range count {
		datagrams = append(datagrams, wire.Datagram{Peer: 2, Payload: bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)])})
	}
	return datagrams
}

func TestBatchesArriveIntact(t *testing.T) {
	for _, test := range []struct{ listenAddress, host string }{
		{"127.0.0.1:0", "127.0.0.1"}, {"[::1]:0", "::1"}, {":0", "127.0.0.1"}, {"127.0.0.1:0", "localhost"},
	} {
		t.Run(test.listenAddress+" as "+test.host, func(t *testing.T) {
			pair := newTransportPair(t, test.listenAddress, test.host)
			transferDatagrams(t, pair, makeDatagrams(1, 1))
			transferDatagrams(t, pair, makeDatagrams(100, wire.MaxPayloadSize))
			transferDatagrams(t, pair, makeDatagrams(100, 500, 500, 20, 20, 500, 900, 1))
		})
	}
}

func TestReceiveEndsAtItsDeadlineWhileDatagramsKeepArriving(t *testing.T) {
	pair := newTransportPair(t, "127.0.0.1:0", "127.0.0.1")
	datagrams, receivedCount := makeDatagrams(1, 100), 0
	transferDatagrams(t, pair, datagrams)
	for range 4 * receiveBatchSize {
		pair[0].Send(time.Now(), datagrams)
	}
	isDrained := pair[1].Receive(time.Now(), time.Now(), func(topology.NodeID, []byte) {
		receivedCount++
		pair[0].Send(time.Now(), datagrams)
	})
	if isDrained || receivedCount == 0 || receivedCount > 2*receiveBatchSize {
		t.Errorf("received %d datagrams after the deadline, and drained is %t; expected one or two batches, and false", receivedCount, isDrained)
	}
	if !pair[1].Receive(time.Now(), distantDeadline, func(topology.NodeID, []byte) {}) {
		t.Error("datagrams are left once none arrive")
	}
}

func TestRefusedMessageDoesNotBlockTheBatch(t *testing.T) {
	pair := newTransportPair(t, "127.0.0.1:0", "127.0.0.1")
	transferDatagrams(t, pair, makeDatagrams(1, 1))
	for _, segmentCount := range []int{1, 2} {
		for range segmentCount { // an IPv4 socket cannot send to an IPv6 address
			pair[0].endpoint.outbox.pushHandshake(netip.MustParseAddrPort("[::1]:0"), []byte("refused"))
		}
		transferDatagrams(t, pair, makeDatagrams(3, 10))
	}
	if actual := pair[0].endpoint.counters.droppedPackets[dropSendError].Load(); actual != 3 {
		t.Errorf("send error count is %d, expected 3", actual)
	}
}

func TestPacketsCarryTheCodePointOfTheirClass(t *testing.T) {
	receiver := listenUDP(t, "127.0.0.1:0")
	raw, err := receiver.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_RECVTOS, 1)
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, listenAddress := range []string{"127.0.0.1:0", ":0"} {
		sender := newTransportPair(t, listenAddress, "127.0.0.1")[0]
		for class, expected := range ClassCodePoints {
			sender.endpoint.outbox.push(receiver.LocalAddr().(*net.UDPAddr).AddrPort(), wire.Class(class), []byte("packet"))
			sender.flushOutbox()
			control := make([]byte, 64)
			_ = receiver.SetReadDeadline(time.Now().Add(testTimeout))
			if _, _, _, _, err := receiver.ReadMsgUDP(make([]byte, 64), control); err != nil {
				t.Fatal(err)
			}
			if actual := uint32(control[unix.CmsgLen(0)] >> 2); actual != expected {
				t.Errorf("class %s from %s has DSCP %d, expected %d", wire.Class(class), listenAddress, actual, expected)
			}
		}
	}
}

func TestInterruptIsNeverLost(t *testing.T) {
	transport := newTransportPair(t, "127.0.0.1:0", "127.0.0.1")[0]
	deadline := time.Now().Add(testTimeout)
	for range 10_000 {
		go transport.Interrupt()
		transport.Wait(deadline)
	}
	if time.Now().After(deadline) {
		t.Error("a Wait lasted until its deadline")
	}
}

// BenchmarkTransfer measures encryption, both system calls and decryption on one goroutine.
func BenchmarkTransfer(b *testing.B) {
	for _, test := range []struct {
		batchSize, payloadSize int
		canSegment             bool
	}{{1, 100, true}, {1, wire.MaxPayloadSize, true}, {16, wire.MaxPayloadSize, false}, {16, wire.MaxPayloadSize, true}} {
		b.Run(fmt.Sprintf("batch=%d/bytes=%d/segment=%t", test.batchSize, test.payloadSize, test.canSegment), func(b *testing.B) {
			pair, datagrams := newTransportPair(b, "127.0.0.1:0", "127.0.0.1"), makeDatagrams(test.batchSize, test.payloadSize)
			pair[0].socket.canSegment = test.canSegment
			transferDatagrams(b, pair, datagrams)
			now, receivedCount := time.Now(), 0
			b.ReportAllocs()
			for b.Loop() {
				pair[0].Send(now, datagrams)
				pair[1].Receive(now, distantDeadline, func(topology.NodeID, []byte) { receivedCount++ })
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(receivedCount), "ns/datagram")
		})
	}
}

func TestBufferUsageCountsHeldPackets(t *testing.T) {
	transport := newTransportPair(t, "127.0.0.1:0", "127.0.0.1")[0]
	if usage := transport.endpoint.getBufferUsage(); usage != 0 {
		t.Errorf("the usage of an idle socket is %g, expected 0", usage)
	}
	// The kernel holds a message with MSG_MORE, and charges it like one that waits for ARP.
	const queuedBytes = 32 << 10
	if err := unix.SetsockoptInt(int(transport.socket.descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, queuedBytes); err != nil { // The kernel doubles it.
		t.Fatal(err)
	}
	if err := unix.Sendto(int(transport.socket.descriptor), make([]byte, queuedBytes), unix.MSG_MORE, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: 1}); err != nil {
		t.Fatal(err)
	}
	if usage := transport.endpoint.getBufferUsage(); usage <= 0.5 || usage > 1.5 {
		t.Errorf("the usage is %g, expected a little over 0.5", usage)
	}
}
