//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K376. The randomized runs' limit for an idle cluster holds in the fifth second after the network has lost, duplicated and
// delayed packets for 8 s.
func TestIdleClusterIsQuietAfterALossyNetwork(t *testing.T) {
	t.Parallel()
	const maxPacketsPerNode, names = 60, "abcdefghi"
	var entries []string
	for index, name := range names {
		entries = append(entries, fmt.Sprintf("t%d@%c", index, name))
		for other := range index {
			entries = append(entries, fmt.Sprintf("t%d-t%d", other, index))
		}
	}
	for _, seed := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 27} {
		c := startSites(t, seed, "abc def ghi", entries...)
		healthyConditions := c.Network.Conditions
		c.Network.LossProbability, c.Network.DuplicationProbability = 0.2, 0.5
		c.Network.DelayProbability, c.Network.Delay = 0.5, sim.Latency{Max: 4 * time.Second}
		for endTime := c.Now() + 8*time.Second; c.Now() < endTime; c.RunFor(50 * time.Millisecond) {
			tile := fmt.Sprint("t", c.Random.IntN(len(names)))
			if owner := c.GetOwner(tile); owner != nil {
				_ = c.tryWriteAt(owner, textWrite{tile: tile, strip: sharedStrip, key: tile, text: c.Now().String()}) // The faults may fail it.
			}
		}
		c.Network.Conditions = healthyConditions
		c.RunFor(4 * time.Second)
		packetCount := 0
		c.Network.Intercept = func(*sim.Packet) bool {
			packetCount++
			return false
		}
		if c.RunFor(time.Second); packetCount > maxPacketsPerNode*len(names) {
			t.Errorf("seed %d: the idle cluster sent %d packets in a second, expected at most %d", seed, packetCount, maxPacketsPerNode*len(names))
		}
	}
}
