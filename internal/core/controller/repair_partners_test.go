package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestRepairsGiveNoNodeManyPartners(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fail func(*fleet)
		// replicaCount includes the silent and the temporary ones.
		replicaCount int
	}{
		"machine": {func(f *fleet) { f.silenceMachine("m30") }, 3},
		"site":    {func(f *fleet) { f.silenceSite("s1") }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newRegionFleet(t, 0.005)
			f.DisableBalancing, f.getBusyShare = true, func(topology.NodeID, float64) float64 { return 0.8 }
			f.runFor(2 * time.Second)
			test.fail(f)
			peak := f.measurePeakPartnerCount(fleetRepairDelay + 20*time.Second)
			if peak > partnersPerCore {
				t.Errorf("a node has had %d partners, expected at most %d", peak, partnersPerCore)
			}
			for route := range f.local.Routes.Values() {
				if len(route.Replicas) != test.replicaCount || name == "machine" && slices.ContainsFunc(route.Replicas, f.isSilent) {
					t.Fatalf("%s has %d replicas or a silent one, expected %d after the repair", route.Tile, len(route.Replicas), test.replicaCount)
				}
			}
		})
	}
}
