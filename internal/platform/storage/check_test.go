package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func runAllChecks(store *storage.Store) error {
	return errors.Join(store.CheckFiles(), store.VerifyBlocks(true, func(uint64) error { return nil }))
}

func TestChecksFindAndRewriteRepairsAllThatOpenRejects(t *testing.T) {
	original, expected := makeClosedStore(t)
	for name, data := range readFiles(t, original) {
		for offset := 0; offset < len(data); offset += 29 { // less than the size of a record header
			flipped := slices.Clone(data)
			flipped[offset] ^= 1
			for _, damaged := range [][]byte{flipped, data[:offset]} {
				disk, description := original.Clone(), fmt.Sprintf("%s with %d bytes, damaged at %d", name, len(damaged), offset)
				store, _, _, err := openDisk(disk)
				requireNoError(t, err)
				disk.SetFile(name, damaged)
				if isRejected := checkAllOrNothing(t, description, disk.Clone(), expected); !isRejected {
					continue
				}
				if err := runAllChecks(store); !errors.Is(err, storage.ErrDamaged) {
					t.Fatalf("%s: the checks returned %v, expected ErrDamaged", description, err)
				}
				_, err = store.RewriteFiles(slices.Values(expected))
				requireNoError(t, errors.Join(err, runAllChecks(store)))
				if checkAllOrNothing(t, description, disk.Clone(), expected) {
					t.Fatalf("%s: the damage remains after RewriteFiles", description)
				}
			}
		}
	}
}

func TestCheckFilesFindsLostFiles(t *testing.T) {
	const segment = "/segment-0000000001"
	for name, test := range map[string]struct {
		inject   func(path, oldCopy string) error
		expected error
	}{
		"deleted directory": {func(path, _ string) error { return os.RemoveAll(path) }, storage.ErrDirectoryLost},
		"renamed directory": {func(path, _ string) error { return os.Rename(path, path+".moved") }, storage.ErrDirectoryLost},
		"replaced directory": {func(path, oldCopy string) error {
			return errors.Join(os.Rename(path, path+".moved"), os.Rename(oldCopy, path))
		}, storage.ErrDirectoryLost},
		"deleted manifest": {func(path, _ string) error { return os.Remove(path + "/manifest") }, storage.ErrDamaged},
		"deleted segment":  {func(path, _ string) error { return os.Remove(path + segment) }, storage.ErrDamaged},
		"segment replaced by an equal copy": {func(path, _ string) error {
			data, err := os.ReadFile(path + segment)
			return errors.Join(err, os.Remove(path+segment), os.WriteFile(path+segment, data, 0o600))
		}, storage.ErrDamaged},
		"segment overwritten by an old copy": {func(path, oldCopy string) error {
			data, err := os.ReadFile(oldCopy + segment)
			return errors.Join(err, os.WriteFile(path+segment, data, 0o600))
		}, storage.ErrDamaged},
	} {
		path := filepath.Join(t.TempDir(), "n0")
		store, _, err := storage.Open(path, identity, storage.Options{}, nil)
		requireNoError(t, err)
		requireNoError(t, errors.Join(os.CopyFS(path+".copy", os.DirFS(path)), store.Append([]byte("block")), store.CheckFiles(), test.inject(path, path+".copy")))
		if err := store.CheckFiles(); !errors.Is(err, test.expected) {
			t.Errorf("%s: CheckFiles returned %v, expected %v", name, err, test.expected)
		}
		requireNoError(t, store.Close())
	}
}

func TestChecksPassBesideAppendsAndCheckpoints(t *testing.T) {
	store, _, err := storage.Open(t.TempDir(), identity, storage.Options{MinSegmentBytes: 4096}, nil)
	requireNoError(t, err)
	var isDone atomic.Bool
	var checker sync.WaitGroup
	checker.Go(func() {
		for !isDone.Load() {
			if err := runAllChecks(store); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for index := 1; index <= 100 && err == nil; index++ {
		block := bytes.Repeat([]byte{byte(index)}, 50*index)
		if err = store.Append(block); err == nil && index%7 == 0 {
			_, err = store.WriteCheckpoint(store.Position(), slices.Values(blocks{block}))
		}
	}
	isDone.Store(true)
	checker.Wait()
	requireNoError(t, errors.Join(err, store.Close()))
}

func TestUncachedScrubFindsEverySectorThatOpenRejects(t *testing.T) {
	original, _ := makeClosedStore(t)
	for name, data := range readFiles(t, original) {
		for _, offset := range []int{0, len(data) / 2, len(data) - 1} {
			disk := &unreadableDisk{Disk: original.Clone(), offset: int64(offset), err: syscall.EIO}
			store, _, err := storage.OpenDirectory(disk, identity, storage.Options{IsSynchronous: true}, func([]byte) error { return nil })
			requireNoError(t, err)
			disk.name = name
			_, recovery, err := storage.OpenDirectory(&unreadableDisk{disk.Clone(), name, disk.offset, disk.err}, identity, storage.Options{IsSynchronous: true}, func([]byte) error { return nil })
			requireNoError(t, err)
			if err := store.VerifyBlocks(true, func(uint64) error { return nil }); errors.Is(err, storage.ErrDamaged) != (recovery.Damage != nil) {
				t.Errorf("EIO at offset %d of %s gave %v, expected the verdict of Open, %v", offset, name, err, recovery.Damage)
			}
		}
	}
}

// deletingDisk deletes every file before one call of Open or Rename: the one that takes countdown to 0.
type deletingDisk struct {
	*memdisk.Disk
	countdown int
}

func (d *deletingDisk) deleteFilesIfDue() {
	if d.countdown--; d.countdown == 0 {
		names, _ := d.List()
		for _, name := range names {
			_ = d.Remove(name) // No fault is set.
		}
	}
}

func (d *deletingDisk) Open(name string) (storage.File, error) {
	d.deleteFilesIfDue()
	return d.Disk.Open(name)
}

func (d *deletingDisk) Rename(oldName, newName string) error {
	d.deleteFilesIfDue()
	return d.Disk.Rename(oldName, newName)
}

func TestFilesDeletedDuringAnAllocationOrCheckpointAreRewritten(t *testing.T) {
	// An allocation opens and renames a file, and the checkpoint renames one.
	for countdown := 1; countdown <= 3; countdown++ {
		disk, expected := &deletingDisk{Disk: memdisk.New()}, blocks{bytes.Repeat([]byte{1}, 600)}
		store, _, err := storage.OpenDirectory(disk, identity, storage.Options{MinSegmentBytes: 1024, IsSynchronous: true}, nil)
		requireNoError(t, err)
		disk.countdown = countdown
		requireNoError(t, store.Append(expected[0]))
		if disk.countdown > 0 {
			if _, err := store.WriteCheckpoint(store.Position(), slices.Values(expected)); !storage.IsRetryable(err) {
				t.Fatalf("WriteCheckpoint returned %v, expected a retryable error", err)
			}
		}
		if err := store.CheckFiles(); !errors.Is(err, storage.ErrDamaged) {
			t.Fatalf("countdown %d: CheckFiles returned %v, expected ErrDamaged", countdown, err)
		}
		_, err = store.RewriteFiles(slices.Values(expected))
		requireNoError(t, errors.Join(err, runAllChecks(store)))
		if checkAllOrNothing(t, "after RewriteFiles", disk.Clone(), expected) {
			t.Fatalf("countdown %d: the damage remains after RewriteFiles", countdown)
		}
	}
}

// fillingDisk becomes full at the call of Create that takes countdown to 0.
type fillingDisk struct {
	*memdisk.Disk
	countdown int
}

func (d *fillingDisk) Create(name string) (storage.File, error) {
	if d.countdown--; d.countdown == 0 {
		d.SetFull(true)
	}
	return d.Disk.Create(name)
}

func TestRewriteFilesOnAFullDiskKeepsEveryBlock(t *testing.T) {
	original, stored := makeClosedStore(t)
	// RewriteFiles creates a segment, a manifest, a checkpoint and a manifest.
	for countdown := 1; countdown <= 4; countdown++ {
		for _, appendsBeforeRetry := range []bool{false, true} {
			disk, expected := &fillingDisk{Disk: original.Clone()}, slices.Clone(stored)
			store, _, err := storage.OpenDirectory(disk, identity, storage.Options{MinSegmentBytes: 1024, IsSynchronous: true}, func([]byte) error { return nil })
			requireNoError(t, err)
			checkBlocks := func(step string) {
				description := fmt.Sprintf("full at file %d, appendsBeforeRetry %t, after %s", countdown, appendsBeforeRetry, step)
				if checkAllOrNothing(t, description, disk.Clone(), expected) {
					t.Fatalf("%s: the store is damaged", description)
				}
			}
			appendBlock := func() {
				expected = append(expected, bytes.Repeat([]byte{byte(len(expected))}, 700))
				requireNoError(t, store.Append(expected[len(expected)-1]))
				checkBlocks("Append")
			}
			disk.countdown = countdown
			for range 2 {
				if _, err := store.RewriteFiles(slices.Values(expected)); !errors.Is(err, storage.ErrDiskFull) {
					t.Fatalf("full at file %d: RewriteFiles returned %v, expected ErrDiskFull", countdown, err)
				}
				checkBlocks("a failed RewriteFiles")
			}
			disk.SetFull(false)
			for index := 0; appendsBeforeRetry && index < 8; index++ {
				appendBlock()
			}
			_, err = store.RewriteFiles(slices.Values(expected))
			requireNoError(t, errors.Join(err, runAllChecks(store)))
			appendBlock()
		}
	}
}
