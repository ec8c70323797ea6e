package randomized

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	// ampleMemoryBytes is the limit of a node that no fault has filled. It counts its memory, and announces its tiles' sizes.
	ampleMemoryBytes = 64 << 20
	// One seed in growthSeedDivisor runs runGrowth.
	growthSeedDivisor = 41
	// Each growing tile gets growthWriteCount new keys of growthTextBytes, which exceeds the full machine's limit.
	growthWriteCount, growthTextBytes, growthFreeBytes = 200, 4000, 300 << 10
	// maxGrowthOutage covers the review after which a full node hands a tile over, and its preload.
	maxGrowthOutage = 2 * time.Second
)

// fillMemory leaves one machine, or all, with little memory or with too little for what they hold.
func (r *run) fillMemory() {
	r.permitTrimmedCursors()
	nodes, freeBytes := r.pickVictim().Machine.Nodes, pick[int64](r.random, -20<<10, -1, 2<<10, 20<<10)
	if r.random.IntN(5) == 0 {
		nodes = r.cluster.Nodes
	}
	duration := r.drawFaultDuration() + sim.Latency{Max: 3 * time.Second}.Draw(r.random)
	for _, n := range nodes {
		if n.IsRunning() {
			r.cluster.Tracef(n.Name, "has %d bytes of free memory for %v", freeBytes, duration)
			n.SetFreeMemory(freeBytes)
			r.scheduleWhileActive(duration, func() { n.SetMemoryLimit(ampleMemoryBytes) })
		}
	}
}

// runGrowth lets the data outgrow the memory of one machine. That machine must stay within its limit (P11), and stop no tile (P8).
func (r *run) runGrowth() {
	r.permitTrimmedCursors()
	r.isActive, r.largeProbability = false, 0
	r.waitUntilRedundant()
	full := pick(r.random, r.listMembers()...).Machine
	for _, n := range full.Nodes {
		n.SetFreeMemory(growthFreeBytes)
	}
	r.GrowthCount++
	growingCount := 0
	for _, tile := range slices.Compact([]*topology.LocalTile{r.pickTile(), r.pickTile()}) {
		growingCount++
		r.growTile(tile, pick(r.random, tile.Strips...).Name, growthWriteCount, r.cluster.Now(), func() { growingCount-- })
	}
	r.cluster.PollUntil(time.Hour, pollInterval, func() bool {
		for _, n := range full.Nodes {
			r.checker.CheckMemory(n)
		}
		return growingCount == 0
	})
	r.checkService(service{timeout: maxGrowthOutage})
	r.repairAll()
	r.waitUntilRedundant()
}

// growTile writes remainingCount new keys, one at a time. The first has been attempted since start.
func (r *run) growTile(tile *topology.LocalTile, strip string, remainingCount int, start time.Duration, done func()) {
	key := promise.Key{Strip: strip, Field: textField, Name: fmt.Sprint(tile.Name, "-", remainingCount)}
	request := &promise.Request{Tile: tile.Name, Node: r.cluster.GetOwner(tile.Name), Writes: []*promise.Write{{Key: key, TextSize: growthTextBytes}}}
	r.checker.SubmitWrite(request, func(attempt *promise.Attempt) {
		switch {
		case request.IsAcknowledged() && remainingCount == 1:
			done()
		case request.IsAcknowledged():
			r.growTile(tile, strip, remainingCount-1, r.cluster.Now(), done)
		case r.cluster.Now()-start > maxGrowthOutage+slackRoundTripCount*r.getRoundTrip():
			r.cluster.Failf("P8: since %v, one full machine keeps %s from acknowledging a write: %v", start, tile.Name, attempt.Err)
		default:
			r.cluster.Schedule(5*retryDelay, func() { r.growTile(tile, strip, remainingCount, start, done) })
		}
	})
}
