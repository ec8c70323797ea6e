package cut

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A write's record names only the live writes that it supersedes, and relies on the earlier records for the dead ones. A tail's
// learned cells are left out, which can break that chain:
//
//	B writes v1                    in B's prefix
//	C deletes it, and A learns so  after C's tail, and in A's
//	A writes v2                    its record names only C's delete
//
// The snapshot would list v1 beside v2. An own write therefore also brings the latest earlier register of its tile in which it leaves
// no write live. That need not be the last one: a learned write can precede it in the log and still be concurrent with it.

// tailChanges holds the cells that a tail has changed.
type tailChanges map[*section.Cell]*tailCell

type tailCell struct {
	// prefix is the register at the end of the prefix, and own the join of the tile's writes since then with all that they supersede.
	prefix, own cell.Register
	// earlier holds the registers that the cell has had and that own does not include yet, oldest first.
	earlier []cell.Register
}

func (changes tailChanges) observeRecord(record *stored.Record, updates []section.Update) {
	for _, update := range updates {
		current, changed := update.Cell.Register(), changes[update.Cell]
		if changed == nil {
			changed = &tailCell{prefix: current}
			changes[update.Cell] = changed
		}
		changed.earlier = append(changed.earlier, current)
		if record.Type == stored.RecordWrite {
			changed.addOwnWrite(update.Register, update.Cell.Field.SupersedesOwn)
		}
	}
}

func (c *tailCell) addOwnWrite(delta cell.Register, isReading bool) {
	c.own = cell.Join(c.own, delta)
	if isReading && delta.Summarize().EntryCount == 1 {
		// It supersedes no other tile's write, so it continues no chain.
		return
	}
	for index, register := range slices.Backward(c.earlier) {
		if joined := cell.Join(c.own, register); joined.Summarize().LiveCount == 1 {
			c.own, c.earlier = joined, slices.Delete(c.earlier, 0, index+1)
			return
		}
	}
}

// getRegister returns the tile's share of c.
func (changes tailChanges) getRegister(c *section.Cell) cell.Register {
	if changed := changes[c]; changed != nil {
		return cell.Join(changed.prefix, changed.own)
	}
	return c.Register()
}
