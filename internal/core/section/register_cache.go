package section

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// minCachedRegisterBytes is the size of a register with about 15 past writers.
const minCachedRegisterBytes = 256

// registerCache holds the results for the latest large register. A broadcast delivers one register to many tiles
// of a node in turn, which then share one copy, one check and one join.
type registerCache struct {
	// decoded is valid, and strip and field define all of its entries.
	decoded cell.Register
	strip   *topology.Strip
	field   *topology.Field

	joins, differences resultCache
}

// resultCache holds the last results of one function. One is too few, because a tile joins a whole register and then its new entries.
type resultCache [4]cachedResult

type cachedResult struct {
	operands joinOperands
	register cell.Register
}

// joinOperands determines the result of Strip.join.
type joinOperands struct {
	watermark      uint64
	held, received cell.Register
}

func (r *registerCache) hasDecoded(c *Cell, encoded []byte) bool {
	return string(r.decoded) == string(encoded) && r.strip == c.Strip.Strip && r.field == c.Field
}

func (r *registerCache) setDecoded(c *Cell, register cell.Register) {
	if len(register) >= minCachedRegisterBytes {
		r.decoded, r.strip, r.field = register, c.Strip.Strip, c.Field
	}
}

func (r *resultCache) getResult(operands joinOperands, compute func(joinOperands) cell.Register) cell.Register {
	if max(len(operands.held), len(operands.received)) < minCachedRegisterBytes {
		return compute(operands)
	}
	for index := range r {
		if r[index].operands == operands {
			return r[index].register
		}
	}
	copy(r[1:], r[:])
	r[0] = cachedResult{operands, compute(operands)}
	return r[0].register
}

// JoinRegisters returns cell.Join(held, received).
func (s *Store) JoinRegisters(held, received cell.Register) cell.Register {
	return s.cache.joins.getResult(joinOperands{held: held, received: received}, joinOperands.computeJoin)
}

// OmitKnown returns the update's register without the entries that its cell holds.
func (u Update) OmitKnown() cell.Register {
	operands := joinOperands{held: u.Cell.register, received: u.Register}
	return u.Cell.Strip.Section.store.cache.differences.getResult(operands, func(o joinOperands) cell.Register { return o.received.OmitKnown(o.held) })
}

// EstimateUnknownBytes returns the length of the result of OmitKnown. For a small register it returns an upper bound, and does not allocate.
func (u Update) EstimateUnknownBytes() int {
	if len(u.Register) < minCachedRegisterBytes {
		return len(u.Register)
	}
	return len(u.OmitKnown())
}
