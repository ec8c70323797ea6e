package client

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// countAcknowledgements returns the segments that a connection of dial sends while it reads messageCount small messages.
func countAcknowledgements(t *testing.T, dial dialFunction, messageCount int) uint32 {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	receiver, err := dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	sender, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	buffer := make([]byte, 200)
	for index := range messageCount {
		message := buffer[:100+index%100]
		if _, err := sender.Write(message); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(receiver, message); err != nil {
			t.Fatal(err)
		}
	}
	socket, _ := sender.(*net.TCPConn).SyscallConn()
	var information *unix.TCPInfo
	_ = socket.Control(func(descriptor uintptr) {
		information, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err != nil {
		t.Fatal(err)
	}
	return information.Segs_in
}

func TestSmallMessagesShareAcknowledgements(t *testing.T) {
	const messageCount = 1000
	dial := new(net.Dialer).DialContext
	plainCount, delayedCount := countAcknowledgements(t, dial, messageCount), countAcknowledgements(t, delayAcknowledgements(dial), messageCount)
	if delayedCount > plainCount*2/3 {
		t.Errorf("%d messages caused %d acknowledgements, expected at most two thirds of the %d without the delay", messageCount, delayedCount, plainCount)
	}
	t.Log(plainCount, delayedCount)
}
