// Package patch shortens a topology file for a cluster that stores most of its overlaps already.
//
// A patch is the file with some runs of overlaps replaced by a JSON string, which names the stored block with exactly those
// entries:
//
//	"overlaps": [
//	  "block:0123456789abcdef",
//	  {"name":"added","tiles":["a","b"],"strips":[{"name":"s"}]},
//	  "block:fedcba9876543210"
//	]
//
// The sender and the store must agree on the boundaries of blocks, so this package also defines those.
package patch

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/zeebo/xxh3"
)

const (
	// meanEntryCount trades the size of an edit, about 5 kB of overlaps, against the compression.
	meanEntryCount = 64
	// MaxBlockBytes ends a block of large entries early.
	MaxBlockBytes = 64 << 10

	referencePrefix = `"block:`
)

// BlockText is the text of a block: each entry, followed by a line break.
type BlockText []byte

// Add appends an entry, and reports whether the block ends after it.
func (b *BlockText) Add(entry []byte) (hasEnded bool) {
	*b = append(append(*b, entry...), '\n')
	return xxh3.Hash(entry)%meanEntryCount == 0 || len(*b) >= MaxBlockBytes
}

// ComputeHash returns the hash that identifies the block.
func (b *BlockText) ComputeHash() uint64 { return xxh3.Hash(*b) }

// Make returns a patch of file for a cluster whose blocks of overlaps have hashes. It parses nothing, and so finds only the overlaps
// that are formatted as by 'sheaf topology get', one on each line.
func Make(file []byte, hashes []uint64) (patch []byte) {
	isStored := make(map[uint64]bool, len(hashes))
	for _, hash := range hashes {
		isStored[hash] = true
	}
	var block BlockText
	copiedBytes, blockStart, offset := 0, 0, 0
	for line := range bytes.Lines(file) {
		start := offset + len(line) - len(bytes.TrimLeft(line, " \t"))
		offset += len(line)
		entry, hasSuccessor := bytes.CutSuffix(bytes.TrimRight(file[start:offset], " \t\r\n"), []byte(","))
		if !bytes.HasPrefix(entry, []byte("{")) || !bytes.HasSuffix(entry, []byte("}")) {
			block = block[:0]
			continue
		}
		if len(block) == 0 {
			blockStart = start
		}
		if !block.Add(entry) && hasSuccessor {
			continue
		}
		if hash := block.ComputeHash(); isStored[hash] {
			patch = fmt.Appendf(append(patch, file[copiedBytes:blockStart]...), `%s%016x"`, referencePrefix, hash)
			copiedBytes = start + len(entry)
		}
		block = block[:0]
	}
	return append(patch, file[copiedBytes:]...)
}

// ParseReference returns the hash of the block that an element of a patch's overlaps names, if it names one.
func ParseReference(element []byte) (hash uint64, isReference bool) {
	digits, hasPrefix := bytes.CutPrefix(element, []byte(referencePrefix))
	if !hasPrefix {
		return 0, false
	}
	hash, err := strconv.ParseUint(string(bytes.TrimSuffix(digits, []byte(`"`))), 16, 64)
	return hash, err == nil
}
