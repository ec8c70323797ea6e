package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// healWindowSeconds is the time after a heal whose acknowledgements are compared with steady state. A
// longer window would dilute a storm.
const healWindowSeconds = 5

// Cut selects the machines that a local partition separates from the others.
type Cut struct {
	// TileCount is the least number of tiles on those machines.
	TileCount int
	// IsScattered chooses machines at random instead of a compact district.
	IsScattered bool
	// IsOneWay drops only what those machines send.
	IsOneWay bool
}

// SplitNodes returns the names of the nodes that are cut off, and of the others.
func (c Cut) SplitNodes(compiled *topology.Topology, seed uint64) (inside, outside []string, err error) {
	locations, tileCounts := make([][2]float64, len(compiled.Routes)), map[string]int{}
	for index, route := range compiled.Routes {
		copy(locations[index][:], route.Location)
		tileCounts[route.Node.Machine]++
	}
	order := topology.OrderByLocation(locations)
	if c.IsScattered {
		order = newRandom(seed, streamCut).Perm(len(order))
	}
	isCut, cutTileCount := map[string]bool{}, 0
	for _, index := range order {
		if machine := compiled.Routes[index].Node.Machine; cutTileCount < c.TileCount && !isCut[machine] {
			isCut[machine], cutTileCount = true, cutTileCount+tileCounts[machine]
		}
	}
	for _, peer := range compiled.Nodes {
		if isCut[peer.Machine] {
			inside = append(inside, peer.Name)
		} else {
			outside = append(outside, peer.Name)
		}
	}
	if len(inside) == 0 || len(outside) == 0 {
		return nil, nil, fmt.Errorf("--cut-tiles is %d, expected a number that leaves a machine on each side", c.TileCount)
	}
	return inside, outside, nil
}

// hasCut is false for a nil cluster.
func (c *LocalCluster) hasCut() bool { return c != nil && c.cutNodes != nil }

func (r *run) applyPartition(ctx context.Context) {
	c := r.options.Local
	if r.HealAt == 0 || !c.hasCut() || sleepUntil(ctx, r.startAt.Add(r.Warmup+r.CutAt)) != nil {
		return
	}
	if c.isCutOneWay {
		defer c.Network().CutOneWay(c.cutNodes, c.otherNodes)()
	} else {
		defer c.Network().Isolate(c.cutNodes)()
	}
	_ = sleepUntil(ctx, r.startAt.Add(r.Warmup+r.HealAt)) // A cancelled partition heals early.
}

// healTimer times one watcher from the heal to its next agreed event, if it was unsettled at the heal.
type healTimer struct {
	wasUnsettled, isAgreed bool
	latency                time.Duration
}

func (t *healTimer) observeEvent(sinceHeal time.Duration, isAgreed bool) {
	switch {
	case sinceHeal < 0:
		t.wasUnsettled, t.latency = !isAgreed, never
	case isAgreed && !t.isAgreed:
		t.isAgreed, t.latency = true, sinceHeal
	}
}

// HealSummary compares the time after a heal with the steady state before the cut.
type HealSummary struct {
	// AgreedMilliseconds is the time until the last overlap that was unsettled at the heal was agreed.
	AgreedMilliseconds Figure `json:"agreed_ms"`
	// PeakBytesRatio and PeakPacketsRatio divide the busiest second's peer traffic by the steady mean.
	PeakBytesRatio   Figure `json:"peak_bytes_ratio"`
	PeakPacketsRatio Figure `json:"peak_packets_ratio"`
	// AcknowledgementP99Ratio covers the first healWindowSeconds.
	AcknowledgementP99Ratio Figure `json:"acknowledgement_p99_ratio"`
}

func (r *Result) summarizeHeal() *HealSummary {
	if r.Workload.HealAt == 0 {
		return nil
	}
	steady, healed := r.Timeline[:r.Workload.CutAt/time.Second], r.Timeline[r.Workload.HealAt/time.Second:]
	computePeakRatio := func(getCount func(Traffic) uint64) Figure {
		var sum, peak uint64
		for _, second := range steady {
			sum += getCount(second.Usage.sumTraffic())
		}
		for _, second := range healed {
			peak = max(peak, getCount(second.Usage.sumTraffic()))
		}
		return Figure(peak) * Figure(len(steady)) / Figure(sum)
	}
	computeP99 := func(seconds []Second) Figure {
		var merged Histogram
		for _, second := range seconds {
			merged.merge(second.Acknowledgement)
		}
		return merged.computePercentile(99)
	}
	return &HealSummary{
		AgreedMilliseconds:      r.Latencies[HealToAgreed].computePercentile(100),
		PeakBytesRatio:          computePeakRatio(func(t Traffic) uint64 { return t.ByteCount }),
		PeakPacketsRatio:        computePeakRatio(func(t Traffic) uint64 { return t.PacketCount }),
		AcknowledgementP99Ratio: computeP99(healed[:min(len(healed), healWindowSeconds)]) / computeP99(steady),
	}
}
