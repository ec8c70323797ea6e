package randomized

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Other runs bring every failed machine back before the next disk fault, so that it learns where its replicas have
// gone. The fault model permits that fault as soon as the replicas are rebuilt elsewhere.

// runRepairs lets the controller repair one log again and again, and confronts the replaced machines with each other.
func (r *run) runRepairs() {
	r.isActive, r.largeProbability = false, 0
	r.waitUntilRedundant()
	tile := pick(r.random, r.tiles[0].ID, r.tiles[0].ID, topology.StateTile)
	var replaced []*sim.Machine
	for step := 0; step < 5 && r.cluster.Err() == nil; step++ {
		lost := r.cluster.GetNodeByID(pick(r.random, r.cluster.State.Find(tile).Replicas...)).Machine
		if !r.hasMachineQuorum(func(n *sim.Node) bool { return n.Machine.IsDisabled || n.Machine == lost }) {
			replaced[0].IsDisabled, replaced = false, replaced[1:]
			r.cluster.StartAll()
			r.waitUntilRedundant()
		}
		r.replaceMachine(lost)
		replaced = append(replaced, lost)
		r.restartReplacedMachines(replaced)
	}
	for _, machine := range replaced {
		machine.IsDisabled = false
	}
	r.cluster.StartAll()
	r.awaitRedundancy()
}

// replaceMachine keeps a machine down until redundancy is restored without it. It takes images before or after the exclusion.
func (r *run) replaceMachine(lost *sim.Machine) {
	if r.random.IntN(2) == 0 {
		for _, n := range lost.Nodes {
			n.Leave(nil)
		}
		r.runClients(slackRoundTripCount * r.getRoundTrip())
	}
	lost.IsDisabled = true
	pick(r.random, lost.LosePower, lost.Wipe)()
	r.runClients(sim.Latency{Max: r.repairDelay}.Draw(r.random))
	r.takeImages()
	r.waitUntilNone("P10: expected a repair", func() string { return r.findUnrepairedTile(lost) })
	r.waitUntilRedundant()
	r.runClients(slackRoundTripCount * r.getRoundTrip())
}

// restartReplacedMachines runs the replaced machines for a while behind a partition, with one other that has the next disk fault.
func (r *run) restartReplacedMachines(replaced []*sim.Machine) {
	faulty := pick(r.random, r.listMembers()...).Machine
	pick(r.random, faulty.Wipe, func() { r.rollBack(faulty, pick(r.random, r.images[faulty]...)) })()
	r.DiskLossCount++
	r.RevivalCount++
	side := slices.Clone(faulty.Nodes)
	for _, machine := range replaced {
		machine.IsDisabled, side = false, append(side, machine.Nodes...)
	}
	r.cluster.Network.Isolate(side...)
	r.cluster.StartAll()
	r.runClients(2 * time.Second)
	for _, machine := range replaced {
		machine.IsDisabled = true
		machine.LosePower()
	}
	r.cluster.Network.Heal()
	r.waitUntilRedundant()
}

// checkTimedMove moves replicas with a command, and requires a timely failover if any one machine fails meanwhile (P8).
func (r *run) checkTimedMove() {
	if r.countMachines() < 4 {
		return
	}
	target, next := pick(r.random, r.listMembers()...), r.layout.cloneAsNext()
	var command *operation
	if next.removeNodesOf(target.Machine.Name); r.random.IntN(3) == 0 && len(r.listMembers()) == len(r.layout.nodes) {
		compiled := next.compile()
		r.addFile(next, compiled)
		command = r.apply(compiled)
	} else {
		command = r.moveTile(r.pickTile().ID, target)
	}
	r.runUntilAnyStepOf(command)
	failed := pick(r.random, r.listMembers()...).Machine
	failed.LosePower()
	r.MoveFaultCount++
	// A handover may already have cost its timeout.
	r.checkService(service{timeout: 2*maxFailoverOutage + slackRoundTripCount*r.getRoundTrip(), failed: failed})
	r.awaitOperations(maxCommandTime)
}

// runUntilAnyStepOf returns a random number of datagrams after the first election of command.
func (r *run) runUntilAnyStepOf(command *operation) {
	// A replacement and a handover take about this many datagrams, with the heartbeats of that time.
	const maxDatagramCount = 150
	remainingCount, isCounting, onSend := r.random.IntN(maxDatagramCount), false, r.cluster.OnSend
	r.cluster.OnSend = func(from *sim.Node, datagram wire.Datagram) {
		onSend(from, datagram)
		if isCounting = isCounting || (&sim.Packet{Payload: datagram.Payload}).MessageType() == wire.TypeQuery; isCounting {
			remainingCount--
		}
	}
	r.cluster.RunUntil(maxCommandTime, func() bool { return remainingCount < 0 || command.IsDone })
}
