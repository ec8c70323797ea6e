package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func TestConversionIsAtomicUnderEveryFault(t *testing.T) {
	t.Run("format 2", func(t *testing.T) { checkConversion(t, 2, storage.Identity{ClusterID: "line", NodeName: "n003"}) })
	t.Run("format 3", func(t *testing.T) { checkConversion(t, 3, storage.Identity{ClusterID: "line", NodeName: "n003"}) })
}

func TestFormat1IsRefusedAndUnchanged(t *testing.T) {
	disk, err := memdisk.Load(os.DirFS("../../../test/testdata/format-1/nodes/n0"))
	requireNoError(t, err)
	expected := readFiles(t, disk)
	_, _, err = storage.OpenDirectory(disk, storage.Identity{ClusterID: "example", NodeName: "n0"}, storage.Options{}, nil)
	if !errors.Is(err, storage.ErrUnsupportedFormat) || !maps.EqualFunc(expected, readFiles(t, disk), bytes.Equal) {
		t.Fatalf("Open returned %v, expected ErrUnsupportedFormat and unchanged files", err)
	}
}

func checkConversion(t *testing.T, version int, identity storage.Identity) {
	original, err := memdisk.Load(os.DirFS(fmt.Sprintf("../../../test/testdata/format-%d/nodes/%s", version, identity.NodeName)))
	requireNoError(t, err)
	originalFiles := readFiles(t, original)
	options := storage.Options{IsSynchronous: true}
	open := func(disk *memdisk.Disk, options storage.Options) (replayed blocks, recovery storage.Recovery, err error) {
		defer disk.EndProcess()
		_, recovery, err = storage.OpenDirectory(disk, identity, options, replayed.replay)
		return replayed, recovery, err
	}
	original.SetFull(true)
	if _, _, err := open(original, options); !errors.Is(err, storage.ErrDiskFull) || !maps.EqualFunc(originalFiles, readFiles(t, original), bytes.Equal) {
		t.Fatalf("Open on a full disk returned %v, expected ErrDiskFull and unchanged files", err)
	}
	expected, recovery, err := open(original.Clone(), options)
	if err != nil || !recovery.IsConverted || len(expected) == 0 {
		t.Fatalf("Open replayed %d blocks and returned %+v and %v, expected a conversion", len(expected), recovery, err)
	}

	for count, isInterrupted := 0, true; isInterrupted; count++ {
		for seed := range uint64(20) {
			disk := original.Clone()
			[]func(int){disk.CrashAfter, disk.FailAfter}[seed%2](count)
			_, _, err := open(disk, options)
			isInterrupted = err != nil
			if seed >= 2 {
				disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
			}
			// While the manifest is unchanged, the previous release must find all of its files.
			files := readFiles(t, disk)
			for name, content := range originalFiles {
				if bytes.Equal(files["manifest"], originalFiles["manifest"]) && !bytes.Equal(files[name], content) {
					t.Fatalf("fault after %d steps, seed %d: %s changed before the manifest", count, seed, name)
				}
			}
			if replayed, recovery, err := open(disk, options); err != nil || recovery.Damage != nil || !replayed.equal(expected) {
				t.Fatalf("fault after %d steps, seed %d: replayed %d blocks with %+v and %v, expected %d", count, seed, len(replayed), recovery, err, len(expected))
			}
			if files := readFiles(t, disk); len(files) != 3 {
				t.Fatalf("fault after %d steps, seed %d: %d files remain, expected a manifest, a checkpoint and a segment", count, seed, len(files))
			}
		}
	}
}
