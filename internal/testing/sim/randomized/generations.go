package randomized

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// changeTopology installs a generation with one change, and restarts the nodes one at a time.
func (r *run) changeTopology() {
	if r.isRollingOut || !r.isRedundant {
		return
	}
	l, dropsCopy := r.layout, false
	switch r.random.IntN(10) {
	case 0:
		l.addTile(r.random.IntN(len(l.nodes)), r.random.IntN(2) == 0)
	case 1:
		l.addRandomOverlap()
	case 2:
		l.tiles[r.random.IntN(len(l.tiles))].frame = l.drawFrame()
	case 3:
		added := l.declareNode()
		l.assignBackups(added)
		l.addTile(added, r.random.IntN(2) == 0)
	case 4:
		l.addField()
	case 5:
		l.removeOverlap()
	case 6, 7:
		dropsCopy = l.moveNode()
	default:
		owner := r.random.IntN(len(l.nodes))
		l.replaceBackup(owner)
		dropsCopy = len(l.nodes[owner].Backups) == 1
	}
	r.rollOutLayout(dropsCopy)
}

// rollOutLayout publishes the layout as the next generation, and restarts the nodes one at a time. Until
// its turn a machine may keep the previous file. Moving a node, or replacing its only backup, drops a copy,
// so it counts as the one disk loss.
func (r *run) rollOutLayout(dropsCopy bool) {
	compiled, err := r.layout.compileGeneration()
	if err != nil {
		r.cluster.Failf("compile generation: %w", err)
		return
	}
	if dropsCopy || r.random.IntN(2) == 0 {
		r.cluster.SetTopology(compiled)
	} else {
		r.cluster.PublishTopology(compiled)
	}
	r.traceTopology()
	r.GenerationCount++
	r.isRollingOut, r.isRestarting, r.isRedundant = true, true, r.isRedundant && !dropsCopy
	r.restartInTurn(r.random.Perm(len(r.cluster.Nodes)), func() {
		r.isRestarting = false
		r.surveyAllUntilRedundant(func() { r.isRollingOut, r.isRedundant = false, r.isRedundant || dropsCopy })
	})
}

func (r *run) restartInTurn(nodeIndexes []int, done func()) {
	if len(nodeIndexes) == 0 {
		done()
		return
	}
	r.cluster.Schedule(sim.Latency{Max: pick(r.random, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)}.Draw(r.random), func() {
		n := r.cluster.Nodes[nodeIndexes[0]]
		restart := func() {
			restartOnLatestTopology(n)
			r.restartInTurn(nodeIndexes[1:], done)
		}
		if r.random.IntN(2) == 0 {
			n.Leave(restart)
		} else {
			restart()
		}
	})
}

func restartOnLatestTopology(n *sim.Node) {
	n.Machine.InstallTopology()
	n.Stop()
	n.Start()
}

// replaceOldTopology is the operator's response to a node that refuses to run. Only an old file justifies that.
func (r *run) replaceOldTopology(n *sim.Node, cause error) {
	if n.Machine.Topology == r.cluster.Topology && n.Local != nil && n.Local.Generation == r.layout.generation {
		r.cluster.Failf("%s stopped: %w", n, cause)
	}
	r.cluster.Schedule(r.drawFaultDuration(), func() { restartOnLatestTopology(n) })
}

// runBackupChanges replaces the backups of one node again and again, and aims its faults at that node's
// log. Mixed runs are too short, and spread their changes too widely, to name a former backup again.
func (r *run) runBackupChanges() {
	r.duration = 40 * time.Second
	r.scheduleBursts(60, r.duration, pick(r.random, 0, 0.1))
	r.scheduleWhileActive(time.Second, r.changeBackups)
}

func (r *run) changeBackups() {
	const exclusionTime = 3 * time.Second
	owner, delay := r.cluster.Nodes[0], sim.Latency{Max: time.Second}.Draw(r.random)
	backup := r.cluster.GetNode(pick(r.random, r.layout.nodes[0].Backups...))
	if !r.isRollingOut && r.isRedundant {
		r.images[owner.Machine] = append(r.images[owner.Machine], owner.Machine.TakeImage())
		if r.random.IntN(3) == 0 {
			// The roll-out restarts the backup, which has been excluded by then.
			backup.Crash()
			delay += exclusionTime
		}
		r.isRollingOut, r.isRestarting = true, true
		r.cluster.Schedule(delay, func() {
			r.layout.replaceBackup(0)
			r.rollOutLayout(false)
			r.scheduleWhileActive(r.drawFaultDuration(), func() { r.injectFaultAt(owner, pick(r.random, r.loseDisk, r.crashNode)) })
			if r.random.IntN(2) == 0 {
				r.applyFilter(&filter{from: owner, to: r.pickNode(), messageType: wire.TypeAppend})
			}
		})
	}
	r.scheduleWhileActive(delay, r.changeBackups)
}
