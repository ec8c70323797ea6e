//go:build knownbugs

package knownbugs

import (
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// makeSiteTopology has a site for each of three groups of letters, and a node and a machine for each letter.
// The nodes z, x and y hold the tile "depot" and the cluster state.
func makeSiteTopology(t *testing.T, generation uint64, sites string) *topology.Topology {
	t.Helper()
	file := makeFile(generation, strings.ReplaceAll(sites, " ", ""), "depot@z")
	for index := range file.Nodes {
		spec := &file.Nodes[index]
		spec.Backups = nil
		for group := range strings.FieldsSeq(sites) {
			if strings.Contains(group, spec.Name) {
				spec.Site = "site-" + group[:1]
			}
		}
		if spec.Name == "z" {
			spec.Backups = []string{"x", "y"}
		}
	}
	if err := topology.Place(file); err != nil {
		t.Fatal(err)
	}
	return compileFile(t, file)
}

// simulateSiteLossAfterAddition expects a write to commit while all machines run, after a power cut in which one site has lost its disks.
// The trigger is that the added machine g first starts after the power cut.
func simulateSiteLossAfterAddition(t *testing.T, hasTrigger bool) string {
	c := simulatedCluster{sim.NewCluster(makeSiteTopology(t, 1, "za xe y"), sim.NewOptions(1)), t}
	c.StartAll()
	c.RunFor(settleTime)
	c.awaitOperation(c.beginApply(makeSiteTopology(t, 2, "za xe yg")))
	if !hasTrigger {
		c.restartNodes("g")
	}
	c.RunFor(settleTime)
	c.GetNode("z").Machine.Wipe()
	c.GetNode("a").Machine.Wipe()
	c.restartNodes("zaxeyg")
	c.RunFor(5 * time.Minute)
	write := textWrite{tile: "depot", strip: "depot", key: "k"}
	failure := c.describeWriteFailure(write)
	if failure != "" {
		// The documented workaround must end the wait.
		c.crashNodes("g")
		for name := range strings.SplitSeq("zaxey", "") {
			c.GetNode(name).Submit(func(stateMachine *node.Node) { stateMachine.DeclareLost("g") })
		}
		c.RunFor(2 * settleTime)
		c.commitWrite(write)
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	return failure
}
