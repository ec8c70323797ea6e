package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const testSegmentSize, testSegmentCount = 1000, 3

// segmentReceiver has receive offload, so a segmented message that crosses the loopback device arrives as one.
type segmentReceiver struct{ *net.UDPConn }

func listenForSegments(t *testing.T, host string) segmentReceiver {
	t.Helper()
	connection := listenUDP(t, net.JoinHostPort(host, "0"))
	raw, err := connection.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1) })
	}
	if err != nil {
		t.Skip(err)
	}
	return segmentReceiver{connection}
}

func (r segmentReceiver) sendFrom(sender *Transport, now time.Time) {
	for index := range byte(testSegmentCount) {
		sender.endpoint.outbox.pushHandshake(r.LocalAddr().(*net.UDPAddr).AddrPort(), bytes.Repeat([]byte{index}, testSegmentSize))
	}
	sender.Send(now, nil)
}

// requireMessageCount sends testSegmentCount packets, and requires that all arrive in order, in expected messages.
func (r segmentReceiver) requireMessageCount(t *testing.T, sender *Transport, now time.Time, expected int) {
	t.Helper()
	r.sendFrom(sender, now)
	var received []byte
	actual := 0
	for ; len(received) < testSegmentCount*testSegmentSize; actual++ {
		buffer := make([]byte, maxMessageSize)
		_ = r.SetReadDeadline(time.Now().Add(testTimeout))
		size, err := r.Read(buffer)
		if err != nil {
			t.Fatalf("%s received %d bytes, and then: %v", r.LocalAddr(), len(received), err)
		}
		received = append(received, buffer[:size]...)
	}
	if actual != expected || !slices.IsSorted(received) {
		t.Fatalf("%s received %d messages, in order: %t; expected %d in order", r.LocalAddr(), actual, slices.IsSorted(received), expected)
	}
}

// A blackhole route fails with EINVAL, like a route that cannot segment.
func TestSegmentationSurvivesABlackholeRoute(t *testing.T) {
	if !enterNetworkNamespace(t, "") {
		return
	}
	receiver, sender := listenForSegments(t, "127.0.0.3"), newWildcardTransport(t, 0, "127.0.0.1:7000")
	receiver.requireMessageCount(t, sender, time.Now(), 1)
	runIPCommands(t, "route add blackhole 127.0.0.3/32 table local")
	receiver.sendFrom(sender, time.Now())
	runIPCommands(t, "route delete blackhole 127.0.0.3/32 table local")
	receiver.requireMessageCount(t, sender, time.Now(), 1)
	if actual := sender.endpoint.counters.droppedPackets[dropSendError].Load(); actual != testSegmentCount {
		t.Errorf("send error count is %d, expected %d", actual, testSegmentCount)
	}
}

func TestRouteThatCannotSegmentLosesNoPacketAndAffectsNoOther(t *testing.T) {
	if !enterNetworkNamespace(t, "route add local 127.0.0.3/32 dev lo table local mtu lock 600") {
		return
	}
	limited, other := listenForSegments(t, "127.0.0.3"), listenForSegments(t, "127.0.0.2")
	sender, now := newWildcardTransport(t, 0, "127.0.0.1:7000"), time.Now()
	limited.requireMessageCount(t, sender, now, testSegmentCount)
	other.requireMessageCount(t, sender, now, 1)
	runIPCommands(t, "route delete local 127.0.0.3/32 dev lo table local")
	limited.requireMessageCount(t, sender, now, testSegmentCount)
	limited.requireMessageCount(t, sender, now.Add(time.Second), 1)
}
