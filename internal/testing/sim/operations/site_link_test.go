package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// siteRoundTrips are those of the national layout.
var siteRoundTrips = map[string]time.Duration{"s0s1": 7 * time.Millisecond, "s0s2": 15 * time.Millisecond, "s1s2": 20 * time.Millisecond}

// distantRing is a ring in three sites that are siteRoundTrips apart. It reads each overlap continually.
type distantRing struct {
	*ring
	agreedAt        map[string]time.Duration
	longestUnagreed time.Duration
	// relayPacketCount counts the datagrams of package relay.
	relayPacketCount int
}

func getSiteDelay(from, to *sim.Node) time.Duration {
	a, b := from.Local.Self.Site, to.Local.Self.Site
	return siteRoundTrips[min(a, b)+max(a, b)] / 2
}

func isOfRelay(packet *sim.Packet) bool {
	return wire.TypeRelayRequest <= packet.MessageType() && packet.MessageType() <= wire.TypePathProbeReply
}

func startDistantRing(t *testing.T, configure func(*sim.Options)) *distantRing {
	r := &distantRing{ring: startRing(t, addSites(makeRingFile(1, 9, 9), 3), configure), agreedAt: map[string]time.Duration{}}
	r.Network.GetPathDelay = getSiteDelay
	r.Network.Intercept = func(packet *sim.Packet) bool {
		if isOfRelay(packet) {
			r.relayPacketCount++
		}
		return false
	}
	for _, overlap := range r.Topology.File.Overlaps {
		r.pollOverlap(overlap.Tiles[0], overlap.Name)
	}
	r.RunFor(time.Second)
	r.longestUnagreed = 0
	clear(r.longestGap)
	return r
}

func (r *distantRing) pollOverlap(tile, overlap string) {
	r.checker.ReadOverlap(promise.OverlapQuery{Tile: tile, Overlap: overlap, Timeout: 100 * time.Millisecond}, func(read *promise.Read) {
		r.longestUnagreed = max(r.longestUnagreed, r.Now()-r.agreedAt[overlap])
		if read.Status == node.StatusAgreed {
			r.agreedAt[overlap] = r.Now()
		}
		if !r.isStopping {
			r.Schedule(50*time.Millisecond, func() { r.pollOverlap(tile, overlap) })
		}
	})
}

func (r *distantRing) requireAgreed(limit time.Duration) {
	r.t.Helper()
	r.t.Logf("the longest time without agreement was %v", r.longestUnagreed)
	r.require(r.longestUnagreed <= limit, "each overlap to be agreed each %v, but one took %v", limit, r.longestUnagreed)
	r.longestUnagreed = 0
}

func (r *distantRing) requireNoFailover() {
	r.t.Helper()
	for _, route := range r.Topology.Routes {
		epoch := r.GetOwner(route.Tile).GetOwnerEpoch(route.Tile)
		r.require(epoch == 1, "%s to keep its first owner, but it has owner epoch %d", route.Tile, epoch)
	}
}

func (r *distantRing) requireNoRelayTraffic() {
	r.t.Helper()
	r.relayPacketCount = 0
	r.RunFor(2 * time.Second)
	r.require(r.relayPacketCount == 0, "a healthy network to cost nothing, but it has had %d probes and relayed datagrams", r.relayPacketCount)
}

func (r *distantRing) cutLink(first, second string) {
	r.Network.Block(r.listSiteNodes(first), r.listSiteNodes(second))
	r.Network.Block(r.listSiteNodes(second), r.listSiteNodes(first))
}

func TestFailedLinkIsBypassed(t *testing.T) {
	for _, sites := range [][2]string{{"s0", "s1"}, {"s1", "s2"}, {"s2", "s0"}} {
		for _, isOneWay := range []bool{false, true} {
			t.Run(fmt.Sprint(sites, isOneWay), func(t *testing.T) {
				t.Parallel()
				r := startDistantRing(t, nil)
				r.requireNoRelayTraffic()
				r.Network.Block(r.listSiteNodes(sites[0]), r.listSiteNodes(sites[1]))
				if !isOneWay {
					r.cutLink(sites[0], sites[1])
				}
				revision := r.State.Revision
				r.RunFor(repairDelay + time.Second)
				r.Network.Heal()
				r.RunFor(4 * time.Second)
				r.requireNoRelayTraffic()
				r.requireAgreed(time.Second)
				r.requireAvailable(200 * time.Millisecond)
				r.requireNoFailover()
				r.require(r.State.Revision == revision, "no repair, but the revision went from %d to %d", revision, r.State.Revision)
				r.requireConvergence()
			})
		}
	}
}

func TestFlappingLinkIsBypassed(t *testing.T) {
	for _, period := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			r := startDistantRing(t, nil)
			flap := func(duration time.Duration) {
				for end := r.Now() + duration; r.Now() < end; {
					r.cutLink("s1", "s2")
					r.RunFor(sim.Latency{Min: period / 2, Max: period}.Draw(r.Random))
					r.Network.Heal()
					r.RunFor(sim.Latency{Min: period / 2, Max: period}.Draw(r.Random))
				}
			}
			flap(max(3*time.Second, 4*period))
			r.requireAgreed(2 * time.Second)
			flap(max(3*time.Second, period))
			r.requireAgreed(350 * time.Millisecond)
			r.requireNoFailover()
		})
	}
}

// The node whose datagrams are lost still hears the other, and must not wait for its own timeouts.
func TestOneWayFailureMovesBothDirections(t *testing.T) {
	t.Run("s1 to s2", func(t *testing.T) { checkOneWayFailure(t, "s1", "s2", 0) })
	// At some phases of the rounds the sender finds the failure first, so one phase does not test the receiver's request.
	for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 23 * time.Millisecond {
		t.Run("s0 to s1 after "+phase.String(), func(t *testing.T) { checkOneWayFailure(t, "s0", "s1", phase) })
	}
}

// checkOneWayFailure drops the datagrams from senderSite to receiverSite once phase has passed.
func checkOneWayFailure(t *testing.T, senderSite, receiverSite string, phase time.Duration) {
	r := startDistantRing(t, nil)
	r.RunFor(phase)
	cutAt, lastLossAt := r.Now(), r.Now()
	r.Network.Intercept = func(packet *sim.Packet) bool {
		isLost := packet.From.Local.Self.Site == senderSite && packet.To.Local.Self.Site == receiverSite
		if isLost && packet.Class == wire.ClassAgreement {
			lastLossAt = r.Now()
		}
		return isLost
	}
	r.RunFor(2 * time.Second)
	r.require(lastLossAt-cutAt <= 250*time.Millisecond, "rounds to leave the link within 250ms, but they took %v", lastLossAt-cutAt)
}

func TestLossyLinkIsBypassed(t *testing.T) { requireBypassedLink(t, 0.3, 0) }

// A link with this loss passes nearly every check, so only the comparison of losses finds it.
func TestSlightlyLossyLinkIsBypassed(t *testing.T) { requireBypassedLink(t, 0.08, 50) }

// requireBypassedLink requires that a link that loses faultyLossShare carries at most maxTrafficPercent of its healthy rounds.
func requireBypassedLink(t *testing.T, faultyLossShare float64, maxTrafficPercent int) {
	r := startDistantRing(t, nil)
	var lossShare float64
	sentCount := 0
	r.Network.Intercept = func(packet *sim.Packet) bool {
		from, to := packet.From.Local.Self.Site, packet.To.Local.Self.Site
		if from == to || from == "s0" || to == "s0" {
			return false
		}
		if packet.Class == wire.ClassAgreement {
			sentCount++
		}
		return r.Random.Float64() < lossShare
	}
	r.RunFor(4 * time.Second)
	healthyCount := sentCount
	lossShare = faultyLossShare
	r.RunFor(8 * time.Second)
	sentCount = 0
	r.RunFor(4 * time.Second)
	r.require(sentCount <= healthyCount*maxTrafficPercent/100, "rounds to avoid the lossy link, but it has had %d datagrams, and %d before", sentCount, healthyCount)
	r.requireAgreed(2 * time.Second)
	r.requireNoFailover()
}

func TestLossyRelayIsLeft(t *testing.T) {
	t.Run("with checks", func(t *testing.T) { checkLossyRelayIsLeft(t, false) })
	// A check may leave a relay by chance, and its node then checks the others.
	t.Run("only by a comparison", func(t *testing.T) { checkLossyRelayIsLeft(t, true) })
}

// classifyProbe reports whether packet is a probe of a check or its reply, and whether it goes through a relay.
func classifyProbe(packet *sim.Packet) (isOfCheck, isRelayed bool) {
	var relayed wire.Relayed
	messageType, body := wire.PeekMessage(packet.Payload)
	if isRelayed = (messageType == wire.TypeRelayRequest || messageType == wire.TypeRelayDelivery) && relayed.Decode(body) == nil; isRelayed {
		messageType, body = wire.PeekMessage(relayed.Payload)
	}
	var probe wire.PathProbe
	isProbe := messageType == wire.TypePathProbe || messageType == wire.TypePathProbeReply
	return isProbe && probe.Decode(body) == nil && probe.Purpose == wire.ProbeForCheck, isRelayed
}

// The first link fails often enough for its hold time to outlast the failure of the second. If checksKeepRelays, the check
// of a relayed path loses no probe through a relay, and every direct one.
func checkLossyRelayIsLeft(t *testing.T, checksKeepRelays bool) {
	r := startDistantRing(t, nil)
	hasRelay := map[[2]topology.NodeID]bool{}
	if checksKeepRelays {
		for _, n := range r.Nodes {
			n.Submit(func(machine *node.Node) {
				machine.ObservePaths(func(change relay.Change) { hasRelay[[2]topology.NodeID{n.ID, change.Node}] = change.Relay != 0 })
			})
		}
	}
	for _, healthyTime := range []time.Duration{4 * time.Second, 7 * time.Second, time.Second} {
		r.cutLink("s0", "s1")
		r.RunFor(time.Second)
		r.Network.Heal()
		r.RunFor(healthyTime)
	}
	lastRelayedAt, failedAt := r.Now(), r.Now()
	r.Network.Intercept = func(packet *sim.Packet) bool {
		from, to := packet.From.Local.Self.Site, packet.To.Local.Self.Site
		if packet.MessageType() == wire.TypeRelayRequest && to == "s2" && packet.Class == wire.ClassAgreement {
			lastRelayedAt = r.Now()
		}
		if isOfCheck, isRelayed := classifyProbe(packet); checksKeepRelays && isOfCheck {
			return !isRelayed && packet.MessageType() == wire.TypePathProbe && hasRelay[[2]topology.NodeID{packet.From.ID, packet.To.ID}]
		}
		return from != to && from != "s0" && to != "s0" && r.Random.Float64() < 0.15
	}
	r.RunFor(8 * time.Second)
	r.require(lastRelayedAt-failedAt <= 3*time.Second, "rounds to leave the relays in s2 within 3s, but they took %v", lastRelayedAt-failedAt)
	r.requireAgreed(2 * time.Second)
	r.requireNoFailover()
}

func TestFailedRelayIsReplaced(t *testing.T) {
	r := startDistantRing(t, nil)
	r.cutLink("s1", "s2")
	r.RunFor(time.Second)
	for _, n := range r.listSiteNodes("s0")[:2] {
		n.Machine.LosePower()
		r.RunFor(3 * time.Second)
		r.requireAgreed(time.Second)
	}
}

func TestWipedNodeIsReachedDirectly(t *testing.T) {
	r := startDistantRing(t, nil)
	r.cutLink("s1", "s2")
	r.Network.Block(r.Nodes[8:], r.Nodes[:2])
	r.RunFor(time.Second)
	r.Nodes[8].Machine.Wipe()
	r.Network.Heal()
	r.StartAll()
	r.RunFor(time.Second)
	r.awaitSettled()
	for _, n := range r.Nodes {
		r.require(n.Local.Revision != 0, "%s to have the cluster state", n)
	}
}

func TestSiteOfTheRelaysFailsJustAfterTheLinkHasHealed(t *testing.T) {
	r := startDistantRing(t, nil)
	r.cutLink("s1", "s2")
	r.RunFor(time.Second)
	r.Network.Heal()
	r.RunFor(time.Second)
	r.Network.Isolate(r.listSiteNodes("s0")...)
	r.RunFor(2 * time.Second)
	for _, tile := range r.Topology.File.Tiles {
		if preferred := r.GetNode(tile.Node); preferred.Local.Self.Site != "s0" {
			r.require(preferred.GetOwnerEpoch(tile.Name) == 1, "%s to keep its owner, whose site is healthy", tile.Name)
		}
	}
	r.requireAvailable(maxFailoverPause)
}

// The checker meters the budget of every node. The link between s1 and s2 carries more than one node may send.
func TestRelayKeepsItsBudgets(t *testing.T) {
	r := startDistantRing(t, func(options *sim.Options) {
		options.Configure = func(config *node.Config) {
			config.GossipBytesPerSecond, config.GossipPacketsPerSecond, config.AgreementBytesPerSecond = 10_000, 60, 20_000
		}
	})
	r.cutLink("s1", "s2")
	r.RunFor(10 * time.Second)
	r.requireConvergence()
}
