// Package blocks stores a long list of text entries so that a reader decodes only the entries that it needs, and an edit
// changes only the blocks around it.
//
// An entry ends its block if its own hash is a multiple of 64; see package patch. The boundaries therefore depend on the content and
// not on positions, and two lists that differ in one entry share all blocks but one or two. A block is identified by the hash
// of its text.
//
// Each entry has keys, which are stored uncompressed. A search reads all keys, at a few nanoseconds each. A global index would
// be faster, but every edit would change it (journal/decisions/indexed-topology.md).
package blocks

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// Entry is one element of a List.
type Entry struct {
	// Text has no line break, and determines Keys.
	Text []byte
	Keys []Key
}

// Block holds consecutive entries. Its slices are immutable.
type Block struct {
	// Hash is the XXH3 of the entries' texts, each followed by a line break. Data is that text, compressed with Zstandard.
	Hash uint64
	Data []byte
	// Keys is | (count: v | Key: 4 ...) ... |, with one group for each entry.
	Keys []byte
	// The list has had the block since Revision, and directly after its present predecessor since LinkRevision.
	Revision, LinkRevision uint64
}

// List is a list of entries. A list that is shared has no two equal blocks.
type List []Block

const keySize = 4

func appendKeys(buffer []byte, keys []Key) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(keys)))
	for _, key := range keys {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(key))
	}
	return buffer
}

// readKeys reads those of one entry into the memory of buffer.
func readKeys(d *codec.Decoder, buffer []Key) []Key {
	keys := buffer[:0]
	for encoded := d.ReadSlice(keySize * uint64(d.ReadCount(keySize))); len(encoded) > 0; encoded = encoded[keySize:] {
		keys = append(keys, Key(binary.LittleEndian.Uint32(encoded)))
	}
	return keys
}

// ListKeys yields the keys of each entry, in a slice that it reuses.
func (l List) ListKeys() iter.Seq[[]Key] {
	return func(yield func([]Key) bool) {
		var keys []Key
		for index := range l {
			for d := (codec.Decoder{Input: l[index].Keys}); d.HasMore(); {
				keys = readKeys(&d, keys)
				if !yield(keys) {
					return
				}
			}
		}
	}
}

// Visitor receives an entry, which it must not retain, with its index in the list.
type Visitor func(index int, entry Entry) error

// Visit passes every entry to visit, and stops at the first error.
func (l List) Visit(visit Visitor) error { return l.Select(nil, visit) }

// Select is Visit for the entries that have one of keys. It decompresses no other block.
func (l List) Select(keys *KeySet, visit Visitor) error {
	var text []byte
	startIndex := 0
	for index := range l {
		block := &l[index]
		entryCount, hasMatch := block.search(keys)
		if hasMatch {
			var err error
			text, err = decompress(block.Data, text[:0])
			if err == nil {
				err = block.visitEntries(text, startIndex, keys, visit)
			}
			if err != nil {
				return err
			}
		}
		startIndex += entryCount
	}
	return nil
}

// search reports whether an entry has one of keys.
func (b *Block) search(keys *KeySet) (entryCount int, hasMatch bool) {
	for d := (codec.Decoder{Input: b.Keys}); d.HasMore(); entryCount++ {
		for encoded := d.ReadSlice(keySize * d.ReadVarint()); len(encoded) >= keySize && !hasMatch; encoded = encoded[keySize:] {
			hasMatch = keys == nil || keys.Has(Key(binary.LittleEndian.Uint32(encoded)))
		}
	}
	return entryCount, hasMatch || keys == nil
}

func (b *Block) visitEntries(text []byte, index int, selected *KeySet, visit Visitor) error {
	var keys []Key
	for d := (codec.Decoder{Input: b.Keys}); d.HasMore(); {
		keys = readKeys(&d, keys)
		line, rest, isFound := bytes.Cut(text, []byte{'\n'})
		if !isFound {
			return fmt.Errorf("block %016x has fewer entries than keys: %w", b.Hash, codec.ErrMalformed)
		}
		if selected == nil || slices.ContainsFunc(keys, selected.Has) {
			if err := visit(index, Entry{line, keys}); err != nil {
				return err
			}
		}
		text = rest
		index++
	}
	return nil
}

// CountEntries returns the length of the list.
func (l List) CountEntries() (count int) {
	for index := range l {
		entryCount, _ := l[index].search(nil)
		count += entryCount
	}
	return count
}

// HasContentOf reports whether both lists have the same blocks.
func (l List) HasContentOf(other List) bool {
	return slices.EqualFunc(l, other, func(a, b Block) bool { return a.Hash == b.Hash })
}

// indexByHash returns the index of each block.
func (l List) indexByHash() map[uint64]int {
	indexes := make(map[uint64]int, len(l))
	for index := range l {
		indexes[l[index].Hash] = index
	}
	return indexes
}
