package test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// measureLongestWrite writes to a strip of tile every 2 ms until the returned function is called, which returns the longest write.
func (f *fixture) measureLongestWrite(tile, strip string) (stop func() time.Duration) {
	var longest time.Duration
	var writer errgroup.Group
	stopped := make(chan struct{})
	writer.Go(func() error {
		for index := int64(0); ; index++ {
			startTime := time.Now()
			_, err := f.store.Write(f.ctx, tile, newPositionWrite(strip, fmt.Sprint(tile, index%100), index))
			if err != nil {
				return err
			}
			longest = max(longest, time.Since(startTime))
			select {
			case <-stopped:
				return nil
			case <-time.After(2 * time.Millisecond):
			}
		}
	})
	return func() time.Duration {
		close(stopped)
		checkNoError(f.t, writer.Wait())
		return longest
	}
}

// BenchmarkLargeTileFailover kills the owner of a large tile under writes. It reports the tile's longest write, whose target is 0.5 s
// at a million keys, and that of the backup's own tile while the backup loads the large one again after the owner's return.
func BenchmarkLargeTileFailover(b *testing.B) {
	for _, strip := range []string{"west-depot", "west-tunnel"} {
		for _, keyCount := range []int{1_000_000, 5_000_000} {
			b.Run(fmt.Sprint(strip, "/", keyCount), func(b *testing.B) {
				f := startFixture(b, localcluster.Options{})
				f.writeKeys("west", strip, keyCount)
				loadDuration := time.Duration(keyCount) * 5 * time.Microsecond
				time.Sleep(loadDuration)
				var outages, otherTile, reloads []float64
				for b.Loop() {
					stopLarge, stopOther := f.measureLongestWrite("west", strip), f.measureLongestWrite("central", "east-bridge")
					time.Sleep(time.Second)
					f.selectNodes("n0").Kill()
					time.Sleep(time.Second)
					outages, otherTile = append(outages, stopLarge().Seconds()), append(otherTile, stopOther().Seconds())
					stopOther = f.measureLongestWrite("central", "east-bridge")
					f.restart("n0")
					f.waitUntilOwner("west", "n0")
					time.Sleep(loadDuration)
					reloads = append(reloads, stopOther().Seconds())
				}
				reportMedianAndWorst(b, "s-outage", outages)
				reportMedianAndWorst(b, "s-other-tile", otherTile)
				reportMedianAndWorst(b, "s-other-tile-at-return", reloads)
			})
		}
	}
}
