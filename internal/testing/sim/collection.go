package sim

import "runtime/debug"

// CollectGarbageLessOften is for the TestMain of a package that only simulates. Its live heap is small, so the default
// setting spends a third of the CPU time on collections. The limit is for the few tests with a large heap.
func CollectGarbageLessOften() {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(4 << 30)
}
