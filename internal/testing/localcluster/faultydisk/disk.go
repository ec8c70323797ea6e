// Package faultydisk delays and fails the disk operations of child processes. It needs no privilege and no fault
// code in the child, so it works for any program. It needs Linux 5.8.
//
// A child inherits the seccomp filter of the thread that starts it. That filter suspends each fsync, fdatasync,
// fallocate and pwrite until this process has answered it (seccomp_unotify(2)):
//
//	child -> kernel    fdatasync(7)
//	kernel -> Disk     notification 41
//	Disk -> kernel     41: continue          after the delay that the Conditions ask for
//
// The filter cannot see the operations of an io_uring, so it refuses to create one.
package faultydisk

import (
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conditions describes a disk. The zero value is a healthy one.
type Conditions struct {
	// Each sync takes SyncDelay longer, plus a uniform random part of SyncJitter.
	SyncDelay, SyncJitter time.Duration
	// No sync completes in the first StallDuration of each StallPeriod.
	StallDuration, StallPeriod time.Duration
	// IsFull fails each write with ENOSPC. That includes an overwrite, as on a copy-on-write file system.
	IsFull bool
}

// Slow makes each sync take 200 to 800 ms.
var Slow = Conditions{SyncDelay: 200 * time.Millisecond, SyncJitter: 600 * time.Millisecond}

// Disk is the disk as the processes that it has started see it. Its methods are safe for concurrent use.
type Disk struct {
	// tasks run on the thread that has the filter.
	tasks   chan func()
	current atomic.Pointer[period]
}

// period is the time from one call of SetConditions to the next.
type period struct {
	Conditions
	startTime time.Time
	ended     chan struct{}
}

// notification and response are struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id         uint64
		_          [2]uint32
		systemCall int32
		_          [15]uint32
	}
	response struct {
		id, _        uint64
		negatedErrno int32
		flags        uint32
	}
)

// New returns a healthy disk.
func New() (*Disk, error) {
	d, result := &Disk{tasks: make(chan func())}, make(chan error)
	d.SetConditions(Conditions{})
	go func() {
		// A filter cannot be removed, so the thread stays locked and ends with this goroutine.
		runtime.LockOSThread()
		listener, err := installFilter()
		if result <- err; err == nil {
			go d.answerCalls(listener)
			for task := range d.tasks {
				task()
			}
		}
	}()
	if err := <-result; err != nil {
		return nil, err
	}
	return d, nil
}

// RunOnThread runs task on the filtered thread. A process that it starts uses the disk.
func (d *Disk) RunOnThread(task func() error) error {
	result := make(chan error)
	d.tasks <- func() { result <- task() }
	return <-result
}

// SetConditions replaces the conditions, and ends the delays in progress.
func (d *Disk) SetConditions(conditions Conditions) {
	if previous := d.current.Swap(&period{conditions, time.Now(), make(chan struct{})}); previous != nil {
		close(previous.ended)
	}
}

// Close releases the disk. Call it once, after its processes have exited.
func (d *Disk) Close() { close(d.tasks) }

// installFilter filters the calling thread, and returns the descriptor that receives the notifications.
func installFilter() (listener uintptr, err error) {
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // Loads the number of the call.
	for systemCall, action := range map[uint32]uint32{
		unix.SYS_FSYNC: unix.SECCOMP_RET_USER_NOTIF, unix.SYS_FDATASYNC: unix.SECCOMP_RET_USER_NOTIF,
		unix.SYS_FALLOCATE: unix.SECCOMP_RET_USER_NOTIF, unix.SYS_PWRITE64: unix.SECCOMP_RET_USER_NOTIF,
		unix.SYS_IO_URING_SETUP: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS),
	} {
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: systemCall, Jf: 1}, unix.SockFilter{Code: unix.BPF_RET, K: action})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, os.NewSyscallError("prctl", err)
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return listener, nil
}

// answerCalls returns when no thread has the filter any more. An ioctl fails only for a call that a signal has
// interrupted, and the kernel then repeats that call.
func (d *Disk) answerCalls(listener uintptr) {
	var delayed sync.WaitGroup
	defer unix.Close(int(listener))
	defer delayed.Wait()
	for events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}; events[0].Revents&unix.POLLHUP == 0; {
		var call notification
		if _, err := unix.Poll(events, -1); err != nil || events[0].Revents&unix.POLLIN == 0 {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		answer := &response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		sendAnswer := func() {
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(answer)))
		}
		current, isSync := d.current.Load(), call.systemCall == unix.SYS_FSYNC || call.systemCall == unix.SYS_FDATASYNC
		if current.IsFull && !isSync {
			answer.negatedErrno, answer.flags = -int32(unix.ENOSPC), 0
		}
		if delay := current.drawSyncDelay(); isSync && delay > 0 {
			delayed.Go(func() {
				select {
				case <-time.After(delay):
				case <-current.ended:
				}
				sendAnswer()
			})
		} else {
			sendAnswer()
		}
	}
}

func (p *period) drawSyncDelay() time.Duration {
	delay := p.SyncDelay + rand.N(p.SyncJitter+1)
	if p.StallPeriod > 0 {
		delay += max(0, p.StallDuration-time.Since(p.startTime)%p.StallPeriod)
	}
	return delay
}
