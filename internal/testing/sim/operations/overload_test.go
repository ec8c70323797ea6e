package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// largeSiteSize is the number of nodes in each of the three sites of these tests.
const largeSiteSize = 20

// startLargeSites returns a ring whose clients write each tile twice a second.
func startLargeSites(t *testing.T, file *topology.File) *ring {
	r := startRing(t, addSites(file, 3), func(options *sim.Options) {
		options.GetPathDelay, options.Trace = getSiteDelay, nil
		options.Configure = func(config *node.Config) { config.DisableBalancing = true }
	})
	for _, tile := range file.Tiles {
		r.intervals[tile.Name] = 500 * time.Millisecond
	}
	r.RunFor(time.Second)
	clear(r.longestGap)
	return r
}

// makeMeshFile gives n0 an overlap with each node of site s1.
func makeMeshFile() *topology.File {
	file := makeRingFile(1, 3*largeSiteSize, 3*largeSiteSize)
	for index := range largeSiteSize {
		addOverlap(file, "t0", getTileName(largeSiteSize+index))
	}
	return file
}

// countPackets returns the number of datagrams in each second of duration for which isCounted holds.
func (r *ring) countPackets(duration time.Duration, isCounted func(*sim.Packet) bool) (ratePerSecond int) {
	count := 0
	r.Network.Intercept = func(packet *sim.Packet) bool {
		if isCounted(packet) {
			count++
		}
		return false
	}
	r.RunFor(duration)
	r.Network.Intercept = nil
	return count * int(time.Second) / int(duration)
}

func TestPathProbesToAFailedSiteAreBounded(t *testing.T) {
	t.Parallel()
	r := startLargeSites(t, makeMeshFile())
	failed := r.listSiteNodes("s1")
	for _, n := range failed {
		n.Kill()
	}
	// The node suspects each path as it does after a call to that client port has failed.
	var suspectPaths func()
	suspectPaths = func() {
		for _, n := range failed {
			r.Nodes[0].Submit(func(machine *node.Node) { machine.SuspectPath(n.ID) })
		}
		r.Schedule(time.Second, suspectPaths)
	}
	suspectPaths()
	rate := r.countPackets(5*time.Second, func(packet *sim.Packet) bool {
		return packet.From == r.Nodes[0] && packet.MessageType() != wire.TypeRelayDelivery && isOfRelay(packet)
	})
	r.require(rate <= 40, "at most 40 path probes a second, but n0 has sent %d", rate)
}

func TestFailedLinkBetweenLargeSitesIsBypassed(t *testing.T) {
	t.Parallel()
	r := &distantRing{ring: startLargeSites(t, makeMeshFile()), agreedAt: map[string]time.Duration{}}
	for index := range largeSiteSize {
		r.pollOverlap("t0", "t0-"+getTileName(largeSiteSize+index))
	}
	r.RunFor(time.Second)
	r.longestUnagreed = 0
	r.cutLink("s0", "s1")
	r.RunFor(3 * time.Second)
	r.requireAgreed(time.Second)
	r.requireNoFailover()
}

// Each node of two sites has n0 as a backup. Its core is slow, but suffices for their writes and heartbeats.
func TestNodeWithManyPeersRecoversFromAnOverload(t *testing.T) {
	t.Parallel()
	file := makeRingFile(1, 3*largeSiteSize, 3*largeSiteSize)
	for index := largeSiteSize; index < len(file.Nodes); index++ {
		file.Nodes[index].Backups = []string{"n0", fmt.Sprint("n", largeSiteSize+index%(2*largeSiteSize))}
	}
	r := startLargeSites(t, file)
	hub := r.Nodes[0]
	isOfHub := func(packet *sim.Packet) bool { return packet.From == hub || packet.To == hub }
	healthyRate := r.countPackets(3*time.Second, isOfHub)
	halfLoadCost := time.Second / time.Duration(2*healthyRate)

	hub.PacketCost = 4 * halfLoadCost
	rate := r.countPackets(6*time.Second, isOfHub)
	r.require(rate <= 3*healthyRate, "at most 3 times the healthy %d datagrams a second during the overload, but n0 had %d", healthyRate, rate)

	hub.PacketCost = halfLoadCost
	r.RunFor(10 * time.Second)
	rate = r.countPackets(3*time.Second, isOfHub)
	r.require(rate <= healthyRate*5/4, "about the healthy %d datagrams a second after the overload, but n0 had %d", healthyRate, rate)
	rate = r.countPackets(time.Second, func(packet *sim.Packet) bool { return packet.IsRelayed() && packet.Class != wire.ClassCommit })
	r.require(rate == 0, "no relay for a slow node, but %d datagrams a second are relayed", rate)
	for _, tile := range file.Tiles[1:] {
		epoch, gap := r.GetNode(tile.Node).GetOwnerEpoch(tile.Name), r.longestGap[tile.Name]
		r.require(epoch == 1 && gap < time.Second, "%s to keep its first owner and its writes, but it has owner epoch %d and a gap of %v", tile.Name, epoch, gap)
	}
	hub.PacketCost = 0 // A survey of all nodes would outlast its timeout.
	r.awaitSettled()
	r.requireConvergence()
}

func TestReturnOfAnOverloadedBackupStopsNoCommits(t *testing.T) {
	t.Parallel()
	r := startRing(t, addSites(makeRingFile(1, 3, 2), 3), nil)
	backup := r.GetNode("n2")
	backup.Kill()
	r.RunFor(3 * time.Second)
	clear(r.longestGap)
	backup.InputLag = 400 * time.Millisecond
	backup.Start()
	r.RunFor(4 * time.Second)
	backup.InputLag = 0
	r.awaitSettled()
	r.requireAvailable(100 * time.Millisecond)
}
