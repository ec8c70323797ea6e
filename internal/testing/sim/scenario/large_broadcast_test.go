package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const corridorTileCount = 256

// startCorridor spreads the tiles of the strip "line" over nodeCount nodes, whose links take 3 ms each way.
func startCorridor(t *testing.T, nodeCount int) uncheckedScenario {
	getNodeName := func(index int) string { return fmt.Sprint("n", index%nodeCount) }
	var nodes []topology.NodeSpec
	for index := range nodeCount {
		nodes = append(nodes, makeNode(getNodeName(index), getNodeName(index), getNodeName(index+1), getNodeName(index+2)))
	}
	file := makeFile(nodes)
	for index := range corridorTileCount {
		if file.Tiles = append(file.Tiles, topology.TileSpec{Name: fmt.Sprintf("t%03d", index), Node: getNodeName(index)}); index > 0 {
			addOverlaps(file, "line", fmt.Sprintf("t%03d-t%03d", index-1, index))
		}
	}
	s := startUnchecked(t, file, 1)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 3 * time.Millisecond}
	s.RunFor(settleTime)
	return s
}

// measureMixingTime commits batch, and returns the time until every tile of the corridor has all of its keys.
func (s uncheckedScenario) measureMixingTime(batch textBatch) time.Duration {
	s.t.Helper()
	// A tile that nobody has read defers small broadcasts.
	for tileIndex := range corridorTileCount {
		s.readKey(fmt.Sprintf("t%03d/line/note/0", tileIndex))
	}
	s.commitTexts(batch)
	committedAt := s.Now()
	for tileIndex := range corridorTileCount {
		path := fmt.Sprintf("t%03d/line/note/", tileIndex)
		owner := s.getOwnerOfPath(path)
		key := resolveKey(owner, path)
		for keyIndex := range batch.keyCount {
			key.Name = fmt.Sprint(batch.firstKey + keyIndex)
			s.waitUntil("the write to reach every tile", func() bool { return owner.StateMachine().InspectTiles().InspectCell(key) != "" })
		}
	}
	return s.Now() - committedAt
}

func (s uncheckedScenario) countSentBytes(class wire.Class) (byteCount uint64) {
	for _, n := range s.Nodes {
		byteCount += n.Sent[class].Bytes
	}
	return byteCount
}

// Hop by hop, each request takes at least 2.5 s.
func TestLargeRequestUsesTheShortcuts(t *testing.T) {
	for _, test := range []struct {
		name                           string
		nodeCount, keyCount, textBytes int
	}{
		{"above the burst of the gossip budget", 128, 100, 1000},
		{"one cell above the bound of a node", 4, 1, 60_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startCorridor(t, test.nodeCount)
			duration := s.measureMixingTime(textBatch{"t000", "line", 0, test.keyCount, test.textBytes})
			s.require(duration < 250*time.Millisecond, fmt.Sprint("the request to reach every tile within 250 ms, but it took ", duration))
		})
	}
}

func TestQueuedBroadcastsAreNotRetransmitted(t *testing.T) {
	const keyCount, textBytes = 20, 1000
	s := startCorridor(t, 4)
	s.Network.BytesPerSecond, s.Network.MaxQueueDelay = 100e6, 100*time.Millisecond
	previousBytes := s.countSentBytes(wire.ClassGossip)
	s.measureMixingTime(textBatch{"t000", "line", 0, keyCount, textBytes})
	s.RunFor(time.Second)
	sentBytes := s.countSentBytes(wire.ClassGossip) - previousBytes
	s.require(sentBytes < corridorTileCount*keyCount*textBytes, fmt.Sprint("less gossip than one copy for each tile, but its byte count is ", sentBytes))
}

// The request takes six one-way delays, so one round trip of waiting exceeds the limit.
func TestLargeBroadcastsDoNotWaitForEachOther(t *testing.T) {
	const latency = 50 * time.Millisecond
	s := startCorridor(t, 16)
	s.Network.Latency = sim.Latency{Min: latency}
	s.RunFor(settleTime)
	s.measureMixingTime(textBatch{"t000", "line", 0, 1, 1})
	duration := s.measureMixingTime(textBatch{"t000", "line", 1, 30, 1000})
	s.require(duration < 7*latency, fmt.Sprint("the request to reach every tile within 350 ms, but it took ", duration))
}
