package purge

import (
	"fmt"
	"testing"
	"time"
)

const floorTileCount = 4

func TestFloorThatOnlySomeTilesHaveRemovedConvergesAfterAWrite(t *testing.T) {
	for deleter := range floorTileCount {
		for floorCount := 1; floorCount < floorTileCount; floorCount++ {
			t.Run(fmt.Sprintf("deleter %d, %d floors", deleter, floorCount), func(t *testing.T) {
				checkFloorConvergence(startLine(t, floorTileCount, floorTileCount), deleter, floorCount)
			})
		}
	}
}

// checkFloorConvergence writes a purged key at a tile that has removed it, once at most maxFloorCount tiles hold its floor.
func checkFloorConvergence(l line, deleter, maxFloorCount int) {
	l.write(deleter, "line", written, "k")
	l.write(deleter, "line", deleted, "k")
	writer := -1
	l.require(l.RunUntil(forgetDuration, func() bool {
		floorCount := 0
		writer = -1
		for tile := range floorTileCount {
			if l.inspect(tile, "line", "k") == "" {
				writer = tile
			} else {
				floorCount++
			}
		}
		return l.inspect(deleter, "line", "k").IsEmpty() && floorCount <= maxFloorCount
	}), "a tile to remove the purged key")
	l.write(writer, "line", written, "k")
	l.RunFor(time.Second)
	expected := l.inspect(writer, "line", "k")
	for tile := range floorTileCount {
		actual := l.inspect(tile, "line", "k")
		l.require(actual == expected, "the register %q at tile %d, but it is %q", expected, tile, actual)
	}
}
