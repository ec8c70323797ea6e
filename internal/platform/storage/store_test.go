package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

var identity = storage.Identity{ClusterID: "city", NodeName: "n0"}

type blocks [][]byte

func (b *blocks) replay(block []byte) error {
	*b = append(*b, slices.Clone(block))
	return nil
}

func (b blocks) equal(other blocks) bool { return slices.EqualFunc(b, other, bytes.Equal) }

func openDisk(disk *memdisk.Disk) (store *storage.Store, recovery storage.Recovery, replayed blocks, err error) {
	store, recovery, err = storage.OpenDirectory(disk, identity, storage.Options{MinSegmentBytes: 1024, IsSynchronous: true}, replayed.replay)
	return store, recovery, replayed, err
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func makeBlock(random *rand.Rand, maxSize int) []byte {
	block := make([]byte, 1+random.IntN(maxSize))
	for index := range block {
		block[index] = byte(random.Uint32())
	}
	return block
}

func readFiles(t testing.TB, disk *memdisk.Disk) map[string][]byte {
	names, err := disk.List()
	requireNoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		files[name], err = disk.ReadFile(name)
		requireNoError(t, err)
	}
	return files
}

// makeClosedStore returns a store with a checkpoint and several segments, and its blocks.
func makeClosedStore(t testing.TB) (*memdisk.Disk, blocks) {
	disk, random := memdisk.New(), rand.New(rand.NewPCG(1, 1))
	store, _, _, err := openDisk(disk)
	requireNoError(t, err)
	var expected blocks
	for index := range 30 {
		expected = append(expected, makeBlock(random, 150))
		requireNoError(t, store.Append(expected[index]))
		if index == 3 {
			_, err := store.WriteCheckpoint(store.Position(), slices.Values(expected))
			requireNoError(t, err)
		}
	}
	requireNoError(t, store.Close())
	return disk, expected
}

// Every block that was appended or replayed survives any later sequence of crashes, power losses,
// I/O errors and full disks, at any operation, those of Open included.
func TestRandomFaultsLoseNoDurableBlock(t *testing.T) {
	var tornCount, fullCount int
	for seed := range uint64(1500) {
		disk, random := memdisk.New(), rand.New(rand.NewPCG(seed, 0))
		var durable blocks
		var inFlight []byte
		for range 12 {
			disk.EndProcess()
			disk.SetFull(false)
			if random.IntN(2) == 0 {
				disk.LosePower(random)
			}
			[]func(int){disk.CrashAfter, disk.FailAfter}[random.IntN(2)](random.IntN(50))
			store, recovery, replayed, err := openDisk(disk)
			if err != nil {
				continue
			}
			if recovery.Damage != nil || !replayed.equal(durable) && !replayed.equal(append(durable, inFlight)) {
				t.Fatalf("seed %d: replayed %d blocks with damage %v, expected the %d durable ones", seed, len(replayed), recovery.Damage, len(durable))
			}
			tornCount += int(min(recovery.TornBytes, 1))
			durable, inFlight = replayed, nil
			position, checkpoint := store.Position(), durable
			for err == nil || errors.Is(err, storage.ErrDiskFull) {
				if err != nil {
					fullCount++
				}
				disk.SetFull(random.IntN(4) == 0)
				if random.IntN(6) == 0 {
					_, err = store.WriteCheckpoint(position, slices.Values(checkpoint))
					position, checkpoint = store.Position(), durable
					continue
				}
				if inFlight == nil {
					inFlight = makeBlock(random, []int{40, 600, 3000}[random.IntN(3)])
				}
				if err = store.Append(inFlight); err == nil {
					durable, inFlight = append(durable, inFlight), nil
				}
			}
			if store.Append([]byte("late")) == nil {
				t.Fatalf("seed %d: Append succeeded after the fatal error %v", seed, err)
			}
		}
	}
	if tornCount == 0 || fullCount == 0 {
		t.Fatalf("saw %d torn tails and %d full disks, expected both", tornCount, fullCount)
	}
}

func TestShrinkSegmentsFreesSpaceAndSurvivesPowerLossAtAnyOperation(t *testing.T) {
	original, random := memdisk.New(), rand.New(rand.NewPCG(1, 1))
	store, _, _, err := openDisk(original)
	requireNoError(t, err)
	var written blocks
	for range 200 {
		written = append(written, makeBlock(random, 1000))
		requireNoError(t, store.Append(written[len(written)-1]))
	}
	requireNoError(t, store.Close())
	checkpoint := written[:1]
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		disk := original.Clone()
		store, _, _, err := openDisk(disk)
		requireNoError(t, err)
		disk.CrashAfter(operationCount)
		if err = store.ShrinkSegments(); err == nil {
			_, err = store.WriteCheckpoint(store.Position(), slices.Values(checkpoint))
		}
		isComplete = err == nil
		disk.EndProcess()
		disk.LosePower(random)
		_, recovery, replayed, err := openDisk(disk)
		requireNoError(t, err)
		if recovery.Damage != nil || !replayed.equal(checkpoint) && (isComplete || !replayed.equal(written)) {
			t.Fatalf("crash after %d operations: replayed %d blocks with damage %v, expected the log or the checkpoint", operationCount, len(replayed), recovery.Damage)
		}
		if size := len(slices.Concat(slices.Collect(maps.Values(readFiles(t, disk)))...)); isComplete && size > 4<<10 {
			t.Fatalf("the files have %d bytes, expected one least segment and the checkpoint", size)
		}
	}
}

// checkAllOrNothing opens a disk whose files may be damaged, and reports whether Open said so.
func checkAllOrNothing(t *testing.T, description string, disk *memdisk.Disk, expected blocks) bool {
	t.Helper()
	store, recovery, replayed, err := openDisk(disk)
	if err != nil {
		t.Fatalf("%s: %v", description, err)
	}
	if recovery.Damage != nil {
		expected = nil
	}
	if !replayed.equal(expected) {
		t.Fatalf("%s: replayed %d blocks with damage %v, expected %d", description, len(replayed), recovery.Damage, len(expected))
	}
	requireNoError(t, store.Close())
	return errors.Is(recovery.Damage, storage.ErrDamaged)
}

func TestDamageToAnyFileReplaysAllOrNothing(t *testing.T) {
	original, expected := makeClosedStore(t)
	for name, data := range readFiles(t, original) {
		disk := original.Clone()
		requireNoError(t, disk.Remove(name))
		if !checkAllOrNothing(t, "remove "+name, disk, expected) {
			t.Errorf("the loss of %s was not reported", name)
		}
		for offset := range data {
			disk = original.Clone()
			disk.SetFile(name, data[:offset])
			if !checkAllOrNothing(t, fmt.Sprintf("truncate %s at %d", name, offset), disk, expected) {
				t.Fatalf("the truncation of %s at %d was not reported", name, offset)
			}
			disk = original.Clone()
			flipped := slices.Clone(data)
			flipped[offset] ^= 1 << (offset % 8)
			disk.SetFile(name, flipped)
			checkAllOrNothing(t, fmt.Sprintf("flip %s at %d", name, offset), disk, expected)
		}
	}
}

func TestSetAsideFilesAreKeptAndBounded(t *testing.T) {
	disk, _ := makeClosedStore(t)
	for generation := 1; generation <= 5; generation++ {
		disk.SetFile("manifest", []byte("damaged"))
		checkAllOrNothing(t, "damaged manifest", disk, nil)
		files := readFiles(t, disk)
		if name := fmt.Sprintf("damaged-%d-manifest", generation); string(files[name]) != "damaged" {
			t.Fatalf("%s holds %q, expected the damaged content", name, files[name])
		}
		for name := range files {
			if strings.HasPrefix(name, fmt.Sprintf("damaged-%d-", generation-2)) {
				t.Fatalf("%s remains in generation %d", name, generation)
			}
		}
	}
}

func TestCrashWhileSettingAsideReplaysNothing(t *testing.T) {
	original, _ := makeClosedStore(t)
	original.SetFile("checkpoint-0000000001", nil)
	for count := range 30 {
		disk := original.Clone()
		disk.CrashAfter(count)
		_, _, _, _ = openDisk(disk)
		disk.LosePower(rand.New(rand.NewPCG(uint64(count), 0)))
		checkAllOrNothing(t, fmt.Sprint("crash after ", count), disk, nil)
	}
}

func TestAnotherIdentityIsRefusedAndChangesNothing(t *testing.T) {
	for _, other := range []storage.Identity{{ClusterID: "city", NodeName: "n1"}, {ClusterID: "town", NodeName: "n0"}} {
		for _, isManifestDamaged := range []bool{false, true} {
			disk, _ := makeClosedStore(t)
			if isManifestDamaged {
				disk.SetFile("manifest", nil)
			}
			before := readFiles(t, disk)
			if _, _, err := storage.OpenDirectory(disk, other, storage.Options{}, nil); !errors.Is(err, storage.ErrWrongIdentity) {
				t.Errorf("Open as %v returned %v, expected ErrWrongIdentity", other, err)
			}
			if !maps.EqualFunc(before, readFiles(t, disk), bytes.Equal) {
				t.Errorf("Open as %v changed the files", other)
			}
		}
	}
}

func TestFailedCheckpointLeavesNoFile(t *testing.T) {
	disk, expected := makeClosedStore(t)
	store, _, _, err := openDisk(disk)
	requireNoError(t, err)
	before := readFiles(t, disk)
	_, err = store.WriteCheckpoint(store.Position(), func(yield func([]byte) bool) {
		disk.SetFull(true)
		yield(expected[0])
	})
	if !errors.Is(err, storage.ErrDiskFull) || !maps.EqualFunc(before, readFiles(t, disk), bytes.Equal) {
		t.Fatalf("WriteCheckpoint returned %v, expected ErrDiskFull and unchanged files", err)
	}
	requireNoError(t, store.Close())
	checkAllOrNothing(t, "open on a full disk", disk, expected)
}

func TestRealDirectory(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "machine", "n0"), rand.New(rand.NewPCG(2, 2))
	store, _, err := storage.Open(path, identity, storage.Options{}, nil)
	requireNoError(t, err)
	if _, _, err := storage.Open(path, identity, storage.Options{}, nil); !errors.Is(err, storage.ErrLocked) {
		t.Fatalf("the second Open returned %v, expected ErrLocked", err)
	}
	var expected, replayed blocks
	var checkpoint sync.WaitGroup
	for index := range 200 {
		expected = append(expected, makeBlock(random, 50_000))
		requireNoError(t, store.Append(expected[len(expected)-1]))
		if index%10 == 5 {
			checkpoint.Wait()
			expected = blocks{fmt.Append(nil, "checkpoint ", index)}
			position, content := store.Position(), expected[:1]
			checkpoint.Go(func() {
				if _, err := store.WriteCheckpoint(position, slices.Values(content)); err != nil {
					t.Error(err)
				}
			})
		}
	}
	checkpoint.Wait()
	expected = append(expected, bytes.Repeat([]byte("large"), 200_000))
	requireNoError(t, store.Append(expected[len(expected)-1]))
	requireNoError(t, store.Close())

	entries, err := os.ReadDir(path)
	requireNoError(t, err)
	var totalSize int64
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(t, err)
		totalSize += info.Size()
	}
	if totalSize > 3<<20 {
		t.Errorf("the files hold %d bytes after 6 MB of appends, expected checkpoints to free half", totalSize)
	}
	store, _, err = storage.Open(path, identity, storage.Options{}, replayed.replay)
	requireNoError(t, err)
	requireNoError(t, store.Close())
	if !replayed.equal(expected) {
		t.Fatalf("replayed %d blocks, expected %d", len(replayed), len(expected))
	}
}

// Whatever overwrites part of a file, Open replays a prefix of the blocks and leaves a usable store.
func FuzzOpen(f *testing.F) {
	original, expected := makeClosedStore(f)
	files := readFiles(f, original)
	names := slices.Sorted(maps.Keys(files))
	for index := range names {
		f.Add(uint8(index), uint16(12), []byte{255, 255, 255, 255}, false)
		f.Add(uint8(index), uint16(200), make([]byte, 512), true)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte, truncates bool) {
		name := names[int(fileIndex)%len(names)]
		start := int(offset) % len(files[name])
		data := slices.Concat(files[name][:start], patch)
		if !truncates && len(data) < len(files[name]) {
			data = append(data, files[name][len(data):]...)
		}
		disk := original.Clone()
		disk.SetFile(name, data)
		store, _, replayed, err := openDisk(disk)
		requireNoError(t, err)
		if len(replayed) > len(expected) || !replayed.equal(expected[:len(replayed)]) {
			t.Fatalf("the %d replayed blocks are not a prefix of the log", len(replayed))
		}
		requireNoError(t, store.Append([]byte("next")))
		requireNoError(t, store.Close())
		if checkAllOrNothing(t, "reopen", disk, append(replayed, []byte("next"))) {
			t.Fatal("the store is damaged after Open accepted it")
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	store, _, err := storage.Open(b.TempDir(), identity, storage.Options{}, nil)
	requireNoError(b, err)
	block := make([]byte, 1000)
	for b.Loop() {
		requireNoError(b, store.Append(block))
	}
	requireNoError(b, store.Close())
}
