package server

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

func TestOwnerWatchesShareTheirResponses(t *testing.T) {
	local, feed := loadExampleTopology(t), new(ownerFeed)
	table := owners.NewTable(local)
	advanceTwice := func(base ownerSnapshot) (ownerSnapshot, *ownerUpdate) {
		next, update, err := feed.advance(table, base)
		requireNoError(t, err)
		allocationCount := testing.AllocsPerRun(1, func() {
			if _, other, _ := feed.advance(table, base); other != update {
				t.Errorf("a second watch got the update %v, expected %v", other, update)
			}
		})
		if allocationCount != 0 {
			t.Errorf("a second watch made %v allocations, expected none", allocationCount)
		}
		return next, update
	}
	first, update := advanceTwice(ownerSnapshot{})
	if update == nil || len(update.response.Owners) != 0 {
		t.Fatalf("the first update is %v, expected one without owners", update)
	}
	table.Update(local.GetRouteByName("west"), node.Ownership{Node: local.Self, Epoch: 3})
	for _, base := range []ownerSnapshot{{}, first} {
		second, update := advanceTwice(base)
		if named := update.response.Owners; len(named) != 1 || named[0].Tile != "west" || named[0].Epoch != 3 {
			t.Errorf("the update names %v, expected epoch 3 of west", named)
		}
		if _, update := advanceTwice(second); update != nil {
			t.Errorf("a current watch got the update %v, expected none", update.response)
		}
	}
}
