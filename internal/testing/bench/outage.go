package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// A tile's outage is the longest time that a write to it waited until it was both acknowledged and agreed. A quiet tile
// may get no write of the load while it is down, so each tile of the target also gets one outage probe, just after the
// fault. The probe waits for the rest of the outage. After an abrupt fault it is therefore timed from the fault's start.
// Any other fault stops a tile at an unknown time, so its probes repeat at outageProbeSpread until outageWindow ends.
//
// Probes at a short interval are the rejected alternative: they multiply the load of the tiles that they time, and so
// lengthen the outage (journal/decisions/outage-method.md).
const (
	// The probes are spread over outageProbeSpread, from outageProbeDelay after the fault's start. That covers the
	// delay of the injection, and precedes the end of a failover with the default timeout.
	outageProbeDelay  = 30 * time.Millisecond
	outageProbeSpread = 60 * time.Millisecond
	// The writes of the load count for the outage if they are scheduled in outageWindow, from outageLead before the
	// fault's start. That covers the clock skew of an external injector. The window before it is the healthy reference.
	outageLead   = 200 * time.Millisecond
	outageWindow = time.Second
)

// TileOutage holds the longest latency of one tile's writes, before a fault and during it.
type TileOutage struct {
	Healthy time.Duration `json:"healthy_ns"`
	Outage  time.Duration `json:"outage_ns"`
	// WriteOutage ends at the acknowledgement.
	WriteOutage time.Duration `json:"write_outage_ns"`
}

// FaultResult measures one fault of the workload.
type FaultResult struct {
	// Tiles holds the tiles that the topology file puts on the fault's target.
	Tiles map[string]TileOutage `json:"tiles"`
	// OwnedTileCount is the number of tiles that the target owned just before the fault. It is below the
	// number of Tiles if some had not returned since an earlier fault.
	OwnedTileCount int `json:"owned_tile_count"`
	// Evacuation is the time from the fault's start until a node outside the target owned each of Tiles. It is infinite if the
	// fault ended first, and 0 for a link.
	Evacuation time.Duration `json:"evacuation_ns"`
	// The rest covers the writes to all tiles, from this fault until the next one. SlowestWrite is the
	// longest write-to-agreed of the load, with probes and wide strips left out.
	FailedWriteCount int64         `json:"failed_write_count"`
	SlowestWrite     time.Duration `json:"slowest_write_ns"`
	// WatchGap is the longest time in that period for which any watcher had no agreed event. It is at least the heartbeat interval.
	WatchGap time.Duration `json:"watch_gap_ns"`
}

func (f *FaultResult) addTile(name string, outage TileOutage) {
	if f.Tiles == nil {
		f.Tiles = map[string]TileOutage{}
	}
	known := f.Tiles[name]
	f.Tiles[name] = TileOutage{max(known.Healthy, outage.Healthy), max(known.Outage, outage.Outage), max(known.WriteOutage, outage.WriteOutage)}
}

func (f *FaultResult) merge(other FaultResult) {
	for name, outage := range other.Tiles {
		f.addTile(name, outage)
	}
	f.OwnedTileCount, f.Evacuation = f.OwnedTileCount+other.OwnedTileCount, max(f.Evacuation, other.Evacuation)
	f.FailedWriteCount, f.SlowestWrite = f.FailedWriteCount+other.FailedWriteCount, max(f.SlowestWrite, other.SlowestWrite)
	f.WatchGap = max(f.WatchGap, other.WatchGap)
}

// recordGap takes the times of two consecutive agreed events of a watcher.
func (t *tileWatch) recordGap(previous, now time.Duration) {
	for index, f := range t.Faults {
		start, end := t.Warmup+f.Start, t.Warmup+t.Duration
		if index+1 < len(t.Faults) && t.Faults[index+1].Start > f.Start {
			end = t.Warmup + t.Faults[index+1].Start
		}
		if previous < end && now > start {
			t.longestGaps[index] = max(t.longestGaps[index], now-max(previous, start))
		}
	}
}

// selectOutageRoutes returns one route for each tile of the fault's target: that of its busiest border, if it has one.
func (c *cityPlan) selectOutageRoutes(f Fault) []*route {
	isPreferred := func(r, other *route) bool {
		if isBorder := len(r.strip.members) == 2; isBorder != (len(other.strip.members) == 2) {
			return isBorder
		}
		return r.rate > other.rate
	}
	selected := make([]*route, len(c.model.tiles))
	for _, r := range c.routes {
		if t := r.member.tile; f.affects(t.node) && (selected[t.index] == nil || isPreferred(r, selected[t.index])) {
			selected[t.index] = r
		}
	}
	return slices.DeleteFunc(selected, func(r *route) bool { return r == nil })
}

// getWindowStart returns the time since the start of the run from which writes count for the outage of f.
func (w Workload) getWindowStart(f Fault) time.Duration { return w.Warmup + f.Start - outageLead }

// sendOutageProbes returns when every probe of every fault has its outcome.
func (r *run) sendOutageProbes(ctx context.Context) {
	var group sync.WaitGroup
	getRouting := sync.OnceValues(func() (*sheafv1.GetTopologyResponse, error) {
		routing, err := r.store.GetTopology(ctx)
		if err != nil {
			r.errors.addf("get the topology: %v", err)
		}
		return routing, err
	})
	for index, f := range r.Faults {
		sender := r.newWriteSender(group.Done)
		sender.probeNumber = int32(index + 1)
		group.Go(func() { sender.probeFault(ctx, index, &group) })
		for _, n := range r.nodes {
			if f.affects(n) {
				group.Go(func() { r.countOwnedTiles(ctx, index, n) })
			}
			if f.affects(n) && !f.isOfLink() {
				group.Go(func() { r.timeEvacuation(ctx, index, n, getRouting) })
			}
		}
	}
	group.Wait()
}

func (r *run) countOwnedTiles(ctx context.Context, faultIndex int, n *node) {
	if sleepUntil(ctx, r.startAt.Add(r.getWindowStart(r.Faults[faultIndex]))) != nil {
		return
	}
	if status := r.getNodeStatus(ctx, n); status != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.Faults[faultIndex].OwnedTileCount += int(status.OwnedTileCount)
	}
}

func (s *writeSender) probeFault(ctx context.Context, faultIndex int, requests *sync.WaitGroup) {
	routes, random := s.outageRoutes[faultIndex], s.newRandom(streamOutageProbes, faultIndex)
	roundCount := 1
	if f := s.Faults[faultIndex]; !f.isAbrupt() && !f.isOfLink() {
		roundCount = int((outageWindow - outageLead - outageProbeDelay) / outageProbeSpread)
	}
	for index := range roundCount * len(routes) {
		route := routes[index%len(routes)]
		if route == nil {
			continue
		}
		at := s.Warmup + s.Faults[faultIndex].Start + outageProbeDelay + outageProbeSpread*time.Duration(index)/time.Duration(len(routes))
		if sleepUntil(ctx, s.startAt.Add(at)) != nil {
			return
		}
		key := route.firstKey + uint32(random.IntN(s.KeysPerStrip))
		requests.Add(1)
		s.sendBatch(ctx, []plannedWrite{{route, key, drawValue(random, s.getField(key)), at}})
	}
}

// countFaultWrite adds a probe or a write of the load to the results of the faults.
func (a *analyzer) countFaultWrite(w *writeRecord, acknowledgedAt, agreedAt time.Duration) {
	r, completedAt := a.routes[w.routeIndex], acknowledgedAt
	if r.watcherIndex != noWatcher {
		completedAt = max(completedAt, agreedAt)
	}
	for index := range a.Faults {
		a.countOutageWrite(index, w, acknowledgedAt, completedAt)
	}
	for index, f := range slices.Backward(a.Faults) {
		if w.scheduledAt < a.getWindowStart(f) {
			continue
		}
		result := &a.result.Faults[index]
		if w.outcome != outcomeCommitted {
			result.FailedWriteCount++
		}
		if w.probeNumber == 0 && len(r.strip.members) <= maxJunctionTiles {
			result.SlowestWrite = max(result.SlowestWrite, subtractTime(completedAt, w.scheduledAt))
		}
		return
	}
}

func (a *analyzer) countOutageWrite(faultIndex int, w *writeRecord, acknowledgedAt, completedAt time.Duration) {
	f, r, beganAt := a.Faults[faultIndex], a.routes[w.routeIndex], w.scheduledAt
	sinceWindowStart, isProbe := w.scheduledAt-a.getWindowStart(f), int(w.probeNumber) == faultIndex+1
	if sinceWindowStart.Abs() >= outageWindow || !isProbe && len(r.strip.members) > maxJunctionTiles || !f.affects(r.member.tile.node) {
		return
	}
	if isProbe && f.isAbrupt() {
		beganAt = a.Warmup + f.Start
	}
	outage := TileOutage{Outage: subtractTime(completedAt, beganAt), WriteOutage: subtractTime(acknowledgedAt, beganAt)}
	if sinceWindowStart < 0 {
		outage = TileOutage{Healthy: outage.Outage}
	}
	a.result.Faults[faultIndex].addTile(r.member.tile.name, outage)
}

func convertToMilliseconds(latency time.Duration) Figure {
	if latency == never {
		return Figure(math.Inf(1))
	}
	return Figure(latency) / Figure(time.Millisecond)
}

// computeRestoration returns the time from the end of f until a sample found redundancy restored at every node.
func (r *Result) computeRestoration(f Fault) time.Duration {
	for index, second := range r.Timeline {
		if sampledAt := time.Duration(index+1) * time.Second; sampledAt > f.End && second.UnrestoredNodeCount == 0 {
			return sampledAt - f.End
		}
	}
	return never
}

func (r *Result) writeFaults(table io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprintln(table, "\nfault (times in ms)\ttiles\towned\toutage: median tile\tworst tile\tuntil acknowledged\tbefore"+
		"\tfailed writes\tslowest write\twatch gap\ttiles left after\tredundant after its end")
	for index, result := range r.Faults {
		var outages []float64
		var healthy, writeOutage time.Duration
		for _, t := range result.Tiles {
			outages, healthy, writeOutage = append(outages, float64(convertToMilliseconds(t.Outage))), max(healthy, t.Healthy), max(writeOutage, t.WriteOutage)
		}
		median, worst := computeMedianAndMax(outages)
		fmt.Fprintf(table, "%v\t%d\t%d\t%v\t%v\t%v\t%v\t%d\t%v\t%v\t%v\t%v\n", r.Workload.Faults[index], len(result.Tiles), result.OwnedTileCount,
			median, worst, convertToMilliseconds(writeOutage), convertToMilliseconds(healthy), result.FailedWriteCount, convertToMilliseconds(result.SlowestWrite),
			convertToMilliseconds(result.WatchGap), convertToMilliseconds(result.Evacuation),
			convertToMilliseconds(r.computeRestoration(r.Workload.Faults[index])))
	}
}
