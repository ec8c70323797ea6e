package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file aim at the current owner of a tile. They hold the network mutex, so that the checker
// can tell which replicas had to serve the tile.

const (
	// healthyDuration exceeds the time after which the checker counts three healthy replicas as verified voters.
	healthyDuration = 1300 * time.Millisecond
	// A failover fault outlasts the longest outage that the checker allows.
	minFailoverDuration = 2600 * time.Millisecond
	maxFailoverDuration = 3500 * time.Millisecond
	// A round of forceConcurrentElections ends before, during or just after an election.
	electionRoundCount       = 8
	minElectionRoundDuration = 50 * time.Millisecond
	maxElectionRoundDuration = 450 * time.Millisecond
)

// electionConditions stretch an election, so that two candidates overlap.
var electionConditions = localcluster.Conditions{LossProbability: 0.05, DuplicateProbability: 0.05, Jitter: 15 * time.Millisecond}

// pauseNetworkFaults ends the network's own faults and lets the cluster become healthy. It returns the function
// that lets them continue.
func (i *injector) pauseNetworkFaults(ctx context.Context, current *injection) (resume func()) {
	i.networkMutex.Lock()
	workload.Sleep(ctx, healthyDuration)
	current.start = i.history.Now()
	return i.networkMutex.Unlock
}

func (i *injector) chooseTile(current *injection) string {
	return workload.Choose(current.random, i.listTiles())
}

// listTiles returns the names of the tiles, in the same order for every generation.
func (i *injector) listTiles() []string {
	var names []string
	for _, tile := range i.topology.Tiles {
		names = append(names, tile.Name)
	}
	return slices.Sorted(slices.Values(names))
}

func (i *injector) findNodes(names ...string) localcluster.Group {
	var nodes localcluster.Group
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		nodes = append(nodes, i.cluster.Node(name))
	}
	return nodes
}

func (i *injector) findMachine(nodeName string) localcluster.Group {
	return i.cluster.Machine(i.cluster.Node(nodeName).Machine())
}

// chooseDirections returns cut, its reverse or both.
func chooseDirections(current *injection, cut history.Cut) []history.Cut {
	both := addReverseCut(cut)
	return workload.Choose(current.random, [][]history.Cut{both, both, both[:1], both[1:]})
}

// failOwners kills, pauses or cuts off nodes. Nodes that are cut off still reach each other and the clients.
func (i *injector) failOwners(ctx context.Context, current *injection, nodes localcluster.Group) error {
	switch current.random.IntN(4) {
	case 0:
		return i.crashNodes(ctx, current, nodes, minFailoverDuration, maxFailoverDuration, nil)
	case 1:
		return i.failNodesFor(ctx, current, localcluster.FaultFreeze, nodes, minFailoverDuration, maxFailoverDuration)
	default:
		i.applyCutsFor(ctx, current, chooseDirections(current, i.separateNodes(nodes.Names())), minFailoverDuration)
	}
	return nil
}

func (i *injector) failOverMachine(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	owner, _ := i.workload.FindOwner(i.chooseTile(current))
	return i.failOwners(ctx, current, i.findMachine(owner))
}

func (i *injector) failOverBorder(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	tiles := workload.Choose(current.random, i.topology.Overlaps).Tiles
	first, _ := i.workload.FindOwner(tiles[0])
	second, _ := i.workload.FindOwner(tiles[1])
	return i.failOwners(ctx, current, i.findNodes(first, second))
}

// deposeOwner cuts an owner off from its backups alone, so that its neighbours still reach it.
func (i *injector) deposeOwner(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	owner, backups := i.workload.FindOwner(i.chooseTile(current))
	i.applyCutsFor(ctx, current, chooseDirections(current, history.Cut{Senders: []string{owner}, Receivers: backups}), minFailoverDuration)
	return nil
}

// forceConcurrentElections repeatedly cuts a tile's owner off from one or both backups, and makes all replicas suspect it at once.
func (i *injector) forceConcurrentElections(ctx context.Context, current *injection) error {
	i.networkMutex.Lock()
	defer i.networkMutex.Unlock()
	current.start, current.Lossy = i.history.Now(), true
	i.cluster.Network().SetConditions(electionConditions)
	defer i.cluster.Network().SetConditions(i.baseConditions)
	tile := i.chooseTile(current)
	for range electionRoundCount {
		// A round cannot fail.
		_ = i.injectStep(ctx, current, func(round *injection) error {
			owner, backups := i.workload.FindOwner(tile)
			backups = shuffle(round.random, backups)[:1+round.random.IntN(len(backups))]
			defer i.applyCuts(round, chooseDirections(round, history.Cut{Senders: []string{owner}, Receivers: backups}))()
			stop := startTask(ctx, func(ctx context.Context) { i.workload.SuspectOwner(ctx, tile) })
			defer stop()
			i.sustainFault(ctx, round, minElectionRoundDuration, maxElectionRoundDuration)
			return nil
		})
	}
	return nil
}

// rollBackDuringFailover lets an owner commit writes with one backup only. It then cuts the owner off while that
// backup restarts from an old disk, so that the two backups together lack acknowledged writes.
func (i *injector) rollBackDuringFailover(ctx context.Context, current *injection) error {
	if err := i.prepareDiskLoss(ctx, current); err != nil {
		return err
	}
	defer i.pauseNetworkFaults(ctx, current)()
	owner, backups := i.workload.FindOwner(i.chooseTile(current))
	backups = shuffle(current.random, backups)
	machine := i.findMachine(backups[0])
	if err := machine.Save(); err != nil {
		return err
	}
	// A cut cannot fail.
	_ = i.injectStep(ctx, current, func(lag *injection) error {
		defer i.applyCuts(lag, addReverseCut(history.Cut{Senders: []string{owner}, Receivers: backups[1:]}))()
		i.sustainFault(ctx, lag, minElectionRoundDuration, time.Second)
		return nil
	})
	return i.damageBehindCuts(ctx, current, addReverseCut(i.separateNodes([]string{owner})), machine, machine.RollBack)
}

// stopMachine stops a machine with SIGTERM, and starts it again.
func (i *injector) stopMachine(ctx context.Context, current *injection) error {
	if current.random.IntN(2) == 0 {
		defer i.pauseNetworkFaults(ctx, current)()
	}
	return i.restartGracefully(ctx, current, i.cluster.Machine(workload.Choose(current.random, i.cluster.MachineNames())), maxFailoverDuration)
}

// declareLostAfterPowerCut kills every node, and restarts all but one machine, which it declares lost. In the end
// it replaces that machine with an empty one.
func (i *injector) declareLostAfterPowerCut(ctx context.Context, current *injection) error {
	// A tile whose voters were changing would need the lost machine, whatever is declared.
	defer i.pauseNetworkFaults(ctx, current)()
	if err := i.waitForRedundancy(ctx, current); err != nil {
		return err
	}
	i.redundancyUnknown = true
	name := workload.Choose(current.random, i.cluster.MachineNames())
	machine := i.cluster.Machine(name)
	current.Down, current.DiskLost = machine.Names(), machine.Names()
	err := i.injectStep(ctx, current, func(powerCut *injection) error {
		others := slices.DeleteFunc(i.cluster.Nodes(), func(node *localcluster.Node) bool { return node.Machine() == name })
		powerCut.Down = others.Names()
		// No node may see that another has stopped.
		i.cluster.Nodes().Pause()
		i.cluster.Nodes().Kill()
		if err := machine.Wipe(); err != nil {
			return err
		}
		return i.startNodes(ctx, others, false)
	})
	if err != nil {
		return err
	}
	workload.Sleep(ctx, chooseDuration(current.random, 0, time.Second))
	declareContext, cancel := i.newHealContext(ctx)
	defer cancel()
	if err := i.workload.DeclareLost(declareContext, name); err != nil {
		return err
	}
	current.DeclaredLost = current.Down
	i.sustainFault(ctx, current, minFailoverDuration, maxFailoverDuration)
	return i.startNodes(ctx, machine, true)
}

// keepMachineDead wipes a machine, runs during without it, and then replaces it.
func (i *injector) keepMachineDead(ctx context.Context, current *injection, during func()) error {
	i.pauseNetworkFaults(ctx, current)()
	if err := i.waitForRedundancy(ctx, current); err != nil {
		return err
	}
	machine := i.cluster.Machine(workload.Choose(current.random, i.cluster.MachineNames()))
	if err := i.cluster.Nodes().CheckRunning(); err != nil {
		return fmt.Errorf("a node exited by itself: %w", err)
	}
	current.Down, current.DiskLost = machine.Names(), machine.Names()
	if err := machine.Wipe(); err != nil {
		return err
	}
	i.sustainFault(ctx, current, minFailoverDuration, maxFailoverDuration)
	during()
	current.Until = i.history.Now()
	return i.startNodes(ctx, machine, true)
}
