package blocks

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// A delta builds a list from that of any revision at or above a given one. It has the blocks that are newer, and names each
// run of older ones by its first block, since those have been consecutive in every revision since:
//
//	| (run length: v | Hash: 8 | LinkRevision: v | Literal, if the run length is literalLength) ... | endLength: v | checksum: 8 |
//
//	Literal: | Revision: v | Keys: bytes | Data: bytes |
//
// The run length is stored as the block count plus literalLength. The checksum covers the hashes of all blocks.
const (
	endLength     = 0
	literalLength = 1
)

// Stamp returns the list with the revisions that it has if it replaces previous in revision.
func (l List) Stamp(previous List, revision uint64) List {
	stamped, previousIndexes := slices.Clone(l), previous.indexByHash()
	expectedIndex := 0
	for index := range stamped {
		block := &stamped[index]
		block.Revision, block.LinkRevision = revision, revision
		previousIndex, isKnown := previousIndexes[block.Hash]
		if !isKnown {
			expectedIndex = -1
			continue
		}
		block.Revision = previous[previousIndex].Revision
		if previousIndex == expectedIndex {
			block.LinkRevision = previous[previousIndex].LinkRevision
		}
		expectedIndex = previousIndex + 1
	}
	return stamped
}

func (l List) computeChecksum() uint64 {
	hashes := make([]byte, 0, 8*len(l))
	for index := range l {
		hashes = codec.AppendFixed(hashes, l[index].Hash)
	}
	return xxh3.Hash(hashes)
}

// CountBytes returns about the size of the delta from revision from.
func (l List) CountBytes(from uint64) (size int) {
	const maxOverheadBytes = 48
	for index := range l {
		if from == 0 || l[index].Revision > from {
			size += len(l[index].Keys) + len(l[index].Data) + maxOverheadBytes
		}
	}
	return size
}

// AppendDelta appends what a list at revision from lacks. From 0 that is everything.
func (l List) AppendDelta(buffer []byte, from uint64) []byte {
	for index := 0; index < len(l); {
		block, count := &l[index], 0
		if from != 0 && block.Revision <= from {
			// A LinkRevision is never below its Revision.
			for count = 1; index+count < len(l) && l[index+count].LinkRevision <= from; {
				count++
			}
		}
		buffer = codec.AppendVarints(buffer, uint64(count+literalLength))
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, block.Hash), block.LinkRevision)
		if count == 0 {
			buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendVarints(buffer, block.Revision), block.Keys), block.Data)
		}
		index += max(count, 1)
	}
	return codec.AppendFixed(codec.AppendVarints(buffer, endLength), l.computeChecksum())
}

// ReadDelta returns the list that a delta builds from l. It fails d if l lacks a block, and does not retain its input.
func (l List) ReadDelta(d *codec.Decoder) (next List) {
	indexes := l.indexByHash()
	for length := d.ReadVarint(); length != endLength; length = d.ReadVarint() {
		hash, linkRevision, count := d.ReadFixed(), d.ReadVarint(), length-literalLength
		if count == 0 {
			block := Block{Hash: hash, LinkRevision: linkRevision, Revision: d.ReadVarint()}
			block.Keys = bytes.Clone(d.ReadBytes())
			block.Data = bytes.Clone(d.ReadBytes())
			next = append(next, block)
			continue
		}
		start, isKnown := indexes[hash]
		if !isKnown || count > uint64(len(l)-start) {
			d.Fail()
			return nil
		}
		delete(indexes, hash)
		next = append(next, l[start:start+int(count)]...)
		next[len(next)-int(count)].LinkRevision = linkRevision
	}
	if d.ReadFixed() != next.computeChecksum() {
		d.Fail()
	}
	return next
}
