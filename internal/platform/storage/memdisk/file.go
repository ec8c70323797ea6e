package memdisk

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// sectorSize is the unit that the disk writes atomically.
const sectorSize = 512

// file holds its content as the page cache shows it, and the old content of the sectors that differ
// on the disk.
type file struct {
	disk       *Disk
	data       []byte
	syncedSize int
	// dirty sectors are written by the next Sync. failed ones are not: a failed Sync marked them clean.
	// Both are in order of writing, and may hold several versions of a sector.
	dirty, failed []sector
}

type sector struct {
	index int
	// old is nil if the sector held zeros.
	old *[sectorSize]byte
}

var zeroSector [sectorSize]byte

func (f *file) revert(changed sector) {
	copy(f.data[changed.index*sectorSize:], cmp.Or(changed.old, &zeroSector)[:])
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return bytes.NewReader(f.data).ReadAt(data, offset)
}

// ReadStatus gives every file the ID 0.
func (f *file) ReadStatus() (storage.FileStatus, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return storage.FileStatus{Size: uint64(len(f.data))}, nil
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.disk.modify(func() (err error) {
		start := int(offset)
		if len(data) > 0 && f.disk.isFull && start+len(data) > len(f.data) {
			data, err = data[:max(len(f.data)-start, 0)], syscall.ENOSPC
		}
		if len(data) == 0 {
			return err
		}
		if growth := start + len(data) - len(f.data); growth > 0 {
			f.data = append(f.data, make([]byte, growth)...)
		}
		for index := start / sectorSize; index*sectorSize < start+len(data); index++ {
			f.markDirty(index)
		}
		count = copy(f.data[start:], data)
		return err
	})
	return count, err
}

func (f *file) markDirty(index int) {
	f.failed = slices.DeleteFunc(f.failed, func(failed sector) bool {
		if failed.index == index {
			f.dirty = append(f.dirty, failed)
		}
		return failed.index == index
	})
	changed := sector{index: index}
	if old := f.data[index*sectorSize : min((index+1)*sectorSize, len(f.data))]; !bytes.Equal(old, zeroSector[:len(old)]) {
		changed.old = new([sectorSize]byte)
		copy(changed.old[:], old)
	}
	f.dirty = append(f.dirty, changed)
}

func (f *file) Sync() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	err := f.disk.takeFault()
	switch {
	case errors.Is(err, ErrCrashed):
		return err
	case err != nil:
		f.failed = append(f.failed, f.dirty...)
	default:
		f.syncedSize = len(f.data)
	}
	f.dirty = slices.Delete(f.dirty, 0, len(f.dirty))
	return err
}

func (f *file) Close() error { return nil }

// losePower reverts none, all or some of the dirty sectors, and every failed one.
func (f *file) losePower(random *rand.Rand) {
	lossProbability := [...]float64{0, 1, 0.5}[random.IntN(3)]
	for _, dirty := range slices.Backward(f.dirty) {
		if random.Float64() < lossProbability {
			f.revert(dirty)
		}
	}
	for _, failed := range slices.Backward(f.failed) {
		f.revert(failed)
	}
	if random.Float64() < lossProbability {
		f.data = f.data[:f.syncedSize+random.IntN(len(f.data)-f.syncedSize+1)]
	}
	f.dirty, f.failed, f.syncedSize = nil, nil, len(f.data)
}
