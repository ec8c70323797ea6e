package disagreement

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestReportOfANewOwnerDoesNotHideAStaticBias(t *testing.T) {
	for newOwner := range 2 {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			table, tiles := newBorderTable([]*topology.Field{{Name: "position"}}), [2]string{"a", "b"}
			for _, side := range order {
				summary := &sheafv1.PairSummary{Field: "position", Neighbour: tiles[1-side], IsFirst: side == 0, Count: 3, Mean: 2500}
				if side == newOwner {
					summary.Drift = summary.Mean
				}
				table.addSummary(table.getVertex(tiles[side]), summary)
			}
			if drift := table.fields["position"].measurements[0].Drift; drift != 0 {
				t.Errorf("the drift is %v with the new owner %d and the order %v, expected 0", drift, newOwner, order)
			}
		}
	}
}
