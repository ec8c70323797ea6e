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

// writeText gives keys of the private strip of c one value, in one request.
func (s line) writeText(firstKey, keyCount int, value cell.Value) {
	s.t.Helper()
	tile, isDone := s.c.Local.TilesByName["c"], false
	request := &node.WriteRequest{Tile: tile, Done: func(_ node.WriteResults, err error) {
		s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
		isDone = true
	}}
	for index := range keyCount {
		key := node.Key{Strip: tile.StripsByName["c"], Field: s.c.Local.FieldsByName["note"], Name: fmt.Sprint(firstKey + index)}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: value})
	}
	s.c.Submit(func(n *node.Node) { n.Write(request) })
	s.waitUntil("the write to end", func() bool { return isDone })
}

func (s line) countDiskBytes(n *sim.Node) (total int) {
	s.t.Helper()
	names, err := n.Disk.List()
	s.require(err == nil, fmt.Sprint("a listing, but it returned ", err))
	for _, name := range names {
		data, err := n.Disk.ReadFile(name)
		s.require(err == nil, fmt.Sprint("the file, but reading it returned ", err))
		total += len(data)
	}
	return total
}

func TestDeletedTextIsFreedWithoutFurtherWrites(t *testing.T) {
	const keyCount, batchSize, textBytes, maxBytes = 400, 10, 60_000, 2 << 20
	s := startConfiguredLine(t, nil)
	for key := 0; key < keyCount; key += batchSize {
		s.writeText(key, batchSize, cell.NewText(strings.Repeat("x", textBytes)))
	}
	s.RunFor(settleTime)
	for _, n := range s.ListReplicas("c") {
		s.require(s.countDiskBytes(n) > keyCount*textBytes, n.Name+" to store the text")
	}
	s.writeText(1, keyCount-1, cell.Deleted)
	s.RunFor(20 * time.Second)
	for _, n := range s.ListReplicas("c") {
		diskBytes, memoryBytes := s.countDiskBytes(n), n.StateMachine().EstimateMemory()
		s.require(diskBytes < maxBytes && memoryBytes < maxBytes, fmt.Sprintf("%s to free the text, but it has %d bytes on disk and %d in memory", n, diskBytes, memoryBytes))
		n.Machine.LosePower()
	}
	s.StartAll()
	s.awaitOwner(s.c, "c")
	key := node.Key{Strip: s.c.Local.TilesByName["c"].StripsByName["c"], Field: s.c.Local.FieldsByName["note"], Name: "0"}
	s.require(len(s.c.StateMachine().InspectTiles().InspectCell(key)) > textBytes, "the remaining key to survive a power loss")
}

func TestSlowBackupDoesNotKeepTheLog(t *testing.T) {
	const requestCount, batchSize, textBytes, maxLogBytes = 400, 4, 60_000, 24 << 20
	s := startConfiguredLine(t, nil)
	slow := s.ListReplicas("c")[2]
	// Its disk takes two appends of 256 KiB in each period, and never stalls for long enough to count as silent.
	isSlow := true
	var stallDisk func()
	stallDisk = func() {
		if isSlow {
			slow.StallDisk(300 * time.Millisecond)
			s.Schedule(300*time.Millisecond+time.Millisecond, stallDisk)
		}
	}
	stallDisk()
	var peakBytes uint64
	for range requestCount {
		s.writeText(0, batchSize, cell.NewText(strings.Repeat("x", textBytes)))
		peakBytes = max(peakBytes, s.c.StateMachine().Summarize().LogBytes)
	}
	s.require(peakBytes > maxLogBytes/2 && peakBytes < maxLogBytes, fmt.Sprintf("the log to wait for the backup up to its limit, but its peak is %d bytes", peakBytes))
	isSlow = false
	s.RunFor(20 * time.Second)
	for _, n := range s.ListReplicas("c") {
		logBytes := n.StateMachine().Summarize().LogBytes
		s.require(logBytes >= batchSize*textBytes && logBytes < 2<<20, fmt.Sprintf("%s to hold about the live data, but its logs have %d bytes", n, logBytes))
	}
}
