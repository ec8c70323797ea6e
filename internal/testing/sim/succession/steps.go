package succession

import (
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// maxStopDelay is the longest interval between a node's reports without an answer, with time for a compilation and a file.
const maxStopDelay = 6 * time.Second

func (r *run) beginApply(content layout, abandonsWrites bool) *sim.Operation {
	next, err := topology.Compile(r.makeFile(r.cluster.State.Document.Generation+1, content))
	var operation *sim.Operation
	if err == nil {
		operation, err = r.cluster.ApplyWith(next, clusterstate.Permissions{DeletesData: true, AbandonsWrites: abandonsWrites})
	}
	if err != nil {
		r.cluster.Failf("%w", err)
		return &sim.Operation{IsDone: true}
	}
	return operation
}

// await may restart the controller meanwhile.
func (r *run) await(description string, operation *sim.Operation, isRefusalExpected bool) {
	if r.random.IntN(4) == 0 {
		r.runFor(12 * time.Second)
		controller := r.cluster.GetController()
		controller.Machine.LosePower()
		r.runFor(time.Second)
		controller.Start()
	}
	r.waitUntil("the end of "+description, func() bool { return operation.IsDone })
	if (operation.Err != nil) != isRefusalExpected && r.cluster.Err() == nil {
		r.cluster.Failf("P1: %s ends with the error %v, expected a refusal: %t", description, operation.Err, isRefusalExpected)
	}
	r.cluster.RunFor(settleTime)
}

func (r *run) reuseName() {
	r.await("the removal", r.beginApply(layoutWithoutTile, false), false)
	r.await("the addition", r.beginApply(layoutWhole, false), false)
	r.ReuseCount++
}

func (r *run) recreateLog() {
	r.recreatesLogs = true
	for _, n := range r.listNodes(victimNodes) {
		n.Machine.Wipe()
	}
	r.cluster.StartAll()
	r.recreatesLogs = false
	r.waitUntilServed()
	r.RecreationCount++
}

// abandonTile cuts the victim's machines off or stops them, removes it by force, lets them return, and adds it again.
func (r *run) abandonTile() {
	nodes, content := r.listNodes(victimNodes), pick(r.random, layoutWithoutMembership, layoutWithoutTile, layoutWithoutNodes)
	// A restart of the machines that are cut off needs no controller once their disks are confirmed.
	r.cluster.RunFor(settleTime)
	missesRestore := content != layoutWithoutMembership && r.random.IntN(4) == 0
	if missesRestore {
		r.restoreWithout(nodes)
	} else {
		r.cluster.Network.Isolate(nodes...)
		for _, n := range nodes[:pick(r.random, 0, 0, 1, len(nodes))] {
			n.Machine.LosePower()
		}
	}
	if declaredCount := r.random.IntN(2 * len(nodes)); declaredCount < len(nodes) {
		r.await("the declaration", r.cluster.DeclareLost(strings.Split(victimNodes[:declaredCount], "")...), false)
		r.await("the abandonment without a declaration", r.beginApply(content, true), true)
	}
	r.await("the declaration", r.cluster.DeclareLost(strings.Split(victimNodes, "")...), false)
	r.await("the abandonment", r.beginApply(content, true), false)
	if r.random.IntN(4) == 0 {
		r.isWriting = false
		r.cluster.RunFor(topology.RemovalGracePeriod)
		r.isWriting = true
	}
	if missesRestore {
		// A node that restarts before its first contact is refused as any other of a discarded history, and keeps its directory.
		r.cluster.Network.Heal()
		r.cluster.RunFor(maxStopDelay)
	} else {
		r.returnMachines(nodes)
	}
	r.checkReplicasHaveStopped(content)
	r.checkAcknowledgedWrites(nodes)
	for index := 0; missesRestore && index < len(nodes); index++ {
		nodes[index].Machine.Wipe()
		nodes[index].Start()
	}
	r.await("the addition", r.beginApply(layoutWhole, false), false)
}

// restoreWithout restores all other machines from copies, while the nodes run on behind a partition with a later revision.
func (r *run) restoreWithout(nodes []*sim.Node) {
	others, images := r.listNodes("abc"+stateNodes), map[*sim.Node]sim.DiskImage{}
	for _, n := range others {
		images[n] = n.Machine.TakeImage()
	}
	// Without a restart of the controller, the discarded history has the lower revisions, as Cluster.State needs.
	r.cluster.Control(controller.Command{Drain: stateNodes[:1]})
	r.cluster.RunFor(settleTime)
	r.cluster.Network.Isolate(nodes...)
	for _, n := range others {
		n.Machine.RollBack(images[n])
	}
	r.cluster.StartAll()
	r.cluster.RunFor(settleTime)
}

// returnMachines heals the network among power losses and failures to write a file.
func (r *run) returnMachines(nodes []*sim.Node) {
	failing := pick(r.random, nil, nil, nodes[:1], nodes)
	for _, n := range failing {
		n.FailsAbandonedLogs = true
	}
	r.cluster.StartAll()
	r.runFor(time.Second)
	r.cluster.Network.Heal()
	for count := r.random.IntN(4); count > 0; count-- {
		n, revision := pick(r.random, nodes...), r.cluster.State.Losses.AbandonmentRevision
		// Most faults strike while the node fetches the state, writes its file and installs the state.
		r.cluster.RunUntil(maxStopDelay, func() bool { return n.Local.Revision >= revision || !n.IsReady() })
		r.runFor(2 * r.cluster.Options.TaskLatency.Max)
		n.Machine.LosePower()
		r.runFor(time.Second)
		n.Start()
	}
	r.runFor(maxStopDelay)
	for _, n := range failing {
		n.FailsAbandonedLogs = false
	}
	r.cluster.RunFor(maxStopDelay)
}

// checkReplicasHaveStopped requires that no write to what the generation has removed is acknowledged any longer.
func (r *run) checkReplicasHaveStopped(content layout) {
	count := len(r.acknowledged)
	r.cluster.RunFor(3 * time.Second)
	for _, late := range r.acknowledged[count:] {
		if late.strip == sharedStrip || content != layoutWithoutMembership {
			r.cluster.Failf("P1: an abandoned replica acknowledges the write of %s/%s long after its return", late.strip, late.key)
		}
	}
	r.isWriting = false
	r.cluster.RunFor(2 * time.Second)
}

func (r *run) checkAcknowledgedWrites(nodes []*sim.Node) {
	holders := map[string][]*sim.Node{}
	for _, n := range nodes {
		tiles, err := n.ReadAbandonedTiles()
		if err != nil {
			r.cluster.Failf("P1: %s has an unreadable file: %w", n, err)
		}
		for _, tile := range tiles {
			for _, c := range tile.Cells {
				if c.Siblings[0].Value.Text() == c.Key && !slices.Contains(holders[c.Key], n) {
					holders[c.Key] = append(holders[c.Key], n)
				}
			}
		}
	}
	for _, write := range r.acknowledged {
		switch {
		case r.isServed(pick(r.random, r.survivors...), write) || r.isServed(victim, write):
		case len(holders[write.key]) >= 2:
			r.AbandonedWriteCount++
		default:
			r.cluster.Failf("P1: the acknowledged write of %s/%s is not in the cluster, and only in the files of %v",
				write.strip, write.key, holders[write.key])
		}
	}
}

// isServed reports that the present generation has tile, and that its owner holds write.
func (r *run) isServed(tile string, write *request) bool {
	owner := r.cluster.GetOwner(tile)
	if r.cluster.Topology.RoutesByTile[tile] == nil || owner.GetOwnerEpoch(tile) == 0 {
		return false
	}
	key := node.Key{Strip: owner.Local.TilesByName[tile].StripsByName[write.strip], Field: owner.Local.FieldsByName[field], Name: write.key}
	return key.Strip != nil && owner.StateMachine().InspectTiles().InspectCell(key) != ""
}
