package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// t2 needs about 90 s to log the 16 MB that it has learned from t3.
func TestPurgeDoesNotWaitForUnloggedCellsOfAnotherStrip(t *testing.T) {
	file := addOverlaps(makeGroupFile(1, "abc", "t1@a", "t2@b", "t3@c"), "idle", "t1-t2")
	s := startUnchecked(t, addOverlaps(file, "bulk", "t2-t3"), 1)
	// The rules of a scenario would deliver each packet with their own latency.
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 15 * time.Millisecond}
	s.RunFor(settleTime)
	writer := s.GetOwner("t3")
	for batch := range 160 {
		request, isCommitted := &node.WriteRequest{Tile: writer.Local.TilesByName["t3"]}, false
		for index := range 100 {
			key := resolveKey(writer, fmt.Sprintf("t3/bulk/note/%d-%d", batch, index))
			request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.NewText(strings.Repeat("x", 1000))})
		}
		request.Done = func(_ node.WriteResults, err error) { isCommitted = err == nil }
		writer.Submit(func(machine *node.Node) { machine.Write(request) })
		s.waitUntil("the write to commit", func() bool { return isCommitted })
	}
	s.writeValue("t1/idle/note/k", cell.Deleted)
	s.RunFor(45 * time.Second)
	s.requireShownValue("t1/idle/note/k", "absent")
	s.requireShownValue("t2/idle/note/k", "absent")
}
