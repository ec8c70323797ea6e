package daemon

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

// meteredDisk counts the bytes of checkpoints, and writes them at 10 MB/s.
type meteredDisk struct {
	*memdisk.Disk
	checkpointBytes atomic.Int64
}

type meteredFile struct {
	storage.File
	disk *meteredDisk
}

func (d *meteredDisk) Create(name string) (storage.File, error) {
	file, err := d.Disk.Create(name)
	if err == nil && strings.HasPrefix(name, "checkpoint-") {
		file = meteredFile{file, d}
	}
	return file, err
}

func (f meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / 10e6)
	f.disk.checkpointBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func TestCopiedLogMakesNoCheckpointUrgent(t *testing.T) {
	const blockCount, maxPacedBytesPerSecond = 40, 3 << 20
	for entryType, isPacingExpected := range map[stored.EntryType]bool{stored.EntryStage: true, stored.EntryAppend: false} {
		synctest.Test(t, func(t *testing.T) {
			disk := &meteredDisk{Disk: memdisk.New()}
			w := startDetachedWriter(t, disk)
			block := (&stored.Entry{Type: entryType, Data: make([]byte, 256<<10)}).AppendFrame(nil)
			output := node.Output{DiskWrite: block, RequiredFreeBytes: 1, Checkpoint: slices.Values(slices.Repeat([][]byte{block}, blockCount))}
			for range blockCount {
				w.startWrite(&output)
				output.Checkpoint = nil
				time.Sleep(time.Second / blockCount)
			}
			if byteCount := disk.checkpointBytes.Load(); byteCount <= maxPacedBytesPerSecond != isPacingExpected {
				t.Errorf("beside entries of type %d, the checkpoint grew by %d bytes in 1 s, expected pacing to be %t", entryType, byteCount, isPacingExpected)
			}
		})
	}
}
