package hugepage

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPrefaulterStaysAheadOfGrowthAndWithinTheGoal(t *testing.T) {
	const heapStart = 1 << 30
	p := &Prefaulter{heapStart: heapStart, start: heapStart + 96<<20, end: heapStart + 1024<<20}
	// Sizes and addresses are in MiB from heapStart.
	for _, step := range []struct {
		name                       string
		retained, goal, start, end uintptr
	}{
		{"a small heap", 20, 32, 0, 0},
		{"growth towards the huge pages", 30, 400, 96, 130},
		{"steady growth", 40, 400, 130, 140},
		{"no growth", 40, 400, 0, 0},
		{"a burst", 140, 400, 140, 396},
		{"the goal", 300, 400, 396, 450},
		{"released memory", 100, 400, 0, 0},
		{"slow growth after the release", 101, 400, 100, 116},
		{"the end of the reservation", 1000, 2000, 1000, 1024},
	} {
		start, end := p.takeRange(step.retained<<20, step.goal<<20, sampleInterval)
		if start >= end {
			start, end = heapStart, heapStart
		}
		if start, end = (start-heapStart)>>20, (end-heapStart)>>20; start != step.start || end != step.end {
			t.Fatalf("%s: the range is %d to %d MiB, expected %d to %d", step.name, start, end, step.start, step.end)
		}
	}
}

func TestPrefaulterRejectsARangeLargerThanTheHeap(t *testing.T) {
	if newPrefaulter(1<<30, 1<<40) != nil {
		t.Fatal("a range of 1 TiB has a prefaulter, expected nil")
	}
}

func TestWorkerMakesPagesResidentAndKeepsTheirContent(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	memory[0] = 7
	start := uintptr(unsafe.Pointer(&memory[0]))
	p := &Prefaulter{pages: make(chan uintptr, 2)}
	p.pages <- start
	p.pages <- start + hugePageBytes
	p.populatePages()
	residency := make([]byte, len(memory)/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if residency[len(residency)/2]&1 == 0 {
		t.Fatal("the second huge page is not resident")
	}
	if memory[0] != 7 {
		t.Fatalf("the first byte is %d, expected 7", memory[0])
	}
}
