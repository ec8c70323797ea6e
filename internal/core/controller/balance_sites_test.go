package controller

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// listReplicaSites returns the sites of each tile's owner and first backup.
func (f *fleet) listReplicaSites() map[cell.TileID][2]string {
	sites := map[cell.TileID][2]string{}
	for route := range f.local.Routes.Values() {
		sites[route.ID] = [2]string{route.Replicas[0].Site, route.Replicas[1].Site}
	}
	return sites
}

func (f *fleet) countMovedOwners(before map[cell.TileID][2]string) (count int) {
	for tile, sites := range f.listReplicaSites() {
		if sites[0] != before[tile][0] {
			count++
		}
	}
	return count
}

func TestBusyMachineIsRelievedWithinItsSite(t *testing.T) {
	f := newSiteFleet(t, 3, 24, 24, 960, 0)
	for route := range f.local.Routes.Values() {
		f.loads[route.ID] = 0.0075
		if route.Node.Machine == "m3" || route.Node.Machine == "m12" {
			f.loads[route.ID] *= 2
		}
	}
	before := f.listReplicaSites()
	f.runFor(time.Minute)
	if imbalance := f.measureImbalance(); imbalance > 1.2 {
		t.Errorf("the busiest machine has %.2f times the mean load, expected at most 1.2", imbalance)
	}
	if count := f.countMovedOwners(before); count > 0 {
		t.Errorf("%d tiles have changed their site, expected none", count)
	}
}

func TestOverloadedSiteIsRelieved(t *testing.T) {
	f := newSiteFleet(t, 3, 24, 24, 960, 0)
	for route := range f.local.Routes.Values() {
		f.loads[route.ID] = 0.005
		if route.Node.Site == "s1" {
			f.loads[route.ID] *= 3
		}
	}
	before := f.listReplicaSites()
	f.runFor(3 * time.Minute)
	if imbalance, count := f.measureImbalance(), f.countMovedOwners(before); imbalance > 1.3 || count > 160 {
		t.Errorf("the busiest machine has %.2f times the mean load after %d moves between sites, expected at most 1.3 and 160", imbalance, count)
	}
}
