package randomized

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// loseDisk wipes, rolls back or damages one machine if redundancy permits, and otherwise takes an
// image for a later rollback.
func (r *run) loseDisk() {
	machine := r.pickVictim().Machine
	if !r.isRedundant || r.random.IntN(4) == 0 {
		r.images[machine] = append(r.images[machine], machine.TakeImage())
		return
	}
	switch images := r.images[machine]; {
	case len(images) > 0 && r.random.IntN(3) != 0:
		r.rollBack(machine, pick(r.random, images...))
	case r.random.IntN(4) == 0:
		r.damageFile(pick(r.random, machine.Nodes...))
	case r.random.IntN(4) == 0 && r.cluster.GetController() != nil:
		r.mountForeignDisk(machine)
	default:
		machine.Wipe()
	}
	if r.random.IntN(3) == 0 {
		r.injectFaultAt(machine.Nodes[0], r.replaceFile)
	}
	r.DiskLossCount++
	r.awaitRedundancy()
	r.scheduleStart(machine.Nodes...)
	// The recovery then has to do without a node or without some messages.
	pick(r.random, r.crashNode, r.interceptMessages, func() {}, func() {})()
}

// rollBack restores image as a copy of the files in 4 of 13 seeds. In the others, the nodes cannot tell that their disk is old.
func (r *run) rollBack(machine *sim.Machine, image sim.DiskImage) {
	if r.cluster.Options.Seed%13 < 4 {
		machine.RestoreCopy(image)
	} else {
		machine.RollBack(image)
	}
}

// trustLocalDisk restarts a node with the operator's true declaration that its disk is current, while a
// backup is down. That backup cannot be fenced, so the declaration counts as the one disk loss.
func (r *run) trustLocalDisk() {
	if !r.isRedundant {
		return
	}
	n := r.pickNode()
	n.Machine.LosePower()
	if backup := r.pickNode(); backup.Machine != n.Machine {
		backup.Crash()
		r.scheduleWhileActive(sim.Latency{Max: 3 * time.Second}.Draw(r.random), backup.Start)
	}
	r.cluster.Tracef(n.Name, "TRUSTS its disk")
	r.isTrustingDisk = true
	n.Start()
	r.isTrustingDisk = false
	r.awaitRedundancy()
	r.scheduleStart(n.Machine.Nodes...)
}

// excludeMachine stops a machine for long enough to exclude its nodes as backups. It returns into
// a series of operations and faults, and images of the exclusion are there to roll back to.
func (r *run) excludeMachine() {
	const outage = 3500 * time.Millisecond
	excluded := r.pickMachine()
	excluded.LosePower()
	r.scheduleWhileActive(outage, func() {
		for _, machine := range r.cluster.Machines {
			r.images[machine] = append(r.images[machine][:0], machine.TakeImage())
		}
		if r.random.IntN(2) == 0 {
			// One node misses the epochs that include the returning backups.
			r.applyFilter(&filter{to: r.pickNode(), messageType: wire.TypeAppend, minSize: minHeaderBytes})
		}
		for range r.random.IntN(2) {
			r.interceptMessages()
		}
		for _, n := range excluded.Nodes {
			n.Start()
		}
		r.scheduleBursts(10, pick(r.random, 20*r.getRoundTrip(), time.Second), 0.5)
	})
}

// damageFile flips a bit in, or truncates, one file of a node.
func (r *run) damageFile(n *sim.Node) {
	disk := n.Disk.Clone()
	names, _ := disk.List()
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged") })
	if len(names) > 0 {
		name := pick(r.random, names...)
		if data, _ := disk.ReadFile(name); len(data) > 0 {
			offset := r.random.IntN(len(data))
			data[offset] ^= 1 << r.random.IntN(8)
			disk.SetFile(name, pick(r.random, data, data[:offset]))
			r.cluster.Tracef(n.Name, "file %s is DAMAGED at offset %d", name, offset)
		}
	}
	n.ReplaceDisk(disk)
}

// mayStart keeps a removed node off a lost disk. It could never fetch the cluster state and report redundancy, so
// its loss would count for ever.
func (r *run) mayStart(n *sim.Node) bool {
	return r.isMember(n) || !r.wasMember[n.Name] || n.DiskLossCount == r.repairedLossCounts[n]
}

// awaitRedundancy forbids the next disk loss until every node has reported redundancy.
func (r *run) awaitRedundancy() {
	r.isRedundant = false
	members := r.listMembers()
	r.unconfirmed = slices.Clone(members)
	for _, n := range members {
		r.surveyUntilRedundant(n, func() {
			if r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(other *sim.Node) bool { return other == n }); len(r.unconfirmed) > 0 {
				return
			}
			r.cluster.Tracef("operator", "redundancy is restored")
			if r.isRedundant = true; r.isActive && r.random.IntN(3) == 0 {
				r.loseDisk()
			}
		})
	}
}

func (r *run) surveyUntilRedundant(n *sim.Node, done func()) {
	r.cluster.Schedule(sim.Latency{Max: pick(r.random, 20*time.Millisecond, 600*time.Millisecond)}.Draw(r.random), func() {
		if !r.isMember(n) {
			done()
			return
		}
		if r.isQuiet {
			// A survey reads the overlaps, and convergence must not depend on reads.
			r.surveyUntilRedundant(n, done)
			return
		}
		r.checker.CheckRedundancy(n, 500*time.Millisecond, func(isRedundant bool) {
			if isRedundant {
				r.repairedLossCounts[n] = n.DiskLossCount
				done()
			} else {
				r.surveyUntilRedundant(n, done)
			}
		})
	})
}
