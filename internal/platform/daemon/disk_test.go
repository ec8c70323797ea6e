package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// nearlyFullDisk has space for segments, and for a checkpoint only if hasSpace returns true.
type nearlyFullDisk struct {
	*memdisk.Disk
	hasSpace func() bool
}

func (d nearlyFullDisk) Create(name string) (storage.File, error) {
	if strings.HasPrefix(name, "checkpoint-") && !d.hasSpace() {
		return nil, syscall.ENOSPC
	}
	return d.Disk.Create(name)
}

// startDetachedWriter returns a writer whose loop only queues the completions.
func startDetachedWriter(t *testing.T, disk storage.Directory) *diskWriter {
	store, _, err := storage.OpenDirectory(disk, storage.Identity{}, storage.Options{}, nil)
	clustertest.RequireNoError(t, err)
	// A queue that is not empty needs no transport to interrupt.
	loop := &eventLoop{clock: bootclock.New(bootclock.System{}), metrics: newMetrics(), completions: make([]func(*node.Node), 1)}
	w := startDiskWriter(store, loop, slog.New(slog.DiscardHandler))
	w.recaptureCheckpoint = func() iter.Seq[[]byte] { return checkpointOutput.Checkpoint }
	t.Cleanup(func() { clustertest.RequireNoError(t, w.close()) })
	return w
}

func (w *diskWriter) waitForCompletion() (isComplete bool) {
	select {
	case <-w.writeEnds:
		return true
	case <-time.After(time.Minute):
		return false
	}
}

var checkpointOutput = node.Output{DiskWrite: []byte("block"), Checkpoint: slices.Values([][]byte{[]byte("state")})}

func TestPostponedCheckpointSuspendsGrowthAndIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasSpace atomic.Bool
		disk := nearlyFullDisk{memdisk.New(), hasSpace.Load}
		w := startDetachedWriter(t, disk)
		w.startWrite(&checkpointOutput)
		for blockCount := 0; w.waitForCompletion(); blockCount++ {
			if synctest.Wait(); blockCount > 100 {
				t.Fatal("the log keeps growing, expected it to stay within its segment")
			}
			w.startWrite(&node.Output{DiskWrite: make([]byte, 4<<10)})
		}
		if hasSpace.Store(true); !w.waitForCompletion() {
			t.Fatal("the write still waits after space was freed")
		}
		_, err := disk.ReadFile("checkpoint-0000000001")
		clustertest.RequireNoError(t, err)
	})
}

// smallDisk reports freeBytes as its free space. While lacksDescriptors is set, it creates no file.
type smallDisk struct {
	*memdisk.Disk
	freeBytes        uint64
	lacksDescriptors atomic.Bool
}

func (d *smallDisk) HasFreeSpace(byteCount uint64) bool { return byteCount <= d.freeBytes }

func (d *smallDisk) Create(name string) (storage.File, error) {
	if d.lacksDescriptors.Load() {
		return nil, syscall.EMFILE
	}
	return d.Disk.Create(name)
}

func TestCheckpointWithoutDescriptorSuspendsGrowthOnlyOnASmallDisk(t *testing.T) {
	for freeBytes, expectedIsSuspended := range map[uint64]bool{1 << 20: true, 1 << 30: false} {
		synctest.Test(t, func(t *testing.T) {
			disk := &smallDisk{Disk: memdisk.New(), freeBytes: freeBytes}
			w := startDetachedWriter(t, disk)
			disk.lacksDescriptors.Store(true)
			w.startWrite(&checkpointOutput)
			blockCount := 0
			for ; w.waitForCompletion() && blockCount < 100; blockCount++ {
				synctest.Wait()
				w.startWrite(&node.Output{DiskWrite: make([]byte, 4<<10)})
			}
			if isSuspended := blockCount < 100; isSuspended != expectedIsSuspended {
				t.Errorf("%d blocks were appended with %d free bytes, expected a suspension: %t", blockCount, freeBytes, expectedIsSuspended)
			}
			disk.lacksDescriptors.Store(false)
			time.Sleep(time.Minute)
		})
	}
}

func TestBlockThatWouldTakeItsCheckpointsSpaceIsNotAppended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{Disk: memdisk.New(), freeBytes: 1 << 20}
		w := startDetachedWriter(t, disk)
		w.startWrite(&node.Output{DiskWrite: make([]byte, 2<<20), Checkpoint: checkpointOutput.Checkpoint})
		time.Sleep(time.Minute)
		names, _ := disk.List()
		for _, name := range names {
			if content, _ := disk.ReadFile(name); len(content) > 1<<20 {
				t.Errorf("%s has %d bytes, expected the checkpoint to store the block", name, len(content))
			}
		}
	})
}

func TestSetAsideFilesAreDeletedForACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New()
		disk.SetFile("manifest", []byte("damaged"))
		disk.SetFile("damaged-1-notes.txt", nil)
		startDetachedWriter(t, nearlyFullDisk{disk, func() bool {
			_, err := disk.ReadFile("damaged-2-manifest")
			return errors.Is(err, fs.ErrNotExist)
		}}).startWrite(&checkpointOutput)
		time.Sleep(time.Minute)
		actual, _ := disk.List()
		if expected := []string{"checkpoint-0000000001", "damaged-1-notes.txt", "manifest", "segment-0000000001"}; !slices.Equal(actual, expected) {
			t.Errorf("the files are %q, expected %q", actual, expected)
		}
	})
}

func TestBlockedWriteIsStoredOnlyThroughANewCapture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var captureCount atomic.Int32
		disk := nearlyFullDisk{memdisk.New(), func() bool { return captureCount.Load() >= 3 }}
		w := startDetachedWriter(t, disk)
		w.recaptureCheckpoint = func() iter.Seq[[]byte] {
			return slices.Values([][]byte{fmt.Append(nil, "capture ", captureCount.Add(1))})
		}
		for w.startWrite(&checkpointOutput); w.waitForCompletion() && captureCount.Load() == 0; {
			synctest.Wait()
			w.startWrite(&node.Output{DiskWrite: make([]byte, 4<<10)})
		}
		if content, err := disk.ReadFile("checkpoint-0000000001"); err != nil || !strings.Contains(string(content), "capture 3") {
			t.Errorf("the checkpoint is %q with error %v, expected the third capture", content, err)
		}
	})
}

func TestPostponedCheckpointIsReplacedByTheNextCapture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasSpace atomic.Bool
		disk := nearlyFullDisk{memdisk.New(), hasSpace.Load}
		w := startDetachedWriter(t, disk)
		countCompletions := func() int {
			synctest.Wait()
			w.loop.mutex.Lock()
			defer w.loop.mutex.Unlock()
			return len(w.loop.completions)
		}
		w.startWrite(&checkpointOutput)
		initialCount := countCompletions()
		if time.Sleep(2 * recaptureInterval); countCompletions() != initialCount+1 {
			t.Error("the node got no completion, expected the request for another capture")
		}
		w.startWrite(&node.Output{DiskWrite: []byte("block"), Checkpoint: slices.Values([][]byte{[]byte("successor")})})
		w.waitForCompletion()
		hasSpace.Store(true)
		time.Sleep(time.Minute)
		if content, err := disk.ReadFile("checkpoint-0000000001"); err != nil || !strings.Contains(string(content), "successor") {
			t.Errorf("the checkpoint is %q with error %v, expected the second capture", content, err)
		}
	})
}
