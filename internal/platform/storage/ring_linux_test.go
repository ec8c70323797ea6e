package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
)

func TestBlocksAppendedThroughRingAreReplayed(t *testing.T) {
	path, identity := t.TempDir(), Identity{ClusterID: "cluster", NodeName: "n0"}
	var expected, actual [][]byte
	replay := func(block []byte) error { actual = append(actual, bytes.Clone(block)); return nil }
	store, _, err := Open(path, identity, Options{}, replay)
	if err != nil {
		t.Fatal(err)
	}
	if err := store.EnableRing(false); err != nil {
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

// A direct write repeats the end of the records before it, whichever way those were written.
func TestDirectAndCachedAppendsAlternateAcrossRestarts(t *testing.T) {
	path, identity, random := t.TempDir(), Identity{ClusterID: "cluster", NodeName: "n0"}, rand.New(rand.NewPCG(1, 1))
	var expected [][]byte
	directCount := 0
	for range 4 {
		var actual [][]byte
		store, recovery, err := Open(path, identity, Options{}, func(block []byte) error { actual = append(actual, bytes.Clone(block)); return nil })
		if err != nil || recovery != (Recovery{}) || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("Open replayed %d blocks with %+v and error %v, expected the %d appended", len(actual), recovery, err, len(expected))
		}
		if err := store.EnableRing(true); err != nil {
			t.Skip(err, store.Close())
		}
		for range 60 {
			size := 1 + random.IntN(1<<random.IntN(14))
			if remainder := directAlignment - int(store.end.offset+recordHeaderSize)%directAlignment; random.IntN(8) == 0 {
				size = remainder
			}
			block := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, size)
			store.SetRingBypassed(random.IntN(4) == 0)
			if err := store.Append(block); err != nil {
				t.Fatal(err)
			}
			if expected = append(expected, block); store.direct.end == int64(store.end.offset) {
				directCount++
			}
		}
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if directCount == 0 {
		t.Skip("the file system refuses O_DIRECT, so only the fallback was tested")
	}
}

// An open descriptor would keep the space of a segment that a checkpoint has removed.
func TestSegmentSwitchClosesTheDirectDescriptor(t *testing.T) {
	store, _, err := Open(t.TempDir(), Identity{ClusterID: "cluster", NodeName: "n0"}, Options{IsSynchronous: true}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if err := store.EnableRing(true); err != nil {
		t.Skip(err)
	}
	for firstSegment := store.end.segment; store.end.segment == firstSegment; store.SetRingBypassed(true) {
		if err := store.Append(make([]byte, 16<<10)); err != nil {
			t.Fatal(err)
		}
	}
	if store.direct.file != nil {
		t.Error("the first segment is still open for direct I/O, expected it to be closed")
	}
}
