package controller

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	fleetRepairDelay = 10 * time.Second
	// fleetStep is the resolution of the model's clock. Each node reports once in stepsPerReport.
	fleetStep      = 50 * time.Millisecond
	stepsPerReport = int(checkInterval / fleetStep)
	// backupLoadShare is the part of a tile's load that each of its backups has.
	backupLoadShare = 0.1
)

// fleet drives a Controller with a model of its nodes, at a size that the simulator does not reach. Every node
// reports each second, and its tiles follow their placements at once.
type fleet struct {
	*Controller
	tb     testing.TB
	local  *topology.Local
	random *rand.Rand
	// loads is in cores. noise is the relative standard deviation of a reported load.
	loads map[cell.TileID]float64
	noise float64
	// getBusyShare, unless nil, returns that of a machine whose node has load.
	getBusyShare func(node topology.NodeID, load float64) float64
	// silentSince is by machine.
	silentSince map[string]time.Duration
	// isCatchingUp, unless nil, selects replicas of running nodes that are not ready, and so own nothing.
	isCatchingUp func(route *topology.Route, node *topology.Peer) bool
	// reports holds each node's next report, and is nil after a change.
	reports   map[topology.NodeID]*wire.Report
	stepCount int
	// busyTime is the real time that reports, plans and their installation have taken.
	busyTime time.Duration
}

// newFleet gives the tiles Zipf loads above a base, which add up to utilization on one-core machines.
func newFleet(tb testing.TB, machineCount, nodeCount, tileCount int, utilization float64) *fleet {
	return newSiteFleet(tb, 0, machineCount, nodeCount, tileCount, utilization)
}

// newSiteFleet is newFleet with sites of consecutive machines, unless siteCount is 0. editors change its topology.
func newSiteFleet(tb testing.TB, siteCount, machineCount, nodeCount, tileCount int, utilization float64, editors ...func(*topology.File)) *fleet {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "fleet", Generation: 1}
	for index := range nodeCount {
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index*machineCount/nodeCount),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 31000+index),
		})
		if siteCount > 0 {
			file.Nodes[index].Site = fmt.Sprint("s", index*siteCount/nodeCount)
		}
	}
	for index := range tileCount {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: fmt.Sprint("t", index), Node: file.Nodes[index*nodeCount/tileCount].Name})
	}
	for _, edit := range editors {
		edit(file)
	}
	f := &fleet{tb: tb, random: rand.New(rand.NewPCG(1, 0)), loads: map[cell.TileID]float64{}, noise: 0.05, silentSince: map[string]time.Duration{}}
	clock := new(timer.Clock)
	f.Controller = New(Options{Host: f, Clock: clock, Link: link.New(1, clock, nil, 1), Logger: slog.New(slog.DiscardHandler), RepairDelay: fleetRepairDelay})
	f.Finalization = version.NewLatch()
	compiled, err := topology.Compile(file)
	f.check(err)
	state, err := clusterstate.Create(compiled, clusterstate.CreationOptions{Origin: 1})
	f.check(err)
	f.local, err = state.Document.LocalizeOutline("n0")
	f.check(err)
	f.OfferState(state)
	f.Clock.Init(&f.planTimer, f.planAndInstall)
	total := 0.0
	for rank, index := range f.random.Perm(tileCount) {
		load := 1 + 10*math.Pow(1+200*float64(rank)/float64(tileCount), -0.99)
		f.loads[f.local.Routes.At(index).ID], total = load, total+load*(1+topology.BackupCount*backupLoadShare)
	}
	for tile := range f.loads {
		f.loads[tile] *= utilization * float64(machineCount) / total
	}
	return f
}

// newEvenFleet returns 20 machines with a load of 0.36 cores each.
func newEvenFleet(tb testing.TB) *fleet {
	f := newFleet(tb, 20, 20, 800, 0)
	for tile := range f.loads {
		f.loads[tile] = 0.0075
	}
	return f
}

func (f *fleet) check(err error) {
	if err != nil {
		f.tb.Fatal(err)
	}
}

func (f *fleet) Topology() *topology.Local { return f.local }

func (f *fleet) ClusterState() *clusterstate.State { return f.state }

func (f *fleet) HasCurrentState() bool { return true }

func (f *fleet) OfferState(state *clusterstate.State) {
	if f.state == nil {
		f.local = state.Localize(f.local, f.local)
	} else {
		f.local = state.LocalizeChanges(f.state, f.local)
	}
	f.state, f.reports = state, nil
}

// planAndInstall replaces Controller.plan. It commits at once, and encodes the delta for the log and for the disk.
func (f *fleet) planAndInstall() {
	f.planTimer.SetAfter(idlePlanInterval)
	if next := f.planAtOnce(); next != nil {
		next.AppendDelta(next.AppendDelta(nil, f.state.Revision), f.state.Revision)
		f.OfferState(next)
	}
}

func (f *fleet) planAtOnce() *clusterstate.State {
	return f.planRevision(func(int) {})
}

func (f *fleet) isSilent(node *topology.Peer) bool {
	_, isSilent := f.silentSince[node.Machine]
	return isSilent
}

func (f *fleet) silenceMachine(name string) { f.silentSince[name], f.reports = f.Clock.Now, nil }

func (f *fleet) buildReports() {
	f.reports = map[topology.NodeID]*wire.Report{}
	for _, node := range f.local.Nodes {
		f.reports[node.ID] = &wire.Report{CoreCount: 1}
	}
	for _, route := range append(f.local.Routes.ToSlice(), f.local.StateRoute) {
		tile := wire.TileReport{Tile: route.ID, OwnerEpoch: route.Revision, Revision: route.Revision, MinEpoch: route.RemovalRevision, Load: uint64(1e6 * f.loads[route.ID])}
		var running []*wire.Report
		for _, node := range route.Replicas {
			isReady := !f.isSilent(node) && (f.isCatchingUp == nil || !f.isCatchingUp(route, node))
			tile.Voters = append(tile.Voters, wire.VoterReport{Node: node.ID, IsReady: isReady})
			if f.isSilent(node) {
				tile.Silent = node.ID
			} else if isReady {
				running = append(running, f.reports[node.ID])
			}
		}
		if len(running) >= 2 {
			running[0].Tiles, running[0].Load = append(running[0].Tiles, tile), running[0].Load+tile.Load
			for _, backup := range running[1:] {
				backup.Load += uint64(backupLoadShare * float64(tile.Load))
			}
		}
	}
}

func (f *fleet) encodeReport(node topology.NodeID) []byte {
	report, factor := *f.reports[node], 1+f.noise*f.random.NormFloat64()
	report.Sequence, report.Load, report.Tiles = uint64(f.stepCount), uint64(float64(report.Load)*factor), slices.Clone(report.Tiles)
	if f.getBusyShare != nil {
		report.BusyShare = uint64(1e6 * f.getBusyShare(node, float64(report.Load)/1e6))
	}
	for index := range report.Tiles {
		tile := &report.Tiles[index]
		if tile.Load = uint64(float64(tile.Load) * factor); tile.Silent != 0 {
			tile.SilentFor = f.Clock.Now - f.silentSince[f.local.NodesByID[tile.Silent].Machine]
		}
	}
	return report.Append(nil, wire.TypeReport)[1:]
}

func (f *fleet) runFor(duration time.Duration) {
	for range duration / fleetStep {
		if f.Clock.Now, f.stepCount = f.Clock.Now+fleetStep, f.stepCount+1; f.reports == nil {
			f.buildReports()
		}
		bodies := make([][]byte, len(f.local.Nodes))
		for index := f.stepCount % stepsPerReport; index < len(bodies); index += stepsPerReport {
			if node := f.local.Nodes[index]; !f.isSilent(node) {
				bodies[index] = f.encodeReport(node.ID)
			}
		}
		startTime := time.Now()
		for index, body := range bodies {
			if body != nil {
				var report wire.Report
				f.check(report.Decode(body))
				f.recordReport(f.local.Nodes[index].ID, 1, report)
			}
		}
		f.Clock.RunDueTimers()
		f.busyTime += time.Since(startTime)
	}
}

// measureImbalance returns the load of the busiest machine over the mean of the running ones.
func (f *fleet) measureImbalance() float64 {
	f.buildReports()
	loads, peak, total := map[string]float64{}, 0.0, 0.0
	for _, node := range f.local.Nodes {
		load := float64(f.reports[node.ID].Load)
		loads[node.Machine] += load
		peak, total = max(peak, loads[node.Machine]), total+load
	}
	return peak * float64(len(loads)-len(f.silentSince)) / total
}

func (f *fleet) RunTask(task func() (finish func())) { task()() }
