package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Each further relay costs the node and that relay two handshakes.
func TestPathProbesToAFailedSiteUseFewRelays(t *testing.T) {
	t.Parallel()
	r := startLargeSites(t, makeMeshFile())
	r.intervals["t0"] = 10 * time.Millisecond
	r.RunFor(time.Second)
	failed := r.listSiteNodes("s1")
	for _, n := range failed {
		n.Kill()
		r.Nodes[0].Submit(func(machine *node.Node) { machine.SuspectPath(n.ID) })
	}
	relays := map[*sim.Node]bool{}
	r.countPackets(time.Second, func(packet *sim.Packet) bool {
		if packet.From == r.Nodes[0] && packet.MessageType() == wire.TypeRelayRequest {
			relays[packet.To] = true
		}
		return false
	})
	r.require(len(relays) > 0 && len(relays) <= 6, "n0 to probe through 1 to 6 relays, but it has used %d", len(relays))
}

// The backups of a tile's neighbours answer neither the news of its owner nor most queries for it.
func TestReturnOfTilesCausesNoPathProbes(t *testing.T) {
	t.Parallel()
	file := makeRingFile(1, 9, 180)
	r := startLargeSites(t, file)
	r.Nodes[0].Kill()
	r.RunFor(time.Second)
	r.Nodes[0].Start()
	r.RunFor(time.Second)
	rate := r.countPackets(4*time.Second, isOfRelay)
	r.require(r.GetOwner("t0") == r.Nodes[0], "t0 to have returned to n0")
	r.require(rate <= 30, "at most 30 datagrams of path probes a second, but there are %d", rate)
}

func TestReportsOfALargeClusterHaveABudget(t *testing.T) {
	t.Parallel()
	options := sim.NewOptions(*seed)
	options.DiscardsDiskWrites = true
	options.Configure = func(config *node.Config) { config.DisableBalancing = true }
	const tileCount = 5000
	c := &largeCluster{ring{Cluster: sim.NewCluster(compile(t, makeBlockFile(1, 24, tileCount)), options), t: t}}
	c.StartAll()
	c.measureStep("the creation", time.Minute, func() bool { return c.isRedundant() && c.hasRevisionEverywhere(c.State.Revision) })
	// The controller awaits the reports that follow its revisions of the creation.
	c.RunFor(8 * time.Second)
	// The tiles return one at a time, so each check of these nodes finds a change.
	paused := c.GetNode("n5")
	paused.Pause()
	c.RunFor(time.Second)
	paused.Resume()
	c.RunFor(2 * time.Second)
	reportCount := 0
	const duration = 4 * time.Second
	c.countPackets(duration, func(packet *sim.Packet) bool {
		if packet.To == paused && slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == wire.TypeReportAck }) {
			reportCount++
		}
		return false
	})
	c.require(reportCount >= 2 && reportCount <= 6, "2 to 6 reports of %s in %v, but it has sent %d", paused, duration, reportCount)
}
