package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file make the controller act, or take it away.

const (
	replicaCount = backupsPerNode + 1
	pollInterval = 50 * time.Millisecond
)

// waitUntil polls condition until it holds or ctx ends.
func waitUntil(ctx context.Context, description string, condition func() bool) error {
	for !condition() {
		if !workload.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w while waiting until %s", ctx.Err(), description)
		}
	}
	return nil
}

func connectClient(ctx context.Context, cluster *localcluster.Cluster) (*client.Client, error) {
	var config client.Config
	for _, node := range cluster.Nodes() {
		config.Seeds = append(config.Seeds, node.ClientAddress())
	}
	return client.Connect(ctx, config)
}

// runCommand repeats an operator's command while it fails with unavailable, and then waits until isDone.
func (i *injector) runCommand(ctx context.Context, description string, command func(context.Context, *client.Client) error, isDone func() bool) error {
	ctx, cancel := i.newHealContext(ctx)
	defer cancel()
	operator, err := connectClient(ctx, i.cluster)
	if err != nil {
		return err
	}
	defer operator.Close()
	for err = command(ctx, operator); connect.CodeOf(err) == connect.CodeUnavailable && workload.Sleep(ctx, pollInterval); {
		err = command(ctx, operator)
	}
	if err != nil {
		return fmt.Errorf("the command failed before %s: %w", description, err)
	}
	return waitUntil(ctx, description, isDone)
}

// changeTopology applies the next generation under load, and then extends the load to what it added.
func (i *injector) changeTopology(ctx context.Context, current *injection) error {
	before := i.cluster.Nodes()
	next, err := i.builder.createNextGeneration()
	if err != nil {
		return err
	}
	i.topology, current.Topology = next, next
	if err := i.installTopology(); err != nil {
		return err
	}
	clients, err := i.workload.Extend(next)
	if err != nil {
		return err
	}
	i.load.startProbes(clients)
	if err := i.startNodes(ctx, excludeNodes(i.cluster.Nodes(), before), false); err != nil {
		return err
	}
	err = i.applyTopology(ctx, excludeNodes(before, i.cluster.Nodes()))
	if err == nil {
		i.workload = clients
		i.load.start(clients)
	}
	return err
}

// installTopology makes the latest generation the file of later starts.
func (i *injector) installTopology() error {
	path, err := writeTopology(i.directory, i.mergeTopology())
	if err != nil {
		return err
	}
	return i.cluster.SetTopology(path)
}

// applyTopology applies the installed file, and waits until the removed nodes have exited.
func (i *injector) applyTopology(ctx context.Context, removed localcluster.Group) error {
	path := i.cluster.TopologyPath()
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return i.runCommand(ctx, fmt.Sprintf("%s is applied and the removed nodes %v have exited", path, removed.Names()),
		func(ctx context.Context, operator *client.Client) error {
			return operator.ApplyTopology(ctx, encoded, client.ApplyOptions{DeleteData: true, Revert: true}, nil)
		}, func() bool { return !slices.ContainsFunc(removed, (*localcluster.Node).IsRunning) })
}

func excludeNodes(nodes, excluded localcluster.Group) localcluster.Group {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *localcluster.Node) bool { return slices.Contains(excluded, node) })
}

// moveTile makes any node the owner of a tile, and half of the time kills a node during the move.
func (i *injector) moveTile(ctx context.Context, current *injection) error {
	tile, nodes := i.chooseTile(current), i.cluster.Nodes().Names()
	if i.options.MachineCount < replicaCount {
		nodes = i.workload.ListReplicas(tile)
	}
	node := workload.Choose(current.random, nodes)
	var moveErr, crashErr error
	moved := make(chan struct{})
	go func() {
		defer close(moved)
		moveErr = i.runMove(ctx, tile, node)
	}()
	if current.random.IntN(2) == 0 {
		workload.Sleep(ctx, chooseDuration(current.random, 0, maxRestartDelay))
		crashErr = i.injectStep(ctx, current, func(crash *injection) error {
			crashedNode := workload.Choose(crash.random, append(i.workload.ListReplicas(tile), node))
			return i.crashNodes(ctx, crash, i.findNodes(crashedNode), 0, maxRestartDelay, nil)
		})
	}
	<-moved
	return errors.Join(crashErr, moveErr)
}

func (i *injector) runMove(ctx context.Context, tile, node string) error {
	return i.runCommand(ctx, fmt.Sprintf("node %s owns tile %s", node, tile),
		func(ctx context.Context, operator *client.Client) error {
			return operator.MoveTile(ctx, tile, node, nil)
		},
		func() bool { return i.ownsAny(i.findNodes(node), tile) })
}

// ownsAny reports whether the latest responses name one of nodes as the owner of one of tiles.
func (i *injector) ownsAny(nodes localcluster.Group, tiles ...string) bool {
	return slices.ContainsFunc(tiles, func(tile string) bool {
		owner, _ := i.workload.FindOwner(tile)
		return slices.Contains(nodes.Names(), owner)
	})
}

// drainMachine drains a machine, kills it, starts it again and undrains it.
func (i *injector) drainMachine(ctx context.Context, current *injection) error {
	name := workload.Choose(current.random, i.cluster.MachineNames())
	machine := i.cluster.Machine(name)
	err := i.runCommand(ctx, fmt.Sprintf("the drained machine %s owns no tile", name),
		func(ctx context.Context, operator *client.Client) error { return operator.Drain(ctx, name, nil) },
		func() bool { return !i.ownsAny(machine, i.listTiles()...) })
	if err != nil {
		return err
	}
	if err := i.injectStep(ctx, current, func(stop *injection) error { return i.crashNodes(ctx, stop, machine, 0, maxDownDuration, nil) }); err != nil {
		return err
	}
	return i.runCommand(ctx, fmt.Sprintf("machine %s is not drained", name),
		func(ctx context.Context, operator *client.Client) error { return operator.Undrain(ctx, name, nil) },
		func() bool { return !slices.Contains(i.workload.GetController(ctx).GetDrainedMachines(), name) })
}

// waitForRepair requires the controller to replace every replica on nodes, and redundancy to be restored without them.
func (i *injector) waitForRepair(ctx context.Context, current *injection, nodes localcluster.Group) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), i.options.RepairDelay+i.options.HealTimeout)
	defer cancel()
	err := waitUntil(ctx, fmt.Sprintf("the silent nodes %v have no replica (P10)", nodes.Names()), func() bool {
		return !slices.ContainsFunc(i.listTiles(), func(tile string) bool {
			return slices.ContainsFunc(i.findNodes(i.workload.ListReplicas(tile)...), func(node *localcluster.Node) bool { return slices.Contains(nodes, node) })
		})
	})
	if err == nil && len(current.Cuts) == 0 {
		// A node that is only cut off from its peers still answers the survey.
		err = i.waitUntilRedundant(ctx)
		i.options.Logger.Info("the cluster is redundant without a machine", "after", (i.history.Now() - current.From).Round(time.Millisecond))
	}
	current.Until = i.history.Now()
	return err
}

// destroyMachines wipes, in turn, the machines that hold one tile, each once the cluster has repaired the loss of
// the previous one. The last may find no spare machine. In the end they are replaced with empty ones.
func (i *injector) destroyMachines(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	i.redundancyUnknown = true
	return i.destroySequentially(ctx, current, shuffle(current.random, i.workload.ListReplicas(i.chooseTile(current))), len(i.cluster.MachineNames()))
}

func (i *injector) destroySequentially(ctx context.Context, parent *injection, nodeNames []string, machineCount int) error {
	if len(nodeNames) == 0 {
		return nil
	}
	if err := i.waitUntilRedundant(ctx); err != nil {
		return err
	}
	return i.injectStep(ctx, parent, func(step *injection) error {
		machine := i.findMachine(nodeNames[0])
		step.Down, step.DiskLost = machine.Names(), machine.Names()
		if err := machine.Wipe(); err != nil {
			return err
		}
		i.sustainFault(ctx, step, minFailoverDuration, minFailoverDuration)
		if machineCount > replicaCount {
			if err := i.waitForRepair(ctx, step, machine); err != nil {
				return err
			}
			if err := i.destroySequentially(ctx, parent, nodeNames[1:], machineCount-1); err != nil {
				return err
			}
		}
		step.Until = i.history.Now()
		return i.startNodes(ctx, machine, false)
	})
}

// returnAfterRepair kills, pauses or cuts off an owner's machine until its replicas have been rebuilt elsewhere.
// It then returns with its logs, while the clients still call it.
func (i *injector) returnAfterRepair(ctx context.Context, current *injection) error {
	if err := i.prepareDiskLoss(ctx, current); err != nil {
		return err
	}
	defer i.pauseNetworkFaults(ctx, current)()
	owner, _ := i.workload.FindOwner(i.chooseTile(current))
	machine := i.findMachine(owner)
	kind := workload.Choose(current.random, []localcluster.FaultKind{localcluster.FaultCut, localcluster.FaultFreeze, localcluster.FaultKill})
	return i.failNodes(ctx, current, kind, machine, func() error { return i.waitForRepair(ctx, current, machine) })
}

// killController kills all replicas of the cluster state, with their machines if three others remain. Meanwhile it
// restarts another node, whose tiles must fail over and return without a controller.
func (i *injector) killController(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	waitContext, cancel := i.newHealContext(ctx)
	defer cancel()
	var names []string
	err := waitUntil(waitContext, "a controller answers", func() bool {
		names = i.workload.GetController(ctx).GetReplicas()
		return len(names) > 0
	})
	if err != nil {
		return err
	}
	if len(i.cluster.MachineNames()) >= 2*replicaCount {
		for _, name := range names {
			names = append(names, i.findMachine(name).Names()...)
		}
	}
	dead := i.findNodes(names...)
	current.Down = dead.Names()
	dead.Kill()
	i.sustainFault(ctx, current, minFailoverDuration, maxFailoverDuration)
	if others := excludeNodes(i.cluster.Nodes(), dead); len(others) > 0 {
		err = i.injectStep(ctx, current, func(crash *injection) error {
			node := localcluster.Group{workload.Choose(crash.random, others)}
			return i.failNodesFor(ctx, crash, localcluster.FaultKill, node, minFailoverDuration, minFailoverDuration)
		})
		workload.Sleep(ctx, minFailoverDuration)
	}
	current.Until = i.history.Now()
	return errors.Join(err, i.startNodes(ctx, dead, true))
}
