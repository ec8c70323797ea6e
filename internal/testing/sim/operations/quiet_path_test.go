package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K360: a path with few datagrams kept its failed relay, so the first exchange with a new owner behind it was lost.
func TestQuietPathLeavesTheRelayOfAFailedSite(t *testing.T) {
	// In about one seed of twelve, both ends of a quiet path learn of the failure only from other nodes.
	for offset := range uint64(40) {
		t.Run(fmt.Sprint(*seed+offset), func(t *testing.T) {
			t.Parallel()
			checkQuietPathLeavesRelay(startDistantRing(t, func(options *sim.Options) { options.Seed += offset }), 0)
		})
	}
	// These delays shift the failure against the reads, so that all relayed paths of some node are quiet.
	for _, delay := range []time.Duration{247 * time.Millisecond, 260 * time.Millisecond, 273 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) { checkQuietPathLeavesRelay(startDistantRing(t, nil), delay) })
	}
}

func checkQuietPathLeavesRelay(r *distantRing, delay time.Duration) {
	r.cutLink("s1", "s2")
	relays := map[[2]topology.NodeID]topology.NodeID{}
	for _, sender := range r.listSiteNodes("s1") {
		sender.Submit(func(machine *node.Node) {
			machine.ObservePaths(func(change relay.Change) {
				relays[[2]topology.NodeID{sender.Local.Self.ID, change.Node}] = change.Relay
			})
			for _, receiver := range r.listSiteNodes("s2") {
				machine.SuspectPath(receiver.Local.Self.ID)
			}
		})
	}
	countRelayedPaths := func() (count int) {
		for _, relayID := range relays {
			if relayID != 0 {
				count++
			}
		}
		return count
	}
	r.RunFor(time.Second)
	r.Network.Heal()
	r.RunFor(time.Second + delay)
	r.require(countRelayedPaths() == 9, "all 9 paths from s1 to s2 to have a relay, but %d have", countRelayedPaths())
	r.Network.Isolate(r.listSiteNodes("s0")...)
	r.RunFor(300 * time.Millisecond)
	r.require(countRelayedPaths() == 0, "no path to use a relay 300ms after the failure of s0, but %d do", countRelayedPaths())
}

// K399: a node that kept its relay for longer than its peer heard nothing through it, and checked and compared the path all the time.
func TestBothEndsOfAPathLeaveTheirRelayTogether(t *testing.T) {
	r := startDistantRing(t, nil)
	cutAndHeal := func() {
		r.cutLink("s1", "s2")
		r.RunFor(time.Second)
		r.Network.Heal()
		r.RunFor(4500 * time.Millisecond)
	}
	cutAndHeal()
	// The restarted nodes forget the first failure, so only those of s1 double their hold time.
	for _, n := range r.listSiteNodes("s2") {
		n.Kill()
		n.Start()
	}
	r.awaitSettled()
	r.RunFor(time.Second)
	cutAndHeal()
	// A path on which the peer sends nothing keeps its relay, and its recovery probes, for the whole hold time.
	r.relayPacketCount = 0
	r.RunFor(2 * time.Second)
	r.require(r.relayPacketCount <= 100, "at most 100 probes and relayed datagrams, but there are %d", r.relayPacketCount)
	r.requireNoRelayTraffic()
}
