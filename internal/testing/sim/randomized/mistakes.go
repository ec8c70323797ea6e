package randomized

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// runTrial returns a stopped cluster from the first file, whose restarts have given it high epochs.
func (r *run) runTrial() *sim.Cluster {
	trial := sim.NewCluster(r.files[0], sim.NewOptions(r.random.Uint64()))
	for range 4 {
		trial.StartAll()
		trial.RunFor(500 * time.Millisecond)
		for _, n := range trial.Nodes {
			n.Stop()
		}
	}
	return trial
}

// mountForeignDisk replaces the disk of machine with that of a trial, until the operator notices.
func (r *run) mountForeignDisk(machine *sim.Machine) {
	if r.trial == nil {
		r.trial = r.runTrial()
		r.cluster.ForeignOrigin = r.trial.State.Origin
	}
	r.ForeignDiskCount++
	machine.Wipe()
	r.cluster.Tracef(machine.Name, "gets the disk of ANOTHER CLUSTER")
	for _, n := range machine.Nodes {
		if foreign := r.trial.GetNode(n.Name); foreign != nil {
			n.Disk = foreign.Disk.Clone()
		}
	}
	r.scheduleWhileActive(r.drawFaultDuration()+r.drawFaultDuration(), r.correctMistakes)
}

// correctMistakes is the operator's response to a directory of another cluster, and to files that prevent the creation or a join.
func (r *run) correctMistakes() {
	for _, n := range r.cluster.Nodes {
		switch {
		case !n.IsRunning():
		case n.IsForeign():
			n.ReplaceDisk(memdisk.New())
			n.Start()
		case !r.cluster.IsCreated() && r.isMember(n) && n.Local.Generation != 1, r.cluster.IsCreated() && r.isMember(n) && r.lacksPresentPeer(n):
			n.Stop()
			n.Machine.InstallTopology()
			n.Start()
		}
	}
}

// lacksPresentPeer reports that n is empty, and that its file lists no member with a state. It must not join through any other.
func (r *run) lacksPresentPeer(n *sim.Node) bool {
	return n.Local.Revision == 0 && n.Machine.Topology != r.cluster.TopologyFile && !slices.ContainsFunc(r.listMembers(), func(peer *sim.Node) bool {
		return n.Local.NodesByID[peer.ID] != nil && peer.IsRunning() && peer.Local.Revision != 0
	})
}
