package purge

import (
	"testing"
	"time"
)

// Tile 1 has a bound of tile 0 that covers the delete, although tile 0 has not received the delete.
func TestDeleteIsNotPurgedBeforeEveryTileHoldsIt(t *testing.T) {
	l := startLine(t, 3, 9)
	l.write(1, "line", written, "k")
	l.RunFor(100 * time.Millisecond)
	l.dropGossip(l.Nodes[2])
	l.write(2, "line", deleted, "k")
	l.write(0, "line", deleted, "raises-the-target")
	l.RunFor(forgetDuration)
	l.dropGossip(l.Nodes[0])
	l.write(0, "line", written, "k")
	l.RunFor(forgetDuration)
	l.Network.Intercept = nil
	l.RunFor(forgetDuration)
	for tile := range 3 {
		summary := l.inspect(tile, "line", "k").Summarize()
		l.require(summary.LiveCount == 2 && summary.DeleteCount == 1, "tile %d to hold the value and the concurrent delete, but the register has %+v", tile, summary)
	}
	l.requireCellCount(3)
}
