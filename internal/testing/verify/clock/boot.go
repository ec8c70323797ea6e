package clock

import (
	"debug/elf"
	"debug/gosym"
	"fmt"
	"os"
	"slices"
)

// bootClockFunction reads CLOCK_BOOTTIME with a system call, which bypasses the vDSO.
const bootClockFunction = "github.com/sarnhold-transit/sheafstore/internal/platform/bootclock.System.ReadBootClock"

var (
	// prologues are the first bytes of bootClockFunction: cmp 16(%r14), %rsp, or lea N(%rsp), %r12 under the race detector.
	prologues = [][4]byte{{0x49, 0x3b, 0x66, 0x10}, {0x4c, 0x8d, 0x64, 0x24}}
	// returnZero fits in the first instruction, so no stopped thread continues inside it: xor %rax, %rax; ret.
	returnZero = [4]byte{0x48, 0x31, 0xc0, 0xc3}
)

// StopBootClock makes CLOCK_BOOTTIME constant in the process until it exits. All of its threads must be stopped.
// A bootclock.Clock then follows the monotonic clock, and never takes the time that Adjust has withheld for a suspend.
// A program without bootClockFunction is left unchanged.
func StopBootClock(pid int) error {
	function, err := findGoFunction(fmt.Sprintf("/proc/%d/exe", pid), bootClockFunction)
	if err != nil || function == nil {
		return err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	var code [len(returnZero)]byte
	if _, err := memory.ReadAt(code[:], int64(function.Entry)); err != nil {
		return err
	}
	if !slices.Contains(prologues, code) && code != returnZero {
		return fmt.Errorf("%s starts with the bytes %x, expected one of %x", bootClockFunction, code, prologues)
	}
	_, err = memory.WriteAt(returnZero[:], int64(function.Entry))
	return err
}

// findGoFunction returns nil if the executable at path lacks the function. It uses the line table, which a stripped executable keeps.
func findGoFunction(path, name string) (*gosym.Func, error) {
	file, err := elf.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lineSection, textSection := file.Section(".gopclntab"), file.Section(".text")
	if file.Type != elf.ET_EXEC || lineSection == nil || textSection == nil {
		return nil, fmt.Errorf("%s is not a position-dependent Go executable", path)
	}
	lineTable, err := lineSection.Data()
	if err != nil {
		return nil, err
	}
	table, err := gosym.NewTable(nil, gosym.NewLineTable(lineTable, textSection.Addr))
	if err != nil {
		return nil, err
	}
	return table.LookupFunc(name), nil
}
