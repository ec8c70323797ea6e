package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func TestOpenMakesACopiedDirectoryDurable(t *testing.T) {
	original, expected := makeClosedStore(t)
	for seed := range uint64(20) {
		disk := memdisk.New()
		for name, data := range readFiles(t, original) {
			file, err := disk.Create(name)
			requireNoError(t, err)
			_, err = file.WriteAt(data, 0)
			requireNoError(t, err)
		}
		_, _, _, err := openDisk(disk)
		requireNoError(t, err)
		disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
		if checkAllOrNothing(t, fmt.Sprint("seed ", seed), disk, expected) {
			t.Fatalf("seed %d: the copy is damaged after a power loss, expected Open to have synced it", seed)
		}
	}
}

func TestReplayDoesNotHoldTheDirectoryInMemory(t *testing.T) {
	const blockCount, blockSize = 16, 512 << 10
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	path, block := t.TempDir(), make([]byte, blockSize)
	store, _, err := storage.Open(path, identity, storage.Options{}, nil)
	requireNoError(t, err)
	_, err = store.WriteCheckpoint(store.Position(), slices.Values(slices.Repeat(blocks{block}, blockCount)))
	requireNoError(t, err)
	for range blockCount {
		requireNoError(t, store.Append(block))
	}
	requireNoError(t, store.Close())
	initialBytes, peakBytes, replayedCount := measureHeap(), int64(0), 0
	store, _, err = storage.Open(path, identity, storage.Options{}, func([]byte) error {
		peakBytes, replayedCount = max(peakBytes, measureHeap()-initialBytes), replayedCount+1
		return nil
	})
	requireNoError(t, err)
	requireNoError(t, store.Close())
	if replayedCount != 2*blockCount || peakBytes > 6*blockSize {
		t.Errorf("Open replayed %d blocks with %d bytes, expected %d with at most %d", replayedCount, peakBytes, 2*blockCount, 6*blockSize)
	}
}

// unreadableDisk fails each read that includes one byte of one file.
type unreadableDisk struct {
	*memdisk.Disk
	name   string
	offset int64
	err    error
}

type unreadableFile struct {
	storage.File
	disk *unreadableDisk
}

func (d *unreadableDisk) OpenReadOnly(name string) (storage.File, error) {
	file, err := d.Disk.OpenReadOnly(name)
	if name == d.name {
		file = unreadableFile{file, d}
	}
	return file, err
}

func (d *unreadableDisk) Rename(oldName, newName string) error {
	if oldName == d.name {
		d.name = newName
	}
	return d.Disk.Rename(oldName, newName)
}

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset <= f.disk.offset && f.disk.offset < offset+int64(len(data)) {
		return 0, f.disk.err
	}
	return f.File.ReadAt(data, offset)
}

func TestUnreadableSectorIsDamage(t *testing.T) {
	original, _ := makeClosedStore(t)
	for name, data := range readFiles(t, original) {
		for _, offset := range []int{0, len(data) - 1} {
			for cause, isDamage := range map[error]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EACCES: false, syscall.ENOMEM: false} {
				disk := &unreadableDisk{original.Clone(), name, int64(offset), cause}
				_, recovery, err := storage.OpenDirectory(disk, identity, storage.Options{IsSynchronous: true}, nil)
				if errors.Is(recovery.Damage, storage.ErrDamaged) != isDamage || (err == nil) != isDamage {
					t.Errorf("%v at offset %d of %s gave damage %v and error %v, expected damage: %t", cause, offset, name, recovery.Damage, err, isDamage)
				}
			}
		}
	}
}
