package storage_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func openWithLatch(t *testing.T, disk *memdisk.Disk) (store *storage.Store, latch *version.Latch, replayed blocks) {
	t.Helper()
	latch = version.NewLatch()
	options := storage.Options{MinSegmentBytes: 1024, IsSynchronous: true, Finalization: latch}
	store, recovery, err := storage.OpenDirectory(disk, identity, options, replayed.replay)
	requireNoError(t, errors.Join(err, recovery.Damage))
	return store, latch, replayed
}

func readManifestVersion(t *testing.T, disk *memdisk.Disk) uint32 {
	return binary.LittleEndian.Uint32(readFiles(t, disk)["manifest"][len("SHEAFLOG"):])
}

func TestDirectoryKeepsFormat5WhileTheLatchIsNotSet(t *testing.T) {
	disk, _ := makeClosedStore(t)
	if _, latch, _ := openWithLatch(t, disk); latch.IsSet() || readManifestVersion(t, disk) != 5 {
		t.Errorf("the latch is %t and the manifest has version %d, expected false and 5", latch.IsSet(), readManifestVersion(t, disk))
	}
}

func TestDirectoryIsMarkedBeforeItsFirstFinalizedBlockUnderEveryFault(t *testing.T) {
	original, earlier := makeClosedStore(t)
	expected := append(slices.Clone(earlier), []byte("finalized"))
	writes := map[string]func(*storage.Store) error{
		"Append": func(store *storage.Store) error { return store.Append(expected[len(earlier)]) },
		"RewriteFiles": func(store *storage.Store) error {
			_, err := store.RewriteFiles(slices.Values(expected))
			return err
		},
	}
	for name, write := range writes {
		for stepCount, isInterrupted := 0, true; isInterrupted; stepCount++ {
			for seed := range uint64(10) {
				disk := original.Clone()
				store, latch, _ := openWithLatch(t, disk)
				latch.Set()
				disk.CrashAfter(stepCount)
				isInterrupted = write(store) != nil
				disk.LosePower(rand.New(rand.NewPCG(seed, 0)))

				store, latch, replayed := openWithLatch(t, disk)
				requireNoError(t, runAllChecks(store))
				isMarked := readManifestVersion(t, disk) == 6
				isConsistent := replayed.equal(expected) && isMarked || replayed.equal(earlier) && isInterrupted
				if latch.IsSet() != isMarked || !isConsistent {
					t.Fatalf("%s, crash after %d steps, seed %d: %d of %d blocks remain, the mark is %t and the latch %t",
						name, stepCount, seed, len(replayed), len(expected), isMarked, latch.IsSet())
				}
			}
		}
	}
}

func TestFullDiskDelaysTheMarkAndTheBlock(t *testing.T) {
	disk, _ := makeClosedStore(t)
	store, latch, _ := openWithLatch(t, disk)
	latch.Set()
	disk.SetFull(true)
	if err := store.Append([]byte("finalized")); !errors.Is(err, storage.ErrDiskFull) {
		t.Fatalf("Append returned %v, expected ErrDiskFull", err)
	}
	disk.SetFull(false)
	requireNoError(t, store.Append([]byte("finalized")))
	if actual := readManifestVersion(t, disk); actual != 6 {
		t.Errorf("the manifest has version %d, expected 6", actual)
	}
}

func TestManifestFromBeforeTheMarkIsDamage(t *testing.T) {
	disk, _ := makeClosedStore(t)
	store, latch, _ := openWithLatch(t, disk)
	unmarked := readFiles(t, disk)["manifest"]
	latch.Set()
	requireNoError(t, store.Append([]byte("f")))
	disk.SetFile("manifest", unmarked)
	if err := store.CheckFiles(); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("CheckFiles returned %v, expected ErrDamaged", err)
	}
}
