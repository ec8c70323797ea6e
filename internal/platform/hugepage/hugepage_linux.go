// Package hugepage lets the Go heap grow into transparent huge pages.
//
// A node's cells and overlaps are far larger than the TLB's reach with 4 KiB pages, and in a virtual
// machine each miss walks two page tables. Where the kernel's policy is "madvise", a heap gets huge
// pages only on request, and the Go runtime never asks (journal/decisions/packed-node.md).
package hugepage

import (
	"bytes"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// chunkBytes bounds what the runtime clears, and so makes resident, when a chunk overlaps used memory.
const chunkBytes = 16 << 20

// ReserveHeap extends the heap's address space by about totalBytes, and requests huge pages for all
// of that but the first smallPageBytes. The runtime fills its heap from the lowest address and never
// unmaps it, so a small heap stays on small pages. No memory becomes resident until it is used.
//
// It returns the Prefaulter of the huge pages. It does nothing, and returns nil, if the kernel needs no
// request or would refuse it, or if address space is limited.
func ReserveHeap(totalBytes, smallPageBytes int) *Prefaulter {
	if !canReserve() {
		return nil
	}
	gcPercent := debug.SetGCPercent(-1)
	var chunks [][]byte
	for offset := 0; offset < totalBytes; offset += chunkBytes {
		chunk := make([]byte, chunkBytes)
		if chunks = append(chunks, chunk); offset >= smallPageBytes {
			_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // After a failure the chunk has small pages.
		}
	}
	start, end := uintptr(unsafe.Pointer(&chunks[smallPageBytes/chunkBytes][0])), uintptr(unsafe.Pointer(&chunks[len(chunks)-1][0]))+chunkBytes
	debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
	return newPrefaulter(start, end)
}

func canReserve() bool {
	// A file that cannot be read matches neither setting.
	policy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommitMode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	isStrict := bytes.HasPrefix(overcommitMode, []byte("2"))
	return bytes.Contains(policy, []byte("[madvise]")) && !isStrict && isUnlimited(unix.RLIMIT_AS) && isUnlimited(unix.RLIMIT_DATA) && !isRaceBuild
}

func isUnlimited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) == nil && limit.Cur == unix.RLIM_INFINITY
}
