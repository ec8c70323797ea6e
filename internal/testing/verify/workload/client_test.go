package workload

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// setAcceptedBytes attaches a socket filter that truncates each packet to byteCount. 0 drops it.
func setAcceptedBytes(t *testing.T, connection net.Conn, byteCount uint32) {
	t.Helper()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: byteCount}}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	if err := errors.Join(err, controlError); err != nil {
		t.Skipf("this host does not permit socket filters: %v", err)
	}
}

func TestRequestIsNotRetransmittedAfterItsCallHasFailed(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	transport := newNodeClient(&model.Node{ClientAddress: listener.Addr().String()}, nil, nil).transports[0]
	sender, err := transport.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()

	setAcceptedBytes(t, receiver, 0)
	_, err = sender.Write([]byte("request"))
	if err := errors.Join(err, sender.Close()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(callTimeout + time.Second)
	setAcceptedBytes(t, receiver, ^uint32(0))

	// The fifth retransmission is due after about 6.5 s.
	if err := receiver.SetReadDeadline(time.Now().Add(3 * time.Second)); err != nil {
		t.Fatal(err)
	}
	if byteCount, _ := receiver.Read(make([]byte, 16)); byteCount > 0 {
		t.Errorf("%d bytes arrived after callTimeout (%v), expected none", byteCount, callTimeout)
	}
}
