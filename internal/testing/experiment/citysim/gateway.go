package citysim

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// maxRequestWrites keeps a preload request within the limits of the client API.
const maxRequestWrites = 1000

// Gateway is the client of one tile. Like the Go client, it numbers its requests.
type Gateway struct {
	Owner    *sim.Node
	Tile     *topology.LocalTile
	sequence uint64
}

// SendWrites sends writes as one request.
func (g *Gateway) SendWrites(writes []bench.Write, done func(node.WriteResults, error)) {
	g.sequence++
	request := &node.WriteRequest{Tile: g.Tile, Producer: "gateway", Sequence: g.sequence, Done: done}
	for _, write := range writes {
		key := node.Key{Strip: g.Tile.StripsByName[write.Strip], Field: write.Field, Name: write.Key}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: write.Value})
	}
	g.Owner.Submit(func(n *node.Node) { n.Write(request) })
}

// LoadKeys sends writes that must commit.
func (g *Gateway) LoadKeys(cluster *sim.Cluster, writes []bench.Write) {
	for batch := range slices.Chunk(writes, maxRequestWrites) {
		g.SendWrites(batch, func(_ node.WriteResults, err error) {
			if err != nil {
				cluster.Failf("preload tile %q: %w", g.Tile.Name, err)
			}
		})
	}
}
