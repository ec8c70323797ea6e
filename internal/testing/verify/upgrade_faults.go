package verify

import (
	"context"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// With Options.PreviousBinaryPath, every other machine begins with the previous release. Beside the other faults:
//
//	after 1/4 and 2/4 of the run    one machine changes its release, in either direction
//	after 3/4                       the remaining machines are upgraded, and the upgrade is finalized

const (
	faultChangeRelease = "change-release"
	faultFinalization  = "finalize-upgrade"
	upgradeStepCount   = 4
)

// mixReleases must precede the first start.
func mixReleases(cluster *localcluster.Cluster, options *Options) {
	for index, machine := range cluster.MachineNames() {
		// The seed decides which release creates the cluster and is the first controller.
		if (uint64(index)+options.Seed)%2 == 0 {
			cluster.Machine(machine).SetBinaryPath(options.PreviousBinaryPath)
		}
	}
}

// detectVersion5 must follow the first start.
func (i *injector) detectVersion5(ctx context.Context) error {
	return i.runCommand(ctx, "the previous release is known", func(ctx context.Context, operator *client.Client) error {
		status, err := operator.GetNodeStatus(ctx, i.listPreviousReleaseNodes()[0].ClientAddress())
		i.isPreviousVersion5 = status.GetMaxClusterVersion() == 0
		return err
	}, func() bool { return true })
}

func (i *injector) listPreviousReleaseNodes() localcluster.Group {
	return slices.DeleteFunc(slices.Clone(i.cluster.Nodes()), func(node *localcluster.Node) bool { return node.BinaryPath() != i.options.PreviousBinaryPath })
}

// recordReleases must run before a node starts the previous release, and after one has left it.
func (i *injector) recordReleases() {
	if i.isPreviousVersion5 {
		i.history.AppendEvent(history.Event{Releases: &history.Releases{Version5Nodes: i.listPreviousReleaseNodes().Names()}})
	}
}

// runUpgrade finalizes even if another fault has delayed it beyond the end of ctx.
func (i *injector) runUpgrade(ctx context.Context) {
	random, startTime := newRandom(i.options.Seed, streamUpgrade), time.Now()
	for step := 1; step < upgradeStepCount && !i.hasRecoveryFailed.Load(); step++ {
		fault := faultType{name: faultChangeRelease, inject: (*injector).changeRelease}
		if step == upgradeStepCount-1 {
			fault = faultType{name: faultFinalization, inject: (*injector).finalizeUpgrade}
		}
		workload.Sleep(ctx, time.Until(startTime.Add(i.options.Duration*time.Duration(step)/upgradeStepCount)))
		i.processMutex.Lock()
		i.injectOrReport(ctx, random, fault)
		i.processMutex.Unlock()
	}
}

func (i *injector) hasPreviousRelease(machine localcluster.Group) bool {
	return slices.ContainsFunc(machine, func(node *localcluster.Node) bool { return node.BinaryPath() == i.options.PreviousBinaryPath })
}

func (i *injector) changeRelease(ctx context.Context, current *injection) error {
	machine, path := i.chooseFirstMachine(current), i.options.PreviousBinaryPath
	if i.hasPreviousRelease(machine) {
		path = i.options.BinaryPath
	}
	machine.SetBinaryPath(path)
	if path == i.options.PreviousBinaryPath {
		i.recordReleases()
	} else {
		defer i.recordReleases()
	}
	if current.random.IntN(2) == 0 {
		return i.crashNodes(ctx, current, machine, 0, maxRestartDelay, nil)
	}
	return i.restartGracefully(context.WithoutCancel(ctx), current, machine, maxRestartDelay)
}

func (i *injector) finalizeUpgrade(ctx context.Context, current *injection) error {
	for _, name := range i.cluster.MachineNames() {
		machine := i.cluster.Machine(name)
		if !i.hasPreviousRelease(machine) {
			continue
		}
		machine.SetBinaryPath(i.options.BinaryPath)
		err := i.injectStep(ctx, current, func(step *injection) error { return i.restartGracefully(context.WithoutCancel(ctx), step, machine, 0) })
		if err != nil {
			return err
		}
		i.recordReleases()
	}
	return i.runCommand(ctx, "the upgrade is finalized", func(ctx context.Context, operator *client.Client) error {
		_, err := operator.FinalizeUpgrade(ctx, nil)
		return err
	}, func() bool { return true })
}
