package storage_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func TestScrubVerifiesALargeBlockInPieces(t *testing.T) {
	const blockBytes = 1<<20 + 17
	disk := memdisk.New()
	store, _, _, err := openDisk(disk)
	requireNoError(t, err)
	_, err = store.WriteCheckpoint(store.Position(), slices.Values([][]byte{bytes.Repeat([]byte("c"), blockBytes), []byte("last")}))
	requireNoError(t, errors.Join(err, store.Append(bytes.Repeat([]byte("s"), blockBytes)), store.Append([]byte("last"))))
	var largestReadBytes uint64
	requireNoError(t, store.VerifyBlocks(false, func(byteCount uint64) error {
		largestReadBytes = max(largestReadBytes, byteCount)
		return nil
	}))
	if largestReadBytes > blockBytes/4 {
		t.Errorf("the largest read has %d bytes, expected at most a quarter of the block's %d", largestReadBytes, blockBytes)
	}
	damageCount := 0
	for name, data := range readFiles(t, disk) {
		start := max(bytes.Index(data, []byte(strings.Repeat("c", 100))), bytes.Index(data, []byte(strings.Repeat("s", 100))))
		if start < 0 {
			continue
		}
		flipped := slices.Clone(data)
		flipped[start+blockBytes-2] ^= 1
		for _, damaged := range [][]byte{flipped, data[:start+blockBytes/2]} {
			clone := disk.Clone()
			reopened, _, _, err := openDisk(clone)
			requireNoError(t, err)
			clone.SetFile(name, damaged)
			if err := reopened.VerifyBlocks(false, nil); !errors.Is(err, storage.ErrDamaged) {
				t.Errorf("%s with %d bytes gives the error %v, expected ErrDamaged", name, len(damaged), err)
			}
			damageCount++
		}
	}
	if damageCount != 4 {
		t.Errorf("%d damaged files were checked, expected 4", damageCount)
	}
}
