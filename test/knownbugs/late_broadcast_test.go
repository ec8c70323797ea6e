//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func init() {
	simulationsByName["late_first_value"] = withControl(simulateLateFirstValue)
	simulationsByName["clock_goes_back_in_outage"] = withControl(simulateClockGoingBackInOutage)
	simulationsByName["fast_oscillators"] = withControl(simulateFastOscillators)
	simulationsByName["unmeasured_clock"] = withControl(simulateUnmeasuredClock)
}

// simulateLateFirstValue has the trigger that the writer's clock is ahead by the delay of its first value.
func simulateLateFirstValue(t *testing.T, hasTrigger bool) string {
	if hasTrigger {
		return simulateLateBroadcast(t, 10*time.Second)
	}
	return simulateLateBroadcast(t, 0)
}

// simulateLateBroadcast delays the writer's datagrams by half of the TTL, and then cuts it off.
func simulateLateBroadcast(t *testing.T, writerOffset time.Duration) string {
	const ttl = 20 * time.Second
	file := makeFile(1, junctionGroups, junctionEntries...)
	file.Fields[0].TTLMs = new(ttl.Milliseconds())
	c := simulatedCluster{sim.NewCluster(compileFile(t, file), sim.NewOptions(1)), t}
	c.StartAll()
	c.RunFor(settleTime)
	c.GetNode("a").Machine.SetWallClock(writerOffset, false)

	var delayed []*sim.Packet
	c.Network.Intercept = func(packet *sim.Packet) bool {
		isDelayed := packet.From == c.GetNode("a") && slices.Contains(c.listNodes("defghi"), packet.To)
		if isDelayed {
			delayed = append(delayed, packet)
		}
		return isDelayed
	}
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	overdueAt := c.Now() + ttl + 3*time.Second
	c.RunFor(ttl / 2)
	c.Network.Intercept = nil
	for _, packet := range delayed {
		c.Network.Deliver(packet)
	}
	c.cutOffFirstTile()
	c.RunFor(overdueAt - c.Now())

	if c.isAgreedOnFreshValue() {
		return fmt.Sprintf("t2-t3 is agreed on a value that is fresh 3 s after its TTL of %v", ttl)
	}
	return ""
}

// simulateRelayOfOldValue keeps t1 down with an unsent value for twice the TTL. It expects t3, which gets the value from t2, not to read it as fresh and agreed.
func simulateRelayOfOldValue(t *testing.T, hasTrigger bool) string {
	const ttl = 6 * time.Second
	file := makeFile(1, junctionGroups, junctionEntries...)
	file.Fields[0].TTLMs = new(ttl.Milliseconds())
	c := startClusterFrom(t, makeVersionOptions(hasTrigger), file)
	c.cutOffFirstTile()
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	writeTime := c.Now()
	c.crashNodes("abc")
	c.RunFor(2 * ttl)
	c.Network.Heal()
	c.StartAll()
	c.waitUntil("t3 to get the value", func() bool { return c.countSharedCells("t3") == 1 })
	if c.isAgreedOnFreshValue() {
		return fmt.Sprintf("t2-t3 is agreed on a value that is fresh at the age of %v, with a TTL of %v", c.Now()-writeTime, ttl)
	}
	return ""
}

// startJunctionWithValue returns a cluster in which t1 has just written a value with ttl. configure runs before that write.
func startJunctionWithValue(t *testing.T, ttl time.Duration, configure func(simulatedCluster)) simulatedCluster {
	file := makeFile(1, junctionGroups, junctionEntries...)
	file.Fields[0].TTLMs = new(ttl.Milliseconds())
	c := startClusterFrom(t, sim.NewOptions(1), file)
	configure(c)
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	return c
}

// simulateClockGoingBackInOutage stops every node for twice the TTL. The trigger is that the wall clocks lose that time.
func simulateClockGoingBackInOutage(t *testing.T, hasTrigger bool) string {
	const ttl = 20 * time.Second
	c := startJunctionWithValue(t, ttl, func(simulatedCluster) {})
	c.RunFor(time.Second)
	c.crashNodes("abcdefghixyz")
	c.RunFor(2 * ttl)
	for index := 0; hasTrigger && index < len(c.Machines); index++ {
		c.Machines[index].SetWallClock(-2*ttl, false)
	}
	c.restartNodes("abcdefghixyz")
	if c.isAgreedOnFreshValue() {
		return fmt.Sprintf("t2-t3 is agreed on a value that is fresh after an outage of %v, with a TTL of %v", 2*ttl, ttl)
	}
	return ""
}

// simulateFastOscillators runs the oscillator of t1's owner 1% fast. The trigger is that one of its backups has the same error.
func simulateFastOscillators(t *testing.T, hasTrigger bool) string {
	const ttl = 5 * time.Minute
	c := startJunctionWithValue(t, ttl, func(c simulatedCluster) {
		if c.GetNode("a").Machine.SetOscillatorRate(1.01); hasTrigger {
			c.GetNode("b").Machine.SetOscillatorRate(1.01)
		}
	})
	if c.RunFor(ttl - time.Second); !c.isAgreedOnFreshValue() {
		return fmt.Sprintf("the value has expired 1 s before its TTL of %v", ttl)
	}
	return ""
}

// simulateUnmeasuredClock cuts only the links from t1 to t3, so that t2 relays each value in time. The trigger is that the clock of t1's
// owner is 30 s behind.
func simulateUnmeasuredClock(t *testing.T, hasTrigger bool) string {
	file := makeFile(1, junctionGroups, junctionEntries...)
	file.Fields[0].TTLMs = new(int64(8000))
	c := startClusterFrom(t, sim.NewOptions(1), file)
	if hasTrigger {
		c.GetNode("a").Machine.SetWallClock(-30*time.Second, false)
	}
	c.Network.Block(c.listNodes("abc"), c.listNodes("ghi"))
	c.commitWrite(textWrite{tile: "t1", strip: sharedStrip, key: "block", text: "free"})
	c.RunFor(settleTime)
	request := &node.ReadOverlapRequest{Overlap: c.GetOwner("t3").Local.TilesByName["t3"].OverlapsByName["t2-t3"], Timeout: time.Second}
	var failure string
	request.Done = func(result node.OverlapResult, err error) {
		if c.requireNoError(err); result.Status != node.StatusAgreed {
			failure = "t2-t3 is unsettled by a value of 3 s, with a TTL of 8 s"
		}
	}
	c.GetOwner("t3").Submit(func(stateMachine *node.Node) { stateMachine.ReadOverlap(request) })
	c.RunFor(settleTime)
	return failure
}

// K264.
func TestDelayedValueIsNotAgreedBeyondItsTTLWithCorrectClocks(t *testing.T) {
	for _, failure := range []string{simulateLateBroadcast(t, 0), simulateRelayOfOldValue(t, false), simulateRelayOfOldValue(t, true)} {
		if failure != "" {
			t.Error(failure)
		}
	}
}
