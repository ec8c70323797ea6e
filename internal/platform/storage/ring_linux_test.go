package storage

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBlocksAppendedThroughRingAreReplayed(t *testing.T) {
	path, identity := t.TempDir(), Identity{ClusterID: "cluster", NodeName: "n0"}
	var expected, actual [][]byte
	replay := func(block []byte) error { actual = append(actual, bytes.Clone(block)); return nil }
	store, _, err := Open(path, identity, Options{}, replay)
	if err != nil {
		t.Fatal(err)
	}
	if err := store.EnableRing(); err != nil {
		t.Skip(err, store.Close())
	}
	for index := range 40 { // spans several segments, and both sides of maxCopiedBlockBytes
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, 1<<(index%20)))
		if err := store.Append(expected[index]); err != nil {
			t.Fatal(err)
		}
	}
	if err := store.Close(); err != nil {
		t.Fatal(err)
	}
	if store, _, err = Open(path, identity, Options{}, replay); err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("replayed %d blocks that differ from the %d appended", len(actual), len(expected))
	}
}

func TestRingReportsWriteErrors(t *testing.T) {
	r, err := openRing()
	if err != nil {
		t.Skip(err)
	}
	defer r.close()
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	if _, err := r.writeDurably(full.Fd(), []byte("block"), 0); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EOPNOTSUPP) {
		t.Errorf("writing to /dev/full returned %v, expected ENOSPC or EOPNOTSUPP", err)
	}
}

// The kernel releases the lock of a killed process while a direct write through io_uring is outstanding.
func TestRingWritesThroughThePageCache(t *testing.T) {
	store, _, err := Open(t.TempDir(), Identity{ClusterID: "cluster", NodeName: "n0"}, Options{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if err := store.EnableRing(); err != nil {
		t.Skip(err)
	}
	err = store.Append([]byte("block"))
	descriptors, listErr := os.ReadDir("/proc/self/fd")
	if err = errors.Join(err, listErr); err != nil {
		t.Fatal(err)
	}
	for _, entry := range descriptors {
		descriptor, _ := strconv.Atoi(entry.Name())
		if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0); err == nil && flags&unix.O_DIRECT != 0 {
			t.Errorf("descriptor %d has O_DIRECT, expected only buffered writes", descriptor)
		}
	}
}

func TestAppendsThatAlternateRingAndThreadSurviveRestarts(t *testing.T) {
	path := t.TempDir()
	var expected [][]byte
	for restartCount := range 7 {
		var actual [][]byte
		store, recovery, err := Open(path, Identity{ClusterID: "cluster", NodeName: "n0"}, Options{MinSegmentBytes: 8192}, func(block []byte) error {
			actual = append(actual, bytes.Clone(block))
			return nil
		})
		if err != nil || recovery != (Recovery{}) || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("restart %d replayed %d blocks with %+v and the error %v, expected the %d appended", restartCount, len(actual), recovery, err, len(expected))
		}
		if err := store.EnableRing(); err != nil {
			t.Skip(err, store.Close())
		}
		// An odd count makes successive processes begin on different paths. Most records share a page with the previous one.
		for range 15 {
			index := len(expected)
			expected = append(expected, bytes.Repeat([]byte{byte(index + 1)}, 1+index*977%5000))
			store.SetRingBypassed(index%2 == 0)
			if err := store.Append(expected[index]); err != nil {
				t.Fatal(err)
			}
		}
		store.isSealed = restartCount%3 != 0 // A killed process leaves no seal.
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
