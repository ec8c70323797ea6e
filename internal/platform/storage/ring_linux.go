package storage

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Definitions from linux/io_uring.h.
const (
	ringOpSync            = 3  // IORING_OP_FSYNC
	ringSyncDataOnly      = 1  // IORING_FSYNC_DATASYNC
	ringOpWrite           = 23 // IORING_OP_WRITE, since Linux 5.6
	ringSubmitAsync       = 1 << 4
	ringSubmissionsOffset = 0x10000000
	// ringRequiredFeatures is IORING_FEAT_SINGLE_MMAP and IORING_FEAT_NATIVE_WORKERS (Linux 5.12).
	ringRequiredFeatures = 1<<0 | 1<<9
)

// ringParameters is struct io_uring_params. The fields that end in Offset locate words in the mapping.
type ringParameters struct {
	_, completionCount, _, _, _, features uint32
	_                                     [4]uint32

	submissionHeadOffset, submissionTailOffset uint32
	_                                          [8]uint32

	completionHeadOffset, completionTailOffset, _, _, _, completionsOffset uint32
	_                                                                      [4]uint32
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	opcode, flags   uint8
	_               uint16
	descriptor      int32
	offset, address uint64
	length, rwFlags uint32
	_               [4]uint64
}

// ringCompletion is struct io_uring_cqe.
type ringCompletion struct {
	_      uint64
	result int32
	_      uint32
}

// ring is an io_uring with one entry, through which a kernel thread performs a durable write while the
// caller waits in the runtime's network poller. A goroutine that blocks in fdatasync instead holds its
// processor until the monitor thread notices and starts another thread (journal/decisions/wake-ups.md).
//
// The Go libraries for io_uring run a completion thread or block in io_uring_enter, either of which
// brings those wake-ups back.
//
// The file must not have O_DIRECT. A buffered write runs on a worker thread of the process, so a killed process holds
// the directory's lock until the write ends. A direct write outlives the process (journal/bugs/storage/late-direct-write.md).
type ring struct {
	file                *os.File
	raw                 syscall.RawConn
	parameters          ringParameters
	queues, submissions []byte
	// These belong to the operation in progress. advanceFunc is the method value of advance.
	isSubmitted bool
	submitErrno syscall.Errno
	advanceFunc func(descriptor uintptr) (isDone bool)
}

// openRing fails on old kernels, and where a sandbox or kernel.io_uring_disabled forbids io_uring.
func openRing() (*ring, error) {
	r := &ring{}
	r.advanceFunc = r.advance
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	mapRegion := func(offset int64) ([]byte, error) {
		return unix.Mmap(int(descriptor), offset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	var errs [5]error
	if r.parameters.features&ringRequiredFeatures != ringRequiredFeatures {
		errs[0] = errors.ErrUnsupported
	}
	errs[1] = unix.SetNonblock(int(descriptor), true) // makes os.NewFile register it with the runtime
	r.file = os.NewFile(descriptor, "io_uring")
	r.raw, errs[2] = r.file.SyscallConn()
	r.queues, errs[3] = mapRegion(0)
	r.submissions, errs[4] = mapRegion(ringSubmissionsOffset)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *ring) close() error {
	return errors.Join(unix.Munmap(r.queues), unix.Munmap(r.submissions), r.file.Close())
}

func (r *ring) getWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// writeDurably is pwritev2 with RWF_DSYNC, and returns the number of bytes that it made durable.
// content must not be empty.
func (r *ring) writeDurably(descriptor uintptr, content []byte, offset int64) (int, error) {
	var pinner runtime.Pinner
	pinner.Pin(&content[0])
	defer pinner.Unpin()
	return r.performOperation(ringSubmission{
		opcode: ringOpWrite, flags: ringSubmitAsync, descriptor: int32(descriptor), rwFlags: unix.RWF_DSYNC,
		offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(&content[0]))), length: uint32(len(content)),
	})
}

// syncFile is fdatasync.
func (r *ring) syncFile(descriptor uintptr) error {
	_, err := r.performOperation(ringSubmission{opcode: ringOpSync, flags: ringSubmitAsync, descriptor: int32(descriptor), rwFlags: ringSyncDataOnly})
	return err
}

// isInterrupted reports that the kernel has cancelled an operation, which may be repeated.
func isInterrupted(err error) bool {
	return errors.Is(err, syscall.ECANCELED) || errors.Is(err, syscall.EINTR)
}

// advance submits the operation once, and reports whether it has ended.
func (r *ring) advance(descriptor uintptr) (isDone bool) {
	if !r.isSubmitted {
		_, _, r.submitErrno = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, descriptor, 1, 0, 0, 0, 0)
		r.isSubmitted = true
	}
	return r.submitErrno != 0 || r.getWord(r.parameters.completionTailOffset).Load() != r.getWord(r.parameters.completionHeadOffset).Load()
}

func (r *ring) performOperation(submission ringSubmission) (int, error) {
	*(*ringSubmission)(unsafe.Pointer(&r.submissions[0])) = submission
	r.getWord(r.parameters.submissionTailOffset).Store(r.getWord(r.parameters.submissionHeadOffset).Load() + 1)

	r.isSubmitted = false
	if err := r.raw.Read(r.advanceFunc); err != nil {
		return 0, err
	}
	if r.submitErrno != 0 {
		return 0, os.NewSyscallError("io_uring_enter", r.submitErrno)
	}
	head := r.getWord(r.parameters.completionHeadOffset)
	completions := unsafe.Slice((*ringCompletion)(unsafe.Pointer(&r.queues[r.parameters.completionsOffset])), r.parameters.completionCount)
	result := completions[head.Load()%r.parameters.completionCount].result
	head.Add(1)
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}
