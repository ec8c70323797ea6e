package bench

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// Every cell of every timed read is checked, but most repeat an earlier one byte for byte. The verdict on a cell depends only
// on its encoding, on the tile that listed it, and on whether the read was agreed. A hash of those three therefore stands for
// the check, and only a cell with a new hash is decoded and added to the history.
const (
	// slotsPerKey leaves room for both tiles of a border. A cell that has lost its slot is merely checked again.
	slotsPerKey  = 8
	maxSlotCount = 1 << 25
	// foreignBit marks a cell that the shard cannot check, because it does not write that key.
	foreignBit = 1
)

// checkedCells is a direct-mapped cache of those hashes. Its length is a power of two.
type checkedCells []atomic.Uint64

func newCheckedCells(keyCount int) checkedCells {
	return make(checkedCells, min(1<<bits.Len(uint(slotsPerKey*keyCount)), maxSlotCount))
}

// ReadCellCounts counts the cells in the responses to the timed reads, warm-up included.
type ReadCellCounts struct {
	Count int64 `json:"count"`
	// ForeignCount counts those whose keys the reading shard does not write. It has no history to check them against.
	ForeignCount int64 `json:"foreign_count"`
}

func (c *ReadCellCounts) merge(other ReadCellCounts) {
	c.Count, c.ForeignCount = c.Count+other.Count, c.ForeignCount+other.ForeignCount
}

// checkCells checks each of a read's cells by itself, and records the siblings of an agreed read for the analysis.
func (r *run) checkCells(reader *tile, packs []*sheafv1.Cell, isAgreed bool) {
	seed := uint64(reader.index) << 1
	if isAgreed {
		seed++
	}
	var siblings []observation
	var counts ReadCellCounts
	visitPackedCells(packs, func(encoded []byte) {
		hash := xxh3.HashSeed(encoded, seed) &^ foreignBit
		slot := &r.checkedCells[hash>>1&uint64(len(r.checkedCells)-1)]
		entry := slot.Load()
		if entry&^foreignBit != hash {
			var isForeign bool
			siblings, isForeign = r.checkCell(siblings, reader, encoded)
			entry = hash
			if isForeign {
				entry |= foreignBit
			}
			slot.Store(entry)
		}
		counts.merge(ReadCellCounts{1, int64(entry & foreignBit)})
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ReadCells.merge(counts)
	for index := 0; isAgreed && index < len(siblings); index++ {
		r.history.reads.add(siblings[index])
	}
}

// checkCell appends the siblings of one encoded cell.
func (r *run) checkCell(siblings []observation, reader *tile, encoded []byte) (_ []observation, isForeign bool) {
	listed := new(sheafv1.Cell)
	if err := proto.Unmarshal(encoded, listed); err != nil {
		r.violations.addf("a read at tile %q lists a cell that cannot be decoded: %v", reader.name, err)
		return siblings, false
	}
	firstKey, isOwned := r.firstKeys[listed.Strip]
	if !isOwned {
		return siblings, true
	}
	s := r.getStrip(firstKey)
	if !slices.ContainsFunc(s.members, func(m *member) bool { return m.tile == reader }) {
		r.violations.addf("a read at tile %q lists strip %q, which that tile does not have", reader.name, s.name)
		return siblings, false
	}
	view := stripView{firstKey: firstKey, member: s.getMember(reader)}
	key, exists := r.findKey(view, listed)
	if !exists {
		return siblings, true
	}
	siblings, err := r.appendSiblings(siblings, view, key, listed)
	if err != nil {
		r.violations.addf("%s in a read at tile %q: %v", r.describeKey(key), reader.name, err)
	}
	return siblings, false
}
