package operations

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const slowOwnerLag = 300 * time.Millisecond

func (r *ring) countSheddings() (count uint64) {
	for _, n := range r.Nodes {
		if n.IsRunning() {
			count += n.StateMachine().Summarize().ChangeCounts[replication.HandoverOverload]
		}
	}
	return count
}

// startLagging makes n lag by the results of getLag, whatever it receives.
func (r *ring) startLagging(n *sim.Node, getLag func() time.Duration) {
	lag := getLag()
	n.InputLag = lag
	n.Submit(func(machine *node.Node) { machine.ReportLag(lag) })
	r.Schedule(20*time.Millisecond, func() { r.startLagging(n, getLag) })
}

// startLaggingAbove makes n lag while it owns more than maxTileCount tiles.
func (r *ring) startLaggingAbove(n *sim.Node, maxTileCount *int) {
	r.startLagging(n, func() time.Duration {
		if r.countOwned(n) > *maxTileCount {
			return slowOwnerLag
		}
		return 0
	})
}

// K293
func TestSlowOwnerHandsItsTilesOverAndGetsThemBack(t *testing.T) {
	t.Parallel()
	r := startLateOwnerRing(t, 80)
	r.owner.InputLag = slowOwnerLag
	startTime := r.Now()
	r.require(r.PollUntil(2*time.Second, time.Millisecond, func() bool { return r.countOwned(r.owner) < len(r.tiles) }), "a tile to leave within 2 s")
	r.RunFor(100 * time.Millisecond)
	r.require(r.countOwned(r.owner) == len(r.tiles)-2, "a first round of 2 tiles, but the owner has %d of %d", r.countOwned(r.owner), len(r.tiles))
	r.RunFor(startTime + 3*time.Second - r.Now())
	first, second := r.countOwned(r.Nodes[4]), r.countOwned(r.Nodes[5])
	r.require(first == len(r.tiles)/2 && second == first, "each backup to own half of the tiles after 3 s, but they own %d and %d", first, second)
	r.RunFor(10 * time.Second)
	r.require(r.countSheddings() == uint64(len(r.tiles)), "no tile to return during the lag, but %d have been shed", r.countSheddings())
	r.requireNoVerdict(nil)
	r.owner.InputLag = 0
	r.require(r.PollUntil(10*time.Second, 100*time.Millisecond, func() bool { return r.countOwned(r.owner) == len(r.tiles) }), "the tiles to return within 10 s")
	r.requireConvergence()
}

func TestSlowOwnerKeepsItsTilesUnlessBothBackupsHaveRoom(t *testing.T) {
	const busyLag, down = 60 * time.Millisecond, time.Duration(-1)
	for name, backupLags := range map[string][2]time.Duration{
		"both have room": {}, "one is down": {0, down}, "one is busy": {0, busyLag}, "all are slow": {slowOwnerLag, slowOwnerLag},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLateOwnerRing(t, 20)
			for index, lag := range backupLags {
				if backup := r.Nodes[4+index]; lag == down {
					backup.Kill()
				} else {
					r.startLagging(backup, func() time.Duration { return lag })
				}
			}
			r.RunFor(500 * time.Millisecond)
			r.startLagging(r.owner, func() time.Duration { return slowOwnerLag })
			r.RunFor(10 * time.Second)
			hasRoom := backupLags == [2]time.Duration{}
			r.require((r.countSheddings() > 0) == hasRoom, "tiles to be shed only to backups with room, but %d were", r.countSheddings())
		})
	}
}

func TestLaggingOwnerShedsOnlyIfItHasLostCPUTime(t *testing.T) {
	for name, use := range map[string]struct {
		coresBefore, coresAfter float64
		isSheddingExpected      bool
	}{"surge": {0.27, 0.4, false}, "steal": {0.27, 0.15, true}, "most of several cores lost": {3, 0.5, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLateOwnerRing(t, 20)
			usage := controller.Usage{CoreCount: 4}
			runWithUse := func(cores float64, secondCount int) {
				for range secondCount {
					r.RunFor(time.Second)
					usage.CPUTime += time.Duration(cores * float64(time.Second))
					r.owner.Submit(func(machine *node.Node) { machine.SetUsage(usage) })
				}
			}
			runWithUse(use.coresBefore, 20)
			r.startLagging(r.owner, func() time.Duration { return slowOwnerLag })
			runWithUse(use.coresAfter, 3)
			r.require((r.countSheddings() > 0) == use.isSheddingExpected, "shedding to be %v, but %d tiles were shed", use.isSheddingExpected, r.countSheddings())
		})
	}
}

func TestVerySlowOwnerResignsWithoutLosingAWrite(t *testing.T) {
	t.Parallel()
	r := startLateOwnerRing(t, 20)
	r.startLagging(r.owner, func() time.Duration { return 2 * slowOwnerLag })
	r.RunFor(3 * time.Second)
	r.require(r.countSheddings() == uint64(len(r.tiles)), "each tile to be shed within 3 s, but %d were", r.countSheddings())
	r.owner.Kill()
	r.requireConvergence()
}

func TestPauseOfAnOwnerShedsNoTile(t *testing.T) {
	t.Parallel()
	r := startLateOwnerRing(t, 20)
	r.owner.Submit(func(machine *node.Node) { machine.ReportLag(5 * time.Second) })
	r.RunFor(2 * time.Second)
	r.require(r.countSheddings() == 0, "no tile to be shed, but %d were", r.countSheddings())
}

// The backups look idle, but have room for only a few tiles. The three must not pass the others around.
func TestBackupsThatSheddingOverloadsGiveTheTilesBack(t *testing.T) {
	t.Parallel()
	const duration = 2 * time.Minute
	r := startLateOwnerRing(t, 40)
	ownerCapacity, backupCapacity := 0, 5
	r.startLaggingAbove(r.owner, &ownerCapacity)
	for _, backup := range r.Nodes[4:6] {
		r.startLaggingAbove(backup, &backupCapacity)
	}
	var overloadDuration time.Duration
	for endTime := r.Now() + duration; r.Now() < endTime; r.RunFor(100 * time.Millisecond) {
		if r.Nodes[4].InputLag+r.Nodes[5].InputLag > 0 {
			overloadDuration += 100 * time.Millisecond
		}
	}
	r.require(overloadDuration > 0 && overloadDuration < duration/8, "the backups to lag for under %v, but they did for %v", duration/8, overloadDuration)
	// The backoff permits five attempts, and each ends before all tiles have left.
	r.require(r.countSheddings() <= 5*uint64(len(r.tiles)), "at most 5 handovers for each tile, but there were %d", r.countSheddings())
	ownerCapacity = len(r.tiles)
	r.require(r.PollUntil(70*time.Second, 100*time.Millisecond, func() bool { return r.countOwned(r.owner) == len(r.tiles) }), "the tiles to return")
}
