package transport

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of poller.state.
const (
	stateRunning int32 = iota
	stateWaiting
	stateInterrupted
)

// poller parks a goroutine until a socket is readable, a deadline passes or another goroutine
// interrupts it. A read deadline on a net.UDPConn does the same, but wakes the process needlessly:
//
//   - The runtime also polls for writability, which a UDP socket signals after every packet sent.
//   - A runtime timer that is postponed, as a retransmission timer is by each acknowledgement, still
//     wakes a thread at its old time, and the runtime's monitor thread too.
//
// So the runtime polls only an epoll instance, which holds the socket, for input, and a timerfd.
// journal/decisions/wake-ups.md has the measurements.
type poller struct {
	epollFile *os.File
	epoll     syscall.RawConn
	timer     int
	// hasInput reads from the socket and reports whether that yielded anything.
	hasInput func() bool
	// isReady is checkReadiness, bound once so that wait does not allocate.
	isReady func(uintptr) bool
	state   atomic.Int32

	deadline, armedDeadline time.Time
	hasParked               bool
}

func newPoller(socket int, hasInput func() bool) (*poller, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(timer))
	}
	err = unix.SetNonblock(epoll, true) // makes os.NewFile register it with the runtime
	for _, descriptor := range []int{socket, timer} {
		err = errors.Join(err, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	p := &poller{epollFile: os.NewFile(uintptr(epoll), "epoll"), timer: timer, hasInput: hasInput}
	p.isReady = p.checkReadiness
	var rawErr error
	p.epoll, rawErr = p.epollFile.SyscallConn()
	if err = errors.Join(err, rawErr, p.epollFile.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

// addSocket also polls socket, until that is closed.
func (p *poller) addSocket(socket int) (err error) {
	controlErr := p.epoll.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN})
	})
	return errors.Join(err, controlErr)
}

func (p *poller) close() error {
	return errors.Join(p.epollFile.Close(), unix.Close(p.timer))
}

// wait reports whether the goroutine was parked.
func (p *poller) wait(deadline time.Time) bool {
	p.deadline, p.hasParked = deadline, false
	if p.state.Load() == stateRunning {
		// The read deadline is cleared before the state changes, so this cannot undo an interrupt.
		// Both calls fail only after close or interrupt.
		_ = p.epollFile.SetReadDeadline(time.Time{})
		if p.state.CompareAndSwap(stateRunning, stateWaiting) {
			_ = p.epoll.Read(p.isReady)
		}
	}
	p.state.Store(stateRunning)
	return p.hasParked
}

// checkReadiness runs before the goroutine parks, and again when the runtime reports an event.
func (p *poller) checkReadiness(uintptr) bool {
	if p.hasParked || p.hasInput() {
		return true
	}
	timeout := time.Until(p.deadline)
	if timeout <= 0 {
		return true
	}
	if !p.deadline.Equal(p.armedDeadline) {
		// This also clears an earlier expiry. It cannot fail with a valid timer and timeout.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		p.armedDeadline = p.deadline
	}
	p.hasParked = true
	return false
}

// interrupt expires the read deadline, which readies the goroutine with no system call.
func (p *poller) interrupt() {
	if p.state.Swap(stateInterrupted) == stateWaiting {
		_ = p.epollFile.SetReadDeadline(time.Unix(1, 0))
	}
}
