package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestSmallWritesCommitIfEveryPathDropsLargeDatagrams(t *testing.T) {
	// Each of three nodes may hand a tile over three times in a minute. One more allows for a verdict and a return.
	const mtu, maxChangesPerTile = 1000, 3 * (3 + 1)
	for index := range uint64(12) {
		tileCount, largeWriteDuration := []int{3, 12}[index%2], []time.Duration{2 * time.Second, 10 * time.Second, 40 * time.Second}[index%3]
		t.Run(fmt.Sprint(index, " tiles ", tileCount, " large writes for ", largeWriteDuration), func(t *testing.T) {
			t.Parallel()
			file := makeRingFile(1, 3, tileCount)
			r := startRing(t, file, func(options *sim.Options) {
				options.Seed, options.Configure = options.Seed+index, func(*node.Config) {}
			})
			countOwnerChanges := func(duration time.Duration) (count int) {
				owners := map[string]*sim.Node{}
				r.PollUntil(duration, 10*time.Millisecond, func() bool {
					for _, tile := range file.Tiles {
						if owner := r.GetOwner(tile.Name); owner.GetOwnerEpoch(tile.Name) != 0 && owner != owners[tile.Name] {
							owners[tile.Name] = owner
							count++
						}
					}
					return false
				})
				return count - len(owners)
			}
			r.Network.Intercept = func(packet *sim.Packet) bool { return wire.PacketOverhead+len(packet.Payload) > mtu }
			for _, tile := range file.Tiles {
				r.intervals[tile.Name] = 100 * time.Millisecond
				r.startLargeWrites(tile.Name, 300*time.Millisecond, func() {})
			}
			changeCount := countOwnerChanges(largeWriteDuration)
			r.require(changeCount <= maxChangesPerTile*tileCount, "at most %d owner changes, but there were %d", maxChangesPerTile*tileCount, changeCount)

			r.isStopping = true
			r.RunFor(15 * time.Second)
			r.isStopping = false
			clear(r.longestGap)
			for _, tile := range file.Tiles {
				r.startClient(tile.Name)
			}
			changeCount = countOwnerChanges(time.Minute)
			r.require(changeCount <= tileCount, "at most %d owner changes without large writes, but there were %d", tileCount, changeCount)
			r.requireAvailable(time.Second)
		})
	}
}
