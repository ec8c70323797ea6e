package bench

import (
	"context"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench/floor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// responderTimeout bounds the wait for the responders, which may still be loading the topology.
const responderTimeout = 15 * time.Second

// FloorCounts counts the floor probes of the measured interval. A probe is lost if one of its replies is
// missing at the end of the run. A missing reply is in no histogram.
type FloorCounts struct {
	ProbeCount int64 `json:"probe_count"`
	LostCount  int64 `json:"lost_count"`
	FsyncCount int64 `json:"fsync_count"`
}

func (c *FloorCounts) merge(other FloorCounts) {
	*c = FloorCounts{c.ProbeCount + other.ProbeCount, c.LostCount + other.LostCount, c.FsyncCount + other.FsyncCount}
}

// floorProbes sends probes to a thinned copy of the shard's writes.
type floorProbes struct {
	*run
	prober *floor.Prober
	// paths is by route index.
	paths []floor.Path
	// probedRoutes holds the route of each probe.
	probedRoutes []*route
}

// getNeighbour returns the tile that must hold a write before it is agreed at the watcher, or nil if the
// write does not count for write-to-agreed.
func (r *route) getNeighbour() *tile {
	if r.watcherIndex == noWatcher || len(r.strip.members) > maxJunctionTiles {
		return nil
	}
	if watchedTile := r.watched.getTile(); watchedTile != r.member.tile {
		return watchedTile
	}
	return r.watched.overlap.tiles[1-r.watched.index]
}

func (r *run) connectProber(ctx context.Context) (*floorProbes, error) {
	machines, err := floor.ResolveMachines(r.options.Topology.File)
	if err != nil {
		return nil, err
	}
	if len(r.options.SiteRoundTrips) > 0 {
		getRoundTrip, err := localcluster.MapRoundTrips(r.options.Topology.File.Nodes, r.options.SiteRoundTrips)
		if err != nil {
			return nil, err
		}
		machines.SelectNearestBackups(r.options.Topology.File, getRoundTrip)
	}
	f := &floorProbes{run: r}
	for _, route := range r.routes {
		var neighbourNode string
		if neighbour := route.getNeighbour(); neighbour != nil {
			neighbourNode = neighbour.node.name
		}
		f.paths = append(f.paths, machines.FindPath(route.member.tile.node.name, neighbourNode))
	}
	ctx, cancel := context.WithTimeout(ctx, responderTimeout)
	defer cancel()
	f.prober, err = floor.Connect(ctx, machines, f.paths)
	return f, err
}

func (f *floorProbes) sendProbes(ctx context.Context) {
	if f.routeSampler.getTotal() == 0 {
		return
	}
	random := f.newRandom(streamProbes, 0)
	rate := f.options.FloorRate * f.routeSampler.getTotal() / (f.WriteRate + f.BusiestRate)
	f.paceArrivals(ctx, random, rate, func(scheduledAt time.Duration) {
		r := f.routes[f.routeSampler.drawIndex(random)]
		if f.isIdle(r.border, scheduledAt) {
			return
		}
		f.sendProbe(r, scheduledAt)
		if r.racingRoute != nil && random.Float64() < f.raceProbability {
			f.sendProbe(r.racingRoute, scheduledAt)
		}
	}, func() {})
}

func (f *floorProbes) sendProbe(r *route, scheduledAt time.Duration) {
	f.prober.SendProbe(f.paths[r.index], f.startAt.Add(scheduledAt))
	f.probedRoutes = append(f.probedRoutes, r)
}

// closeProber adds the probes to the result.
func (f *floorProbes) closeProber() error {
	probes, err := f.prober.Close()
	for index, probe := range probes {
		if second, isMeasured := f.getSecond(probe.ScheduledAt.Sub(f.startAt)); isMeasured {
			f.result.countProbe(probe, f.probedRoutes[index], second)
		}
	}
	return err
}

func (r *Result) countProbe(probe floor.Probe, probed *route, second int) {
	r.Floor.ProbeCount++
	r.Floor.FsyncCount += probe.CountFsyncs()
	if !probe.CommittedAt.IsZero() {
		r.Latencies[AcknowledgementFloor].Record(probe.CommittedAt.Sub(probe.ScheduledAt))
	}
	if !probe.AgreedAt.IsZero() {
		latency := probe.AgreedAt.Sub(probe.ScheduledAt)
		r.Latencies[AgreedFloor].Record(latency)
		r.Timeline[second].AgreedFloor.Record(latency)
		r.Tiles.getLatencies(probed.member.tile).Floor.Record(latency)
		r.Tiles.getLatencies(probed.getNeighbour()).Floor.Record(latency)
	}
	if probe.CommittedAt.IsZero() || probe.Neighbour != floor.NoMachine && probe.AgreedAt.IsZero() {
		r.Floor.LostCount++
	}
}
