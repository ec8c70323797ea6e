package randomized

import (
	"time"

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
		dropsCopy = l.replaceBackup()
	}
	compiled, err := l.compileGeneration()
	if err != nil {
		r.cluster.Failf("compile generation: %w", err)
		return
	}
	r.cluster.SetTopology(compiled)
	r.traceTopology()
	r.GenerationCount++
	// Replacing a backup or moving a node drops a copy, so it counts as the one disk loss.
	r.isRollingOut, r.isRedundant = true, !dropsCopy
	r.restartInTurn(r.random.Perm(len(r.cluster.Nodes)), func() {
		r.isRollingOut = false
		if dropsCopy {
			r.awaitRedundancy()
		}
	})
}

func (r *run) restartInTurn(nodeIndexes []int, done func()) {
	if len(nodeIndexes) == 0 {
		done()
		return
	}
	r.cluster.Schedule(sim.Latency{Max: pick(r.random, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)}.Draw(r.random), func() {
		n := r.cluster.Nodes[nodeIndexes[0]]
		n.Stop()
		n.Start()
		r.restartInTurn(nodeIndexes[1:], done)
	})
}
