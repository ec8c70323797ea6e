// Package clock changes the rate and the offset of the clocks of a stopped child process, which needs no code in
// that process.
//
// A Go program reads its clocks through the vDSO, so LD_PRELOAD cannot intercept them, and a time namespace only
// sets an offset before the start. Adjust therefore writes to the child's private copy of the vDSO, as a debugger
// sets a breakpoint: it redirects clock_gettime to a routine that makes the system call and transforms the result.
// That needs Linux on amd64, and the permission to trace one's own children.
package clock

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ErrBusy means that a thread was stopped while it read a clock. Continue the process, stop it and try again.
var ErrBusy = errors.New("a thread is reading a clock")

// Adjustment changes the monotonic clock and the wall clock of a process.
type Adjustment struct {
	// Rate is the speed of both clocks from now on. They keep their current readings.
	Rate float64
	// WallClockStep is added to the wall clock.
	WallClockStep time.Duration
}

// transform maps a clock's true reading t, in nanoseconds, to (t * Rate >> rateShift) + Offset.
type transform struct{ Rate, Offset uint64 }

const rateShift = 32

func (t transform) apply(nanoseconds uint64) uint64 {
	high, low := bits.Mul64(nanoseconds, t.Rate)
	return (high<<(64-rateShift) | low>>rateShift) + t.Offset
}

// routine replaces clock_gettime(rdi: clock, rsi: *timespec). The transforms of CLOCK_REALTIME (0) and
// CLOCK_MONOTONIC (1) follow it.
var routine = []byte{
	0xb8, 0xe4, 0x00, 0x00, 0x00, // mov $SYS_clock_gettime, %eax
	0x0f, 0x05, // syscall
	0x83, 0xff, 0x01, // cmp $1, %edi
	0x77, 0x36, // ja return
	0xc1, 0xe7, 0x04, // shl $4, %edi
	0x48, 0x8d, 0x0d, 0x2d, 0x00, 0x00, 0x00, // lea transforms(%rip), %rcx
	0x48, 0x01, 0xcf, // add %rcx, %rdi
	0xb9, 0x00, 0xca, 0x9a, 0x3b, // mov $1000000000, %ecx
	0x48, 0x8b, 0x06, // mov (%rsi), %rax
	0x48, 0xf7, 0xe1, // mul %rcx
	0x48, 0x03, 0x46, 0x08, // add 8(%rsi), %rax
	0x48, 0xf7, 0x27, // mulq (%rdi)
	0x48, 0x0f, 0xac, 0xd0, rateShift, // shrd $rateShift, %rdx, %rax
	0x48, 0x03, 0x47, 0x08, // add 8(%rdi), %rax
	0x31, 0xd2, // xor %edx, %edx
	0x48, 0xf7, 0xf1, // div %rcx
	0x48, 0x89, 0x06, // mov %rax, (%rsi)
	0x48, 0x89, 0x56, 0x08, // mov %rdx, 8(%rsi)
	0x31, 0xc0, // xor %eax, %eax
	0xc3, // return: ret
}

const (
	jumpOpcode = 0xe9
	jumpSize   = 5
)

// CheckSupport returns an error if Adjust cannot work on this host. It rewrites its own vDSO with the same bytes.
func CheckSupport() error {
	return editVDSO(os.Getpid(), func(image []byte, _ int64) error { return patchImage(slices.Clone(image), Adjustment{Rate: 1}) })
}

// Adjust applies adjustment to the process, all of whose threads must be stopped.
func Adjust(pid int, adjustment Adjustment) error {
	return editVDSO(pid, func(image []byte, start int64) error {
		if err := checkThreadsOutside(pid, start, start+int64(len(image))); err != nil {
			return err
		}
		return patchImage(image, adjustment)
	})
}

// editVDSO passes the process's vDSO and its address to edit, and writes it back.
func editVDSO(pid int, edit func(image []byte, start int64) error) error {
	if runtime.GOARCH != "amd64" {
		return fmt.Errorf("the architecture is %s, expected amd64", runtime.GOARCH)
	}
	start, end, err := findVDSO(pid)
	if err != nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return err
	}
	if err := edit(image, start); err != nil {
		return err
	}
	_, err = memory.WriteAt(image, start)
	return err
}

// patchImage puts the routine and its transforms into the padding at the end of a vDSO image.
func patchImage(image []byte, adjustment Adjustment) error {
	transforms := [2]transform{{Rate: 1 << rateShift}, {Rate: 1 << rateShift}}
	routineOffset := len(image) - len(routine) - binary.Size(transforms)
	padding, encoded := image[routineOffset:], image[routineOffset+len(routine):]
	if bytes.HasPrefix(padding, routine) {
		if _, err := binary.Decode(encoded, binary.LittleEndian, &transforms); err != nil {
			return err
		}
	} else if len(bytes.Trim(padding, "\x00")) > 0 {
		return fmt.Errorf("the vDSO ends with fewer than %d unused bytes", len(padding))
	}
	entry, err := findSymbol(image, "__vdso_clock_gettime")
	if err != nil {
		return err
	}
	for clockID, previous := range transforms {
		var now unix.Timespec
		if err := unix.ClockGettime(int32(clockID), &now); err != nil {
			return err
		}
		next := transform{Rate: uint64(adjustment.Rate * (1 << rateShift))}
		next.Offset = previous.apply(uint64(now.Nano())) - next.apply(uint64(now.Nano()))
		transforms[clockID] = next
	}
	transforms[unix.CLOCK_REALTIME].Offset += uint64(adjustment.WallClockStep)
	copy(padding, routine)
	image[entry] = jumpOpcode
	binary.LittleEndian.PutUint32(image[entry+1:], uint32(routineOffset-entry-jumpSize))
	_, err = binary.Encode(encoded, binary.LittleEndian, transforms)
	return err
}

func findVDSO(pid int) (start, end int64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return 0, 0, err
	}
	index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname == "[vdso]" })
	if index < 0 {
		return 0, 0, fmt.Errorf("process %d has no vDSO", pid)
	}
	return int64(mappings[index].StartAddr), int64(mappings[index].EndAddr), nil
}

// findSymbol returns the offset of a function in a vDSO image.
func findSymbol(image []byte, name string) (int, error) {
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return 0, fmt.Errorf("parse the vDSO: %w", err)
	}
	symbols, err := file.DynamicSymbols()
	if err != nil {
		return 0, fmt.Errorf("parse the vDSO: %w", err)
	}
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == name })
	if index < 0 || symbols[index].Value+jumpSize > uint64(len(image)) {
		return 0, fmt.Errorf("the vDSO has no function %s", name)
	}
	return int(symbols[index].Value), nil
}

// checkThreadsOutside returns ErrBusy if the program counter of a thread is from start to end. Such a thread could
// combine one reading with two transforms, or continue inside the replaced instruction.
func checkThreadsOutside(pid int, start, end int64) error {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	if err != nil {
		return err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		// The last field is the program counter, or "running" if the thread has not stopped yet.
		text := strings.TrimSpace(string(content))
		counter, err := strconv.ParseInt(text[strings.LastIndex(text, " ")+1:], 0, 64)
		if err != nil || start <= counter && counter < end {
			return ErrBusy
		}
	}
	return nil
}
