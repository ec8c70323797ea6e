package operations

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The added machine is half of its site, and no controller has confirmed it. Another site has lost its disks, so its own must be a witness.
func TestAddedMachineCompletesItsSiteAsAWitness(t *testing.T) {
	makeFile := func(generation uint64, sites ...string) *topology.File {
		file := makeRingFile(generation, 5, 5)
		for index, site := range sites {
			if index == len(file.Nodes) {
				addNode(file, index)
			}
			file.Nodes[index].Site = site
		}
		return file
	}
	r := startRing(t, makeFile(1, "s0", "s0", "s1", "s1", "s2"), nil)
	next := compile(t, makeFile(2, "s0", "s0", "s1", "s1", "s2", "s2"))
	r.AddNodes(next)
	operation, err := r.Apply(next, false)
	r.require(err == nil && r.await(operation) == nil, "the addition to succeed, but it returned %v", err)
	r.RunFor(time.Second)
	for _, n := range r.Nodes {
		n.Machine.LosePower()
	}
	for _, n := range r.listSiteNodes("s0") {
		n.Machine.InstallTopology()
		n.Machine.Wipe()
	}
	r.StartAll()
	r.RunFor(5 * time.Second)
	r.requireWritable()
	r.awaitSettled()
	r.requireConvergence()
}
