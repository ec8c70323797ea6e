package format1_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/format1"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// readFixtureBlocks returns the blocks of a directory that a node of stored format 1 has written.
func readFixtureBlocks(f *testing.F) (blocks [][]byte) {
	path := f.TempDir()
	if err := os.CopyFS(path, os.DirFS("../../../test/testdata/format-1-killed/nodes/n1")); err != nil {
		f.Fatal(err)
	}
	store, err := storage.OpenStopped(path)
	if err != nil {
		f.Fatal(err)
	}
	defer store.Close()
	err = store.VisitBlocks(func(block []byte) error {
		blocks = append(blocks, bytes.Clone(block))
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
	return blocks
}

// FuzzDecode requires an error or a consistent replica, and no panic, for any input.
func FuzzDecode(f *testing.F) {
	f.Add(bytes.Join(readFixtureBlocks(f)[:20], nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		directory := format1.Directory{}
		if directory.Replay(data) != nil {
			clear(directory)
		}
		if frozen, err := format1.DecodeFrozen(data); err == nil {
			directory[1] = frozen
		}
		for owner, replica := range directory {
			if replica.End-replica.Start != uint64(len(replica.Log)) {
				t.Errorf("the log of node %x has %d bytes, expected those of [%d, %d)", owner, len(replica.Log), replica.Start, replica.End)
			}
			_ = format1.SplitLog(map[cell.TileID][]byte{}, replica.Log)
		}
	})
}

func TestFrozenReplicaWithoutNoncesIsDecoded(t *testing.T) {
	const incarnation, count, generation, start, end, backupCount = 1, 0, 0, 4, 6, 0
	replica, err := format1.DecodeFrozen(append(codec.AppendVarints(nil, incarnation, count, generation, start, end, backupCount), "ab"...))
	if err != nil || string(replica.Log) != "ab" {
		t.Errorf("DecodeFrozen returned %+v and %v, expected the log \"ab\"", replica, err)
	}
}
