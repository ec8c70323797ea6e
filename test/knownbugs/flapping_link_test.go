//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() { simulationsByName["shortest_outages"] = withControl(simulateShortestOutages) }

// startFlappingLink returns three sites, whose link between a and b is down and up in turn, for durations drawn from the two ranges.
func startFlappingLink(t *testing.T, seed uint64, down, up sim.Latency) simulatedCluster {
	c := startSites(t, seed, "abc", "west@a", "east@b", "west-east")
	var cutLink func()
	cutLink = func() {
		c.Network.Block(c.listNodes("a"), c.listNodes("b"))
		c.Network.Block(c.listNodes("b"), c.listNodes("a"))
		c.Schedule(down.Draw(c.Random), func() {
			c.Network.Heal()
			c.Schedule(up.Draw(c.Random), cutLink)
		})
	}
	cutLink()
	return c
}

// K241. Each read that begins 2 s after the first cut must be agreed within the default timeout.
func TestFlappingLinkStaysBypassed(t *testing.T) {
	t.Parallel()
	const bypassTimeout, readTimeout = 2 * time.Second, 100 * time.Millisecond
	for seed := uint64(1); seed <= 40; seed++ {
		phase := sim.Latency{Min: 20 * time.Millisecond, Max: time.Duration(seed+2) * 10 * time.Millisecond}
		c := startFlappingLink(t, seed, phase, phase)
		for startTime := c.Now(); c.Now()-startTime < 2*bypassTimeout; c.RunFor(50 * time.Millisecond) {
			readTime := c.Now()
			if c.readOverlap("west", "west-east"); readTime-startTime > bypassTimeout && c.Now()-readTime > readTimeout {
				t.Fatalf("seed %d: a read took %v, %v after the link had begun to flap", seed, c.Now()-readTime, readTime-startTime)
			}
		}
	}
}

// K241. Such a link passes each check, and a short comparison falls between two of its outages.
func TestLinkWithShortOutagesIsBypassed(t *testing.T) {
	t.Parallel()
	if failure := runShortOutages(t, 90*time.Millisecond, 110*time.Millisecond); failure != "" {
		t.Error(failure)
	}
}

// simulateShortestOutages has the trigger that the outages last at most 70 ms.
func simulateShortestOutages(t *testing.T, hasTrigger bool) string {
	if !hasTrigger {
		return runShortOutages(t, 110*time.Millisecond)
	}
	return runShortOutages(t, 30*time.Millisecond, 50*time.Millisecond, 70*time.Millisecond)
}

// runShortOutages expects a relay within 2 s for a link that is down for each of outageDurations, two or three times a second.
func runShortOutages(t *testing.T, outageDurations ...time.Duration) string {
	const bypassTimeout = 2 * time.Second
	for _, down := range outageDurations {
		for _, up := range []time.Duration{320 * time.Millisecond, 400 * time.Millisecond, 450 * time.Millisecond} {
			c, hasRelay := startFlappingLink(t, 1, sim.Latency{Min: down}, sim.Latency{Min: up}), false
			c.GetNode("a").Submit(func(machine *node.Node) { machine.ObservePaths(func(relay.Change) { hasRelay = true }) })
			for startTime := c.Now(); !hasRelay; c.RunFor(50 * time.Millisecond) {
				if c.readOverlap("west", "west-east"); c.Now()-startTime > bypassTimeout {
					return fmt.Sprintf("down %v, up %v: the link has no relay after %v", down, up, bypassTimeout)
				}
			}
		}
	}
	return ""
}
