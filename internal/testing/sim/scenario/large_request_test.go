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
