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

// A quiet tile gets too few writes of the load to time an outage, so each tile of a failing machine also
// gets outage probes: writes at a fixed interval around the fault. The probe that meets the fault waits
// for the whole outage, which is therefore the longest time from a probe's scheduled send until it is both
// acknowledged and agreed. That needs only the generator's clock, and it also finds an outage that begins
// some time after a signal.
const (
	// outageProbeInterval is about one healthy write-to-agreed on a real network, so a probe is in flight
	// at the fault. A shorter one would make the probes the largest load of a one-core machine.
	outageProbeInterval = 10 * time.Millisecond
	// minOutageProbeSpacing limits the probes of a machine with many tiles to 10,000 a second.
	minOutageProbeSpacing = 100 * time.Microsecond
	// The probes of a fault are scheduled in outageWindow, from outageLead before its declared start. That
	// covers the clock skew and the delay of an external injector. The window before it is the healthy reference.
	outageLead   = 200 * time.Millisecond
	outageWindow = time.Second
)

// TileOutage holds the longest latency of one tile's probes, before a fault and during it.
type TileOutage struct {
	Healthy time.Duration `json:"healthy_ns"`
	Outage  time.Duration `json:"outage_ns"`
	// WriteOutage ends at the acknowledgement.
	WriteOutage time.Duration `json:"write_outage_ns"`
}

// FaultResult measures one fault of the workload.
type FaultResult struct {
	// Tiles holds the tiles that the topology file puts on the fault's machine.
	Tiles map[string]TileOutage `json:"tiles"`
	// OwnedTileCount is the number of tiles that the machine owned just before the fault. It is below the
	// number of Tiles if some had not returned since an earlier fault.
	OwnedTileCount int `json:"owned_tile_count"`
	// Evacuation is the time from the fault's start until another machine owned each of Tiles. It is infinite if the fault ended first.
	Evacuation time.Duration `json:"evacuation_ns"`
	// The rest covers the writes to all tiles, from this fault until the next one. SlowestWrite is the
	// longest write-to-agreed of the load, with probes and wide strips left out.
	FailedWriteCount int64         `json:"failed_write_count"`
	SlowestWrite     time.Duration `json:"slowest_write_ns"`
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
}

// selectOutageRoutes returns one route for each tile of machine: that of its busiest border, if it has one.
func (c *cityPlan) selectOutageRoutes(machine string) []*route {
	isPreferred := func(r, other *route) bool {
		if isBorder := len(r.strip.members) == 2; isBorder != (len(other.strip.members) == 2) {
			return isBorder
		}
		return r.rate > other.rate
	}
	selected := make([]*route, len(c.model.tiles))
	for _, r := range c.routes {
		if t := r.member.tile; t.node.machine == machine && (selected[t.index] == nil || isPreferred(r, selected[t.index])) {
			selected[t.index] = r
		}
	}
	return slices.DeleteFunc(selected, func(r *route) bool { return r == nil })
}

// getWindowStart returns the time since the start of the run at which the probes of f count as its outage.
func (w Workload) getWindowStart(f Fault) time.Duration { return w.Warmup + f.Start - outageLead }

// sendOutageProbes returns when every probe of every fault has its outcome.
func (r *run) sendOutageProbes(ctx context.Context) {
	var group sync.WaitGroup
	for index := range r.Faults {
		sender := r.newWriteSender(group.Done)
		sender.probeNumber = int32(index + 1)
		group.Go(func() { sender.probeFault(ctx, index, &group) })
		for _, n := range r.nodes {
			if n.machine == r.Faults[index].Machine {
				group.Go(func() { r.countOwnedTiles(ctx, index, n) })
				group.Go(func() { r.timeEvacuation(ctx, index, n) })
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

// timeEvacuation asks the other replicas of the node's tiles for their owners, one tile after another.
func (r *run) timeEvacuation(ctx context.Context, faultIndex int, failed *node) {
	f, evacuation := r.Faults[faultIndex], never
	ctx, cancel := context.WithDeadline(ctx, r.startAt.Add(r.Warmup+f.End))
	defer cancel()
	routing, err := r.store.GetTopology(ctx)
	if err != nil {
		r.errors.addf("get the topology: %v", err)
	}
	_ = sleepUntil(ctx, r.startAt.Add(r.Warmup+f.Start)) // A cancellation also ends the loop below.
	for _, route := range routing.GetTiles() {
		knowsNewOwner := func(name string) bool {
			replica := r.model.nodesByName[name]
			return replica != nil && replica != failed && r.hasOwnerElsewhere(ctx, replica, route.GetName(), f.Machine)
		}
		for route.GetNode() == failed.name && ctx.Err() == nil && !slices.ContainsFunc(route.GetReplicas(), knowsNewOwner) {
			time.Sleep(outageProbeInterval)
		}
	}
	if err == nil && ctx.Err() == nil {
		evacuation = r.readClock() - r.Warmup - f.Start
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Faults[faultIndex].merge(FaultResult{Evacuation: evacuation})
}

// hasOwnerElsewhere reports whether replica knows an owner of the tile that is not on machine.
func (r *run) hasOwnerElsewhere(ctx context.Context, replica *node, tileName, machine string) bool {
	response, _ := r.store.Service(replica.address).LocateTile(ctx, &sheafv1.LocateTileRequest{Tile: tileName}) // A failure names no owner.
	owner := r.model.nodesByName[response.GetOwner().GetNode()]
	return owner != nil && owner.machine != machine && response.GetOwner().GetEpoch() > 0
}

func (s *writeSender) probeFault(ctx context.Context, faultIndex int, requests *sync.WaitGroup) {
	routes, random := s.outageRoutes[faultIndex], s.newRandom(streamOutageProbes, faultIndex)
	if len(routes) == 0 {
		return
	}
	spacing, windowStart := max(outageProbeInterval/time.Duration(len(routes)), minOutageProbeSpacing), s.getWindowStart(s.Faults[faultIndex])
	for index, at := 0, windowStart-outageWindow; at < windowStart+outageWindow; index, at = index+1, at+spacing {
		route := routes[index%len(routes)]
		firstKey, isOwned := s.firstKeys[route.strip.name]
		if !isOwned {
			continue
		}
		if sleepUntil(ctx, s.startAt.Add(at)) != nil {
			return
		}
		key := firstKey + uint32(random.IntN(s.KeysPerStrip))
		requests.Add(1)
		s.sendBatch(ctx, []plannedWrite{{route, key, drawValue(random, s.getField(key)), at}})
	}
}

// countFaultWrite adds a probe or a write of the load to the results of the faults.
func (a *analyzer) countFaultWrite(w *writeRecord, acknowledgedAt, agreedAt time.Duration) {
	r, latency := a.routes[w.routeIndex], subtractTime(acknowledgedAt, w.scheduledAt)
	if r.watcherIndex != noWatcher {
		latency = max(latency, subtractTime(agreedAt, w.scheduledAt))
	}
	if index := int(w.probeNumber) - 1; index >= 0 {
		outage := TileOutage{Outage: latency, WriteOutage: subtractTime(acknowledgedAt, w.scheduledAt)}
		if w.scheduledAt < a.getWindowStart(a.Faults[index]) {
			outage = TileOutage{Healthy: latency}
		}
		a.result.Faults[index].addTile(r.member.tile.name, outage)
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
			result.SlowestWrite = max(result.SlowestWrite, latency)
		}
		return
	}
}

func convertToMilliseconds(latency time.Duration) Figure {
	if latency == never {
		return Figure(math.Inf(1))
	}
	return Figure(latency) / Figure(time.Millisecond)
}

func (r *Result) writeFaults(table io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprintln(table, "\nfault (times in ms)\ttiles\towned\toutage: median tile\tworst tile\tuntil acknowledged\tbefore\tfailed writes\tslowest write\ttiles left after")
	for index, result := range r.Faults {
		var outages []float64
		var healthy, writeOutage time.Duration
		for _, t := range result.Tiles {
			outages, healthy, writeOutage = append(outages, float64(convertToMilliseconds(t.Outage))), max(healthy, t.Healthy), max(writeOutage, t.WriteOutage)
		}
		median, worst := computeMedianAndMax(outages)
		fmt.Fprintf(table, "%v\t%d\t%d\t%v\t%v\t%v\t%v\t%d\t%v\t%v\n", r.Workload.Faults[index], len(result.Tiles), result.OwnedTileCount,
			median, worst, convertToMilliseconds(writeOutage), convertToMilliseconds(healthy), result.FailedWriteCount, convertToMilliseconds(result.SlowestWrite),
			convertToMilliseconds(result.Evacuation))
	}
}
