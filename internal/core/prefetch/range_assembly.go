//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange issues one prefetch instruction for each cache line of the byteCount bytes at start.
//
//go:noescape
func loadRange(start unsafe.Pointer, byteCount uintptr)
