package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The times of a district with the default settings. The called node loses districtWaitMargin of the timeout to its own margin and to
// the conversion of clocks, and withdraws an agreement that no covered event has followed for withdrawalDelay.
const (
	districtTimeout, districtHeartbeatInterval = 100 * time.Millisecond, 250 * time.Millisecond
	districtWaitMargin, withdrawalDelay        = 22 * time.Millisecond, 450 * time.Millisecond
)

type functionSink func(node.WatchEvent)

func (functionSink) IsFull() bool                    { return false }
func (f functionSink) Deliver(event node.WatchEvent) { f(event) }
func (functionSink) End(error)                       {}

// districtModel merges the watches of a junction at its first node, with the waits of package district.
type districtModel struct {
	*scenario
	copy     coverage.State
	overlaps []*modelOverlap
}

type modelOverlap struct {
	required coverage.State
	// waitsUntil is 0 unless an agreed event waits for the source. coveredTimes lists when such waits have succeeded.
	waitsUntil   time.Duration
	coveredTimes []time.Duration
}

// startFeed watches the overlap of a node's tile with the next tile. handle gets each event when it reaches the called node, with
// the end of its wait, and a function that makes the owner repeat it.
func (d *districtModel) startFeed(n *sim.Node, isSource bool, handle func(event node.WatchEvent, deadline time.Duration, repeat func())) {
	tile, delay := n.Local.TilesByName[n.Name], d.Network.GetPathDelay(n, d.Nodes[0])
	strips := []*topology.LocalStrip{tile.StripsByName["junction"]}
	overlap, selection := strips[0].Overlaps[len(strips[0].Overlaps)-1], topology.Selection{Covered: strips}
	if isSource {
		selection = topology.Selection{Delivered: strips, IsSource: true}
	}
	request := &node.WatchRequest{Tile: tile, Overlaps: []*topology.LocalOverlap{overlap}, Selections: []topology.Selection{selection}}
	var watch *node.Watch
	repeat := func() {
		d.Schedule(delay, func() { n.Submit(func(machine *node.Node) { machine.RepeatWatchStatus(watch, overlap, false) }) })
	}
	request.Timeout, request.HeartbeatInterval = districtTimeout, districtHeartbeatInterval
	request.Sink = functionSink(func(event node.WatchEvent) {
		deadline := d.Now() + event.Expiry - n.NodeTime() - delay - districtWaitMargin
		d.Schedule(delay, func() { handle(event, deadline, repeat) })
	})
	n.Submit(func(machine *node.Node) { watch, _ = machine.StartWatch(request) })
}

func (d *districtModel) startSource(n *sim.Node) {
	d.startFeed(n, true, func(event node.WatchEvent, _ time.Duration, _ func()) {
		for _, report := range event.Coverage {
			d.copy.Apply(report)
		}
		d.endCoveredWaits()
	})
}

func (d *districtModel) startOverlap(n *sim.Node) {
	overlap := new(modelOverlap)
	d.overlaps = append(d.overlaps, overlap)
	d.startFeed(n, false, func(event node.WatchEvent, deadline time.Duration, repeat func()) {
		for _, report := range event.Coverage {
			overlap.required.Apply(report)
		}
		if overlap.waitsUntil = 0; event.Status != node.StatusAgreed {
			return
		}
		overlap.waitsUntil = deadline
		d.endCoveredWaits()
		d.Schedule(max(deadline-d.Now(), 0), func() {
			if overlap.waitsUntil == deadline {
				overlap.waitsUntil = 0
				repeat()
			}
		})
	})
}

func (d *districtModel) endCoveredWaits() {
	for _, overlap := range d.overlaps {
		if d.Now() <= overlap.waitsUntil && d.copy.Includes(&overlap.required) {
			overlap.waitsUntil, overlap.coveredTimes = 0, append(overlap.coveredTimes, d.Now())
		}
	}
}

// measureWithdrawnShare returns the part of the time since start for which an overlap's agreement is withdrawn, on average.
func (d *districtModel) measureWithdrawnShare(start time.Duration) float64 {
	var withdrawn time.Duration
	for _, overlap := range d.overlaps {
		previous := start
		for _, coveredAt := range append(overlap.coveredTimes, d.Now()) {
			withdrawn, previous = withdrawn+max(coveredAt-previous-withdrawalDelay, 0), coveredAt
		}
	}
	return withdrawn.Seconds() / (d.Now() - start).Seconds() / float64(len(d.overlaps))
}

// K310. Neighbours are in different sites, and the source is an overlap across the slowest link.
func TestDistrictOfABusyStripIsAgreedAcrossThreeSites(t *testing.T) {
	const tileCount, writeCount, writeInterval, maxWithdrawnShare = 12, 2400, time.Second / 300, 0.02
	roundTripsMs := [3][3]time.Duration{{0, 7, 15}, {7, 0, 20}, {15, 20, 0}}
	for name, ttlMs := range map[string]*int64{"without expiry": nil, "with expiry": new(int64(700))} {
		t.Run(name, func(t *testing.T) {
			file := makeJunctionFile(tileCount)
			file.Fields[1].TTLMs = ttlMs
			d := &districtModel{scenario: newScenario(t, file, 1, nil)}
			d.Hooks, d.Options.Trace, d.Network.Intercept = sim.Hooks{}, nil, nil
			d.Network.GetPathDelay = func(from, to *sim.Node) time.Duration {
				return roundTripsMs[slices.Index(d.Nodes, from)%3][slices.Index(d.Nodes, to)%3] * time.Millisecond / 2
			}
			d.startAll()
			d.RunFor(2 * time.Second)
			d.startSource(d.Nodes[4])
			for _, n := range d.Nodes[:tileCount-1] {
				d.startOverlap(n)
			}
			start := d.Now()
			for index := range writeCount {
				n := d.Nodes[index%tileCount]
				write := node.Write{Key: resolveKey(n, fmt.Sprintf("%s/junction/peak/%d", n.Name, index)), Value: cell.NewInteger(1)}
				request := &node.WriteRequest{Tile: write.Strip.Tile, Writes: []node.Write{write}}
				request.Done = func(_ node.WriteResults, err error) { d.require(err == nil, "the write to commit") }
				n.Submit(func(machine *node.Node) { machine.Write(request) })
				d.RunFor(writeInterval)
			}
			share := d.measureWithdrawnShare(start)
			t.Logf("the overlaps are withdrawn for %.2f%% of the time", 100*share)
			d.require(share <= maxWithdrawnShare, fmt.Sprintf("a withdrawn share of at most %v, but it is %.3f", maxWithdrawnShare, share))
		})
	}
}
