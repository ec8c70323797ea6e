package topology

import (
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// SelectSuperseded returns the part of register whose live entries a write without a precondition supersedes at this tile.
// A tile's own readings include those of its earlier memberships, which a client sees under the same name.
func (s *LocalStrip) SelectSuperseded(field *Field, register cell.Register) cell.Register {
	if !field.SupersedesOwn {
		return register
	}
	own := s.GetMember().Origin
	return register.Filter(func(entry cell.Entry) bool {
		if !entry.IsLive() || entry.Origin == own {
			return entry.IsLive()
		}
		return len(s.otherOrigins) > 0 && s.FindOrigin(entry.Origin).Name == s.Tile.Name
	})
}

// IsConflict reports whether a cell with register counts as a conflict.
func (s *LocalStrip) IsConflict(field *Field, register cell.Register) bool {
	if !register.HasConflict() {
		return false
	}
	var storage [4]cell.Sibling
	return !field.SupersedesOwn || field.ComputeSpread(s.AppendSiblings(storage[:0], field, register)) > field.Tolerance
}

// ComputeSpread returns the largest difference between two values of siblings, a result of AppendSiblings. It ignores
// deletes. Restriction maps preserve differences, so every tile and overlap of the strip gets the same result.
func (f *Field) ComputeSpread(siblings []cell.Sibling) float64 {
	var storage [4]cell.Value
	values := storage[:0]
	for _, sibling := range siblings {
		if sibling.Value.Kind != cell.KindDeleted {
			values = append(values, sibling.Value)
		}
	}
	if len(values) < 2 {
		return 0
	}
	if f.Modulus != 0 {
		return float64(computeCircularSpread(values, f.Modulus))
	}
	lowest, highest := slices.MinFunc(values, cell.CompareValues), slices.MaxFunc(values, cell.CompareValues)
	switch {
	case lowest == highest:
		return 0
	case f.Type == cell.KindInteger:
		return float64(highest.Integer() - lowest.Integer())
	case f.Type == cell.KindNumber:
		return min(highest.Number()-lowest.Number(), math.MaxFloat64)
	default:
		return 1
	}
}

// computeCircularSpread sorts values. The farthest successor of each then follows that of the one before it.
func computeCircularSpread(values []cell.Value, modulus int64) (spread int64) {
	slices.SortFunc(values, cell.CompareValues)
	farthest := 0
	for _, value := range values {
		for farthest+1 < len(values) && values[farthest+1].Integer()-value.Integer() <= modulus/2 {
			farthest++
		}
		for _, candidate := range values[farthest:min(farthest+2, len(values))] {
			spread = max(spread, sheaf.ComputeDistance(candidate.Integer(), value.Integer(), modulus))
		}
	}
	return spread
}
