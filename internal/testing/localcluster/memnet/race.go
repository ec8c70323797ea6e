//go:build race

package memnet

import "runtime"

// Go 1.26 runs all timers of a synctest bubble in one context of the race detector, also when two goroutines find their
// channel timers due at once. That corrupts the detector, which then aborts (golang/go#78156). One thread rules it out.
// The detector still finds races, since it judges the order that synchronization imposes and not simultaneous accesses.
func init() { runtime.GOMAXPROCS(1) }
