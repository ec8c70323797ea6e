package randomized

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// drawFaults returns a random subset of the faults. A run with few kinds repeats them, and so gets
// deeper than one that mixes all.
func (r *run) drawFaults() []func() {
	all := []func(){
		r.crashNode, r.crashNode, r.restartNode, r.crashDuringDiskOperation, r.losePower, r.loseAllPower, r.pauseNode,
		r.isolateMachine, r.blockLinks, r.degradeNetwork, r.jumpClock,
		r.interceptMessages, r.interceptMessages, r.interceptMessages, r.replayMessages, r.armTrigger, r.armTrigger,
		r.failDisk, r.fillDisk, r.stallDisk, r.loseDisk, r.loseDisk, r.loseDisk, r.changeTopology, r.changeTopology, r.trustLocalDisk,
		r.deposeOwner, r.deposeOwner, r.deposeOwner, r.failBorder, r.failBorder, r.forceConcurrentElections, r.partitionMachines,
		r.leaveNode, r.leaveMachine, r.loseMachine, r.changeClockRate, r.suspendMachine, r.degradeMachine, r.degradeMachine,
		r.changeTopology, r.moveRandomTile, r.moveRandomTile, r.changeDrain, r.failController, r.abandonMachine, r.replaceFile,
		r.changeTokens,
		r.fillMemory, r.fillMemory,
	}
	r.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	// Most rules of the protocols matter only after a disk loss.
	return append(all[:pick(r.random, 2, 4, 8, len(all))], pick(r.random, r.loseDisk, r.loseDisk, r.crashNode, r.deposeOwner))
}

// drawFaultDuration straddles the protocol's timeouts: retransmission, commit and exclusion.
func (r *run) drawFaultDuration() time.Duration {
	return sim.Latency{Max: pick(r.random, 5*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond, 2*time.Second, r.duration)}.Draw(r.random)
}

func (r *run) scheduleRepair(repair func()) { r.scheduleWhileActive(r.drawFaultDuration(), repair) }

func (r *run) pickNode() *sim.Node       { return pick(r.random, r.cluster.Nodes...) }
func (r *run) pickMachine() *sim.Machine { return pick(r.random, r.cluster.Machines...) }

func (r *run) getRoundTrip() time.Duration {
	return 2*r.cluster.Options.Network.Latency.Max + r.maxSiteRoundTrip + r.cluster.Options.DiskLatency.Max
}

// scheduleStart restarts nodes one by one. Operations and further faults often meet their recovery.
func (r *run) scheduleStart(nodes ...*sim.Node) {
	downtime, roundTrip := r.drawFaultDuration(), r.getRoundTrip()
	for _, n := range nodes {
		r.scheduleWhileActive(downtime+sim.Latency{Max: 3 * roundTrip}.Draw(r.random), func() {
			if r.random.IntN(10) == 0 && !n.IsRunning() {
				n.Disk.CrashAfter(r.random.IntN(20))
			}
			n.Start()
			if r.replaysAtStart && r.random.IntN(2) == 0 {
				r.replayPreviousStart(n)
			} else if r.replaysAtStart {
				r.scheduleWhileActive(sim.Latency{Max: 6 * roundTrip}.Draw(r.random), func() { r.replayMessagesTo(n) })
			}
			if r.random.IntN(3) == 0 {
				r.scheduleWhileActive(sim.Latency{Max: 6 * roundTrip}.Draw(r.random), r.submitBurst)
			}
			if r.random.IntN(4*len(nodes)) == 0 {
				r.scheduleWhileActive(sim.Latency{Max: 6 * roundTrip}.Draw(r.random), r.injectFault)
			}
		})
	}
}

func (r *run) injectFault() { pick(r.random, r.faults...)() }

func (r *run) injectFaultAt(victim *sim.Node, fault func()) {
	r.victim = victim
	fault()
	r.victim = nil
}

// pickVictim prefers a node that is recovering, since a random moment rarely hits one.
func (r *run) pickVictim() *sim.Node {
	if r.victim != nil {
		return r.victim
	}
	if index := slices.IndexFunc(r.cluster.Nodes, func(n *sim.Node) bool { return n.IsRunning() && !n.IsServing() }); index >= 0 && r.random.IntN(2) == 0 {
		return r.cluster.Nodes[index]
	}
	return r.pickNode()
}

func (r *run) crashNode() {
	n := r.pickVictim()
	if r.random.IntN(2) == 0 {
		n.Kill()
	} else {
		n.Crash()
	}
	r.scheduleStart(n)
}

func (r *run) restartNode() {
	n := r.pickVictim()
	n.Stop()
	r.scheduleStart(n)
}

func (r *run) crashDuringDiskOperation() {
	n := r.pickVictim()
	r.cluster.Tracef(n.Name, "will crash in a disk operation")
	n.Disk.CrashAfter(r.random.IntN(20))
}

func (r *run) losePower() {
	machine := r.pickVictim().Machine
	machine.LosePower()
	r.scheduleStart(machine.Nodes...)
}

func (r *run) loseAllPower() {
	for _, machine := range r.cluster.Machines {
		machine.LosePower()
	}
	r.scheduleStart(r.cluster.Nodes...)
}

// abandonMachine keeps a machine down until the controller has begun, or has finished, to replace its replicas.
func (r *run) abandonMachine() {
	machine := r.pickVictim().Machine
	machine.LosePower()
	r.scheduleWhileActive(r.repairDelay+sim.Latency{Max: 5 * time.Second}.Draw(r.random), func() {
		r.injectFaultAt(machine.Nodes[0], pick(r.random, r.loseDisk, r.losePower))
		r.scheduleStart(machine.Nodes...)
	})
}

func (r *run) pauseNode() {
	n := r.pickVictim()
	n.Pause()
	r.scheduleRepair(n.Resume)
}

func (r *run) isolateMachine() {
	r.cluster.Network.Isolate(r.pickVictim().Machine.Nodes...)
	r.scheduleRepair(r.cluster.Network.Heal)
}

// blockLinks cuts one direction of one link, or of all links of a node.
func (r *run) blockLinks() {
	one, others := []*sim.Node{r.pickVictim()}, pick(r.random, []*sim.Node{r.pickNode()}, r.cluster.Nodes)
	if r.random.IntN(2) == 0 {
		one, others = others, one
	}
	r.cluster.Network.Block(one, others)
	r.scheduleRepair(r.cluster.Network.Heal)
}

func (r *run) degradeNetwork() {
	conditions := &r.cluster.Network.Conditions
	conditions.LossProbability = pick(r.random, 0, 0.02, 0.2, 0.6)
	conditions.DuplicationProbability = pick(r.random, 0, 0.05, 0.5)
	conditions.DelayProbability = pick(r.random, 0, 0.05, 0.5)
	conditions.Delay.Max = pick(r.random, 10*time.Millisecond, 300*time.Millisecond, 4*time.Second)
	r.cluster.Tracef("network", "degrades to %+v", *conditions)
}

// degradeMachine lasts long enough for a verdict on its nodes' health in about half of the cases. One in five
// degrades every machine.
func (r *run) degradeMachine() {
	degradation := pick(r.random,
		sim.Degradation{ExtraDiskLatency: sim.Latency{Min: 60 * time.Millisecond, Max: 800 * time.Millisecond}},
		sim.Degradation{LossProbability: 0.3}, sim.Degradation{IsClientPortBlocked: true},
		sim.Degradation{InputLag: sim.Latency{Min: 20 * time.Millisecond, Max: 1200 * time.Millisecond}.Draw(r.random)})
	duration := r.drawFaultDuration() + sim.Latency{Max: 3 * time.Second}.Draw(r.random)
	nodes := r.pickVictim().Machine.Nodes
	if r.random.IntN(5) == 0 {
		nodes = r.cluster.Nodes
	}
	for _, n := range nodes {
		r.cluster.Tracef(n.Name, "degrades to %+v for %v", degradation, duration)
		n.Degradation = degradation
		r.scheduleWhileActive(duration, func() { n.Degradation = sim.Degradation{} })
		if index := slices.IndexFunc(r.tiles, func(tile *topology.LocalTile) bool { return n.GetOwnerEpoch(tile.Name) != 0 }); index >= 0 {
			r.useTiles(r.tiles[index])
		}
	}
}

func (r *run) jumpClock() {
	const year = 365 * 24 * time.Hour
	// 70 years before the simulation's start is before the Unix epoch.
	offset := pick(r.random, time.Millisecond, time.Second, time.Hour, 70*year) * time.Duration(pick(r.random, -1, 1))
	r.hasFutureClock = r.hasFutureClock || offset > time.Minute
	r.pickMachine().SetWallClock(offset, r.random.IntN(2) == 0)
}

func (r *run) failDisk() {
	n := r.pickVictim()
	r.cluster.Tracef(n.Name, "will get an I/O error")
	n.Disk.FailAfter(r.random.IntN(10))
}

func (r *run) fillDisk() {
	machine := r.pickMachine()
	r.setDiskFull(machine, true)
	r.scheduleRepair(func() { r.setDiskFull(machine, false) })
}

func (r *run) setDiskFull(machine *sim.Machine, isFull bool) {
	r.cluster.Tracef(machine.Name, "disk is full: %t", isFull)
	for _, n := range machine.Nodes {
		n.Disk.SetFull(isFull)
	}
}

// stallDisk causes one stall, or a series of short ones.
func (r *run) stallDisk() {
	n, duration := r.pickVictim(), sim.Latency{Min: 150 * time.Millisecond, Max: 700 * time.Millisecond}.Draw(r.random)
	n.StallDisk(r.drawFaultDuration())
	for index := range time.Duration(pick(r.random, 0, 12)) {
		r.scheduleWhileActive(index*duration*3/2, func() { n.StallDisk(duration) })
	}
}
