package localcluster

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxLineDatagrams is what a link carries in 100 ms at 160,000 datagrams a second. More are dropped.
const maxLineDatagrams = 16_384

// delayLine delays the datagrams of one link by a constant time, and keeps their order. It waits on a timerfd, because the
// runtime's timers fire up to 1 ms late in an idle process, which is a third of the delay between two near sites.
type delayLine struct {
	delay    time.Duration
	queue    chan delayedDatagram
	timer    *os.File
	isClosed chan struct{}
}

type delayedDatagram struct {
	payload     []byte
	socket      *net.UDPConn
	destination netip.AddrPort
	dueTime     time.Time
}

func newDelayLine(delay time.Duration) (*delayLine, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &delayLine{
		delay: delay, queue: make(chan delayedDatagram, maxLineDatagrams),
		timer: os.NewFile(uintptr(descriptor), "timerfd"), isClosed: make(chan struct{}),
	}, nil
}

// addDatagram copies payload.
func (l *delayLine) addDatagram(payload []byte, socket *net.UDPConn, destination netip.AddrPort) {
	select {
	case l.queue <- delayedDatagram{slices.Clone(payload), socket, destination, time.Now().Add(l.delay)}:
	default:
	}
}

// sendDueDatagrams returns after close.
func (l *delayLine) sendDueDatagrams() {
	for {
		select {
		case <-l.isClosed:
			return
		case datagram := <-l.queue:
			if l.waitUntil(datagram.dueTime) == nil {
				_, _ = datagram.socket.WriteToUDPAddrPort(datagram.payload, datagram.destination) // A failed send is a lost datagram.
			}
		}
	}
}

// waitUntil fails only after close.
func (l *delayLine) waitUntil(dueTime time.Time) error {
	remaining := time.Until(dueTime)
	if remaining <= 0 {
		return nil
	}
	connection, err := l.timer.SyscallConn()
	if err != nil {
		return err
	}
	err = connection.Control(func(descriptor uintptr) {
		// The call fails only for an invalid descriptor or time.
		_ = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil)
	})
	if err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err = l.timer.Read(expirationCount[:])
	return err
}

func (l *delayLine) close() {
	close(l.isClosed)
	l.timer.Close()
}
