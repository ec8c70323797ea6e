package blocks

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Edit returns the list without the entries whose texts are in removed, and with added at its end. Each removed entry must
// have one of keys.
func (l List) Edit(keys *KeySet, removed map[string]bool, added []Entry) (List, error) {
	builder := NewBuilder(l)
	addUnlessRemoved := func(_ int, entry Entry) error {
		if !removed[string(entry.Text)] {
			builder.Add(entry)
		}
		return nil
	}
	for index := range l {
		var err error
		if _, hasMatch := l[index].search(keys); hasMatch {
			err = l[index : index+1].Visit(addUnlessRemoved)
		} else {
			err = builder.addPrevious(index)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range added {
		builder.Add(entry)
	}
	return builder.Finish(), nil
}

// VisitDifferences passes visit the keys of each entry that one list has more often than the other, in no particular order.
// It decompresses only the blocks in which they differ.
func (l List) VisitDifferences(other List, visit func(keys []Key)) error {
	blockSurpluses := make(map[uint64]int, len(l))
	for index := range l {
		blockSurpluses[l[index].Hash]++
	}
	for index := range other {
		blockSurpluses[other[index].Hash]--
	}
	type difference struct {
		surplus int
		keys    []Key
	}
	differences := map[uint64]difference{}
	for _, list := range []List{l, other} {
		for index := range list {
			surplus := blockSurpluses[list[index].Hash]
			if surplus == 0 {
				continue
			}
			delete(blockSurpluses, list[index].Hash)
			err := list[index : index+1].Visit(func(_ int, entry Entry) error {
				hash := xxh3.Hash(entry.Text)
				differences[hash] = difference{differences[hash].surplus + surplus, slices.Clone(entry.Keys)}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	for _, entry := range differences {
		if entry.surplus != 0 {
			visit(entry.keys)
		}
	}
	return nil
}
