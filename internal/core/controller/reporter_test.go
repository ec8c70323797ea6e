package controller

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

func TestFailedVoterIsReportedBeyondTheBudgetWhileAMachineIsDrained(t *testing.T) {
	makeReport := func(load uint64, isReady bool) *wire.Report {
		return &wire.Report{Tiles: []wire.TileReport{{Tile: 1, Load: load, Voters: []wire.VoterReport{{Node: 2, IsReady: isReady}}}}}
	}
	for _, hasDrainedMachine := range []bool{false, true} {
		r := &Reporter{clock: &timer.Clock{Now: reportInterval * 10}, clusterTileCount: 40_000, hasDrainedMachine: hasDrainedMachine, sent: *makeReport(0, true)}
		for range routineReportCount {
			r.admitChange(makeReport(500_000, true))
		}
		if r.admitChange(makeReport(500_000, true)) {
			t.Errorf("a change of the load is admitted beyond the budget; hasDrainedMachine is %t", hasDrainedMachine)
		}
		if isAdmitted := r.admitChange(makeReport(0, false)); isAdmitted != hasDrainedMachine {
			t.Errorf("the admission of a failed voter is %t, expected %t", isAdmitted, hasDrainedMachine)
		}
	}
}
