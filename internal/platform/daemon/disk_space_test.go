package daemon

import (
	"testing"
	"testing/synctest"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func TestLackOfRequiredSpaceIsReported(t *testing.T) {
	const freeBytes = 200 << 20
	for requiredBytes, expectedCount := range map[uint64]int{0: 1, freeBytes / 2: 1, freeBytes: 2} {
		synctest.Test(t, func(t *testing.T) {
			w := startDetachedWriter(t, &smallDisk{Disk: memdisk.New(), freeBytes: freeBytes})
			initialCount := len(w.loop.completions)
			w.startWrite(&node.Output{DiskWrite: []byte("block"), RequiredFreeBytes: requiredBytes})
			synctest.Wait()
			if actualCount := len(w.loop.completions) - initialCount; actualCount != expectedCount {
				t.Errorf("the node gets %d inputs for %d required bytes, expected %d", actualCount, requiredBytes, expectedCount)
			}
		})
	}
}
