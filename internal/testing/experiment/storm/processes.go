package storm

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

// settleTimeout bounds each wait for the node processes to converge, before and after the load.
const settleTimeout = 2 * time.Minute

// RunProcesses runs the scenario on node processes of this executable, and checks their answers as
// `sheaf bench` does. The kernel counts the traffic. It requires IsNamespaceNew.
func RunProcesses(ctx context.Context, scenario Scenario) (*Outcome, error) {
	binaryPath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := resetNamespace(ctx); err != nil {
		return nil, err
	}
	cluster, err := bench.StartLocalCluster(ctx, bench.LocalOptions{
		BinaryPath: binaryPath, Generate: scenario.getCityOptions(),
		NodeFlags: []string{
			"--gossip-policy", scenario.Policy.String(), "--gossip-bytes-per-second", strconv.FormatInt(scenario.GossipBytesPerSecond, 10),
			"--repair-delay", scenario.RepairDelay.String(),
		},
	})
	if err != nil {
		return nil, err
	}
	outcome, err := measureProcesses(ctx, scenario, cluster)
	return outcome, errors.Join(err, cluster.CheckRunning(), cluster.Close())
}

func measureProcesses(ctx context.Context, scenario Scenario, cluster *bench.LocalCluster) (*Outcome, error) {
	workload := scenario.getWorkload()
	r := &processRun{outcome: &Outcome{Scenario: scenario, Timeline: make([]Second, workload.Duration/time.Second)}}
	local, err := cluster.Topology.Localize(cluster.Topology.Nodes[0].Name)
	if err != nil {
		return nil, err
	}
	r.config = node.NewConfig(local)
	r.config.GossipBytesPerSecond = scenario.GossipBytesPerSecond
	if r.network, err = newKernelNetwork(cluster.Topology.Nodes); err != nil {
		return nil, err
	}
	if r.cutNodes, err = scenario.selectCutNodes(cluster.Topology); err != nil {
		return nil, err
	}
	var result *bench.Result
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result, err = bench.Run(ctx, workload, bench.Options{
			Topology: cluster.Topology, Shard: bench.Shard{Count: 1}, Preload: true, SettleTimeout: settleTimeout, Progress: io.Discard,
			OnStart: func(startAt time.Time) { group.Go(func() error { return r.runPhases(ctx, startAt) }) },
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, second := range result.Timeline {
		r.outcome.Timeline[index].Acknowledgement = second.Acknowledgement
	}
	r.outcome.HealToAgreed = result.Latencies[bench.HealToAgreed]
	return r.outcome, result.Err()
}

// processRun applies a scenario's fault to the kernel's network and reads its counters.
type processRun struct {
	outcome  *Outcome
	network  *kernelNetwork
	cutNodes []string
	// config holds the budgets, which are equal on all nodes.
	config node.Config
}

func (r *processRun) readCountersAt(ctx context.Context, at time.Time) (reading, error) {
	if err := wait.Sleep(ctx, time.Until(at)); err != nil {
		return reading{}, err
	}
	return r.network.readCounters(ctx)
}

func (r *processRun) capLinks(ctx context.Context, startAt time.Time) error {
	before, err := r.readCountersAt(ctx, startAt.Add(linkMeasurementStart))
	if err != nil {
		return err
	}
	after, err := r.readCountersAt(ctx, startAt.Add(linkMeasurementStart+linkMeasurementDuration))
	if err != nil {
		return err
	}
	return r.network.capLinks(ctx, before, after, r.outcome.Fault.HasPriorities)
}

// runPhases reads the counters before it changes the cut, so the first second after the heal has all of
// its traffic, and the time that the change takes counts against the nodes.
func (r *processRun) runPhases(ctx context.Context, startAt time.Time) error {
	o := r.outcome
	if o.Fault.IsCapped {
		if err := r.capLinks(ctx, startAt); err != nil {
			return err
		}
	}
	before, err := r.readCountersAt(ctx, startAt.Add(warmupDuration))
	if err != nil {
		return err
	}
	for index := range o.Timeline {
		elapsed := time.Duration(index) * time.Second
		if isCut := o.isCutDuring(elapsed); isCut != o.isCutDuring(elapsed-time.Second) {
			var names []string
			if isCut {
				names = r.cutNodes
			}
			if err := r.network.setCut(ctx, names, o.Fault.IsOneWay); err != nil {
				return err
			}
		}
		after, err := r.readCountersAt(ctx, startAt.Add(warmupDuration+elapsed+time.Second))
		if err != nil {
			return err
		}
		o.Timeline[index].recordTraffic(before, after, &r.config)
		before = after
	}
	return nil
}
