package daemon

import (
	"iter"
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

func TestBlockedWriteIsReplacedByACheckpointWithoutRetainedChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, captureCount := memdisk.New(), 0
		w := startDetachedWriter(t, disk)
		w.recaptureCheckpoint = func() iter.Seq[[]byte] {
			captureCount++
			disk.SetFull(false)
			return checkpointOutput.Checkpoint
		}
		w.startWrite(&node.Output{DiskWrite: []byte("block"), RetentionFreeBytes: 1 << 20})
		w.waitForCompletion()
		disk.SetFull(true)
		// The block exceeds the allocated segments.
		w.startWrite(&node.Output{DiskWrite: make([]byte, 4<<20)})
		if isComplete := w.waitForCompletion(); !isComplete || captureCount != 1 {
			t.Errorf("after %d captures, isComplete is %t, expected one checkpoint in place of the write", captureCount, isComplete)
		}
	})
}
