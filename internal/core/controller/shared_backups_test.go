package controller

import (
	"slices"
	"testing"
	"time"
)

func TestBalancedTilesTakeTheBackupsOfTheirNewOwner(t *testing.T) {
	t.Parallel()
	f := newSiteFleet(t, 3, 12, 12, 480, 0)
	donor := f.local.Nodes[0]
	for route := range f.local.Routes.Values() {
		f.loads[route.ID] = 0.0075
		if route.Node == donor {
			f.loads[route.ID] = 0.015
		}
	}
	f.runFor(90 * time.Second)
	keptCount := 0
	for route := range f.local.Routes.Values() {
		if route.Node == donor {
			keptCount++
		}
		if backups := route.Node.Backups; !slices.Contains(route.Replicas, backups[0]) || !slices.Contains(route.Replicas, backups[1]) {
			t.Errorf("tile %s has the backups %s and %s, expected those of %s: %s and %s",
				route.Tile, route.Replicas[1].Name, route.Replicas[2].Name, route.Node.Name, backups[0].Name, backups[1].Name)
		}
	}
	if keptCount > 30 {
		t.Errorf("the busy node has kept %d of its 40 tiles, expected at most 30", keptCount)
	}
}
