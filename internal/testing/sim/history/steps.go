package history

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// longRestartCount exceeds the restarts that the previous release lists.
const longRestartCount = 36

// backup is a copy of every machine of the stopped cluster.
type backup struct {
	content
	images map[*sim.Machine]sim.DiskImage
}

func (r *run) listMachinesInRandomOrder() []*sim.Machine {
	machines := slices.Clone(r.cluster.Machines)
	r.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

// stopMachine returns before a handover has ended.
func (r *run) stopMachine(machine *sim.Machine, losesPower bool) {
	if losesPower {
		machine.LosePower()
		return
	}
	for _, n := range machine.Nodes {
		n.Leave(nil)
	}
}

// stopCluster may be slow enough for the first machines to be excluded.
func (r *run) stopCluster() {
	losesPower, delay := r.random.IntN(2) == 0, sim.Latency{Max: pick(r.random, 0, 100*time.Millisecond, 4*time.Second)}
	for _, machine := range r.listMachinesInRandomOrder() {
		r.stopMachine(machine, losesPower)
		r.cluster.RunFor(delay.Draw(r.random))
	}
	r.waitUntil("the nodes to stop", func() bool { return !slices.ContainsFunc(r.cluster.Nodes, (*sim.Node).IsRunning) })
}

func (r *run) startCluster() {
	delay := sim.Latency{Max: pick(r.random, 0, 100*time.Millisecond, 4*time.Second)}
	for _, machine := range r.listMachinesInRandomOrder() {
		for _, n := range machine.Nodes {
			n.Start()
		}
		r.cluster.RunFor(delay.Draw(r.random))
	}
}

func (r *run) continueHistory() {
	for range 1 + r.random.IntN(3) {
		pick(r.random, r.restartMachine, r.restartCluster, r.changeTopology)()
		r.waitUntilRedundant()
		r.writeValues()
	}
}

func (r *run) restartMachine() {
	machine := pick(r.random, r.cluster.Machines...)
	r.stopMachine(machine, r.random.IntN(2) == 0)
	r.waitUntil("the node to stop", func() bool { return !machine.Nodes[0].IsRunning() })
	r.writeValues()
	r.cluster.StartAll()
}

func (r *run) restartCluster() {
	restartCount := 1
	if r.cluster.Options.ClusterVersion.Supports(version.UnboundedForkHistory) && r.random.IntN(8) == 0 {
		restartCount = longRestartCount
	}
	for range restartCount {
		for _, machine := range r.cluster.Machines {
			machine.LosePower()
		}
		r.cluster.StartAll()
		r.waitUntilRedundant()
	}
}

// changeTopology adds a tile, or removes it again.
func (r *run) changeTopology() {
	r.cluster.Rewind(r.cluster.GetController().StateMachine().ClusterState())
	r.present.generation++
	if r.present.addedTile == "" {
		r.present.addedTile = r.drawName("added")
	} else {
		r.present.addedTile = ""
	}
	compiled, err := topology.Compile(r.makeFile())
	var operation *sim.Operation
	if err == nil {
		operation, err = r.cluster.Apply(compiled, true)
	}
	if err == nil {
		r.waitUntil("the change to end", func() bool { return operation.IsDone })
		err = operation.Err
	}
	if err != nil {
		r.cluster.Failf("generation %d: %v", r.present.generation, err)
	}
}

func (r *run) takeBackup() {
	r.stopCluster()
	r.present.backupIndexes = append(r.present.backupIndexes, len(r.backups))
	taken := backup{r.present.clone(), map[*sim.Machine]sim.DiskImage{}}
	for _, machine := range r.cluster.Machines {
		taken.images[machine] = machine.TakeImage()
	}
	r.backups = append(r.backups, taken)
	r.startCluster()
}

// restoreBackup may take one from a history that an earlier restore has discarded.
func (r *run) restoreBackup() {
	r.DirectoryRestoreCount++
	r.stopCluster()
	r.cluster.Rewind(r.cluster.State)
	restored := pick(r.random, r.backups...)
	for _, machine := range r.cluster.Machines {
		machine.RollBack(restored.images[machine])
	}
	if r.random.IntN(4) == 0 {
		pick(r.random, r.cluster.Machines...).Wipe()
	}
	r.present = restored.clone()
	r.startCluster()
}

// returnOnCopy gives one machine its copy from any backup, while the others run or restart.
func (r *run) returnOnCopy() {
	index, machine := r.random.IntN(len(r.backups)), pick(r.random, r.cluster.Machines...)
	if r.random.IntN(2) == 0 {
		r.stopCluster()
	}
	machine.RollBack(r.backups[index].images[machine])
	r.startCluster()
	if slices.Contains(r.present.backupIndexes, index) {
		r.OldCopyCount++
		return
	}
	r.DiscardedCopyCount++
	for end := r.cluster.Now() + conflictTime; r.cluster.Now() < end && r.cluster.Err() == nil; {
		r.cluster.RunFor(time.Second)
		r.checkOwnValues(pick(r.random, r.present.listTiles()...))
	}
	if !r.isRedundant() {
		r.replaceDiscardedCopy(machine)
	}
}

// replaceDiscardedCopy is the operator's response. A node that has started beside the copy may have yielded to it, and is restarted.
func (r *run) replaceDiscardedCopy(machine *sim.Machine) {
	machine.Wipe()
	for _, n := range r.cluster.Nodes {
		if n.IsRunning() && n.StateMachine().DescribeRefusal() != "" {
			n.Stop()
		}
	}
	r.cluster.StartAll()
}

// handleFatalError accepts a node that stops because it has refused its directory.
func (r *run) handleFatalError(n *sim.Node, err error) {
	if !strings.Contains(err.Error(), "another history") {
		r.cluster.Failf("%s has stopped: %v", n.Name, err)
	}
}
