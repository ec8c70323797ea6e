package scenario

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestLargestRequestCommitsOverASlowLossyNetwork(t *testing.T) {
	s := startReplicaSet(t)
	s.Network.Intercept, s.Network.LossProbability = nil, 0.02
	s.Network.Latency = sim.Latency{Min: 8 * time.Millisecond, Max: 8 * time.Millisecond}
	s.RunFor(settleTime)
	tile, random, text := s.a.Local.Tiles[0], rand.NewChaCha8([32]byte{}), make([]byte, 48<<10)
	isDone, startedAt := false, s.Now()
	request := &node.WriteRequest{Tile: tile, Done: func(_ node.WriteResults, err error) {
		isDone = true
		if t.Logf("4 MiB took %v", s.Now()-startedAt); err != nil {
			t.Error(err)
		}
	}}
	for index := range 64 {
		_, _ = random.Read(text)
		key := node.Key{Strip: tile.StripsByName[s.a.Name], Field: s.a.Local.FieldsByName["note"], Name: fmt.Sprint(index)}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.NewText(base64.StdEncoding.EncodeToString(text))})
	}
	s.a.Submit(func(machine *node.Node) { machine.Write(request) })
	s.waitUntil("the request to end", func() bool { return isDone })
}

// writeOutcome is the result of a request that was submitted to its owner.
type writeOutcome struct {
	isDone bool
	err    error
}

// beginSlowRequest submits a request of 2 MB over links of 8 Mbit/s, and a small one 300 ms later.
func beginSlowRequest(t *testing.T, seed uint64) (s uncheckedScenario, large, small *writeOutcome) {
	s, large, small = startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), seed), &writeOutcome{}, &writeOutcome{}
	s.Network.Intercept, s.Network.BytesPerSecond, s.Network.MaxQueueDelay = nil, 1_000_000, 100*time.Millisecond
	s.submitTexts(textBatch{"depot", "depot", 0, 2000, 1000}, func(err error) { *large = writeOutcome{true, err} })
	s.RunFor(300 * time.Millisecond)
	s.submitTexts(textBatch{"depot", "depot", 2000, 1, 8}, func(err error) { *small = writeOutcome{true, err} })
	return s, large, small
}

func TestRequestCommitsWhileItsTransferProgresses(t *testing.T) {
	for seed := uint64(1); seed <= 40; seed++ {
		s, large, small := beginSlowRequest(t, seed)
		s.waitUntil("both requests to end", func() bool { return large.isDone && small.isDone })
		s.require(large.err == nil && small.err == nil, fmt.Sprintf("both requests to commit with seed %d, but they returned %v and %v", seed, large.err, small.err))
	}
}

func TestRequestIsAbortedOnceItsTransferStops(t *testing.T) {
	s, large, small := beginSlowRequest(t, 1)
	s.RunFor(1200 * time.Millisecond)
	s.require(!large.isDone, "the request to outlast the commit timeout")
	s.isolate(s.GetNode("a"))
	s.RunFor(1200 * time.Millisecond)
	s.require(large.err != nil && small.err != nil, "both requests to fail within 1.2 s of the partition")
}
