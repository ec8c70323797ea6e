package citysim

import (
	"errors"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	// maxRequestWrites keeps a preload request within the limits of the client API.
	maxRequestWrites = 1000
	// A request that no node accepts as the owner is repeated after retryInterval, until retryTimeout.
	retryInterval, retryTimeout = 2 * time.Millisecond, time.Second
)

// Gateway is the client of one tile. Like the Go client, it numbers its requests and follows the owner.
type Gateway struct {
	// Node is the tile's preferred node, and Tile the tile in that node's topology.
	Node *sim.Node
	Tile *topology.LocalTile
	// OwnerChangedAt is the start of the latest owner epoch since City.StartWatches, or 0.
	OwnerChangedAt time.Duration

	cluster  *sim.Cluster
	sequence uint64
}

// NewGateway returns the client of the named tile.
func NewGateway(cluster *sim.Cluster, tileName string) *Gateway {
	preferred := cluster.ListReplicas(tileName)[0]
	return &Gateway{Node: preferred, Tile: preferred.Local.TilesByName[tileName], cluster: cluster}
}

// GetOwner returns the result of sim.Cluster.GetOwner, and the tile in that node's topology.
func (g *Gateway) GetOwner() (*sim.Node, *topology.LocalTile) {
	owner := g.cluster.GetOwner(g.Tile.Name)
	return owner, owner.Local.TilesByID[g.Tile.ID]
}

func isNotOwner(err error) bool {
	var refusal *node.Error
	return errors.As(err, &refusal) && refusal.IsNotOwner
}

// SendWrites sends writes as one request, which waits for a change of owner and is not retried otherwise.
func (g *Gateway) SendWrites(writes []bench.Write, done func(node.WriteResults, error)) {
	g.sendAttempt(writes, g.cluster.Now()+retryTimeout, done)
}

func (g *Gateway) sendAttempt(writes []bench.Write, deadline time.Duration, done func(node.WriteResults, error)) {
	g.sequence++
	owner, tile := g.GetOwner()
	retry := func() { g.sendAttempt(writes, deadline, done) }
	if tile == nil {
		g.cluster.Schedule(retryInterval, retry)
		return
	}
	request := &node.WriteRequest{Tile: tile, Producer: "gateway", Sequence: g.sequence, Done: func(results node.WriteResults, err error) {
		if err != nil && isNotOwner(err) && g.cluster.Now() < deadline {
			g.cluster.Schedule(retryInterval, retry)
		} else {
			done(results, err)
		}
	}}
	for _, write := range writes {
		key := node.Key{Strip: tile.StripsByName[write.Strip], Field: owner.Local.FieldsByID[write.Field.ID], Name: write.Key}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: write.Value})
	}
	owner.Submit(func(n *node.Node) { n.Write(request) })
}

// LoadKeys sends writes that must commit.
func (g *Gateway) LoadKeys(writes []bench.Write) {
	for batch := range slices.Chunk(writes, maxRequestWrites) {
		g.SendWrites(batch, func(_ node.WriteResults, err error) {
			if err != nil {
				g.cluster.Failf("preload tile %q: %w", g.Tile.Name, err)
			}
		})
	}
}
