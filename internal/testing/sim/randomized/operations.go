package randomized

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// operation is a command of the operator.
type operation struct {
	*sim.Operation
	// leavesTwoMachines reports that fewer than three of the present machines remain, so that each log loses a replica.
	leavesTwoMachines bool
	description       string
	// subject is equal for two commands that would undo each other's steps.
	subject string
	isDrain bool
}

func (r *run) addOperation(o *operation) *operation {
	r.cluster.Tracef("operator", "begins to %s", o.description)
	r.cancelOperations(func(other *operation) bool { return other.subject == o.subject })
	r.operations = append(r.operations, o)
	o.OnDone = func() {
		r.cluster.Tracef("operator", "has ended to %s: error %v", o.description, o.Err)
		r.cancelOperations(func(other *operation) bool { return other == o })
		if refusal, _ := errors.AsType[*node.Error](o.Err); o.Err == nil {
			r.OperationCount++
		} else if refusal.Code != node.CodeNotFound && refusal.Code != node.CodeFailedPrecondition {
			r.cluster.Failf("the command to %s fails: %w", o.description, o.Err)
		}
	}
	return o
}

func (r *run) cancelOperations(isCancelled func(*operation) bool) {
	r.operations = slices.DeleteFunc(r.operations, func(o *operation) bool {
		if isCancelled(o) {
			o.Cancel()
		}
		return isCancelled(o)
	})
}

func (r *run) apply(next *topology.Topology) *operation {
	started, err := r.cluster.Apply(next, true)
	if err != nil {
		r.cluster.Failf("%w", err)
		started = new(sim.Operation)
	}
	o := &operation{Operation: started, description: fmt.Sprint("apply file ", slices.Index(r.files, next))}
	_, departure, _ := r.cluster.Topology.DeriveSuccessor(next, topology.Succession{})
	isRemoved := func(spec topology.NodeSpec) bool { return next.NodesByName[spec.Name] == nil }
	if o.subject = o.description; next == r.cluster.TopologyFile || !departure.IsEmpty() || slices.ContainsFunc(r.layout.nodes, isRemoved) {
		o.subject = "removal"
	}
	remaining := slices.DeleteFunc(slices.Clone(next.Nodes), func(peer *topology.Peer) bool { return r.cluster.Topology.NodesByID[peer.ID] == nil })
	o.leavesTwoMachines = topology.CountMachines(remaining) < 3
	if r.isActive && len(departure.Leaving) > 0 {
		r.injectDepartureFaults(pick(r.random, departure.Leaving...))
	}
	return r.addOperation(o)
}

// injectDepartureFaults keeps writing to a strip at a tile that is leaving it, and may hold back the tile's cells meanwhile.
func (r *run) injectDepartureFaults(leaving topology.Membership) {
	tile := r.findTile(r.cluster.DescribeTile(leaving.Tile))
	strip := tile.Strips[slices.IndexFunc(tile.Strips, func(strip *topology.LocalStrip) bool { return strip.ID == leaving.Strip })]
	if r.random.IntN(2) == 0 {
		for _, messageType := range []wire.MessageType{wire.TypeExchange, wire.TypeBroadcast} {
			r.applyFilter(&filter{from: r.cluster.GetOwner(tile.Name), messageType: messageType})
		}
	}
	for index := range 30 {
		write := &promise.Write{Key: promise.Key{Strip: strip.Name, Field: positionField, Name: fmt.Sprint("leaving", index)}}
		r.scheduleWhileActive(sim.Latency{Max: 2*time.Second + 3*r.cluster.Options.TaskLatency.Max}.Draw(r.random), func() {
			r.submitAttempt(&promise.Request{Tile: tile.Name, Writes: []*promise.Write{write}}, nil)
		})
	}
}

func (r *run) moveTile(tile cell.TileID, target *sim.Node) *operation {
	name := r.cluster.DescribeTile(tile)
	started := r.cluster.Control(controller.Command{MoveTile: tile, ToNode: target.ID})
	return r.addOperation(&operation{Operation: started, description: fmt.Sprintf("move %s to %s", name, target), subject: name})
}

func (r *run) drain(machine string) *operation {
	return r.addOperation(&operation{Operation: r.cluster.Control(controller.Command{Drain: machine}), description: "drain " + machine, subject: machine, isDrain: true})
}

func (r *run) undrain(machine string) {
	r.addOperation(&operation{Operation: r.cluster.Control(controller.Command{Undrain: machine}), description: "undrain " + machine, subject: machine})
}

func (r *run) moveRandomTile() {
	tile := r.pickTile()
	r.injectOperationFaults(r.moveTile(pick(r.random, tile.ID, tile.ID, tile.ID, topology.StateTile), r.pickNode()))
	r.useTiles(tile)
}

func (r *run) changeDrain() {
	machine := r.pickVictim().Machine.Name
	if r.injectOperationFaults(r.drain(machine)); r.random.IntN(2) == 0 {
		r.scheduleRepair(func() { r.undrain(machine) })
	}
}

// injectOperationFaults runs clients during the steps of a command, and may interrupt it or make the controller fail.
func (r *run) injectOperationFaults(o *operation) {
	window := pick(r.random, 20*r.getRoundTrip(), 2*time.Second)
	r.scheduleBursts(3, window, 0.15)
	r.scheduleWhileActive(sim.Latency{Max: window}.Draw(r.random), pick(r.random, r.failController, r.failController, func() {}, func() {}, func() {},
		func() { r.cancelOperations(func(other *operation) bool { return other == o }) }))
}

// failController strikes the controller's node, or all machines of the cluster state.
func (r *run) failController() {
	n := r.cluster.GetController()
	switch {
	case n == nil || r.cluster.State == nil:
	case r.random.IntN(6) == 0:
		for _, id := range r.cluster.State.Find(topology.StateTile).Replicas {
			r.injectFaultAt(r.cluster.GetNodeByID(id), r.losePower)
		}
	default:
		r.injectFaultAt(n, pick(r.random, r.crashNode, r.losePower, r.pauseNode, r.isolateMachine, r.leaveNode, r.loseDisk, r.stallDisk, r.suspendMachine))
	}
}

// runOperations outlasts the repair delay and the balancer's warm-up, which mixed runs rarely do.
func (r *run) runOperations() {
	r.duration = pick(r.random, 8*time.Second, 16*time.Second, 30*time.Second)
	if r.random.IntN(4) == 0 {
		r.degradeNetwork()
	}
	r.scheduleBursts(30, r.duration, pick(r.random, 0, 0.1, 0.3))
	kinds := pick(r.random, []func(){r.changeTopology}, []func(){r.changeTopology, r.changeTopology, r.moveRandomTile, r.changeDrain, r.abandonMachine})
	for range pick(r.random, 3, 6, 12) {
		r.scheduleWhileActive(sim.Latency{Max: r.duration}.Draw(r.random), pick(r.random, kinds...))
	}
	r.scheduleWhileActive(sim.Latency{Max: r.duration / 2}.Draw(r.random), r.takeImages)
}

func (r *run) takeImages() {
	for _, machine := range r.cluster.Machines {
		r.images[machine] = append(r.images[machine], machine.TakeImage())
	}
}

// runReplicaChanges moves one log again and again, and aims its faults at that log's replicas. Other runs are too
// short, and spread their changes too widely, to name a former replica again.
func (r *run) runReplicaChanges() {
	r.duration = 40 * time.Second
	r.scheduleBursts(60, r.duration, pick(r.random, 0, 0.1))
	tile := pick(r.random, r.tiles[0].ID, r.tiles[0].ID, topology.StateTile)
	r.scheduleWhileActive(time.Second, func() { r.changeReplicas(tile) })
}

func (r *run) changeReplicas(tile cell.TileID) {
	const exclusionTime = 3 * time.Second
	delay := sim.Latency{Max: 3 * time.Second}.Draw(r.random)
	if state := r.cluster.State; state != nil && state.Find(tile) != nil {
		replicas := state.Find(tile).Replicas
		victim, other := r.cluster.GetNodeByID(pick(r.random, replicas...)), r.cluster.GetNodeByID(pick(r.random, replicas...))
		r.images[victim.Machine] = append(r.images[victim.Machine], victim.Machine.TakeImage())
		if r.random.IntN(3) == 0 {
			// An image of the epoch with two voters is there to roll back to.
			other.Crash()
			delay += exclusionTime
			r.scheduleWhileActive(delay, r.takeImages)
			r.scheduleWhileActive(delay+r.drawFaultDuration(), other.Start)
		}
		r.scheduleWhileActive(delay, func() {
			r.moveTile(tile, r.pickNode())
			r.scheduleWhileActive(r.drawFaultDuration(), func() { r.injectFaultAt(victim, pick(r.random, r.loseDisk, r.crashNode)) })
			if r.random.IntN(2) == 0 {
				r.applyFilter(&filter{from: victim, to: r.pickNode(), messageType: pick(r.random, wire.TypeAppend, wire.TypeReport, wire.TypeStateDelta)})
			}
		})
	}
	r.scheduleWhileActive(delay, func() { r.changeReplicas(tile) })
}

// endOperations requires that every command ends, after the operator has removed what must block one.
func (r *run) endOperations() {
	r.waitUntilNone("progress: expected a cluster state", func() string {
		if r.cluster.State == nil {
			return "no node has one"
		}
		return ""
	})
	if r.cluster.Err() != nil {
		return
	}
	// A removal needs a node for each replica, and a drain two other machines.
	if r.countMachines() <= 2 || slices.ContainsFunc(r.operations, func(o *operation) bool { return o.subject == "removal" }) || r.random.IntN(2) == 0 {
		r.cancelOperations(func(o *operation) bool { return o.isDrain })
		for _, machine := range r.cluster.Machines {
			r.undrain(machine.Name)
		}
	}
	r.awaitOperations(placementTimeout)
	// This ends a removal that was interrupted.
	r.apply(r.cluster.TopologyFile)
	r.awaitOperations(placementTimeout)
	r.stopOtherNodes()
}

// countMachines returns the number of the latest generation's machines, or of its sites, that may own a tile.
func (r *run) countMachines() int {
	machines := map[string]bool{}
	for _, n := range r.listMembers() {
		isDraining := slices.ContainsFunc(r.operations, func(o *operation) bool {
			return o.isDrain && (o.subject == n.Machine.Name || o.subject == r.getFailureDomain(n.Machine))
		})
		if !isDraining && !slices.Contains(r.cluster.State.Drained, n.Machine.Name) && !slices.Contains(r.cluster.State.Retiring, n.ID) {
			machines[r.getFailureDomain(n.Machine)] = true
		}
	}
	return len(machines)
}

func (r *run) awaitOperations(timeout time.Duration) {
	r.waitFor(timeout, "progress: expected every command to end", func() string {
		if r.startMembers(); len(r.operations) == 0 {
			return ""
		}
		o := r.operations[0]
		return fmt.Sprintf("the one to %s reports %+v; %s", o.description, o.Progress, r.describeNodes())
	})
}
