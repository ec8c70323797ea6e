package randomized

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// A random fault seldom strikes a tile's owner and then leaves it running beside its successor. These do.

// suspicionInterval is how often a waiting client asks a tile's replicas to check its owner.
const suspicionInterval = 20 * time.Millisecond

func (r *run) pickTile() *topology.LocalTile { return pick(r.random, r.tiles...) }

func (r *run) listBackups(tile *topology.LocalTile) []*sim.Node {
	owner := r.cluster.GetOwner(tile.Name)
	return slices.DeleteFunc(r.cluster.ListReplicas(tile.Name), func(n *sim.Node) bool { return n == owner })
}

func suspectOwner(n *sim.Node, tile *topology.LocalTile) {
	if n.IsRunning() && n.Local.GetRouteByName(tile.Name) != nil {
		route := n.Local.GetRouteByName(tile.Name)
		n.Submit(func(machine *node.Node) { machine.SuspectOwner(route) })
	}
}

// useTiles keeps clients busy on tiles, with suspicions, for about the time of a failover and a lease.
func (r *run) useTiles(tiles ...*topology.LocalTile) {
	for range 40 {
		tile := pick(r.random, tiles...)
		r.scheduleWhileActive(sim.Latency{Max: 3*r.failureTimeout + 10*r.getRoundTrip()}.Draw(r.random), func() {
			suspectOwner(pick(r.random, r.cluster.ListReplicas(tile.Name)...), tile)
			r.submitOperationAt(tile)
		})
	}
}

// cutFromBackups leaves a tile's owner running, and in reach of the other nodes.
func (r *run) cutFromBackups(tile *topology.LocalTile) {
	owner, backups, direction := []*sim.Node{r.cluster.GetOwner(tile.Name)}, r.listBackups(tile), r.random.IntN(4)
	if direction != 0 {
		r.cluster.Network.Block(owner, backups)
	}
	if direction != 1 {
		r.cluster.Network.Block(backups, owner)
	}
	r.scheduleAfterFailover(r.cluster.Network.Heal)
}

func (r *run) scheduleAfterFailover(repair func()) {
	r.scheduleWhileActive(r.failureTimeout+max(r.drawFaultDuration(), r.drawFaultDuration()), repair)
}

func (r *run) failOwner(tile *topology.LocalTile) {
	switch owner := r.cluster.GetOwner(tile.Name); r.random.IntN(6) {
	case 0:
		owner.Crash()
		r.scheduleAfterFailover(owner.Start)
	case 1:
		owner.Pause()
		r.scheduleAfterFailover(owner.Resume)
	case 2:
		r.injectFaultAt(owner, pick(r.random, r.suspendMachine, r.leaveNode))
	default:
		r.cutFromBackups(tile)
	}
}

// deposeOwner may also strike the owner's clock, or a backup's disk or process during the election.
func (r *run) deposeOwner() {
	tile := r.pickTile()
	owner, backup := r.cluster.GetOwner(tile.Name), pick(r.random, r.listBackups(tile)...)
	r.failOwner(tile)
	r.useTiles(tile)
	switch r.random.IntN(6) {
	case 0:
		r.injectFaultAt(owner, r.changeClockRate)
	case 1:
		r.setClockRate(owner.Machine, 1-sim.MaxSlew)
		r.setClockRate(backup.Machine, 1+sim.MaxSlew)
	case 2, 3:
		r.scheduleWhileActive(sim.Latency{Max: r.failureTimeout*3/2 + 6*r.getRoundTrip()}.Draw(r.random), func() {
			r.injectFaultAt(backup, pick(r.random, r.loseDisk, r.loseDisk, r.crashNode, r.pauseNode))
		})
	}
}

// failBorder strikes both owners of an overlap. Cut off together, they can still agree with each other.
func (r *run) failBorder() {
	overlap := pick(r.random, r.layout.overlaps...)
	first, second := r.findTile(overlap.tiles[0]), r.findTile(overlap.tiles[1])
	if r.random.IntN(3) == 0 {
		r.cluster.Network.Isolate(r.cluster.GetOwner(first.Name), r.cluster.GetOwner(second.Name))
		r.scheduleAfterFailover(r.cluster.Network.Heal)
	} else {
		r.failOwner(first)
		r.scheduleWhileActive(sim.Latency{Max: pick(r.random, 0, r.failureTimeout)}.Draw(r.random), func() { r.failOwner(second) })
	}
	r.useTiles(first, second)
}

// forceConcurrentElections makes every replica of a tile a candidate, and then lets their late messages cross.
func (r *run) forceConcurrentElections() {
	tile := r.pickTile()
	r.failOwner(tile)
	for _, n := range r.cluster.ListReplicas(tile.Name) {
		if r.random.IntN(3) != 0 {
			r.applyFilter(&filter{from: n, messageType: pick(r.random, wire.TypeQuery, wire.TypeAnswer, wire.TypeAppend), minSize: pick(r.random, 0, minHeaderBytes)})
		}
	}
	r.useTiles(tile)
}

func (r *run) leaveNode() {
	n := r.pickVictim()
	n.Leave(func() { r.scheduleStart(n) })
}

func (r *run) leaveMachine() {
	for _, n := range r.pickVictim().Machine.Nodes {
		r.injectFaultAt(n, r.leaveNode)
	}
}

// setClockRate makes half of the rates within the fault model a slew of both clocks.
func (r *run) setClockRate(machine *sim.Machine, rate float64) {
	if (rate == 1+sim.MaxSlew || rate == 1-sim.MaxSlew) && r.cluster.Now()/time.Microsecond%2 == 0 {
		machine.SlewClocks(rate)
	} else {
		machine.SetClockRate(rate)
	}
	r.scheduleAfterFailover(func() { machine.SetClockRate(1) })
}

func (r *run) changeClockRate() {
	r.setClockRate(r.pickVictim().Machine, pick(r.random, 0, 0, 0.3, 1-sim.MaxSlew, 1+sim.MaxSlew, 4))
}

// suspendMachine pauses the processes and their monotonic clock, so that they do not notice the pause.
func (r *run) suspendMachine() {
	machine := r.pickVictim().Machine
	machine.SetClockRate(0)
	for _, n := range machine.Nodes {
		n.Pause()
	}
	r.scheduleAfterFailover(func() {
		machine.SetClockRate(1)
		for _, n := range machine.Nodes {
			n.Resume()
		}
	})
}

// partitionMachines splits the machines into two sides.
func (r *run) partitionMachines() {
	var side []*sim.Node
	for _, machine := range r.cluster.Machines {
		if r.random.IntN(2) == 0 {
			side = append(side, machine.Nodes...)
		}
	}
	r.cluster.Network.Isolate(side...)
	r.scheduleAfterFailover(r.cluster.Network.Heal)
}

func (r *run) declareLost(lost *sim.Machine) {
	r.cluster.Tracef("operator", "DECLARES %s LOST", lost.Name)
	r.DeclarationCount++
	for _, n := range r.cluster.Nodes {
		if n.Machine != lost {
			n.Submit(func(machine *node.Node) { machine.DeclareLost(lost.Name) })
		}
	}
}

// loseMachine declares a machine lost, which counts as the one disk loss. The declaration may be wrong:
// the machine may be cut off and running, and may return with its disk.
func (r *run) loseMachine() {
	// The machine returns even if the faults have ended, so that must be well within progressTimeout.
	const maxDelay = 5 * time.Second
	if !r.isRedundant {
		return
	}
	lost := r.pickVictim().Machine
	r.isRedundant = false
	if r.random.IntN(3) == 0 {
		r.cluster.Network.Isolate(lost.Nodes...)
	} else {
		lost.IsDisabled = true
		pick(r.random, lost.Wipe, lost.LosePower)()
	}
	pick(r.random, r.loseAllPower, r.crashNode, func() {})()
	r.cluster.Schedule(min(r.drawFaultDuration(), maxDelay), func() {
		r.declareLost(lost)
		r.useTiles(r.pickTile())
		r.cluster.Schedule(min(r.drawFaultDuration()+r.drawFaultDuration(), maxDelay), func() {
			lost.IsDisabled = false
			r.cluster.Network.Heal()
			for _, n := range lost.Nodes {
				n.Start()
			}
			r.awaitRedundancy()
		})
	})
}
