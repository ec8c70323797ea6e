package storage_test

import (
	"encoding/binary"
	"errors"
	"fmt"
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

// runForEachFinalization passes test a closed store of each format below version.Highest, with its blocks, and each higher version.
func runForEachFinalization(t *testing.T, test func(t *testing.T, disk *memdisk.Disk, earlier blocks, target version.Cluster)) {
	for _, versions := range [][2]version.Cluster{{5, 6}, {5, 7}, {6, 7}} {
		t.Run(fmt.Sprint(versions), func(t *testing.T) {
			disk, _ := makeClosedStore(t)
			store, latch, earlier := openWithLatch(t, disk)
			latch.Raise(versions[0])
			earlier = append(earlier, []byte("earlier"))
			requireNoError(t, errors.Join(store.Append(earlier[len(earlier)-1]), store.Close()))
			if actual := readManifestVersion(t, disk); actual != uint32(versions[0]) {
				t.Fatalf("the manifest has version %d, expected %d", actual, versions[0])
			}
			test(t, disk, earlier, versions[1])
		})
	}
}

func TestDirectoryIsMarkedBeforeItsFirstFinalizedBlockUnderEveryFault(t *testing.T) {
	runForEachFinalization(t, checkMarkUnderEveryFault)
}

func checkMarkUnderEveryFault(t *testing.T, original *memdisk.Disk, earlier blocks, target version.Cluster) {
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
				latch.Raise(target)
				disk.CrashAfter(stepCount)
				isInterrupted = write(store) != nil
				disk.LosePower(rand.New(rand.NewPCG(seed, 0)))

				store, latch, replayed := openWithLatch(t, disk)
				requireNoError(t, runAllChecks(store))
				isMarked := readManifestVersion(t, disk) == uint32(target)
				isConsistent := replayed.equal(expected) && isMarked || replayed.equal(earlier) && isInterrupted
				if uint32(latch.GetVersion()) != readManifestVersion(t, disk) || !isConsistent {
					t.Fatalf("%s, crash after %d steps, seed %d: %d of %d blocks remain, the mark is %t and the latch %d",
						name, stepCount, seed, len(replayed), len(expected), isMarked, latch.GetVersion())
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
	if actual := readManifestVersion(t, disk); actual != 7 {
		t.Errorf("the manifest has version %d, expected 7", actual)
	}
}

func TestManifestFromBeforeTheMarkIsDamage(t *testing.T) {
	runForEachFinalization(t, checkEarlierManifestIsDamage)
}

func checkEarlierManifestIsDamage(t *testing.T, disk *memdisk.Disk, _ blocks, target version.Cluster) {
	store, latch, _ := openWithLatch(t, disk)
	unmarked := readFiles(t, disk)["manifest"]
	latch.Raise(target)
	requireNoError(t, store.Append([]byte("f")))
	disk.SetFile("manifest", unmarked)
	if err := store.CheckFiles(); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("CheckFiles returned %v, expected ErrDamaged", err)
	}
}
