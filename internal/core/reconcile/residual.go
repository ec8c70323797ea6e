package reconcile

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxCellResidual keeps the energy of a whole cluster finite whatever numbers are written.
const maxCellResidual = 1e100

// ComputeEnergy returns one key's term of the squared residual: the squared distance between the
// values that two registers show, in residual units. Registers that differ in any way give at least 1.
// Restriction maps preserve distances, so the result is the same in the coordinates of any tile.
func ComputeEnergy(strip *topology.LocalStrip, field *topology.Field, a, b cell.Register) float64 {
	if a == b {
		return 0
	}
	var buffers [2][2]cell.Sibling
	first, second := strip.AppendSiblings(buffers[0][:0], field, a), strip.AppendSiblings(buffers[1][:0], field, b)
	if len(first) == 0 || len(second) == 0 || first[0].Value.Kind != second[0].Value.Kind {
		return 1
	}
	var distance float64
	switch x, y := first[0].Value, second[0].Value; x.Kind {
	case cell.KindInteger:
		distance = float64(sheaf.ComputeDistance(x.Integer(), y.Integer(), field.Modulus))
	case cell.KindNumber:
		distance = math.Abs(x.Number() - y.Number())
	}
	residual := min(max(distance/field.ResidualUnit, 1), maxCellResidual)
	return residual * residual
}
